// What to lease, what to give back when the table fills, and when to renew.
#include <algorithm>

#include "client/daemon/leases.h"
#include "client/daemon/leases_volume.h"
#include "wire/protocol/steps.h"

namespace ahead::client {
namespace {

// It covers the pauses between a person's commands. The first call after a longer one pays a round
// trip, and brings every lease back.
constexpr Time kRenewFor = 10 * kSecond;
constexpr Time kAskAgainAfter = kSecond, kPollEvery = 10 * kMillisecond;
// A busy build has a verdict at least this often.
constexpr Time kQuietAfterBuild = 250 * kMillisecond;
// A listing up to the first size is fetched for a folder that is in use, and as much again for each
// further time that it has kept a program waiting.
constexpr uint64_t kMostNamesFetched = 5000;
constexpr size_t kFilesOfATurn = 4096;  // more than the mount answers for in one term
// The sequencer also counts the folders above those that are leased.
constexpr size_t kMostFoldersHeld = kMaxLeasedFolders / 8 * 7;
// Two such rounds must outlast make_room(), beside what the program is using.
constexpr uint64_t kMostFilesAhead = kMaxLeasedInodes / 8;

}  // namespace

void Leases::note_activity() {
  if (!uses_) return;
  const Time now = boot_time();
  uses_->last_use = now;
  if (due_ == 0 && folder_count() > 0) wake_at(now);
}

void Leases::note_miss(const Inode& inode, bool is_waiting) {
  if (!uses_ || inode.links == 0) return;
  // One that is held has been guessed because the term was over, or by a job that has written.
  const auto found = volumes_.find(volume_of(inode.ino));
  if (found == volumes_.end()) return;
  const bool is_usable = !inode.is_folder() || index_.listed_version(inode.ino);
  if (is_usable && found->second->holder.holds(inode.ino)) return;
  const Ino folder = inode.is_folder() ? inode.ino : index_.home_of(inode.ino);
  if (folder == Ino::none || wanted_.size() >= kMaxLeasedFolders) return;
  Ino& file = wanted_[folder];
  if (!inode.is_folder() && (is_waiting || file == Ino::none)) file = inode.ino;
  if (is_waiting) {
    if (misses_.size() == kMaxLeasedFolders) misses_.clear();
    misses_[inode.ino]++;
    waited_for_ = folder;
  }
  if (due_ == 0 || wanted_.size() == 1 || is_waiting) wake_at(boot_time());
}

// `cp -r` and `git clone` to local disk wait at each mkdir for their guesses about the last folder,
// as they would on the mount. A job that runs ahead has several batches on their way, or large
// ones. Unlike a program on the mount it gets no turn in a busy folder, which would hold up the
// writer.
void Leases::note_if_job_waits(const Batch& batch) {
  constexpr size_t kMostStepBytes = 16 * kKiB;
  if (batch.after != 0 || batch.steps.size() > kMostStepBytes || fetcher_.open_bulk_fetches() > 0)
    return;
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const Guess& guess = std::get<Guess>(*step);
    const auto found = volumes_.find(volume_of(guess.ino));
    if (found == volumes_.end() || found->second->holder.holds(guess.ino)) continue;
    // A stat of the folder counts too: that is when its lease is asked for, and the walk can begin.
    if (const auto inode = index_.last_known(guess.ino); inode && inode->is_folder())
      waited_for_ = guess.ino;
  }
}

void Leases::wake_at(Time time) {
  time = std::max<Time>(time, 1);
  if (stopped_ || (due_ != 0 && due_ <= time)) return;
  due_ = time;
  timer_.expires_after(std::chrono::nanoseconds(time - boot_time()));
  timer_.async_wait([this](std::error_code cancelled) {
    if (cancelled || stopped_) return;
    due_ = 0;
    tick();
  });
}

