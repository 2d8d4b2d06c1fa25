// Both access lists of a file, as they are stored and sent. fs/access_list.h has the rules.
#pragma once

#include <string>

#include "fs/access_list.h"
#include "wire/protocol/codec.h"

namespace ahead::inline wire {

struct AccessLists {
  bool empty() const { return access.empty() && defaults.empty(); }
  size_t bytes() const { return access.size() + defaults.size(); }
  std::string& operator[](ListKind kind) { return kind == ListKind::access ? access : defaults; }
  const std::string& operator[](ListKind kind) const {
    return kind == ListKind::access ? access : defaults;
  }

  std::string access;  // extended, and in step with the mode
  std::string defaults;

  bool operator==(const AccessLists&) const = default;
  AHEAD_FIELDS(access, defaults)
};

struct ListsOf {
  Ino ino{};
  Version access_version = 0;
  AccessLists lists;

  AHEAD_FIELDS(ino, access_version, lists)
};

}  // namespace ahead::inline wire
