// What clients keep in Verb::set_xattrs, which is opaque to the server.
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

}  // namespace ahead::inline wire
