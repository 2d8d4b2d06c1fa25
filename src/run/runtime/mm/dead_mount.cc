#include "run/runtime/mm/dead_mount.h"

#include <cstring>

#include "fs/advisory_locks.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/vfs/facts.h"
#include "run/runtime/vfs/path.h"
#include "wire/local/given_pages.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

constexpr const char* kStoresLost =
    "the client daemon has stopped, and stores to a mapped file may have gone with it";
constexpr const char* kStoresClash =
    "the client daemon has stopped, and somebody has changed the bytes of a mapped file to which "
    "the job had unsaved stores";
constexpr const char* kCannotMap = "cannot map a file of the share on the new daemon's mount";

// Keeps the process's other threads from their mappings. It may be nested.
class Standstill {
 public:
  Standstill() {
    if (was_still_) return;
    block_signals();
    if (!freeze_other_threads()) die(kCannotFreeze);
    program().mappings->pages_at_standstill = 0;
  }
  Standstill(const Standstill&) = delete;
  ~Standstill() {
    program().mappings->stands_still = was_still_;
    if (!was_still_) thaw_other_threads();
  }

 private:
  const bool was_still_ = std::exchange(program().mappings->stands_still, true);
};

// A dead mount can fill no other page, so touching one gives SIGBUS.
void for_each_resident_page(const Mapping& mapping, size_t length, auto visit) {
  unsigned char resident[1024];
  for (size_t done = 0; done < length; done += sizeof resident * kPage) {
    const size_t pages = std::min(sizeof resident, (length - done) / kPage);
    if (sys(SYS_mincore, mapping.start + done, pages * kPage, resident) < 0) die(kStoresLost);
    for (size_t i = 0; i < pages; i++) {
      if (resident[i] & 1) visit(done + i * kPage);
    }
  }
}

size_t count_writable_pages() {
  size_t count = 0;
  for (const Mapping& mapping : all_mappings()) {
    if (mapping.is_on_mount() && mapping.was_writable)
      for_each_resident_page(mapping, mapping.length, [&](size_t) { count++; });
  }
  return count;
}

// The dead daemon's GivenPages, with the turn at one file's. It is empty if that daemon is of an
// earlier release.
class DeadPages {
 public:
  DeadPages(uint32_t mount, Ino file) : turn_(lock_for(AdvisoryLock::written, file, F_WRLCK)) {
    struct stat status {};
    sys(SYS_fstat, kLeaseUsesFd, &status);
    if (program().restarts_followed != mount ||
        status.st_size != GivenPages::kOffset + sizeof(GivenPages) ||
        sys(SYS_fcntl, kLeaseUsesFd, F_SETLKW, &turn_) < 0)
      return;
    const long mapped = sys(SYS_mmap, 0, sizeof(GivenPages), PROT_READ | PROT_WRITE, MAP_SHARED,
                            kLeaseUsesFd, GivenPages::kOffset);
    if (mapped >= 0) pages_ = reinterpret_cast<GivenPages*>(mapped);
  }
  DeadPages(const DeadPages&) = delete;
  ~DeadPages() {
    if (pages_) sys(SYS_munmap, pages_, sizeof(GivenPages));
    turn_.l_type = F_UNLCK;
    sys(SYS_fcntl, kLeaseUsesFd, F_SETLK, &turn_);
  }

  GivenPages* get() const { return pages_; }

 private:
  struct flock turn_;
  GivenPages* pages_ = nullptr;
};

// By the change time too, which nobody can put back.
bool is_still_as(const Inode& known, long file) {
  struct statx now {};
  if (sys(SYS_statx, file, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &now) < 0)
    return false;
  return to_time(timespec{now.stx_mtime.tv_sec, now.stx_mtime.tv_nsec}) == known.mtime &&
         to_time(timespec{now.stx_ctime.tv_sec, now.stx_ctime.tv_nsec}) == known.ctime;
}

