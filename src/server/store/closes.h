// Each file's last close, for a watcher who has missed the news. See journal/stored-closes.md.
#pragma once

#include "server/store/schema.h"

namespace ahead::server {

// The close that left the file as it is now, if the row has one.
inline const ClosesRow::Close* last_close_of(const Inode& file, const ClosesRow& row) {
  const auto close =
      std::ranges::find(row.closes, ClosesRow::place_of(file.ino), &ClosesRow::Close::place);
  const bool holds = close != row.closes.end() && close->content == file.content_version;
  return holds && file.links > 0 ? &*close : nullptr;
}

}  // namespace ahead::server
