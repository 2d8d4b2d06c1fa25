#include "run/runtime/mm/stores.h"

#include <cstring>

#include "run/runtime/kernel/waiting.h"
#include "run/runtime/vfs/content.h"
#include "run/runtime/vfs/facts.h"
#include "run/runtime/vfs/held.h"
#include "run/runtime/vfs/mutate.h"

namespace ahead::run {
namespace {

using Word [[gnu::may_alias]] = uint64_t;
constexpr size_t kWordsPerPage = kPage / sizeof(Word);

bool differs(const Word* one, const Word* other) {
  Word any = 0;
#pragma GCC unroll 8
  for (size_t i = 0; i < kWordsPerPage; i++) any |= one[i] ^ other[i];
  return any != 0;
}

long write_part(Borrowed& mapping, size_t start, size_t end) {
  const uint64_t offset = mapping.offset + start;
  const auto bytes_within = [&](uint64_t size) {
    return std::span(mapping.twin + start, std::min(end - start, size - std::min(size, offset)));
  };
  if (Sink* sink = mapping.loan->sink) {
    return with_job_lock([&]() REQUIRES_JOB_LOCK {
      hold_write(*sink, bytes_within(sink->status.st_size), offset, false, nullptr,
                 Risk::unguarded);
      return 0;
    });
  }
  Inode inode;
  AHEAD_PASS(read_unguessed(mapping.ino, inode));
  if (offset >= inode.size) return 0;
  Descriptor file{.ino = mapping.ino, .validated = mapping.validated};
  const long result = write_share(file, bytes_within(inode.size), offset, false);
  mapping.validated = file.validated;
  return result;
}

void write_page(Borrowed& mapping, size_t page) {
  const auto* stored = reinterpret_cast<const volatile Word*>(mapping.address + page);
  auto* twin = reinterpret_cast<Word*>(mapping.twin + page);
  size_t first = kWordsPerPage, end = 0;
  for (size_t i = 0; i < kWordsPerPage; i++) {
    const Word word = stored[i];
    if (word == twin[i]) continue;
    twin[i] = word;
    first = std::min(first, i), end = i + 1;
  }
  const auto write = [&] {
    return write_part(mapping, page + first * sizeof(Word), page + end * sizeof(Word));
  };
  if (first < end && retry_on_restart(write) < 0)
    die("cannot save what was stored in a mapped file");
}

// A large mapping in a process that makes many calls is better off on the mount.
void note_cost(Borrowed& mapping, Time start) {
  const Time now = read_clock();
  if (mapping.first_compared == 0) mapping.first_compared = start;
  mapping.time_comparing += now - start;
  if (mapping.time_comparing > kSecond + (now - mapping.first_compared) / 2)
    mapping.loan->recalled = true;
}

}  // namespace

void write_changes(Borrowed& mapping) {
  const Time start = mapping.length > kMiB ? read_clock() : 0;
  for (size_t page = 0; page < mapping.length; page += kPage) {
    if (differs(reinterpret_cast<Word*>(mapping.address + page),
                reinterpret_cast<Word*>(mapping.twin + page)))
      write_page(mapping, page);
  }
  mapping.loan->tended.store(true, std::memory_order_relaxed);
  if (start) note_cost(mapping, start);
}

long read_changes(Borrowed& mapping) {
  const bool is_first = !std::exchange(mapping.was_read, true);
  ValidatedVersion validated;
  std::optional<Version> first_version;
  for (size_t done = 0; done < mapping.length;) {
    const std::span<char> part = scratch<char>(std::min(mapping.length - done, 256 * kKiB));
    const long got = read_share(mapping.ino, validated, part, mapping.offset + done);
    AHEAD_PASS(got);
    AHEAD_PASS(await_verdict());
    memset(part.data() + got, 0, part.size() - got);
    if (done == 0) first_version = validated.version;
    char *const twin = mapping.twin + done, *const memory = mapping.address + done;
    if (is_first) memcpy(twin, part.data(), part.size()), memcpy(memory, twin, part.size());
    for (size_t page = 0; !is_first && page < part.size(); page += kPage) {
      if (memcmp(&part[page], twin + page, kPage) == 0) continue;
      for (size_t i = page; i < page + kPage; i++) {
        if (part[i] != twin[i]) memory[i] = twin[i] = part[i];
      }
    }
    done += part.size();
  }
  mapping.validated = validated.version == first_version ? validated : ValidatedVersion{};
  return 0;
}

}  // namespace ahead::run
