#include "client/daemon/leases.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/mman.h>

#include "base/log.h"
#include "wire/protocol/steps.h"

namespace ahead::client {
namespace {

// It covers the pauses between a person's commands. The first call after a longer one pays a round
// trip, and brings every lease back.
constexpr Time kRenewFor = 10 * kSecond;
// How long before the end of a term its renewal should be back.
constexpr Time kRenewalMargin = 120 * kMillisecond;
// Over a slower link a term would be over before the next could begin.
constexpr Time kLongestRoundTrip = (kLeaseTrustNanoseconds - kRenewalMargin) / 2;
constexpr Time kAskAgainAfter = kSecond, kPollEvery = 10 * kMillisecond;
// Listings up to these sizes are fetched: of a folder that is in use, and of one beside it.
constexpr uint64_t kMostNamesFetched = 5000, kMostNeighboursNames = 500;
constexpr size_t kMostNamedReads = 2000;  // in a batch; further ones stand for their whole folder

bool takes_a_name_away(const Mutation& mutation) {
  return mutation.verb == Verb::remove || mutation.verb == Verb::rename;
}

}  // namespace

Time boot_time() {
  timespec now;
  clock_gettime(CLOCK_BOOTTIME, &now);
  return now.tv_sec * kSecond + now.tv_nsec;
}

class Leases::Volume final : LeaseHolder::Driver {
 public:
  Volume(Leases& all, VolumeId id) : all_(all), id_(id) {}

  Link& link() const { return all_.link_of_(id_); }
  Time round_trip() const { return link().timing().round_trip(); }
  Time renewal_due() const { return holder.until() - round_trip() - kRenewalMargin; }

  LeaseHolder holder{*this};

 private:
  Time now() const override { return boot_time(); }
  void send(KeepLeases message) override { link().tell(std::move(message)); }
  void ask(FetchVersions question, Session::OnReply on_reply) override {
    const bool is_bulk = question.folders.size() > 64;
    link().ask(std::move(question), is_bulk ? Lane::bulk : Lane::urgent, std::move(on_reply));
  }
  void publish(const InodeVersions& versions) override { all_.publish(versions); }
  void withdraw(Ino ino) override { all_.withdraw(ino); }
  void extend(Time until) override { all_.table_.until[static_cast<uint32_t>(id_)] = until; }
  Time last_use(Ino ino) const override { return all_.last_use(ino); }
  Time last_listing(Ino ino) const override {
    return all_.uses_->uses[all_.table_.slot_of(ino)].read.last({});
  }
  void leased(const FolderVersions& versions) override { all_.fill_cache(versions); }

