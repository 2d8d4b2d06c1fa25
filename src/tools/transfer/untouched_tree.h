#pragma once

#include "tools/transfer/tree.h"

namespace ahead::tools {

// The destination of a dry run. It shows another tree, and drops every change.
class UntouchedTree : public Tree {
 public:
  // `path` is that tree's top, which need not exist.
  UntouchedTree(Tree& tree, std::string path) : tree_(tree), path_(std::move(path)) {}

  Identity user() const override { return tree_.user(); }
  Result<TreeEntry> top() override {
    Result<TreeEntry> found = tree_.top();
    is_absent_ = !found && found.error().code == ENOENT;
    return is_absent_ ? imagine(path_, S_IFDIR | kUnfinishedFolder) : found;
  }
  std::vector<Result<TreeEntries>> list(std::span<const TreeEntry> folders) override {
    if (!is_absent_) return tree_.list(folders);
    return {folders.size(), TreeEntries{}};
  }
  std::vector<Result<TreeEntry>> look_again(std::span<const TreeEntry> entries) override {
    return tree_.look_again(entries);
  }
  Result<Hash> root_of(const TreeEntry& file, uint64_t length) override {
    return tree_.root_of(file, length);
  }
  Status read(const TreeEntry& file, uint64_t from, const ByteSink& sink) override {
    return tree_.read(file, from, sink);
  }
  Result<std::string> target_of(const TreeEntry& link) override { return tree_.target_of(link); }
  Result<Xattrs> xattrs_of(const TreeEntry& entry) override { return tree_.xattrs_of(entry); }
  bool keeps_lists(const TreeEntry& entry) override { return tree_.keeps_lists(entry); }

  Result<TreeEntry> create(const TreeEntry& folder, std::string_view name, uint32_t mode,
                           std::string_view) override {
    return imagine(folder.path_of(name), mode, folder.device);
  }
  Status link(const TreeEntry&, std::string_view, const TreeEntry&) override { return {}; }
  Status remove(const TreeEntry&, const TreeEntry&) override { return {}; }
  Status rename(const TreeEntry&, const TreeEntry&, const TreeEntry&) override { return {}; }
  Status write(const TreeEntry&, uint64_t, std::string_view) override { return {}; }
  Status resize(const TreeEntry&, uint64_t) override { return {}; }
  Status insist_on_rights(const TreeEntry&) override { return {}; }
  Status set_xattrs(const TreeEntry&, const Xattrs&) override { return {}; }
  Status set_list(const TreeEntry&, ListKind, std::string_view) override { return {}; }
  Status set_attributes(const TreeEntry&, const Inode&) override { return {}; }
  Status barrier() override { return {}; }
  Status save() override { return {}; }

 private:
  TreeEntry imagine(std::string path, uint32_t mode, dev_t device = 0) const {
    return {std::move(path), {.mode = mode, .uid = user_.uid, .gid = user_.gid}, device};
  }

  Tree& tree_;
  const std::string path_;
  const Identity user_ = tree_.user();
  bool is_absent_ = false;
};

}  // namespace ahead::tools
