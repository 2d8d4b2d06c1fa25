#include "server/term.h"

namespace ahead {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::nanoseconds kTick = 100ms;
constexpr auto kSlice = 500us;  // of work, before commits are looked at again

}  // namespace

Term::Term(Sequencer::Options options, Store& store, Log& log, Counters& counters,
           Sequencer::Publish publish)
    : epoch_(options.epoch), committed_(options.last) {
  thread_ = std::thread([=, this, &store, &log, &counters] {
    pthread_setname_np(pthread_self(), "sequencer");
    Sequencer sequencer(options, store.latest(), log, counters, publish);
    run(sequencer, log, counters);
    queues_.clear();
  });
}

void Term::submit(std::shared_ptr<Caller> caller, std::optional<ToServer> message,
                  Respond respond) {
  {
    std::lock_guard lock(mutex_);
    if (stopping_) return;
    inbox_.push_back({std::move(caller), std::move(message), std::move(respond)});
  }
  changed_.notify_one();
}

void Term::committed(Position position) {
  {
    std::lock_guard lock(mutex_);
    committed_ = position;
  }
  changed_.notify_one();
}

void Term::stop() {
  std::vector<Work> dropped;
  {
    std::lock_guard lock(mutex_);
    stopping_ = true;
    dropped.swap(inbox_);
  }
  changed_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void Term::run(Sequencer& sequencer, Log& log, Counters& counters) {
  Clock::time_point next_tick = Clock::now();
  const auto can_work = [&] { return !turns_.empty() && !sequencer.congested(); };
  std::vector<Work> arrived;
  for (Position committed = 0;;) {
    {
      std::unique_lock lock(mutex_);
      changed_.wait_until(lock, next_tick, [&] {
        return stopping_ || !inbox_.empty() || committed_ != committed || can_work();
      });
      if (stopping_) return;
      arrived.swap(inbox_);
      committed = committed_;
    }
    const Clock::time_point start = Clock::now();
    sequencer.committed(committed);
    for (Work& work : arrived) {
      std::deque<Work>& queue = queues_[work.caller.get()];
      if (queue.empty()) turns_.push_back(work.caller.get());
      queue.push_back(std::move(work));
    }
    arrived.clear();
    // Ticks that were missed are not made up: a server that was paused takes nobody's locks.
    if (start >= next_tick) {
      sequencer.tick(kTick.count(), !log.has_room());
      next_tick = start + kTick;
    }
    while (can_work()) {
      take_turn(sequencer);
      if (Clock::now() > start + kSlice) break;
    }
    sequencer.seal();
    counters.sequencer_busy_nanoseconds += (Clock::now() - start).count();
  }
}

void Term::take_turn(Sequencer& sequencer) {
  const auto queue = queues_.find(turns_.front());
  turns_.pop_front();
  Work work = std::move(queue->second.front());
  queue->second.pop_front();
  if (queue->second.empty()) {
    queues_.erase(queue);
  } else {
    turns_.push_back(queue->first);
  }
  if (!work.message) return sequencer.disconnect(*work.caller);
  sequencer.handle(work.caller, *work.message, std::move(work.respond));
}

}  // namespace ahead
