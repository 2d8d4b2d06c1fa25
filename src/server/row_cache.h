#pragma once

#include <absl/container/node_hash_map.h>

#include <array>

#include "store/entry.h"
#include "store/state.h"

namespace ahead {

// One table's rows in memory, absent ones too. A row that the store does not have yet stays; the
// others go when they have not been used for a while. For server/ledger.h.
template <class Value>
class RowCache {
 public:
  struct Slot {
    std::optional<Value> row;
    Position written = 0;  // the entry that made it so, if this sequencer wrote it
    bool used = false;
    bool tentative = false;
  };

  const Slot& find(const Key<Value>& key, const State& store) { return load(key, store).second; }

  Slot& change(const Key<Value>& key, const State& store) {
    Item& item = load(key, store);
    if (!std::exchange(item.second.tentative, true)) undo_.push_back({&item, item.second.row});
    return item.second;
  }

  void write_changes(EntryWriter& entry) {
    std::string value;
    for (const Undo& undo : undo_) {
      const auto& [key, slot] = *undo.item;
      if (slot.row) {
        value.clear();
        Encoder{value}(*slot.row);
        entry.add({key, value});
      } else if (undo.row) {
        entry.add({key});
      }
    }
  }

  void keep(Position position) {
    for (const Undo& undo : undo_) {
      undo.item->second.written = position;
      undo.item->second.tentative = false;
    }
    undo_.clear();
  }

  void undo() {
    for (Undo& undo : undo_) {
      undo.item->second.row = std::move(undo.row);
      undo.item->second.tentative = false;
    }
    undo_.clear();
  }

  // Goes round the shards like a clock's hand, a little at a time.
  void trim(size_t most, Position committed) {
    for (int turns = 0; size_ > most && turns < kShardsTrimmedAtOnce; turns++) {
      Shard& shard = shards_[hand_++ % shards_.size()];
      size_ -= absl::erase_if(shard, [&](Item& item) {
        return !std::exchange(item.second.used, false) && item.second.written <= committed;
      });
    }
  }

 private:
  // Growing or trimming one of many small maps causes no pause that matters.
  static constexpr size_t kShards = 1024;
  static constexpr int kShardsTrimmedAtOnce = 8;

  using Shard = absl::node_hash_map<std::string, Slot>;
  using Item = typename Shard::value_type;

  struct Undo {
    Item* item = nullptr;
    std::optional<Value> row;
  };

  Item& load(const Key<Value>& key, const State& store) {
    const std::string_view bytes = key;
    const absl::string_view wanted(bytes.data(), bytes.size());
    const size_t hash = typename Shard::hasher{}(wanted);
    Shard& shard = shards_[(hash >> 40) % kShards];
    if (const auto found = shard.find(wanted, hash); found != shard.end()) {
      found->second.used = true;
      return *found;
    }
    size_++;
    return *shard.try_emplace(std::string(bytes), Slot{store.get(key)}).first;
  }

  std::vector<Shard> shards_{kShards};
  size_t size_ = 0;
  size_t hand_ = 0;
  std::vector<Undo> undo_;
};

}  // namespace ahead
