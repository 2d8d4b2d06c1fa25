#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "server/sequencer/state/slot_index.h"
#include "server/sequencer/state/wants.h"
#include "server/store/entry.h"
#include "server/store/history.h"

namespace ahead::server {

// One table's rows in memory, absent ones too. A row that the store does not have yet stays; the
// others go when they have not been used for a while. For the StateCache.
template <class Value>
class RowCache {
 public:
  struct alignas(64) Slot {
    std::string_view key() const { return {key_bytes.data(), key_bytes.size()}; }

    absl::InlinedVector<char, 40> key_bytes;  // empty while the slot is free
    uint64_t hash = 0;
    Position written = 0;  // the entry that made it so, if this sequencer wrote it
    uint8_t heat = 0;      // rises with each use, and falls each time that trim() passes
    bool tentative = false;
    bool blank = true;        // the store has not been asked, or has yet to answer
    bool awaited = false;     // land() is to come
    SnapshotId snapshot = 0;  // for a row in a snapshot, which one
    std::optional<Value> row;
  };

  const Slot& find(const Key<Value>& key, const State& store) { return load(key, store); }

  // For a row of that snapshot, which the store has. What is here may be from before it was taken,
  // or from an earlier one in the same slot.
  const Slot& find_frozen(const Key<Value>& key, const State& store, SnapshotId snapshot) {
    Slot& slot = load(key, store);
    if (std::exchange(slot.snapshot, snapshot) != snapshot &&
        (!slot.row || slot.row->since != snapshot)) {
      slot.row = store.get(key);
      store_reads_++;
    }
    return slot;
  }

  Slot& change(const Key<Value>& key, const State& store) {
    Slot& slot = load(key, store);
    if (!std::exchange(slot.tentative, true)) undo_.push_back({&slot, slot.row});
    return slot;
  }

  size_t changed_rows() const { return undo_.size(); }
  // Calls `visit` with each tentative change: the row before, and after.
  void for_each_change(const auto& visit) const {
    for (const auto& [slot, before] : undo_) visit(before, slot->row);
  }
  uint64_t store_reads() const { return store_reads_; }

  // False if the row is not here. It must then be given to land(), with whatever the store holds
  // for it at any time from now on. The key is not looked at otherwise.
  bool expect(uint64_t hash, std::string_view key) {
    if (likely_slot(hash)) return true;
    add(hash, key).awaited = true;
    return false;
  }

  // A slot that is still blank has not been changed since it was missed, so the value is right.
  const Slot& land(std::string_view key, const std::optional<std::string>& value,
                   const State& store) {
    Slot& slot = *slot_of(hash_key(key), key);
    if (std::exchange(slot.blank, false) && value) slot.row = store.parse<Value>(*value);
    slot.awaited = false;
    return slot;
  }

  // Waiting for memory is most of what finding a row costs, and ten waits that overlap take no
  // longer than one. So these start to fetch a row's place in the index, and later the row.
  void warm_index(uint64_t hash) const { index_.warm(hash); }
  void warm(uint64_t hash) {
    if (const Slot* slot = likely_slot(hash)) prefetch(slot, sizeof *slot);
  }
  // It goes by the hash alone, so it touches no slot, and once in a long while is wrong.
  const Slot* likely_slot(uint64_t hash) {
    return at(index_.find(hash, [](uint32_t) { return true; }));
  }

  void write_changes(EntryWriter& entry, SnapshotId newest, SnapshotId last_marked) {
    for (const auto& [slot, before] : undo_) {
      if constexpr (HasHistory<Value>) {
        [[maybe_unused]] const bool is_kept = write_history(entry, *slot, before, newest);
        if constexpr (std::is_same_v<Value, InodeRow>)
          index_change(entry, *slot, before && !is_kept ? before->changed_after : 0, last_marked);
      }
      if (slot->row) {
        encoded_.clear();
        append_encoded(encoded_, *slot->row);
        entry.add({slot->key(), encoded_});
      } else if (before) {
        entry.add({slot->key()});
      }
    }
  }

