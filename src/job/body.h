#pragma once

#include <span>

#include "job/containers.h"
#include "job/page_index.h"

namespace ahead {

struct Record;

// One change to a file's bytes that has not reached the file yet.
struct Patch {
  uint64_t end() const { return verb == Verb::resize ? UINT64_MAX : offset + length; }

  Link<Patch> link;
  Verb verb{};  // write, resize or zero
  bool ends_run = false;
  uint64_t offset = 0;  // for resize, the new size
  uint64_t length = 0;
  const char* data = nullptr;
  Record* record = nullptr;  // of a change to the share

  // Some patches head a run, which a read of other bytes skips whole. A linker has thousands
  // pending.
  struct Run {
    const Patch* last = nullptr;
    uint64_t start = 0, end = 0;
    uint64_t pages = 0;  // a bit for each, modulo 64
  } run;
};

// The patches that lie over a file's saved bytes, oldest first. Undoing one is removing it.
class Body {
 public:
  void push(Patch& patch);
  // The oldest or the newest.
  void remove(Patch& patch);
  void clear();
  Patch* newest() const { return patches_.last(); }
  void extend_newest(uint64_t bytes);
  // The write that all of these bytes come from, if that is easy to tell.
  Patch* holder_of(uint64_t offset, uint64_t length);

  // How many bytes from `offset` on must come from the saved file, at most `length`.
  uint64_t showing_through(uint64_t offset, uint64_t length, uint64_t saved_size);
  // `bytes` holds the saved file's from `offset` on, and zeros beyond those.
  void lay_over(std::span<char> bytes, uint64_t offset);

 private:
  // Calls `visit` with each patch that may touch these bytes, oldest first.
  void for_each_near(uint64_t start, uint64_t end, auto visit) const;
  // Runs are no help against scattered writes. False if an index that far is not worth its memory.
  bool index_up_to(uint64_t end);
  // Calls `visit(start, end, the one patch that decides those bytes or null)` for each page's part
  // of these bytes. False, and it stops, where the index cannot tell.
  bool for_each_page(uint64_t start, uint64_t end, auto visit);
  void forget_run_ending_at(Patch& patch);

  List<Patch> patches_;
  PageIndex index_;
  uint64_t written_end_ = 0;
  uint32_t pushed_ = 0;
  uint32_t count_ = 0;
};

}  // namespace ahead
