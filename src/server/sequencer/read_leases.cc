#include "server/sequencer/read_leases.h"

#include <unistd.h>

#include <ranges>

#include "fs/snapshot.h"
#include "server/sequencer/number_leases.h"
#include "server/store/access.h"
#include "server/store/leased_files.h"

namespace ahead::server {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::nanoseconds kTerm(kLeaseTermNanoseconds);
// This outlasts a term, so nobody can lease a folder between a recall and its writer's next turn.
constexpr Clock::duration kLeastPause = 1s;
constexpr int kMostStrikes = 6;  // each doubles the pause
// An engineer who comes back from lunch gets them again folder by folder.
constexpr auto kIdleHolderLifetime = 30min;
// A change that has been on its way for longer than this counts as late.
constexpr auto kUseLifetime = 15min;
constexpr auto kExpireEvery = 5s;
// A request that names so many files shows a program such as `ls -l`, which waits for each.
constexpr size_t kFilesWorthATurn = 16;
constexpr Clock::duration kLongestBetweenTurns = 16s;
constexpr size_t kMostDepth = 256;
constexpr size_t kMostUsedFiles = 1 << 17;
constexpr Reservations::Kind kRecall = Reservations::Kind::lease;

FactKey key_of_folder(Ino ino) { return fact_key(ino, Aspect::content); }

}  // namespace

void LeasedChanges::add(const InodeRow& row, const Mutation& mutation, bool is_private,
                        bool is_renamed) {
  const Inode& inode = row.inode;
  if (inode.is_folder() && (!is_private || is_renamed)) {
    Change& change = folders_[inode.ino];
    change.survives = Cover::nothing;
    change.binds_writer |= is_renamed;
  }
  if (!can_be_leased(row)) return;
  const bool is_by_name = mutation.verb == Verb::remove || mutation.verb == Verb::rename;
  for (const Home& home : row.homes) {
    // The writer withholds the files of the folders that it names, but may hold this one under
    // another of its names.
    const bool binds_writer = is_by_name && inode.links > 1 && home.folder != mutation.folder &&
                              home.folder != mutation.to_folder;
    if (is_private && !binds_writer) continue;
    Change& change = folders_[home.folder];
    change.survives = std::min(change.survives, Cover::names);
    change.binds_writer |= binds_writer;
  }
}

void ReadLeases::LatestByParty::note(const Party& party, Moment time) {
  if (party != party_) others_ = std::max(others_, std::min(latest_, time));
  if (time <= latest_) return;
  party_ = party;
  latest_ = time;
}

ReadLeases::~ReadLeases() { counters_.leased_folders = 0; }

Clock::time_point ReadLeases::inherit(Clock::time_point last_asked) {
  const ShareRow* const share = state_.find(share_key());
  if (!share || !share->may_be_leased) return now_;
  latest_term_ = inherited_until_ = std::max(last_asked + kTerm, now_);
  reservations_.reserve(kRecall, kEveryFact);
  reservations_.set_alarm(inherited_until_, [this] { reservations_.release(kRecall, kEveryFact); });
  return inherited_until_;
}

void ReadLeases::expire() {
  if (now_ < next_expiry_) return;
  next_expiry_ = now_ + kExpireEvery;
  std::vector<Ino> inos;
  for (auto& [caller, holder] : holders_) {
    const bool is_gone = !caller->current && holder.until < now_;
    if (!is_gone && holder.until + kIdleHolderLifetime > now_) continue;
    inos.clear();
    for (const auto& [ino, lease] : holder.leases) inos.push_back(ino);
    for (const Ino ino : inos) recall(holder, ino, Cover::nothing);
  }
  send_recalls();
  absl::erase_if(holders_, [&](const auto& item) {
    return item.second.leases.empty() && item.second.until < now_;
  });

  absl::erase_if(folders_, [&](auto& item) {
    Folder& folder = item.second;
    const auto& [names, files] = folder.parts;
    const Moment used = std::max(names.used_until.latest(), files.used_until.latest());
    const Moment busy = std::max(names.busy_until.latest(), files.busy_until.latest());
    const auto lifetime = folders_.size() > kMaxLeasedFoldersInAll ? 0min : kUseLifetime;
    const bool matters =
        !names.holders.empty() || !folder.passers.empty() || busy > now_ ||
        (folder.barred_until != Moment{} && folder.barred_until + 3 * pause_of(folder) > now_) ||
        (used != Moment{} && used + lifetime > now_);
    forget_old_uses(folder);
    if (!matters) forgotten_use_ = std::max(forgotten_use_, used);
    if (!matters) used_files_ -= folder.used_files.size();
    return !matters;
  });

  // So that a failover in a quiet hour holds nobody up.
  const ShareRow* const share =
      latest_term_ + kExpireEvery < now_ ? state_.find(share_key()) : nullptr;
  if (!share || !share->may_be_leased) return;
  state_.change(share_key())->may_be_leased = false;
  state_.keep();
}

