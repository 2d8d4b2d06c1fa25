#include "wire/protocol/xattrs.h"

#include <set>

namespace ahead::inline wire {

Xattrs only_valid(Xattrs all) {
  std::set<std::string> seen;
  std::erase_if(all, [&](const Xattr& one) {
    const std::string& name = one.name;
    return !name.starts_with(kXattrPrefix) || name == kXattrPrefix || name.size() > kMaxName ||
           name.find('\0') != name.npos || !seen.insert(name).second;
  });
  return all;
}

bool are_valid_xattrs(std::string_view bytes) {
  return encode_xattrs(only_valid(decode_xattrs(bytes))) == bytes;
}

// A list never starts with a count of zero.
std::string encode_xattr_change(const XattrChange& change) { return '\0' + encode(change); }
bool is_xattr_change(std::string_view bytes) { return bytes.starts_with('\0'); }

Result<std::string> apply_xattr_change(std::string_view old, std::string_view bytes) {
  const auto change = is_xattr_change(bytes) ? decode<XattrChange>(bytes.substr(1)) : std::nullopt;
  if (!change) return Error{EINVAL};
  Xattrs all = decode_xattrs(old);
  const bool existed =
      std::erase_if(all, [&](const Xattr& one) { return one.name == change->name; });
  if (existed && change->must_be_new) return Error{EEXIST};
  if (!existed && change->must_exist) return Error{ENODATA};
  if (change->value) all.push_back({change->name, *change->value});
  std::string changed = encode_xattrs(all);
  if (!are_valid_xattrs(changed)) return Error{EINVAL};
  return changed;
}

}  // namespace ahead::inline wire
