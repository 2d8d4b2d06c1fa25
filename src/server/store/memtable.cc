#include "server/store/memtable.h"

#include <absl/container/inlined_vector.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <mutex>
#include <span>
#include <vector>

#include "base/result.h"

namespace ahead::server {
namespace {

constexpr size_t kBuckets = 256 * 1024;  // about as many as a full buffer has keys
// The writer sorts new keys while they are in the processor's cache, so a scan has few to sort.
constexpr size_t kKeysPerSort = 4096;
constexpr size_t kMostKeysInRun = 64 * 1024;  // scans wait for a merge

// Users choose names, so it must be seeded. Abseil leaves a std::string_view to std::hash, which is
// not.
uint64_t hash_of_key(std::string_view key) {
  return absl::HashOf(absl::string_view(key.data(), key.size()));
}

// What RocksDB calls an internal key. The tag is a sequence number and a type, and of one key's
// versions the highest comes first.
struct VersionedKey {
  explicit VersionedKey(const rocksdb::Slice& bytes)
      : key(bytes.data(), bytes.size() - sizeof tag) {
    std::memcpy(&tag, key.end(), sizeof tag);
  }

  std::string_view key;
  uint64_t tag = 0;
};

// One version of a key. RocksDB's entry follows it in memory, and begins with the length of its
// internal key. A key's first version also stands for the key itself.
struct Node {
  const char* entry() const { return reinterpret_cast<const char*>(this + 1); }
  VersionedKey versioned() const {
    const auto size = static_cast<uint8_t>(*entry());
    return VersionedKey(size < 0x80 ? rocksdb::Slice(entry() + 1, size)
                                    : rocksdb::GetLengthPrefixedSlice(entry()));
  }
  std::string_view key() const { return versioned().key; }

  union {
    struct {
      const Node* newest;  // atomic
      Node* next_in_bucket;
      const Node* key_added_before;
    } first;
    struct {
      const Node* older;
      const Node* much_older;  // by Myers's rule, so that a search takes logarithmic time
      size_t depth;
    } later;
  };
};

// A key's versions. A stream's row can have a hundred thousand, which an old snapshot must pass.
struct Versions {
  const Node* newest() const { return __atomic_load_n(&oldest->first.newest, __ATOMIC_ACQUIRE); }
  const Node* older(const Node* node) const { return node == oldest ? nullptr : node->later.older; }
  const Node* much_older(const Node* node) const {
    return node == oldest ? oldest : node->later.much_older;
  }
  size_t depth(const Node* node) const { return node == oldest ? 0 : node->later.depth; }

  // The newest whose tag is at most this, or null.
  const Node* at_most(uint64_t tag) const {
    const Node* node = newest();
    while (node && node->versioned().tag > tag) {
      const Node* const far = much_older(node);
      node = far != node && far->versioned().tag > tag ? far : older(node);
    }
    return node;
  }

  const Node* oldest = nullptr;
};

// A key in a run. Most comparisons need only the 16 bytes that are copied here.
struct Item {
  explicit Item(std::string_view key, const Node* first = nullptr) : node(first) {
    uint64_t words[2] = {};
    key.copy(reinterpret_cast<char*>(words), sizeof words);
    high = __builtin_bswap64(words[0]), low = __builtin_bswap64(words[1]);
  }
  bool is_before(const Item& other, const auto& others_key) const {
    if (high != other.high) return high < other.high;
    return low != other.low ? low < other.low : node->key() < others_key();
  }
  bool operator<(const Item& other) const {
    return is_before(other, [&] { return other.node->key(); });
  }

  uint64_t high = 0, low = 0;
  const Node* node = nullptr;
};

using Run = std::vector<Item>;
using Runs = std::vector<std::shared_ptr<const Run>>;

class HashedMemTable final : public rocksdb::MemTableRep {
 public:
  using MemTableRep::MemTableRep;

  rocksdb::KeyHandle Allocate(size_t size, char** entry) override {
    size_t room = sizeof(Node) + size + alignof(Node) - 1;
    void* node = MemTableRep::Allocate(room, entry);
    std::align(alignof(Node), sizeof(Node) + size, node, room);
    *entry = static_cast<char*>(node) + sizeof(Node);
    return node;
  }
  void Insert(rocksdb::KeyHandle handle) override;

  bool Contains(const char* entry) const override {
    const VersionedKey wanted(rocksdb::GetLengthPrefixedSlice(entry));
    const Versions versions{find(wanted.key)};
    const Node* const node = versions.oldest ? versions.at_most(wanted.tag) : nullptr;
    return node && node->versioned().tag == wanted.tag;
  }
  size_t ApproximateMemoryUsage() override {
    return keys_.load(std::memory_order_relaxed) * (sizeof(Item) + sizeof(Bucket));
  }
  Iterator* GetIterator(rocksdb::Arena*) override;
  Iterator* GetDynamicPrefixIterator(rocksdb::Arena* arena) override;

