#include <dirent.h>

#include "client/fuse/operations.h"

namespace ahead::client::mount {
namespace {

// A place in a listing: 0 and 1 are "." and "..", and then come the snapshot's byte offsets.
constexpr off_t kFirstName = 2;

class EntryBuffer {
 public:
  explicit EntryBuffer(size_t size) : bytes_(size, '\0') {}

  // False if it does not fit.
  bool add(std::string_view name, Ino ino, uint8_t type, off_t next) {
    const struct stat status = {.st_ino = static_cast<ino_t>(ino), .st_mode = mode_t(DTTOIF(type))};
    const size_t room = bytes_.size() - used_;
    const size_t needed = fuse_add_direntry(nullptr, bytes_.data() + used_, room,
                                            std::string(name).c_str(), &status, next);
    if (needed <= room) used_ += needed;
    return needed <= room;
  }
  std::string_view bytes() const { return {bytes_.data(), used_}; }

 private:
  std::string bytes_;
  size_t used_ = 0;
};

// Empty unless a whole name starts there: seekdir can ask for any place.
const ListedName* name_at(const Snapshot& snapshot, size_t at) {
  const size_t size = snapshot.names.size();
  if (at % alignof(ListedName) != 0 || at >= size || size - at < sizeof(ListedName)) return nullptr;
  const auto* name = reinterpret_cast<const ListedName*>(&snapshot.names[at]);
  return name->bytes() <= size - at ? name : nullptr;
}

Status open_folder(Request& request, fuse_ino_t node, fuse_file_info* file) {
  if (node == kByInodeNode) return Error{EACCES};
  AHEAD_TRY(presume_access(request, ino_of(node), R_OK));
  const auto handle = request.mount.handles.open(ino_of(node), node, false);
  handle->listed_by_open = request.walk().has_listed(ino_of(node));
  const HandleId id = handle->id;
  file->fh = static_cast<uint64_t>(id);
  if (!request.reply(fuse_reply_open, file)) request.mount.handles.close(id);
  return {};
}

// The first pass shows the folder as of its open or later; a rewind asks again.
Status take_snapshot(Request& request, Handle& handle) {
  Share& share = request.mount.share;
  const Ino ino = handle.inode->ino();
  if (!std::exchange(handle.listed_by_open, false)) AHEAD_TRY(request.walk().list(ino));
  const Result<Inode> folder = share.inode(ino);
  AHEAD_TRY(folder);
  if (folder->links == 0) return Error{ENOENT};
  Result<std::vector<char>> names = share.listing(*folder);
  AHEAD_TRY(names);
  handle.snapshot = {folder->parent, std::move(*names)};
  return {};
}

Status read_folder(Request& request, fuse_ino_t node, size_t size, off_t place,
                   fuse_file_info* file) {
  const auto found = request.mount.handles.find(file->fh);
  AHEAD_TRY(found);
  Handle& handle = **found;
  const std::lock_guard lock(handle.mutex);
  if (place == 0 || !handle.snapshot) AHEAD_TRY(take_snapshot(request, handle));

  EntryBuffer entries(size);
  if (place == 0 && entries.add(".", ino_of(node), DT_DIR, 1)) place++;
  if (place == 1 && entries.add("..", handle.snapshot->parent, DT_DIR, kFirstName)) place++;
  while (const ListedName* name = name_at(*handle.snapshot, place - kFirstName)) {
    place += name->bytes();
    if (is_snapshots_folder(name->ino)) continue;
    if (!entries.add(name->name(), name->ino, name->type, place)) break;
  }
  request.reply(fuse_reply_buf, entries.bytes().data(), entries.bytes().size());
  return {};
}

Status close_folder(Request& request, fuse_ino_t, fuse_file_info* file) {
  request.mount.handles.close(HandleId{file->fh});
  return {};
}

}  // namespace

void add_folder_operations(fuse_lowlevel_ops& operations) {
  operations.opendir = serve<open_folder>;
  operations.readdir = serve<read_folder>;
  operations.releasedir = serve<close_folder>;
}

}  // namespace ahead::client::mount
