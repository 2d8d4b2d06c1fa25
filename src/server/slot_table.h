#pragma once

#include <memory>
#include <vector>

namespace ahead {

// Owns slots, and finds them by hash with one read of memory: a general table needs three, and the
// sequencer spends most of its time waiting for those. For server/row_cache.h.
template <class Slot>
class SlotTable {
 public:
  size_t size() const { return size_; }
  void prefetch(size_t hash) const { __builtin_prefetch(&cells_[hash & mask_]); }

  // The first with this hash that `matches`, or null.
  Slot* find(size_t hash, const auto& matches) const {
    for (size_t at = hash & mask_; cells_[at].slot; at = next(at)) {
      if (cells_[at].hash == hash && matches(*cells_[at].slot)) return cells_[at].slot.get();
    }
    return nullptr;
  }

  Slot& add(size_t hash) {
    if (2 * ++size_ > cells_.size()) grow();
    return place({hash, std::make_unique<Slot>()});
  }

  // Returns how many it erased.
  size_t erase_if(const auto& unwanted) {
    constexpr size_t kAhead = 16;
    const size_t before = size_;
    for (size_t at = 0; at < cells_.size(); at++) {
      __builtin_prefetch(cells_[(at + kAhead) & mask_].slot.get());
      if (cells_[at].slot && unwanted(*cells_[at].slot)) cells_[at].slot.reset(), size_--;
    }
    // The gaps would end searches too soon.
    if (size_ < before) rebuild(cells_.size());
    return before - size_;
  }

 private:
  struct Cell {
    size_t hash = 0;
    std::unique_ptr<Slot> slot;
  };

  size_t next(size_t at) const { return (at + 1) & mask_; }
  void grow() { rebuild(2 * cells_.size()); }

  void rebuild(size_t cells) {
    mask_ = cells - 1;
    for (Cell& cell : std::exchange(cells_, std::vector<Cell>(cells))) {
      if (cell.slot) place(std::move(cell));
    }
  }

  Slot& place(Cell cell) {
    size_t at = cell.hash & mask_;
    while (cells_[at].slot) at = next(at);
    cells_[at] = std::move(cell);
    return *cells_[at].slot;
  }

  std::vector<Cell> cells_ = std::vector<Cell>(2);
  size_t mask_ = 1;
  size_t size_ = 0;
};

}  // namespace ahead
