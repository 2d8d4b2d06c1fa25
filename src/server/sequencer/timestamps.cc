#include "server/sequencer/timestamps.h"

#include <algorithm>
#include <span>

namespace ahead::server {
namespace {

// Clients correct their clocks by the servers', so only a broken or hostile one is further ahead.
constexpr Time kFutureTolerance = 100 * kMillisecond;
// A program that waits for the server takes about this long from its last write to a rename.
constexpr Time kOrdinaryDelay = 250 * kMillisecond;
constexpr size_t kMostAuthors = 1024, kMostNamesSearched = 256;
constexpr Time kDelayedWriteLifetime = 60 * kSecond, kFloorLifetime = 86'400 * kSecond;

}  // namespace

bool Timestamps::Floor::comes_before(const Mutation& mutation) const {
  return !mutation.has(Mutation::kHasAuthor) || mutation.heard >= first_proposed ||
         authors.size() == kMostAuthors || authors.contains(mutation.author);
}

void Timestamps::set_clock(Clock::time_point steady, Time time_of_day) {
  now_ = time_of_day;
  steady_ = std::chrono::nanoseconds(steady.time_since_epoch()).count();
  if (!reads_) reads_.emplace(kReadTimeBuckets, 0);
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
  absl::erase_if(floors_,
                 [&](const auto& item) { return item.second.last_given < now_ - kFloorLifetime; });
  absl::erase_if(delayed_writes_, [&](const auto& item) {
    return item.second.saved < now_ - kDelayedWriteLifetime;
  });
}

BatchStamper::BatchStamper(Timestamps& timestamps, StreamId stream)
    : all_(timestamps), stream_(stream) {
  const auto floor = all_.floors_.find(stream);
  // One in the future is from before the server's clock was set back.
  if (floor != all_.floors_.end() && floor->second.last_given <= all_.now_ + kFutureTolerance)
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
// So the batch's earlier changes to a file that is renamed or linked late count as late too.
void BatchStamper::look_ahead(const Mutation& mutation, const StepReader& rest, View& share) {
  if (!all_.reads_ || std::exchange(looked_ahead_, true)) return;
  std::vector<std::tuple<Ino, std::string_view, Ino>> created;
  const auto look_at = [&](const Mutation& next) {
    if (next.verb == Verb::create) created.emplace_back(next.folder, next.name, next.ino);
    if (!publishes_late(next)) return;
    // It may be a name that the batch has made, so of many the latest are looked at first.
    const size_t searched = std::min(created.size(), kMostNamesSearched);
    const auto made = std::find_if(created.rbegin(), created.rbegin() + searched, [&](auto& one) {
      return std::get<0>(one) == next.folder && std::get<1>(one) == next.name;
    });
    Ino file = next.ino;
    if (next.verb == Verb::rename && made != created.rbegin() + searched) {
      file = std::get<2>(*made);
    } else if (next.verb == Verb::rename) {
      share.find(next.folder, next.name, file);
    }
    published_late_.insert(file);
  };
  look_at(mutation);
  for (StepReader reader = rest; const Step* step = reader.next();) {
    if (const auto* next = std::get_if<Mutation>(step)) look_at(*next);
  }
  published_late_.erase(Ino::none);
}

bool BatchStamper::is_late(const Mutation& mutation, const Plan& plan) const {
  const Time time = mutation.time;
  if (time < all_.now_ && published_late_.contains(mutation.ino)) return true;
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
  const bool is_in_future = mutation.time > all_.now_ + kFutureTolerance;
  if (floor_ && mutation.time > floor_->last_given && !is_in_future) floor_.reset();
  if (floor_ && floor_->comes_before(mutation)) stamped.time = floor_->last_given + 1;
  if (is_in_future || is_late(stamped, plan))
    stamped.time = std::max(all_.now_, floor_ ? floor_->last_given + 1 : 0);
  if (stamped.time == mutation.time) return stamped;
  if (!floor_) floor_ = {.first_proposed = mutation.time};
  floor_->first_proposed = std::min(floor_->first_proposed, mutation.time);
  floor_->last_given = stamped.time;
  if (floor_->authors.size() < kMostAuthors) floor_->authors.insert(mutation.author);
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
    all_.floors_[stream_] = *std::move(floor_);
  } else {
    all_.floors_.erase(stream_);
  }
}

}  // namespace ahead::server