void Leases::tick() {
  const Time now = boot_time();
  if (now - uses_->last_use > kRenewFor) {
    wanted_.clear();
    asked_at_.clear();
    misses_.clear();
    scans_.clear();
    walk_ = {};
    return mark_used();
  }
  if (slots_taken_ == kMaxLeasedInodes || folder_count() >= kMostFoldersHeld) make_room();
  follow_walk(now);
  if (now - last_verdict_ > kQuietAfterBuild) want_incomplete_folders();
  if (!wanted_.empty()) take_wanted(now);
  if (!wanted_.empty() || walk_.milestone != Ino::none) wake_at(now + kPollEvery);
  for (const auto& [id, volume] : volumes_) {
    if (volume->keep_turn()) wake_at(now + kPollEvery);
    if (volume->holder.folder_count() == 0 || !volume->is_near_enough()) continue;
    if (volume->renewal_due() <= now) {
      volume->holder.renew();  // its answer sets the timer
    } else {
      wake_at(volume->renewal_due());
    }
  }
}

// A build loses the leases on the files that it rewrites beside one that it removes. The `make` or
// `git status` that follows would guess those, and so end with a round trip.
void Leases::want_incomplete_folders() {
  for (const auto& [id, volume] : volumes_) {
    for (const Ino folder : volume->holder.take_incomplete()) {
      if (wanted_.size() < kMaxLeasedFolders) wanted_.try_emplace(folder);
      asked_at_.erase(folder);
    }
  }
}

// Gives back the least used folders until half of each limit is free. Every path to a file is
// stamped on its folder. A build also leaves slots behind with the numbers of files that are gone.
void Leases::make_room() {
  mark_used();
  struct Held {
    Time used_at;
    Ino folder;
    size_t inodes;
  };
  std::vector<Held> all;
  for (const auto& [id, volume] : volumes_) {
    volume->holder.for_each_folder([&](Ino folder, size_t files, Time asked_at) {
      const auto earlier = used_before_.find(folder);
      const Time before = earlier == used_before_.end() ? 0 : earlier->second;
      all.push_back({std::max({asked_at, before, stamp_of(folder)}), folder, files + 1});
    });
  }
  std::ranges::sort(all, std::greater(), &Held::used_at);
  used_before_.clear();
  if (walk_.left_behind.size() > 4 * kMaxLeasedFolders) walk_.left_behind.clear();
  std::map<VolumeId, std::vector<Ino>> least_used;
  for (size_t inodes = 0; const Held& held : all) {
    if (inodes + held.inodes <= kMaxLeasedInodes / 2 &&
        used_before_.size() < kMostFoldersHeld / 2) {
      inodes += held.inodes;
      used_before_[held.folder] = held.used_at;
    } else {
      least_used[volume_of(held.folder)].push_back(held.folder);
      walk_.left_behind.insert(held.folder);
    }
  }
  for (const auto& [id, folders] : least_used) volume(id).holder.give_back(folders);
  refill_table();
}

bool Leases::is_asking() const {
  return std::ranges::any_of(
      volumes_, [](const auto& one) { return one.second->holder.open_requests() > 1; });
}

void Leases::take_wanted(Time now) {
  // A job that is filling a cold cache needs the link more, and its listings are yet to come.
  if ((waited_for_ == Ino::none && fetcher_.open_bulk_fetches() > 0) || is_asking()) return;
  absl::erase_if(asked_at_, [&](const auto& item) { return now - item.second > kAskAgainAfter; });
  absl::erase_if(scans_, [&](const auto& item) { return now - item.second.at > kRenewFor; });

  std::vector<Ino> folders;
  absl::erase_if(wanted_, [&](const auto& wish) {
    const auto [folder, file] = wish;
    if (folders.size() == kMaxFoldersWantedAtOnce) return false;
    LeaseHolder& holder = volume(volume_of(folder)).holder;
    // A build's output folder is asked for at its end.
    if (holder.is_withheld(folder)) return false;
    const std::optional<Inode> inode = index_.last_known(folder);
    const auto misses = misses_.find(folder);
    const uint64_t affordable = kMostNamesFetched * (misses == misses_.end() ? 1 : misses->second);
    if (!inode || (inode->size > affordable && !index_.was_listed(folder))) return true;
    const bool wants_files =
        file != Ino::none &&
        (holder.covers_files_of(folder)
             ? index_.listed_version(folder).has_value()
             : misses_.contains(file) && volume(volume_of(folder)).is_turn_due(folder, file));
    if (wants_files && take_files(*inode, file, now)) return true;
    if (is_worth_asking(folder, now)) folders.push_back(folder);
    return true;
  });
  if (const Ino awaited = std::exchange(waited_for_, Ino::none);
      awaited != Ino::none && !folders.empty()) {
    // The program may have missed nothing since the last round, and have just come to its end.
    const Time last_step = std::max(walk_.last_round, walk_.last_progress);
    walk_.rounds = now - last_step > patience_in(awaited) ? 0 : walk_.rounds + 1;
    walk_.last_round = now;
    // One `cat` takes a round or two.
    const bool is_asked = std::ranges::count(folders, awaited) > 0;
    if (walk_.rounds >= 2) add_next_folders(is_asked ? awaited : folders.back(), folders, now);
  }
  take(folders);
}

