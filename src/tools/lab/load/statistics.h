#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <string>

#include "fs/volume.h"
#include "tools/lab/link.h"

namespace ahead::tools::lab {

// Times, to within 2%.
class Latencies {
 public:
  void add(Clock::duration time, uint64_t count = 1);
  uint64_t count() const { return count_; }
  // In milliseconds, rounded up.
  double percentile(double percent) const;

 private:
  std::array<uint64_t, 1000> buckets_{};
  uint64_t count_ = 0;
};

// What the clients have seen. Safe on any thread.
class LoadStatistics {
 public:
  struct Period {
    Latencies all;     // of operations, from when they were due until they were confirmed
    Latencies direct;  // those not behind a wrong guess
    Latencies header;  // of rewriting the header that every client watches
    Latencies fetch;
    Latencies command, own_edit, shared_edit;  // of engineers
    Latencies full_build, other_build;
    uint64_t leased_commands = 0;
    Clock::duration longest_stall{};  // in which nobody had anything confirmed
  };

  void confirm(uint64_t operations, Clock::time_point due, bool retried);
  // Of a client that uses no other volume.
  void note_wait(VolumeId volume, Clock::duration time) {
    if (time > longest_waits[uint32_t(volume)].load()) longest_waits[uint32_t(volume)] = time;
  }
  void note_header(Clock::duration time);
  void note_fetch(Clock::duration time);
  void note_command(Clock::duration time, bool was_leased);
  void note_edit(Clock::duration time, bool is_shared);
  void note_build(bool is_full, Clock::duration time);
  void note_mistake(const std::string& what);

  Period take_period();
  Period total();
  std::string first_mistake();

  std::atomic<uint64_t> started = 0, ready = 0, offered = 0, confirmed = 0, files_made = 0;
  std::atomic<uint64_t> fetches_asked = 0, fetches_answered = 0;
  std::array<std::atomic<Clock::duration>, kMaxVolumes> longest_waits{};
  std::atomic<uint64_t> batches_sent = 0, late_batches = 0;  // of builds
  std::atomic<uint64_t> workers_done = 0, finished = 0;
  std::atomic<uint64_t> wrong_guesses = 0, header_changes_heard = 0, streamed_bytes = 0;

 private:
  std::mutex mutex_;
  Period period_, total_;
  Clock::time_point last_confirmed_;
  std::string first_mistake_;
};

}  // namespace ahead::tools::lab
