#pragma once

#include "client/link/router.h"
#include "tools/lab/load/sources.h"
#include "tools/lab/load/statistics.h"

namespace ahead::tools::lab {

// What the simulated clients of one thread share.
struct WorkerContext {
  const LoadPlan& plan;
  std::span<const Sources> volumes;
  LoadStatistics& statistics;
  asio::io_context& io;
  std::mt19937_64 random{std::random_device{}()};
};

// A simulated client: the real router, links and sessions, with one stream. Its work is up to a
// subclass.
class SimulatedClient {
 public:
  SimulatedClient(WorkerContext& context, Dialer dialer, const Sources& home);
  virtual ~SimulatedClient() = default;

  void stop() { link_.stop({ECANCELED, "finished"}); }

 protected:
  using Judged = std::function<void(const Judgement&)>;

  // Called once it has a lease. It must count itself ready.
  virtual void prepare() = 0;

  // At each Welcome, and with the changes to what that has watched.
  virtual void watch(client::Link& link) { link.watch({home_.includes()}); }
  virtual void hear(const Changes& changes);

  Ino new_ino(const Sources& place) { return new_inos(place, 1); }
  Ino new_inos(const Sources& place, uint64_t count) {
    return in_volume(place.volume(), std::exchange(last_ino_, last_ino_ + count) + 1);
  }
  // Follows the batch before, unless that has failed.
  void submit(Batch batch, Judged judged);
  void submit(StepWriter steps, Judged judged) {
    submit(Batch{.steps = std::move(steps).finish()}, std::move(judged));
  }
  void expect(bool holds, const char* otherwise);

  WorkerContext& context_;
  const Sources& home_;
  client::Router link_;

 private:
  Status welcomed(const Welcome& welcome);

  StreamId stream_{};
  uint64_t last_ino_ = 0;
  uint64_t last_batch_ = 0;
  uint64_t follows_ = 0;
};

}  // namespace ahead::tools::lab