void Leases::take(const std::vector<Ino>& folders) {
  std::map<VolumeId, std::vector<Ino>> by_volume;
  for (const Ino folder : folders) by_volume[volume_of(folder)].push_back(folder);
  for (const auto& [id, some] : by_volume) volume(id).holder.take(some);
}

// The servers have left the file out of its folder's lease. The folder may be very wide, or a
// colleague's running job may have made the file, or the folder may be too busy for any lease but a
// turn. False if they are too old to be asked for it.
bool Leases::take_files(const Inode& folder, Ino missed, Time now) {
  Volume& home = volume(volume_of(folder.ino));
  if (!home.can_lease_any_file()) return false;
  const bool is_turn = !home.holder.covers_files_of(folder.ino);
  const auto is_to_be_asked = [&](Ino file) {
    return !home.holder.holds(file) && (is_turn || asked_at_.emplace(file, now).second);
  };
  if (home.holder.is_pending(folder.ino) || !home.is_near_enough() || !is_to_be_asked(missed))
    return true;
  Scan& scan = scans_[folder.ino];
  // A colleague's job loses its private mark on each file that is asked for, and is then rolled
  // back by a failover. So the neighbours are asked for only once a program has gone on to a second
  // file.
  if (std::exchange(scan.last_missed, missed) != missed)
    scan.files = std::clamp<size_t>(8 * scan.files, 1, kMaxFilesWantedAtOnce);
  if (is_turn) scan.files = kFilesOfATurn;
  scan.at = now;
  const auto [later, earlier] = scan.order.sort(index_, {folder.ino}, missed, was_used_lately(now));
  std::vector<Ino> files = {missed};
  for (const std::vector<Ino>* const part : {&later, &earlier}) {
    for (auto next = part->begin(); next != part->end() && files.size() < scan.files; ++next) {
      if (is_to_be_asked(*next)) files.push_back(*next);
    }
  }
  if (is_turn) return home.take_turn(folder.ino, std::move(files)), true;
  home.holder.take_files(folder.ino, std::move(files), folder.size > kMaxLeasedFilesInFolder);
  return true;
}

bool Leases::is_worth_asking(Ino folder, Time now) {
  const auto found = volumes_.find(volume_of(folder));
  return found != volumes_.end() && found->second->is_near_enough() &&
         !found->second->holder.is_pending(folder) && asked_at_.emplace(folder, now).second;
}

Time Leases::patience_in(Ino folder) {
  return kSecond / 2 + 4 * volume(volume_of(folder)).round_trip();
}

std::function<bool(Ino)> Leases::was_used_lately(Time now) const {
  return [this, now](Ino ino) { return misses_.contains(ino) || now - stamp_of(ino) < kRenewFor; };
}

