#include "run/state/writer_stamp.h"

#include <algorithm>
#include <utility>

#include "run/state/job.h"

namespace ahead::run {

bool is_anything_in_doubt() {
  const Journal& journal = job().journal;
  return std::max<Position>(journal.last_dependency, journal.last_change) > journal.confirmed;
}

Process* WriterStamp::maker() const { return at_ > job().journal.confirmed ? by_ : nullptr; }

// Until it is confirmed, the last maker's count as they are now: a later effect of its own may
// share a checkpoint with this one, and take this one with it if it fails.
Antecedents WriterStamp::antecedents() const {
  Antecedents all = past_;
  all.learn(maker() ? maker()->antecedents : Antecedents{.streamed = last_streamed_});
  return all;
}

void WriterStamp::expire_makers_checkpoint(const Process& observer) const {
  Process* process = maker();
  if (!process || process == &observer) return;
  process->expire_checkpoint(observer, at_);
  observer.hear_from(*process);
}

void WriterStamp::affect(Record& record) {
  // A record has room for two keys. A third would replace one, and hide a dependency.
  AHEAD_CHECK(record.process && !record.undone);
  AHEAD_CHECK(record.affects[1] == 0);
  // Only the last maker is remembered, so the one before counts as seen from now on.
  expire_makers_checkpoint(*record.process);
  const Process* before = maker();
  const bool lost_track = at_ <= job().journal.last_rollback;
  if (before && (lost_track || (before != record.process && before->speculative()))) {
    const bool alone = others_at_ <= job().journal.confirmed || other_ == before;
    other_ = alone && !lost_track ? before : nullptr;
    others_at_ = at_;
  }
  if (by_ != record.process || at_ < record.process->born_at) past_ = antecedents();
  by_ = record.process;
  at_ = record.at;
  record.affects[record.affects[0] != 0] = key();
  renew();
}

void WriterStamp::renew() {
  Antecedents makers = by_->antecedents;
  last_streamed_ = std::exchange(makers.streamed, {});
  past_.learn(makers);
}

void WriterStamp::inform(Process& observer) const {
  expire_makers_checkpoint(observer);
  Antecedents learned = antecedents();
  learned.risk = 0;  // it counts as taken only with the checkpoint for it
  // Its own effect tells it nothing, and may have been undone together with its news of output.
  if (by_ == &observer && at_ >= observer.born_at) learned.streamed = past_.streamed;
  observer.antecedents.learn(learned);
}

void WriterStamp::supersede(Record& record) {
  affect(record);
  others_at_ = 0;
}

bool WriterStamp::observe(Process& observer, Key fact) {
  AHEAD_CHECK_JOB_LOCKED();
  Journal& journal = job().journal;
  const Position confirmed = journal.confirmed;
  const Process* process = maker();
  // After a rollback the last effect may be gone, and with it all we knew of those before.
  const bool lost_track = process && at_ <= journal.last_rollback;
  const Position known = knower_ == &observer && known_at_ > journal.last_rollback ? known_at_ : 0;
  const bool others = others_at_ > std::max(confirmed, known);
  bool depends = lost_track || (others && !other_);
  bool needs_checkpoint = depends;
  // awk reads a write of 32 KiB in eight calls, and passes each part on. If that write is undone,
  // the edge of the first call takes awk back, so the rest need neither an edge nor a checkpoint.
  const bool has_edge = fact == 0 && known > at_;
  for (const Process* one : {has_edge ? nullptr : process, others ? other_ : nullptr}) {
    if (!one || !one->speculative() || one->shares_fate_of(observer) || !is_anything_in_doubt())
      continue;
    depends = true;
    needs_checkpoint |= observer.may_hear_from() != one;
  }
  if (needs_checkpoint && !observer.may_guess()) return false;
  const Position risk = antecedents().risk;
  const bool takes_new_risk = risk > std::max(observer.antecedents.risk, confirmed);
  if (depends && takes_new_risk && !observer.may_risk_effect()) {
    observer.expire_checkpoint();
    return false;
  }
  if (depends) {
    observer.antecedents.learn({.risk = risk});
    // An older effect than its own is no new risk. But if that fails, its own goes back too.
    Output* const own = observer.checkpoint->group;
    if (own && observer.effect_group > journal.last_boundary())
      own->last_cause = std::max(own->last_cause, std::min(risk, own->at - 1));
    Edge& edge = journal.append<Edge>(&observer);
    edge.key = fact ?: key();
    knower_ = &observer;
    known_at_ = edge.at;
    observer.depend_through(edge.at);
    if (!observer.may_guess()) observer.checkpoint->heard_though_seen = edge.at;
  } else {
    // Its output must still not overtake the maker's.
    observer.horizon = std::max(observer.horizon, std::min(at_, confirmed));
    if (process) observer.horizon = std::max(observer.horizon, process->horizon);
    if (others) observer.horizon = std::max(observer.horizon, other_->horizon);
  }
  inform(observer);
  return true;
}

}  // namespace ahead::run
