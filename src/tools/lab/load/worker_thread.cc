#include "tools/lab/load/worker_thread.h"

#include <asio/post.hpp>
#include <future>

namespace ahead::tools::lab {

using namespace std::chrono_literals;

WorkerThread::WorkerThread(const LoadPlan& plan, std::span<const Sources> volumes, Library* library,
                           const Project* project, LoadStatistics& statistics, uint64_t number,
                           const std::vector<std::shared_ptr<Line>>& offices)
    : context_{plan, volumes, statistics, io_} {
  for (const auto& line : offices) offices_.emplace_back(io_, line, plan.round_trip);
  add_builders(number);
  for (uint64_t engineer = number; engineer < plan.engineers; engineer += plan.threads) {
    statistics.started++;
    engineers_.emplace_back(context_, *library, engineer,
                            offices_[engineer % offices_.size()].dialer());
  }
  for (uint64_t build = number; build < plan.builds; build += plan.threads) {
    statistics.started++;
    workstations_.emplace_back(context_, offices_[build % offices_.size()].dialer(),
                               volumes[build % volumes.size()], *project);
  }
  for (const Sources& volume : volumes.first(number == 0 ? volumes.size() : 0)) {
    if (project) {
      header_editors_.emplace_back(context_, offices_.front().dialer(), volume, *project);
    } else {
      header_writers_.emplace_back(context_, offices_.front().dialer(), volume);
    }
  }
  if (number == 0 && plan.stream_bytes > 0)
    streamer_.emplace(context_, offices_.back().dialer(), volumes.front());
  thread_ = std::thread([this] { io_.run(); });
}

void WorkerThread::add_builders(uint64_t next) {
  const LoadPlan& plan = context_.plan;
  const uint64_t at_once = plan.dials_at_once ? UINT32_MAX : 64;
  LoadStatistics& statistics = context_.statistics;
  const std::span<const Sources> volumes = context_.volumes;
  for (; next < plan.clients && statistics.started < statistics.ready + at_once;
       next += plan.threads) {
    const size_t home = next % volumes.size();
    const bool spans = volumes.size() > 1 && context_.random() % 100 < plan.spanning_percent;
    const size_t other =
        spans ? (home + 1 + context_.random() % (volumes.size() - 1)) % volumes.size() : home;
    statistics.started++;
    builders_.emplace_back(context_, offices_[next % offices_.size()].dialer(), volumes[home],
                           volumes[other]);
  }
  if (next >= plan.clients) return;
  timer_.expires_after(5ms);
  timer_.async_wait([this, next](std::error_code) { add_builders(next); });
}

WorkerThread::~WorkerThread() {
  asio::post(io_, [this] {
    for (Builder& builder : builders_) builder.stop();
    for (HeaderWriter& writer : header_writers_) writer.stop();
    for (Engineer& engineer : engineers_) engineer.stop();
    for (Workstation& workstation : workstations_) workstation.stop();
    for (HeaderEditor& editor : header_editors_) editor.stop();
    if (streamer_) streamer_->stop();
    asio::post(io_, [this] { io_.stop(); });
  });
  thread_.join();
}

void WorkerThread::start(Clock::time_point start) {
  asio::post(io_, [this, start] {
    next_batch_ = next_fetch_ = next_header_ = next_command_ = start;
    end_ = start + context_.plan.time;
    if (streamer_) streamer_->start();
    for (Workstation& workstation : workstations_) workstation.start(start);
    offer_due();
  });
}

void WorkerThread::offer_due() {
  const LoadPlan& plan = context_.plan;
  const auto gap = [&](uint64_t operations) {
    const double per_second = 1.0 * plan.rate / operations * builders_.size() / plan.clients;
    return Clock::duration(
        int64_t(1e9 * std::exponential_distribution(per_second)(context_.random)));
  };
  const Clock::time_point now = std::min(Clock::now(), end_);
  for (; plan.clients > 0 && next_batch_ < now; next_batch_ += gap(plan.batch_operations)) {
    builders_[context_.random() % builders_.size()].offer(next_batch_);
  }
  for (; plan.clients > 0 && plan.operations_per_fetch > 0 && next_fetch_ < now;
       next_fetch_ += gap(plan.operations_per_fetch)) {
    builders_[context_.random() % builders_.size()].fetch(next_fetch_);
  }
  for (; next_header_ < now; next_header_ += 1s) {
    std::ranges::for_each(header_writers_, &HeaderWriter::rewrite);
    std::ranges::for_each(header_editors_, &HeaderEditor::edit);
  }
  offer_to_engineers(now);
  if (now == end_) {
    context_.statistics.workers_done++;
    return;
  }
  timer_.expires_after(1ms);
  timer_.async_wait([this](std::error_code) { offer_due(); });
}

// Each gives a command every two seconds, and saves a file every two minutes.
void WorkerThread::offer_to_engineers(Clock::time_point now) {
  constexpr double kCommandsPerSecond = 0.5;
  constexpr uint64_t kCommandsPerEdit = 60;
  if (engineers_.empty()) return;
  std::exponential_distribution gap(kCommandsPerSecond * engineers_.size());
  for (; next_command_ < now;
       next_command_ += Clock::duration(int64_t(1e9 * gap(context_.random)))) {
    Engineer& engineer = engineers_[context_.random() % engineers_.size()];
    const bool edits = context_.random() % kCommandsPerEdit == 0;
    edits ? engineer.edit(next_command_) : engineer.read(next_command_);
  }
}

void WorkerThread::verify() {
  asio::post(io_, [this] {
    for (Builder& builder : builders_) builder.verify();
    for (Workstation& workstation : workstations_) workstation.verify();
  });
}

std::vector<uint64_t> WorkerThread::progress() {
  std::packaged_task task([this] {
    std::vector<uint64_t> counts;
    for (const Builder& builder : builders_) counts.push_back(builder.batches_confirmed());
    for (const Workstation& workstation : workstations_)
      counts.push_back(workstation.batches_confirmed());
    return counts;
  });
  auto counts = task.get_future();
  asio::post(io_, [&task] { task(); });
  return counts.get();
}

}  // namespace ahead::tools::lab
