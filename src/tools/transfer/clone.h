// `ahead clone`: a writable copy of a tree, for which no content moves.
//
// It fetches the tree's names and inodes, and sends ordinary batches in which each file is created
// as a copy of another (Mutation::kCopies). So the servers need nothing else for it: permissions,
// quotas, the sequencer's budgets and failovers are those of any batch.
//
// The copy is put together under a hidden name, locked, and gets its real name last. What a clone
// that was killed has left is removed by the next one to the same place.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "tools/transfer/progress.h"

namespace ahead::tools {

struct CloneReport {
  Amount total;
  std::vector<std::string> left_out;  // with the reason
  std::vector<std::string> changed;   // after the tree was listed, and before they were copied
};

// `to` must not exist. Unless `skips_unreadable`, it makes nothing if anything would be left out.
Result<CloneReport> clone_tree(const std::string& from, const std::string& to,
                               bool skips_unreadable);

}  // namespace ahead::tools
