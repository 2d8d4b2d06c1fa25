// How a process of the job says that the job cannot go on, as when an assertion has failed.
//
// It must not simply crash: its parent would take that for the program's own failure and carry on,
// and what followed would be saved. Nor can it print, since `2>/dev/null` is common. So it leaves
// its reason here and exits. The supervisor looks here each time that it takes the job's lock,
// which it does to confirm a batch and to reap a child, and then prints the reason and ends the
// job.
#pragma once

#include <atomic>
#include <initializer_list>
#include <string_view>

namespace ahead::run {

// Needs no lock, since the failure may come with or without it.
class Failure {
 public:
  // The parts are joined. Only the first reason is kept; later ones tend to follow from it.
  void report(std::initializer_list<std::string_view> parts) {
    if (claimed_.exchange(true)) return;
    size_t length = 0;
    for (const std::string_view part : parts)
      length += part.copy(text_ + length, sizeof text_ - length);
    length_ = length;
  }
  // Empty if nothing has failed.
  std::string_view reason() const { return {text_, length_}; }

 private:
  std::atomic<bool> claimed_;
  std::atomic<size_t> length_;
  char text_[400];
};

}  // namespace ahead::run
