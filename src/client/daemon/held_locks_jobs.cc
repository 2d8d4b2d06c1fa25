// How jobs' batches and the releases of locks wait for each other.
#include <algorithm>

#include "base/limits.h"
#include "client/daemon/held_locks.h"

namespace ahead::client {

uint64_t HeldLocks::note_jobs_batch(std::vector<StreamId> guards) {
  if (guards.empty()) return 0;
  const std::lock_guard lock(mutex_);
  jobs_batches_[++last_batch_] = std::move(guards);
  return last_batch_;
}

void HeldLocks::note_verdict(uint64_t batch) {
  if (batch == 0) return;
  std::unique_lock lock(mutex_);
  jobs_batches_.erase(batch);
  judged_.notify_all();
  const std::function<void()> wake = std::exchange(wake_, nullptr);
  lock.unlock();
  if (wake) wake();
}

bool HeldLocks::has_unjudged(StreamId guard, uint64_t last_batch) const {
  return std::any_of(
      jobs_batches_.begin(), jobs_batches_.upper_bound(last_batch),
      [&](const auto& batch) { return std::ranges::count(batch.second, guard) > 0; });
}

void HeldLocks::await_jobs_batches(StreamId guard, uint64_t last_batch) {
  std::unique_lock lock(mutex_);
  judged_.wait(
      lock, [&, last = std::min(last_batch, last_batch_)] { return !has_unjudged(guard, last); });
}

bool HeldLocks::must_await_jobs_batches(StreamId guard, uint64_t last_batch) const {
  const std::lock_guard lock(mutex_);
  return has_unjudged(guard, last_batch);
}

void HeldLocks::add_job(pid_t supervisor, StreamId stream) {
  const std::lock_guard lock(mutex_);
  generation_ += jobs_.emplace(stream, supervisor).second;
}

void HeldLocks::note_fenced_job(StreamId stream) {
  const std::lock_guard lock(mutex_);
  const auto job = jobs_.find(stream);
  if (job == jobs_.end() || std::ranges::count(fenced_jobs_, stream, &FencedJob::stream) > 0)
    return;
  fenced_jobs_.push_back({stream, job->second, ++generation_});
  if (fenced_jobs_.size() > kMaxJobsOfUser) fenced_jobs_.pop_front();
}

std::vector<StreamId> HeldLocks::guards_of_jobs_in(const Lineage& lineage, uint64_t generation,
                                                   const std::function<bool()>& is_dying) const {
  const auto is_in = [&](pid_t supervisor) { return std::ranges::count(lineage, supervisor) > 0; };
  std::vector<StreamId> guards;
  std::unique_lock lock(mutex_);
  for (const auto& [stream, supervisor] : jobs_) {
    if (is_in(supervisor)) guards.push_back(stream);
  }
  const bool was_fenced = std::ranges::any_of(fenced_jobs_, [&](const FencedJob& job) {
    return job.generation > generation && is_in(job.supervisor);
  });
  lock.unlock();
  if (was_fenced && is_dying()) guards.push_back(kLost);
  return guards;
}

std::shared_ptr<void> HeldLocks::hold_up_jobs(std::vector<StreamId>& guards) {
  if (guards.empty()) return nullptr;
  const std::lock_guard lock(mutex_);
  std::erase_if(guards, [&](StreamId guard) {
    return !jobs_.contains(guard) && std::ranges::count(ended_jobs_, guard) > 0;
  });
  std::vector<StreamId> jobs = guards;
  std::erase_if(jobs, [&](StreamId guard) { return !jobs_.contains(guard); });
  if (jobs.empty()) return nullptr;
  jobs_batches_[++last_batch_] = std::move(jobs);
  return {this, [batch = last_batch_](HeldLocks* self) { self->note_verdict(batch); }};
}

uint64_t HeldLocks::last_batch() const {
  const std::lock_guard lock(mutex_);
  return last_batch_;
}

bool HeldLocks::may_job_release(StreamId stream, uint64_t last_batch, std::function<void()> wake) {
  const std::lock_guard lock(mutex_);
  if (!has_unjudged(stream, last_batch)) return true;
  wake_ = std::move(wake);
  return false;
}

bool HeldLocks::may_job_send_part(StreamId stream, Ino file, std::function<void()> wake) {
  const std::lock_guard lock(mutex_);
  LongWrite& write = long_writes_.try_emplace({stream, file}, LongWrite{last_batch_}).first->second;
  write.last_part = Clock::now();
  if (!has_unjudged(stream, write.follows) && !std::exchange(write.are_all_taken, true))
    write.follows = last_batch_;
  if (!has_unjudged(stream, write.follows)) return true;
  wake_ = std::move(wake);
  return false;
}

void HeldLocks::end_long_write(StreamId stream, Ino file) {
  const std::lock_guard lock(mutex_);
  long_writes_.erase({stream, file});
}

std::optional<std::shared_ptr<void>> HeldLocks::admit_write(Ino file,
                                                            std::vector<StreamId> guards) {
  std::shared_ptr<void> holding = hold_up_jobs(guards);
  const std::lock_guard lock(mutex_);
  for (const StreamId guard : guards) {
    // After that the servers, too, let other writers go ahead.
    const std::chrono::nanoseconds patience(kLongWritePatienceNanoseconds);
    const auto write = long_writes_.find({guard, file});
    if (write != long_writes_.end() && Clock::now() < write->second.last_part + patience)
      return std::nullopt;
  }
  return holding;
}

bool HeldLocks::end_job(StreamId stream, std::function<void()> wake) {
  constexpr size_t kMostEndedJobs = 256;  // for requests that had just found their guards
  const std::lock_guard lock(mutex_);
  std::erase_if(long_writes_, [&](const auto& write) { return write.first.first == stream; });
  const auto job = jobs_.find(stream);
  if (job == jobs_.end()) return true;
  if (std::exchange(job->second, 0) != 0) generation_++;
  if (has_unjudged(stream, last_batch_)) return wake_ = std::move(wake), false;
  jobs_.erase(job);
  ended_jobs_.push_back(stream);
  if (ended_jobs_.size() > kMostEndedJobs) ended_jobs_.pop_front();
  return true;
}

}  // namespace ahead::client
