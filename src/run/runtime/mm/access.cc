#include "run/runtime/mm/access.h"

#include <linux/futex.h>

#include <bit>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/mm/claimed_mappings.h"
#include "run/runtime/mm/dead_mount.h"
#include "run/runtime/mm/mappings.h"
#include "run/runtime/vfs/local.h"

namespace ahead::run {
namespace {

using Privacy = Region::Privacy;

constexpr const char* kReason = "storing in shared memory";

// The list is empty when it leads back to its head.
bool holds_robust_mutex(Thread& one) {
  void*& list = one.frozen.robust_list;
  if (!list) sys(SYS_get_robust_list, one.real_tid, &list, &one.frozen.robust_list_bytes);
  const auto* head = static_cast<const robust_list_head*>(list);
  return head && readable(head) && (head->list.next != &head->list || head->list_op_pending);
}

bool any_holds_robust_mutex() {
  for (Thread& one : program().threads) {
    if (holds_robust_mutex(one)) return true;
  }
  return false;
}

bool cannot_fault() {
  if (mapping_summary().must_stay_open || program().ignored & bit_of(SIGSEGV)) return true;
  for (const Thread& one : program().threads) {
    if (one.pins_memory || one.blocks_segv || guarded_at(one.clear_tid)) return true;
  }
  return false;
}

// Lowers the access of those mappings for which `is_chosen` holds. False if the process is pinned.
bool lower_access(Access kept, auto is_chosen) {
  const auto is_lowered = [&](const Mapping& one) {
    return one.is_guarded() && one.access > kept && is_chosen(one);
  };
  if (std::ranges::none_of(all_mappings(), is_lowered)) return true;
  if (is_pinned()) return false;
  for (Mapping& mapping : all_mappings()) {
    // Asked once, since the answer may change, as when the only other holder of a region ends.
    mapping.is_being_lowered = is_lowered(mapping);
    if (!mapping.is_being_lowered) continue;
    const Access before = mapping.access;
    protect(mapping, kept);
    mapping.access = before;
  }
  // Only now can no other thread take such a mutex.
  const bool is_too_late = program().is_threaded() && any_holds_robust_mutex();
  for (Mapping& mapping : all_mappings()) {
    if (!std::exchange(mapping.is_being_lowered, false)) continue;
    if (is_too_late) {
      protect(mapping, mapping.access);
    } else if (mapping.region) {
      give_up(*mapping.region, kept);
    } else {
      mapping.access = kept;
    }
  }
  program().mappings->summarise();
  return !is_too_late;
}

// A JVM's compiler threads store to its counters all the time. If each such store held up the main
// thread's next call, that would pay a round trip for each guess. So a thread that faults first
// waits without the Program's lock. It does so only for a while, since another thread may go on
// guessing until it has seen this very store.
void let_other_threads_run_ahead() {
  constexpr Time kLongestDelay = kSecond;
  const Time deadline = read_clock() + kLongestDelay;
  while (program().is_threaded() && !thread().interrupted && read_clock() < deadline) {
    EventCount::Ticket ticket;
    {
      const JobLock lock;
      if (is_committed()) return;
      job().journal.ask_to_close_batch(Journal::Urgency::urgent);
      ticket = job().journal.progress.prepare_wait();
    }
    constexpr timespec kTimeout = to_span(kLongestDelay);
    const Time start = read_clock();
    sleep_in(syscall_args(SYS_futex, ticket.word, FUTEX_WAIT, ticket.value, &kTimeout));
    job().statistics.waits[kReason].total += read_clock() - start;
  }
}

// Waits until neither the process nor the last stores to the memory can be undone, and grants it.
long gain_when_committed(Region& memory, Access access) {
  Position last = 0;
  AHEAD_PASS(retry_until_ready([&]() -> long {
    const JobLock lock;
    memory.is_draining = true;
    last = memory.stores.at();
    return memory.recall(&actor(), Access::own) ? need_recall() : 0;
  }));
  AHEAD_PASS(wait_until_committed(kReason, last));
  const JobLock lock;
  if (!is_committed() || memory.stores.at() != last || memory.recall(&actor(), Access::own))
    return kRestart;
  memory.is_draining = false;
  memory.grant(actor(), access);
  return 0;
}

long grant_memory(Region& memory, bool to_store, bool may_fork, Access& granted) REQUIRES_JOB_LOCK {
  Process& me = actor();
  const Grant* const mine = memory.grant_of(me);
  if (memory.recall(&me, Access::own)) return need_recall();
  if (!mine && !memory.stores.observe(me)) return may_fork ? need_checkpoint() : kMustCommit;
  if (to_store && is_committed()) {
    me.expire_checkpoint();
    memory.is_draining = false;
    granted = Access::write;
  } else if (to_store) {
    bool is_refused = false;
    for (Grant& other : memory.grants) is_refused |= std::exchange(other.is_refused, false);
    if (is_refused || memory.is_draining || memory.privacy != Privacy::job_only) return kMustCommit;
    if (memory.description->kernel_fd < 0)
      return need_progress("new shared memory", job().sinks.arrivals);
    if (memory.recall(&me, Access::read)) return need_recall();
    granted = Access::own;
  } else {
    if (memory.privacy != Privacy::job_only && !is_committed()) return kMustCommit;
    granted = mine ? mine->access : Access::read;
  }
  memory.grant(me, granted);
  return 0;
}

// Saves the old bytes of the piece that holds this address, and lets the owner store there. A fault
// costs as much as copying 64 KiB, and a process has only so many of the kernel's mappings.
long open_piece(Mapping& mapping, char* address) {
  Region& memory = *mapping.region;
  const size_t piece = std::max(64 * kKiB, std::bit_ceil(memory.length) / 4096);
  const size_t from = (address - mapping.start) / piece * piece;
  const size_t length = std::min(piece, mapping.length - from);
  char* const start = mapping.start + from;
  if (sys(SYS_madvise, start, length, MADV_POPULATE_READ) < 0) return kMustCommit;
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    const Grant* const mine = memory.grant_of(actor());
    if (!mine || mine->access != Access::own) return kRestart;
    RegionStep& step = memory.add_step(actor(), RegionStep::What::store);
    step.offset = mapping.offset + from;
    step.length = static_cast<uint32_t>(length);
    step.old_bytes = static_cast<char*>(memcpy(job().bulk.allocate(length), start, length));
    job().journal.charge(step, step.length);
    memory.stores.supersede(step);
    return 0;
  }));
  return sys(SYS_mprotect, start, length, mapping.protection) < 0 ? kMustCommit : 0;
}

