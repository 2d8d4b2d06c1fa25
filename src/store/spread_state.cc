#include "store/spread_state.h"

#include <algorithm>
#include <asio/post.hpp>
#include <chrono>
#include <latch>

#include "base/clock.h"

namespace ahead {

std::vector<std::optional<std::string>> SpreadState::read_many(
    std::span<const std::string> keys) const {
  // Less than this is not worth waking a thread for.
  constexpr double kSecondsPerPart = 200e-6;

  std::vector<std::optional<std::string>> values(keys.size());
  if (keys.empty()) return values;
  const size_t parts = std::clamp<size_t>(keys.size() * seconds_per_key_ / kSecondsPerPart, 1,
                                          std::min(keys.size(), kThreads + 1));
  // Shared, since a helper may still be inside count_down() when this thread goes on.
  const auto done = std::make_shared<std::latch>(parts);
  const auto read_part = [&, done](size_t part) {
    const size_t start = keys.size() * part / parts, end = keys.size() * (part + 1) / parts;
    std::ranges::move(inner_.read_many(keys.subspan(start, end - start)), &values[start]);
    done->count_down();
    return end - start;
  };
  for (size_t part = 1; part < parts; part++) asio::post(helpers_, std::bind(read_part, part));
  const Clock::time_point start = Clock::now();
  const size_t count = read_part(0);
  const std::chrono::duration<double> took = Clock::now() - start;
  seconds_per_key_ += (took.count() / count - seconds_per_key_) / 16;
  done->wait();
  return values;
}

}  // namespace ahead
