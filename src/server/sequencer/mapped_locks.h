// A program may lock part of a file first and map it afterwards, as LMDB does, or write beside
// another machine's mapping. So marked locks (Lock::mapped_on) also bear on unmarked requests.
#pragma once

#include <algorithm>

#include "wire/protocol/locks.h"

namespace ahead::server {

inline bool is_on_part(const Lock& lock) {
  return !lock.flock && (lock.offset != 0 || lock.length != 0);
}

inline bool is_marked(const Lock& lock) { return lock.mapped_on != SessionId{}; }

// What to find conflicts with. A stream that has part of the file already may go on, since the
// mapper may be waiting for that part.
inline Lock as_if_mapped(Lock wanted, SessionId session, const std::vector<Lock>& locks) {
  const auto is_own = [&](const Lock& held) { return held.stream == wanted.stream && !held.flock; };
  if (is_on_part(wanted) && std::ranges::none_of(locks, is_own)) wanted.mapped_on = session;
  return wanted;
}

// What to grant. One who joins a mapper on its machine keeps the file there after that one has
// gone.
inline Lock with_neighbours_mark(Lock wanted, SessionId session, const std::vector<Lock>& locks) {
  const auto is_neighbours = [&](const Lock& held) {
    return held.mapped_on == session &&
           (held.stream != wanted.stream || held.owner != wanted.owner);
  };
  if (is_on_part(wanted) && !wanted.exclusive && std::ranges::any_of(locks, is_neighbours))
    wanted.mapped_on = session;
  return wanted;
}

}  // namespace ahead::server
