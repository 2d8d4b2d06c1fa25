#include "run/supervisor/batches/temporaries.h"

#include <unordered_map>

#include "fs/free_space.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

std::unordered_set<Ino> made_and_removed(const std::vector<JournalStep>& all_steps) {
  std::unordered_map<Ino, int> links;
  for (const JournalStep& step : all_steps) {
    if (!step.change) continue;
    const Mutation& mutation = step.change->mutation;
    if (mutation.verb == Verb::create) {
      if (S_ISREG(mutation.mode)) links[mutation.ino] = !mutation.name.empty();
      continue;
    }
    const Plan& plan = step.change->plan;
    for (const Touch& touch : std::span(plan.touches, plan.touch_count)) {
      if (const auto made = links.find(touch.ino); made != links.end()) made->second += touch.links;
    }
  }
  std::unordered_set<Ino> files;
  for (const auto& [file, count] : links) {
    if (count == 0) files.insert(file);
  }
  return files;
}

// Those that have ended for good, as have all that they begot in the range. One that ended after an
// effect that may yet fail could depend on it, and be brought back with the file open.
std::unordered_set<const Process*> exited_subtrees(const BatchRange& range) {
  std::unordered_set<const Process*> exited;
  std::vector<const Birth*> births;
  bool may_be_revived = false;
  for_each_record(*range.after, *range.boundary, [&](Record& record) {
    if (const Output* output = record.as<Output>()) may_be_revived |= output->risk != Risk::none;
    if (record.as<Exit>() && !may_be_revived) exited.insert(record.process);
    if (const Birth* birth = record.as<Birth>()) births.push_back(birth);
  });
  for (auto birth = births.rbegin(); birth != births.rend(); ++birth) {
    if (!exited.contains((*birth)->child)) exited.erase((*birth)->process);
  }
  return exited;
}

}  // namespace

std::unordered_set<Ino> dead_temporaries(const BatchRange& range,
                                         const std::vector<JournalStep>& all_steps) {
  // A vfork child's steps pass for its parent's, and its birth would not be in the range.
  if (range.after->as<Boundary>()->mid_spawn) return {};
  std::unordered_set<Ino> files = made_and_removed(all_steps);
  if (files.empty()) return files;
  const std::unordered_set<const Process*> exited = exited_subtrees(range);
  for (const JournalStep& step : all_steps) {
    if (step.guess && step.guess->aspect == kFreeSpace) return {};  // they may have changed it
    if (exited.contains(step.process)) continue;
    if (step.change) {
      files.erase(step.change->mutation.ino);
    } else {
      const Guess guess = step.guess->guess();
      files.erase(guess.aspect == Aspect::name ? Ino{guess.value} : guess.ino);
    }
  }
  return files;
}

}  // namespace ahead::run