// Of a page that GivenPages does not know, the bytes that differ from the file are either stores or
// stale. They are stores if nobody has changed the file since it was mapped.
void copy_stores(const Mapping& mapping, uint32_t mount, char* fresh, long file, size_t size) {
  const size_t length = std::min(mapping.length, size - std::min<size_t>(size, mapping.offset));
  const auto differs = [&](size_t at) {
    return memcmp(mapping.start + at, fresh + at, kPage) != 0;
  };
  if (sys(SYS_mprotect, mapping.start, mapping.length, PROT_READ) < 0) die(kStoresLost);
  // Only pages that differed before the file was judged are copied: a colleague's later write can
  // make any other differ.
  const long room = sys(SYS_mmap, 0, mapping.length / kPage, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (room < 0) die(kStoresLost);
  const std::span differed(reinterpret_cast<bool*>(room), mapping.length / kPage);
  bool any_differed = false;
  const DeadPages given(mount, mapping.ino);
  for_each_resident_page(mapping, length, [&](size_t at) {
    using enum GivenPages::Move;
    const auto moved = given.get() ? given.get()->move_stores(mapping.ino, mapping.offset + at,
                                                              mapping.start + at, fresh + at)
                                   : unknown;
    if (moved == clashes) die(kStoresClash);
    if (moved == unknown && differs(at)) any_differed = differed[at / kPage] = true;
  });
  Inode known;
  const bool are_stores = any_differed && program().cache.find_inode(mapping.ino, known) &&
                          known.content_version == mapping.validated.version &&
                          is_still_as(known, file);
  // A sibling may still be storing to the page, and copying it too. That changes the file, but
  // leaves nothing to copy.
  for_each_resident_page(mapping, length, [&](size_t at) {
    while (differed[at / kPage] && differs(at)) {
      if (!are_stores) die(kStoresLost);
      memcpy(fresh + at, mapping.start + at, kPage);
    }
  });
  sys(SYS_munmap, room, differed.size());
}

// Waits out an outage.
long reopen(const Mapping& mapping, struct stat& status) {
  Path path;
  {
    const JobLock lock;  // or it would wait for the very move that this is part of
    set_path_by_inode(path, mapping.ino);
  }
  constexpr timespec kPause = to_span(100 * kMillisecond);
  for (;; sys(SYS_nanosleep, &kPause, 0)) {
    OwnedFd file(open_own(path.c_str(), (mapping.may_write ? O_RDWR : O_RDONLY) | kKeepsLocks));
    if (file.get() == -EACCES && !mapping.was_writable)
      file.reset(open_own(path.c_str(), O_RDONLY | kKeepsLocks));
    const long result = file.get() < 0 ? file.get() : sys(SYS_fstat, file.get(), &status);
    if (result != -EIO) return result < 0 ? result : file.keep();
  }
}

void move(const Mapping& mapping, uint32_t from_mount) {
  struct stat status {};
  const OwnedFd file(reopen(mapping, status));
  // Nothing newer can be had of a file that has gone or been closed to us. If it is this daemon
  // that has gone, the mapping moves to the next.
  constexpr long kMayStay[] = {-ENOENT, -ESTALE, -EACCES, -ENOTCONN, -ECONNABORTED};
  if (!mapping.may_write && std::ranges::count(kMayStay, file.get()) > 0) return;
  if (file.get() < 0) die(kCannotMap);
  const long fresh =
      sys(SYS_mmap, 0, mapping.length, mapping.was_writable ? PROT_READ | PROT_WRITE : PROT_READ,
          MAP_SHARED, file.get(), mapping.offset);
  if (fresh < 0) die(kCannotMap);
  if (mapping.was_writable)
    copy_stores(mapping, from_mount, reinterpret_cast<char*>(fresh), file.get(),
                whole_pages(status.st_size));
  if (sys(SYS_mprotect, fresh, mapping.length, mapping.protection) < 0 ||
      sys(SYS_mremap, fresh, mapping.length, mapping.length, MREMAP_MAYMOVE | MREMAP_FIXED,
          mapping.start) < 0)
    die(kCannotMap);
}

bool is_on_newest_mount() { return program().mappings->mount == job().daemon.mounts; }

void stand_still_until(auto is_over) {
  const Standstill standstill;
  program().mappings->pages_at_standstill = count_writable_pages();
  const MayWaitOnMount waiting;
  move_to_new_mount();
  retry_on_restart([&] {
    return retry_until_ready([&] {
      const JobLock lock;
      return is_over() ? 0 : need_progress("the client daemon", job().journal.progress);
    });
  });
}

}  // namespace

void move_to_new_mount() {
  if (!mapping_summary().has_real_share_files || is_on_newest_mount()) return;
  const Standstill standstill;
  const MayWaitOnMount waiting;
  MappingTable& table = *program().mappings;
  const uint32_t dead = std::exchange(table.mount, job().daemon.mounts);
  // The kernel may drop a page once it has failed to write it back.
  if (count_writable_pages() < table.pages_at_standstill) die(kStoresLost);
  for (const Mapping& mapping : all_mappings()) {
    if (mapping.is_on_mount()) move(mapping, dead);
  }
  table.pages_at_standstill = 0;
  {
    const JobLock lock;
    process().mount_of_stores = table.summary.may_have_stores ? table.mount : Process::kNoMount;
    job().wakeups.supervisor = true;
  }
  // Until then a sibling may copy old pages over whatever is stored now.
  constexpr timespec kPause = to_span(10 * kMillisecond);
  while (job().daemon.is_moving_mappings) sys(SYS_nanosleep, &kPause, 0);
}

void follow_mount() {
  if (!mapping_summary().has_real_share_files || program().mappings->stands_still) return;
  const auto is_alive = [] {
    return !job().daemon.is_away && !lease_table().has_stopped && is_on_newest_mount();
  };
  if (!is_alive()) stand_still_until(is_alive);
}

long await_servers_of(Ino file) {
  actor().back_off_for = std::max(actor().back_off_for, 1u);  // so it is asked, and not guessed
  Inode inode;
  return read_and_guess(file, Aspect::content, inode) == kRestart ? kRestart : 0;
}

long sync_mapping(char* start, size_t length, int flags) {
  const MayWaitOnMount waiting;
  for (;;) {
    const uint32_t mount = program().mappings ? program().mappings->mount : 0;
    const long result = sys(SYS_msync, start, length, flags);
    const bool has_died = (result == -ENOTCONN || result == -ECONNABORTED) &&
                          std::ranges::any_of(mappings_in(start, length), &Mapping::is_on_mount);
    if (!has_died) return result;
    stand_still_until([&] { return program().mappings->mount != mount; });
  }
}

}  // namespace ahead::run
