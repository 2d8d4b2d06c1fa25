#pragma once

#include <dirent.h>

#include "client/link/stamping.h"
#include "server/store/lists.h"
#include "sim/servers/memory_store.h"

namespace ahead::sim {

// Whether simulate-servers' batches carry stamps: SIMULATE=stamps, or stale-sums to plant a fault.
inline bool with_stamps(std::string_view kind = {}) {
  const char* const wish = std::getenv("SIMULATE");
  return wish && (kind.empty() ? wish == std::string_view("stamps") || with_stamps("stale-sums")
                               : wish == kind);
}

// A client's cache, which has each directory and each file as one of these stores does. So like a
// real one it mixes old states with new ones.
class SavedFolders final : public client::KnownFolders {
 public:
  SavedFolders(std::vector<const MemoryStore*> stores, const Identity& user)
      : stores_(std::move(stores)), user_(user) {}

  std::optional<Inode> inode(Ino ino) const {
    const std::optional<InodeRow> row = store_of(ino).get(inode_key(ino));
    return row ? std::optional(judged_for(user_, *row)) : std::nullopt;
  }
  Ino find(Ino folder, std::string_view name) const {
    return store_of(folder).get(name_key(folder, name)).value_or(NameRow{}).ino;
  }

  std::optional<Listed> listing(Ino folder) const override {
    const std::optional<Inode> known = inode(folder);
    if (!known || !known->is_folder()) return std::nullopt;
    return Listed{known->content_version, known->size};
  }
  bool has_name(Ino folder, std::string_view name, Ino leads_to) const override {
    return find(folder, name) == leads_to;
  }
  bool for_each_file(Ino folder, const std::function<void(const Inode&)>& visit) const override {
    bool knows_all = true;
    store_of(folder).scan(name_key(folder, ""), {}, [&](auto, std::string_view value) {
      const NameRow name = decode<NameRow>(value).value();
      if (name.type == DT_DIR) return true;
      const std::optional<Inode> file = inode(name.ino);
      if (file) visit(*file);
      return knows_all = file.has_value();
    });
    return knows_all;
  }
  Ino home_of(Ino file) const override {
    const std::optional<InodeRow> row = store_of(file).get(inode_key(file));
    return row && !row->homes.empty() ? row->homes[0].folder : Ino::none;
  }

 private:
  const MemoryStore& store_of(Ino ino) const {
    return *stores_[(static_cast<uint64_t>(ino) + salt_) % stores_.size()];
  }

  const std::vector<const MemoryStore*> stores_;
  const Identity user_;
  const uint64_t salt_ = below(1000);
};

}  // namespace ahead::sim
