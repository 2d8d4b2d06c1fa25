// Keeps a job that has ended from changing the share afterwards.
//
// A batch in a connection's buffers cannot be recalled, and after an outage it would land on top of
// what a colleague has saved meanwhile. So each batch with a change expires soon after it is sent,
// and is sent again only while its job lives. `ahead run` cannot end, even by SIGKILL, until all of
// them have been judged or have expired: see client/fuse/job_files.cc.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "base/clock.h"
#include "wire/protocol/batch.h"

namespace ahead::client {

// How long a change has to reach the sequencer at its first try, over an idle link.
inline std::chrono::nanoseconds first_life(Time round_trip) {
  return std::chrono::seconds(2) + 4 * std::chrono::nanoseconds(round_trip);
}

// By our own clock, a sequencer's has then surely gone on by `life`.
inline Clock::time_point surely_after(std::chrono::nanoseconds life) {
  constexpr int kWorstDrift = 100;  // one part in so many
  return Clock::now() + life + life / kWorstDrift;
}

// For any thread.
class JobDeadlines {
 public:
  void add(StreamId job);
  // Whatever is sent for it from then on has expired already.
  void remove(StreamId job);
  bool has(StreamId job);
  // Its command has ended in good order, so its background processes may outlive `ahead run`.
  void detach(StreamId job);

  // For a batch that is being sent now, behind `queued_bytes` of others. `clock` is its
  // sequencer's. One that is not of a living job keeps the expiry that it has.
  std::optional<Expiry> expiry_for(const Batch& batch, std::optional<Date> clock, Time round_trip,
                                   size_t queued_bytes);
  // How much of the stream may be on its way. More would need a longer life, for which a job that
  // is killed must wait, and all of it would be sent again if the first came too late.
  size_t window_for(StreamId stream, Time round_trip);
  // Returns whether its batch has come too late, and is to be sent again.
  bool note_verdict(const Verdict& verdict);
  // Ends the job unless it is detached, and returns once none of its batches can pass any more.
  void wait_out(StreamId job);

 private:
  struct Sending {
    Clock::time_point sent, expired_by;
    size_t queued_bytes = 0;
    Clock::duration round_trip{};
  };
  struct Job {
    std::map<uint64_t, Sending> unjudged;  // by batch
    Clock::duration last_wait{};           // for a verdict, which tells of an overloaded server
    bool is_detached = false;
    bool has_ended = false;
  };

  std::mutex mutex_;
  std::condition_variable judged_;
  std::map<StreamId, Job> jobs_;
  // A guess at first, which is a link of 20 Mbit/s. A wrong one costs only a second sending.
  Clock::duration time_per_kib_ = std::chrono::microseconds(400);
};

}  // namespace ahead::client
