// What counts against a quota. The sequencer keeps the usage rows up to date with each batch
// (server/sequencer/quotas.h); this file reads them, and counts afresh to check them.
#pragma once

#include <map>

#include "server/store/state.h"

namespace ahead::server {

// What the inode costs its owner, without its extended attributes: its size as `du` shows it, and
// something for each name, so that a quota also bounds empty files. A removed file costs nothing,
// although the servers keep it a while: a user who deletes files must be able to carry on at once.
int64_t charge_for(const Inode& inode);

// The limit that leaves a user least room, and that room.
struct Allowance {
  uint64_t limit = 0;
  uint64_t room = 0;
};

// Nothing if no limit applies. A missing row is null.
std::optional<Allowance> allowance_of(uint32_t uid, const UsageRow* own, const UsageRow* each_user,
                                      const UsageRow* volume);

// The disk's figures, or those of the quota that the user will meet first.
Space space_for(const State& state, uint32_t uid, Space disk);
// The same from those rows. Its SpaceFigure changes only if that of the disk or of one quota does.
Space space_for(uint32_t uid, const UsageRow* own, const UsageRow* each_user,
                const UsageRow* volume, Space disk);
QuotaReport list_quotas(const State& state, const Identity& user);

// Fills in the members that are about quotas.
void describe_usage(const State& state, VolumeStatus& status);

// Adds up the inodes of one frozen state.
class UsageTally {
 public:
  explicit UsageTally(const State& state) : state_(state) {}

  void add(const Inode& inode);
  // Once every inode has been added: by how much each row falls short. The sequencer's own changes
  // are differences too, so these stay right however much is written before they are applied.
  QuotaReport corrections() const;

 private:
  const State& state_;
  std::map<QuotaId, Quota> counted_;
};

// Answers a CountUsage.
class UsageCount {
 public:
  explicit UsageCount(const State& state) : state_(state), tally_(state) {}

  Reply next();

 private:
  const State& state_;
  UsageTally tally_;
  std::string cursor_;
};

}  // namespace ahead::server
