#include "run/state/process.h"

#include <algorithm>
#include <utility>

#include "run/state/handoff.h"
#include "run/state/job.h"
#include "run/state/large_checkpoints.h"

namespace ahead::run {
namespace {

// As `cksum` does in `cat * | cksum`, whose reads `cat` has relied on for room. If cksum has read
// wrong bytes, both go back anyway. On its old checkpoint cksum takes cat further back, which harms
// nobody unless a third process has seen what cat has done since, or an outside effect fails, which
// may be after the batch is saved. The two must not both rely on this, or each would take the other
// back further still. See journal/forks-of-a-pipeline.md.
bool sees_only_its_seer(const Process& me) {
  const Process& seer = *me.seer;
  const Position as_far_as = me.checkpoint->seers_checkpoint;
  const Journal& journal = job().journal;
  return seer.seer == &me && seer.others_saw < as_far_as && seer.checkpoint &&
         seer.checkpoint->heard_though_seen < as_far_as && as_far_as > journal.last_rollback &&
         me.checkpoint->at > journal.last_rollback && seer.rollback_count == 0 &&
         std::max(me.antecedents.risk, seer.antecedents.risk) <= journal.confirmed;
}

}  // namespace

bool Checkpoint::is_being_made() const {
  return form == Form::of_zygote ? zygote->pid == 0 || !start->is_filled : awaits_fork();
}

void Checkpoint::leave_zygote() {
  if (zygote && --std::exchange(zygote, nullptr)->users == 0) job().has_idle_zygotes = true;
  discard(start);
}

void Checkpoint::set_cost(uint64_t bytes) {
  if (bytes < cost) job().note_undo_peak();
  AHEAD_CHECK(cost <= job().checkpoint_bytes);
  const uint64_t change = bytes - std::exchange(cost, bytes);
  job().checkpoint_bytes += change;
  if (at > job().journal.last_boundary()) job().open_checkpoint_bytes += change;
}

// A fault may also be of a new page, so this errs on the safe side.
void Checkpoint::meter(uint64_t faults_now, uint64_t bytes_now) {
  const uint64_t copied = (faults_now - std::min(faults_now, real_faults)) * kPage;
  const uint64_t freed = metered_bytes - std::min(metered_bytes, bytes_now);
  const uint64_t own = std::min(metered_bytes, copied + freed);
  set_cost(std::max(cost, own + page_table_bytes(metered_bytes) + kProcessCost));
}

Position Process::last_change_in_life() const {
  const Position last = std::min(antecedents.change, job().journal.last_change);
  return last > born_at ? last : 0;
}

Checkpoint* Process::first_in_doubt() const {
  Checkpoint* found = nullptr;
  for (Checkpoint* one = checkpoint; one; one = one->earlier) {
    if (one->last_dependency > job().journal.confirmed && !one->is_being_made()) found = one;
  }
  return found;
}

bool Process::has_metered_checkpoint() const {
  for (const Checkpoint* one = checkpoint; one; one = one->earlier) {
    if (one->metered_bytes) return true;
  }
  return false;
}

bool Process::speculative() const { return horizon > job().journal.confirmed; }

bool Process::effect_is_in_closed_batch() const {
  return first_effect != 0 && first_effect <= job().journal.last_boundary();
}

bool Process::may_guess() const {
  return checkpoint && !checkpoint->awaits_fork() &&
         std::max(seer_saw, others_saw) < checkpoint->at && !effect_is_in_closed_batch();
}

const Process* Process::may_hear_from() const {
  if (!checkpoint || !checkpoint->has_clone() || checkpoint->awaits_fork()) return nullptr;
  // A child that is born again forgets why it went back, and could do the same for ever.
  if (rollback_count > 0 || !has_policy(Policy::only_child)) return nullptr;
  const bool in_open_batch = first_effect > job().journal.last_boundary();
  if (!in_open_batch || others_saw >= checkpoint->at || seer_saw < checkpoint->at) return nullptr;
  const bool newborn = seer->parent == this && seer->born_at > checkpoint->at;
  const bool starts_over = seer->checkpoints_taken <= 1 && !seer->start_was_seen;
  return (newborn && starts_over) || sees_only_its_seer(*this) ? seer : nullptr;
}

bool Process::may_risk_effect() const { return may_guess() && last_irreversible < checkpoint->at; }

bool Process::may_join_group() const { return may_guess() && effect_group > checkpoint->at; }

Position Process::last_undated(bool counts_writes) const {
  const Position last =
      std::max({antecedents.undated, counts_writes ? antecedents.undated_write : 0,
                std::min(anchor.at, job().looks.undated_through.load())});
  return last > job().journal.confirmed ? last : 0;
}

Position Process::last_untold() const {
  return antecedents.told > job().journal.released ? antecedents.told : 0;
}

Position Process::effect_before_guesses() const {
  return std::max(antecedents.local > job().journal.confirmed ? antecedents.local : 0,
                  last_untold());
}

bool Process::must_check_guesses() const {
  const Position effect = effect_before_guesses();
  return effect != 0 && !ordered_guesses.covers(effect);
}

Position Process::check_of_next_guess() const {
  return guess_check.covers(job().journal.released + 1) ? guess_check.at : 0;
}

bool Process::Ordering::covers(Position wanted) const {
  return effect >= wanted && at > job().journal.last_boundary();
}

Position Process::merges_after() const {
  return std::max(job().journal.last_boundary(), checkpoint ? checkpoint->at : 0);
}

bool Process::shares_fate_of(const Process& other) const {
  return this == &other || (parent == &other && (!has_own_dependencies || was_waited_for));
}

void Process::expire_checkpoint() {
  others_saw = job().journal.tail();
  start_was_seen = true;
}

void Process::expire_checkpoint(const Process& by, Position effect) {
  start_was_seen |= &by != parent && (!checkpoint || effect < checkpoint->at);
  if (checkpoint && std::max(seer_saw, others_saw) < checkpoint->at)
    checkpoint->seers_checkpoint = by.checkpoint ? by.checkpoint->at : 0;
  if (seer != &by) others_saw = std::max(others_saw, std::min(effect, seer_saw));
  if (effect >= seer_saw) {
    seer = &by;
    seer_saw = effect;
  }
}

void Process::depend_through(Position position) {
  AHEAD_CHECK(checkpoint && checkpoint->at <= position);
  horizon = std::max(horizon, position);
  if (position > anchor.at) anchor = {this, position};
  has_own_dependencies = true;
  job().journal.last_dependency = std::max(job().journal.last_dependency, position);
  if (is_copy_of_parent && parent) parent->child_checkpoints_due = kChildCheckpointsInARow;
  checkpoint->last_dependency = std::max(checkpoint->last_dependency, position);
}

void Process::note_effect(const Record& record) {
  AHEAD_CHECK(record.process == this);
  effects++;
  if (first_effect == 0) first_effect = record.at;
}

void Process::note_outside_effect(Output& output, Risk risk) {
  output.risk = risk;
  output.last_temporary = antecedents.overtaken;
  output.last_cause = std::max({antecedents.effect, antecedents.risk, antecedents.in_flight,
                                antecedents.told, antecedents.streamed.last});
  if (risk != Risk::none && risk != Risk::unguarded) {
    if (risk != Risk::testable || !may_join_group()) {
      AHEAD_CHECK(may_risk_effect());
      antecedents.risk = output.at;
      group_stream_bytes = 0;
      if (risk != Risk::check) effect_group = output.at, checkpoint->group = &output;
    }
    output.group = risk == Risk::check ? output.at : effect_group;
    const Anchor before = anchor;
    depend_through(output.at);
    // Or a process that keeps looking would never be done with checks.
    if (risk == Risk::check) anchor = before;
  }
  output.streamed = antecedents.streamed;
  if (risk != Risk::none) antecedents.effect = job().journal.last_effect = output.at;
  if (risk == Risk::none) antecedents.change = output.at;
  if (risk != Risk::none && risk != Risk::check) antecedents.undated = output.at;
  // A check is like a guess: it leaves the checkpoint good for more, even past the end of its
  // batch.
  if (risk != Risk::check) last_irreversible = output.at, note_effect(output);
  horizon = output.at;
}

void Process::note_sure_output(const Output& output, bool may_be_overtaken) {
  (may_be_overtaken ? antecedents.in_flight : antecedents.effect) = output.at;
  if (!may_be_overtaken) antecedents.told = output.at;
}

GuessBuffer* Process::guesses_of(uint32_t thread) {
  if (thread == 0) return &first_buffer_;
  return more_buffers_ ? &more_buffers_->each[std::min(thread, kOwnBuffers) - 1] : nullptr;
}

void Process::guess(uint32_t thread, const Guess& guess, bool from_overlay) {
  // Otherwise a wrong guess would have nowhere to go back to.
  AHEAD_CHECK(may_guess());
  Journal& journal = job().journal;
  if (!guessing) {
    next_guessing = job().processes.guessing;
    job().processes.guessing = this;
    guessing_since = last_record = journal.last_guess = journal.tick();
    guessing = true;
    journal.ask_to_close_batch(Journal::Urgency::due);
  }
  depend_through(std::max(guessing_since, checkpoint->at));
  if (!guesses_of(thread)) more_buffers_ = &job().heap.make<MoreBuffers>();
  guesses_of(thread)->add(*this, guess, from_overlay);
}

void Process::stop_guessing() {
  guessing = false;
  flush_guesses();
}

void Process::flush_guesses() {
  first_buffer_.close(*this);
  if (!more_buffers_) return;
  for (GuessBuffer& buffer : more_buffers_->each) buffer.close(*this);
}

void Process::give_up_buffer() {
  first_buffer_.close(*this);
  first_buffer_.free();
}

void Process::free_buffers() {
  job().looks.free_block_of(*this);
  first_buffer_.free();
  if (!more_buffers_) return;
  for (GuessBuffer& buffer : more_buffers_->each) buffer.free();
  job().heap.destroy(*more_buffers_);
}

void Process::drop_pollers() {
  for (Poller& poller : job().pollers) {
    if (poller.process != this) continue;
    job().pollers.remove(poller);
    job().heap.destroy(poller);
  }
}

void Process::keep_queued(siginfo_t info) {
  count_if_sent_child_signal(info);
  if (is_serial(info.si_errno)) {
    const LoggedSignal& logged = signal_log[slot_of(info.si_errno)];
    if (logged.serial != unfinished(info.si_errno)) return;
    info.si_errno = logged.error;
  }
  if (info.si_signo == SIGSTOP || !from_outside(info, real_pid)) return;
  QueuedSignal& kept = job().heap.make<QueuedSignal>();
  kept.info = info;
  queued.push(kept);
}

size_t Process::oldest_signal_of(uint64_t slots) const {
  const auto age = [&](size_t slot) { return signals_logged - signal_log[slot].arrival; };
  size_t oldest = __builtin_ctzll(slots);
  for (size_t slot = oldest; slot < kSignalLogSize; slot++) {
    if (slots & slot_bit(slot) && age(slot) > age(oldest)) oldest = slot;
  }
  return oldest;
}

void Process::send(int signal) {
  if (real_pid && !is_ending()) {
    await_wakeups();
    sys(SYS_kill, real_pid, signal);
  } else if (checkpoint) {
    checkpoint->signals_due |= bit_of(signal);
  }
}

SavedState Process::save() const {
  return {anchor,       antecedents.streamed, runs,          limits,
          dispositions, sent_child_signals,   adopts_orphans};
}

// `sent_child_signals` never falls: Checkpoints::resume() makes news of the difference.
void Process::go_back_to(const Checkpoint& target) {
  const SavedState& saved = target.saved;
  anchor = saved.anchor;
  if (!target.has_clone()) return;
  // Or it would wait for the backlog of a process that it no longer follows from.
  antecedents.streamed = saved.streamed;
  runs = saved.runs;
  limits = saved.limits;
  dispositions = saved.dispositions;
  adopts_orphans = saved.adopts_orphans;
}

Checkpoint& Process::add_checkpoint(Checkpoint::Form form, uint64_t cost) {
  if (effect_is_in_closed_batch())
    job().dearest_checkpoint = std::max(job().dearest_checkpoint, cost);
  Checkpoint& added = job().heap.make<Checkpoint>();
  added = {.earlier = checkpoint,
           .process = this,
           .form = form,
           .at = job().journal.tick(),
           .saved = save(),
           .follows_guesses = speculative(),
           .heard_though_seen = checkpoint ? checkpoint->heard_though_seen : 0};
  // Guesses that take no lock do not announce themselves.
  if (guessing) added.last_dependency = added.at;
  checkpoint = &added;
  first_effect = 0;
  checkpoints_taken++;
  last_checkpoint_at = added.at;
  job().checkpoints.push(added);
  job().checkpoint_count++;
  added.set_cost(cost);
  // None can go before its batch has passed, so a batch must not take much of the cap. But a batch
  // boundary on account of a few large ones would only make their processes take more.
  // While the cap is far off, so would one in a build: 32 makes and compilers would at once replace
  // their checkpoints, and those would close the next batch.
  const uint64_t in_open_batch = job().open_checkpoint_bytes, cap = job().settings.max_undo;
  const bool leaves_room_for_next = job().undo_bytes() + in_open_batch <= cap / 3 * 2;
  const bool many = in_open_batch > cap / 12 && in_open_batch > 4 * cost && !leaves_room_for_next;
  job().journal.ask_to_close_batch(many ? Journal::Urgency::urgent : Journal::Urgency::due);
  return added;
}

void Process::remove_checkpoint(Checkpoint& removed) {
  AHEAD_CHECK(removed.process == this);
  // An older one must not serve again: its effects may have been seen.
  if (checkpoint == &removed) expire_checkpoint();
  Checkpoint** link = &checkpoint;
  while (*link != &removed) link = &(*link)->earlier;
  *link = removed.earlier;
  if (Checkpoint* earlier = removed.earlier) {
    earlier->signals_due |= removed.signals_due;
    // It may have been charged less for the pages that the two shared.
    if (earlier->faults || earlier->metered_bytes)
      earlier->set_cost(std::max(earlier->cost, removed.cost));
  }
  removed.leave_zygote();
  job().checkpoints.remove(removed);
  job().checkpoint_count--;
  removed.set_cost(0);
  job().heap.destroy(removed);
}

}  // namespace ahead::run
