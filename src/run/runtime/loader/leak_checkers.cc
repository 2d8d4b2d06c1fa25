#include "run/runtime/loader/leak_checkers.h"

#include <elf.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/syscalls/io.h"

namespace ahead::run {
namespace {

// The last setting counts, and LSAN_OPTIONS is read last.
bool has_turned_it_off(const char* const* environment) {
  constexpr std::string_view kOption = "detect_leaks=";
  bool is_off = false;
  for (const std::string_view name : {"ASAN_OPTIONS=", "LSAN_OPTIONS="}) {
    for (const char* const* next = environment; readable(next) && *next; next++) {
      const std::string_view text = readable_text(*next).value_or("");
      const size_t at = text.starts_with(name) ? text.rfind(kOption) : text.npos;
      if (at == text.npos) continue;
      const std::string_view value = text.substr(at + kOption.size());
      is_off = value.starts_with('0') || value.starts_with("false") || value.starts_with("no");
    }
  }
  return is_off;
}

[[gnu::noinline]] long names_a_checker(int fd, uint64_t offset, uint64_t end) {
  constexpr std::string_view kNames[] = {"__asan_init", "__lsan_init"};
  char buffer[kPage];
  for (; offset < end; offset += sizeof buffer - kNames[0].size()) {
    const long got = read_at(fd, buffer, offset);
    if (got <= 0) return got;
    const std::string_view text(buffer, std::min<uint64_t>(got, end - offset));
    if (std::ranges::any_of(kNames, [&](auto name) { return text.find(name) != text.npos; }))
      return true;
  }
  return false;
}

}  // namespace

// Hardly any other program has functions that run before its libraries', so only those are
// searched.
long checks_for_leaks(const ElfImage& image, int fd, const char* const* environment) {
  Elf64_Dyn entries[256];
  const std::span room(reinterpret_cast<char*>(entries),
                       std::min(sizeof entries, image.dynamic_bytes));
  const long got = room.empty() ? 0 : read_at(fd, room, image.dynamic_offset);
  AHEAD_PASS(got);
  const auto value_of = [&](Elf64_Sxword tag) -> uint64_t {
    const std::span all(entries, got / sizeof entries[0]);
    const auto found = std::ranges::find(all, tag, &Elf64_Dyn::d_tag);
    return found == all.end() ? 0 : found->d_un.d_val;
  };
  if (value_of(DT_PREINIT_ARRAYSZ) == 0 || has_turned_it_off(environment)) return false;
  const uint64_t names = value_of(DT_STRTAB);
  for (const ElfImage::Segment& segment : image.segments()) {
    const uint64_t offset = segment.file_offset + names - segment.address;
    if (names - segment.address < segment.file_bytes)
      return names_a_checker(fd, offset, offset + value_of(DT_STRSZ));
  }
  return false;
}

}  // namespace ahead::run