  Leases& all_;
  const VolumeId id_;
};

Leases::Leases(asio::io_context& io, bool enabled, Fetcher& fetcher, LinkOf link_of)
    : fetcher_(fetcher),
      index_(fetcher.cache().index()),
      link_of_(std::move(link_of)),
      table_(index_.lease_table()),
      view_(table_, index_.view()),
      timer_(io) {
  note_clock_offset(0);
  for (auto& word : table_.unsaved.words) word = 0;
  for (auto& word : table_.mapped.words) word = 0;
  table_.lost_pages.clear();
  uses_file_ = Fd(memfd_create("ahead-lease-uses", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  const int file = uses_file_.get();
  const bool is_made = uses_file_ && ftruncate(file, kSharedBytes) == 0 &&
                       fcntl(file, F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) == 0;
  void* const mapped =
      is_made ? mmap(nullptr, kSharedBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)
              : MAP_FAILED;
  if (mapped != MAP_FAILED) {
    shared_ = static_cast<char*>(mapped);
    madvise(mapped, kSharedBytes, MADV_DONTDUMP);
    if (enabled) uses_ = static_cast<LeaseUses*>(mapped);
    return;
  }
  log_warning(system_error("going without read leases").message);
  uses_file_ = Fd();
}

Leases::~Leases() {
  if (shared_) munmap(shared_, kSharedBytes);
}

bool Leases::use(std::span<const Guess> guesses) {
  if (!uses_) return false;
  const Time now = boot_time();
  return std::ranges::all_of(guesses, [&](const Guess& guess) {
    return view_.use(guess, now, *uses_, LeaseReader::mount);
  });
}

// The numbers come round again, so the caller must pass over those of jobs that still run.
LeaseReader Leases::new_reader() {
  constexpr auto kFirst = static_cast<uint16_t>(LeaseReader::mount) + 1;
  return LeaseReader{last_reader_ = last_reader_ == UINT16_MAX ? kFirst : last_reader_ + 1};
}

Leases::Volume& Leases::volume(VolumeId id) {
  std::unique_ptr<Volume>& found = volumes_[id];
  if (!found) found = std::make_unique<Volume>(*this, id);
  return *found;
}

void Leases::note_read_on_mount() { table_.read_on_mount_at = boot_time(); }

void Leases::welcomed(const Welcome& welcome) {
  if (!uses_) return;
  Volume& welcomer = volume(volume_of(welcome.root.ino));
  welcomer.holder.welcomed(welcomer.link().session_id(), welcome);
  asked_at_.clear();
}

void Leases::receive(VolumeId id, const LeaseNews& news) {
  Volume& sender = volume(id);
  sender.holder.receive(news);
  if (news.renewed != 0) wake_at(sender.renewal_due());
}

uint64_t Leases::folder_count() const {
  uint64_t count = 0;
  for (const auto& [id, volume] : volumes_) count += volume->holder.folder_count();
  return count;
}

void Leases::stop() {
  stopped_ = true;
  for (const auto& [id, volume] : volumes_) volume->holder.give_back_all();
}

// The table.

void Leases::publish(const InodeVersions& versions) {
  LeaseTable::Entry& entry = table_.entries[table_.slot_of(versions.ino)];
  if (entry.ino == Ino::none) {
    if (slots_taken_ == kMaxLeasedInodes) return;  // tick() will start afresh
    slots_taken_++;
    entry.ino = versions.ino;
  }
  entry.of(Aspect::access) = with_granted(versions.access_version, versions.granted) + 1;
  entry.of(Aspect::content) = versions.content_version + 1;
  entry.of(Aspect::attributes) = with_granted(versions.version, versions.granted) + 1;
}

void Leases::withdraw(Ino ino) {
  LeaseTable::Entry& entry = table_.entries[table_.slot_of(ino)];
  if (entry.ino != ino) return;
  for (std::atomic<Version>& version : entry.versions) version = 0;
  table_.withdrawals++;
}

Time Leases::last_use(Ino ino) const {
  const LeaseUses::Use& use = uses_->uses[table_.slot_of(ino)];
  return std::max(use.read.last({}), use.passed.last({}));
}

// Each build leaves slots behind with the numbers of files that are gone.
void Leases::start_afresh() {
  mark_used();
  for (const auto& [id, volume] : volumes_) volume->holder.give_back_all();
  for (LeaseTable::Entry& entry : table_.entries) entry.ino = Ino::none;
  slots_taken_ = 0;
  emptied_at_ = boot_time();
  asked_at_.clear();
}

// A lease is of no use for what the cache lacks, or has wrong.
void Leases::fill_cache(const FolderVersions& versions) {
  const CacheView cache = index_.view();
  const auto is_cached = [&](const InodeVersions& wanted) {
    Inode inode;
    return cache.find_inode(wanted.ino, inode) && inode.version >= wanted.version;
  };
  const Ino folder = versions.folder.ino;
  const Lane lane = versions.files.size() > kMostNeighboursNames ? Lane::bulk : Lane::urgent;
  if (!is_cached(versions.folder) || !cache.listed_version(folder))
    return fetcher_.fetch({FetchListing{folder}, lane});
  FetchInodes stale;
  for (const InodeVersions& file : versions.files) {
    if (!is_cached(file)) stale.inos.push_back(file.ino);
  }
  if (!stale.inos.empty()) fetcher_.fetch({std::move(stale), lane});
}

// This client's own changes.

Leases::Withheld Leases::withhold(Batch& batch, LeaseReader writer) {
  if (!uses_) return {};
  note_activity();
  Withheld withheld;
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const auto* mutation = std::get_if<Mutation>(step);
    if (mutation && !withheld.contains(volume_of(*mutation)))
      withheld[volume_of(*mutation)] = volume(volume_of(*mutation)).holder.withhold(batch.steps);
  }
  if (withheld.empty() || (slots_taken_ == 0 && emptied_at_ == 0)) return withheld;
  give_back_moved_folders(batch);
  add_reads(batch, writer);
  return withheld;
}

Leases::Withheld Leases::withhold(Ino file) {
  if (!uses_) return {};
  return {{volume_of(file), volume(volume_of(file)).holder.withhold({.inodes = {file}})}};
}

void Leases::judged(const Withheld& withheld, const Judgement* judgement) {
  for (const auto& [id, facts] : withheld) volume(id).holder.judged(facts, judgement);
}

// The sequencer would recall these, which would cost each rmdir of `rm -r` a round trip more.
void Leases::give_back_moved_folders(const Batch& batch) {
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const auto* mutation = std::get_if<Mutation>(step);
    if (!mutation || !takes_a_name_away(*mutation)) continue;
    const std::optional<Ino> moved = index_.view().find_name(mutation->folder, mutation->name);
    if (moved) volume(volume_of(mutation->folder)).holder.give_back(*moved);
  }
}

void Leases::add_reads(Batch& batch, LeaseReader writer) const {
  // The mount serves many programs, so its own reads count too.
  const LeaseReader except = writer == LeaseReader::mount ? LeaseReader{} : writer;
  const Timing& timing = link_of_(VolumeId::root).timing();
  const Time to_share_time = wall_time().count() + timing.clock_offset() - boot_time();
  std::optional<Time> since;
  absl::flat_hash_set<Ino> told;
  const auto add = [&](Ino ino, std::string_view name, bool even_passes) {
    Time last = emptied_at_;
    if (const uint32_t slot = table_.slot_of(ino); table_.entries[slot].ino == ino) {
      const LeaseUses::Use& use = uses_->uses[slot];
      last = std::max({last, use.read.last(except), even_passes ? use.passed.last(except) : 0});
    }
    if (ino == Ino::none || last == 0 || last + to_share_time < *since) return;
    if (batch.leased_reads.size() >= kMostNamedReads) name = {};
    if (name.empty() && !told.insert(ino).second) return;
    batch.leased_reads.push_back({ino, std::string(name), last + to_share_time});
  };
  absl::flat_hash_set<Ino> changed_folders;
  const auto add_status = [&](Ino folder) {
    if (folder == Ino::none || !changed_folders.insert(folder).second) return;
    const uint32_t slot = table_.slot_of(folder);
    const Time last =
        table_.entries[slot].ino == folder ? uses_->uses[slot].status.last(except) : 0;
    if (last != 0 && last + to_share_time >= *since)
      batch.leased_reads.push_back({folder, std::string(PastRead::kStatus), last + to_share_time});
  };
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const auto* mutation = std::get_if<Mutation>(step);
    if (!mutation || mutation->verb == Verb::lock) continue;
    // A batch may be dated somewhat before its first change.
    if (!since) since = mutation->time - kSecond - 2 * timing.round_trip();
    if (mutation->verb != Verb::create) add(mutation->ino, {}, true);
    add(mutation->folder, mutation->name, takes_a_name_away(*mutation));
    add(mutation->to_folder, mutation->to_name, true);
    add_status(mutation->folder);
    add_status(mutation->to_folder);
    if (!takes_a_name_away(*mutation)) continue;
    add(index_.view().find_name(mutation->folder, mutation->name).value_or(Ino::none), {}, true);
  }
}

