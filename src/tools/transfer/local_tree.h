#pragma once

#include "base/fd.h"
#include "tools/transfer/tree.h"

namespace ahead::tools {

// A folder on local disk, reached by ordinary system calls.
class LocalTree : public Tree {
 public:
  explicit LocalTree(std::string path) : path_(std::move(path)) {}

  Identity user() const override;
  Result<TreeEntry> top() override;
  std::vector<Result<TreeEntries>> list(std::span<const TreeEntry> folders) override;
  Result<Hash> root_of(const TreeEntry& file, uint64_t length) override;
  Status read(const TreeEntry& file, uint64_t from, const ByteSink& sink) override;
  Result<std::string> target_of(const TreeEntry& symlink) override;

  Result<TreeEntry> create(const TreeEntry& folder, std::string_view name, uint32_t mode,
                           std::string_view target) override;
  Status link(const TreeEntry& folder, std::string_view name, const TreeEntry& file) override;
  Status remove(const TreeEntry& folder, const TreeEntry& file) override;
  Status write(const TreeEntry& file, uint64_t offset, std::string_view bytes) override;
  Status resize(const TreeEntry& file, uint64_t size) override;
  Status set_xattrs(const TreeEntry& entry, const Xattrs& xattrs) override;
  Status set_attributes(const TreeEntry& entry, const Inode& like) override;
  Status save() override;

 private:
  Status open_for_writing(const TreeEntry& file);

  std::string path_;
  std::string writing_path_;
  Fd writing_;
};

}  // namespace ahead::tools
