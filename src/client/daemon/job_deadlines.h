// Keeps a job that has ended from changing the share afterwards.
//
// A batch in a connection's buffers cannot be recalled, and after an outage it would land on top of
// what a colleague has saved meanwhile. So each batch with a change expires soon after it is sent,
// and is sent again only while its job lives. Neither the job nor the daemon can end, even by
// SIGKILL, until all of them have been judged or have expired: see fuse/program/exit_keeper.h.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/clock.h"
#include "client/daemon/exit_table.h"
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

// The same for the mount's changes, which come with their expiry. On the engine's thread.
class MountDeadlines {
 public:
  // For a change that is about to be sent. Keep the result until its verdict.
  std::shared_ptr<void> add(std::chrono::nanoseconds life);
  bool is_quiet() const { return state_->sender->quiet_at.load() <= Clock::now(); }  // any thread

 private:
  struct State {
    std::shared_ptr<ExitTable::Sender> sender = ExitTable::add_sender();
    std::multiset<Clock::time_point> expired_by = {Clock::time_point()};
  };

  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

// On the engine's thread.
class JobDeadlines {
 public:
  // Returns JobWelcome::exit_ticket.
  uint64_t add(StreamId job, bool is_patient);
  // Whatever is sent for it from then on has expired already.
  void remove(StreamId job);
  // By then all that has been sent for it has been judged or has expired.
  Clock::time_point quiet_at(StreamId job) const { return jobs_.at(job).sender->quiet_at; }
  Clock::time_point all_quiet_at() const;
  bool is_alive(StreamId job) const;
  // Tells which of the mount's streams carry a job's stores or writes. While it lasts, they are as
  // patient as that job.
  using MountStreams = std::function<bool(StreamId)>;
  void add_mount_streams(StreamId job, std::weak_ptr<MountStreams> streams);
  bool is_patient(StreamId stream) const;
  // Its command has ended in good order, so its background processes may outlive `ahead run`.
  void detach(StreamId job);

  // For a batch that is being sent now, behind `queued_bytes` of others. `clock` is its
  // sequencer's. One that is not of a living job keeps the expiry that it has,
  // and stays expired once it is so by our reckoning, even if the sequencer's clock has stood
  // still.
  std::optional<Expiry> expiry_for(const Batch& batch, std::optional<Date> clock, Time round_trip,
                                   size_t queued_bytes);
  // How much of the stream may be on its way. More would need a longer life, for which a job that
  // is killed must wait, and all of it would be sent again if the first came too late.
  size_t window_for(StreamId stream, Time round_trip);
  // Returns whether its batch has come too late, and is to be sent again.
  bool note_verdict(const Verdict& verdict);

 private:
  struct Sending {
    Clock::time_point sent, expired_by;
    size_t queued_bytes = 0;
    Clock::duration round_trip{};
    std::optional<VolumeId> volume;  // unknown for servers that tell no clock
  };
  struct Job {
    std::map<uint64_t, Sending> unjudged;  // by batch
    Clock::duration last_wait{};           // for a verdict, which tells of an overloaded server
    std::shared_ptr<ExitTable::Sender> sender;
    bool is_patient = false;  // see JobHello
    std::vector<std::weak_ptr<MountStreams>> mount_streams;

    void publish() const;
  };

  std::vector<StreamId> removed_;  // they stay among the jobs until they are quiet
  std::map<StreamId, Job> jobs_;
  // A guess at first, which is a link of 20 Mbit/s. A wrong one costs only a second sending.
  Clock::duration time_per_kib_ = std::chrono::microseconds(400);
  bool has_measured_link_ = false;
};

}  // namespace ahead::client