void ReadLeases::handle(const std::shared_ptr<Caller>& caller, const KeepLeases& request,
                        const Respond& respond) {
  Holder& holder = holders_[caller.get()];
  holder.caller = caller;
  holder.party = party_of(*caller);
  for (size_t i = 0; const auto& [ino, keeps] : request.given_back) {
    give_back(holder, ino, keeps, i < request.unused_for.size() ? request.unused_for[i] : 0,
              i < request.uses.size() ? &request.uses[i] : nullptr);
    i++;
  }
  if (request.gives_back_all) give_back_all(holder);
  if (request.asked_at == 0) return;

  if (!state_.find(share_key())->may_be_leased) {
    state_.change(share_key())->may_be_leased = true;
    state_.keep();
    marked_at_ = state_.open_position();
  }
  holder.until = now_ + kTerm;
  latest_term_ = std::max(latest_term_, holder.until);
  add_alone(counters_.lease_renewals, 1);
  send_(marked_at_, respond, LeaseNews{.renewed = request.asked_at});
  if (request.wanted.empty()) return;

  LeaseNews answer{.answers = request.asked_at};
  Reach reach = reach_of(*caller, state_);
  for (const Ino ino : request.wanted) {
    const bool has_time = answer.granted.size() < kMaxFoldersWantedAtOnce;
    const bool wants_turn =
        answer.granted.empty() && request.wanted_files.size() >= kFilesWorthATurn;
    answer.granted.push_back(
        {ino, has_time ? grant(holder, ino, reach, wants_turn) : Cover::nothing});
  }
  if (const auto [folder, cover] = answer.granted.front(); cover == Cover::files) {
    for (const Ino file : request.wanted_files | std::views::take(kMaxFilesWantedAtOnce)) {
      const bool is_here = volume_of(file) == volume_of(folder) && !in_snapshot(file);
      const InodeRow* const row = is_here ? state_.find_within_budget(file) : nullptr;
      if (!row || !is_leased_with(*row, folder)) continue;
      // The first is the one that a program has missed. A job that goes through its own files gives
      // no reason to expect a read of its colleagues'.
      if (file == request.wanted_files.front() && is_private_to_own_job(holder, *row)) break;
      end_privacy(holder, *row);
    }
  }
  state_.keep();
  // The FetchVersions that follows must see every change that has been judged without a recall.
  const bool is_open = state_.open_bytes() > EntryWriter::kHeadBytes;
  send_(state_.open_position() - !is_open, respond, std::move(answer));
}

void ReadLeases::disconnect(const Caller& caller) {
  // Its client may not know yet, and goes on using its leases to the end of their term.
  const auto found = holders_.find(&caller);
  if (found == holders_.end() || found->second.until > now_) return;
  give_back_all(found->second);
  holders_.erase(found);
}

Cover ReadLeases::grant(Holder& holder, Ino ino, Reach& reach, bool wants_turn) {
  // Whether an inode in a snapshot may be read depends on other inodes' modes.
  const InodeRow* const row = in_snapshot(ino) ? nullptr : state_.find_within_budget(ino);
  if (!row || !row->inode.is_folder() || row->inode.links == 0 ||
      !may_browse(holder.caller->user, *row) || !reach.reaches(*row))
    return Cover::nothing;
  Cover cover = Cover::files;
  if (const auto found = folders_.find(ino); found != folders_.end()) {
    Folder& folder = found->second;
    const auto is_busy = [&](Cover part) {
      return folder.part(part).busy_until.except(holder.party) > now_;
    };
    if (folder.unanswered > 0) return Cover::nothing;
    if (is_busy(Cover::files)) cover = Cover::names;
    if (is_busy(Cover::names)) cover = Cover::nothing;
    if (cover != Cover::files && wants_turn && folder.next_turn <= now_) {
      folder.next_turn = now_ + std::min(2 * pause_of(folder), kLongestBetweenTurns);
      cover = Cover::files;
    }
    if (cover == Cover::nothing) return cover;
  }
  if (!add_way_to(holder, ino)) return Cover::nothing;
  if (is_below_a_bar(holder, ino)) {
    prune(holder, ino);
    return Cover::nothing;
  }
  end_privacy(holder, *row);
  set_cover(holder, ino, std::max(cover, holder.leases.at(ino).cover));
  return cover;
}