// As a process is about to take a region. Returns Region::idle_transfers.
uint32_t note_transfer(Region& region) {
  const JobLock lock;
  if (std::exchange(program().mappings->has_made_call, false)) return region.idle_transfers = 0;
  const bool is_first_try = thread().pauses == 0;
  return region.idle_transfers += is_first_try;
}

long gain_memory(Mapping& mapping, char* address, bool to_store) {
  Region& memory = *mapping.region;
  const bool is_new = mapping.access == Access::none;
  // Processes that do nothing but pass the memory to and fro are better off sharing it for real.
  const bool is_thrashing = is_new && note_transfer(memory) > kMostIdleTransfers;
  if (!is_committed()) is_job_only(memory);
  Access granted = Access::none;
  long result = kMustCommit;
  const auto attempt = [&](bool may_fork) {
    return with_job_lock(
        [&]() REQUIRES_JOB_LOCK { return grant_memory(memory, to_store, may_fork, granted); });
  };
  if (!is_thrashing && !program().borrows_memory) result = attempt(false);
  if (result == kMustCommit && is_new && !is_thrashing && checkpoint_beats_waiting())
    result = attempt(true);
  if (result == 0) {
    AHEAD_PASS(await_verdict());
    if (granted != mapping.access) set_access(memory, granted);
    if (to_store && granted == Access::own) result = open_piece(mapping, address);
  }
  if (result != kMustCommit) return result;
  granted = to_store ? Access::write : Access::read;
  AHEAD_PASS(gain_when_committed(memory, granted));
  memory.idle_transfers = 0;
  return set_access(memory, granted), 0;
}

