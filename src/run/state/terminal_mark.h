// Keeps the place of a held write in the job's own terminal.
//
// The kernel's pseudo-terminal also carries the echo of keys, and what `sudo` or `wall` writes.
// Those must not overtake a line that is still held, or the screen would show an order that no run
// had. So a process that holds a write sends a mark through the kernel in its stead, and the copier
// shows nothing beyond the mark until it has the bytes or knows that they were undone.
//
// A mark begins with a secret, so no output is mistaken for one. It consists of control characters
// that the line discipline passes unchanged and screens ignore, in case a flush cuts one in two.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace ahead::run {

struct TerminalMark {
  static constexpr std::string_view kDigits =
      "\x01\x02\x03\x04\x06\x10\x12\x14\x15\x16\x17\x19\x1c\x1d\x1e\x1f";
  static constexpr size_t kNumberSize = 16, kPrefixSize = 1 + kNumberSize;
  static constexpr size_t kSize = kPrefixSize + kNumberSize;
  // In `value`: it is no position in the journal, but the number of a tcdrain that waits here.
  static constexpr uint64_t kDrain = uint64_t{1} << 63;
  // Or that many spaces follow, which only move the kernel's column: see ScreenQueue::padding().
  static constexpr uint64_t kPadding = uint64_t{1} << 62;

  std::array<char, kSize> text() const {
    std::array<char, kSize> text{};
    for (size_t i = 0; i < kNumberSize; i++) {
      text[1 + i] = kDigits[secret >> 4 * i & 15];
      text[kPrefixSize + i] = kDigits[value >> 4 * i & 15];
    }
    return text;
  }

  uint64_t secret;
  uint64_t value;
};

}  // namespace ahead::run
