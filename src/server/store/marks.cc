#include "server/store/marks.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

namespace ahead::server {
namespace {

constexpr uint64_t kMarksPerRead = 512;

// It has the order of the chunks' keys.
uint64_t mark_of(const Hash& hash) {
  uint64_t mark = 0;
  std::memcpy(&mark, hash.bytes.data(), sizeof mark);
  return __builtin_bswap64(mark);
}

}  // namespace

void Marks::add(const Hash& hash) {
  if (buffer_.size() == marks_per_run_) spill();
  buffer_.push_back(mark_of(hash));
}

void Marks::spill() {
  if (spilled_ == 0) {
    auto opened = open_file(folder_, O_RDWR | O_TMPFILE);
    if (opened) file_ = std::move(*opened);
    if (!opened) status_ = opened.error();
  }
  std::ranges::sort(buffer_);
  const std::string_view bytes(reinterpret_cast<const char*>(buffer_.data()),
                               buffer_.size() * sizeof(uint64_t));
  if (status_) status_ = write_all(file_.get(), bytes);
  spilled_ += buffer_.size();
  buffer_.clear();
}

void Marks::rewind() {
  std::ranges::sort(buffer_);
  used_of_buffer_ = 0;
  heads_ = {};
  runs_.clear();
  for (uint64_t first = 0; first < spilled_; first += marks_per_run_) {
    runs_.push_back({first, first + marks_per_run_});
    advance(runs_.size() - 1);
  }
}

void Marks::advance(size_t index) {
  Run& run = runs_[index];
  if (run.loaded.empty()) {
    if (run.next == run.end || !status_) return;
    run.loaded.resize(std::min(kMarksPerRead, run.end - run.next));
    const ssize_t bytes = run.loaded.size() * sizeof(uint64_t);
    if (::pread(file_.get(), run.loaded.data(), bytes, run.next * sizeof(uint64_t)) != bytes) {
      status_ = Error{EIO, "cannot read a sweep's marks in " + folder_};
    }
    run.next += run.loaded.size();
    std::ranges::reverse(run.loaded);
  }
  heads_.emplace(run.loaded.back(), index);
  run.loaded.pop_back();
}

bool Marks::has(const Hash& hash) {
  const uint64_t mark = mark_of(hash);
  while (used_of_buffer_ < buffer_.size() && buffer_[used_of_buffer_] < mark) used_of_buffer_++;
  while (!heads_.empty() && heads_.top().first < mark) {
    const size_t run = heads_.top().second;
    heads_.pop();
    advance(run);
  }
  return !status_ || (used_of_buffer_ < buffer_.size() && buffer_[used_of_buffer_] == mark) ||
         (!heads_.empty() && heads_.top().first == mark);
}

}  // namespace ahead::server
