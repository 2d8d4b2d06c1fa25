#include "store/loader.h"

#include <algorithm>
#include <asio/post.hpp>

#include "base/clock.h"

namespace ahead {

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
  for (size_t part = 0; part < parts; part++) {
    asio::post(threads_, [=, this] {
      thread_local const int named [[maybe_unused]] = pthread_setname_np(pthread_self(), "loader");
      read(*load, count * part / parts, count * (part + 1) / parts);
      if (--load->parts_left == 0) on_done_();
    });
  }
  return load;
}

void Loader::read(Load& load, size_t start, size_t end) {
  const Clock::time_point began = Clock::now();
  std::ranges::move(state_.read_many(std::span(load.keys).subspan(start, end - start)),
                    &load.values[start]);
  const std::chrono::duration<double> took = Clock::now() - began;
  seconds_per_key_ += (took.count() / (end - start) - seconds_per_key_) / 16;
}

}  // namespace ahead
