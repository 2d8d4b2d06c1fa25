#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <memory>

#include "store/entry.h"
#include "store/state.h"

namespace ahead {

// One table's rows in memory, absent ones too. A row that the store does not have yet stays; the
// others go when they have not been used for a while. For server/ledger.h.
template <class Value>
class RowCache {
 public:
  struct Slot {
    std::string_view key() const { return {key_bytes.data(), key_bytes.size()}; }

    absl::InlinedVector<char, 40> key_bytes;
    Position written = 0;  // the entry that made it so, if this sequencer wrote it
    bool used = false;
    bool tentative = false;
    bool blank = true;     // the store has not been asked, or has yet to answer
    bool awaited = false;  // land() is to come
    std::optional<Value> row;
  };

  const Slot& find(const Key<Value>& key, const State& store) { return load(key, store); }

  Slot& change(const Key<Value>& key, const State& store) {
    Slot& slot = load(key, store);
    if (!std::exchange(slot.tentative, true)) undo_.push_back({&slot, slot.row});
    return slot;
  }

  // Waiting for memory, or for the disk, is most of what finding a row costs. Rows that are
  // expected share one wait for the table, one for their slots, and one for the store.
  void expect(const Key<Value>& key) {
    const std::string_view bytes = key;
    const Probe probe{hash_of(bytes)};
    shard_of(probe.hash).prefetch(probe);
    expected_.push_back({probe.hash, expected_keys_.size(), bytes.size()});
    expected_keys_ += bytes;
  }

  // Adds those that are not here to `missing`. Each must be given to land(), with whatever the
  // store holds for it at any time from now on. `hashes` are for warm().
  void take_expected(std::vector<std::string>& missing, std::vector<size_t>& hashes) {
    for (const auto& [hash, start, size] : expected_) {
      hashes.push_back(hash);
      if (shard_of(hash).contains(Probe{hash})) continue;
      add(hash, missing.emplace_back(expected_keys_, start, size)).awaited = true;
    }
    expected_.clear();
    expected_keys_.clear();
  }

  // Brings one of `parts` of these rows into the processor's cache. It looks a few further ahead in
  // the table, so that the waits overlap.
  void warm(std::span<const size_t> hashes, size_t part, size_t parts) {
    constexpr size_t kAhead = 16;
    for (size_t i = hashes.size() * part / parts; i < hashes.size() * (part + 1) / parts; i++) {
      if (i + kAhead < hashes.size())
        shard_of(hashes[i + kAhead]).prefetch(Probe{hashes[i + kAhead]});
      Shard& shard = shard_of(hashes[i]);
      const auto found = shard.find(Probe{hashes[i]});
      if (found == shard.end()) continue;
      const char* const slot = reinterpret_cast<const char*>(found->slot.get());
      for (size_t line = 0; line < sizeof(Slot); line += 64) __builtin_prefetch(slot + line);
    }
  }

  // A slot that is still blank has not been changed since it was missed, so the value is right.
  const Slot& land(std::string_view key, const std::optional<std::string>& value,
                   const State& store) {
    const Probe probe{hash_of(key), key};
    Slot& slot = *shard_of(probe.hash).find(probe)->slot;
    if (std::exchange(slot.blank, false) && value) slot.row = store.parse<Value>(*value);
    slot.awaited = false;
    slot.used = true;
    return slot;
  }

  void write_changes(EntryWriter& entry) {
    for (const auto& [slot, before] : undo_) {
      if (slot->row) {
        encoded_.clear();
        Encoder{encoded_}(*slot->row);
        entry.add({slot->key(), encoded_});
      } else if (before) {
        entry.add({slot->key()});
      }
    }
  }

  void keep(Position position) {
    for (const Undo& undo : undo_) {
      undo.slot->written = position;
      undo.slot->tentative = false;
    }
    undo_.clear();
  }

  void undo() {
    for (Undo& undo : undo_) {
      undo.slot->row = std::move(undo.row);
      undo.slot->tentative = false;
    }
    undo_.clear();
  }

  // Goes round the shards like a clock's hand, a little at a time.
  void trim(size_t most, Position committed) {
    for (size_t looked_at = 0, turns = 0; size_ > most && turns < kShards / 16; turns++) {
      // The further over it is, the harder it tries.
      if (looked_at > size_ - most) return;
      Shard& shard = shards_[hand_++ % kShards];
      looked_at += shard.size();
      size_ -= absl::erase_if(shard, [&](const Item& item) {
        Slot& slot = *item.slot;
        return !std::exchange(slot.used, false) && slot.written <= committed && !slot.awaited;
      });
    }
  }

 private:
  // Growing or trimming one of many small tables causes no pause that matters.
  static constexpr size_t kShards = 512;

  struct Item {
    size_t hash = 0;
    std::unique_ptr<Slot> slot;
  };
  // Without a key, it matches on the hash alone, and touches no slot.
  struct Probe {
    size_t hash = 0;
    std::string_view key;
  };
  struct Rules {
    using is_transparent = void;
    size_t operator()(const auto& item) const { return item.hash; }
    bool operator()(const Item& a, const Item& b) const { return a.slot == b.slot; }
    bool operator()(const Item& item, const Probe& probe) const {
      return item.hash == probe.hash && (probe.key.empty() || item.slot->key() == probe.key);
    }
  };
  using Shard = absl::flat_hash_set<Item, Rules, Rules>;

  struct Undo {
    Slot* slot = nullptr;
    std::optional<Value> row;
  };
  struct Expected {
    size_t hash = 0, start = 0, size = 0;
  };

  // The key has just been written, and is read in the same pieces, or the processor would stall.
  static size_t hash_of(std::string_view key) {
    const size_t hash = absl::Hash<uint64_t>{}(number_of(key));
    return rest_of(key).empty() ? hash : hash ^ absl::Hash<std::string_view>{}(rest_of(key));
  }
  Shard& shard_of(size_t hash) { return shards_[(hash >> 40) % kShards]; }

  Slot& add(size_t hash, std::string_view key) {
    size_++;
    Item item{hash, std::make_unique<Slot>()};
    item.slot->key_bytes.assign(key.begin(), key.end());
    return *shard_of(hash).insert(std::move(item)).first->slot;
  }

  Slot& load(const Key<Value>& key, const State& store) {
    const Probe probe{hash_of(key), key};
    Shard& shard = shard_of(probe.hash);
    const auto found = shard.find(probe);
    Slot& slot = found != shard.end() ? *found->slot : add(probe.hash, key);
    if (std::exchange(slot.blank, false)) slot.row = store.get(key);
    slot.used = true;
    return slot;
  }

  std::vector<Shard> shards_{kShards};
  size_t size_ = 0;
  size_t hand_ = 0;
  std::vector<Undo> undo_;
  std::vector<Expected> expected_;
  std::string expected_keys_;
  std::string encoded_;
};

}  // namespace ahead
