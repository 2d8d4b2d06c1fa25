#include "server/store/marks.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include "server/log/disk_room.h"

namespace ahead::server {
namespace {

constexpr uint64_t kMarksPerBlock = 511;  // with its checksum, a page

uint64_t checksum_of(const std::vector<uint64_t>& marks) {
  return XXH3_64bits(marks.data(), marks.size() * sizeof(uint64_t));
}

// It has the order of the chunks' keys.
uint64_t mark_of(const Hash& hash) {
  uint64_t mark = 0;
  std::memcpy(&mark, hash.bytes.data(), sizeof mark);
  return __builtin_bswap64(mark);
}

}  // namespace

void Marks::add(const Hash& hash) {
  // Only a sweep can make room on a full disk, so there the rest stay in memory.
  if (buffer_.size() == marks_per_run_ &&
      DiskRoom::at(folder_).for_collection(false) > marks_per_run_ * sizeof(uint64_t))
    spill();
  buffer_.push_back(mark_of(hash));
}

void Marks::spill() {
  if (spilled_ == 0) {
    auto opened = open_file(folder_, O_RDWR | O_TMPFILE);
    if (opened) file_ = std::move(*opened);
    if (!opened) status_ = opened.error();
  }
  std::ranges::sort(buffer_);
  for (size_t at = 0; at < buffer_.size() && status_; at += kMarksPerBlock) {
    std::vector block(buffer_.begin() + at,
                      buffer_.begin() + std::min(at + kMarksPerBlock, buffer_.size()));
    block.push_back(checksum_of(block));
    status_ = write_all(file_.get(), {reinterpret_cast<const char*>(block.data()),
                                      block.size() * sizeof(uint64_t)});
  }
  spilled_++;
  buffer_.clear();
}

void Marks::rewind() {
  std::ranges::sort(buffer_);
  used_of_buffer_ = 0;
  heads_ = {};
  runs_.clear();
  const uint64_t length = marks_per_run_ + (marks_per_run_ + kMarksPerBlock - 1) / kMarksPerBlock;
  for (uint64_t run = 0; run < spilled_; run++) {
    runs_.push_back({run * length, (run + 1) * length});
    advance(run);
  }
}

void Marks::advance(size_t index) {
  Run& run = runs_[index];
  if (run.loaded.empty()) {
    if (run.next == run.end || !status_) return;
    run.loaded.resize(std::min(kMarksPerBlock + 1, run.end - run.next));
    const ssize_t bytes = run.loaded.size() * sizeof(uint64_t);
    const bool is_read =
        ::pread(file_.get(), run.loaded.data(), bytes, run.next * sizeof(uint64_t)) == bytes;
    run.next += run.loaded.size();
    const uint64_t checksum = run.loaded.back();
    run.loaded.pop_back();
    if (!is_read || checksum != checksum_of(run.loaded))
      status_ = Error{EIO, "cannot read a sweep's marks in " + folder_};
    std::ranges::reverse(run.loaded);
  }
  heads_.emplace(run.loaded.back(), index);
  run.loaded.pop_back();
}

void Marks::skip_below(uint64_t mark) {
  while (used_of_buffer_ < buffer_.size() && buffer_[used_of_buffer_] < mark) used_of_buffer_++;
  while (!heads_.empty() && heads_.top().first < mark) {
    const size_t run = heads_.top().second;
    heads_.pop();
    advance(run);
  }
}

bool Marks::has(const Hash& hash) {
  const uint64_t mark = mark_of(hash);
  skip_below(mark);
  return !status_ || (used_of_buffer_ < buffer_.size() && buffer_[used_of_buffer_] == mark) ||
         (!heads_.empty() && heads_.top().first == mark);
}

uint64_t Marks::count() {
  rewind();
  uint64_t count = 0;
  while (used_of_buffer_ < buffer_.size() || !heads_.empty()) {
    count++;
    uint64_t least = heads_.empty() ? UINT64_MAX : heads_.top().first;
    if (used_of_buffer_ < buffer_.size()) least = std::min(least, buffer_[used_of_buffer_]);
    if (least == UINT64_MAX) break;
    skip_below(least + 1);
  }
  return count;
}

}  // namespace ahead::server
