// A search for one order of all calls. Each process's calls keep their order, as do the
// colleague's, and a call comes after whatever the colleague had saved before it began. One that
// looks up a name also comes after what she had saved before the last line ahead of it was shown.
#include "sim/job/explanation.h"

#include <algorithm>
#include <unordered_set>

#include "sim/job/waiting_run.h"
#include "sim/job/workload.h"

namespace ahead::sim {
namespace {

constexpr size_t kMostStates = 100'000;

struct Tactic {
  // A call also comes after those of other processes that ended before it began. That is not
  // promised, but is nearly always so, and leaves far fewer orders to try.
  bool in_real_time = false;
  uint64_t (*rank)(const Call&) = nullptr;  // the lowest is tried first
  Time slack = 0;                           // by which a call may overtake another process's
};

uint64_t by_journal(const Call& call) { return call.likely_place; }
uint64_t by_end(const Call& call) { return call.kind == Call::Kind::exit ? call.start : call.end; }

class Search {
 public:
  explicit Search(const FinalContent& final_content) {
    const auto look_at = [&](const auto& names) {
      for (const char* name : names) final_files_[name] = final_content(name);
    };
    look_at(kReplacedNames), look_at(kAppendedNames), look_at(kBystanderNames);
    look_at(kPrivateNames), look_at(kLocalNames), look_at(std::array{kFullOnShare, kFullOnDisk});
    for (auto& [life, calls] : history().survivors()) tracks_.push_back({life, std::move(calls)});
    tracks_.push_back({kColleague, history().colleague});
    for (const std::string& line : history().lines) {
      expect(lines_.emplace(line, lines_.size() + 1).second, "a line was shown twice: ", line);
    }
    size_t prints = 0;
    for (Track& track : tracks_) {
      if (track.life != kColleague) count("calls that stood", track.calls.size());
      for (Call& call : track.calls) {
        if (call.kind == Call::Kind::write) note_where_it_lands(call);
        if (call.kind != Call::Kind::print) continue;
        expect(lines_.contains(call.bytes), "a line was never shown: ", call.bytes);
        prints++;
      }
    }
    expect(prints == lines_.size(), "a line was shown that came of a wrong guess");
  }

  bool succeeds(Tactic tactic) {
    tactic_ = tactic;
    seen_.clear();
    return goes_on(WaitingRun(), 0);
  }
  bool gave_up() const { return seen_.size() >= kMostStates; }
  std::string obstacle() const {
    std::string text = furthest_.empty() ? " the saved files" : "";
    for (const auto& [life, call] : furthest_)
      text += concat("\n    ", life, ": ", describe(*call));
    return text;
  }

 private:
  static constexpr Life kColleague = -1;

  struct Track {
    Life life;
    std::vector<Call> calls;
    size_t done = 0;

    const Call* next() const { return done < calls.size() ? &calls[done] : nullptr; }
  };

  // The tracks whose next call may come now, the likeliest first.
  std::vector<Track*> candidates(const WaitingRun& run) {
    Time limit = INT64_MAX, next_saved = INT64_MAX;
    std::vector<Track*> found;
    for (Track& track : tracks_) {
      const bool is_colleague = track.life == kColleague;
      if (!track.next() || !(is_colleague || run.is_born(track.life))) continue;
      const Time end = track.next()->end;
      if (is_colleague) limit = std::min(limit, next_saved = end);
      if (tactic_.in_real_time && end < limit - tactic_.slack) limit = end + tactic_.slack;
      found.push_back(&track);
    }
    std::erase_if(found, [&](const Track* track) {
      const Call& call = *track->next();
      const bool has_name = !call.name.empty() && call.kind != Call::Kind::walk;
      return track->life != kColleague &&
             (call.start > limit || (has_name && call.not_before > next_saved));
    });
    std::ranges::stable_sort(found, {}, [&](const Track* track) {
      const Call& call = *track->next();
      return std::tuple(!run.is_private(track->life, call), tactic_.rank(call), call.start);
    });
    return found;
  }

  bool goes_on(const WaitingRun& run, size_t depth) {
    uint64_t key = run.hash();
    for (const Track& track : tracks_) key = (key ^ key >> 31 ^ track.done) * 0xd1b54a32d192ed03;
    if (gave_up() || !seen_.insert(key).second) return false;
    const std::vector<Track*> choices = candidates(run);
    if (tactic_.in_real_time && depth >= deepest_) note_obstacle(choices, depth);
    if (choices.empty()) return ends_right(run);
    for (Track* track : choices) {
      const Call& call = *track->next();
      WaitingRun next = run;
      const size_t line = call.kind == Call::Kind::print ? lines_.at(call.bytes) : 0;
      if (!(track->life == kColleague ? next.make_as_colleague(call)
                                      : next.make(track->life, call, line))) {
        if (!backtracked_ && !run.is_private(track->life, call))
          trace("    cannot ", track->life, ": ", describe(call));
        continue;
      }
      if (!backtracked_) trace("tries ", track->life, ": ", describe(call));
      track->done++;
      const bool succeeded = goes_on(next, depth + 1);
      track->done--;
      if (succeeded) return true;
      backtracked_ = true;
      // If it can come now, nothing is gained by its coming later.
      if (run.is_private(track->life, call)) return false;
    }
    return false;
  }

  bool ends_right(const WaitingRun& run) const {
    for (const auto& [name, bytes] : final_files_) {
      if (run.content_of(name) == bytes) continue;
      if (!backtracked_)
        trace("    ", name, " is ", bytes.value_or("absent"), " and not ",
              run.content_of(name).value_or("absent"));
      return false;
    }
    return true;
  }

  // Bytes never move within a file, so a wrong order of appends can be dropped at once.
  void note_where_it_lands(Call& write) const {
    for (const auto& [name, bytes] : final_files_) {
      if (bytes) write.lands_at = std::min(write.lands_at, bytes->find(write.bytes));
    }
    for (const Track& track : tracks_) {
      for (const Call& call : track.calls) {
        if (call.kind == Call::Kind::read && call.argument == kWholeFile)
          write.lands_at = std::min(write.lands_at, call.bytes.find(write.bytes));
      }
    }
  }

  void note_obstacle(const std::vector<Track*>& choices, size_t depth) {
    deepest_ = depth;
    furthest_.clear();
    for (const Track* track : choices) furthest_.emplace_back(track->life, track->next());
  }

  std::map<std::string, std::optional<std::string>> final_files_;
  std::vector<Track> tracks_;
  std::map<std::string, size_t> lines_;
  Tactic tactic_;
  std::unordered_set<uint64_t> seen_;
  bool backtracked_ = false;
  size_t deepest_ = 0;
  std::vector<std::pair<Life, const Call*>> furthest_;
};

}  // namespace

void demand_explanation(const FinalContent& final_content) {
  Search search(final_content);
  if (search.succeeds({true, by_journal}) || search.succeeds({true, by_end})) {
    return count("jobs explained in real-time order");
  }
  for (const Tactic tactic : {Tactic{true, by_journal, 10}, Tactic{true, by_journal, 30},
                              Tactic{true, by_end, 100}, Tactic{false, by_journal}}) {
    if (search.succeeds(tactic)) return count("jobs explained in another order");
  }
  fail_with(concat(search.gave_up() ? "the search gave up" : "no waiting run explains the job",
                   "; it gets as far as", search.obstacle()));
}

}  // namespace ahead::sim