// For a pinned process, which cannot give up what it owns: it waits until no store needs undoing.
void commit_owned_memory() {
  for (Mapping& mapping : all_mappings()) {
    if (mapping.state != Mapping::State::real || mapping.access != Access::own) continue;
    retry_on_restart([&] { return gain_when_committed(*mapping.region, Access::write); });
    set_access(*mapping.region, Access::write);
  }
}

long open_each_mapping() {
  for (Mapping& mapping : all_mappings()) {
    if (!mapping.is_guarded() || mapping.state != Mapping::State::real) continue;
    AHEAD_PASS(wait_until_committed(kReason));
    if (mapping.access == Access::write) continue;
    if (mapping.region) AHEAD_PASS(gain_when_committed(*mapping.region, Access::write));
    mapping.region ? set_access(*mapping.region, Access::write) : protect(mapping, Access::write);
    program().mappings->summarise();
  }
  return 0;
}

}  // namespace

bool is_pinned() { return cannot_fault() || any_holds_robust_mutex(); }

void protect(Mapping& mapping, Access access) {
  const int read_only = mapping.protection & PROT_WRITE
                            ? (mapping.protection & ~PROT_WRITE) | PROT_READ
                            : mapping.protection;
  const int protection = access == Access::none    ? PROT_NONE
                         : access == Access::write ? mapping.protection
                                                   : read_only;
  if (sys(SYS_mprotect, mapping.start, mapping.length, protection) < 0)
    die("cannot change the protection of shared memory");
  mapping.access = access;
}

void set_access(const Region& region, Access access) {
  for (Mapping& mapping : all_mappings()) {
    if (mapping.region == &region) protect(mapping, access);
  }
  program().mappings->summarise();
}

void give_up(Region& region, Access kept) {
  for (Mapping& mapping : all_mappings()) {
    if (mapping.region == &region && mapping.access > kept) protect(mapping, kept);
  }
  program().mappings->summarise();
  const JobLock lock;
  Grant* const mine = region.grant_of(actor());
  if (mine && mine->access > kept) region.lower(*mine, kept);
}

bool close_region(const Region& region) {
  return lower_access(Access::none, [&](const Mapping& one) { return one.region == &region; });
}

bool close_all_regions() {
  close_claimed_files();
  return lower_access(Access::none, [](const Mapping& one) { return one.region != nullptr; });
}

long gain_access(char* address, bool to_store) {
  heed_recalls();
  if (claimed_at(address)) return std::min(open_claimed(address, to_store), 0L);
  Mapping* const mapping = guarded_at(address);
  if (!mapping) return 0;
  if (mapping->access == Access::write || (!to_store && mapping->access != Access::none)) return 0;
  if (mapping->region) return gain_memory(*mapping, address, to_store);
  AHEAD_PASS(wait_until_committed(kReason));
  protect(*mapping, Access::write);
  return program().mappings->summarise(), 0;
}

bool handle_memory_fault(int signal, const siginfo_t& info) {
  constexpr greg_t kWasStore = 2, kWasFetch = 16;
  if (signal == SIGBUS && info.si_code == BUS_ADRERR) return follow_mount_after_fault(info.si_addr);
  if (signal != SIGSEGV || info.si_code != SEGV_ACCERR) return false;
  const ParentsTable table;
  Frame& frame = *thread().frame;
  const bool to_store = frame[REG_ERR] & kWasStore;
  const int needed = to_store                     ? PROT_WRITE
                     : frame[REG_ERR] & kWasFetch ? PROT_EXEC
                                                  : PROT_READ | PROT_WRITE;
  const std::span<Mapping> found = mappings_in(info.si_addr, 1);
  if (found.empty() || !found[0].is_shared || !(found[0].protection & needed)) return false;
  const Region* const region = found[0].region;
  if ((to_store || found[0].shows_outsiders()) && (!region || region->privacy == Privacy::exposed))
    let_other_threads_run_ahead();
  thread().pauses = 0;
  retry_on_restart([&] { return gain_access(static_cast<char*>(info.si_addr), to_store); });
  settle_shared_memory();
  thread().faulted_at = frame[REG_RIP];
  return true;
}

