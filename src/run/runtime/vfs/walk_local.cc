#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/walk.h"

namespace ahead::run {
namespace {

// Remembers that a folder's path is plain, for about a second and until the job changes a local
// folder or link. A stale memory can send a call to the plain mount, which then waits.
class PlainFolder {
 public:
  PlainFolder(int base, std::string_view folder) {
    uint64_t seed = mix(read_cycle_counter() >> 31, job().plain_folders_generation);
    if (!folder.starts_with('/')) {
      if (base != AT_FDCWD) return;
      seed = mix(seed, cwd_hash());
    }
    hash_ = hash_text(folder, seed);
  }

  bool known() const { return hash_ && slot().load(std::memory_order_relaxed) == hash_; }
  void remember() { slot().store(hash_, std::memory_order_relaxed); }

 private:
  [[gnu::noinline]] static uint64_t cwd_hash() {
    if (program().local_cwd) return program().local_cwd;
    Path path;
    absolute_local_path(AT_FDCWD, "", path);
    return program().local_cwd = hash_text(path.text());
  }

  std::atomic<uint64_t>& slot() const {
    return job().plain_folders[hash_ % std::size(job().plain_folders)];
  }

  uint64_t hash_ = 0;
};

std::string_view last_name_of(std::string_view path) { return path.substr(path.rfind('/') + 1); }

}  // namespace

// Follows the folders of the path by hand. 0 if the kernel can be left to it.
[[gnu::noinline]] long Walk::inspect_folders() {
  Path at, link, spare;
  if (!rest_.starts_with('/') && absolute_local_path(base_, "", at) < 0) return 0;
  if (at.text().ends_with('/')) at.cut_to(at.length - 1);
  std::string_view path = rest_;
  int links = 0;
  size_t after_link = SIZE_MAX;  // how much of `path` comes after the text of links
  for (std::string_view name; !(name = next_name(path)).empty();) {
    struct stat status;
    if (name == ".." && sys(SYS_lstat, at.c_str(), &status) == 0 && !S_ISDIR(status.st_mode)) break;
    if (name == "..") drop_last_name(at);
    if (name == "." || name == "..") continue;
    if (!at.append("/") || !at.append(name)) return 0;
    const bool into_proc = at.text() == "/proc" && path.size() > 1;
    if (at.text() == job().settings.mount.text() || into_proc) return go_on({at.text(), path});
    if (path.empty()) break;
    // A link that leads to no folder may lead to a held name, which only its text shows.

    if (path.size() >= after_link && (sys(SYS_lstat, at.c_str(), &status) < 0 ||
                                      !(S_ISDIR(status.st_mode) || S_ISLNK(status.st_mode))))
      return go_on({at.text(), path});
    const long length = sys(SYS_readlink, at.c_str(), link.bytes, kMaxPath - 1);
    if (length == -EINVAL) continue;
    if (length < 0 || ++links > kMaxSymlinks) break;
    after_link = std::min(after_link, path.size());
    link.cut_to(length);
    if (!link.append(path)) break;
    spare.assign(link.text());
    path = spare.text();
    if (path.starts_with('/')) {
      at.cut_to(0);
    } else {
      drop_last_name(at);
    }
  }
  return 0;
}

[[gnu::noinline]] long Walk::follow_local_link(std::string_view folder) {
  Path link;
  const long length = sys(SYS_readlinkat, base_, rest_.data(), link.bytes, kMaxPath - 1);
  if (length < 0) return kRestart;  // it was a link a moment ago
  link.cut_to(length);
  return go_on({link.text().starts_with('/') ? "" : folder, link.text()});
}

// Which error it is, if a file whose creation or removal is held stands where a folder should.
long Walk::examine_held_folders(std::string_view folder) {
  if (job().journal.last_local <= target_.released) return 0;
  const std::string_view last = target_.name;
  while (!(target_.name = next_name(folder)).empty()) {
    if (job().sinks.might_have_name(target_.name)) AHEAD_PASS(find_held_name(target_));
    if (target_.held) return target_.present ? -ENOTDIR : -ENOENT;
  }
  target_.name = last;
  return job().sinks.files_dropped == target_.files_dropped ? 0 : kRestart;
}

long Walk::examine(std::string_view folder) {
  target_.base = base_;
  target_.path = rest_.data();
  target_.held = false;
  target_.released = job().journal.released;
  if (job().sinks.might_have_name(target_.name)) AHEAD_PASS(find_held_name(target_));
  if (target_.held) return 0;
  const long result =
      sys(SYS_newfstatat, base_, rest_.data(), &target_.status, AT_SYMLINK_NOFOLLOW);
  target_.present = result == 0;
  if (result == -ENOENT || result == -ENOTDIR) AHEAD_PASS(examine_held_folders(folder));
  if (!target_.present) return result == -ENOENT ? 0 : result;
  return follow_ && S_ISLNK(target_.status.st_mode) ? follow_local_link(folder) : 0;
}

long Walk::on_disk() {
  target_.in_share = false;
  target_.name = last_name_of(rest_);
  target_.ends_in_slash = target_.name.empty();
  const std::string_view folder = rest_.substr(0, rest_.size() - target_.name.size());
  const bool might_be_mount = target_.name == last_name_of(job().settings.mount.text());
  if (!folder.empty() || might_be_mount) {
    PlainFolder plain(base_, folder);
    if (might_be_mount || !plain.known()) {
      if (const long result = inspect_folders()) return result;
      plain.remember();
    }
  }
  return examine(folder);
}

}  // namespace ahead::run
