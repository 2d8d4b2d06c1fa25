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

}  // namespace ahead::inline wire
