// Gives a batch the stamps that spare the servers most of its guesses: see
// wire/protocol/folder_stamps.h.
#pragma once

#include <functional>

#include "wire/protocol/batch.h"

namespace ahead::client {

// What a client knows of the saved state. It may be stale, but does not change during one call of
// stamps_for().
class KnownFolders {
 public:
  struct Listed {
    Version version = 0;  // the content_version at which the directory had exactly its known names
    uint64_t names = 0;
  };

  virtual ~KnownFolders() = default;

  // Empty unless all its names are known.
  virtual std::optional<Listed> listing(Ino folder) const = 0;
  // These two are asked only about such a directory.
  virtual bool has_name(Ino folder, std::string_view name, Ino leads_to) const = 0;
  // Visits the inode of each name that is no directory's. False if one is not known.
  virtual bool for_each_file(Ino folder, const std::function<void(const Inode&)>& visit) const = 0;
  // Only a hint.
  virtual Ino home_of(Ino file) const = 0;
};

std::optional<FolderStamps> stamps_for(const Batch& batch, const KnownFolders& known);

}  // namespace ahead::client
