#include "run/runtime/syscalls/local_locks.h"

#include "run/runtime/mm/table.h"
#include "run/runtime/vfs/local.h"

namespace ahead::run {
namespace {

// The supervisor cannot block for long, so a lock that an outsider holds is asked for again and
// again.
constexpr Time kFirstPause = kMillisecond / 2, kLongestPause = 20 * kMillisecond;

struct Request {
  int fd;
  Mutation lock;
  bool by_process;
  bool waits;
  struct flock conflict {};  // for a test
  Position deadlock_seen_at = 0;
  bool has_waited_long = false;
};

// No check could tell what a process has read from shared memory under a lock that is not real yet.
// That does not go for a file which it has made for itself, as a JVM does for its counters.
bool may_read_memory_under_lock(FileId locked) {
  if (!mapping_summary().has_real_local_files) return false;
  return std::ranges::any_of(all_mappings(), [&](const Mapping& mapping) {
    return mapping.state == Mapping::State::real && mapping.is_of_local_file() &&
           (mapping.id == locked || (mapping.may_write && !mapping.made_its_file));
  });
}

// Then the supervisor's answer comes sooner than a checkpoint could be taken.
bool is_job_at_rest() REQUIRES_JOB_LOCK {
  const Journal& journal = job().journal;
  return is_committed() && !job().processes.guessing &&
         std::max(journal.last_boundary(), journal.last_change) <= journal.released;
}

// Follows the holders of the locks that processes are waiting for, as Linux does.
bool leads_back_to_us(const LocalLocks::Held* held) REQUIRES_JOB_LOCK {
  for (int step = 0; step < LocalLocks::kLongestCycle && held && held->pid > 0; step++) {
    if (held->pid == process().pid) return true;
    const Process* holder = job().processes.find(held->pid);
    held = holder ? job().local_locks.awaited_by(*holder) : nullptr;
  }
  return false;
}

bool holds_any_lock() REQUIRES_JOB_LOCK {
  for (const Hold& hold : process().holds) {
    const Description& held = *hold.description;
    if (held.role == Description::Role::process_locks &&
        job().local_locks.holds_any(held.locked, held.opened_at))
      return true;
  }
  return false;
}

long wait_for_holder(Request& request, const LocalLocks::Held& held) REQUIRES_JOB_LOCK {
  Journal& journal = job().journal;
  const Mutation& lock = request.lock;
  if (request.by_process && leads_back_to_us(&held)) {
    // The others' waiting is not in the journal, so it counts only once nothing can undo it.
    if (request.deadlock_seen_at > journal.last_rollback) return -EDEADLK;
    request.deadlock_seen_at = journal.tick();
    journal.ask_to_close_batch(Journal::Urgency::urgent);
    return kMayBeDeadlock;
  }
  request.deadlock_seen_at = 0;
  if (request.by_process) {
    process().awaited_lock = {{lock.ino, lock.owner, lock.mode, lock.offset, lock.length},
                              journal.tick()};
  }
  return need_event(job().local_locks.freed);
}

long refuse(Request& request, const LocalLocks::Held& held) REQUIRES_JOB_LOCK {
  if (request.waits) return wait_for_holder(request, held);
  if (!job().local_locks.observe(request.lock, actor())) return need_checkpoint();
  request.conflict = {.l_type = static_cast<short>(held.claim.exclusive ? F_WRLCK : F_RDLCK),
                      .l_start = static_cast<off_t>(held.claim.bytes.start),
                      .l_len = static_cast<off_t>(held.claim.bytes.length()),
                      .l_pid = held.pid};
  return -EAGAIN;
}

// Gives the supervisor a descriptor of the description, unless it has one or will open it itself.
long lend(int fd, Description& description) REQUIRES_JOB_LOCK {
  if (description.is_deferred || description.is_lent) return 0;
  if (const long admitted = admit_supervisor_file())
    return admitted == -ENFILE ? -ENOLCK : admitted;
  if (send_to_supervisor({.kept_for = &description}, fd) < 0)
    return need_progress("too many local files with held changes");
  description.is_lent = true;
  description.count_kernel_fd();
  description.last_use = job().journal.tick();
  return 0;
}

long record(const Request& request, Description& owner, Risk risk,
            bool awaits_answer) REQUIRES_JOB_LOCK {
  // An inherited descriptor has no Description, so it gets one for the moment.
  Description* const shared = descriptor(request.fd).shared;
  Description& through = shared ? *shared : Description::open(actor(), process(), {});
  if (const long lent = lend(request.fd, through); lent < 0) {
    if (!shared) through.release(actor(), process());
    return lent;
  }
  Mutation lock = request.lock;
  lock.author = request.by_process ? process().pid : -1;
  LocalChange& change = append_local_change(actor(), Output::Action::lock_local, lock, risk);
  change.opened = &owner, change.locked_through = &through;
  change.awaits_answer = awaits_answer;
  change.may_deadlock =
      awaits_answer && request.by_process && request.has_waited_long && holds_any_lock();
  owner.last_use = through.last_use = change.at;
  owner.has_public_lock |= risk != Risk::none;
  if (!lock.has(Mutation::kOnlyTests)) job().local_locks.add(change);
  if (!shared) through.release(actor(), process());
  // The lock may protect files of the share, so the servers must check later guesses under it.
  if (change.group) {
    job().journal.close_batch_that_holds(change.at);
    job().journal.raise_barrier(change.at);
  }
  return 0;
}

// Sets `awaits_answer` if the lock is not guessed. The supervisor then leaves its answer with the
// process, and the table gets the lock when its record is released.
long attempt(Request& request, bool must_ask, bool& awaits_answer) REQUIRES_JOB_LOCK {
  Descriptor& file = descriptor(request.fd);
  Mutation& lock = request.lock;
  share_description(file);
  // Another thread may have adopted the kernel's description while this one was waiting.
  if (file.shared ? file.shared->is_kernel_file.load() : !request.by_process) return kRestart;
  if (file.shared && file.shared->frozen_after) AHEAD_PASS(require_offset(*file.shared));
  Description& owner = request.by_process ? process_locks_on(lock.ino) : *file.shared;
  owner.locked = lock.ino;
  lock.owner = owner.opened_at;
  if (const LocalLocks::Held* held = job().local_locks.in_way_of(lock))
    return refuse(request, *held);
  if (!job().local_locks.observe(lock, actor())) return need_checkpoint();

  const bool tests = lock.has(Mutation::kOnlyTests);
  const bool is_certain = is_private(file) && !owner.has_kernel_lock;
  if (is_certain && tests) return 0;
  Risk risk = is_certain ? Risk::none : Risk::unguarded;
  if (!is_certain && lock.mode != F_UNLCK) {
    // The kernel gives up a shared flock even if it then refuses the exclusive one.
    const bool converts = lock.has(Mutation::kFlock) && lock.mode == F_WRLCK &&
                          job().local_locks.holds_any(lock.ino, lock.owner);
    awaits_answer = must_ask || converts || is_job_at_rest() ||
                    job().contended.has(key_of_locks(lock.ino)) ||
                    may_read_memory_under_lock(file.id);
    const Risk guessed = tests ? Risk::check : Risk::decisive;
    if (!awaits_answer) AHEAD_PASS(admit_barrier());
    const long admitted = awaits_answer ? kMustWait : admit_effect(guessed);
    if (admitted != kMustWait) AHEAD_PASS(admitted);
    awaits_answer = admitted == kMustWait;
    if (awaits_answer && !is_committed()) return kMustWait;
    if (!awaits_answer) risk = guessed;
  }
  // An outsider may be waiting for it.
  if (!is_certain && is_job_at_rest()) job().journal.ask_to_close_batch(Journal::Urgency::urgent);
  return record(request, owner, risk, awaits_answer);
}

long try_once(Request& request, bool must_ask) {
  constexpr const char* kReason = "a lock on local disk";
  for (;;) {
    bool awaits_answer = false;
    const long result = with_job_lock(
        [&]() REQUIRES_JOB_LOCK { return attempt(request, must_ask, awaits_answer); });
    process().awaited_lock.since = 0;
    if (result == kMustWait || result == kMayBeDeadlock) {
      must_ask |= result == kMustWait;
      AHEAD_PASS(wait_until_committed(kReason, request.deadlock_seen_at));
      continue;
    }
    if (result < 0 || !awaits_answer) return result;
    retry_on_restart([] { return wait_until_committed(kReason); });
    const LockAnswer& answer = actor().lock_answer;
    request.conflict = answer.conflict;
    return answer.error == EAGAIN ? kHeldOutside : -answer.error;
  }
}

}  // namespace

bool has_kernel_locks_on(FileId file) {
  return std::ranges::any_of(
      std::span(program().descriptors, program().descriptor_end),
      [&](const Descriptor& one) { return one.locked_below > 0 && one.id == file; });
}

bool can_hold_locks(int fd, bool by_process) {
  const Descriptor& file = descriptor(fd);
  // Each owner's locks on a file stay in one place.
  bool follows_kernels = program().took_local_locks && has_kernel_locks_on(file.id);
  if (!by_process && file.shared)
    follows_kernels = !owns_locks(file) && (follows_kernels || file.shared->has_kernel_lock);
  return !is_kernels(file.zone) && !follows_kernels &&
         job().local.inos.assign(file.id) != Ino::none;
}

long leave_unlocking_to_kernel(int fd) {
  if (descriptor(fd).kind != Descriptor::Kind::local || !owns_locks(descriptor(fd))) return 0;
  AHEAD_PASS(replace_stand_in(fd));
  const JobLock lock;
  descriptor(fd).shared->has_kernel_lock = true;
  job().local.exposures.note_file(descriptor(fd).id, true);
  return 0;
}

long lock_local(int fd, Mutation lock, bool by_process, bool waits, struct flock* conflict) {
  AHEAD_PASS(await_verdict());
  AHEAD_PASS(claim_if_declared(descriptor(fd).zone));
  lock.ino = job().local.inos.assign(descriptor(fd).id);
  AHEAD_CHECK(lock.ino != Ino::none);
  if (!by_process && descriptor(fd).was_mapped) {
    {
      const JobLock job_lock;
      share_description(descriptor(fd));
      descriptor(fd).shared->locked = lock.ino;
    }
    AHEAD_PASS(leave_unlocking_to_kernel(fd));
  }
  Request request{fd, lock, by_process, waits};
  long result;
  for (Time pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
    request.has_waited_long = pause == kLongestPause;
    result = try_once(request, pause > kFirstPause);
    if (result != kHeldOutside || !waits) break;
    timespec left = to_span(pause);
    const long slept = sleep_in(syscall_args(SYS_nanosleep, &left, &left));
    if (slept < 0) return thread().restarts ? kRestart : slept;
    // Another thread may have closed it meanwhile.
    if (local_ino(descriptor(fd).id) != lock.ino) return kRestart;
  }
  if (conflict) *conflict = request.conflict;
  return result == kHeldOutside ? -EAGAIN : result;
}

}  // namespace ahead::run
