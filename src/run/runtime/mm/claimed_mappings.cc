#include "run/runtime/mm/claimed_mappings.h"

#include "fs/snapshot.h"
#include "run/runtime/kernel/shared_signals.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/stall.h"
#include "run/runtime/mm/claimed_mutexes.h"
#include "run/runtime/mm/dead_mount.h"
#include "run/runtime/mm/mappings.h"
#include "run/runtime/vfs/claimed_bytes.h"
#include "run/runtime/vfs/copied_output.h"

namespace ahead::run {
namespace {

// `is_chosen` takes a file and the process's grant. A file that has none is closed in any case: the
// supervisor has taken it while the process was stopped.
void close_files(auto is_chosen) {
  MappingTable* const table = program().mappings;
  if (!table || !table->claims.has_grants) return;
  ClaimsOfProcess& claims = table->claims;
  const JobLock lock;
  for (Mapping& mapping : table->all()) {
    if (!mapping.is_claimed() || mapping.access == Access::none) continue;
    const Grant* const mine = mapping.region->grant_of(actor());
    if (mine && !is_chosen(*mapping.region->file, *mine)) continue;
    if (sys(SYS_mprotect, mapping.start, mapping.length, PROT_NONE) < 0)
      die("cannot change the protection of a mapped file");
    mapping.access = Access::none;
  }
  if (claims.first_open != 0) claims.must_move |= !note_claimed_mutexes();
  Access most = Access::none;
  for (const Hold& hold : actor().holds) {
    Region* const region = hold.description->region;
    Grant* const mine = region && region->file ? region->grant_of(actor()) : nullptr;
    if (!mine) continue;
    if (is_chosen(*region->file, *mine)) {
      region->lower(*mine, Access::none);
    } else {
      most = std::max(most, mine->access);
    }
  }
  claims.has_grants = most != Access::none;
  if (most != Access::own) claims.first_open = 0;
}

// Whether a change to the share that the process made now would have to wait for more than then.
bool follows_more(const Antecedents& now, const Antecedents& then) {
  return now.effect != then.effect || now.in_flight != then.in_flight ||
         now.overtaken != then.overtaken || now.stamp != then.stamp ||
         now.streamed != then.streamed;
}

void map_on_mount(Mapping& mapping) {
  const OwnedFd file([&] {
    const MayWaitOnMount waiting;
    const TimeOnMount counted("a mapped file");
    return reopen_mapped_file(mapping);
  }());
  const auto map = [&](long fd, uint64_t offset) {
    return sys(SYS_mmap, mapping.start, mapping.length, mapping.protection, MAP_SHARED | MAP_FIXED,
               fd, offset) >= 0;
  };
  // If the file has gone or been closed to us, a touch gives SIGBUS, as it would on the mount.
  if (!map(file.get(), mapping.offset) && !map(kJobFd, kWindowsEnd))
    die("cannot map a file through the mount");
  mapping.state = Mapping::State::real;
  mapping.access = Access::write;
  mapping.region = nullptr;
}

// As map_real() does for a new mapping.
long move_file(ClaimedFile& file) {
  const auto is_of_file = [region = file.region](const Mapping& one) {
    return one.region == region;
  };
  close_claimed_file(file);
  // A wrong guess may be all that has brought us here.
  AHEAD_PASS(wait_until_committed("a mapped file"));
  if (const JobLock lock; true) file.move_to_mount();
  if (std::ranges::any_of(all_mappings(),
                          [&](const Mapping& one) { return is_of_file(one) && one.may_write; }))
    AHEAD_PASS(stop_relaying_copies());
  AHEAD_PASS(hold_real_file(file.ino));
  AHEAD_PASS(await_killed_mappers() ?: wait_until_files_committed("a mapped file") ?: await_daemon());
  if (!mapping_summary().has_real_share_files) program().mappings->mount = present_mount();
  for (Mapping& mapping : all_mappings()) {
    if (is_of_file(mapping)) map_on_mount(mapping);
  }
  note_real_mapping();
  release_unmapped_files();
  return 0;
}

}  // namespace

long map_claimed(Mapping& mapping, int flags) {
  constexpr int kHarmless = MAP_NORESERVE | MAP_POPULATE | MAP_FIXED | MAP_FIXED_NOREPLACE;
  if ((flags & ~kHarmless) != MAP_SHARED || mapping.protection & ~(PROT_READ | PROT_WRITE) ||
      mapping.must_stay_open || mapping.offset > kWindowBytes - mapping.length ||
      in_snapshot(mapping.ino) || program().borrows_memory || program().size_limit ||
      program().ignored & bit_of(SIGSEGV))
    return kUseMount;
  AHEAD_PASS(await_verdict() ?: await_daemon());
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    if (job().overlay.is_paged(mapping.ino) ||
        job().contended.has(key_of(mapping.ino, Aspect::content)))
      return kUseMount;
    if (Inode inode; mapping.protection & PROT_WRITE) {
      AHEAD_PASS(read_unguessed_locked(mapping.ino, inode));
      if (inode.size > kLargestOthersFile &&
          std::ranges::count(job().claimed.large_files, mapping.ino) == 0)
        return kUseMount;
    }
    ClaimedFile* const file =
        job().claimed.find(mapping.ino) ?: job().claimed.add(process(), mapping.ino, Claim::shared);
    if (!file || file->is_on_mount) return kUseMount;
    Description& description = *file->region->description;
    if (!description.is_held_by(process())) description.join(process());
    return mapping.region = file->region, 0;
  }));
  mapping.state = Mapping::State::claimed;
  mapping.access = Access::none;
  const long mapped =
      sys(SYS_mmap, mapping.start, mapping.length, PROT_NONE, MAP_SHARED | MAP_FIXED, kJobFd,
          mapping.region->file->window + mapping.offset);
  if (mapped < 0) release_unmapped_files();
  return std::min(mapped, 0L);
}

