// An external merge sort, for what is gathered about every chunk of a volume. Full buffers go to a
// nameless file as sorted runs, in blocks with checksums. A run needs 4 KiB of memory while it is
// read.
#pragma once

#include <fcntl.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <queue>

#include "base/fd.h"
#include "server/log/disk_room.h"

namespace ahead::server {

template <class Item>
requires std::is_trivially_copyable_v<Item>
class SortedRuns {
 public:
  SortedRuns(std::string folder, size_t items_per_run)
      : folder_(std::move(folder)), items_per_run_(items_per_run) {}

  void add(const Item& item) {
    // Only a sweep can make room on a full disk, so there the rest stay in memory.
    if (buffer_.size() == items_per_run_ &&
        DiskRoom::at(folder_).for_collection(false) > items_per_run_ * sizeof(Item))
      spill();
    buffer_.push_back(item);
  }

  // Call this after the last add(), and to read them all again.
  void rewind() {
    std::sort(buffer_.begin(), buffer_.end());
    used_of_buffer_ = 0;
    heads_ = {};
    runs_.clear();
    const uint64_t blocks = (items_per_run_ + kItemsPerBlock - 1) / kItemsPerBlock;
    const uint64_t length = items_per_run_ * sizeof(Item) + blocks * sizeof(Checksum);
    for (uint64_t run = 0; run < spilled_; run++) {
      runs_.push_back({run * length, (run + 1) * length});
      advance(run);
    }
  }

  // The least that is left, or null. Some may be missing once status() is an error.
  const Item* front() const {
    if (is_next_in_buffer()) return &buffer_[used_of_buffer_];
    return heads_.empty() ? nullptr : &heads_.top().first;
  }

  void pop() {
    if (is_next_in_buffer()) return void(used_of_buffer_++);
    const size_t run = heads_.top().second;
    heads_.pop();
    advance(run);
  }

  const Status& status() const { return status_; }

 private:
  using Checksum = uint64_t;
  static constexpr size_t kItemsPerBlock = (4096 - sizeof(Checksum)) / sizeof(Item);

  struct Run {
    uint64_t next = 0, end = 0;  // in the file
    std::vector<Item> loaded;    // those before `next` that are yet to be used, last first
  };
  using Head = std::pair<Item, size_t>;  // a run's least item, and its index

  bool is_next_in_buffer() const {
    return used_of_buffer_ < buffer_.size() &&
           (heads_.empty() || buffer_[used_of_buffer_] < heads_.top().first);
  }

  void spill() {
    if (spilled_ == 0) status_ = assign(file_, open_file(folder_, O_RDWR | O_TMPFILE));
    std::sort(buffer_.begin(), buffer_.end());
    for (size_t at = 0; at < buffer_.size() && status_; at += kItemsPerBlock) {
      std::string block(reinterpret_cast<const char*>(&buffer_[at]),
                        std::min(kItemsPerBlock, buffer_.size() - at) * sizeof(Item));
      const Checksum checksum = XXH3_64bits(block.data(), block.size());
      block.append(reinterpret_cast<const char*>(&checksum), sizeof checksum);
      status_ = write_all(file_.get(), block);
    }
    spilled_++;
    buffer_.clear();
  }

  void load(Run& run) {
    char block[kItemsPerBlock * sizeof(Item) + sizeof(Checksum)];
    const size_t bytes = std::min(sizeof block, run.end - run.next);
    const size_t item_bytes = bytes - sizeof(Checksum);
    const bool is_read = ::pread(file_.get(), block, bytes, off_t(run.next)) == ssize_t(bytes);
    run.next += bytes;
    const Checksum checksum = is_read ? XXH3_64bits(block, item_bytes) : 0;
    if (!is_read || std::memcmp(&checksum, block + item_bytes, sizeof checksum) != 0) {
      status_ = Error{EIO, "cannot read a scratch file in " + folder_};
      return;
    }
    run.loaded.resize(item_bytes / sizeof(Item));
    std::memcpy(run.loaded.data(), block, item_bytes);
    std::ranges::reverse(run.loaded);
  }

  void advance(size_t index) {
    Run& run = runs_[index];
    if (run.loaded.empty() && run.next < run.end && status_) load(run);
    if (run.loaded.empty()) return;
    heads_.emplace(run.loaded.back(), index);
    run.loaded.pop_back();
  }

  const std::string folder_;
  const size_t items_per_run_;
  Status status_;
  std::vector<Item> buffer_;
  size_t used_of_buffer_ = 0;
  Fd file_;
  uint64_t spilled_ = 0;  // runs
  std::vector<Run> runs_;
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads_;
};

}  // namespace ahead::server