void open_shared_memory() {
  const ParentsTable table;
  move_all_to_mount();
  open_guarded_memory();
}

void open_guarded_memory() {
  const ParentsTable table;
  if (!mapping_summary().is_guarded) return;
  const Pin pin;
  stop_lock_free_stats();
  retry_on_restart(open_each_mapping);
}

// The program's next store could tell others of its last call, before that call's output has left.
// And its next load could be of a counter whose lock it has only guessed to be free.
void settle_shared_memory() {
  const auto log_loads = [](MappingTable* table) {
    return !table || !table->summary.has_logged_files || table->looks.log_loads();
  };
  const bool has_unordered_loads =
      program().has_system_v_memory || (may_load_from_outsiders() && !log_unrepeatable_look()) ||
      !log_loads(program().mappings) || !log_loads(program().parents_mappings);
  if (has_unordered_loads && !is_committed())
    retry_on_restart([] { return wait_until_committed("shared memory"); });
  if (!program().mappings || !program().shares_memory) return;
  settle_claimed_mappings();
  if (mapping_summary().has_closed && (cannot_fault() || holds_robust_mutex(thread())))
    open_guarded_memory();
  if (is_committed()) return;
  const auto shows_stores = [](const Mapping& one) { return one.access == Access::write; };
  const auto shows_outsiders = [](const Mapping& one) { return one.shows_outsiders(); };
  if (mapping_summary().has_real_share_files || !lower_access(Access::none, shows_outsiders) ||
      !lower_access(Access::read, shows_stores))
    retry_on_restart([] { return wait_until_committed("shared memory"); });
}

void heed_recalls() {
  Process& me = process();
  if (!me.has_recalls.exchange(false)) return;
  AHEAD_CHECK(!thread().waits_at_end);
  const bool was_stopped = me.is_bound_to_heed.exchange(false);
  if (!program().mappings) return;
  heed_claim_recalls();
  follow_mount();
  for (size_t i = 0; i < all_mappings().size(); i++) {
    Region* const region = all_mappings()[i].region;
    if (!region || region->file || all_mappings()[i].access == Access::none) continue;
    Grant grant;
    if (const JobLock lock; const Grant* mine = region->grant_of(me)) grant = *mine;
    if (grant.access == Access::none) set_access(*region, Access::none);  // by the supervisor
    if (grant.wanted_since == 0) continue;
    if (close_region(*region)) continue;
    commit_owned_memory();
    const JobLock lock;
    if (Grant* mine = region->grant_of(me)) mine->is_refused = true, mine->wanted_since = 0;
    job().regions.changes.notify();
  }
  if (was_stopped && is_pinned()) open_guarded_memory();
}

void give_up_regions() {
  close_claimed_files();
  // A call without a clone may be undone, and would take the record of earlier stores with it.
  if (thread().waits_at_end || thread().awaits_verdict) return;
  if (!program().mappings) return;
  const bool is_done = lower_access(Access::none, [](const Mapping& one) {
    return one.region && one.region->description->holders > 1;
  });
  if (is_done) return;
  const JobLock lock;
  for (const Mapping& mapping : all_mappings()) {
    Grant* const mine = mapping.region ? mapping.region->grant_of(actor()) : nullptr;
    if (mine && mine->access != Access::own) mine->is_refused = true;
  }
  job().regions.changes.notify();
}

bool close_for_checkpoint() {
  if (!program().shares_memory) return true;
  if (!program().mappings) return false;
  close_claimed_files(Access::own);
  const bool is_closed = lower_access(
      Access::read, [](const Mapping& one) { return one.state == Mapping::State::real; });
  // Other threads must make no store that the rollback of this one call would undo.
  commit_owned_memory();
  return is_closed && !mapping_summary().has_real_share_files && !thread().pins_memory;
}

void forget_grants() {
  if (!program().mappings) return;
  for (Mapping& mapping : all_mappings()) {
    if (mapping.region && mapping.access != Access::none) protect(mapping, Access::none);
  }
  program().mappings->claims.has_grants = false;
  program().mappings->claims.first_open = 0;
  program().mappings->summarise();
}

