#pragma once

#include "runtime/files/local.h"
#include "runtime/files/mutate.h"
#include "runtime/files/path.h"

namespace ahead {

// Runs ahead of a change to the share. Otherwise waits, and makes the call that `by_kernel` gives
// once the targets name real paths.
long change(Mutation mutation, std::initializer_list<Target*> targets, const char* reason,
            auto by_kernel) {
  if ((*targets.begin())->in_share) {
    const long result = mutate(mutation);
    if (result != kUseMount) return result;
    reason = "a file that keeps changing";
  } else if (mutation.verb <= Verb::rename) {
    return change_local(targets, by_kernel(), reason);
  }
  for (Target* target : targets) target->use_mount();
  AHEAD_PASS(settle_files(reason));
  const long result = call_outside(by_kernel());
  if (mutation.verb <= Verb::rename) job().plain_folders_generation++;
  return result;
}

}  // namespace ahead
