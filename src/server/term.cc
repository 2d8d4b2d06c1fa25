#include "server/term.h"

#include "store/spread_state.h"

namespace ahead {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::nanoseconds kTick = 100ms;
// What is handled together, before commits are looked at again.
constexpr size_t kGroupTurns = 128, kGroupBytes = 256 * kKiB;

bool follows(const Batch& next, const Batch* batch) {
  return batch && next.stream == batch->stream && next.after == batch->id;
}

}  // namespace

Term::Term(Sequencer::Options options, Store& store, Log& log, Counters& counters,
           Sequencer::Publish publish)
    : epoch_(options.epoch), committed_(options.last) {
  thread_ = std::thread([=, this, &store, &log, &counters] {
    pthread_setname_np(pthread_self(), "sequencer");
    courier_.emplace(publish);
    const SpreadState state(store.latest());
    Sequencer sequencer(options, state, log, counters, [this](Change change) {
      courier_->parcel().changes.push_back(std::move(change));
    });
    run(sequencer, log, counters);
    queues_.clear();
    courier_.reset();
  });
}

void Term::submit(std::shared_ptr<Caller> caller, std::optional<ToServer> message,
                  Respond respond) {
  std::list<Work> work;
  work.push_back({std::move(caller), std::move(message),
                  [this, respond = std::move(respond)](ToClient answer) mutable {
                    courier_->parcel().answers.emplace_back(std::move(respond), std::move(answer));
                  }});
  {
    std::lock_guard lock(mutex_);
    if (stopping_) return;
    inbox_.splice(inbox_.end(), work);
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
  std::list<Work> dropped;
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
  std::list<Work> arrived;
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
    courier_->dispatch();
    while (!arrived.empty()) {
      const auto [queue, added] = queues_.try_emplace(arrived.front().caller.get());
      if (added) turns_.push_back(queue->first);
      queue->second.splice(queue->second.end(), arrived, arrived.begin());
    }
    // Ticks that were missed are not made up: a server that was paused takes nobody's locks.
    if (start >= next_tick) {
      sequencer.tick(kTick.count(), !log.has_room());
      next_tick = start + kTick;
    }
    if (can_work()) take_turns(sequencer);
    sequencer.seal();
    courier_->dispatch();
    counters.sequencer_busy_nanoseconds += (Clock::now() - start).count();
  }
}

void Term::take_turns(Sequencer& sequencer) {
  std::list<Work> group;
  std::vector<const Batch*> batches;
  for (size_t turns = 0, bytes = 0; !turns_.empty() && turns < kGroupTurns && bytes < kGroupBytes;
       turns++) {
    const auto queue = queues_.find(turns_.front());
    turns_.pop_front();
    // Pings and doomed batches cost next to nothing, so they do not use up the caller's turn.
    std::list<Work>& waiting = queue->second;
    auto end = waiting.begin();
    for (const Batch* doomed = nullptr; end != waiting.end();) {
      const Work& work = *end++;
      const Batch* const batch = work.batch();
      if (work.message && std::holds_alternative<Ping>(*work.message)) continue;
      if (!batch) break;
      if (follows(*batch, doomed) || Sequencer::is_doomed(*work.caller, *batch)) {
        doomed = batch;
        continue;
      }
      batches.push_back(batch);
      bytes += batch->steps.size();
      break;
    }
    group.splice(group.end(), waiting, waiting.begin(), end);
    waiting.empty() ? queues_.erase(queue) : turns_.push_back(queue->first);
  }
  sequencer.prepare(batches);
  for (Work& work : group) {
    if (!work.message) {
      sequencer.disconnect(*work.caller);
      continue;
    }
    sequencer.handle(work.caller, *work.message, std::move(work.respond));
    courier_->parcel().spent.push_back(std::move(*work.message));
  }
}

}  // namespace ahead
