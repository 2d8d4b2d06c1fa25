#include "server/sequencer/stamps/stamp_check.h"

namespace ahead::server {
namespace {

// Another volume's check takes read locks, which need the right to each file.
const FolderStamps* usable_stamps(const Caller& caller, const Batch& batch) {
  return batch.may_use_stamps() && batch.has_stamps() && !caller.check.asker ? &*batch.stamps
                                                                             : nullptr;
}

}  // namespace

StampHolds how_far_holds(StateCache& state, const Identity& user, StreamId stream,
                         const FolderStamp& stamp) {
  const InodeRow* const row = in_snapshot(stamp.folder) ? nullptr : state.find(stamp.folder);
  if (!row || !row->inode.is_folder() || row->inode.content_version != stamp.names ||
      !may_browse(user, *row))
    return StampHolds::not_at_all;
  const FolderSumRow* const sum = stamp.files ? state.find(folder_sum_key(stamp.folder)) : nullptr;
  // A read of another job's private file must clear its mark: see timestamps.h.
  const auto is_anothers = [&](const FolderSumRow::Owner& owner) {
    return owner.stream != stream && state.find(stream_key(owner.stream));
  };
  return sum && sum->versions == *stamp.files && std::ranges::none_of(sum->owners, is_anothers)
             ? StampHolds::wholly
             : StampHolds::for_names;
}

bool want_rows_behind_moved_stamps(StateCache& state, const Identity& user, const Batch& batch,
                                   Wants& wants) {
  if (wants.stamped.empty()) return false;
  std::vector<bool> moved(wants.stamped.size());
  for (size_t i = 0; i < moved.size(); i++) {
    const FolderStamp& stamp = batch.stamps->folders[i];
    const StampHolds all = stamp.files ? StampHolds::wholly : StampHolds::for_names;
    moved[i] = wants.stamped[i] && how_far_holds(state, user, batch.stream, stamp) < all;
  }
  return wants.add_behind_stamps(batch, moved);
}

StampCheck::StampCheck(const Parts& parts, const Caller& caller, const Batch& batch)
    : parts_(parts),
      user_(caller.user),
      stream_(batch.stream),
      stamps_(usable_stamps(caller, batch)) {
  if (!stamps_) return;
  folders_.resize(stamps_->folders.size());
  places_.reserve(folders_.size());
  for (size_t i = 0; i < folders_.size(); i++) {
    if (!places_.try_emplace(stamps_->folders[i].folder, i).second)
      folders_[i].holds = StampHolds::not_at_all;
  }
  for (const uint16_t number : stamps_->numbers) {
    if (number > 0 && number <= folders_.size()) folders_[number - 1].guesses++;
  }
}

StampCheck::~StampCheck() {
  for (size_t i = 0; i < folders_.size(); i++) {
    Folder& folder = folders_[i];
    if (folder.is_void && (held_for_ == 0 || folder.reads.empty())) continue;
    parts_.reads.add(stamps_->folders[i].folder, parts_.stamper.reader(), std::move(folder.reads),
                     held_for_);
    // Some of those files may have left it.
    if (folder.is_void) parts_.reads.flush(stamps_->folders[i].folder);
  }
}

StampHolds StampCheck::judge(const FolderStamp& stamp, Reach& reach) {
  const StampHolds holds = how_far_holds(parts_.state, user_, stream_, stamp);
  if (holds == StampHolds::not_at_all || !reach.reaches(*parts_.state.find(stamp.folder)))
    return StampHolds::not_at_all;
  if (holds == StampHolds::for_names && stamp.files &&
      !parts_.state.find(folder_sum_key(stamp.folder)))
    parts_.counter.request(stamp.folder);
  return holds;
}

bool StampCheck::passes(uint32_t step, const Guess& guess, Reach& reach) {
  const FolderStamp* const stamp = stamps_ ? stamps_->of_step(step) : nullptr;
  return stamp && may_stand_for(*stamp, guess) && passes(step, fact_key(guess), &guess, reach);
}

bool StampCheck::passes(uint32_t step, FactKey fact, const Guess* guess, Reach& reach) {
  const FolderStamp* const stamp = stamps_ ? stamps_->of_step(step) : nullptr;
  if (!stamp) return false;
  Folder& folder = folders_[stamp - stamps_->folders.data()];
  if (!folder.holds) folder.holds = judge(*stamp, reach);
  if (aspect_of(fact) != Aspect::name) {
    if (folder.holds != StampHolds::wholly) return false;
  } else {
    if (folder.holds == StampHolds::not_at_all) return false;
    if (!std::exchange(folder.has_been_searched, true)) {
      parts_.stamper.note_search(*parts_.state.find(stamp->folder));
      folder.may_have_late_names = parts_.date_check.note_search(stamp->folder);
    }
    if (folder.may_have_late_names && !guess) return false;
    if (folder.may_have_late_names) parts_.date_check.check(step, *guess);
  }
  if (folder.reads.empty()) folder.reads.reserve(folder.guesses);
  folder.reads.push_back(fact);
  passed_++;
  return true;
}

void StampCheck::note_change(const InodeRow& row, bool changes_its_names) {
  if (std::exchange(last_changed_, row.inode.ino) == row.inode.ino && !changes_its_names) return;
  if (row.inode.is_folder()) return void_stamp_of(row.inode.ino);
  if (row.inode.links <= kMaxLinksOfSummedFile) {
    for (const Home& home : row.homes) {
      void_stamp_of(home.folder);
      parts_.reservations.bring_out(home.folder, row.inode.ino);
      if (changes_its_names && passed_ > 0) moved_.emplace_back(home.folder, row.inode.ino);
    }
  }
  if (changes_its_names) parts_.reads.detach(row.inode.ino);
}

void StampCheck::void_stamp_of(Ino folder) {
  const auto place = places_.find(folder);
  if (place == places_.end()) return;
  Folder& voided = folders_[place->second];
  voided.holds = StampHolds::not_at_all;
  if (!std::exchange(voided.is_void, true))
    parts_.reads.add(folder, parts_.stamper.reader(), voided.reads);
}

Time StampCheck::hold(std::vector<FactKey> others, Time wanted) {
  std::vector<StampedFacts> stamped;
  std::vector<Guess> searches;
  for (size_t i = 0; i < folders_.size(); i++) {
    if (folders_[i].reads.empty()) continue;
    const Ino folder = stamps_->folders[i].folder;
    stamped.push_back({folder, folders_[i].reads});
    others.push_back(fact_key(folder, Aspect::access));
    if (folders_[i].has_been_searched) searches.push_back({Aspect::access, folder});
  }
  held_for_ = parts_.reservations.hold(user_.uid, stream_, others, stamped, wanted);
  parts_.backdating.note_hold(parts_.stamper.reader(), searches, held_for_);
  for (const auto& [folder, file] : moved_) parts_.reservations.bring_out(folder, file);
  return held_for_;
}

}  // namespace ahead::server
