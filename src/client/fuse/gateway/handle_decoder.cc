#include "client/fuse/gateway/handle_decoder.h"

#include "base/log.h"
#include "client/fuse/kernel/self_access.h"
#include "fs/volume.h"

namespace ahead::client::mount {
namespace {

std::string made_up_name(const Inode& folder) {
  return concat(private_folder(), "-", uint64_t(folder.ino));
}

}  // namespace

void HandleDecoder::note_request(pid_t thread, Ino about) {
  const std::lock_guard lock(mutex_);
  const auto found = joinings_.find(thread);
  // The kernel has given up, as for want of memory.
  if (found != joinings_.end() && about != found->second.folder.ino &&
      about != found->second.parent.ino)
    joinings_.erase(found);
}

// The NFS server tells its client to try again after ETIMEDOUT. Any other error means "stale".
Result<Inode> HandleDecoder::outline(Ino ino) {
  if (ino == Ino::none || !policy_.may_use(uint32_t(volume_of(ino))) ||
      client_.is_unknown(volume_of(ino)))
    return Error{ESTALE};
  Result<Inode> found = client_.outline(ino);
  return found || found.error().code == ESTALE ? found : Error{ETIMEDOUT};
}

std::optional<HandleDecoder::Joining> HandleDecoder::joining_by(fuse_req_t request) {
  const std::lock_guard lock(mutex_);
  const auto found = joinings_.find(fuse_req_ctx(request)->pid);
  return found == joinings_.end() ? std::nullopt : std::optional(found->second);
}

bool HandleDecoder::look_up(fuse_req_t request, Ino folder, std::string_view name) {
  const pid_t thread = fuse_req_ctx(request)->pid;
  std::unique_lock lock(mutex_);
  const auto ended = joinings_.extract(thread);
  lock.unlock();
  const bool joins = ended && name == made_up_name(ended.mapped().folder);
  if (!joins && name != "." && name != "..") return false;

  const Result<Inode> own = joins ? ended.mapped().folder : outline(folder);
  const Result<Inode> found = own && name == ".." ? outline(own->parent) : own;
  if (!found) return fuse_reply_err(request, found.error().code), true;
  if (name == "..") {
    const std::lock_guard adding(mutex_);
    joinings_[thread] = {*own, *found};
  }
  const fuse_entry_param entry = nodes_.entry_for(*found);
  return fuse_reply_entry(request, &entry), true;
}

bool HandleDecoder::get_attributes(fuse_req_t request, Ino ino) {
  const std::optional<Joining> joining = joining_by(request);
  if (!joining) return false;
  const struct stat status =
      to_stat(ino == joining->folder.ino ? joining->folder : joining->parent, 0);
  return fuse_reply_attr(request, &status, 0.0), true;
}

// The kernel asks for the parent's access list, but then goes by its own privileges. Were it told
// that there is none, it could judge another thread's user by that.
bool HandleDecoder::get_xattr(fuse_req_t request) {
  return joining_by(request) && (fuse_reply_err(request, EACCES), true);
}

// Such a folder has no handle.
bool HandleDecoder::open_folder(fuse_req_t request, fuse_file_info* file) {
  return joining_by(request) && (fuse_reply_open(request, file), true);
}

bool HandleDecoder::read_folder(fuse_req_t request, off_t place, const fuse_file_info& file) {
  if (file.fh != 0) return false;
  char entry[2 * kMaxName];
  size_t size = 0;
  if (const std::optional<Joining> joining = joining_by(request); joining && place == 0) {
    const struct stat status = to_stat(joining->folder, 0);
    size = fuse_add_direntry(request, entry, sizeof entry, made_up_name(joining->folder).c_str(),
                             &status, 1);
  }
  return fuse_reply_buf(request, entry, size), true;
}

}  // namespace ahead::client::mount