// A program that has been given leases ahead misses nothing. So the next round is asked for once it
// has come to the first folder of the last.
void Leases::follow_walk(Time now) {
  for (const Ino folder : walk_.ahead)
    walk_.last_progress = std::max(walk_.last_progress, stamp_of(folder));
  if (walk_.milestone == Ino::none) return;
  if (stamp_of(walk_.milestone) < walk_.last_round) {
    if (now - uses_->last_use > patience_in(walk_.milestone) || now - walk_.last_round > kRenewFor)
      walk_.milestone = Ino::none;
    return;
  }
  if (is_asking()) return;
  walk_.last_round = now;
  walk_.rounds++;
  std::vector<Ino> folders;
  add_next_folders(walk_.front, folders, now, true);
  take(folders);
}

// Those below `from` come first, then those below its parent, and so on. With `only_onward`,
// nothing shows that the program goes through more than the tree that it has been led through so
// far.
void Leases::add_next_folders(Ino from, std::vector<Ino>& folders, Time now, bool only_onward) {
  const size_t missed = folders.size();
  const size_t most = std::min(missed + (size_t{2} << 2 * std::min<size_t>(walk_.rounds - 1, 8)),
                               kMaxFoldersWantedAtOnce);
  uint64_t files = 0;
  absl::flat_hash_set<Ino> seen;
  const auto has_enough = [&] {
    return folders.size() >= most || files >= kMostFilesAhead || seen.size() > kMaxLeasedFolders;
  };
  // Depth first, from the back of `stack`.
  const auto add_trees = [&](std::vector<Ino> stack) {
    for (std::ranges::reverse(stack); !stack.empty() && !has_enough();) {
      const Ino folder = stack.back();
      stack.pop_back();
      if (!seen.insert(folder).second || !add_if_unleased(folder, folders, files, now)) continue;
      const std::vector<Ino> below = walk_.order.sort(index_, {folder, true}).later;
      stack.insert(stack.end(), below.rbegin(), below.rend());
    }
  };
  add_trees({from});
  for (Ino at = from; !has_enough() && !(only_onward && at == walk_.top);) {
    const Ino parent = index_.home_of(at);
    if (parent == Ino::none || !seen.insert(parent).second) break;
    if (add_if_unleased(parent, folders, files, now)) {
      auto [later, earlier] =
          walk_.order.sort(index_, {parent, true}, at,
                           only_onward ? [](Ino) { return false; } : was_used_lately(now));
      add_trees(std::move(later));
      std::erase_if(earlier, [this](Ino folder) { return walk_.left_behind.contains(folder); });
      add_trees(std::move(earlier));
    }
    at = parent;
    if (!only_onward) walk_.top = at;
  }
  const bool has_more = has_enough() && folders.size() > missed;
  walk_.milestone = has_more ? folders[missed] : Ino::none;
  if (has_more) walk_.front = folders.back();
  // A sample will do.
  constexpr size_t kSamples = 64;
  if (folders.size() > missed) walk_.ahead.clear();
  for (size_t at = missed; at < folders.size(); at += 1 + (folders.size() - missed) / kSamples)
    walk_.ahead.push_back(folders[at]);
}

bool Leases::add_if_unleased(Ino folder, std::vector<Ino>& folders, uint64_t& files, Time now) {
  const std::optional<Inode> inode = index_.last_known(folder);
  const auto found = volumes_.find(volume_of(folder));
  if (!inode || (inode->size > kMostNeighboursNames && !index_.was_listed(folder)) ||
      found == volumes_.end())
    return false;
  if (!found->second->holder.holds(folder) && is_worth_asking(folder, now)) {
    folders.push_back(folder);
    files += inode->size > kMaxLeasedFilesInFolder ? 0 : inode->size;
  }
  return true;
}

// The cache learns from guesses what to keep, and a leased read makes none.
void Leases::mark_used() {
  const Time since = std::exchange(marked_at_, boot_time());
  for (const auto& [id, volume] : volumes_) {
    volume->holder.for_each_inode([&](Ino ino) {
      if (stamp_of(ino) <= since) return;
      index_.mark_used(ino);
      const std::optional<Inode> inode = index_.last_known(ino);
      const auto root = inode ? index_.view().find_chunk(inode->content, ino) : std::nullopt;
      if (root) fetcher_.cache().segments().touch(root->segment);
    });
  }
}

}  // namespace ahead::client
