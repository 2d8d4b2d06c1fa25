#pragma once

#include "client/link/link.h"
#include "tools/lab/load/sources.h"
#include "tools/lab/load/tally.h"

namespace ahead::tools::lab {

// What the simulated clients of one thread share.
struct Floor {
  const LoadPlan& plan;
  const Sources& sources;
  Tally& tally;
  asio::io_context& io;
  std::mt19937_64 random{std::random_device{}()};
};

// A simulated client: the real link and session, with one stream. Its work is up to a subclass.
class Desk {
 public:
  Desk(Floor& floor, std::vector<std::string> servers);
  virtual ~Desk() = default;

  void stop() { link_.stop({ECANCELED, "finished"}); }

 protected:
  using Judged = std::function<void(const Judgement&)>;

  // Called once it has a lease. It must count itself ready.
  virtual void prepare() = 0;

  Ino new_ino() { return Ino{++last_ino_}; }
  // Follows the batch before, unless that has failed.
  void submit(StepWriter steps, Judged judged);
  void expect(bool holds, const char* otherwise);

  Floor& floor_;
  client::Link link_;

 private:
  Status welcomed();

  StreamId stream_{};
  uint64_t last_ino_ = 0;
  uint64_t last_batch_ = 0;
  uint64_t follows_ = 0;
};

}  // namespace ahead::tools::lab
