#pragma once

#include <dirent.h>

#include "client/cache/index.h"
#include "client/link/stamping.h"

namespace ahead::client {

// For the engine's thread, which alone changes the index.
class CachedFolders final : public KnownFolders {
 public:
  explicit CachedFolders(const Index& index) : index_(index), view_(index.view()) {}

  std::optional<Listed> listing(Ino folder) const override {
    const std::optional<Version> version = index_.listed_version(folder);
    if (Inode inode; version && view_.find_inode(folder, inode))
      return Listed{*version, inode.size};
    return std::nullopt;
  }
  bool has_name(Ino folder, std::string_view name, Ino leads_to) const override {
    return view_.find_name(folder, name) == leads_to;
  }
  bool for_each_file(Ino folder, const std::function<void(const Inode&)>& visit) const override {
    bool knows_all = true;
    Inode file;
    index_.for_each_name(folder, [&](const NameFact& name) {
      if (name.type == DT_DIR || !knows_all) return;
      knows_all = view_.find_inode(name.ino, file) && !file.is_folder();
      if (knows_all) visit(file);
    });
    return knows_all;
  }
  Ino home_of(Ino file) const override { return index_.home_of(file); }

 private:
  const Index& index_;
  const CacheView view_;
};

}  // namespace ahead::client
