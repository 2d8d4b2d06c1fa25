#pragma once

#include "client/link/link.h"
#include "tools/lab/load/sources.h"
#include "tools/lab/load/statistics.h"

namespace ahead::tools::lab {

// What the simulated clients of one thread share.
struct WorkerContext {
  const LoadPlan& plan;
  const Sources& sources;
  LoadStatistics& statistics;
  asio::io_context& io;
  std::mt19937_64 random{std::random_device{}()};
};

// A simulated client: the real link and session, with one stream. Its work is up to a subclass.
class SimulatedClient {
 public:
  SimulatedClient(WorkerContext& context, std::vector<std::string> servers);
  virtual ~SimulatedClient() = default;

  void stop() { link_.stop({ECANCELED, "finished"}); }

 protected:
  using Judged = std::function<void(const Judgement&)>;

  // Called once it has a lease. It must count itself ready.
  virtual void prepare() = 0;

  Ino new_ino() { return Ino{++last_ino_}; }
  // Follows the batch before, unless that has failed.
  void submit(StepWriter steps, Judged judged);
  void expect(bool holds, const char* otherwise);

  WorkerContext& context_;
  client::Link link_;

 private:
  Status welcomed();

  StreamId stream_{};
  uint64_t last_ino_ = 0;
  uint64_t last_batch_ = 0;
  uint64_t follows_ = 0;
};

}  // namespace ahead::tools::lab
