#include "run/runtime/loader/leak_checkers.h"

#include <elf.h>
#include <sys/mman.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/syscalls/io.h"

namespace ahead::run {
namespace {

constexpr std::string_view kLibraries[] = {"libasan.so", "liblsan.so", "libclang_rt.asan"};

bool names_a_library(std::string_view text) {
  return std::ranges::any_of(kLibraries, [&](auto name) { return text.find(name) != text.npos; });
}

std::string_view value_of(std::string_view name_and_sign, const char* const* environment) {
  for (const char* const* next = environment; readable(next) && *next; next++) {
    const std::string_view text = readable_text(*next).value_or("");
    if (text.starts_with(name_and_sign)) return text.substr(name_and_sign.size());
  }
  return {};
}

// The last setting counts, and LSAN_OPTIONS is read last.
bool has_turned_it_off(const char* const* environment) {
  constexpr std::string_view kOption = "detect_leaks=";
  bool is_off = false;
  for (const std::string_view name : {"ASAN_OPTIONS=", "LSAN_OPTIONS="}) {
    const std::string_view text = value_of(name, environment);
    const size_t at = text.rfind(kOption);
    if (at == text.npos) continue;
    const std::string_view value = text.substr(at + kOption.size());
    is_off = value.starts_with('0') || value.starts_with("false") || value.starts_with("no");
  }
  return is_off;
}

// A checker that is linked in may leave no symbol, but it has its messages.
[[gnu::noinline]] long holds_a_checker(int fd, const ElfImage::Segment& segment) {
  constexpr std::string_view kMessage = "LeakSanitizer has encountered a fatal error";
  char buffer[4 * kPage];
  for (uint64_t done = 0; done < segment.file_bytes; done += sizeof buffer - kMessage.size()) {
    const long got = read_at(fd, buffer, segment.file_offset + done);
    if (got <= 0) return got;
    if (std::string_view(buffer, got).find(kMessage) != kMessage.npos) return true;
  }
  return false;
}

long is_name_of_checker(const ElfImage& image, int fd, uint64_t address) {
  for (const ElfImage::Segment& segment : image.segments()) {
    if (address - segment.address >= segment.file_bytes) continue;
    char name[24] = {};
    AHEAD_PASS(
        read_at(fd, {name, sizeof name - 1}, segment.file_offset + address - segment.address));
    return names_a_library(name);
  }
  return false;
}

long is_linked_with_checker(const ElfImage& image, int fd) {
  Elf64_Dyn entries[256];
  const std::span room(reinterpret_cast<char*>(entries),
                       std::min(sizeof entries, image.dynamic_bytes));
  const long got = room.empty() ? 0 : read_at(fd, room, image.dynamic_offset);
  AHEAD_PASS(got);
  bool runs_early = false;
  for (const Elf64_Dyn& entry : std::span(entries, got / sizeof entries[0])) {
    runs_early |= entry.d_tag == DT_PREINIT_ARRAYSZ && entry.d_un.d_val > 0;
    if (entry.d_tag != DT_STRTAB) continue;
    for (const Elf64_Dyn& needed : std::span(entries, got / sizeof entries[0])) {
      if (needed.d_tag != DT_NEEDED) continue;
      if (const long found = is_name_of_checker(image, fd, entry.d_un.d_ptr + needed.d_un.d_val))
        return found;
    }
  }
  // Hardly any other program has functions that run before its libraries', so only those are
  // searched.
  for (const ElfImage::Segment& segment : image.segments()) {
    if (!runs_early || segment.protection & PROT_WRITE) continue;
    if (const long found = holds_a_checker(fd, segment)) return found;
  }
  return false;
}

}  // namespace

long checks_for_leaks(const ElfImage& image, int fd, const char* const* environment) {
  const long has_checker =
      names_a_library(value_of("LD_PRELOAD=", environment)) ? 1 : is_linked_with_checker(image, fd);
  return has_checker <= 0 ? has_checker : !has_turned_it_off(environment);
}

}  // namespace ahead::run
