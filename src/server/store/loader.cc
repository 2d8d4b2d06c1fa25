#include "server/store/loader.h"

#include <algorithm>
#include <asio/post.hpp>

#include "base/clock.h"
#include "base/program.h"

namespace ahead::server {

std::shared_ptr<const Loader::Load> Loader::start(std::vector<std::string> keys, bool idle) {
  // Less than this is not worth waking a thread for.
  constexpr double kSecondsPerPart = 400e-6;

  const size_t count = keys.size();
  const auto load = std::make_shared<Load>();
  load->keys = std::move(keys);
  load->values.resize(count);
  const size_t parts = std::clamp<size_t>(count * seconds_per_key_ / kSecondsPerPart, 1,
                                          std::min(count, kThreads / 2));
  if (idle && parts == 1) {
    read(*load, 0, count);
    return load;
  }
  load->parts_left = parts;
  hand_on(load, 0, parts);
  return load;
}

// Each thread wakes the next ones, so that the owner wakes only the first.
void Loader::hand_on(const std::shared_ptr<Load>& load, size_t part, size_t parts) {
  if (part >= parts) return;
  asio::post(threads_, [=, this] {
    thread_local const bool set_up [[maybe_unused]] = (run_in_background("loader"), true);
    hand_on(load, 2 * part + 1, parts);
    hand_on(load, 2 * part + 2, parts);
    const size_t count = load->keys.size();
    read(*load, count * part / parts, count * (part + 1) / parts);
    if (--load->parts_left == 0) on_done_();
  });
}

void Loader::read(Load& load, size_t start, size_t end) {
  const Clock::time_point began = Clock::now();
  std::ranges::move(state_.read_many(std::span(load.keys).subspan(start, end - start)),
                    &load.values[start]);
  const std::chrono::duration<double> took = Clock::now() - began;
  seconds_per_key_ += (took.count() / (end - start) - seconds_per_key_) / 16;
}

}  // namespace ahead::server
