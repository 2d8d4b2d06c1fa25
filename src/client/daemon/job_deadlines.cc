#include "client/daemon/job_deadlines.h"

#include <algorithm>

namespace ahead::client {
namespace {

// Less would tell nothing of the link's rate.
constexpr size_t kLeastWindow = kMiB;

std::optional<VolumeId> volume_of(const std::optional<Date>& clock) {
  return clock && clock->epoch != 0 ? std::optional(clock->volume) : std::nullopt;
}

}  // namespace

std::shared_ptr<void> MountDeadlines::add(std::chrono::nanoseconds life) {
  const auto place = state_->expired_by.insert(surely_after(life));
  state_->sender->quiet_at = *state_->expired_by.rbegin();
  return {nullptr, [state = state_, place](void*) {
            state->expired_by.erase(place);
            state->sender->quiet_at = *state->expired_by.rbegin();
          }};
}

void JobDeadlines::Job::publish() const {
  Clock::time_point last;
  for (const auto& [id, sending] : unjudged) last = std::max(last, sending.expired_by);
  sender->quiet_at = last;
}

uint64_t JobDeadlines::add(StreamId job, bool is_patient) {
  return (jobs_[job] = {.sender = ExitTable::add_sender(), .is_patient = is_patient})
      .sender->ticket;
}

void JobDeadlines::remove(StreamId job) {
  jobs_.at(job).sender->has_ended = true;
  removed_.push_back(job);
  std::erase_if(removed_, [this](StreamId one) {
    return jobs_.at(one).sender->quiet_at.load() <= Clock::now() && jobs_.erase(one);
  });
}

Clock::time_point JobDeadlines::all_quiet_at() const {
  Clock::time_point last;
  for (const auto& [id, job] : jobs_) last = std::max(last, job.sender->quiet_at.load());
  return last;
}

bool JobDeadlines::is_alive(StreamId job) const {
  const auto found = jobs_.find(job);
  return found != jobs_.end() && !found->second.sender->has_ended;
}

void JobDeadlines::add_mount_streams(StreamId job, std::weak_ptr<MountStreams> streams) {
  if (!is_alive(job)) return;
  auto& all = jobs_.at(job).mount_streams;
  if (all.size() == all.capacity()) {
    std::erase_if(all, [](const auto& one) { return one.expired(); });
    all.reserve(2 * all.size());
  }
  all.push_back(std::move(streams));
}

bool JobDeadlines::is_patient(StreamId stream) const {
  const auto has_it = [stream](const std::weak_ptr<MountStreams>& weak) {
    const auto streams = weak.lock();
    return streams && (*streams)(stream);
  };
  return std::ranges::any_of(jobs_, [&](const auto& entry) {
    const auto& [id, job] = entry;
    return job.is_patient && is_alive(id) &&
           (id == stream || std::ranges::any_of(job.mount_streams, has_it));
  });
}

void JobDeadlines::detach(StreamId job) { jobs_.at(job).sender->is_detached = true; }

std::optional<Expiry> JobDeadlines::expiry_for(const Batch& batch, std::optional<Date> clock,
                                               Time round_trip, size_t queued_bytes) {
  if (!batch.expires) return std::nullopt;
  if (!jobs_.contains(batch.stream)) {
    Expiry own = *batch.expires;
    if (clock && clock->epoch == own.date.epoch && clock->time > own.date.time) own.date = {};
    return own;
  }
  Job& job = jobs_.at(batch.stream);
  if (!job.sender->may_send()) return batch.expires;
  const Clock::duration queueing = time_per_kib_ * static_cast<int64_t>(queued_bytes / kKiB);
  const std::chrono::nanoseconds life =
      first_life(round_trip) + 2 * std::max(queueing, job.last_wait);
  // An earlier copy may still be on its way.
  Sending& sending = job.unjudged[batch.id];
  sending = {Clock::now(), std::max(sending.expired_by, surely_after(life)), queued_bytes,
             std::chrono::nanoseconds(round_trip), volume_of(clock)};
  job.publish();
  if (!job.sender->may_send()) return batch.expires;
  if (!clock) return std::nullopt;
  clock->time += life.count();
  return Expiry{*clock};
}

size_t JobDeadlines::window_for(StreamId stream, Time round_trip) {
  if (!jobs_.contains(stream)) return SIZE_MAX;
  if (!has_measured_link_) return kLeastWindow;
  return std::max<size_t>(kLeastWindow, first_life(round_trip) / 2 / time_per_kib_ * kKiB);
}

bool JobDeadlines::note_verdict(const Verdict& verdict) {
  const auto found = jobs_.find(verdict.stream);
  if (found == jobs_.end()) return false;
  Job& job = found->second;
  if (const auto judged = job.unjudged.extract(verdict.id)) {
    const Sending& sending = judged.mapped();
    // A night without a link must not give the next batch a life of hours.
    job.last_wait = std::min(Clock::now() - sending.sent, 4 * (sending.expired_by - sending.sent));
    const Clock::duration queueing =
        std::max(job.last_wait - sending.round_trip, job.last_wait / 8);
    has_measured_link_ |= sending.queued_bytes >= kLeastWindow;
    if (sending.queued_bytes >= kLeastWindow)
      time_per_kib_ = std::max(queueing / static_cast<int64_t>(sending.queued_bytes / kKiB),
                               Clock::duration(1));
    // It came in time, so any longer wait was for its verdict, as when this daemon is paused.
    if (!verdict.has_expired())
      job.last_wait = std::min(job.last_wait, sending.expired_by - sending.sent);
  }
  // Those behind it in its volume will be skipped. The job may have gone on in another volume.
  if (verdict.outcome != Verdict::Outcome::passed) {
    std::erase_if(job.unjudged, [&](const auto& other) {
      const std::optional<VolumeId>& volume = other.second.volume;
      return other.first > verdict.id && (!volume || volume == volume_of(verdict.clock));
    });
  }
  job.publish();
  return verdict.has_expired() && job.sender->may_send();
}

}  // namespace ahead::client
