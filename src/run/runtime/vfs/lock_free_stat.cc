#include "run/runtime/vfs/lock_free_stat.h"

#include <unistd.h>

#include "fs/snapshot.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/memo.h"
#include "run/runtime/vfs/path.h"

namespace ahead::run {
namespace {

// See stop_lock_free_stats().
class LockFreeSection {
 public:
  LockFreeSection() { thread().in_lock_free_stat = true; }
  ~LockFreeSection() { thread().in_lock_free_stat.store(false, std::memory_order_release); }
};

Ino start_of(int base, std::string_view& path) {
  if (path.starts_with('/')) return enter_share(path) ? Ino::root : Ino::none;
  if (base == AT_FDCWD) return program().cwd;
  return base >= 0 && base < program().descriptor_end ? program().descriptors[base].ino : Ino::none;
}

// Where the name leads, if that could be guessed.
std::optional<Ino> guess_name(Ino folder, std::string_view name, Position after) {
  const Key key = key_of(folder, name);
  if (job().contended.has(key) || job().overlay.might_have_name(key)) return std::nullopt;
  const std::optional<Ino> found = program().cache.find_name(folder, name);
  if (!found) return std::nullopt;
  const Guess guess{Aspect::name, folder, name, static_cast<uint64_t>(*found)};
  return guess_quickly(guess, key, after) ? found : std::nullopt;
}

bool may_search(Ino ino) {
  Inode inode;
  return read_folder_unguessed(ino, inode) && job().settings.user.may(X_OK, inode);
}

// Ino::none unless the path is of plain folders only.
Ino walk_folders(Ino folder, std::string_view path, Position after) {
  FolderMemo memo(folder, path);
  if (const Ino recalled = memo.recall(); recalled != Ino::none) return recalled;
  while (folder != Ino::none && may_search(folder)) {
    const std::string_view name = next_name(path);
    if (name.empty()) return memo.note(folder), folder;
    if (plain_last_name(name).empty()) break;
    folder = guess_name(folder, name, after).value_or(Ino::none);
  }
  return Ino::none;
}

// Leaves `inode` as it is if the name is absent.
bool look_up(int base, std::string_view path, bool follows, Inode& inode) {
  const LockFreeSection section;
  const Program& mine = program();
  if (mine.forbids_lock_free_stats || mine.pinned.ino != Ino::none || actor().back_off_for > 0)
    return false;
  if (mine.restarts_followed != job().daemon.restarts) return false;
  if (mine.shares_memory || may_load_from_outsiders()) return false;  // see mappings_after_call()
  if (have_mounts_changed() || !job().mounts.inner().empty()) return false;
  const Position after = job().journal.published();
  const Ino start = start_of(base, path);
  const std::string_view name = plain_last_name(path);
  if (start == Ino::none || is_frozen(start) || name.empty()) return false;
  const Ino folder = walk_folders(start, path.substr(0, path.size() - name.size()), after);
  const std::optional<Ino> found =
      folder == Ino::none ? std::nullopt : guess_name(folder, name, after);
  if (!found) return false;
  if (*found == Ino::none) return true;

  const Key attributes = key_of(*found, Aspect::attributes);
  if (job().contended.has(attributes) || job().overlay.might_have(*found) ||
      job().overlay.is_mapped(*found) || !mine.cache.find_inode(*found, inode) ||
      (follows && inode.is_symlink()))
    return false;
  return guess_quickly(
      {.aspect = Aspect::attributes, .ino = *found, .value = version_of(inode, Aspect::attributes)},
      attributes, after);
}

}  // namespace

std::optional<long> try_lock_free_stat(const SyscallArgs& call) {
  const long* arguments = call.arguments;
  const int flags = static_cast<int>(arguments[3]);
  if (call.number != SYS_newfstatat || flags & ~AT_SYMLINK_NOFOLLOW || !program().is_threaded() ||
      thread().number >= Process::kOwnBuffers)
    return std::nullopt;
  Path room;
  const auto path = steady_text(reinterpret_cast<const char*>(arguments[1]), room);
  const LeasedReads leased_reads(call);
  Inode inode;
  if (!path || path->size() >= kMaxPath ||
      !look_up(static_cast<int>(arguments[0]), *path, flags == 0, inode))
    return std::nullopt;
  if (has_writes_to_follow()) return std::nullopt;
  if (inode.ino == Ino::none) return -ENOENT;
  return give(reinterpret_cast<struct stat*>(arguments[2]), job().settings.status_of(inode));
}

}  // namespace ahead::run
