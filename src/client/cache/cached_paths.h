// Paths for a person, from the cache alone.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/cache/index.h"

namespace ahead::client {

// It reads each folder's names once, so the index must not change while it lasts.
class CachedPaths {
 public:
  explicit CachedPaths(const Index& index) : index_(index) {}

  // For an inode whose name the cache may lack.
  void note(Ino ino, Ino folder, std::string name) { noted_[ino] = {folder, std::move(name)}; }
  // From the share's root, whose own is empty. Where the cache lacks a name, it begins with the
  // inode's place in kByInodeFolder.
  std::string of(Ino ino);

 private:
  const Index& index_;
  std::map<Ino, absl::flat_hash_map<Ino, std::string>> names_;  // by folder
  std::map<Ino, std::pair<Ino, std::string>> noted_;
};

}  // namespace ahead::client
