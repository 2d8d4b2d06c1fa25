// What the kernel's pages of mapped files would hold if nobody had stored to them since they were
// read or last saved. Freestanding.
//
// The kernel cleans a page whose write-back has failed, so on a dead mount nothing else tells
// unsaved stores from bytes that a colleague's write has made stale. The daemon notes each page
// here, in memory that its jobs keep when it has gone, and never relies on what it finds there.
//
// A later page may take an earlier one's place, and the daemon may die in the middle of a note. So
// bytes are believed only if their hash, which includes their file and offset, is the noted one.
#pragma once

#include <array>
#include <atomic>
#include <string_view>

#include "wire/local/lease_table.h"

namespace ahead::inline wire {

class GivenPages {
 public:
  // In the file that begins with the LeaseUses.
  static constexpr uint64_t kOffset = (sizeof(LeaseUses) / kPage + 1) * kPage;

  // The mount's part. `offset` is a page's, and zeros follow `bytes` up to the end of a page.
  void note_given(Ino file, uint64_t offset, std::string_view bytes);
  void note_sending(Ino file, uint64_t offset, std::string_view bytes);
  void note_saved(Ino file, uint64_t offset, std::string_view bytes);
  // The kernel itself changes the pages that have these bytes.
  void forget(Ino file, uint64_t offset, size_t size);

  enum class Move : uint8_t { done, unknown, clashes };
  // A job's part: brings the stores in a dead mount's page to the same page of a living one. They
  // then count as saved, so that no other mapper of the dead page brings them again. One caller at
  // a time for each file. It clashes, and does nothing, if a colleague has changed the same bytes.
  Move move_stores(Ino file, uint64_t offset, const char* dead, char* living);

 private:
  // A hash shows that a page has no stores, or that only its stores differ from the file. If both
  // have changed it takes a copy. Pages take memory only once they are used: 64 MiB for each array.
  static constexpr size_t kHashedPages = 16 * kGiB / kPage, kCopiedPages = 32 * kMiB / kPage;

  using Page = std::array<char, kPage>;
  template <class T>
  struct Versions {
    T given;
    T sent;  // and not known to be saved; its hash is 0 if there is none
  };
  struct Entry;

  Entry entry_of(Ino file, uint64_t offset);
  void for_each_page(Ino file, uint64_t offset, std::string_view bytes, auto visit);

  Versions<std::atomic<uint64_t>> hashes_[kHashedPages];
  Versions<Page> copies_[kCopiedPages];
};

}  // namespace ahead::inline wire