// What to lease, and when to renew.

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
  if (folder == Ino::none || (!inode.is_folder() && inode.links > 1)) return;
  if (wanted_.size() < kMaxLeasedFolders) wanted_.insert(folder);
  someone_waits_ |= is_waiting;
  if (due_ == 0 || wanted_.size() == 1 || is_waiting) wake_at(boot_time());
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
    return mark_used();
  }
  if (slots_taken_ == kMaxLeasedInodes || folder_count() >= kMaxLeasedFolders) {
    // A tree that is larger than the table keeps the part that it has, for a while.
    if (emptied_at_ == 0 || now - emptied_at_ > 60 * kSecond) start_afresh();
    wanted_.clear();
  }
  if (!wanted_.empty()) take_wanted(now);
  if (!wanted_.empty()) wake_at(now + kPollEvery);
  for (const auto& [id, volume] : volumes_) {
    if (volume->holder.folder_count() == 0 || volume->round_trip() > kLongestRoundTrip) continue;
    if (volume->renewal_due() <= now) {
      volume->holder.renew();  // its answer sets the timer
    } else {
      wake_at(volume->renewal_due());
    }
  }
}

void Leases::take_wanted(Time now) {
  // A job that is filling a cold cache needs the link more, and its listings are yet to come.
  if (!someone_waits_ && fetcher_.open_bulk_fetches() > 0) return;
  const auto is_asking = [](const auto& item) { return item.second->holder.open_requests() > 1; };
  if (std::ranges::any_of(volumes_, is_asking)) return;

  absl::erase_if(asked_at_, [&](const auto& item) { return now - item.second > kAskAgainAfter; });
  std::vector<Ino> folders;
  absl::erase_if(wanted_, [&](Ino folder) {
    if (folders.size() == kMaxFoldersWantedAtOnce) return false;
    const LeaseHolder& holder = volume(volume_of(folder)).holder;
    if (holder.is_withheld(folder))
      return false;  // a build's output folder is asked for at its end
    const std::optional<Inode> inode = index_.last_known(folder);
    const bool is_affordable =
        inode && (inode->size <= kMostNamesFetched || index_.was_listed(folder));
    if (is_affordable && is_worth_asking(folder, now)) folders.push_back(folder);
    return true;
  });
  if (std::exchange(someone_waits_, false) && !folders.empty()) add_neighbours(folders, now);
  std::map<VolumeId, std::vector<Ino>> by_volume;
  for (const Ino folder : folders) by_volume[volume_of(folder)].push_back(folder);
  for (const auto& [id, some] : by_volume) volume(id).holder.take(some);
}

