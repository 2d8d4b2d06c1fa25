#include "sim/servers/consensus.h"

namespace ahead::sim {

void Consensus::elect() {
  Member& chosen = one_of(members_);
  if (!chosen.running()) return;
  if (leader_) {
    const Time ignorance = leader_ != &chosen && percent(50) ? up_to(2 * kSecond) : 0;
    leader_->tell(ignorance, [](LogListener& listener) { listener.follow({}); });
  }
  leader_ = &chosen;
  epoch_ = Epoch{uint64_t(epoch_) + 1};
  trace("epoch ", uint64_t(epoch_), " begins after entry ", entries_.size());
  history_.elected(epoch_);
  count("elections");
  chosen.tell(delay_of(latency_), [epoch = epoch_, last = entries_.size()](LogListener& listener) {
    listener.lead(epoch, last);
  });
}

void Consensus::Member::start(Position applied, LogListener& listener) {
  listener_ = &listener;
  fed_ = applied;
  feed();
}

void Consensus::Member::stop() {
  listener_ = nullptr;
  starts_++;
  if (all_.leader_ == this) all_.leader_ = nullptr;
}

void Consensus::Member::append(Epoch epoch, std::string entry) {
  appends_.send(delay_of(all_.latency_), [this, epoch, entry = std::move(entry)] {
    if (epoch != all_.epoch_) return count("appends lost to an election");
    if (all_.leader_ != this) count("appends that outlived their server");
    all_.entries_.push_back(entry);
    all_.history_.committed(entry);
    for (Member& member : all_.members_) member.feed();
  });
}

void Consensus::Member::confirm(Epoch epoch, std::function<void()> done) {
  confirming_.send(delay_of(all_.latency_ / 4), [this, epoch, done, starts = starts_] {
    if (epoch != all_.epoch_) return count("messages to a deposed sequencer");
    confirmed_.send(delay_of(all_.latency_ / 4), [=, this] {
      if (starts == starts_) done();
    });
  });
}

void Consensus::Member::feed() {
  if (!running() || fed_ == all_.entries_.size()) return;
  const Position from = std::exchange(fed_, all_.entries_.size());
  tell(delay_of(all_.latency_), [this, from, to = fed_](LogListener& listener) {
    listener.committed(from + 1, {all_.entries_.begin() + from, all_.entries_.begin() + to});
  });
}

void Consensus::Member::tell(Time delay, std::function<void(LogListener&)> news) {
  news_.send(delay, [this, news = std::move(news), starts = starts_] {
    if (starts == starts_) news(*listener_);
  });
}

}  // namespace ahead::sim