  void keep(Position position) {
    for (const Undo& undo : undo_) {
      undo.slot->written = position;
      undo.slot->heat = 0;  // writing takes many uses, and most new rows are not read again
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

  // Goes round the slots like a clock's hand. The further over it is, the harder it tries.
  void trim(size_t most, Position committed) {
    // However many rows a message has brought in, and however hot, that many can go.
    const size_t most_looks = 16 * 1024 + 2 * kMostHeat * std::exchange(added_, 0);
    if (size() <= most) return;
    for (size_t looks = std::min(4 * (size() - most), most_looks); looks > 0; looks--) {
      hand_ = (hand_ + 1) % slots_;
      Slot& slot = *at(hand_);
      if (slot.key().empty()) continue;
      if (slot.heat > kUsedOnce) {
        slot.heat--;
        continue;
      }
      if (slot.written > committed || slot.awaited) continue;
      index_.warm(slot.hash);
      free_.push_back(hand_);
      leaving_.emplace_back(slot.hash, hand_);
      std::destroy_at(&slot);
      std::construct_at(&slot);
      if (size() == most) break;
    }
    for (const auto& [hash, number] : leaving_) index_.erase(hash, number);
    leaving_.clear();
  }

 private:
  static constexpr uint32_t kBlockSlots = 256;
  // Most rows are used once. They go first, so that those that come back now and then can stay.
  static constexpr uint8_t kUsedOnce = 1, kMostHeat = 8;

  struct Undo {
    Slot* slot = nullptr;
    std::optional<Value> row;
  };

  // Saves the old value if the newest snapshot shows it, and says so: see server/store/history.h.
  static bool write_history(EntryWriter& entry, Slot& slot, const std::optional<Value>& before,
                            SnapshotId newest) {
    if (slot.row) slot.row->since = newest;
    if (!before || before->since >= newest || in_snapshot(Ino{number_of(slot.key())})) return false;
    if constexpr (std::is_same_v<Value, InodeRow>) {
      if (before->inode.links == 0) return false;
      if (slot.row) slot.row->has_history = true;
    }
    entry.add({history_key(slot.key(), newest), encode(*before)});
    return true;
  }

  // Moves the inode's key in the index of server/store/difference.h. 0 stands for no key.
  static void index_change(EntryWriter& entry, Slot& slot, SnapshotId from, SnapshotId to) {
    const Ino ino{number_of(slot.key())};
    if (!slot.row || in_snapshot(ino)) to = 0;
    if (slot.row) slot.row->changed_after = to;
    if (from == to) return;
    if (from != 0) entry.add({changed_inode_key(from, ino)});
    if (to != 0) entry.add({changed_inode_key(to, ino), ""});
  }

  size_t size() const { return slots_ - free_.size(); }
  Slot* at(uint32_t number) {
    if (number == SlotIndex::kNone) return nullptr;
    return &blocks_[number / kBlockSlots][number % kBlockSlots];
  }
  Slot* slot_of(uint64_t hash, std::string_view key) {
    return at(index_.find(hash, [&](uint32_t number) { return at(number)->key() == key; }));
  }

  Slot& add(uint64_t hash, std::string_view key) {
    if (free_.empty()) {
      if (slots_ % kBlockSlots == 0) blocks_.push_back(std::make_unique<Slot[]>(kBlockSlots));
      free_.push_back(slots_++);
    }
    added_++;
    Slot& slot = *at(free_.back());
    index_.insert(hash, free_.back());
    free_.pop_back();
    slot.key_bytes.assign(key.begin(), key.end());
    slot.hash = hash;
    return slot;
  }

  Slot& load(const Key<Value>& key, const State& store) {
    const uint64_t hash = hash_key(key);
    Slot* const found = slot_of(hash, key);
    Slot& slot = found ? *found : add(hash, key);
    if (slot.blank) {
      slot.row = store.get(key);
      store_reads_++;
    }
    slot.blank = false;
    slot.heat += slot.heat < kMostHeat;
    return slot;
  }

  SlotIndex index_;
  std::vector<std::unique_ptr<Slot[]>> blocks_;
  uint32_t slots_ = 0;  // that have ever been used
  uint32_t hand_ = 0;
  size_t added_ = 0;  // since the last trim()
  std::vector<uint32_t> free_;
  std::vector<std::pair<uint64_t, uint32_t>> leaving_;
  std::vector<Undo> undo_;
  std::string encoded_;
  uint64_t store_reads_ = 0;
};

}  // namespace ahead::server