bool ReadLeases::is_private_to_own_job(const Holder& holder, const InodeRow& row) {
  if (row.private_to == StreamId{}) return false;
  const StreamRow* const stream = state_.find(stream_key(row.private_to));
  return stream && Party(stream->uid, stream->session) == holder.party;
}

// From now on its job is not the only one that may have read it.
void ReadLeases::end_privacy(const Holder& holder, const InodeRow& row) {
  if (row.private_to == StreamId{} || !sessions_.is_live(row.private_to)) return;
  if (!is_private_to_own_job(holder, row)) state_.change(inode_key(row.inode.ino))->private_to = {};
}

bool ReadLeases::is_below_a_bar(const Holder& holder, Ino ino) const {
  while ((ino = holder.leases.at(ino).parent) != Ino::none) {
    state_.charge(1);
    if (folders_.at(ino).barred_until > now_ || state_.is_over_budget()) return true;
  }
  return false;
}

// For longer each time, in case the batch's next turn is long in coming.
void ReadLeases::bar(Ino wall) {
  Folder& folder = folders_.at(wall);
  if (now_ > folder.barred_until && now_ < folder.barred_until + 3 * pause_of(folder))
    folder.strikes = std::min(folder.strikes + 1, kMostStrikes);
  folder.barred_until = now_ + pause_of(folder);
}

// Makes records for the folder and for those above it.
bool ReadLeases::add_way_to(Holder& holder, Ino ino) {
  std::vector<std::pair<Ino, Ino>> way;  // each folder, with its parent
  for (Ino at = ino; at != Ino::none && !holder.leases.contains(at); at = way.back().second) {
    const InodeRow* const row = state_.find_within_budget(at);
    if (!row || way.size() == kMostDepth) return false;
    way.emplace_back(at, at == Ino::root ? Ino::none : row->inode.parent);
  }
  if (holder.leases.size() + way.size() > kMaxLeasedFolders ||
      !records_.may_take(holder.caller->user.uid, way.size()))
    return way.empty();
  for (const auto& [folder, parent] : way) holder.leases[folder].parent = parent;
  for (const auto& [folder, parent] : way) {
    if (parent != Ino::none && holder.leases.at(parent).below++ == 0)
      folders_[parent].passers.insert(&holder);
  }
  records_.take(holder.caller->user.uid, way.size());
  counters_.leased_folders = records_.taken();
  return true;
}

void ReadLeases::set_cover(Holder& holder, Ino ino, Cover cover, Time unused_for,
                           const FolderUse* use) {
  Lease& lease = holder.leases.at(ino);
  Folder& folder = folders_[ino];
  const bool was_recalled = lease.keeps < lease.cover;
  for (const Cover part : {Cover::names, Cover::files}) {
    if (part <= cover) {
      folder.part(part).holders.insert(&holder);
    } else if (folder.part(part).holders.erase(&holder)) {
      note_use(holder, folder, part, unused_for, use);
    }
  }
  lease.keeps = was_recalled ? std::min(lease.keeps, cover) : cover;
  lease.cover = cover;
  if (!was_recalled || lease.keeps != cover) return;
  AHEAD_CHECK(folder.unanswered > 0);
  folder.unanswered--;
  reservations_.release(kRecall, key_of_folder(ino));
}

void ReadLeases::note_use(const Holder& holder, Folder& folder, Cover part, Time unused_for,
                          const FolderUse* use) {
  const auto note = [&](LatestByParty& latest, Time ago) {
    const auto span = std::clamp<Clock::duration>(std::chrono::nanoseconds(ago), 0s, kUseLifetime);
    latest.note(holder.party, std::min(now_ - span, holder.until));
  };
  note(folder.part(part).used_until, unused_for);
  LatestByParty& widely = folder.part(part).widely_used_until;
  if (!use) return note(widely, unused_for);
  if (part == Cover::names) return note(widely, use->listing);
  if (used_files_ + use->files.size() > kMostUsedFiles) return note(widely, unused_for);
  note(widely, use->other_files);
  for (const FileUse& one : use->files) {
    const auto [entry, is_new] = folder.used_files.try_emplace(one.file);
    used_files_ += is_new;
    note(entry->second, one.unused_for);
  }
}

