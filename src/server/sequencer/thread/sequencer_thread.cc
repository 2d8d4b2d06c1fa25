#include "server/sequencer/thread/sequencer_thread.h"

#include "server/log/stages.h"

namespace ahead::server {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::nanoseconds kTick = 100ms;
// What is handled together, before commits are looked at again.
constexpr size_t kGroupTurns = 128, kGroupBytes = 256 * kKiB;
// Everybody's entries wait behind a large one, so in a crowd a caller has only one on its way.
constexpr size_t kHeavyBytes = 256 * kKiB, kCrowdTurnsPerTick = 100;
// In an overload the queue is as often before this thread or behind it, so its work counts too.
constexpr auto kHardWorkPerTick = kTick * 3 / 4;
constexpr size_t kGroupsAtOnce = 6;  // all but the first wait for the store meanwhile

// The first steps wait for memory while the turns before this one are handled.
void warm(Sequencer& sequencer, const Work& work, size_t step) {
  constexpr size_t kMostRows = 2048, kMostBytes = 4 * kKiB;  // more would not stay in the cache
  const Batch* const batch = work.batch();
  if (!batch) return;
  if (step == 0) prefetch(work.caller.get(), sizeof(Caller));
  if (step == 1) work.caller->streams.prefetch(batch->stream);
  if (step == 3) prefetch(batch->steps.data(), std::min(batch->steps.size(), kMostBytes));
  if (work.wants.rows.size() <= kMostRows) sequencer.warm(work.wants, step);
}

bool follows(const Batch& next, const Batch* batch) {
  return batch && next.stream == batch->stream && next.after == batch->id;
}

}  // namespace

SequencerThread::SequencerThread(Sequencer::Options options, Store& store, Log& log,
                                 Counters& counters)
    : epoch_(options.epoch), committed_(options.last) {
  thread_ = std::thread([=, this, &store, &log, &counters]() mutable {
    pthread_setname_np(pthread_self(), "sequencer");
    dispatcher_.emplace();
    options.post = [this](Sequencer::Answer&& answer) {
      dispatcher_->parcel().answers.push_back(std::move(answer));
    };
    loader_.emplace(store.latest(), [this] { note_loaded(); });
    Sequencer sequencer(options, store.latest(), log, counters);
    run(sequencer, log, counters);
    loader_.reset();
    groups_.clear();
    queues_.clear();
    dispatcher_.reset();
  });
}

void SequencerThread::submit(Work work) {
  work.submitted = Clock::now();
  std::list<Work> node;
  node.push_back(std::move(work));
  {
    std::lock_guard lock(mutex_);
    if (stopping_) return;
    inbox_.splice(inbox_.end(), node);
  }
  changed_.notify_one();
}

void SequencerThread::saved(Position position) {
  {
    std::lock_guard lock(mutex_);
    saved_ = position;
  }
  changed_.notify_one();
}

void SequencerThread::committed(Position position) {
  {
    std::lock_guard lock(mutex_);
    committed_ = position;
  }
  changed_.notify_one();
}

void SequencerThread::note_loaded() {
  {
    std::lock_guard lock(mutex_);
    loaded_ = true;
  }
  changed_.notify_one();
}

