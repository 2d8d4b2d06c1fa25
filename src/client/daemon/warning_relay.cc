#include "client/daemon/warning_relay.h"

#include <algorithm>
#include <set>

namespace ahead::client {
namespace {

// Only a job that sends no marks gets this far. It then hears no more, and is not waited for.
constexpr size_t kMostWarningsOfJob = 256;
constexpr size_t kMostFacts = 16 * kMaxWarnedFacts;
constexpr size_t kMostLegacies = 8;
// After so many runs without a warning, the colleagues have gone.
constexpr int kMostQuietRuns = 4;

// In order. If there are too many, those of `first` are preferred.
std::vector<Subject> join(const std::vector<Subject>& first, const std::vector<Subject>& second) {
  std::set<Subject> all(first.begin(), first.end());
  for (const Subject& fact : second) {
    if (all.size() < kMaxWarnedFacts) all.insert(fact);
  }
  return {all.begin(), all.end()};
}

}  // namespace

void WarningRelay::begin(StreamId stream, const JobHello& hello, Deliver deliver) {
  Job& job = jobs_[stream] = {std::move(deliver), std::hash<std::string>()(encode(hello))};
  const auto legacy = std::ranges::find(legacies_, job.command, &Legacy::command);
  if (legacy == legacies_.end() || legacy->quiet_runs == kMostQuietRuns || !has_room()) return;
  job.inherited = legacy->facts;
  legacy->quiet_runs++;
  ask_sequencers(stream, job);
  driver_.after(kInheritanceLasts, [this, stream] {
    const auto heir = jobs_.find(stream);
    if (heir == jobs_.end()) return;
    heir->second.inherited = std::vector<Subject>();
    ask_sequencers(stream, heir->second);
  });
}

void WarningRelay::ask(AskWarnings wish) {
  const auto job = jobs_.find(wish.stream);
  if (job == jobs_.end()) return;
  job->second.own.clear();
  wish.facts.resize(has_room() ? std::min(wish.facts.size(), kMaxWarnedFacts) : 0);
  job->second.own = join(wish.facts, {});
  ask_sequencers(wish.stream, job->second);
}

// On a shared host, all users' jobs share one daemon's memory.
bool WarningRelay::has_room() const {
  size_t facts = 0;
  for (const auto& [stream, job] : jobs_) facts += job.own.size() + job.inherited.size();
  return facts < kMostFacts;
}

void WarningRelay::ask_sequencers(StreamId stream, Job& job) {
  std::map<VolumeId, std::vector<Subject>> wanted;
  for (const auto& [volume, facts] : job.facts) wanted[volume];
  for (const Subject& fact : join(job.own, job.inherited))
    wanted[volume_of(fact.ino)].push_back(fact);
  for (const auto& [volume, facts] : wanted) {
    if (facts != job.facts[volume]) driver_.tell(volume, AskWarnings{stream, facts});
  }
  std::erase_if(wanted, [](const auto& part) { return part.second.empty(); });
  job.facts = std::move(wanted);
  // A sequencer forgets a job that asks for nothing.
  drop_warnings(stream, [&](VolumeId volume) { return !job.facts.contains(volume); });
}

void WarningRelay::forget(StreamId stream) {
  const auto found = jobs_.find(stream);
  if (found == jobs_.end()) return;
  Job& job = found->second;
  if (job.was_warned && !job.facts.empty()) bequeath(job);
  for (const auto& [volume, facts] : job.facts) driver_.tell(volume, AskWarnings{stream});
  jobs_.erase(found);
}

void WarningRelay::bequeath(const Job& job) {
  std::erase_if(legacies_, [&](const Legacy& older) { return older.command == job.command; });
  legacies_.push_back({job.command, join(job.own, job.inherited)});
  if (legacies_.size() > kMostLegacies) legacies_.pop_front();
}

void WarningRelay::mark(const Mark& mark) {
  const auto job = jobs_.find(mark.stream);
  if (job == jobs_.end()) return;
  const auto found = job->second.warnings.find(mark.warning);
  if (found == job->second.warnings.end()) return;
  Relayed& warning = found->second;
  const uint64_t after = mark.after > job->second.last_verdict ? mark.after : 0;
  if (warning.marked_after) return;
  warning.marked_after = after;
  driver_.tell(warning.volume, Mark{mark.stream, warning.id, after});
  if (warning.has_ended && after == 0) job->second.warnings.erase(found);
}

// The warning's sequencer may never hear of a batch that went to another volume.
void WarningRelay::note_verdict(const Verdict& verdict) {
  const auto job = jobs_.find(verdict.stream);
  if (job == jobs_.end()) return;
  job->second.last_verdict = verdict.id;
  for (auto& [id, warning] : job->second.warnings) {
    const uint64_t after = warning.marked_after.value_or(0);
    if (after == 0 || after > verdict.id) continue;
    warning.marked_after = 0;
    const bool was_judged_there = verdict.clock && verdict.clock->volume == warning.volume;
    if (!was_judged_there) driver_.tell(warning.volume, Mark{verdict.stream, warning.id});
  }
  std::erase_if(job->second.warnings, [](const auto& one) {
    return one.second.has_ended && one.second.marked_after == 0;
  });
}

void WarningRelay::receive(VolumeId volume, Warning warning) {
  const StreamId stream = warning.stream;
  const auto job = jobs_.find(stream);
  if (job == jobs_.end() || job->second.warnings.size() == kMostWarningsOfJob)
    return driver_.tell(volume, Mark{stream, warning.id});
  const uint64_t id = ++last_id_;
  job->second.was_warned = true;
  job->second.warnings[id] = {volume, std::exchange(warning.id, id)};
  driver_.after(kPatience, [this, stream, id] { end({stream, id}); });
  job->second.deliver(std::move(warning));
}

void WarningRelay::receive(VolumeId volume, const WarningEnd& outcome) {
  const auto job = jobs_.find(outcome.stream);
  if (job == jobs_.end()) return;
  for (const auto& [id, warning] : job->second.warnings) {
    if (warning.volume == volume && warning.id == outcome.warning)
      return end({outcome.stream, id, outcome.came_true, outcome.clock});
  }
}

void WarningRelay::end(WarningEnd outcome) {
  const auto job = jobs_.find(outcome.stream);
  if (job == jobs_.end()) return;
  const auto found = job->second.warnings.find(outcome.warning);
  if (found == job->second.warnings.end() || std::exchange(found->second.has_ended, true)) return;
  if (found->second.marked_after == 0) job->second.warnings.erase(found);
  job->second.deliver(std::move(outcome));
}

void WarningRelay::drop_warnings(StreamId stream, const std::function<bool(VolumeId)>& is_lost) {
  std::map<uint64_t, Relayed>& warnings = jobs_.at(stream).warnings;
  for (auto next = warnings.begin(); next != warnings.end();) {
    const auto [id, warning] = *next++;
    if (!is_lost(warning.volume)) continue;
    end({stream, id});
    warnings.erase(id);
  }
}

// A sequencer keeps nothing of an earlier connection's, and a new one numbers its warnings afresh.
void WarningRelay::welcomed(VolumeId volume) {
  for (auto& [stream, job] : jobs_) {
    drop_warnings(stream, [=](VolumeId from) { return from == volume; });
    if (job.facts.contains(volume)) driver_.tell(volume, AskWarnings{stream, job.facts[volume]});
  }
}

}  // namespace ahead::client
