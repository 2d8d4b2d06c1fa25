#pragma once

#include <asio/thread_pool.hpp>
#include <atomic>
#include <memory>

#include "server/store/state.h"

namespace ahead::server {

// Reads rows on threads of its own, so that its owner need not wait and the disk works on many.
class Loader {
 public:
  struct Load {
    bool done() const { return parts_left == 0; }

    std::vector<std::string> keys;
    std::vector<std::optional<std::string>> values;  // once it is done
    std::atomic<size_t> parts_left = 0;
  };

  // `on_done` is called on one of those threads whenever a load has finished there.
  Loader(const State& state, std::function<void()> on_done)
      : state_(state), on_done_(std::move(on_done)) {}

  // For one key or more. A caller who is `idle` reads a few rows itself, which is quicker than
  // waking a thread.
  std::shared_ptr<const Load> start(std::vector<std::string> keys, bool idle);

 private:
  static constexpr size_t kThreads = 32;

  void hand_on(const std::shared_ptr<Load>& load, size_t part, size_t parts);
  void read(Load& load, size_t start, size_t end);

  const State& state_;
  const std::function<void()> on_done_;
  std::atomic<double> seconds_per_key_ = 5e-6;  // lately
  asio::thread_pool threads_{kThreads};
};

}  // namespace ahead::server
