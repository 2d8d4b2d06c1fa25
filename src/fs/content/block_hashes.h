#pragma once

#include <map>
#include <mutex>

#include "fs/content/chunk.h"

namespace ahead::inline fs {

// Hashes each run of bytes once. It knows them by their address, so they must stay where and as
// they are for as long as it is used. Safe on any thread.
class BlockHashes {
 public:
  Hash of(std::string_view bytes);

 private:
  std::mutex mutex_;
  std::map<std::pair<const char*, size_t>, Hash> known_;
};

}  // namespace ahead::inline fs
