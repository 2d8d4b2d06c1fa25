#include "run/runtime/mm/shared_memory.h"

#include <fcntl.h>

#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/waiting.h"
#include "run/runtime/mm/borrowed.h"

namespace ahead::run {
namespace {

// A line's fifth word is its inode number. Any device will do, and in doubt it is mapped.
bool is_still_mapped(Ino ino) {
  const OwnedFd maps(sys(SYS_open, "/proc/thread-self/maps", O_RDONLY | O_CLOEXEC));
  int word = 1;
  uint64_t number = 0;
  char text[4096];
  long got;
  while ((got = sys(SYS_read, maps.get(), text, sizeof text)) > 0) {
    for (const char letter : std::span(text, got)) {
      if (word == 5 && letter == ' ' && Ino{number} == ino) return true;
      if (word == 5) number = number * 10 + (letter - '0');
      word += letter == ' ';
      if (letter == '\n') word = 1, number = 0;
    }
  }
  return got < 0;
}

}  // namespace

// Each line starts "from-to rwxs". The job's own memory is one such. One that has been made
// read-only may be made writable again unseen.
size_t count_writable_shared_mappings() {
  const OwnedFd maps(sys(SYS_open, "/proc/thread-self/maps", O_RDONLY | O_CLOEXEC));
  size_t found = 0;
  int column = -1;
  bool writable = false, in_start = true;
  uintptr_t start = 0;
  const Program::Span& span = program().shared_span;
  char text[4096];
  long got;
  while ((got = sys(SYS_read, maps.get(), text, sizeof text)) > 0) {
    for (const char letter : std::span(text, got)) {
      in_start &= letter != '-';
      if (in_start) start = start << 4 | (letter <= '9' ? letter - '0' : letter - 'a' + 10);
      if (column >= 0 || letter == ' ') column++;
      if (column == 2) writable = letter == 'w' || (start >= span.start && start < span.end);
      found += column == 4 && writable && letter == 's';
      if (letter == '\n') column = -1, start = 0, in_start = true;
    }
  }
  return got < 0 ? SIZE_MAX : found - 1;
}

bool shares_memory() {
  Program& mine = program();
  if (!mine.had_shared_memory || mine.unclonable || mine.mappings_under_way > 0 ||
      count_writable_shared_mappings() > 0)
    return mine.had_shared_memory;
  mine.had_shared_memory = false;
  mine.shared_span = {};
  const JobLock lock;
  release_mappings();
  return false;
}

Description* find_mapping(Ino ino) {
  if (!program().had_shared_memory) return nullptr;
  for (const Hold& hold : process().holds) {
    const Ino mapped = hold.description->mapped;
    if (mapped != Ino::none && (mapped == ino || ino == Ino::none)) return hold.description;
  }
  return nullptr;
}

long add_mapping(Ino ino, bool writable) {
  Description* mapping = find_mapping(ino);
  if (!mapping) {
    if (!job().overlay.map(ino)) return -ENFILE;
    mapping = &Description::open(actor(), process(), {});
    mapping->role = Description::Role::shared_mapping;
    mapping->mapped = ino;
    program().had_shared_memory = true;
  }
  if (writable) mapping->state.flags = O_RDWR;
  return 0;
}

long hold_mapping(Ino ino, bool writable) {
  // It will wait at every call from now on, so its loans are of no more use.
  AHEAD_PASS(stop_borrowing());
  shares_memory();  // now, rather than when it would release this one too
  return with_job_lock(
      [&]() REQUIRES_JOB_LOCK { return recall_loans(ino, false) ?: add_mapping(ino, writable); });
}

void note_shared_memory(bool writable) {
  program().had_shared_memory = program().touches_outside = true;
  if (thread().tid != thread().real_tid) catch_endings(kAllEndings);  // see calls/mutexes.h
  // shares_memory() does not see this one, which mprotect may yet make writable.
  program().unclonable |= !writable;
}

void release_unmapped() {
  if (program().mappings_under_way > 0) return;
  for (const Hold& hold : process().holds) {
    Description& held = *hold.description;
    if (held.role != Description::Role::shared_mapping || is_still_mapped(held.mapped)) continue;
    const JobLock lock;
    held.release(actor(), process());
  }
}

void release_mappings() {
  for (const Hold& hold : process().holds) {
    if (hold.description->role == Description::Role::shared_mapping)
      hold.description->release(actor(), process());
  }
}

}  // namespace ahead::run