void ReadLeases::forget_old_uses(Folder& folder) {
  used_files_ -= absl::erase_if(folder.used_files, [&](const auto& item) {
    const bool is_old = item.second.latest() + kUseLifetime <= now_;
    if (is_old) folder.part(Cover::files).widely_used_until.note({}, item.second.latest());
    return is_old;
  });
  if (folder.used_files.empty()) folder.used_files.rehash(0);
}

void ReadLeases::give_back(Holder& holder, Ino ino, Cover keeps, Time unused_for,
                           const FolderUse* use) {
  const auto lease = holder.leases.find(ino);
  if (lease == holder.leases.end() || lease->second.cover <= keeps) return;
  given_back_++;
  set_cover(holder, ino, keeps, unused_for, use);
  prune(holder, ino);
}

void ReadLeases::give_back_all(Holder& holder) {
  std::vector<Ino> inos;
  for (const auto& [ino, lease] : holder.leases) inos.push_back(ino);
  for (const Ino ino : inos) give_back(holder, ino, Cover::nothing);
}

// Erases the records, from this one up, that neither cover anything nor lead to one that does.
void ReadLeases::prune(Holder& holder, Ino ino) {
  while (ino != Ino::none) {
    const Lease lease = holder.leases.at(ino);
    if (lease.cover != Cover::nothing || lease.below > 0) break;
    holder.leases.erase(std::exchange(ino, lease.parent));
    records_.give_back(holder.caller->user.uid, 1);
    if (ino != Ino::none && --holder.leases.at(ino).below == 0)
      folders_.at(ino).passers.erase(&holder);
  }
  counters_.leased_folders = records_.taken();
}

ReadLeases::Way ReadLeases::clear_way(const Caller& writer, const LeasedChanges& changes) {
  if (holders_.empty()) return {};

  const uint64_t given_back_before = given_back_;
  std::vector<Ino> recalled;
  for (const auto& [ino, change] : changes.folders_) {
    recall_for(party_of(writer), ino, change);
    const Folder& folder = folders_.at(ino);
    if (folder.unanswered > 0) recalled.push_back(ino);
    if (change.wall != 0) recall_behind(ino, change.wall > 1, recalled);
  }
  send_recalls();
  // A later recall may have ended the very lease that an earlier one was going to wait for.
  std::erase_if(recalled, [this](Ino ino) { return folders_.at(ino).unanswered == 0; });
  if (recalled.empty()) return {.has_new_reads = given_back_ != given_back_before};

  for (const auto& [ino, change] : changes.folders_) {
    if (change.wall != 0) bar(ino);
  }
  add_alone(counters_.batches_held_by_leases, 1);
  Way way;
  std::ranges::transform(recalled, std::back_inserter(way.recalled), key_of_folder);
  return way;
}

void ReadLeases::hold_log_for(Ino folder) {
  recall_for({}, folder, {.survives = Cover::nothing, .binds_writer = true});
  send_recalls();
  state_.hold_until(std::max(inherited_until_, folders_.at(folder).deadline));
}

void ReadLeases::hold_log_for_wall(Ino folder) {
  std::vector<Ino> recalled;
  recall_behind(folder, false, recalled);
  send_recalls();
  state_.hold_until(inherited_until_);
  for (const Ino ino : recalled) state_.hold_until(folders_.at(ino).deadline);
}

Clock::duration ReadLeases::pause_of(const Folder& folder) {
  return kLeastPause * (1 << folder.strikes);
}

void ReadLeases::recall_for(const Party& writer, Ino ino, const LeasedChanges::Change& change) {
  Folder& folder = folders_[ino];
  if (change.survives == Cover::files) return;
  Part& part = folder.part(change.survives == Cover::names ? Cover::files : Cover::names);
  const bool was_waiting = folder.unanswered > 0;
  std::vector<Holder*> holders;
  for (Holder* const holder : part.holders) {
    if (holder->party != writer || change.binds_writer) holders.push_back(holder);
  }
  for (Holder* const holder : holders) recall(*holder, ino, change.survives);

  const bool is_recent = now_ < part.busy_until.latest() + 3 * pause_of(folder);
  if (!was_waiting && folder.unanswered > 0) {
    folder.strikes = is_recent ? std::min(folder.strikes + 1, kMostStrikes) : 0;
  } else if (!is_recent) {
    folder.strikes = 0;
  }
  // Not even the writer may lease again what it has just had to give back.
  part.busy_until.note(change.binds_writer ? Party{} : writer, now_ + pause_of(folder));
}

