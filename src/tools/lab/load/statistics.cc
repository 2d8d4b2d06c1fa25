#include "tools/lab/load/statistics.h"

#include <algorithm>
#include <cmath>

namespace ahead::tools::lab {
namespace {

constexpr double kLeastMilliseconds = 0.01, kStep = 1.02;

}  // namespace

void Latencies::add(Clock::duration time, uint64_t count) {
  const double milliseconds = std::max(time.count() / 1e6, kLeastMilliseconds);
  const size_t bucket = std::ceil(std::log(milliseconds / kLeastMilliseconds) / std::log(kStep));
  buckets_[std::min(bucket, buckets_.size() - 1)] += count;
  count_ += count;
}

double Latencies::percentile(double percent) const {
  uint64_t below = 0;
  for (size_t bucket = 0; bucket < buckets_.size() && count_ > 0; bucket++) {
    below += buckets_[bucket];
    if (below * 100.0 < count_ * percent) continue;
    return std::ceil(10 * kLeastMilliseconds * std::pow(kStep, bucket)) / 10;
  }
  return 0;
}

void LoadStatistics::confirm(uint64_t operations, Clock::time_point due, bool retried) {
  std::lock_guard lock(mutex_);
  const Clock::time_point now = Clock::now();
  const Clock::duration stall = now - std::max(due, std::exchange(last_confirmed_, now));
  for (Period* period : {&period_, &total_}) {
    period->all.add(now - due, operations);
    if (!retried) period->direct.add(now - due, operations);
    period->longest_stall = std::max(period->longest_stall, stall);
  }
  confirmed += operations;
}

void LoadStatistics::note_header(Clock::duration time) {
  std::lock_guard lock(mutex_);
  for (Period* period : {&period_, &total_}) period->header.add(time);
}

void LoadStatistics::note_fetch(Clock::duration time) {
  std::lock_guard lock(mutex_);
  for (Period* period : {&period_, &total_}) period->fetch.add(time);
  fetches_answered++;
}

void LoadStatistics::note_command(Clock::duration time, bool was_leased) {
  std::lock_guard lock(mutex_);
  for (Period* period : {&period_, &total_}) {
    period->command.add(time);
    period->leased_commands += was_leased;
  }
}

void LoadStatistics::note_edit(Clock::duration time, bool is_shared) {
  std::lock_guard lock(mutex_);
  for (Period* period : {&period_, &total_})
    (is_shared ? period->shared_edit : period->own_edit).add(time);
}

void LoadStatistics::note_build(bool is_full, Clock::duration time) {
  std::lock_guard lock(mutex_);
  for (Period* period : {&period_, &total_})
    (is_full ? period->full_build : period->other_build).add(time);
}

void LoadStatistics::note_mistake(const std::string& what) {
  std::lock_guard lock(mutex_);
  if (first_mistake_.empty()) first_mistake_ = what;
}

LoadStatistics::Period LoadStatistics::take_period() {
  std::lock_guard lock(mutex_);
  return std::exchange(period_, {});
}

LoadStatistics::Period LoadStatistics::total() {
  std::lock_guard lock(mutex_);
  return total_;
}

std::string LoadStatistics::first_mistake() {
  std::lock_guard lock(mutex_);
  return first_mistake_;
}

}  // namespace ahead::tools::lab
