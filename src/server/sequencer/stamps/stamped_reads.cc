#include "server/sequencer/stamps/stamped_reads.h"

#include "server/sequencer/backdating.h"

namespace ahead::server {
namespace {

constexpr size_t kMostBytes = 64 * kMiB, kBytesPerRun = 64;
// A writer waits while its directory's list is flushed: a third of a millisecond at most.
constexpr size_t kMostReadsInList = 16 * 1024;
// A change is nearly always saved within a second of its time, so few can tell what is older.
constexpr Time kLeastLife = kSecond, kLongestLife = 30 * kSecond;
constexpr size_t kWholeFolderBuckets = kReadTimeBuckets / 8;

}  // namespace

void StampedReads::set_clock(Time now, const Tables& tables) { now_ = now, tables_ = tables; }

void StampedReads::add(Ino folder, StreamId reader, std::vector<FactKey> reads, Time held_for) {
  if (reads.empty() || !tables_[0]) return;
  const auto [at, is_new] = lists_.try_emplace(folder, List{.since = now_});
  if (is_new) order_.emplace_back(now_, folder), bytes_ += kBytesPerRun;
  List& list = at->second;
  const size_t bytes = kBytesPerRun + reads.capacity() * sizeof(FactKey);
  list.reads += reads.size(), list.bytes += bytes, bytes_ += bytes;
  list.runs.push_back({reader, now_, held_for, std::move(reads)});
  if (list.reads > kMostReadsInList) flush(folder);
  while (bytes_ > kMostBytes) retire_oldest();
}

void StampedReads::flush(Ino folder) {
  const auto list = lists_.extract(folder);
  if (!list) return;
  bytes_ -= list.mapped().bytes;
  for (const Run& run : list.mapped().runs) {
    // As BatchStamper::note_read(), DateCheck::check() and Backdating::note_hold() would.
    for (const FactKey read : run.reads) {
      const ReadTimes::Fact fact{static_cast<uint64_t>(read)};
      const Time until = run.at + run.held_for;
      if (aspect_of(read) == Aspect::access) {
        tables_[uses]->note(Backdating::of_access(fact), run.reader, until);
        continue;
      }
      tables_[aspect_of(read) == Aspect::name ? names_read : reads]->note(fact, run.reader, run.at);
      if (run.held_for > 0) tables_[uses]->note(Backdating::of_hold(fact), run.reader, until);
    }
  }
  for (ReadTimes* const table : tables_) table->flush();
}

void StampedReads::retire_oldest() {
  const auto [since, folder] = order_.front();
  order_.pop_front();
  bytes_ -= kBytesPerRun;
  const auto list = lists_.find(folder);
  if (list == lists_.end() || list->second.since != since) return;
  if (list->second.runs.back().at > now_ - kLeastLife) return flush(folder);
  if (!whole_folders_) whole_folders_.emplace(kWholeFolderBuckets, 0);
  for (const Run& run : list->second.runs)
    whole_folders_->note(ReadTimes::fact_of(folder), run.reader, run.at + run.held_for);
  whole_folders_->flush();
  bytes_ -= list->second.bytes;
  lists_.erase(list);
}

void StampedReads::expire() {
  constexpr size_t kMostAtOnce = 4096;
  for (size_t left = kMostAtOnce;
       left > 0 && !order_.empty() && order_.front().first < now_ - kLongestLife; left--)
    retire_oldest();
}

Time StampedReads::settle_names(Ino folder, StreamId except) {
  flush(folder);
  return whole_folders_ ? whole_folders_->last_read(ReadTimes::fact_of(folder), except) : 0;
}

Time StampedReads::settle_inode(Ino ino, StreamId except) {
  const InodeRow* const row = lists_.empty() && !whole_folders_ ? nullptr : state_.find(ino);
  // No stamp stands for a file with more links, and it was detached as it got them.
  if (!row || row->inode.is_folder() || row->inode.links > kMaxLinksOfSummedFile) return 0;
  Time latest = 0;
  for (const Home& home : row->homes) latest = std::max(latest, settle_names(home.folder, except));
  return latest;
}

void StampedReads::detach(Ino file) {
  const Time latest = settle_inode(file, StreamId{});
  if (latest == 0) return;
  tables_[reads]->note(ReadTimes::fact_of(file), StreamId{}, latest);
  tables_[reads]->flush();
}

}  // namespace ahead::server
