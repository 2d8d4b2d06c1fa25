// Who suffers, and who is told, when an open file's writes are lost; and how they outlast the
// daemon.
#include <algorithm>

#include "base/log.h"
#include "client/fuse/inode/open_inode.h"
#include "client/fuse/writeback/untold_losses.h"

namespace ahead::client::mount {

// A write whose lock has been lost takes the stream's later ones with it, and its batch's others.
void OpenInode::drain_if_guarded_otherwise(Lock& lock, const Guards& guards) {
  if (guards == guards_) return;
  drain(lock);
  guards_ = guards;
}

// The client's thread, which has them, may be waiting for the lock.
void OpenInode::refresh_signed_handles(Lock& lock) {
  lock.unlock();
  std::string handles = encode(share_.client().handles_for(ino_));
  lock.lock();
  signed_handles_ = std::move(handles);
}

void OpenInode::spool(Write& write, const Guards& guards) {
  SpoolReceipt* const receipt = std::exchange(write.receipt, nullptr);
  const bool follows_others =
      std::ranges::any_of(sent_, [](const Parcel& one) { return bool(one.spooled); });
  if (!receipt && !follows_others && !unsent_.spooled) return;
  if (!unsent_.spooled) {
    unsent_.spooled = spool_.make_file(ino_);
    if (unsent_.spooled)
      unsent_.spooled->add({.kind = SpoolRecord::Kind::handles}, signed_handles_);
    // Otherwise the verdict on the batch before gives it its base.
    if (Inode saved; unsent_.spooled && !follows_others && share_.cache().find_inode(ino_, saved))
      unsent_.spooled->note_base(saved);
    if (unsent_.spooled && follows_others)
      unsent_.spooled->add({.kind = SpoolRecord::Kind::follows, .time = last_spooled_time_});
  }
  last_spooled_time_ = write.time;
  const bool is_under_lock = !guards.empty() || !lock_owners_.empty();
  const SpoolRecord record{
      .kind = receipt ? SpoolRecord::Kind::write : SpoolRecord::Kind::awaited_write,
      .flags = (write.append ? SpoolRecord::kAppends : 0) |
               (write.may_be_append ? SpoolRecord::kAtEnd : 0) |
               (is_under_lock ? SpoolRecord::kUnderLock : 0),
      .number = ++spooled_writes_,
      .offset = write.offset,
      .time = write.time};
  const bool is_kept =
      unsent_.spooled && unsent_.spooled->add(record, receipt ? std::string_view(write.data) : "");
  if (receipt) *receipt = {unsent_.spooled, record.number, !is_kept};
  write.is_spooled = receipt && is_kept;
}

std::vector<OpenInode::Parcel*> OpenInode::unsaved_parcels() {
  std::vector<Parcel*> parcels;
  for (Parcel& parcel : sent_) parcels.push_back(&parcel);
  parcels.push_back(&unsent_);
  return parcels;
}

void OpenInode::set_aside(const std::vector<Parcel*>& parcels, std::string_view why,
                          bool (*is_lost)(const Write&)) {
  if (spool_.keeps_all()) return;
  SetAside aside = spool_.set_aside(ino_);
  Status added;
  std::set<HandleId> handles;
  for (Parcel* const parcel : parcels) {
    for (Write& write : parcel->writes) {
      if ((is_lost && !is_lost(write)) || !std::exchange(write.is_spooled, false)) continue;
      if (added) added = aside.add(write.append, write.offset, write.data);
      handles.insert(parcel->handles.begin(), parcel->handles.end());
      if (write.is_abandoned) handles.insert(HandleId{});  // whose writer can never be told
    }
  }
  const Result<std::vector<std::string>> paths = added ? aside.finish(why) : added.error();
  if (!paths) {
    log_warning("the next daemon will have to set aside the writes to inode ", uint64_t(ino_), ": ",
                paths.error().message);
    for (Parcel* const parcel : parcels) {
      if (parcel->spooled) parcel->spooled->withhold(true);
    }
  } else if (handles.size() == 1) {
    for (const std::string& path : *paths) copies_.emplace(*handles.begin(), path);
  }
}

void OpenInode::note_told_of_loss(HandleId handle) {
  const Lock lock(mutex_);
  while (const auto copy = copies_.extract(handle)) {
    if (::unlink(copy.mapped().c_str()) == 0)
      log_info("removed ", copy.mapped(), ", since fsync has told its writer of the loss");
  }
}

bool OpenInode::abandon(HandleId handle, uint64_t batches) {
  const Lock lock(mutex_);
  const size_t later = std::min<size_t>(parcels_sent_ - batches, sent_.size());
  const auto first = sent_.begin(), last = sent_.end() - static_cast<ptrdiff_t>(later);
  if (std::any_of(first, last, [](const Parcel& one) { return Clock::now() < one.expired_by; }))
    return false;
  for (auto parcel = first; parcel != last; ++parcel) {
    for (Write& write : parcel->writes) write.is_abandoned |= write.handle == handle;
    parcel->are_times_abandoned |= parcel->handles.contains(handle);
  }
  return true;
}

void OpenInode::lose_stream(Parcel* failed) {
  if (!stream_) return;
  std::vector<Parcel*> lost = unsaved_parcels();
  if (failed) lost.insert(lost.begin(), failed);
  set_aside(lost, "the servers did not answer within `patience`, or a lock was lost");
  note_loss(unsent_);
  share_.client().close_stream(std::exchange(stream_, std::nullopt)->id);
  budget_.refund(ino_, std::exchange(unsent_, {}).bytes);
  call_ = {};
  kept_.end();
  fenced_ = !lock_owners_.empty();
}

void OpenInode::note_loss(const Parcel& parcel) {
  if (parcel.spooled) parcel.spooled->discard();
  for (const auto& barrier : parcel.barriers) barrier->error = loss_error_;
  losers_.insert(parcel.handles.begin(), parcel.handles.end());
  std::set<StreamId> locks = parcel.guards;
  if (stream_ && !lock_owners_.empty()) locks.insert(stream_->id);
  for (const StreamId one : locks) {
    for (const Lineage& writer : parcel.lineages) lost_under_[one].insert(writer);
  }
  if (!parcel.writes.empty() && !loss_note_) loss_note_ = share_.client().note_lossy_file(ino_);
}

void OpenInode::note_place(Place place) {
  const Lock lock(mutex_);
  place_ = std::move(place);
}

bool OpenInode::may_be_within(Ino moved) {
  return mount::may_be_within(share_, ino_, place(), moved);
}

uint64_t OpenInode::losses(bool only_writes) {
  const Lock lock(mutex_);
  return losses_ - (only_writes ? fenced_losses_ : 0);
}

bool OpenInode::has_lost_writes_of(HandleId handle) {
  const Lock lock(mutex_);
  return robbed_.contains(handle) || losers_.contains(handle);
}

bool OpenInode::was_superseded(HandleId handle) {
  const Lock lock(mutex_);
  return robbed_.contains(handle);
}

bool Releaser::leaves_to_others(const Lineage& writer) const {
  const auto nearest = std::ranges::find_if(
      writer, [&](pid_t process) { return own.contains(process) || others.contains(process); });
  return nearest != writer.end() && !own.contains(*nearest);
}

std::optional<Status> OpenInode::report_loss_under(StreamId locks,
                                                   const std::function<Releaser()>& releaser) {
  if (const Lock lock(mutex_); !lost_under_.contains(locks)) return std::nullopt;
  const Releaser asker = releaser();
  const Lock lock(mutex_);
  std::set<Lineage>& writers = lost_under_[locks];
  const size_t own =
      std::erase_if(writers, [&](const Lineage& one) { return !asker.leaves_to_others(one); });
  if (writers.empty()) lost_under_.erase(locks);
  return own > 0 ? Error{loss_error_} : Status();
}

void OpenInode::note_lost_pages(HandleId handle, uint64_t earlier_losses, int error) {
  share_.client().note_lost_pages(ino_, error);
  const Lock lock(mutex_);
  losers_.insert(handle);
  if (losses_ != earlier_losses) return;
  losses_++;
  loss_error_ = error;
}

Status OpenInode::report_loss_since(uint64_t losses, HandleId handle, bool only_writes) {
  const Lock lock(mutex_);
  if (robbed_.contains(handle)) return Error{EIO};
  if (losses == losses_ - (only_writes ? fenced_losses_ : 0) && !losers_.contains(handle))
    return {};
  return Error{loss_error_};
}

}  // namespace ahead::client::mount
