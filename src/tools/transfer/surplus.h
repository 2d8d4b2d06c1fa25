// What a mirror's destination has and its source lacks. It is worked out in full before anything is
// changed, so that a wrong or unmounted source can be refused, and nothing else is ever deleted.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "tools/transfer/exclusions.h"

namespace ahead::tools {

class Surplus {
 public:
  using Remove = std::function<Status(const TreeEntry& folder, const TreeEntry& entry)>;

  Surplus(const TreeEntry& source, Tree& copy, const TreeEntry& top, const Exclusions& excluded,
          std::set<std::string> mount_points);

  // For a folder that both trees have, with the whole listing of each.
  Status compare(const TreeEntry& original, const TreeEntry& folder, const TreeEntries& wanted,
                 const TreeEntries& present);
  // After compare(). Protects that folder and the way to it, even if those are made only later.
  void spare(const std::string& folder);
  // Fails if there is more than the user has allowed or, if they have not said, suspiciously much.
  // Anything is too much in the copy of a file system that is `unmounted`.
  Status check_amount(std::optional<uint64_t> allowed,
                      const std::set<std::string>& unmounted) const;
  uint64_t entries() const { return entries_; }
  // Copying can take hours, and the share removes by inode, wherever a folder is by then. So this
  // finds each folder that is to lose something by its path again, and fails if one is not there.
  Status look_again();

  // These take the path of an entry that the source lacks, in a folder that both have.
  bool goes_whole(const std::string& path) const;
  // Whether all that is left of it is protected, or leads to something that is.
  bool stays(const std::string& path) const;
  Status remove(const std::string& path, const Remove& remove_one);

 private:
  struct Node {
    TreeEntry entry;
    size_t folder = 0;  // its index
    bool stays = false;
  };
  // The folder that both have, the entry that the source lacks, and all below that, breadth first.
  using Branch = std::vector<Node>;
  // The destination's part of one volume, or of one local file system.
  struct Part {
    std::string top;
    uint64_t entries = 0, surplus = 0;
  };

  bool is_protected(const TreeEntry& entry, const TreeEntry& folder) const;
  bool is_spared(const std::string& path) const;
  // Returns how many entries would go.
  Result<uint64_t> add_branch(const TreeEntry& folder, const TreeEntry& extra);

  const Inode source_;  // its top
  Tree& copy_;
  const std::string top_;
  const Exclusions& excluded_;
  const std::set<std::string> mount_points_;  // a bind mount may have its folder's device
  std::map<std::string, Branch> branches_;
  std::map<dev_t, Part> parts_;
  std::string emptied_folder_;  // one whose source looks like a bare mount point
  std::string spared_;
  uint64_t entries_ = 0;
};

}  // namespace ahead::tools
