#include "fs/content/block_hashes.h"

namespace ahead::inline fs {

Hash BlockHashes::of(std::string_view bytes) {
  bytes = without_trailing_zeros(bytes);
  const std::lock_guard lock(mutex_);
  const auto [known, added] = known_.try_emplace({bytes.data(), bytes.size()});
  if (added) known->second = hash_chunk(bytes);
  return known->second;
}

}  // namespace ahead::inline fs
