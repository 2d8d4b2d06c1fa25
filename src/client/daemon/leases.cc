#include "client/daemon/leases.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/log.h"
#include "client/daemon/leases_volume.h"
#include "wire/local/lease_history.h"
#include "wire/protocol/steps.h"

namespace ahead::client {

Time boot_time() {
  timespec now;
  clock_gettime(CLOCK_BOOTTIME, &now);
  return now.tv_sec * kSecond + now.tv_nsec;
}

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
    if (slots_taken_ == kMaxLeasedInodes) return wake_at(0);  // for make_room()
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

bool Leases::was_read_within(VolumeId volume, Time time) const {
  const auto found = volumes_.find(volume);
  if (!uses_ || found == volumes_.end()) return false;
  Time latest = 0;
  found->second->holder.for_each_folder(
      [&](Ino folder, size_t, Time) { latest = std::max(latest, stamp_of(folder)); });
  return latest != 0 && boot_time() - latest < time;
}

Time Leases::stamp_of(Ino ino) const {
  const uint32_t slot = table_.slot_of(ino);
  const LeaseUses::Use& use = uses_->uses[slot];
  const Time stamp = std::max(use.read.last({}), use.passed.last({}));
  // An earlier one is of the slot's former inode.
  return table_.entries[slot].ino == ino && stamp > emptied_at() ? stamp : 0;
}

// Readers find no lease meanwhile, and ask the servers.
void Leases::refill_table() {
  uses_->emptied_at = boot_time() + kLeaseTermNanoseconds;  // in case the daemon is killed here
  for (LeaseTable::Entry& entry : table_.entries) {
    for (std::atomic<Version>& version : entry.versions)
      version.store(0, std::memory_order_release);
    entry.ino.store(Ino::none, std::memory_order_release);
  }
  table_.withdrawals++;
  slots_taken_ = 0;
  uses_->emptied_at = boot_time() + kMillisecond;  // stamps are rounded up
  for (const auto& [id, volume] : volumes_) volume->holder.publish_all();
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
  if (withheld.empty() && writer != LeaseReader::mount) note_if_job_waits(batch);
  if (withheld.empty() || (slots_taken_ == 0 && emptied_at() == 0)) return withheld;
  give_back_moved_folders(batch);
  add_reads(batch, writer);
  return withheld;
}

Leases::Withheld Leases::withhold(Ino file) {
  if (!uses_) return {};
  return {{volume_of(file), volume(volume_of(file)).holder.withhold({.inodes = {file}})}};
}

void Leases::judged(const Withheld& withheld, const Judgement* judgement) {
  if (!withheld.empty()) last_verdict_ = boot_time();
  for (const auto& [id, facts] : withheld) volume(id).holder.judged(facts, judgement);
}

// The sequencer would recall these, which would cost each rmdir of `rm -r` a round trip more.
void Leases::give_back_moved_folders(const Batch& batch) {
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const auto* mutation = std::get_if<Mutation>(step);
    if (!mutation || !takes_a_name_away(*mutation)) continue;
    const std::optional<Ino> moved = index_.view().find_name(mutation->folder, mutation->name);
    if (moved) volume(volume_of(mutation->folder)).holder.give_back({*moved});
  }
}

void Leases::add_reads(Batch& batch, LeaseReader writer) const {
  const Timing& timing = link_of_(VolumeId::root).timing();
  const LeaseHistory history{table_, *uses_, index_.view(),
                             wall_time().count() + timing.clock_offset() - boot_time()};
  // The mount serves many programs, so its own reads count too.
  const LeaseReader except = writer == LeaseReader::mount ? LeaseReader{} : writer;
  std::ranges::move(history.reads_of_changes(batch.steps, except, timing.round_trip()),
                    std::back_inserter(batch.leased_reads));
}

}  // namespace ahead::client
