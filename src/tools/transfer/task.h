// The two trees of one transfer, and how they are walked side by side.
#pragma once

#include <deque>
#include <map>

#include "tools/transfer/surplus.h"
#include "tools/transfer/transfer.h"

namespace ahead::tools {

inline uint64_t bytes_in(const Inode& inode) { return inode.is_file() ? inode.size : 0; }

template <class T>
std::vector<T> take_group(std::deque<T>& queue) {
  const auto end = queue.begin() + std::min(queue.size(), kTransferFoldersAtOnce);
  std::vector<T> group(queue.begin(), end);
  queue.erase(queue.begin(), end);
  return group;
}

struct Pair {
  TreeEntry source;
  TreeEntry copy;
  bool is_new = false;  // the copy was not there before
  Xattrs kept;          // those of the file that the copy has replaced
};

// Gives `visit` each pair of folders, with the listings of its source and of its copy.
using VisitBoth = std::function<Status(const Pair& folder, const Result<TreeEntries>& wanted,
                                       const Result<TreeEntries>& present)>;
Status list_both(Tree& from, Tree& to, const std::vector<Pair>& group, const VisitBoth& visit);

std::map<std::string_view, const TreeEntry*> by_name(const TreeEntries& entries);

// What the walks of one transfer share.
struct Task {
  bool is_snapshots(const TreeEntry& source) const {
    return options.leaves_out_snapshots && is_filers_snapshots(source);
  }
  bool is_excluded(const TreeEntry& source) const {
    return options.excluded.cover(source, tops.source.path);
  }

  Tree& from;
  Tree& to;
  const TransferOptions& options;
  const Pair tops;
  Surplus surplus;
  Progress progress;
  bool has_unlisted_folders = false;  // after measure()
};

// Also finds a mirror's surplus. It leaves errors to the pass that follows, if that will meet them.
Result<Amount> measure(Task& task);
// After that, fails if a mirror would delete more than it may.
Status check_surplus(Task& task);

}  // namespace ahead::tools
