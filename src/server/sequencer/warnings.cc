#include "server/sequencer/warnings.h"

#include <unistd.h>

#include "server/sequencer/corrections.h"

namespace ahead::server {
namespace {

using namespace std::chrono_literals;

constexpr Reservations::Kind kMark = Reservations::Kind::warning;
// An editor's save is three or four changes in a row, each of which may wait for a round trip.
constexpr Clock::duration kFreeBurst = 1s;
// Or one long wait would end the warnings for good, of a colleague who saves four times a second.
constexpr Clock::duration kMostForSparedChange = 100ms;
// These bound the sequencer's work for one batch. Whoever is left out may be rolled back.
constexpr size_t kMostJobsWarned = 1024, kMostFactsWarnedOf = 8192, kMostNamesTold = 16;
constexpr size_t kMostMarksOwed = 64;

}  // namespace

Warnings::Listener* Warnings::find(const Caller& caller, StreamId stream) {
  const auto found = listeners_.find({caller.user.uid, stream});
  return found == listeners_.end() ? nullptr : &found->second;
}

void Warnings::ask(const std::shared_ptr<Caller>& caller, const AskWarnings& wish) {
  const JobId id{caller->user.uid, wish.stream};
  if (Listener* const earlier = find(*caller, wish.stream); earlier && earlier->caller != caller)
    remove(*earlier);
  Listener& listener = listeners_.try_emplace(id, Listener{id, caller}).first->second;
  forget_facts(listener);
  if (const auto known = caller->streams.find(wish.stream); known != caller->streams.end())
    listener.last_judged = std::max(listener.last_judged, known->second.judged.second);

  size_t jobs = 0, facts = 0;
  for (auto own = listeners_.lower_bound({id.first, {}});
       own != listeners_.end() && own->first.first == id.first; ++own, jobs++)
    facts += own->second.facts.size();
  AHEAD_CHECK(facts <= kMostFactsOfUser);
  const size_t room = jobs > kMostJobsOfUser ? 0 : kMostFactsOfUser - facts;
  Reach reach = reach_of(*caller, state_);
  for (const Subject& fact :
       std::span(wish.facts).first(std::min({wish.facts.size(), kMaxWarnedFacts, room}))) {
    const FactKey key = fact_key(fact.ino, fact.aspect, fact.name);
    if (fact.name.size() <= kMaxName && may_know(reach, fact) &&
        listener.facts.emplace(key, fact).second)
      by_fact_[key].push_back(&listener);
  }
  counters_.jobs_asking_for_warnings = listeners_.size();
  if (listener.facts.empty()) remove(listener);
}

void Warnings::forget_facts(Listener& listener) {
  for (const auto& [key, fact] : std::exchange(listener.facts, {})) {
    std::vector<Listener*>& all = by_fact_.at(key);
    std::erase(all, &listener);
    if (all.empty()) by_fact_.erase(key);
  }
}

void Warnings::remove(Listener& listener) {
  forget_facts(listener);
  settle(listener, true);
  listeners_.erase(JobId(listener.id));
  counters_.jobs_asking_for_warnings = listeners_.size();
}

void Warnings::disconnect(const Caller& caller) {
  for (auto next = listeners_.lower_bound({caller.user.uid, {}});
       next != listeners_.end() && next->first.first == caller.user.uid;) {
    if (Listener& listener = (next++)->second; listener.caller.get() == &caller) remove(listener);
  }
  for (auto next = notices_.begin(); next != notices_.end();) {
    if (const WaiterId writer = (next++)->first; writer.caller == &caller) finish(writer, {});
  }
  tolls_.erase(&caller);
}

bool Warnings::may_know(Reach& reach, const Subject& fact) {
  const InodeRow* const row = state_.find_within_budget(fact.ino);
  return row && (fact.aspect == Aspect::name ? reach.searches(*row) : reach.reaches(*row));
}

void Warnings::mark(const Caller& caller, const Mark& mark) {
  Listener* const listener = find(caller, mark.stream);
  if (!listener) return;
  if (mark.warning == listener->overdue) listener->overdue_after = mark.after;
  if (listener->owed.contains(mark.warning)) listener->owed[mark.warning] = mark.after;
  settle(*listener, false);
}

void Warnings::note_judged(const Caller& caller, const Batch& batch) {
  Listener* const listener = find(caller, batch.stream);
  if (!listener) return;
  listener->last_judged = std::max(listener->last_judged, batch.id);
  listener->is_set_aside = false;
  settle(*listener, false);
}

void Warnings::excuse(WaiterId job) {
  Listener* const listener = find(*job.caller, job.stream);
  if (!listener) return;
  listener->is_set_aside = true;
  settle(*listener, true);
}

// A mark can overtake the batches before it, which may be in the bulk lane or in another volume.
void Warnings::settle(Listener& listener, bool all) {
  if (listener.overdue_after && *listener.overdue_after <= listener.last_judged)
    listener.overdue = 0;
  std::erase_if(listener.owed, [&](const auto& debt) {
    const auto& [warning, after] = debt;
    const bool is_paid = all || (after && *after <= listener.last_judged);
    if (is_paid) reservations_.release(kMark, FactKey{warning});
    return is_paid;
  });
}

Warnings::Audience Warnings::find_audience(const Caller& writer,
                                           std::span<const FactKey> changes) const {
  Audience audience;
  size_t facts = 0;
  for (const FactKey key : changes) {
    const auto found = by_fact_.find(key);
    if (found == by_fact_.end()) continue;
    for (const Listener* const listener : found->second) {
      if (++facts > kMostFactsWarnedOf) return audience;
      // Its daemon may be keeping the job's batches behind this very write of the mount's.
      const bool is_writers_own = listener->caller.get() == &writer;
      const bool can_answer = listener->caller->current && !listener->is_set_aside &&
                              listener->overdue == 0 && listener->owed.size() < kMostMarksOwed;
      if (!is_writers_own && can_answer &&
          (audience.size() < kMostJobsWarned || audience.contains(listener->id)))
        audience[listener->id].push_back(listener->facts.at(key));
    }
  }
  return audience;
}

// While the batch's changes are tentative. `chmod 700 .; touch name` may be one batch.
void Warnings::leave_out_what_it_hides(Audience& audience) {
  state_.reset_budget();
  for (auto& [job, facts] : audience) {
    Reach reach = reach_of(*listeners_.at(job).caller, state_);
    std::erase_if(facts, [&](const Subject& fact) {
      // Whether she reached it while it had a name is asked later.
      const InodeRow* const row = state_.find_within_budget(fact.ino);
      if (row && row->inode.links == 0) reach.note_named(fact.ino);
      return !may_know(reach, fact);
    });
  }
}

// A change that is spared counts as well, or a long copy would be stopped for every other round
// trip, and the jobs be rolled back all the same.
bool Warnings::is_spared(const Caller& writer) {
  const Moment now = reservations_.now();
  const auto found = tolls_.find(&writer);
  if (found == tolls_.end() || found->second.paid_off <= now + kFreeBurst) return false;
  Toll& toll = found->second;
  toll.paid_off = std::min(toll.paid_off + std::min(toll.last_wait, kMostForSparedChange),
                           now + 2 * kFreeBurst);
  add_alone(counters_.warnings_spared, 1);
  return true;
}

// Only if folders' times are all that the jobs will see change. A job that reads a name until its
// mark makes the change to that name late, and it then gets a time that nobody can know yet.
std::map<Ino, InodeRow> Warnings::foretell(const Audience& audience) {
  std::map<Ino, InodeRow> foretold;
  for (const auto& [job, facts] : audience) {
    for (const Subject& fact : facts) {
      const InodeRow* const row = state_.find(fact.ino);
      if (fact.aspect != Aspect::attributes || !row || !row->inode.is_folder() ||
          open_on_.contains(fact.ino))
        return {};
      foretold.try_emplace(fact.ino, *row);
    }
  }
  return foretold;
}

bool Warnings::warn_of(WaiterId writer, std::span<const FactKey> changes,
                       std::optional<Time> time) {
  if (notices_.contains(writer)) return false;
  Audience audience = find_audience(*writer.caller, changes);
  if (audience.empty() || is_spared(*writer.caller)) return false;

  Notice& notice = notices_[writer] = {++last_id_, reservations_.now()};
  leave_out_what_it_hides(audience);
  if (time) notice.foretold = foretell(audience);
  state_.undo();
  state_.reset_budget();
  const bool changes_only_names = std::ranges::all_of(notice.foretold, [this](const auto& folder) {
    const InodeRow* const before = state_.find(folder.first);
    const Inode& after = folder.second.inode;
    return before && before->inode.access_version == after.access_version &&
           before->inode.parent == after.parent;
  });
  if (!changes_only_names) notice.foretold.clear();
  if (!notice.foretold.empty()) notice.time = time;
  for (auto& [job, facts] : audience) {
    if (warn(listeners_.at(job), notice, facts)) notice.audience.emplace(job, std::move(facts));
  }
  add_alone(counters_.batches_held_by_warnings, !notice.audience.empty());
  reservations_.set_alarm(notice.since + std::chrono::nanoseconds(kLongestWarning),
                          [this, writer, id = notice.id] {
                            const auto open = notices_.find(writer);
                            if (open != notices_.end() && open->second.id == id)
                              stop_waiting(open->second, true);
                          });
  return true;
}

bool Warnings::warn(Listener& listener, const Notice& notice, std::vector<Subject>& facts) {
  const Caller& caller = *listener.caller;
  Reach reach = reach_of(caller, state_);
  std::set<Subject> known;
  for (const Subject& fact : facts) {
    if (!may_know(reach, fact)) continue;
    known.insert(fact);
    // A compiler that has just opened the old header has yet to call fstat.
    const NameRow* const loser =
        fact.aspect == Aspect::name ? state_.find(name_key(fact.ino, fact.name)) : nullptr;
    if (loser && !is_volume_root(loser->ino))
      known.insert({{Aspect::attributes, loser->ino}, {Aspect::access, loser->ino}});
  }
  facts.assign(known.begin(), known.end());
  if (facts.empty()) return false;

  Warning warning{listener.id.second, notice.id, facts};
  for (const Subject& fact : facts) {
    open_on_[fact.ino]++;
    if (const auto folder = notice.foretold.find(fact.ino); folder != notice.foretold.end())
      warning.foretold.push_back(shown_to(caller.user, folder->second));
  }
  listener.owed[notice.id];
  reservations_.reserve(kMark, FactKey{notice.id});
  send_(listener.last_end, caller.tell, std::move(warning));
  add_alone(counters_.warnings_sent, 1);
  return true;
}

std::optional<FactKey> Warnings::key_of_marks(WaiterId writer) const {
  const auto found = notices_.find(writer);
  if (found == notices_.end() || found->second.audience.empty()) return std::nullopt;
  return FactKey{found->second.id};
}

std::optional<Time> Warnings::foretold_time(WaiterId writer) const {
  const auto found = notices_.find(writer);
  return found == notices_.end() ? std::nullopt : found->second.time;
}

void Warnings::stop_waiting(const Notice& notice, bool is_overdue) {
  for (const auto& [job, facts] : notice.audience) {
    const auto listener = listeners_.find(job);
    if (listener == listeners_.end()) continue;
    const auto debt = listener->second.owed.extract(notice.id);
    if (debt.empty()) continue;
    if (is_overdue) {
      listener->second.overdue = notice.id;
      listener->second.overdue_after = debt.mapped();
    }
    reservations_.release(kMark, FactKey{notice.id});
    add_alone(counters_.warnings_unanswered, is_overdue);
  }
}

void Warnings::finish(WaiterId writer, std::span<const Names> changed) {
  const auto node = notices_.extract(writer);
  if (node.empty() || node.mapped().audience.empty()) return;
  const Notice& notice = node.mapped();
  stop_waiting(notice, false);
  Toll& toll = tolls_[writer.caller];
  toll.last_wait = reservations_.now() - notice.since;
  toll.paid_off = std::max(toll.paid_off, notice.since) + 2 * toll.last_wait;
  add_alone(counters_.warning_nanoseconds, std::chrono::nanoseconds(toll.last_wait).count());

  state_.reset_budget();
  const bool came_true =
      !notice.foretold.empty() && std::ranges::all_of(notice.foretold, [this](const auto& folder) {
        const InodeRow* const row = state_.find(folder.first);
        return row && row->inode == folder.second.inode;
      });
  for (const auto& [job, facts] : notice.audience) {
    for (const Subject& fact : facts) {
      if (--open_on_.at(fact.ino) == 0) open_on_.erase(fact.ino);
    }
    const auto listener = listeners_.find(job);
    if (listener == listeners_.end()) continue;
    const Caller& caller = *listener->second.caller;
    listener->second.last_end = send_end_(
        caller.tell, {job.second, notice.id, came_true, {}, new_values(caller, facts, changed)});
  }
}

Facts Warnings::new_values(const Caller& caller, const std::vector<Subject>& facts,
                           std::span<const Names> changed) {
  Facts values;
  std::set<Ino> told;
  for (const Subject& fact : facts) {
    if (state_.is_over_budget()) break;
    const bool is_first = told.insert(fact.ino).second;
    // With these the client's listing stays whole, and need not be fetched again.
    const auto names = std::ranges::lower_bound(changed, fact.ino, {}, &Names::folder);
    if (is_first && names != changed.end() && names->folder == fact.ino &&
        names->names.size() <= kMostNamesTold) {
      const InodeRow& folder = *state_.find(fact.ino);
      if (may(caller.user, R_OK, folder) && reach_of(caller, state_).searches(folder))
        values.names.push_back(*names);
    }
    if (is_first || fact.aspect == Aspect::name)
      tell_of(state_, caller, {fact.aspect, fact.ino, fact.name}, values);
  }
  // A row that the budget withheld would be told of as gone.
  return state_.is_over_budget() ? Facts{} : values;
}

}  // namespace ahead::server
