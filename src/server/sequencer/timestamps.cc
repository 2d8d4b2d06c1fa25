#include "server/sequencer/timestamps.h"

#include <algorithm>
#include <span>

namespace ahead::server {
namespace {

// Clients correct their clocks by the servers', so only a broken or hostile one is further ahead.
constexpr Time kFutureTolerance = 100 * kMillisecond;
// A program that waits for the server takes about this long from its last write to a rename.
constexpr Time kOrdinaryDelay = 250 * kMillisecond;
constexpr Time kDelayedWriteLifetime = 60 * kSecond, kFloorLifetime = 86'400 * kSecond;

}  // namespace

void Timestamps::set_clock(Clock::time_point steady, Time time_of_day) {
  now_ = time_of_day;
  steady_ = std::chrono::nanoseconds(steady.time_since_epoch()).count();
  if (!reads_) reads_.emplace(kReadTimeBuckets, steady_);
}

void Timestamps::note_reported_read(Ino ino, std::string_view name, Time time_of_day) {
  if (!reads_) return;
  const Time at = to_steady(std::clamp<Time>(time_of_day, 0, now_));
  reads_->note(ReadTimes::fact_of(ino, name), StreamId{}, at);
  reads_->flush();
}

void Timestamps::expire() {
  if (steady_ < next_expiry_) return;
  next_expiry_ = steady_ + kDelayedWriteLifetime / 4;
  absl::erase_if(floors_, [&](const auto& item) { return item.second < now_ - kFloorLifetime; });
  absl::erase_if(delayed_writes_, [&](const auto& item) {
    return item.second.saved < now_ - kDelayedWriteLifetime;
  });
}

BatchStamper::BatchStamper(Timestamps& timestamps, StreamId stream)
    : all_(timestamps), stream_(stream) {
  const auto floor = all_.floors_.find(stream);
  // One in the future is from before the server's clock was set back.
  if (floor != all_.floors_.end() && floor->second <= all_.now_ + kFutureTolerance)
    floor_ = floor->second;
}

BatchStamper::~BatchStamper() {
  if (all_.reads_) all_.reads_->flush();
}

// Every path passes through folders, and every shell asks for the attributes of its own. Nothing is
// built from those, so of a folder only a listing counts.
void BatchStamper::note_read(const Guess& guess, const Inode& inode) {
  if (!all_.reads_ || guess.aspect == Aspect::access) return;
  if (guess.aspect == Aspect::attributes && inode.is_folder()) return;
  all_.reads_->note(ReadTimes::fact_of(guess.ino, guess.name), stream_, all_.steady_);
}

bool BatchStamper::was_read_since(Time time, Ino ino, std::string_view name) const {
  const Time at = all_.to_steady(std::clamp<Time>(time, 0, all_.now_));
  return all_.reads_->last_read(ReadTimes::fact_of(ino, name), stream_) > at;
}

bool BatchStamper::publishes_late(const Mutation& mutation) const {
  if (mutation.verb == Verb::link)
    return was_read_since(mutation.time, mutation.folder, mutation.name);
  return mutation.verb == Verb::rename &&
         was_read_since(mutation.time, mutation.to_folder, mutation.to_name);
}

// Editors and `sed -i` write a new file and rename it over the source. Nobody has read the new
// file, so only the rename is late, and yet it is the time of the write that `make` will look at.
// So a late rename or link takes its whole batch with it.
void BatchStamper::look_ahead(const StepReader& rest) {
  if (!all_.reads_ || std::exchange(looked_ahead_, true)) return;
  for (StepReader reader = rest; const Step* step = reader.next();) {
    const auto* mutation = std::get_if<Mutation>(step);
    if (!mutation || !publishes_late(*mutation)) continue;
    floor_ = std::max(floor_.value_or(0), all_.now_);
    return;
  }
}

bool BatchStamper::is_late(const Mutation& mutation, const Plan& plan) const {
  const Time time = mutation.time;
  if (plan.sets_name && was_read_since(time, mutation.folder, mutation.name)) return true;
  if (plan.sets_to_name && was_read_since(time, mutation.to_folder, mutation.to_name)) return true;
  return std::ranges::any_of(std::span(plan.touches, plan.touch_count), [&](const Touch& touch) {
    return touch.role != Touch::Role::created && was_read_since(time, touch.ino);
  });
}

Mutation BatchStamper::stamp(const Mutation& mutation, const Plan& plan) {
  Mutation stamped = mutation;
  proposed_ = mutation.time;
  if (!all_.reads_) return stamped;
  publishes_late_ = publishes_late(mutation);
  const Time earliest = floor_ ? *floor_ + 1 : INT64_MIN;
  stamped.time = std::max(mutation.time, earliest);
  if (mutation.time > all_.now_ + kFutureTolerance || is_late(stamped, plan))
    stamped.time = std::max(all_.now_, earliest);
  floor_ = stamped.time == mutation.time ? std::nullopt : std::optional(stamped.time);
  return stamped;
}

void BatchStamper::edit(Inode& inode, const Touch& touch, const Mutation& stamped) {
  if (!all_.reads_) return fs::edit(inode, touch, stamped);
  // A change time only rises, so one that a wrong clock once left would stay in the future.
  const bool was_in_future = inode.ctime > all_.now_ + 2 * kFutureTolerance;
  if (was_in_future) inode.ctime = 0;
  fs::edit(inode, touch, stamped);
  inode.version += was_in_future || stamped.time != proposed_;

  auto& delayed = all_.delayed_writes_;
  if (inode.is_file() && inode.mtime == inode.ctime && stamped.time < all_.now_ - kOrdinaryDelay) {
    if (delayed.size() < kMaxDelayedWrites) delayed[inode.ino] = {stream_, inode.mtime, all_.now_};
  } else if (publishes_late_ && touch.role == Touch::Role::named && touch.links >= 0) {
    // The case of look_ahead(), but the write and the rename have waited in the same queue in two
    // batches, and the first has been saved. All that can be done is to touch the file.
    const auto write = delayed.find(inode.ino);
    if (write != delayed.end() && write->second.stream == stream_ &&
        write->second.mtime == inode.mtime && proposed_ < write->second.saved)
      inode.mtime = inode.ctime;
  }
}

void BatchStamper::commit() {
  if (floor_) {
    all_.floors_[stream_] = *floor_;
  } else {
    all_.floors_.erase(stream_);
  }
}

}  // namespace ahead::server
