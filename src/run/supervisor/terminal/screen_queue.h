// Puts what comes out of the job's own terminal, and the held output that its marks stand for, into
// the order in which they were written. See run/state/terminal_mark.h.
#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "run/supervisor/terminal/messages.h"

namespace ahead::run {

class ScreenQueue {
 public:
  explicit ScreenQueue(uint64_t mark_secret);

  void add_from_kernel(std::string_view bytes);
  // Its mark may have been flushed, or its writer killed before making one. So unless
  // has_seen_mark(), the caller first adds all that the kernel has.
  void add_confirmed(ToCopier header, std::string_view bytes);
  bool has_seen_mark(uint64_t at) const { return highest_mark_ >= at; }
  // It goes ahead of output that is still held, since it may say why that is.
  void add_notice(std::string_view text) { add_ready(text, true); }

  // The kernel's last bytes may be the start of a mark. The second takes them for output after all.
  bool has_fragment() const { return !fragment_.empty(); }
  void give_up_fragment();
  // The job has gone, and what it still held never happened.
  void give_up_marks();
  void discard_ready();

  // The kernel counts columns, to know how far back an erased tab goes, and has not seen the held
  // output. This is what to write to the terminal to make up for that. It is not shown.
  std::string padding() const;

  // The next bytes for the screen. The screen must have taken the last before this is called again.
  std::string take();
  FromCopier progress() const { return progress_; }
  size_t ready_bytes() const { return ready_bytes_; }
  size_t all_bytes() const { return ready_bytes_ + waiting_bytes_; }

 private:
  // The value of a mark, or 0, and the bytes that follow it.
  struct Run {
    uint64_t mark = 0;
    std::string bytes;
  };

  void add_mark(uint64_t value);
  void add_unmarked(std::string_view bytes);
  void add_ready(std::string_view bytes, bool adds_returns = false);
  void pass_marks_through(uint64_t at);

  uint64_t secret_;
  std::string prefix_;  // of every mark
  std::string fragment_;
  std::deque<Run> waiting_;  // from the first mark whose output has not come
  std::deque<Run> ready_;    // whose only marks are those of tcdrain
  size_t waiting_bytes_ = 0, ready_bytes_ = 0;
  uint64_t highest_mark_ = 0;
  size_t kernels_column_ = 0, column_ = 0;
  size_t padding_due_ = 0;
  FromCopier progress_;
};

}  // namespace ahead::run
