#pragma once

#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/mount_rule.h"
#include "run/runtime/vfs/mutate.h"
#include "run/runtime/vfs/path.h"

namespace ahead::run {

// The kernel keeps a folder in one place, which may be where it was last reached by inode, and
// cannot move it during a rename. A look beforehand does, unless another process undoes that.
inline long rename_on_mount(std::initializer_list<Target*> targets, const SyscallArgs& call) {
  constexpr int kMostTries = 20;
  for (int tries = 1;; tries++) {
    struct stat status;
    for (const Target* target : targets) {
      if (target->present && target->is_folder())
        call_on_files(
            syscall_args(SYS_newfstatat, target->base, target->path, &status, AT_SYMLINK_NOFOLLOW));
    }
    const long result = call_on_files(call);
    if (result != -ESTALE || tries == kMostTries) return result;
  }
}

// Runs ahead of a change to the share, or to local names. Otherwise waits, and makes the call that
// `by_kernel` gives once the targets name real paths.
long change(Mutation mutation, std::initializer_list<Target*> targets, const char* reason,
            auto by_kernel) {
  if ((*targets.begin())->in_share) {
    if (is_read_only((*targets.begin())->mount)) return -EROFS;
    // The kernel names only those files that it has made without a name itself.
    const long result =
        mutate(mutation, mutation.verb == Verb::link && awaits_name(**targets.begin()));
    if (result != kUseMount) return result;
    reason = "a file that keeps changing";
  } else if (mutation.verb <= Verb::rename) {
    const long held = hold_name_change(mutation, targets);
    return held == kMustWait ? change_names_now(targets, by_kernel(), reason) : held;
  } else if (const Target& file = **targets.begin();
             file.is_folder() && is_own_or_declared(file.zone)) {
    // Others' held names in it are no guesses, and its new mode or owner may forbid them.
    return change_names_now(targets, by_kernel(), reason);
  }
  for (Target* target : targets) target->use_mount();
  // Bazel sets the mode of each output, which has nothing to do with what its other actions hold.
  const Target& first = **targets.begin();
  const bool concerns_no_held_change = !first.in_share && !first.held &&
                                       first.status.st_dev != job().settings.device &&
                                       !job().sinks.might_have(FileId::of(first.status));
  AHEAD_PASS(concerns_no_held_change ? wait_until_committed(reason)
                                     : wait_until_files_committed(reason));
  const auto call = [&] {
    return mutation.verb == Verb::rename ? rename_on_mount(targets, by_kernel())
                                         : call_on_files(by_kernel());
  };
  if (first.in_share) return change_once(first.present ? first.inode.ino : first.folder, call);
  const bool is_inherited = !first.held && first.status.st_dev == job().settings.device;
  return is_inherited ? change_once(Ino{first.status.st_ino}, call) : call();
}

}  // namespace ahead::run
