#pragma once

#include <map>

#include "base/fd.h"
#include "tools/transfer/tree.h"

namespace ahead::tools {

// A folder on local disk, reached by ordinary system calls. Root copies trees that users can change
// meanwhile, so no call is given a whole path: each goes from folder to folder without following a
// symlink, and then acts only on the very inode that was listed.
class LocalTree : public Tree {
 public:
  // `path` is absolute and without symlinks.
  LocalTree(std::string path, bool is_source) : path_(std::move(path)), is_source_(is_source) {}

  Identity user() const override;
  Result<TreeEntry> top() override;
  std::vector<Result<TreeEntries>> list(std::span<const TreeEntry> folders) override;
  std::vector<Result<TreeEntry>> look_again(std::span<const TreeEntry> entries) override;
  Result<Hash> root_of(const TreeEntry& file, uint64_t length) override;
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
  Status set_xattrs(const TreeEntry& entry, const Xattrs& xattrs) override;
  bool keeps_lists(const TreeEntry& entry) override;
  Status set_list(const TreeEntry& entry, ListKind kind, std::string_view list) override;
  Status set_attributes(const TreeEntry& entry, const Inode& like) override;
  Status barrier() override { return save(); }
  Status save() override;

 private:
  // Leaves the folder that holds `path` in `parent_`.
  Status open_parent(const std::string& path);
  Result<Fd> open_path(const std::string& path, int flags);
  Result<Fd> open(const TreeEntry& entry, int flags);
  // The copy gets the owner and mode that were listed, so those must still be the file's.
  Result<Fd> open_to_read(const TreeEntry& entry, int flags);
  Status open_for_writing(const TreeEntry& file);
  Result<TreeEntries> list_one(const TreeEntry& folder);

  std::string path_;
  bool is_source_;
  std::string parent_path_;
  Fd parent_;
  std::pair<dev_t, Ino> writing_id_;
  Fd writing_;
  std::map<dev_t, bool> keeps_lists_;
  // A folder on each, opened before the first write, since syncfs() tells only of later errors.
  std::map<dev_t, Fd> file_systems_;
};

// For what has just been made with the mode of an unfinished entry. A default list, or the umask,
// may have taken some of that from its owner.
Status restore_unfinished_mode(const Result<Fd>& made, const std::string& path);

}  // namespace ahead::tools
