#pragma once

#include <asio/thread_pool.hpp>

#include "store/state.h"

namespace ahead {

// Another state, whose read_many() is shared among threads so that the disk works on many at once.
class SpreadState final : public State {
 public:
  explicit SpreadState(const State& inner) : inner_(inner) {}

  std::optional<std::string> read(std::string_view key) const override { return inner_.read(key); }
  std::vector<std::optional<std::string>> read_many(
      std::span<const std::string> keys) const override;
  void scan(std::string_view prefix, std::string_view from, const Visitor& visit) const override {
    inner_.scan(prefix, from, visit);
  }
  bool sound() const override { return inner_.sound(); }
  void report_damage(const Error& error) const override { inner_.report_damage(error); }

 private:
  static constexpr size_t kThreads = 16;

  const State& inner_;
  mutable asio::thread_pool helpers_{kThreads};
  mutable double seconds_per_key_ = 0;  // lately; so only one thread may call read_many()
};

}  // namespace ahead