bool Leases::is_worth_asking(Ino folder, Time now) {
  const auto found = volumes_.find(volume_of(folder));
  return found != volumes_.end() && found->second->round_trip() <= kLongestRoundTrip &&
         !found->second->holder.is_pending(folder) && asked_at_.emplace(folder, now).second;
}

// Those below the last folder that was missed come first, then those below its parent, and so on.
void Leases::add_neighbours(std::vector<Ino>& folders, Time now) {
  const Time patience = kSecond / 2 + 4 * volume(volume_of(folders.back())).round_trip();
  rounds_ = now - std::exchange(last_wait_, now) > patience ? 0 : rounds_ + 1;
  // One `cat` takes a round or two.
  if (rounds_ < 2) return;
  const size_t most = std::min(folders.size() + (size_t{2} << 2 * std::min<size_t>(rounds_ - 1, 8)),
                               kMaxFoldersWantedAtOnce);
  absl::flat_hash_set<Ino> seen;
  Ino top = folders.back();
  for (; top != Ino::none && !seen.contains(top); top = index_.home_of(top)) {
    seen.insert(top);
    for (std::deque<Ino> line = {top}; !line.empty(); line.pop_front()) {
      if (folders.size() >= most || seen.size() > kMaxLeasedFolders) return;
      const Ino folder = line.front();
      const std::optional<Inode> inode = index_.last_known(folder);
      if (!inode || (inode->size > kMostNeighboursNames && !index_.was_listed(folder))) continue;
      const auto found = volumes_.find(volume_of(folder));
      if (found == volumes_.end()) continue;
      if (!found->second->holder.holds(folder) && is_worth_asking(folder, now))
        folders.push_back(folder);
      index_.for_each_name(folder, [&](const NameFact& name) {
        if (name.type == DT_DIR && seen.insert(name.ino).second) line.push_back(name.ino);
      });
    }
  }
}

// The cache learns from guesses what to keep, and a leased read makes none.
void Leases::mark_used() {
  const Time since = std::exchange(marked_at_, boot_time());
  for (const auto& [id, volume] : volumes_) {
    volume->holder.for_each_inode([&](Ino ino) {
      if (last_use(ino) <= since) return;
      index_.mark_used(ino);
      const std::optional<Inode> inode = index_.last_known(ino);
      const auto root = inode ? index_.view().find_chunk(inode->content, ino) : std::nullopt;
      if (root) fetcher_.cache().segments().touch(root->segment);
    });
  }
}

}  // namespace ahead::client
