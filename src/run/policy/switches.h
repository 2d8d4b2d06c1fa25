// The choices of when to close a batch (cuts.h) and when to take a checkpoint (checkpoints.h).
//
// None of them decides an answer: a job is just as right if it closes a batch at any moment, and
// takes each checkpoint only when it needs one. They trade processor time against waiting, so each
// has a switch by which it can be priced. `AHEAD_POLICY_OFF=zygotes,stride ahead run ...` turns two
// off, `./dev bench policies` times them all, and journal/policies.md has the results.
//
// This folder is freestanding, and knows nothing of the job's state. Its callers give it numbers.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string_view>

namespace ahead::run {

enum class Policy : uint8_t {
  // When to close a batch.
  stride,        // seldom, in a job that keeps starting processes
  large_gap,     // seldom, if that spares a large process its checkpoints
  linger,        // late, while the batch is being rewritten or has a temporary file
  spare_spawns,  // not between a vfork and its execve, where no checkpoint can be taken
  whole_turns,   // not while a barrier would keep it from being sent
  // When to take a checkpoint, and how.
  zygotes,           // programs that start alike share their first
  only_child,        // a parent hears from its only new child without a new one
  made_by_parent,    // a parent forks its child's first, if cores are spare
  while_idle,        // a parent takes its next while it waits for a child
  before_growing,    // a process takes its next before it maps much more memory
  hang_back,         // a pipe's reader lets a busy writer finish, which then needs only one
  keep_place,        // a pipe's reader keeps its place in line while it takes one
  await_supervisor,  // a large process takes none while the servers have nothing to confirm
  huge_pages,        // the job's shared memory is made of them, which makes each fork cheaper
  huge_heaps,        // so are large heaps: see run/runtime/mm/huge_heaps.h
  kCount,
};

inline constexpr std::string_view kPolicyNames[] = {
    "stride",    "large-gap",  "linger",           "spare-spawns", "whole-turns",
    "zygotes",   "only-child", "made-by-parent",   "while-idle",   "before-growing",
    "hang-back", "keep-place", "await-supervisor", "huge-pages",   "huge-heaps"};
static_assert(std::size(kPolicyNames) == static_cast<size_t>(Policy::kCount));

// All zeros has every policy on.
class Policies {
 public:
  bool has(Policy policy) const { return !(off_ >> static_cast<int>(policy) & 1); }

  // Takes names with commas between them. Returns the first that is unknown, if any is.
  std::optional<std::string_view> turn_off(std::string_view names) {
    while (!names.empty()) {
      const std::string_view name = names.substr(0, names.find(','));
      const auto* const found = std::ranges::find(kPolicyNames, name);
      if (found == std::end(kPolicyNames)) return name;
      off_ |= 1u << (found - kPolicyNames);
      names.remove_prefix(std::min(names.size(), name.size() + 1));
    }
    return std::nullopt;
  }

 private:
  uint32_t off_ = 0;
};

}  // namespace ahead::run
