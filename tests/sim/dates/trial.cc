#include "sim/dates/trial.h"

#include <array>
#include <set>

namespace ahead::sim {
namespace {

using Progress = std::array<size_t, Trial::kActors>;

// Only its owner flips a flag, so the flags follow from how far each actor has come.
bool is_up(const Trial& trial, const Progress& done, const Trial::Step& look) {
  bool up = false;
  for (size_t i = 0; i < done[look.owner]; i++) {
    const Trial::Step& step = trial.programs[look.owner][i];
    if (!step.is_look && step.is_local == look.is_local) up = step.is_up;
  }
  return up;
}

bool can_finish(const Trial& trial, const Progress& done, std::set<Progress>& tried) {
  if (!tried.insert(done).second) return false;
  bool is_over = true;
  for (size_t actor = 0; actor < Trial::kActors; actor++) {
    if (done[actor] == trial.programs[actor].size()) continue;
    is_over = false;
    const Trial::Step& step = trial.programs[actor][done[actor]];
    if (step.is_look && step.is_up != is_up(trial, done, step)) continue;
    Progress next = done;
    next[actor]++;
    if (can_finish(trial, next, tried)) return true;
  }
  return is_over;
}

}  // namespace

Trial::Trial(uint64_t its_number, const std::vector<Ino>& new_folders) : number(its_number) {
  for (size_t actor = 0; actor < kActors; actor++) {
    inodes[actor] = {Ino::none};
    folders[actor] = one_of(new_folders);
    bool flags[2] = {};
    for (uint64_t steps = 2 + below(5); steps > 0; steps--) {
      Step step{.is_local = percent(50), .is_look = percent(50), .owner = actor};
      if (step.is_look) {
        step.owner = (actor + 1 + below(kActors - 1)) % kActors;
        step.is_live = step.is_local && percent(30);
      } else {
        step.is_up = flags[step.is_local] ^= true;
      }
      programs[actor].push_back(step);
    }
  }
}

void Trial::check() const {
  count("trials");
  if (std::set<Progress> tried; can_finish(*this, {}, tried)) return;
  std::string text;
  for (const std::vector<Step>& program : programs) {
    text += "\n ";
    for (const Step& step : program) {
      text += concat(step.is_look ? " saw " : " made ", step.is_local ? "local " : "shared ",
                     step.owner, step.is_up ? " up;" : " down;");
    }
  }
  fail_with(concat("no order explains trial ", number, ":", text));
}

}  // namespace ahead::sim
