#include "client/daemon/job_deadlines.h"

#include <algorithm>

namespace ahead::client {
namespace {

// Less would tell nothing of the link's rate.
constexpr size_t kLeastWindow = kMiB;

}  // namespace

void JobDeadlines::add(StreamId job) {
  const std::lock_guard lock(mutex_);
  jobs_.try_emplace(job);
}

void JobDeadlines::remove(StreamId job) {
  const std::lock_guard lock(mutex_);
  jobs_.erase(job);
  judged_.notify_all();
}

bool JobDeadlines::has(StreamId job) {
  const std::lock_guard lock(mutex_);
  return jobs_.contains(job);
}

void JobDeadlines::detach(StreamId job) {
  const std::lock_guard lock(mutex_);
  if (const auto found = jobs_.find(job); found != jobs_.end()) found->second.is_detached = true;
}

std::optional<Expiry> JobDeadlines::expiry_for(const Batch& batch, std::optional<Date> clock,
                                               Time round_trip, size_t queued_bytes) {
  const std::lock_guard lock(mutex_);
  const auto found = jobs_.find(batch.stream);
  if (!batch.expires || found == jobs_.end() || found->second.has_ended) return batch.expires;
  Job& job = found->second;
  const Clock::duration queueing = time_per_kib_ * static_cast<int64_t>(queued_bytes / kKiB);
  const std::chrono::nanoseconds life =
      first_life(round_trip) + 2 * std::max(queueing, job.last_wait);
  // An earlier copy may still be on its way.
  Sending& sending = job.unjudged[batch.id];
  sending = {Clock::now(),
             std::max(sending.expired_by, clock ? surely_after(life) : Clock::time_point::max()),
             queued_bytes, std::chrono::nanoseconds(round_trip)};
  if (!clock) return std::nullopt;
  clock->time += life.count();
  return Expiry{*clock};
}

size_t JobDeadlines::window_for(StreamId stream, Time round_trip) {
  const std::lock_guard lock(mutex_);
  if (!jobs_.contains(stream)) return SIZE_MAX;
  return std::max<size_t>(kLeastWindow, first_life(round_trip) / 2 / time_per_kib_ * kKiB);
}

bool JobDeadlines::note_verdict(const Verdict& verdict) {
  const std::lock_guard lock(mutex_);
  const auto found = jobs_.find(verdict.stream);
  if (found == jobs_.end()) return false;
  Job& job = found->second;
  if (const auto judged = job.unjudged.extract(verdict.id)) {
    const Sending& sending = judged.mapped();
    job.last_wait = Clock::now() - sending.sent;
    const Clock::duration queueing =
        std::max(job.last_wait - sending.round_trip, job.last_wait / 8);
    if (sending.queued_bytes >= kLeastWindow)
      time_per_kib_ = std::max(queueing / static_cast<int64_t>(sending.queued_bytes / kKiB),
                               Clock::duration(1));
  }
  // Those behind it will be skipped.
  if (verdict.outcome != Verdict::Outcome::passed)
    job.unjudged.erase(job.unjudged.upper_bound(verdict.id), job.unjudged.end());
  judged_.notify_all();
  return verdict.has_expired() && !job.has_ended;
}

void JobDeadlines::wait_out(StreamId job) {
  std::unique_lock lock(mutex_);
  for (auto found = jobs_.find(job); found != jobs_.end(); found = jobs_.find(job)) {
    if (found->second.is_detached && !found->second.has_ended) return;
    found->second.has_ended = true;
    Clock::time_point last;
    for (const auto& [id, sending] : found->second.unjudged)
      last = std::max(last, sending.expired_by);
    if (last <= Clock::now()) return;
    judged_.wait_until(lock, last);
  }
}

}  // namespace ahead::client
