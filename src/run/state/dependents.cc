#include "run/state/dependents.h"

#include <algorithm>
#include <limits>

namespace ahead::run {

void Dependents::add_checkpoint(ProcessId process, Position at) {
  histories_[process].checkpoints.push_back(at);
}

void Dependents::add_birth(ProcessId parent, Position at, ProcessId child) {
  histories_[parent].deeds.push_back({.at = at, .child = child});
}

void Dependents::add_effect(ProcessId process, Position at, Key key) {
  histories_[process].deeds.push_back({.at = at, .key = key});
}

void Dependents::add_dependency(ProcessId process, Position at, Key key) {
  dependencies_[key].push_back({process, at});
}

void Dependents::fail(ProcessId process, Position at) {
  std::vector<Moment> wrong{{process, at}};
  while (!wrong.empty()) {
    const Moment next = wrong.back();
    wrong.pop_back();
    go_back(next, wrong);
  }
}

void Dependents::go_back(Moment wrong, std::vector<Moment>& also_wrong) {
  const auto known = rewinds_.find(wrong.process);
  const Position already =
      known == rewinds_.end() ? std::numeric_limits<Position>::max() : known->second;
  if (already <= wrong.at) return;

  const History& history = histories_[wrong.process];
  Position target = kUnborn;
  for (const Position checkpoint : history.checkpoints) {
    if (checkpoint <= wrong.at) target = std::max(target, checkpoint);
  }
  stranded_ |= target == kUnborn && wrong.at != kUnborn;
  rewinds_[wrong.process] = target;

  for (const Deed& deed : history.deeds) {
    if (deed.at < target || deed.at >= already) continue;
    if (deed.key == 0) also_wrong.push_back({deed.child, kUnborn});
    const auto dependents = dependencies_.find(deed.key);
    if (dependents == dependencies_.end()) continue;
    // Each is visited once, however many undone effects lead to it.
    std::erase_if(dependents->second, [&](const Moment& dependent) {
      if (dependent.at >= deed.at) also_wrong.push_back(dependent);
      return dependent.at >= deed.at;
    });
  }
}

}  // namespace ahead::run
