#pragma once

#include <deque>

#include "tools/lab/load/simulated_client.h"

namespace ahead::tools::lab {

// A client whose batches are shaped like a build's, and which checks every verdict.
class Builder final : public SimulatedClient {
 public:
  // Half its guesses are about `other`, as if its tools were there, and one batch in twenty writes
  // there, as to a shared cache. That may be its home too.
  Builder(WorkerContext& context, Dialer dialer, const Sources& home, const Sources& other)
      : SimulatedClient(context, std::move(dialer), home), other_(other) {}

  // One more batch is due. Like a job at its cap, it waits while too many are unconfirmed.
  void offer(Clock::time_point due);
  // Reads a source, as after a miss in a cache; or the header; or the last file that it saved.
  void fetch(Clock::time_point due);
  // Once all is confirmed: reads back what it wrote, and counts itself finished.
  void verify();
  uint64_t batches_confirmed() const { return confirmed_; }

 private:
  struct Look {
    Sources::File file;
    enum class Kind : uint8_t { absent, present, content, stale } kind{};
  };
  struct Output {
    Ino ino{};
    std::string bytes;
  };
  struct Work {
    Clock::time_point due;
    std::vector<Look> looks;
    std::vector<Output> outputs;
    bool writes_other = false;
    bool retried = false;
  };

  void prepare() override;
  void fetch_file(Ino folder, std::string name, Clock::time_point due,
                  std::function<bool(const Inode&, const std::string& content)> is_right);
  bool spans() const { return &other_ != &home_; }
  const Sources& either() { return context_.random() % 2 ? home_ : other_; }
  void start_due();
  void send(const std::shared_ptr<Work>& work);
  void check_failure(Work& work, const Judgement& judgement);
  void check_pass(Work& work, const Judgement& judgement);

  const Sources& other_;
  Ino folder_{};
  std::deque<Clock::time_point> due_;
  size_t open_ = 0;
  uint64_t confirmed_ = 0;
  uint64_t files_ = 0;
  Output latest_;
  Output sample_;  // one of those confirmed, at random
};

// Rewrites, once a second, the header that every client watches.
class HeaderWriter final : public SimulatedClient {
 public:
  using SimulatedClient::SimulatedClient;

  void rewrite();

 private:
  void prepare() override { context_.statistics.ready++; }
};

// Writes one long file as fast as it can.
class Streamer final : public SimulatedClient {
 public:
  using SimulatedClient::SimulatedClient;

  void start();

 private:
  void prepare() override;
  void write_next();

  Ino file_{};
  uint64_t sent_ = 0;
};

}  // namespace ahead::tools::lab
