// The data of Verb::set_xattrs: all of one file's extended attributes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "wire/protocol/codec.h"

namespace ahead::inline wire {

// The other namespaces carry privileges, which the server would not enforce. POSIX access lists are
// kept apart from these: see fs/access_list.h.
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

// The data may instead be this, from a user who may write to the file but not read its attributes.
// It is never a valid list, so an older server refuses it with EINVAL.
struct XattrChange {
  std::string name;
  std::optional<std::string> value;  // none to remove it
  bool must_be_new = false;          // XATTR_CREATE
  bool must_exist = false;           // XATTR_REPLACE

  AHEAD_FIELDS(name, value, must_be_new, must_exist)
};

std::string encode_xattr_change(const XattrChange& change);
bool is_xattr_change(std::string_view bytes);
// The valid list that the encoded change makes of `old`, or setxattr's error.
Result<std::string> apply_xattr_change(std::string_view old, std::string_view change);

}  // namespace ahead::inline wire
