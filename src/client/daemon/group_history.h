// Which groups the user has joined or left while this client has run, and when.
//
// A job judges rights itself, by the groups that it last heard of. That is a guess, and a cut link
// can make it wrong for any length of time. So each of its batches says which generation of the
// groups it went by, and whenever the batch is sent, it names the groups that have changed since.
// The server then fails the guesses that those could bear on. A change of groups ends the
// connection, so a batch that was on its way is sent again, after the Welcome that tells of it.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "wire/protocol/local.h"

namespace ahead::client {

class GroupHistory {
 public:
  uint64_t generation() const { return generation_; }

  void note_change(const Identity& before, const Identity& after) {
    generation_++;
    note_missing(before, after);
    note_missing(after, before);
    // Any file that has been made meanwhile has another group than was predicted.
    if (before.gid != after.gid) changed_in_[Batch::kEveryGroup] = generation_;
  }

  // For Batch::doubted_groups.
  std::vector<uint32_t> doubts_about(const AssumedGroups& assumed) const {
    if (assumed.generation == kUnknownGroups) return {Batch::kEveryGroup};
    std::vector<uint32_t> doubted;
    for (const auto& [group, generation] : changed_in_) {
      if (generation <= assumed.generation) continue;
      if (group == Batch::kEveryGroup || std::ranges::count(assumed.named, group) > 0 ||
          assumed.more_named & bit_of_group(group))
        return {Batch::kEveryGroup};
      doubted.push_back(group);
    }
    return doubted;
  }

 private:
  void note_missing(const Identity& member, const Identity& other) {
    for (uint32_t i = 0; i < member.group_count; i++) {
      if (!other.in_group(member.groups[i])) changed_in_[member.groups[i]] = generation_;
    }
  }

  uint64_t generation_ = 0;
  std::map<uint32_t, uint64_t> changed_in_;  // by group, the latest generation that differs in it
};

}  // namespace ahead::client
