#pragma once

#include <iomanip>
#include <string>

#include "base/log.h"

namespace ahead::inline base {

// For a list with one path on each line, though a name may hold any byte.
inline std::string printable(const std::string& path) {
  std::string text;
  for (const unsigned char byte : path) {
    if (byte >= ' ' && byte != '\\' && byte != 0x7f) {
      text += static_cast<char>(byte);
    } else {
      text += concat("\\", std::oct, std::setfill('0'), std::setw(3), unsigned{byte});
    }
  }
  return text;
}

}  // namespace ahead::inline base
