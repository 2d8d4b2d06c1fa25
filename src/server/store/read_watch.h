#pragma once

#include <atomic>
#include <cstdint>

namespace ahead::server {

// Notices a read that does not return, among thousands from the cache that do, for the price of two
// atomic additions each. Reads are counted in two generations. A new one begins only once the older
// has drained, so a read that hangs keeps the older from ever being empty.
class ReadWatch {
 public:
  // Lives for as long as one read takes. On any thread.
  class Read {
   public:
    explicit Read(ReadWatch& watch) : count_(watch.counts_[watch.newer_]) { count_++; }
    Read(const Read&) = delete;
    ~Read() { count_--; }

   private:
    std::atomic<uint32_t>& count_;
  };

  // For one thread, at intervals: whether some read has lasted since before the previous call.
  bool finds_one_stuck() {
    if (counts_[!newer_] > 0) return true;
    newer_ = !newer_;
    return false;
  }

 private:
  std::atomic<bool> newer_ = false;
  alignas(64) std::atomic<uint32_t> counts_[2] = {};
};

}  // namespace ahead::server
