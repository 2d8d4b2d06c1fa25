#include "run/runtime/vfs/effects.h"

#include "run/runtime/vfs/copied_output.h"
#include "run/runtime/vfs/facts.h"
#include "run/runtime/vfs/releases.h"

namespace ahead::run {
namespace {

constexpr size_t kTurnsThatKeepTheLinkBusy = 2;
constexpr const char* kNextTurn = "local effects before a change";

struct Others {
  size_t awaiting_turn = 0;
  // Those that run, or that go on as soon as a turn has passed, as one that waits for room in a
  // pipe.
  size_t catching_up = 0;
  // A vfork child that is on its way to execve. After a boundary it would have no checkpoint for
  // its look at the program, and its command would lose two turns to waiting.
  bool is_any_spawning = false;
};

Others count_others() REQUIRES_JOB_LOCK {
  const Waits::Reason* const next_turn = &job().statistics.waits[kNextTurn];
  Others others;
  job().processes.for_each([&](const Process& other) {
    if (other.state != Process::State::running || other.asleep || other.is_outside ||
        other.is_stopped || &other == &process() || &other == &actor())
      return;
    (other.waiting_for == next_turn ? others.awaiting_turn : others.catching_up)++;
    others.is_any_spawning |= other.holds_up_boundary && !other.waiting_for;
  });
  return others;
}

// A process stays ahead for as long as its own effects are held, and takes a checkpoint for most of
// them. npm makes thousands of names in its cache, and a fork of node takes 10 ms. Once it has
// waited, though, the kernel makes its calls, until it next uses the share. Nobody knows how soon
// that will be, so it waits when its checkpoints have cost as much as the wait would.
bool had_better_wait(Process& me) REQUIRES_JOB_LOCK {
  constexpr Time kTimePerMiB = 100 * kMicrosecond, kTimeForThreads = 3;
  constexpr Time kWaitForSupervisor = 2 * kMillisecond, kLeastWaitForServers = 40 * kMillisecond;
  auto& [spent, guessed_at, changed_at] = me.effect_checkpoints;
  if (guessed_at != me.guessing_since || changed_at != me.changed)
    me.effect_checkpoints = {0, me.guessing_since, me.changed};
  const Journal& journal = job().journal;
  const bool needs_servers = std::max(journal.last_change, journal.last_guess) > journal.confirmed;
  if (spent >=
      (needs_servers ? std::max<Time>(job().round_trip, kLeastWaitForServers) : kWaitForSupervisor))
    return true;
  if (const Checkpoint* last = me.checkpoint)
    spent += static_cast<Time>(last->cost * kTimePerMiB / kMiB) *
             (last->of_threads ? kTimeForThreads : 1);
  return false;
}

void follow_siblings_guesses(const Mutation& mutation, const Plan& plan) REQUIRES_JOB_LOCK {
  const auto& effects = job().effects_before_guesses;
  Position last = 0;
  for_each_changed_fact(
      mutation, plan, [&](Key fact) { last = std::max(last, effects[fact % std::size(effects)]); });
  actor().antecedents.learn({.effect = last});
}

}  // namespace

long admit_effect(Risk risk) {
  if (risk == Risk::none || risk == Risk::unguarded) return 0;
  Process& me = actor();
  if (me.effects_to_wait_for > 0) {
    me.effects_to_wait_for--;
    return kMustWait;
  }
  if (me.may_risk_effect() || (risk == Risk::testable && me.may_join_group())) return 0;
  if (had_better_wait(me)) return kMustWait;
  me.expire_checkpoint();
  return need_checkpoint();
}

// Each turn takes a round trip to pass. Without a bound, Ctrl-C in a loop that alternates local and
// shared writes would take minutes to be confirmed. And the journal is one queue: if each of eight
// compilers began a turn for itself, all would wait for all. So while the link has work enough, a
// process lets the others that are running catch up, and then one turn serves them all. With
// a single turn waiting, it does so only until half of them have.
long admit_barrier() {
  const size_t turns = job().journal.waiting_turns();
  const size_t most = job().warned.is_giving_way() ? 1 : kMaxBarriers;
  if (turns >= most) return need_progress(kNextTurn, job().journal.progress);
  if (turns == 0) return 0;
  const Others others = count_others();
  const bool lets_others_catch_up =
      others.catching_up > (turns >= kTurnsThatKeepTheLinkBusy ? 0 : others.awaiting_turn + 1);
  return lets_others_catch_up || others.is_any_spawning ? need_progress_or_pause(kNextTurn) : 0;
}

long begin_turn_after(Position effect) {
  Journal& journal = job().journal;
  if (effect <= journal.released || !journal.would_begin_turn(effect)) return 0;
  AHEAD_PASS(admit_barrier());
  const bool has_closed = journal.close_batch_that_holds(std::max(effect, journal.last_effect));
  journal.raise_barrier(effect);
  return has_closed ? need_nothing() : 0;
}

long take_turn_after(Position output) {
  AHEAD_PASS(begin_turn_after(output));
  if (output > job().journal.released) job().journal.raise_barrier(output);
  return 0;
}

// Under `make >log` each command waits here, and a boundary for each would cost all the others a
// checkpoint. So the write's batch is hurried only once the link has nothing else to do.
long await_kernels_stamps() {
  constexpr const char* kReason = "the time of a local file with held changes";
  Journal& journal = job().journal;
  if (actor().antecedents.stamp <= journal.released) return 0;
  return journal.last_boundary() <= journal.released ? need_progress(kReason)
                                                     : need_progress(kReason, journal.progress);
}

long admit_change(const Mutation& mutation, const Plan& plan) {
  Journal& journal = job().journal;
  if (mutation.verb == Verb::lock && mutation.mode != F_WRLCK) AHEAD_PASS(admit_release());
  if (mutation.verb != Verb::lock) AHEAD_PASS(await_kernels_stamps());
  if (mutation.verb == Verb::lock && mutation.mode != F_UNLCK &&
      !job().locks.unlocks_of(mutation.ino).observe(actor()))
    return need_checkpoint();
  follow_siblings_guesses(mutation, plan);
  follow_relayed_copy(mutation, plan);
  AHEAD_PASS(require_streams_drained());
  if (journal.close_batch_unless_it_may_change(volume_of(mutation))) return need_nothing();
  // The overlay may not have the file yet, and so not know that the write only adds to it.
  Inode file;
  const bool adds = mutation.verb == Verb::write && !job().overlay.find(mutation.ino) &&
                    read_unguessed_locked(mutation.ino, file) == 0 && mutation.offset >= file.size;
  const Position effect =
      adds ? actor().antecedents.effect : effect_before(actor(), mutation, plan);
  return begin_turn_after(effect);
}

long check_streams() {
  Process& me = actor();
  const Streamed streamed = me.antecedents.streamed;
  if (streamed.last <= job().journal.released ||
      (me.last_stream_check > job().journal.last_rollback && me.checked_streams == streamed))
    return 0;
  AHEAD_PASS(admit_effect(Risk::check));
  const Position effect = me.antecedents.effect;
  LocalChange& check = append_local_change(me, Output::Action::check_local, {}, Risk::check);
  check.awaits_readers = true;
  // Behind a barrier, changes to the share need not wait for the check. No batch is sent while one
  // of its changes follows from a backlog, so once such a batch has been sent this cannot fail.
  if (job().journal.open_barrier() >= streamed.last) me.antecedents.effect = effect;
  me.last_stream_check = check.at, me.checked_streams = streamed;
  return 0;
}

bool order_batch_after_output(Position output) {
  Journal& journal = job().journal;
  if (output > journal.last_boundary()) return false;
  const bool is_building = journal.last_change > journal.confirmed;
  if (journal.would_begin_turn(output) &&
      (!is_building || journal.waiting_turns() >= kTurnsThatKeepTheLinkBusy))
    return false;
  return journal.raise_barrier(output), true;
}

long open_guess_check() {
  Process& me = actor();
  Journal& journal = job().journal;
  const Position effect = me.effect_before_guesses();
  // Without a hold each check takes a round trip of its own, and a turn serves all of make's jobs.
  if (job().settings.has_no_holds && effect == me.antecedents.told)
    AHEAD_PASS(take_turn_after(effect));
  // This batch is not even sent until the effect has been made.
  if (journal.open_barrier() >= effect ||
      (effect == me.antecedents.told && order_batch_after_output(effect)))
    return me.ordered_guesses = {journal.tick(), effect}, 0;
  // Once the effect has been made, the guess needs no check.
  const long admitted = me.effects_to_wait_for > 0 ? kMustWait : admit_effect(Risk::check);
  if (admitted == kMustWait) return need_progress("a guess after an effect on local disk");
  AHEAD_PASS(admitted);
  me.flush_guesses();
  LocalChange& check = append_local_change(me, Output::Action::check_local, {}, Risk::check);
  check.guesses_follow = effect;
  me.guess_check = me.ordered_guesses = {check.at, effect};
  return 0;
}

void note_guess_after_effect(const Guess& guess) {
  auto& effects = job().effects_before_guesses;
  const Position last = std::max(actor().effect_before_guesses(), actor().check_of_next_guess());
  const auto note = [&](Key fact) {
    Position& effect = effects[fact % std::size(effects)];
    effect = std::max(effect, last);
  };
  note(key_of(guess));
  if (guess.aspect == Aspect::name) note(key_of(guess.ino, Aspect::access));
}

long reserve_room(FileId file, uint64_t offset, uint64_t bytes, Risk& risk) {
  DiskReserves& reserves = job().reserves;
  const bool is_certain = file.device == reserves.memory_device ||
                          (job().settings.is_on_share(file) && share_has_room());
  risk = is_certain ? Risk::none : Risk::testable;
  DiskReserve* reserve = reserves.find(file.device);
  if (is_certain || !reserve) return 0;
  // Unless it goes on where the last write ended, it may take all of the blocks at its two ends.
  const bool goes_on = reserve->last_inode == file.inode && reserve->last_end == offset;
  const uint64_t cost = bytes + (goes_on ? 0 : 2 * kPage);
  const uint64_t needed = reserve->in_use() + cost;
  if (2 * needed > reserve->reserved && !reserve->cannot_grow && reserve->wanted < needed) {
    reserve->wanted = needed;
    job().wakeups.supervisor = true;
  }
  if (needed > reserve->reserved)
    return reserve->cannot_grow ? 0 : need_progress("reserving local room", reserves.changes);
  reserve->taken += cost;
  reserve->last_inode = file.inode;
  reserve->last_end = offset == kAtEndOfFile ? offset : offset + bytes;
  risk = Risk::none;
  return 0;
}

// The supervisor closes a batch's files just after it has released it, and so before it releases
// the next.
void free_local_room() {
  for (const bool is_last : {false, true}) {
    {
      const JobLock lock;
      job().processes.for_each([](Process& one) REQUIRES_JOB_LOCK { one.expire_checkpoint(); });
      record_visible_close(actor());
      if (is_last) job().reserves.are_in_the_way = true;
    }
    retry_on_restart([] { return wait_until_committed("room on local disk"); });
  }
}

bool share_has_room() {
  const struct statfs& space = job().space;
  return !were_writes_refused_lately() && !job().is_near_quota &&
         space.f_bavail * space.f_bsize >= kDiskReserveBytes + kShareRoomMargin;
}

}  // namespace ahead::run
