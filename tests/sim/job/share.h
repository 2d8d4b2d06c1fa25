#pragma once

#include <map>
#include <optional>

#include "fs/rules.h"
#include "sim/job/workload.h"
#include "wire/protocol/batch.h"

namespace ahead::sim {

// Stands in for the servers, which have a simulator of their own: the real file rules, in memory.
class Share final : private View {
 public:
  Share();

  // Changes nothing if there are conflicts.
  std::vector<Conflict> run(const Batch& batch);
  int make(StreamId stream, const Mutation& mutation);

  using Names = std::map<std::pair<Ino, std::string>, Ino>;  // by folder and name

  Ino find(Ino folder, std::string_view name) const;
  Ino find(std::string_view path) const;
  // The folder that a path's last name is in, or Ino::none; and that name.
  std::pair<Ino, std::string_view> place_of(std::string_view path) const;

  // Those that have been removed lead to Ino::none.
  const Names& names() const { return names_; }
  bool has(Ino ino) const { return inodes_.contains(ino); }
  const Inode& inode(Ino ino) const { return inodes_.at(ino); }
  std::string_view bytes_of(Ino ino) const;

  // Every content that any share has had, end to end. Its "hash" says where it lies.
  static std::string& segment();
  static std::pair<uint64_t, uint32_t> place_of(const Hash& content);

 private:
  int get(Ino ino, Aspect, Inode& inode) override;
  int find(Ino folder, std::string_view name, Ino& found) override {
    return found = find(folder, name), 0;
  }
  int parent_of(Ino, Ino& parent) override { return parent = Ino::root, 0; }

  bool holds(const Guess& guess) const;
  int lock(StreamId stream, const Mutation& mutation);
  Hash new_content(const Mutation& mutation) const;

  std::map<Ino, Inode> inodes_;
  Names names_;
  std::map<Ino, std::pair<StreamId, uint64_t>> locks_;
};

inline constexpr Identity kUser{.uid = 1000, .gid = 1000};

}  // namespace ahead::sim