void ReadLeases::recall_behind(Ino wall, bool has_moved, std::vector<Ino>& recalled) {
  const auto& passers = folders_[wall].passers;
  for (Holder* const holder : std::vector(passers.begin(), passers.end())) {
    if (has_moved || !may_browse(holder->caller->user, *state_.find(wall)))
      recall_below(*holder, wall, recalled);
  }
}

void ReadLeases::recall_below(Holder& holder, Ino top, std::vector<Ino>& recalled) {
  std::vector<Ino> below;
  for (const auto& [ino, lease] : holder.leases) {
    Ino above = lease.cover == Cover::nothing ? Ino::none : lease.parent;
    while (above != Ino::none && above != top) above = holder.leases.at(above).parent;
    if (above == top) below.push_back(ino);
  }
  for (const Ino ino : below) {
    recall(holder, ino, Cover::nothing);
    Folder& folder = folders_.at(ino);
    folder.part(Cover::names).busy_until.note({}, now_ + kLeastPause);
    if (folder.unanswered > 0) recalled.push_back(ino);
  }
}

void ReadLeases::recall(Holder& holder, Ino ino, Cover keeps) {
  const auto found = holder.leases.find(ino);
  if (found == holder.leases.end() || found->second.keeps <= keeps) return;
  if (holder.news.recalled.empty()) to_tell_.push_back(&holder);
  holder.news.recalled.push_back({ino, keeps});
  add_alone(counters_.leases_recalled, 1);
  if (holder.until <= now_) return give_back(holder, ino, keeps);

  holder.news.awaits_answer = true;
  Lease& lease = found->second;
  Folder& folder = folders_.at(ino);
  if (std::exchange(lease.keeps, keeps) == lease.cover) {
    folder.unanswered++;
    reservations_.reserve(kRecall, key_of_folder(ino));
  }
  if (holder.until <= folder.deadline) return;
  folder.deadline = holder.until;
  reservations_.set_alarm(holder.until, [this, ino] { stop_waiting_for(ino); });
}

void ReadLeases::send_recalls() {
  for (Holder* const holder : std::exchange(to_tell_, {})) {
    LeaseNews news = std::exchange(holder->news, {});
    if (holder->caller->current) send_(0, holder->caller->tell, std::move(news));
  }
}

// A holder that has renewed since cannot have heard of that without hearing of the recall.
void ReadLeases::stop_waiting_for(Ino ino) {
  const auto found = folders_.find(ino);
  if (found == folders_.end() || found->second.unanswered == 0 || found->second.deadline > now_)
    return;
  add_alone(counters_.recalls_unanswered, found->second.unanswered);
  const auto& holders = found->second.part(Cover::names).holders;
  for (Holder* const holder : std::vector(holders.begin(), holders.end()))
    give_back(*holder, ino, holder->leases.at(ino).keeps);
  AHEAD_CHECK(found->second.unanswered == 0);
}

Clock::time_point ReadLeases::last_use(Ino ino, const Submitter& writer, bool with_passes) const {
  if (folders_.empty() && forgotten_use_ == Moment{}) return {};
  const InodeRow* const row = state_.find(ino);
  if (!row || writer.is_sole_reader(state_, *row)) return {};
  Moment last = forgotten_use_;
  const Party own = party_of(writer.caller), former{own.first, writer.former_session};
  const auto note = [&](const LatestByParty& used) {
    const bool is_formers = former.second != SessionId{} && used.latest_party() == former;
    last = std::max(last, used.except(is_formers ? former : own));
  };
  if (row->inode.is_folder()) {
    if (const auto found = folders_.find(ino); found != folders_.end()) {
      const auto& [names, files] = found->second.parts;
      note(with_passes ? names.used_until : names.widely_used_until);
    }
    return last;
  }
  if (row->homes.empty()) return {};
  for (const Home& home : row->homes | std::views::take(kMaxFoldersOfLeasedFile)) {
    const auto found = folders_.find(home.folder);
    if (found == folders_.end()) continue;
    const auto& [names, files] = found->second.parts;
    note(files.widely_used_until);
    const auto& used_files = found->second.used_files;
    if (const auto used = used_files.find(ino); used != used_files.end()) note(used->second);
  }
  return last;
}

}  // namespace ahead::server
