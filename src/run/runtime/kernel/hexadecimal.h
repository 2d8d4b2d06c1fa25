// Reads the numbers that the kernel prints in /proc.
#pragma once

#include <charconv>
#include <cstdint>
#include <string_view>

namespace ahead::run {

// The number with which `text` begins, or 0 if there is none.
inline uint64_t hexadecimal(std::string_view text) {
  uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number, 16);
  return number;
}

// The number that follows `label` in `text`, or 0 if there is none.
inline uint64_t hexadecimal_after(std::string_view label, std::string_view text) {
  const size_t at = text.find(label);
  return at == text.npos ? 0 : hexadecimal(text.substr(at + label.size()));
}

}  // namespace ahead::run
