#include "server/sequencer/stamps/stamped_holds.h"

namespace ahead::server {
namespace {

constexpr size_t kFactsPerRun = 32;  // is what a run costs by itself

}  // namespace

void HoldEnds::add(const HoldEnds& more) {
  const HoldEnds& last = more.until > until ? more : *this;
  *this = {last.until, last.holder, last.uid,
           std::max(end_for(last.holder), more.end_for(last.holder))};
}

bool StampedHolds::may_take(uint32_t uid, std::span<const StampedFacts> all) const {
  size_t facts = 0;
  for (const StampedFacts& some : all) facts += kFactsPerRun + some.facts.size();
  return room_.may_take(uid, facts);
}

void StampedHolds::add(const StampedFacts& held, const HoldEnds& ends) {
  List& list = lists_[held.folder];
  list.runs.push_back({ends, {held.facts.begin(), held.facts.end()}});
  list.facts += held.facts.size();
  order_.push_back(held.folder);
  room_.take(ends.uid, kFactsPerRun + held.facts.size());
}

const HoldEnds* StampedHolds::find(Ino folder, FactKey fact) {
  const auto found = lists_.find(folder);
  if (found == lists_.end()) return nullptr;
  List& list = found->second;
  for (; list.indexed < list.runs.size(); list.indexed++) {
    const Run& run = list.runs[list.indexed];
    for (const FactKey held : run.facts) list.index[held].add(run.ends);
  }
  const auto ends = list.index.find(fact);
  return ends == list.index.end() ? nullptr : &ends->second;
}

// A short hold may have to wait for an earlier, longer one.
void StampedHolds::expire(Clock::time_point now) {
  for (; !order_.empty(); order_.pop_front()) {
    const auto found = lists_.find(order_.front());
    List& list = found->second;
    const Run& oldest = list.runs.front();
    if (oldest.ends.until >= now) return;
    room_.give_back(oldest.ends.uid, kFactsPerRun + oldest.facts.size());
    list.facts -= oldest.facts.size();
    list.runs.pop_front();
    list.indexed -= list.indexed > 0;
    if (list.index.size() > 2 * list.facts) list.index = {}, list.indexed = 0;
    if (list.runs.empty()) lists_.erase(found);
  }
}

}  // namespace ahead::server
