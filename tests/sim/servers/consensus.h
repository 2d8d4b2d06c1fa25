// A replicated log that keeps the promises of server/log/log.h and no others. It is slow and
// uneven, cuts off a sequencer's appends anywhere, and may take seconds to tell one that it has
// been deposed.
#pragma once

#include <deque>

#include "server/log/log.h"
#include "sim/servers/history.h"

namespace ahead::sim {
using namespace server;

class Consensus {
 public:
  explicit Consensus(LogWitness& history) : history_(history) {}

  Log& add_member() { return members_.emplace_back(*this); }
  // Before any member is added.
  void begin_with(const std::string& entry) { history_.committed(entries_.emplace_back(entry)); }
  // Makes some running member the sequencer.
  void elect();
  bool has_leader() const { return leader_ != nullptr; }

 private:
  class Member final : public Log {
   public:
    explicit Member(Consensus& all) : all_(all) {}

    void start(Position applied, LogListener& listener) override;
    void stop() override;
    void append(Epoch epoch, std::string entry) override;
    void confirm(Epoch epoch, std::function<void()> done) override;
    void catch_up(std::function<void(bool)> done) override { done(false); }
    bool has_room() const override { return true; }
    void release(Position) override {}

    bool running() const { return listener_ != nullptr; }
    void feed();
    void tell(Time delay, std::function<void(LogListener&)> news);

   private:
    Consensus& all_;
    LogListener* listener_ = nullptr;
    uint64_t starts_ = 0;
    Position fed_ = 0;
    Channel appends_, news_, confirming_, confirmed_;
  };

  LogWitness& history_;
  const Time latency_ = one_of({kMillisecond / 2, 4 * kMillisecond, 20 * kMillisecond});
  std::deque<Member> members_;
  std::vector<std::string> entries_;
  Epoch epoch_{};
  Member* leader_ = nullptr;
};

}  // namespace ahead::sim
