#include "tools/transfer/merged_xattrs.h"

#include <algorithm>

namespace ahead::tools {

Xattrs those_in(const Xattrs& wanted, Xattrs old) {
  std::erase_if(old, [&](const Xattr& one) {
    return std::ranges::count(wanted, one.name, &Xattr::name) == 0;
  });
  return old;
}

std::pair<Xattrs, bool> lay_over(const Xattrs& wanted, Xattrs old) {
  bool replaces = false;
  for (const Xattr& one : wanted) {
    const auto found = std::ranges::find(old, one.name, &Xattr::name);
    if (found == old.end()) {
      old.push_back(one);
    } else {
      replaces |= std::exchange(found->value, one.value) != one.value;
    }
  }
  return {std::move(old), replaces};
}

}  // namespace ahead::tools
