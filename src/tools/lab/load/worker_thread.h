#pragma once

#include <thread>

#include "tools/lab/load/builder.h"
#include "tools/lab/load/builds/workstation.h"
#include "tools/lab/load/engineer.h"
#include "tools/lab/load/office.h"

namespace ahead::tools::lab {

// One thread's share of the simulated clients, with their emulated links.
class WorkerThread {
 public:
  // The first worker also has the headers' writers, and the streamer if there is one.
  WorkerThread(const LoadPlan& plan, std::span<const Sources> volumes, Library* library,
               const Project* project, LoadStatistics& statistics, uint64_t number,
               const std::vector<std::shared_ptr<Line>>& offices);
  ~WorkerThread();

  // Open loop: batches fall due at random moments, however the servers are doing.
  void start(Clock::time_point start);
  void verify();
  // How many batches each of its builders has had confirmed.
  std::vector<uint64_t> progress();

 private:
  void add_builders(uint64_t next);
  void offer_due();
  void offer_to_engineers(Clock::time_point now);

  asio::io_context io_{1};
  WorkerContext context_;
  std::deque<Office> offices_;
  std::deque<Builder> builders_;
  std::deque<Engineer> engineers_;
  std::deque<HeaderWriter> header_writers_;
  std::deque<Workstation> workstations_;
  std::deque<HeaderEditor> header_editors_;
  std::optional<Streamer> streamer_;
  asio::steady_timer timer_{io_};
  Clock::time_point next_batch_, next_fetch_, next_header_, next_command_, end_;
  std::thread thread_;
};

}  // namespace ahead::tools::lab
