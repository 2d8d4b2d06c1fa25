#include "server/sequencer/thread/scheduler.h"

namespace ahead::server {
namespace {

constexpr std::chrono::nanoseconds kTimeSlice(kTimeSliceNanoseconds);
constexpr std::chrono::nanoseconds kLongestRest(kLongestRestNanoseconds);

}  // namespace

void Scheduler::Activity::note(const void* party, Clock::time_point now) {
  if (std::exchange(latest_, party) != party) other_until_ = latest_until_;
  latest_until_ = now + std::chrono::nanoseconds(kActiveNanoseconds);
}

bool Scheduler::Activity::has_others(const void* party, Clock::time_point now) const {
  return now < (party == latest_ ? other_until_ : latest_until_);
}

void Scheduler::add(std::list<Work>& arrived, Clock::time_point now) {
  while (!arrived.empty()) {
    const Work& work = arrived.front();
    prefetch(&work, sizeof work);
    std::optional<StreamId> stream;
    if (const Batch* const batch = work.batch();
        batch && stream_queues_ > 0 && queues_.contains({work.caller.get(), batch->stream})) {
      stream = batch->stream;
    }
    const size_t known = queues_.size();
    Queue& queue = queue_for(work.caller, stream);
    if (queues_.size() > known) line_up(queue, work.caller->check.asker != nullptr);
    if (!work.is_ping()) {
      active_callers_.note(work.caller.get(), now);
      active_users_.note(queue.user_, now);
    }
    queue.work.splice(queue.work.end(), arrived, arrived.begin());
  }
}

Scheduler::Queue& Scheduler::queue_for(const std::shared_ptr<Caller>& caller,
                                       std::optional<StreamId> stream) {
  const auto [found, added] = queues_.try_emplace({caller.get(), stream});
  Queue& queue = found->second;
  if (added) {
    queue.caller_ = caller;
    queue.stream_ = stream;
    queue.user_ = &users_[caller->user.uid];
    stream_queues_ += stream.has_value();
  }
  return queue;
}

void Scheduler::line_up(Queue& queue, bool goes_first) {
  ready_++;
  if (goes_first) return express_.push_back(&queue);
  if (queue.user_->line.empty()) line_.push_back(queue.user_);
  queue.user_->line.push_back(&queue);
}

void Scheduler::advance(Clock::time_point now, Position saved, Position committed) {
  now_ = now;
  for (; !resting_.empty() && resting_.begin()->first <= now; resting_.erase(resting_.begin())) {
    line_up(*resting_.begin()->second);
  }
  saved = std::max(saved, committed);
  if (saved == saved_ && committed == committed_) return;
  saved_ = saved;
  committed_ = committed;
  for (; !logged_.empty() && logged_.front().position <= committed; logged_.pop_front()) {
    logged_.front().user->log_bytes -= logged_.front().bytes;
  }
  std::erase_if(waiting_for_log_, [this](Queue* queue) {
    if (waits_for_log(*queue)) return false;
    line_up(*queue);
    return true;
  });
}

Clock::time_point Scheduler::next_due() const {
  return resting_.empty() ? Clock::time_point::max() : resting_.begin()->first;
}

Clock::time_point Scheduler::rest_ends(const Queue& queue) const {
  Clock::time_point end;
  if (active_callers_.has_others(queue.caller_.get(), now_)) end = queue.caller_->rests_until;
  if (active_users_.has_others(queue.user_, now_)) end = std::max(end, queue.user_->rests_until);
  return end;
}

// A user's own connections are spared only his large batches. A compute farm that runs under one
// account has thousands of small ones on their way at all times.
bool Scheduler::waits_for_log(const Queue& queue) const {
  if (queue.caller_->rests_through > saved_) return true;
  if (queue.user_->log_bytes <= kUserLogBytes) return false;
  const Batch* const batch = queue.work.front().batch();
  return active_users_.has_others(queue.user_, now_) ||
         (batch && batch->steps.size() > kUrgentBatchBytes &&
          active_callers_.has_others(queue.caller_.get(), now_));
}

const Scheduler::Queue* Scheduler::stream_to_end(const Queue& queue) const {
  const std::optional<ToServer>& message = queue.work.front().message;
  const EndStream* const end = message ? std::get_if<EndStream>(&*message) : nullptr;
  if (!end) return nullptr;
  const auto found = queues_.find({queue.caller_.get(), end->stream});
  return found == queues_.end() ? nullptr : &found->second;
}

Scheduler::Queue& Scheduler::next_in_line() {
  ready_--;
  if (!express_.empty()) {
    Queue& queue = *express_.front();
    express_.pop_front();
    return queue;
  }
  User& user = *line_.front();
  line_.pop_front();
  Queue& queue = *user.line.front();
  user.line.pop_front();
  if (!user.line.empty()) line_.push_back(&user);
  return queue;
}

Scheduler::Queue* Scheduler::take() {
  while (ready_ > 0) {
    Queue& queue = next_in_line();
    AHEAD_CHECK(!queue.work.empty());
    if (const Clock::time_point end = rest_ends(queue); end > now_) {
      resting_.emplace(end, &queue);
    } else if (waits_for_log(queue)) {
      waiting_for_log_.push_back(&queue);
    } else if (const Queue* const stream = stream_to_end(queue)) {
      followers_[stream].push_back(&queue);
    } else {
      return &queue;
    }
  }
  return nullptr;
}

void Scheduler::give_back(Queue& queue) {
  if (!queue.work.empty()) return line_up(queue);
  AHEAD_CHECK(!queue.running_job_);
  if (queue.stream_) {
    stream_queues_--;
    wake_followers(&queue);
  }
  queues_.erase(QueueKey{queue.caller_.get(), queue.stream_});
}

bool Scheduler::may_go_on(const Queue& queue) const {
  const User& user = *queue.user_;
  const bool has_had_its_slice = user.group == group_ && user.spent_in_group > kTimeSlice &&
                                 active_users_.has_others(&user, now_);
  return !has_had_its_slice && rest_ends(queue) <= now_ && !waits_for_log(queue) &&
         !stream_to_end(queue);
}

void Scheduler::charge(Queue& queue, Clock::time_point began, Clock::time_point now,
                       uint64_t logged_bytes, Position position) {
  now_ = now;
  User& user = *queue.user_;
  const Clock::duration took = now - began;
  const std::atomic_ref busy(queue.caller_->busy_nanoseconds);
  busy.store(busy.load(std::memory_order_relaxed) + took.count(), std::memory_order_relaxed);
  if (std::exchange(user.group, group_) != group_) user.spent_in_group = {};
  user.spent_in_group += took;
  if (took > kTimeSlice) {
    user.rests_until = queue.caller_->rests_until =
        now + std::min<Clock::duration>(took, kLongestRest);
  }

  if (logged_bytes == 0 || position <= committed_) return;
  if (crowded_ && logged_bytes >= kEntryTargetBytes) queue.caller_->rests_through = position;
  user.log_bytes += logged_bytes;
  if (logged_.empty() || logged_.back().position != position || logged_.back().user != &user) {
    logged_.push_back({position, &user});
  }
  logged_.back().bytes += logged_bytes;
}

Scheduler::Queue& Scheduler::split_off_stream(Queue& queue) {
  if (queue.stream_) return queue;
  const StreamId stream = queue.work.front().batch()->stream;
  Queue& own = queue_for(queue.caller_, stream);
  AHEAD_CHECK(own.work.empty());
  for (auto next = queue.work.begin(); next != queue.work.end();) {
    const auto work = next++;
    if (work->batch() && work->batch()->stream == stream) {
      own.work.splice(own.work.end(), queue.work, work);
    }
  }
  give_back(queue);
  return own;
}

void Scheduler::wait_for_own_job(Queue& queue) {
  Queue& own = split_off_stream(queue);
  const bool is_large = own.work.front().job->bytes_to_handle() > kSmallContentJobBytes;
  own.user_->waiting_jobs[is_large].push_back(&own);
  start_jobs(*own.user_, is_large);
}

// A job counts until its results have been taken, since those are what takes memory.
void Scheduler::start_jobs(User& user, bool is_large) {
  const size_t most = is_large ? kLargeContentJobsPerUser : kSmallContentJobsPerUser;
  for (std::deque<Queue*>& waiting = user.waiting_jobs[is_large];
       !waiting.empty() && user.running_jobs[is_large] < most; waiting.pop_front()) {
    Queue& queue = *waiting.front();
    user.running_jobs[is_large]++;
    queue.running_job_ = is_large;
    run_job_(queue, *queue.work.front().job, is_large);
  }
}

void Scheduler::job_done(Queue& queue) { line_up(queue); }

void Scheduler::wait_for(Queue& queue, const void* obstacle) {
  Queue& own = split_off_stream(queue);
  followers_[obstacle].push_back(&own);
}

void Scheduler::release_job(Queue& queue) {
  AHEAD_CHECK(queue.running_job_);
  const bool is_large = *std::exchange(queue.running_job_, std::nullopt);
  queue.user_->running_jobs[is_large]--;
  start_jobs(*queue.user_, is_large);
}

void Scheduler::wake_followers(const void* obstacle, bool goes_first) {
  const auto followers = followers_.extract(obstacle);
  if (followers.empty()) return;
  for (Queue* const queue : followers.mapped()) line_up(*queue, goes_first);
}

}  // namespace ahead::server
