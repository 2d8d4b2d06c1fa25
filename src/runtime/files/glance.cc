#include "runtime/files/glance.h"

#include "runtime/core/pointers.h"
#include "runtime/files/memo.h"
#include "runtime/files/path.h"
#include "runtime/files/watched.h"

namespace ahead {
namespace {

// See stop_glances().
class Glancing {
 public:
  Glancing() { thread().glancing = true; }
  ~Glancing() { thread().glancing.store(false, std::memory_order_release); }
};

Ino start_of(int base, std::string_view& path) {
  if (path.starts_with('/')) return strip_mount(path) ? Ino::root : Ino::none;
  if (base == AT_FDCWD) return program().cwd;
  return base >= 0 && base < program().descriptor_end ? program().descriptors[base].ino : Ino::none;
}

// Leaves `inode` as it is if the name is absent.
bool look_up(int base, std::string_view path, bool follows, Inode& inode) {
  const Glancing glancing;
  const Program& mine = program();
  if (mine.forbids_glances || mine.still.ino != Ino::none || actor().wary_for > 0) return false;
  if (mine.had_shared_memory) return false;  // see dispatch()
  const Position after = job().journal.published();
  const Ino start = start_of(base, path);
  const std::string_view name = plain_last_name(path);
  if (start == Ino::none || name.empty()) return false;
  const Ino folder = FolderMemo(start, path.substr(0, path.size() - name.size())).recall();
  if (folder == Ino::none) return false;

  const Key key = key_of(folder, name);
  if (job().hot.has(key) || job().overlay.might_have_name(key)) return false;
  const std::optional<Ino> found = mine.cache.find_name(folder, name);
  if (!found ||
      !guess_quickly({Aspect::name, folder, name, static_cast<uint64_t>(*found)}, key, after))
    return false;
  if (*found == Ino::none) return true;

  const Key attributes = key_of(*found, Aspect::attributes);
  if (job().hot.has(attributes) || job().overlay.might_have(*found) ||
      job().overlay.is_mapped(*found) || !mine.cache.find_inode(*found, inode) ||
      (follows && inode.is_symlink()))
    return false;
  return guess_quickly({.aspect = Aspect::attributes, .ino = *found, .value = inode.version},
                       attributes, after);
}

}  // namespace

std::optional<long> glance(const Words& call) {
  const long* arguments = call.arguments;
  const int flags = static_cast<int>(arguments[3]);
  if (call.number != SYS_newfstatat || flags & ~AT_SYMLINK_NOFOLLOW || !program().is_threaded() ||
      thread().number >= Process::kOwnBuffers)
    return std::nullopt;
  const auto path = readable_text(reinterpret_cast<const char*>(arguments[1]));
  Inode inode;
  if (!path || path->size() >= kMaxPath ||
      !look_up(static_cast<int>(arguments[0]), *path, flags == 0, inode))
    return std::nullopt;
  if (has_writes_to_follow()) return std::nullopt;
  if (inode.ino == Ino::none) return -ENOENT;
  return give(reinterpret_cast<struct stat*>(arguments[2]), to_stat(inode, job().settings.device));
}

}  // namespace ahead
