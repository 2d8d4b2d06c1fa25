// The data of Verb::set_xattrs: all of one file's extended attributes.
#pragma once

#include <string>
#include <vector>

#include "wire/protocol/codec.h"

namespace ahead::inline wire {

// The other namespaces carry privileges or access lists, which the server would not enforce.
inline constexpr std::string_view kXattrPrefix = "user.";

struct Xattr {
  std::string name;
  std::string value;

  AHEAD_FIELDS(name, value)
};

using Xattrs = std::vector<Xattr>;

inline std::string encode_xattrs(const Xattrs& all) { return all.empty() ? "" : encode(all); }
inline Xattrs decode_xattrs(std::string_view bytes) {
  return decode<Xattrs>(bytes).value_or(Xattrs{});
}

// Without those that Linux's setxattr could not have made: a name that is repeated, too long or in
// another namespace, or that holds a NUL.
Xattrs only_valid(Xattrs all);

// Whether a server should store these bytes. Empty ones mean that there are no attributes.
bool are_valid_xattrs(std::string_view bytes);

}  // namespace ahead::inline wire
