#include "run/supervisor/output/effect_order.h"

#include <algorithm>

#include "run/state/sinks.h"

namespace ahead::run {
namespace {

// The first three take turns: the effects of stage N are of the kind N % 3.
enum Kind : uint8_t { kUnseen, kLine, kCheck, kOther };

Kind kind_of(const Output& output) {
  if (output.is_unseen) return kUnseen;
  if (output.action == Output::Action::patch && output.sink->is_standard) return kLine;
  return output.action == Output::Action::check_local && !output.awaits_readers ? kCheck : kOther;
}

}  // namespace

void gather_like_effects(std::vector<Output*>& outputs) {
  std::vector<std::pair<size_t, Output*>> staged;
  // Among the first so many: the highest stage, and the highest of an unseen step.
  std::vector<size_t> highest = {0}, highest_unseen = {0};
  const auto count_up_to = [&](Position last) {
    const auto later = std::ranges::upper_bound(outputs, last, {}, &Output::at);
    return std::min<size_t>(later - outputs.begin(), staged.size());
  };
  size_t lowest_of[kOther] = {};
  for (Output* output : outputs) {
    const Kind kind = kind_of(*output);
    size_t stage = highest.back();
    if (kind == kOther) {
      std::ranges::fill(lowest_of, stage);
    } else {
      stage = std::max({lowest_of[kind], highest[count_up_to(output->last_cause)],
                        highest_unseen[count_up_to(output->last_temporary)]});
      while (stage % kOther != kind) stage++;
      lowest_of[kind] = stage;
      // Recheck::settle() takes every line before a check to have been shown.
      if (kind == kLine) lowest_of[kCheck] = std::max(lowest_of[kCheck], stage);
    }
    staged.emplace_back(stage, output);
    highest.push_back(std::max(highest.back(), stage));
    highest_unseen.push_back(lowest_of[kUnseen]);
  }
  std::ranges::stable_sort(staged, {}, &std::pair<size_t, Output*>::first);
  for (size_t i = 0; i < staged.size(); i++) outputs[i] = staged[i].second;
}

}  // namespace ahead::run
