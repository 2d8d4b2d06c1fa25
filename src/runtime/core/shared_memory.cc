#include "runtime/core/shared_memory.h"

#include <fcntl.h>

#include "runtime/core/turn.h"

namespace ahead {
namespace {

// Each line starts "from-to rwxs". The job's own memory is one such.
bool has_writable_shared_mapping() {
  const OwnedFd maps(sys(SYS_open, "/proc/thread-self/maps", O_RDONLY | O_CLOEXEC));
  int found = 0, column = -1;
  bool writable = false;
  char text[4096];
  long got;
  while ((got = sys(SYS_read, maps.get(), text, sizeof text)) > 0) {
    for (const char letter : std::span(text, got)) {
      if (column >= 0 || letter == ' ') column++;
      if (column == 2) writable = letter == 'w';
      if (column == 4 && writable && letter == 's' && ++found > 1) return true;
      if (letter == '\n') column = -1;
    }
  }
  return got < 0;
}

}  // namespace

bool shares_memory() {
  Program& mine = program();
  if (!mine.had_shared_memory || mine.unclonable || has_writable_shared_mapping())
    return mine.had_shared_memory;
  mine.had_shared_memory = false;
  const Turn turn;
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

long hold_mapping(Ino ino, bool writable) {
  shares_memory();  // now, rather than when it would release this one too
  return step([&]() -> long {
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
  });
}

void note_shared_memory(bool writable) {
  program().had_shared_memory = program().touches_outside = true;
  // shares_memory() does not see this one, which mprotect may yet make writable.
  program().unclonable |= !writable;
}

void release_mappings() {
  for (const Hold& hold : process().holds) {
    if (hold.description->role == Description::Role::shared_mapping)
      hold.description->release(actor(), process());
  }
}

}  // namespace ahead
