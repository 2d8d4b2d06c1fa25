#pragma once

#include <functional>
#include <unordered_map>

#include "fs/mutation.h"
#include "wire/protocol/requests.h"

namespace ahead::tools {

// The names and inodes below a folder at one moment, without content, in memory.
class FetchedTree {
 public:
  explicit FetchedTree(Ino top) : top_(top) {}

  FetchTree question() const { return {.folders = {top_}, .budget = UINT64_MAX}; }
  // For each Reply. It notices when the answer starts again, as it does after a failover.
  void take(Reply reply);

  Ino top() const { return top_; }
  size_t size() const { return inodes_.size(); }
  // These are null where the user may not look.
  const Inode* inode(Ino ino) const;
  const std::vector<Name>* names_in(Ino folder) const;
  std::string_view target_of(const Inode& symlink) const;
  std::string_view list_of(const Inode& file, ListKind kind) const;  // empty if it has none

  // Gives `make` the mutations that remove everything below the top, which must be the user's own.
  using Make = std::function<Status(const Mutation&, const Inode& file)>;
  Status remove_all(const Make& make) const;

 private:
  const Ino top_;
  std::unordered_map<Ino, Inode> inodes_;
  std::unordered_map<Ino, std::vector<Name>> names_;
  std::unordered_map<Hash, std::string> targets_;
  std::unordered_map<Ino, AccessLists> lists_;
};

// Where a tree is put together before it gets its name, as in ".NAME.cloning".
std::string unfinished_name(const std::string& name, std::string_view suffix);

}  // namespace ahead::tools
