#include "tools/transfer/staging.h"

#include <random>

#include "base/log.h"
#include "fs/content/chunk.h"

namespace ahead::tools {

constexpr size_t kNameDigits = 10, kVersionDigits = 12;

std::string stem_for_name(const TreeEntry& source) {
  return concat(kStagingPrefix, to_hex(hash_chunk(source.name())).substr(0, kNameDigits));
}

std::string stem_for_version(const TreeEntry& source) {
  const Inode& inode = source.inode;
  const std::string version =
      concat(uint64_t(inode.ino), " ", inode.size, " ", inode.mtime, " ", inode.ctime);
  return stem_for_name(source) + to_hex(hash_chunk(version)).substr(0, kVersionDigits);
}

std::string new_staging_name(const TreeEntry& source) {
  std::random_device random;
  const std::string digits = to_hex(hash_chunk(concat(random(), " ", random())));
  return stem_for_version(source) + digits.substr(0, kStagingDigits - kNameDigits - kVersionDigits);
}

std::string staging_name_of_folder(const TreeEntry& source) {
  return stem_for_name(source) + std::string(kStagingDigits - kNameDigits, '0');
}

std::string_view name_stem_of(std::string_view staging_name) {
  return staging_name.substr(0, kStagingPrefix.size() + kNameDigits);
}

}  // namespace ahead::tools
