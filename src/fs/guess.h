#pragma once

#include <string_view>

#include "fs/inode.h"

namespace ahead::inline fs {

// What an answer relied on. A guess is as narrow as the answer given.
enum class Aspect : uint8_t {
  name,        // which inode, if any, a name in a folder leads to; ".." is a name too
  access,      // mode, owner, access lists, xattrs, and whether the inode has been removed
  content,     // a file's bytes and size, or a folder's names
  attributes,  // all that stat shows, which includes access and content
};

// A guess states a value, so it is right or wrong however the client came by it.
struct Guess {
  Aspect aspect{};
  Ino ino{};              // for a name, its folder
  std::string_view name;  // for Aspect::name only
  uint64_t value = 0;     // the Ino that the name leads to, or the aspect's Version

  bool operator==(const Guess&) const = default;
};

// What an access list grants can change with the user's groups, while the inode stays as it is. So
// a guess about its access or attributes states that as well, in bits that no version reaches.
constexpr Version with_granted(Version version, uint8_t granted) {
  constexpr int kShift = 56;
  return granted == Inode::kUnjudged ? version : version ^ Version { granted } << kShift;
}

// The value of a guess. Not for Aspect::name.
constexpr Version version_of(const Inode& inode, Aspect aspect) {
  if (aspect == Aspect::content) return inode.content_version;
  return with_granted(aspect == Aspect::access ? inode.access_version : inode.version,
                      inode.granted);
}

}  // namespace ahead::inline fs