  // The key's first version, or null.
  Node* find(std::string_view key) const {
    return last_added_.load(std::memory_order_acquire) ? find(key, hash_of_key(key)) : nullptr;
  }
  // Every key that had been added when this call began is in exactly one of them.
  std::shared_ptr<const Runs> runs(size_t most_merged = kKeysPerSort);

 private:
  // A pointer to the first key. Its top 16 bits are a Bloom filter of the bucket's keys.
  using Bucket = std::atomic<uint64_t>;
  static constexpr int kPointerBits = 48;

  static uint64_t filter_of(uint64_t hash) {
    return (uint64_t{1} << (hash >> 60) | uint64_t{1} << (hash >> 56 & 15)) << kPointerBits;
  }
  static Node* first_in(uint64_t bucket) {
    return reinterpret_cast<Node*>(bucket % (uint64_t{1} << kPointerBits));  // NOLINT
  }
  Node* find(std::string_view key, uint64_t hash) const {
    const uint64_t bucket = buckets_[hash % kBuckets].load(std::memory_order_acquire);
    Node* node = (~bucket & filter_of(hash)) == 0 ? first_in(bucket) : nullptr;
    while (node && node->key() != key) node = node->first.next_in_bucket;
    return node;
  }

  std::unique_ptr<Bucket[]> buckets_;  // from the first key on, so that an idle volume has none
  std::atomic<size_t> keys_ = 0;
  std::atomic<const Node*> last_added_ = nullptr;

  std::mutex sorting_;
  const Node* last_sorted_ = nullptr;
  std::shared_ptr<const Runs> runs_ = std::make_shared<Runs>();
};

void HashedMemTable::Insert(rocksdb::KeyHandle handle) {
  Node& node = *static_cast<Node*>(handle);
  const VersionedKey added = node.versioned();
  const uint64_t hash = hash_of_key(added.key);
  if (!buckets_) buckets_ = std::make_unique<Bucket[]>(kBuckets);
  Bucket& bucket = buckets_[hash % kBuckets];
  const uint64_t before = bucket.load(std::memory_order_relaxed);
  if (Node* const oldest = find(added.key, hash)) {
    const Versions versions{oldest};
    const Node *const older = versions.newest(), *const far = versions.much_older(older),
                      *const further = versions.much_older(far);
    AHEAD_CHECK(older->versioned().tag < added.tag);
    const bool doubles = versions.depth(older) + versions.depth(further) == 2 * versions.depth(far);
    node.later = {older, doubles ? further : older, versions.depth(older) + 1};
    __atomic_store_n(&oldest->first.newest, &node, __ATOMIC_RELEASE);
    return;
  }
  node.first = {&node, first_in(before), last_added_.load(std::memory_order_relaxed)};
  const auto address = reinterpret_cast<uint64_t>(&node);
  AHEAD_CHECK(address >> kPointerBits == 0);
  bucket.store(before >> kPointerBits << kPointerBits | filter_of(hash) | address,
               std::memory_order_release);
  last_added_.store(&node, std::memory_order_release);
  const size_t keys = keys_.load(std::memory_order_relaxed) + 1;
  keys_.store(keys, std::memory_order_relaxed);
  if (keys % kKeysPerSort == 0) runs(kMostKeysInRun);
}

std::shared_ptr<const Runs> HashedMemTable::runs(size_t most_merged) {
  const std::lock_guard lock(sorting_);
  const Node* const last = last_added_.load(std::memory_order_acquire);
  if (last == last_sorted_) return runs_;
  Run run;
  for (const Node* node = last; node != last_sorted_; node = node->first.key_added_before)
    run.emplace_back(node->key(), node);
  last_sorted_ = last;
  std::sort(run.begin(), run.end());
  Runs runs = *runs_;
  for (; !runs.empty(); runs.pop_back()) {
    const Run& earlier = *runs.back();
    if (earlier.size() >= 2 * run.size() || earlier.size() + run.size() > most_merged) break;
    Run merged;
    merged.reserve(earlier.size() + run.size());
    std::merge(earlier.begin(), earlier.end(), run.begin(), run.end(), std::back_inserter(merged));
    run = std::move(merged);
  }
  runs.push_back(std::make_shared<const Run>(std::move(run)));
  return runs_ = std::make_shared<const Runs>(std::move(runs));
}

// RocksDB deletes some iterators, only destroys others, and does neither to those of look-ups. So
// each kind of ours sees to its own memory. The store never reads backwards.
class ForwardIterator : public rocksdb::MemTableRep::Iterator {
 public:
  static void operator delete(void*) {}  // NOLINT