bool is_all_claimed(const char* start, size_t size, std::optional<int> protection) {
  const char* next = start;
  for (const Mapping& mapping : mappings_in(start, size)) {
    if (mapping.start > next || !mapping.is_claimed() ||
        (protection && !(mapping.protection & *protection)))
      return false;
    next = mapping.end();
  }
  return size > 0 && static_cast<size_t>(next - start) >= size;
}

bool protect_claimed(char* start, size_t length, int protection) {
  if (protection & ~(PROT_READ | PROT_WRITE) || !is_all_claimed(start, length)) return false;
  for (const Mapping& mapping : mappings_in(start, length))
    close_claimed_file(*mapping.region->file);
  for (Mapping& mapping : program().mappings->split_out(start, length))
    mapping.protection = protection;
  return true;
}

// GLib's worker thread blocks all signals. From its reminder on it only seems to block this one,
// and a thread that is in a call sees to that as the call ends.
void let_all_threads_fault() {
  constexpr int kMostLooks = 1000;
  constexpr timespec kPause = to_span(100 * kMicrosecond);
  const siginfo_t reminder{.si_signo = kFreezeSignal, .si_code = kRuntimeCode};
  for (const Thread& other : program().threads) {
    const auto is_ready = [&] {
      return !__atomic_load_n(&other.blocks_segv, __ATOMIC_SEQ_CST) ||
             __atomic_load_n(&other.inside, __ATOMIC_SEQ_CST);
    };
    if (&other == &thread() || !other.blocks_segv) continue;
    sys(SYS_rt_tgsigqueueinfo, program().real_pid, other.real_tid, kFreezeSignal, &reminder);
    for (int looks = 0; looks < kMostLooks && !is_ready(); looks++) sys(SYS_nanosleep, &kPause, 0);
    program().mappings->claims.must_move |= !is_ready();
  }
}

void close_claimed_files(Access least) {
  if (least == Access::own && (!program().mappings || !program().mappings->claims.first_open))
    return;
  close_files([&](const ClaimedFile&, const Grant& grant) { return grant.access >= least; });
}

void close_claimed_files() { close_claimed_files(Access::read); }

void close_claimed_file(const ClaimedFile& file) {
  close_files([&](const ClaimedFile& one, const Grant&) { return &one == &file; });
}

void heed_claim_recalls() {
  const bool keeps_own = read_clock() < program().mappings->claims.keeps_until;
  bool has_kept = false;
  close_files([&](const ClaimedFile&, const Grant& grant) {
    const bool keeps = grant.wanted_since != 0 && keeps_own && grant.access == Access::own;
    has_kept |= keeps;
    return grant.wanted_since != 0 && !keeps;
  });
  if (has_kept) process().has_recalls = true;
}

void settle_claimed_mappings() {
  if (!mapping_summary().has_claimed_files) return;
  ClaimsOfProcess& claims = program().mappings->claims;
  if (claims.first_open != 0 && (claims.first_open <= job().journal.last_boundary() ||
                                 follows_more(actor().antecedents, claims.followed)))
    close_claimed_files(Access::own);
  Thread& me = thread();
  // A call such as sigsuspend may still have its own mask in the place of the program's.
  if (me.blocks_segv && !me.mask_after_handler) block_signals(), set_program_mask(apparent_mask());
  if (claims.must_move || me.blocks_segv) move_all_to_mount();
}

void leave_claimed_files(bool do_all_end) {
  if (!mapping_summary().has_claimed_files) return;
  close_claimed_files();
  for (Thread& one : program().threads) {
    if ((do_all_end || &one == &thread()) && holds_claimed_mutex(one)) return move_all_to_mount();
  }
}

long refresh_claimed_mappings() {
  if (!mapping_summary().has_claimed_files) return 0;
  for (size_t i = 0; i < all_mappings().size(); i++) {
    Mapping& mapping = all_mappings()[i];
    if (!mapping.is_claimed()) continue;
    if (mapping.access == Access::none) {
      mapping.serial = 0;
    } else {
      AHEAD_PASS(refresh_claimed_file(mapping.ino));
    }
  }
  return 0;
}

// An owner has guessed the version in the open batch.
void doubt_claimed_mappings() {
  if (!mapping_summary().has_claimed_files) return;
  for (Mapping& mapping : all_mappings()) mapping.serial = 0;
  close_files([](const ClaimedFile&, const Grant& grant) { return grant.access == Access::read; });
}

void move_to_mount(const void* start, size_t length) {
  if (!mapping_summary().has_claimed_files) return;
  const auto next_file = [&]() -> ClaimedFile* {
    const std::span<Mapping> range = mappings_in(start, length);
    const auto next = std::ranges::find_if(range, &Mapping::is_claimed);
    return next == range.end() ? nullptr : next->region->file;
  };
  while (next_file()) {
    // Another thread may have unmapped it before a second try.
    if (retry_on_restart([&] { return next_file() ? move_file(*next_file()) : 0; }) < 0)
      die("cannot map a file through the mount");
  }
  program().mappings->claims.must_move &= mapping_summary().has_claimed_files;
}

}  // namespace ahead::run
