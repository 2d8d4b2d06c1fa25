#include "run/runtime/mm/watched.h"

#include <sys/mman.h>

#include "run/runtime/mm/borrowed.h"
#include "run/runtime/mm/shared_memory.h"
#include "run/runtime/vfs/facts.h"
#include "run/runtime/vfs/path.h"

namespace ahead::run {
namespace {

// Between the runtime and the lowest program.
constexpr uintptr_t kFirstPlace = 0x5508'0000'0000, kPlaceBytes = 256 * kGiB;

bool is_gone(const WatchedMapping& mapping) { return is_unmapped(mapping.address, mapping.length); }

// `ends` gives 1 for a mapping that needs no more watching, 0, or an error.
long sift(auto ends) {
  Program& mine = program();
  for (size_t i = mine.borrows_memory ? 0 : mine.watched_count; i-- > 0;) {
    const long ended = ends(mine.watched[i]);
    AHEAD_PASS(ended);
    if (ended) mine.watched[i] = mine.watched[--mine.watched_count];
  }
  return 0;
}

long replace_copy(const WatchedMapping& copy) {
  if (is_gone(copy)) return 1;
  AHEAD_PASS(hold_mapping(copy.ino, false));
  AHEAD_PASS(wait_until_files_committed("a mapped file"));
  Path path;
  set_path_by_inode(path, copy.ino);
  const OwnedFd file(sys(SYS_open, path.c_str(), O_RDONLY | O_CLOEXEC));
  AHEAD_PASS(file.get());
  AHEAD_PASS(sys(SYS_mmap, copy.address, copy.length, copy.protection, MAP_SHARED | MAP_FIXED,
                 file.get(), copy.offset));
  note_shared_memory(false);
  return 1;
}

long catch_up(const WatchedMapping& mapping) {
  if (mapping.ino == Ino::none) {
    if (!job().sinks.might_have(mapping.id) || is_on_loan(mapping.address)) return 0;
    if (const JobLock lock; !job().sinks.find(mapping.id)) return 0;
    return is_gone(mapping) ? 1 : wait_until_files_committed("a mapped file");
  }
  Inode inode;
  const long known = read_unguessed(mapping.ino, inode);
  if (known < 0) return known == kRestart ? known : 1;  // a file that is gone changes no more
  const bool changed =
      inode.content_version != mapping.version || job().overlay.is_mapped(mapping.ino);
  return changed ? replace_copy(mapping) : 0;
}

bool has_room() {
  if (program().watched_count == kMaxWatchedMappings) sift(is_gone);
  return program().watched_count < kMaxWatchedMappings && !program().borrows_memory;
}

}  // namespace

char* place_to_watch(size_t length) {
  uint64_t& used = program().watched_bytes;
  if (!has_room() || length > kPlaceBytes - used) return nullptr;
  return reinterpret_cast<char*>(kFirstPlace +
                                 std::exchange(used, used + (length + kPage - 1) / kPage * kPage));
}

bool is_unmapped(const char* address, size_t length) {
  const char* last_page = address + (length - 1) / kPage * kPage;
  return sys(SYS_msync, address, 1, MS_ASYNC) < 0 && sys(SYS_msync, last_page, 1, MS_ASYNC) < 0;
}

void watch(const WatchedMapping& mapping) {
  Program& mine = program();
  if (has_room()) {
    mine.watched[mine.watched_count++] = mapping;
  } else {
    mine.watches_all_local = true;
  }
  mine.writes_followed = 0;
}

void check_watched() {
  program().writes_followed = count_of_writes();
  if (program().watches_all_local && job().journal.last_local > job().journal.released)
    retry_on_restart([] { return wait_until_files_committed("a mapped file"); });
  if (retry_on_restart([] { return follow_loans(false) ?: sift(catch_up); }) < 0)
    die("cannot bring a shared mapping up to date");
}

long refresh_watched(Ino ino) {
  return sift([&](const WatchedMapping& mapping) -> long {
    if (mapping.ino != ino) return 0;
    Inode inode;
    AHEAD_PASS(read_and_guess(ino, Aspect::content, inode));
    return catch_up(mapping);
  });
}

long stop_watching(const char* address) {
  return sift([&](const WatchedMapping& mapping) -> long {
    const bool is_it = address >= mapping.address && address < mapping.address + mapping.length;
    return is_it && mapping.ino != Ino::none ? replace_copy(mapping) : 0;
  });
}

}  // namespace ahead::run