void SequencerThread::stop() {
  std::list<Work> dropped;
  {
    std::lock_guard lock(mutex_);
    stopping_ = true;
    dropped.swap(inbox_);
  }
  changed_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void SequencerThread::run(Sequencer& sequencer, Log& log, Counters& counters) {
  Clock::time_point next_tick = Clock::now();
  sequencer.take_office(next_tick);
  const auto can_take = [&] { return !turns_.empty() && groups_.size() < kGroupsAtOnce; };
  const auto can_handle = [&] {
    return !groups_.empty() && !groups_.front().load && !sequencer.congested();
  };
  std::list<Work> arrived;
  for (Position saved = 0, committed = 0;;) {
    {
      std::unique_lock lock(mutex_);
      changed_.wait_until(lock, std::min(next_tick, sequencer.next_due()), [&] {
        return stopping_ || !inbox_.empty() || saved_ != saved || committed_ != committed ||
               loaded_ || can_take() || can_handle() ||
               (!resting_.empty() && resting_.front().first <= std::max(saved, committed));
      });
      if (stopping_) return;
      arrived.swap(inbox_);
      saved = saved_;
      committed = committed_;
      loaded_ = false;
    }
    const Clock::time_point start = Clock::now();
    sequencer.set_clock(start);
    sequencer.set_time_of_day(wall_time().count());
    sequencer.committed(committed);
    sequencer.saved(saved);
    dispatcher_->dispatch();
    enqueue(arrived);
    // Ticks that were missed are not made up: a server that was paused takes nobody's locks.
    if (start >= next_tick) {
      sequencer.tick(kTick.count(), !log.has_room());
      sequencer.raise_version(log.common_version());
      next_tick = start + kTick;
      gauge_load();
    }
    for (; !resting_.empty() && resting_.front().first <= std::max(saved, committed);
         resting_.pop_front()) {
      line_up(resting_.front().second);
    }
    if (can_take()) take_turns(sequencer);
    land_loaded(sequencer);
    if (can_handle()) handle_first(sequencer);
    sequencer.close_entry();
    dispatcher_->dispatch();
    const Clock::duration worked = Clock::now() - start;
    worked_since_tick_ += worked;
    counters.sequencer_busy_nanoseconds += worked.count();
  }
}

void SequencerThread::enqueue(std::list<Work>& arrived) {
  while (!arrived.empty()) {
    prefetch(&arrived.front(), sizeof(Work));
    prefetch(arrived.front().caller.get(), sizeof(Caller));
    const auto [queue, added] = queues_.try_emplace(arrived.front().caller.get());
    if (added) turns_.push_back(queue->first);
    queue->second.splice(queue->second.end(), arrived, arrived.begin());
  }
}

void SequencerThread::gauge_load() {
  crowded_ = std::exchange(turns_since_tick_, 0) >= kCrowdTurnsPerTick;
  work_per_tick_ += (std::min(std::exchange(worked_since_tick_, {}), kTick) - work_per_tick_) / 8;
}

void SequencerThread::line_up(Caller* caller) {
  const auto queue = queues_.find(caller);
  if (queue->second.empty()) {
    queues_.erase(queue);
  } else {
    turns_.push_back(caller);
  }
}

void SequencerThread::take_turns(Sequencer& sequencer) {
  Group& group = groups_.emplace_back();
  std::vector<const Wants*> batches;
  for (size_t turns = 0, bytes = 0; !turns_.empty() && turns < kGroupTurns && bytes < kGroupBytes;
       turns++) {
    const auto queue = queues_.find(turns_.front());
    turns_.pop_front();
    // Pings and doomed batches cost next to nothing, so they do not use up the caller's turn.
    std::list<Work>& waiting = queue->second;
    auto end = waiting.begin();
    size_t size = 0;
    for (const Batch* doomed = nullptr; end != waiting.end();) {
      const Work& work = *end++;
      const Batch* const batch = work.batch();
      if (work.message && std::holds_alternative<Ping>(*work.message)) continue;
      if (!batch) break;
      if (follows(*batch, doomed) || Sequencer::is_doomed(*work.caller, *batch)) {
        doomed = batch;
        continue;
      }
      batches.push_back(&work.wants);
      size = batch->steps.size();
      turns_since_tick_++;
      break;
    }
    group.work.splice(group.work.end(), waiting, waiting.begin(), end);
    bytes += size;
    if (crowded_ && size >= kHeavyBytes) {
      group.heavy.push_back(queue->first);
    } else {
      line_up(queue->first);
    }
  }
  load(group, sequencer.prepare(batches));
}

void SequencerThread::load(Group& group, std::vector<std::string> keys) {
  const bool idle = groups_.size() == 1 && turns_.empty();
  group.load = keys.empty() ? nullptr : loader_->start(std::move(keys), idle);
}

void SequencerThread::land_loaded(Sequencer& sequencer) {
  for (Group& group : groups_) {
    while (group.load && group.load->done()) {
      load(group, sequencer.land(group.load->keys, group.load->values));
    }
  }
}

void SequencerThread::handle_first(Sequencer& sequencer) {
  std::list<Work>& group = groups_.front().work;
  note_stage(Stage::queue, group.front().submitted);
  sequencer.set_busy(turns_.size() > kGroupTurns ||
                     (crowded_ && work_per_tick_ > kHardWorkPerTick));
  std::vector<Work*> line;
  for (Work& work : group) line.push_back(&work);
  for (size_t head = 0; head < line.size() + StateCache::kWarmingSteps; head++) {
    for (size_t step = 0; step < StateCache::kWarmingSteps; step++) {
      if (head - step < line.size()) warm(sequencer, *line[head - step], step);
    }
    if (head < StateCache::kWarmingSteps) continue;
    Work& work = *line[head - StateCache::kWarmingSteps];
    if (work.message) {
      sequencer.handle(work.caller, *work.message, std::move(work.respond));
    } else {
      sequencer.disconnect(*work.caller);
    }
  }
  std::list<Work>& spent = dispatcher_->parcel().spent;
  spent.splice(spent.end(), group);
  sequencer.close_entry();
  for (Caller* caller : groups_.front().heavy)
    resting_.emplace_back(sequencer.last_closed(), caller);
  groups_.pop_front();
}

}  // namespace ahead::server