long join_memory(Mapping& mapping, int fd) {
  struct stat status;
  if (sys(SYS_fstat, fd, &status) < 0 || program().borrows_memory) return 0;
  const bool is_anonymous = !mapping.is_of_local_file();
  // A program that is being linked into /dev/shm could not be run while the supervisor had it open.
  const bool is_memfd = status.st_dev == job().reserves.memory_device;
  const bool could_be_private =
      is_anonymous || (is_memfd ? descriptor(fd).zone == Zone::own : !(status.st_mode & 0111));
  const bool could_be_restored =
      mapping.may_write && mapping.length <= kMaxRegionBytes &&
      mapping.offset + mapping.length <= whole_pages(status.st_size) &&
      (is_anonymous || !(descriptor(fd).shared && descriptor(fd).shared->has_kernel_lock));
  bool reaches_beyond = false;
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK {
    Regions& regions = job().regions;
    if ((mapping.region = is_anonymous ? nullptr : regions.find(mapping.id))) {
      Description& description = *mapping.region->description;
      if (!description.is_held_by(process())) description.join(process());
      reaches_beyond = !mapping.region->covers(mapping.offset, mapping.length);
      return 0;
    }
    const bool has_room =
        !regions.is_full() && job().supervisor_files.has_room(SupervisorFiles::Claim::optional);
    Region& memory = regions.add_memory(process(), mapping.id, mapping.offset, mapping.length);
    const bool may_be_owned = has_room && could_be_private && could_be_restored &&
                              (is_anonymous || !regions.has_left(mapping.id)) &&
                              send_to_supervisor({.kept_for = memory.description}, fd) >= 0;
    job().wakeups.supervisor = true;
    if (may_be_owned) memory.description->count_kernel_fd();
    memory.privacy = !may_be_owned ? Privacy::exposed
                     : is_memfd    ? Privacy::job_only
                                   : Privacy::unknown;
    mapping.region = &memory;
    return 0;
  }));
  return reaches_beyond ? expose(*mapping.region) : 0;
}

// A file in /dev/shm is the job's alone once it has no name and no other open description, as
// Python's semaphores have from their first moment. The kernel gives a write lease only then, and
// since nobody can open the file any more, nobody can notice that we have asked.
bool is_job_only(Region& memory) {
  constexpr Time kProbeGap = 100 * kMillisecond;
  if (memory.privacy != Privacy::unknown || read_clock() < memory.next_probe)
    return memory.privacy == Privacy::job_only;
  const OwnedFd file(retry_on_restart([&] { return fetch_description(*memory.description); }));
  struct stat status;
  if (sys(SYS_fstat, file.get(), &status) < 0 || status.st_nlink > 0 ||
      sys(SYS_fcntl, file.get(), F_SETLEASE, F_WRLCK) < 0)
    return memory.next_probe = read_clock() + kProbeGap, false;
  sys(SYS_fcntl, file.get(), F_SETLEASE, F_UNLCK);
  const JobLock lock;
  if (memory.privacy == Privacy::unknown) memory.privacy = Privacy::job_only;
  return memory.privacy == Privacy::job_only;
}

static long await_exposure(Region& memory) REQUIRES_JOB_LOCK {
  if (std::exchange(memory.privacy, Privacy::exposed) != Privacy::exposed)
    job().regions.restart_waiters(&memory);
  if (memory.recall(nullptr, Access::own)) return need_recall();
  return memory.stores.at() > job().journal.released ? need_progress(kReason) : 0;
}

long expose(Region& memory) {
  return with_job_lock([&]() REQUIRES_JOB_LOCK { return await_exposure(memory); });
}

long expose(FileId file, bool leaves_job) {
  if (leaves_job) job().regions.has_left(file) = true;
  if (!job().regions.might_have(file)) return 0;
  return with_job_lock([&]() REQUIRES_JOB_LOCK {
    Region* const memory = job().regions.find(file);
    return memory ? await_exposure(*memory) : 0;
  });
}

}  // namespace ahead::run
