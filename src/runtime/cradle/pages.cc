#include "runtime/cradle/pages.h"

namespace ahead {
namespace {

constexpr size_t kMostPages = 256 * kMiB / kPageBytes;

// Of an entry in /proc/PID/pagemap.
constexpr uint64_t kPresent = uint64_t{1} << 63, kSwapped = uint64_t{1} << 62;
constexpr uint64_t kOfFile = uint64_t{1} << 61, kExclusive = uint64_t{1} << 56;

// Takes the number, and the character after it, off the text.
uint64_t take_hex(std::string_view& text) {
  const size_t digits = text.find_first_of("- ");
  uint64_t number = 0;
  for (const char digit : text.substr(0, digits))
    number = number << 4 | (digit <= '9' ? digit - '0' : digit - 'a' + 10);
  text.remove_prefix(digits + 1);
  return number;
}

bool is_zero(const char* page) {
  const auto* words = reinterpret_cast<const uint64_t*>(page);
  return std::all_of(words, words + kPageBytes / sizeof *words, [](auto word) { return !word; });
}

}  // namespace

// A line starts "from-to rwxp". The kernel's own end in "[vdso]" and the like.
bool Pages::add_mapping(std::string_view line) {
  const uint64_t start = take_hex(line), pages = (take_hex(line) - start) / kPageBytes;
  if (line[3] != 'p' || (line.ends_with(']') && line.find(" [v") != line.npos)) return true;
  if ((all_pages_ += pages) > kMostPages || mapping_count_ == std::size(mappings_)) return false;
  mappings_[mapping_count_++] = {reinterpret_cast<char*>(start), static_cast<uint32_t>(pages),
                                 line[0] == 'r', line[1] == 'w'};
  return true;
}

bool Pages::read_layout(Digest& digest) {
  const OwnedFd maps(sys(SYS_open, "/proc/self/maps", O_RDONLY | O_CLOEXEC));
  char buffer[4096];
  long got;
  // The kernel gives whole lines.
  while ((got = sys(SYS_read, maps.get(), buffer, sizeof buffer)) > 0) {
    std::string_view text(buffer, got);
    for (size_t end; !text.empty(); text.remove_prefix(end + 1)) {
      end = text.find('\n');
      const std::string_view line = text.substr(0, end);
      if (end == text.npos || !add_mapping(line)) return false;
      // brk can put the heap's end back.
      digest.add_text(line.ends_with("[heap]") ? line.substr(0, line.find('-')) : line);
      if (line.ends_with("[heap]")) digest.add_text(line.substr(line.find(' ')));
    }
  }
  return got == 0;
}

bool Pages::add_page(const Mapping& mapping, char* page, uint64_t entry) {
  if (entry & kSwapped) return false;
  const bool own = entry & kPresent && !(entry & kOfFile);
  if (own && !mapping.readable) return false;
  // One that is shared is the clone's, unless it is the kernel's page of zeros.
  if (own && !(entry & kExclusive) && !is_zero(page)) return true;
  if (own && !mapping.writable) return false;
  changed_bytes_ += own ? kPageBytes : 0;
  PageRun* last = run_count_ > 0 ? &runs_[run_count_ - 1] : nullptr;
  if (last && last->has_bytes == own && last->start + last->bytes() == page) return ++last->pages;
  if (run_count_ == std::size(runs_)) return false;
  runs_[run_count_++] = {page, 1, own};
  return true;
}

bool Pages::find_changes(size_t most_bytes) {
  const OwnedFd map(sys(SYS_open, "/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  uint64_t entries[512];
  for (const Mapping& mapping : std::span(mappings_, mapping_count_)) {
    for (size_t done = 0; done < mapping.pages; done += std::size(entries)) {
      const size_t count = std::min(std::size(entries), mapping.pages - done);
      char* first = mapping.start + done * kPageBytes;
      const long bytes = count * sizeof *entries;
      if (sys(SYS_pread64, map.get(), entries, bytes, as_word(first) / kPageBytes * 8) != bytes)
        return false;
      for (size_t i = 0; i < count; i++) {
        if (!add_page(mapping, first + i * kPageBytes, entries[i])) return false;
      }
      if (changed_bytes_ > most_bytes) return false;
    }
  }
  return true;
}

}  // namespace ahead
