#pragma once

#include <map>
#include <set>

#include "tools/transfer/conveyor.h"
#include "tools/transfer/tree.h"
#include "wire/local/mount_table.h"

namespace ahead::tools {

// A folder on the share, reached through the client's daemon rather than its mount.
class ShareTree : public Tree {
 public:
  // `path` is a folder on a mount, or is to be one. It is absolute and without symlinks.
  static Result<std::unique_ptr<ShareTree>> open(const std::string& path, std::string command);

  Identity user() const override { return conveyor_->welcome().user; }
  Result<TreeEntry> top() override;
  std::vector<Result<TreeEntries>> list(std::span<const TreeEntry> folders) override;
  std::vector<Result<TreeEntry>> look_again(std::span<const TreeEntry> entries) override;
  Result<Hash> root_of(const TreeEntry& file, uint64_t length) override;
  void expect(const TreeEntry& file, uint64_t from) override;
  Status read(const TreeEntry& file, uint64_t from, const ByteSink& sink) override;
  Result<std::string> target_of(const TreeEntry& symlink) override;
  Result<Xattrs> xattrs_of(const TreeEntry& entry) override;

  Result<TreeEntry> create(const TreeEntry& folder, std::string_view name, uint32_t mode,
                           std::string_view target) override;
  Status link(const TreeEntry& folder, std::string_view name, const TreeEntry& file) override;
  Status remove(const TreeEntry& folder, const TreeEntry& file) override;
  Status rename(const TreeEntry& folder, const TreeEntry& file, const TreeEntry& old) override;
  Status write(const TreeEntry& file, uint64_t offset, std::string_view bytes) override;
  Status resize(const TreeEntry& file, uint64_t size) override;
  Status insist_on_rights(const TreeEntry& entry) override;
  Status set_xattrs(const TreeEntry& entry, const Xattrs& xattrs) override;
  bool keeps_lists(const TreeEntry& entry) override;
  Status set_list(const TreeEntry& entry, ListKind kind, std::string_view list) override;
  Status set_attributes(const TreeEntry& entry, const Inode& like) override;
  Status barrier() override { return {}; }  // a batch passes only after all before it
  Status save() override { return conveyor_->save(); }

 private:
  struct Expected {
    Inode file;
    uint64_t from = 0;
  };
  struct Asked {
    uint64_t ticket = 0;
    Ino ino{};
    uint64_t end = 0;
    uint64_t cost = 0;
  };

  ShareTree(std::string path, std::string mount_point, std::unique_ptr<Conveyor> conveyor)
      : path_(std::move(path)),
        mount_point_(std::move(mount_point)),
        conveyor_(std::move(conveyor)) {}

  // Unless the way to `place` has changed, or `condition` does not hold.
  Status change(const Mutation& mutation, const TreeEntry& place, const std::string& path,
                const Inode& file, std::optional<Guess> condition = {});
  Status change(const Mutation& mutation, const TreeEntry& entry);
  Status fetch(Want want, const std::string& path);
  std::string route_to(const TreeEntry& entry) const;
  std::optional<AccessLists> cached_lists(const Inode& inode);
  Result<TreeEntry> entry_of(Ino ino, std::string path);
  // With only the number and type of each inode.
  Result<TreeEntries> cached_listing(const TreeEntry& folder);
  Status add_inodes(std::span<const TreeEntry> folders, std::span<Result<TreeEntries>> listings);
  bool may_be_above_a_volume(const TreeEntry& entry) const;
  Result<std::string> chunk(const TreeEntry& file, const Hash& hash, uint64_t offset);
  Status catch_up(Ino ino, uint64_t offset);

  std::string path_;
  std::string mount_point_;
  std::unique_ptr<Conveyor> conveyor_;
  std::deque<Expected> expected_;  // not asked for yet
  std::deque<Asked> asked_;        // not read yet
  uint64_t asked_cost_ = 0;
  Ino insisted_on_{};
  std::map<VolumeId, bool> keeps_lists_;  // for those that have been given one
  std::set<std::string> volumes_;         // the path of each that a listing has shown
};

}  // namespace ahead::tools
