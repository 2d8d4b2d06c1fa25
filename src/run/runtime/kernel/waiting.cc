#include "run/runtime/kernel/waiting.h"

#include <linux/futex.h>

#include "run/runtime/kernel/exit_hold.h"
#include "run/runtime/kernel/job_control.h"
#include "run/runtime/kernel/originals.h"
#include "run/runtime/kernel/sent_signals.h"
#include "run/runtime/kernel/shared_signals.h"
#include "run/runtime/kernel/signal_log.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/stall.h"
#include "run/runtime/kernel/upcalls.h"

namespace ahead::run {

extern "C" long guarded_syscall(const SyscallArgs* call);

namespace {

long need(Need::Kind kind, const char* reason = nullptr, EventCount::Ticket ticket = {}) {
  Need& needed = thread().need;
  needed.kind = kind;
  needed.reason = reason;
  needed.ticket = ticket;
  needed.until = 0;
  needed.is_brief = false;
  return kAgain;
}

// Other threads may enter the runtime, and so take a checkpoint, while this lives.
class Asleep {
 public:
  // `blocked` are the signals that the program has blocked for this sleep.
  explicit Asleep(uint64_t blocked) {
    block_signals();
    thread().shared_signals.sleeps_through = blocked & kSharedSignals;
    process().asleep = true;
    if (process().came_to_rest.is_awaited()) {
      const JobLock lock;
      process().came_to_rest.notify();
    }
    unlock_program();
  }
  ~Asleep() {
    thread().shared_signals.sleeps_through = 0;
    lock_program();
    hold_put_off_signals();
    process().asleep = false;
  }
};

const char* reason_for(const Miss& miss) {
  if (miss.fresh) return "a file that keeps changing";
  return miss.kind == Miss::Kind::content ? "fetching content" : "fetching names";
}

long ask_for(const Miss& miss) {
  return ask_supervisor({.kind = Note::Kind::miss, .miss = miss}, reason_for(miss));
}

// A refusal is no guess, so nothing would take it back. It may be of a fetch that has overtaken the
// job's own chmod, and must not come before the process's earlier steps either.
[[gnu::noinline]] long ask_again_in_turn(Position last_change) {
  Miss miss = thread().need.miss;
  miss.fresh |= miss.kind != Miss::Kind::content;
  AHEAD_PASS(wait_until_committed("a fetch that was refused", last_change));
  thread().need.miss = miss;
  need(Need::Kind::cache);
  return ask_for(miss);
}

long fetch_missing() {
  const Position last_change = job().journal.last_change;
  const bool is_in_turn = last_change <= job().journal.confirmed && is_committed();
  const long result = ask_for(thread().need.miss);
  return is_in_turn || (result != -EACCES && result != -ESTALE) ? result
                                                                : ask_again_in_turn(last_change);
}

// The answer takes microseconds, and the process that owes it may be waiting for ours. A stall is
// only for one that is stopped, or has stalled itself.
long await_recall(EventCount::Ticket ticket, const char* reason) {
  constexpr timespec kPause = to_span(100 * kMicrosecond);
  constexpr uint32_t kPausesBeforeStall = 100;
  if (await_verdict() < 0) return kRestart;
  heed_recalls();
  uint32_t& pauses = thread().pauses;
  if (++pauses % kPausesBeforeStall == 0) return stall(ticket, reason), kRestart;
  sys(SYS_futex, ticket.word, FUTEX_WAIT, ticket.value, &kPause);
  return kRestart;
}

// Of what the program can see and only a clone could bring back. Caches and hints are left out.
uint64_t digest_private_state() {
  const Program& mine = program();
  uint64_t digest = mix(static_cast<uint64_t>(mine.cwd), mine.umask);
  for (const uint64_t word : {mine.ignored, mine.size_limit.value_or(0), uint64_t{mine.timer_count},
                              uint64_t{mine.interest_count}})
    digest = mix(digest, word);
  for (int fd = 0; fd < mine.descriptor_end; fd++) {
    const Descriptor& open = mine.descriptors[fd];
    if (!open.is_ours()) continue;
    digest = mix(digest, mix(fd, open.cloexec));
    digest = mix(digest, mix(open.own.offset, open.own.flags));
  }
  return digest;
}

}  // namespace

timespec shortened(timespec span, Time by) {
  const timespec less = to_span(by);
  const bool borrows = span.tv_nsec < less.tv_nsec;
  span = {span.tv_sec - less.tv_sec - borrows, span.tv_nsec - less.tv_nsec + borrows * kSecond};
  return span.tv_sec < 0 ? timespec{} : span;
}

void JobLock::sleep_for_lock() {
  const Time start = read_clock();
  job().lock.acquire(program().real_pid);
  job().statistics.waits["other processes of the job"].total += read_clock() - start;
}

long need_cached(const Miss& miss, std::string_view path) {
  if (job().settings.lease_reader != LeaseReader{} && !miss.fresh)
    job().leases_paused_until = read_clock(CLOCK_BOOTTIME) + kSecond;
  Miss& kept = thread().need.miss = miss;
  if (path.size() > sizeof kept.path) path = path.substr(0, path.rfind('/', sizeof kept.path));
  kept.path_length = path.copy(kept.path, sizeof kept.path);
  return need(Need::Kind::cache);
}

long need_nothing() { return need(Need::Kind::nothing); }

long need_checkpoint() { return need(Need::Kind::checkpoint); }

long need_event(EventCount& event_count) {
  return need(Need::Kind::event, nullptr, event_count.prepare_wait());
}

long need_event_or_pause(EventCount& event_count) {
  need_event(event_count);
  thread().need.is_brief = true;
  return kAgain;
}

long need_recall() {
  return need(Need::Kind::recall, kRecallWait, job().regions.changes.prepare_wait());
}

long need_progress(const char* reason) {
  job().journal.ask_to_close_batch(Journal::Urgency::urgent);
  return need_progress(reason, job().journal.progress);
}

long need_progress(const char* reason, EventCount& event_count) {
  return need(Need::Kind::progress, reason, event_count.prepare_wait());
}

long need_progress_or_pause(const char* reason) {
  need_progress(reason, job().journal.progress);
  thread().need.is_brief = true;
  return kAgain;
}

long satisfy_need() {
  const Need& needed = thread().need;
  const EventCount::Ticket ticket = needed.ticket;
  switch (needed.kind) {
    case Need::Kind::nothing:
      break;
    case Need::Kind::checkpoint:
      return take_checkpoint();
    case Need::Kind::cache:
      return fetch_missing();
    case Need::Kind::event: {
      constexpr timespec kPause = to_span(5 * kMillisecond);
      thread().has_blocked = true;
      const long result = sleep_in(syscall_args(SYS_futex, ticket.word, FUTEX_WAIT, ticket.value,
                                                needed.is_brief ? &kPause : &kLookAgain));
      if (result != -EINTR && result != kRestart) return thread().in_use.has_moved ? kRestart : 0;
      return thread().restarts || !thread().interrupted ? kRestart : -EINTR;
    }
    case Need::Kind::recall:
      return await_recall(ticket, needed.reason);
    case Need::Kind::progress:
      return stall(ticket, needed.reason, needed.is_brief);
    case Need::Kind::exit_hold:
      take_exit_hold();
      break;
  }
  return 0;
}

long admit_attempt() {
  if (thread().waits_at_end && actor().call_failed) return kRestart;
  if (lacks_exit_hold()) return need(Need::Kind::exit_hold);
  // A script that is killed with its `cp` stays only for the changes that this has made so far.
  if (process().exit_hold.ticket != 0 && is_being_ended())
    return need_progress_or_pause("a signal");
  if (job().copied.awaits_hang_up && !(program().ignored & bit_of(SIGHUP))) [[unlikely]]
    return need_progress("a signal", job().journal.progress);
  Journal& journal = job().journal;
  if (journal.batch_is_full()) {
    journal.close_batch();
    journal.ask_to_close_batch(Journal::Urgency::due);  // which wakes the supervisor to send it
  }
  const bool full =
      job().undo_bytes() > job().settings.max_undo || journal.bytes() > kMaxJournalBytes;
  return full ? need_progress("the cap on unconfirmed state") : 0;
}

void begin_guessing_unprotected() {
  thread().waits_at_end = true;
  if (job().settings.checks_invariants) thread().private_state = digest_private_state();
}

long await_verdict() {
  if (!thread().waits_at_end) return 0;
  if (job().settings.checks_invariants)
    AHEAD_CHECK(thread().private_state == digest_private_state());
  thread().waits_at_end = thread().stall.may_yield = false;
  thread().awaits_verdict = true;
  const long verdict = retry_until_ready([]() -> long {
    const JobLock lock;
    Process& me = actor();
    me.expire_checkpoint();
    if (me.call_failed.exchange(false)) return kRestart;
    return me.speculative() ? need_progress(kWithoutCheckpoint.data()) : 0;
  });
  thread().awaits_verdict = false;
  return verdict;
}

long wait_until_committed(const char* reason, Position also) {
  AHEAD_PASS(await_verdict());
  Process& me = actor();
  const auto done = [&] { return std::max(me.horizon, also) <= job().journal.released; };
  if (!done() || me.checkpoint || !me.start_was_seen) {
    AHEAD_PASS(retry_until_ready([&]() -> long {
      const JobLock lock;
      me.expire_checkpoint();
      if (me.checkpoint) job().journal.ask_to_close_batch(Journal::Urgency::due);
      if (done()) return 0;
      need_progress(reason);
      thread().need.until = std::max(me.horizon, also);
      return kAgain;
    }));
  }
  thread().stall.may_yield = false;
  return 0;
}

long wait_until_files_committed(const char* reason) {
  Position last;
  {
    const JobLock lock;
    last = std::max(
        {job().journal.last_change, job().journal.last_local, job().journal.last_on_mount});
  }
  return wait_until_committed(reason, last) ?: wait_until_streams_drained();
}

long require_streams_drained() {
  TroubledStreams& streams = job().streams;
  return streams.holds_up(actor().antecedents.streamed)
             ? need_progress("output that its reader has not taken", streams.drained)
             : 0;
}

long wait_until_streams_drained() {
  if (!job().streams.has_backlog()) return 0;
  return retry_until_ready([] {
    const JobLock lock;
    // The kernel's call may destroy what relayed output is a copy of.
    if (const uint64_t bits = job().copied.relayed_bits)
      actor().antecedents.streamed.learn({job().journal.released, bits});
    return require_streams_drained();
  });
}

long ask_supervisor(Note note, const char* reason) {
  note.asker = process().pid;
  note.thread = thread().number;
  note.question = ++job().questions;
  if (note.kind != Note::Kind::miss) thread().stall.may_yield = false;
  process().answers.expect(note.thread, note.question);
  deliver_note(note);
  for (;;) {
    EventCount::Ticket ticket;
    {
      const JobLock lock;
      Answers& answers = process().answers;
      if (answers.last.question == note.question) return -answers.last.error;
      ticket = answers.arrived.prepare_wait();
    }
    AHEAD_PASS(stall(ticket, reason));
  }
}

long sleep_in(const SyscallArgs& call, siginfo_t* taken, timespec* timeout) {
  using Summons = Thread::Summons;
  AHEAD_PASS(await_verdict());
  Time counted_at = timeout ? read_clock() : 0;
  for (long earlier = 0;;) {
    if (thread().in_use.has_moved) return kRestart;
    heed_recalls();
    attend();
    const Asleep asleep(thread().shared_signals.blocked & ~thread().about_to_take);
    if (taken) taken->si_signo = 0;
    thread().awaited = taken;
    set_signal_mask(
        program_mask() |
        (thread().is_on_files ? program().caught & ~kInterrupts & ~kReservedSignals : 0));
    const long result = guarded_syscall(&call);
    set_signal_mask(kAllSignals);
    log_awaited_signal();
    thread().awaited = nullptr;
    const Summons summons = std::exchange(thread().summons, Summons::none);
    if (taken && result > 0 && taken->si_signo == 0) return kRestart;
    if (thread().interrupted) {
      // For the program, the signal has come in the middle of the earlier sleep.
      const bool fails = earlier == -EINTR || (earlier == kRestart && !thread().restarts);
      return result == kRestart && fails ? -EINTR : result;
    }
    thread().was_cut_short |= summons != Summons::none;
    if (result != -EINTR && (result != kRestart || summons == Summons::none)) return result;
    if (result == -EINTR || summons == Summons::in_call) earlier = result;
    if (!timeout) continue;
    const Time now = read_clock();
    *timeout = shortened(*timeout, now - std::exchange(counted_at, now));
  }
}

long sleep_with_mask(const SyscallArgs& call, uint64_t& mask_slot, const uint64_t* wanted) {
  AHEAD_PASS(await_verdict());
  heed_recalls();
  const uint64_t mask = wanted ? real_mask(*wanted) : program_mask();
  if (process().needs_attention && !program().borrows_memory) {
    thread().about_to_take = ~mask;
    attend_now();
    return thread().about_to_take = 0, 0;
  }
  mask_slot = mask;
  if (wanted) {
    thread().shared_signals.blocked_in_sleep = *wanted & kSharedSignals;
    release_held_signals(~*wanted);
  }
  thread().has_blocked = true;
  const long result = [&] {
    const Asleep asleep(wanted ? *wanted : thread().shared_signals.blocked);
    return guarded_syscall(&call);
  }();
  const bool has_taken_events = call.number == SYS_epoll_pwait2 && result > 0;
  if (!thread().interrupted && thread().in_use.has_moved && !has_taken_events) return kRestart;
  if (!thread().interrupted) return result == -EINTR ? 0 : result;
  if (wanted) deliver_under_mask(mask);
  return -EINTR;
}

MayWaitOnMount::MayWaitOnMount() {
  process().calls_on_mount++;
  // The mount may be waiting for a claim of this job's, or of a job that waits for one.
  if (program().shares_memory) close_claimed_files();
}

long call_outside(const SyscallArgs& call) {
  AHEAD_PASS(spare_original(call));
  // The signal that recalls shared memory would cut a blocked write short.
  if (program().shares_memory &&
      (call.number == SYS_write || call.number == SYS_writev || call.number == SYS_sendto))
    give_up_regions();
  // A signal that is caught would start a timeout over, or a call on a terminal from the
  // background.
  settle_ignored_signals();
  program().calls_outside++;
  if (program().is_threaded()) program().last_call_outside = read_clock();
  const long result = sleep_in(call);
  program().calls_outside--;
  return result == -EIO ? stop_if_in_background(call) : result;
}

long call_on_files(const SyscallArgs& call) {
  thread().is_on_files = true;
  const long result = call_outside(call);
  thread().is_on_files = false;
  return result;
}

}  // namespace ahead::run