  bool Valid() const override { return node_ != nullptr; }
  const char* key() const override { return node_->entry(); }
  void Prev() override { AHEAD_CHECK(false); }
  void SeekForPrev(const rocksdb::Slice&, const char*) override { AHEAD_CHECK(false); }
  void SeekToLast() override { AHEAD_CHECK(false); }

 protected:
  explicit ForwardIterator(HashedMemTable& table) : table_(table) {}

  HashedMemTable& table_;
  Versions versions_;
  const Node* node_ = nullptr;
};

// Goes through the versions of one key.
class LookUp final : public ForwardIterator {
 public:
  explicit LookUp(HashedMemTable& table) : ForwardIterator(table) {}

  void Seek(const rocksdb::Slice& internal_key, const char*) override {
    const VersionedKey wanted(internal_key);
    versions_ = {table_.find(wanted.key)};
    node_ = versions_.oldest ? versions_.at_most(wanted.tag) : nullptr;
  }
  void Next() override { node_ = versions_.older(node_); }
  void SeekToFirst() override { AHEAD_CHECK(false); }
};

// As a first base class, it is the last thing to be destroyed.
struct OwnMemory {
  ~OwnMemory() { ::operator delete(memory); }
  void* const memory;
};

class Scan final : private OwnMemory, public ForwardIterator {
 public:
  Scan(void* own, HashedMemTable& table) : OwnMemory{own}, ForwardIterator(table) {}

  void SeekToFirst() override { start_at({}); }
  void Seek(const rocksdb::Slice& internal_key, const char*) override {
    const VersionedKey wanted(internal_key);
    start_at(wanted.key);
    if (node_ && node_->key() == wanted.key && !(node_ = versions_.at_most(wanted.tag))) next_key();
  }
  void Next() override {
    if (!(node_ = versions_.older(node_))) next_key();
  }

 private:
  void start_at(std::string_view key) {
    runs_ = table_.runs();
    rests_.clear();
    const Item wanted(key);
    for (const auto& run : *runs_) {
      const auto from = std::ranges::partition_point(
          *run, [&](const Item& item) { return item.is_before(wanted, [&] { return key; }); });
      if (from != run->end()) rests_.emplace_back(from, run->end());
    }
    next_key();
  }

  void next_key() {
    node_ = nullptr;
    if (rests_.empty()) return;
    const auto least = std::min_element(rests_.begin(), rests_.end(), [](auto one, auto other) {
      return one.front() < other.front();
    });
    versions_ = {least->front().node};
    node_ = versions_.newest();
    *least = least->subspan(1);
    if (least->empty()) return void(rests_.erase(least));
    constexpr size_t kAhead = 4;
    const char* const soon = (*least)[std::min(kAhead, least->size() - 1)].node->entry();
    for (const int offset : {-int{sizeof(Node)}, 40, 104}) __builtin_prefetch(soon + offset);
  }

  std::shared_ptr<const Runs> runs_;
  absl::InlinedVector<std::span<const Item>, 16> rests_;
};

rocksdb::MemTableRep::Iterator* HashedMemTable::GetIterator(rocksdb::Arena*) {
  void* const memory = ::operator new(sizeof(Scan));
  return ::new (memory) Scan(memory, *this);
}

// Without a prefix extractor, only MemTableRep::Get() asks for this one.
rocksdb::MemTableRep::Iterator* HashedMemTable::GetDynamicPrefixIterator(rocksdb::Arena* arena) {
  AHEAD_CHECK(!arena);
  alignas(LookUp) thread_local std::byte memory[sizeof(LookUp)];
  return ::new (memory) LookUp(*this);
}

class Factory final : public rocksdb::MemTableRepFactory {
 public:
  const char* Name() const override { return "HashedMemTable"; }
  using MemTableRepFactory::CreateMemTableRep;
  rocksdb::MemTableRep* CreateMemTableRep(const rocksdb::MemTableRep::KeyComparator&,
                                          rocksdb::Allocator* allocator,
                                          const rocksdb::SliceTransform* prefixes,
                                          rocksdb::Logger*) override {
    AHEAD_CHECK(!prefixes);
    return new HashedMemTable(allocator);
  }
};

}  // namespace

std::shared_ptr<rocksdb::MemTableRepFactory> hashed_memtables() {
  return std::make_shared<Factory>();
}

}  // namespace ahead::server
