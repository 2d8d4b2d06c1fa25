#include "server/frontend/reading/disk_space.h"

#include <map>
#include <mutex>

#include "base/clock.h"
#include "wire/protocol/space.h"

namespace ahead::server {

Space disk_space_for_users(const Store& store) {
  struct Shown {
    uint64_t free_bytes = 0;
    Clock::time_point until;
  };
  static auto& mutex = *new std::mutex;  // a reader's thread may outlive main()
  static auto& by_folder = *new std::map<std::string, Shown>;

  Space space = store.space();
  space.free_bytes = store.room_for_users();
  const std::lock_guard lock(mutex);
  Shown& shown = by_folder[store.folder()];
  const auto [less, more] = std::minmax(shown.free_bytes, space.free_bytes);
  if (Clock::now() >= shown.until || more - less > less / 16 ||
      !figure_of(space).is_worth_guessing())
    shown = {space.free_bytes, Clock::now() + std::chrono::minutes(1)};
  space.free_bytes = shown.free_bytes;
  return space;
}

}  // namespace ahead::server
