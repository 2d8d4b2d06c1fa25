#pragma once

#include <deque>

#include "server/sequencer/sequencer.h"
#include "server/sequencer/thread/scheduler.h"
#include "sim/servers/history.h"
#include "sim/servers/wire.h"

namespace ahead::sim {
using namespace server;

inline const Hash kShareSecret = hash_chunk("the secret of the share");

// Drives a real Sequencer and Scheduler as server/frontend/connection_handler.cc and
// server/sequencer/thread/sequencer_thread.cc do, but without threads.
class Server final : private LogListener {
 public:
  // All but the last are only for a share of several volumes.
  struct Place {
    VolumeId volume{};
    Time orphan_grace = kOrphanGrace;
    // Carries a message to that volume's sequencer, and gives back what comes of it to hear().
    std::function<void(Server&, VolumeId, FromVolume)> send_to_volume;
    bool keeps_dates = false;  // the sequencer is told the time of day, and so can backdate
  };

  Server(Log& log, LogWitness& history) : Server(log, history, Place()) {}
  Server(Log& log, LogWitness& history, Place place);

  void accept(Wire& wire);
  // Loses all but its last flush, and comes back later.
  void crash(Time at_least = 0);
  void restart();
  bool is_running() const { return running_; }
  void hear(VolumeId volume, std::optional<ToVolume> news);
  Epoch epoch() const { return epoch_; }
  VolumeId volume() const { return place_.volume; }
  void pause(Time time) { paused_until_ = now() + time; }

  bool leads() const { return sequencer_.has_value(); }
  const MemoryStore& store() const { return store_; }
  const Counters& counters() const { return counters_; }

 private:
  struct Guest {
    Wire& wire;
    std::shared_ptr<Caller> caller;
    Epoch epoch{};  // in which it said hello
    bool closed = false;
    std::shared_ptr<Asker> asker;  // if it is another volume's sequencer
  };
  struct Load {
    std::vector<std::string> keys;
    std::vector<std::optional<std::string>> values;
  };

  void committed(Position first, std::vector<std::string> entries) override;
  void lead(Epoch epoch, Position last) override;
  void follow(const Guidance&) override;
  void failed(const Error&) override {}

  void receive(Guest& guest, ToServer message);
  void receive(Guest& guest, FromVolume message);
  void pass_on(Guest& guest, std::optional<ToServer> message);
  void reply(Guest& guest, const ToClient& message);
  void wake();
  void load(const std::vector<std::string>& keys);
  void land_some();
  void enqueue(Guest& guest, std::optional<ToServer> message);
  void work();
  void visit(Scheduler::Queue& queue);
  void run_job(Scheduler::Queue& queue, ContentJob& job, bool is_large);
  void keep_ticking();
  bool needs_clock() const;

  Log& log_;
  LogWitness& history_;
  const Place place_;
  bool running_ = true;
  Time paused_until_ = 0;
  MemoryStore store_, flushed_;
  Counters counters_;
  std::deque<Guest> guests_;

  Epoch epoch_{};
  std::optional<Sequencer> sequencer_;
  std::optional<Scheduler> scheduler_;
  std::list<Work> inbox_;
  std::vector<Event> errands_;
  std::vector<Load> loads_;
  const int busy_percent_ = one_of({0, 0, 50, 100});
  const int landing_percent_ = one_of({5, 50, 100});
  const int applying_percent_ = one_of({20, 100});  // how often it hears what the store has
  bool tick_due_ = false;
  bool waking_ = false;
};

}  // namespace ahead::sim
