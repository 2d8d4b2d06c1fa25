// Makes one tree hold what another holds. Content is compared by its root hash, which the share
// already knows, so neither resuming nor verifying moves a file's bytes over the link.
#pragma once

#include <map>
#include <optional>

#include "tools/transfer/exclusions.h"
#include "tools/transfer/progress.h"
#include "tools/transfer/tree.h"

namespace ahead::tools {

struct TransferOptions {
  // Replace a file that differs, and give what exists the source's owner and mode even where that
  // lets more people in. Each is otherwise a problem.
  bool overwrite = false;
  bool verify_only = false;  // change nothing
  bool mirror = false;       // what only the destination has is a difference too
  // List the changes on standard output. The destination must be an UntouchedTree.
  bool dry_run = false;
  bool leaves_out_snapshots = false;   // a filer's
  std::optional<uint64_t> max_delete;  // without it, Surplus::check_amount() decides
  Exclusions excluded;
};

struct LeftOut {
  uint64_t entries = 0;
  std::string first_path;
};

struct TransferReport {
  Amount total;
  uint64_t bytes_copied = 0;
  uint64_t deleted = 0;
  uint64_t owners_changed = 0;  // entries whose owner or group the user may not give them
  uint64_t narrowed =
      0;  // entries whose NFSv4 list grants more than their copy; each has been named
  std::map<std::string, LeftOut> left_out;  // by what it is, as in TreeEntry
};

// Fails unless everything was copied and then found equal. Only a mirror removes what `to` alone
// has.
Result<TransferReport> transfer(Tree& from, Tree& to, const TransferOptions& options);

}  // namespace ahead::tools
