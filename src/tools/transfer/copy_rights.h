// Which owner, mode and access lists a copy gets, and in which order, so that at no moment it lets
// in anybody whom its source keeps out.
#pragma once

#include "tools/transfer/tree.h"

namespace ahead::tools {

class CopyRights {
 public:
  // `overwrites` is as in TransferOptions.
  CopyRights(Tree& to, bool overwrites) : to_(to), overwrites_(overwrites) {}

  bool loses_group(const TreeEntry& source) const;
  TreeEntry attainable(const TreeEntry& source, const TreeEntry& copy) const;
  // These bring `copy` up to date with what they change.
  Status close_before_filling(const TreeEntry& source, TreeEntry& copy);
  Status give_rights(TreeEntry& copy, const TreeEntry& wanted);
  // That takes the right to write, which the owner then has until give_rights().
  Status set_xattrs(TreeEntry& copy, const Xattrs& xattrs);
  bool is_refusal_of_lists(const Status& given, const TreeEntry& copy, const TreeEntry& wanted);

 private:
  void fit_lists(TreeEntry& wanted, const TreeEntry& copy, bool has_another_group) const;

  Tree& to_;
  const Identity user_ = to_.user();
  const bool overwrites_;
};

bool lets_more_people_in(const TreeEntry& copy, const TreeEntry& attained);

}  // namespace ahead::tools
