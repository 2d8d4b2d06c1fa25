#include "server/sequencer/read_times.h"

#include <absl/hash/hash.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>

#include "base/quick_hash.h"
#include "base/result.h"

namespace ahead::server {
namespace {

constexpr size_t kNotesPerFlush = 64;

// Never 0, which is the tag of an empty entry.
uint32_t tag_of(ReadTimes::Fact fact) { return static_cast<uint64_t>(fact) >> 32 | 1; }

}  // namespace

ReadTimes::Fact ReadTimes::fact_of(Ino ino, std::string_view name) {
  // Seeded anew in each process, so that nobody can aim reads at a colleague's bucket.
  const uint64_t seed = absl::Hash<Ino>()(ino);
  return Fact{name.empty() ? mix(seed, 0) : hash_text(name, seed)};
}

// The pages are left untouched, so a small share never pays for most of the table.
ReadTimes::ReadTimes(size_t buckets, Time start) : start_(start), mask_(buckets - 1) {
  const size_t bytes = buckets * sizeof(Bucket);
  void* const table =
      ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  AHEAD_CHECK(table != MAP_FAILED && (buckets & mask_) == 0);
  buckets_.reset(static_cast<Bucket*>(table), [bytes](Bucket* all) { ::munmap(all, bytes); });
}

void ReadTimes::expect_crowd() {
  const size_t bytes = (mask_ + 1) * sizeof(Bucket);
  ::madvise(buckets_.get(), bytes, MADV_HUGEPAGE);
  // A new sequencer is idle for two round trips, and then gets a failover's whole backlog.
  if (notes_.capacity() == 0) ::madvise(buckets_.get(), bytes, MADV_POPULATE_WRITE);
}

// Reading an untouched page maps the kernel's page of zeros, and replacing that at the first write
// interrupts every core. That would take most of a new sequencer's time for seconds.
ReadTimes::Bucket& ReadTimes::touch(Fact fact) const {
  Bucket& bucket = bucket_of(fact);
  bucket.padding[0] = 0;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return bucket;
}

Time ReadTimes::Entry::last_read(StreamId except) const {
  const bool is_only_reader = reader == except && reader != StreamId{};
  return is_only_reader ? latest - Time{others_before} * kMicrosecond : latest;
}

void ReadTimes::Entry::add(StreamId by, Time at) {
  const StreamId newest = at >= latest ? by : reader;
  const Time by_others = std::max(last_read(newest), by == newest ? 0 : at);
  latest = std::max(latest, at);
  reader = newest;
  others_before = std::min<Time>((latest - by_others) / kMicrosecond, UINT32_MAX);
}

void ReadTimes::note(Fact fact, StreamId reader, Time at) {
  const Bucket& bucket = bucket_of(fact);
  __builtin_prefetch(&bucket.entries[0], 1);
  __builtin_prefetch(&bucket.entries[3].tag, 1);
  notes_.push_back({fact, reader, at});
  if (notes_.size() == kNotesPerFlush) flush();
}

void ReadTimes::flush() {
  for (const auto& [fact, reader, at] : notes_) {
    Bucket& bucket = touch(fact);
    Entry* entry = std::ranges::find(bucket.entries, tag_of(fact), &Entry::tag);
    if (entry == std::end(bucket.entries)) {
      entry = std::ranges::min_element(bucket.entries, {}, &Entry::latest);
      const Entry victim = *entry;
      // The fact may have had an entry before, so it starts with all that has been evicted.
      *entry = bucket.evicted;
      entry->tag = tag_of(fact);
      bucket.evicted.add(StreamId{}, victim.last_read(victim.reader));
      bucket.evicted.add(victim.reader, victim.latest);
    }
    entry->add(reader, at);
  }
  notes_.clear();
}

Time ReadTimes::last_read(Fact fact, StreamId except) const {
  const Bucket& bucket = touch(fact);
  const Entry* entry = std::ranges::find(bucket.entries, tag_of(fact), &Entry::tag);
  const Entry& known = entry == std::end(bucket.entries) ? bucket.evicted : *entry;
  return std::max(start_, known.last_read(except));
}

}  // namespace ahead::server
