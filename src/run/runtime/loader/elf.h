// Reads the headers of programs. It trusts nothing, and makes no system call.
#pragma once

#include <elf.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

namespace ahead::run {

// What is read first of a program.
inline constexpr size_t kHeadBytes = 4096;

// Where its program headers lie. Linkers put them in the head, but BOLT moves them to the end.
struct HeaderTable {
  static constexpr size_t kMostBytes = 64 * sizeof(Elf64_Phdr);  // more are left to the kernel

  uint64_t offset, bytes;
};

// Empty unless the head is that of an x86-64 program.
std::optional<HeaderTable> find_header_table(std::string_view head);

struct ElfImage {
  struct Segment {
    uint64_t address, file_offset, file_bytes, memory_bytes;
    int protection;
  };
  static constexpr size_t kMaxSegments = HeaderTable::kMostBytes / sizeof(Elf64_Phdr);

  std::span<const Segment> segments() const { return {all_segments, segment_count}; }

  bool relocatable = false;
  bool executable_stack = false;
  uint64_t entry = 0;
  uint64_t start = 0, end = 0, alignment = 4096;  // of all segments, in whole pages
  uint64_t headers_address = 0, header_count = 0;
  uint64_t interpreter_offset = 0, interpreter_bytes = 0;
  uint64_t dynamic_address = 0, dynamic_offset = 0, dynamic_bytes = 0;
  size_t segment_count = 0;
  Segment all_segments[kMaxSegments];
};

// Empty unless it is a sound program. `table` has what find_header_table() points to.
std::optional<ElfImage> parse_elf(std::string_view head, std::string_view table);

// "#!interpreter argument"
struct Shebang {
  std::string_view interpreter;
  std::string_view argument;
};

std::optional<Shebang> parse_shebang(std::string_view head);

}  // namespace ahead::run
