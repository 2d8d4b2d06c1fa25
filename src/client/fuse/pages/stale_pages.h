// Keeps the kernel from holding on to a page that lacks a write.
//
// It copies a write into its cached page, unlocks that, and only then sends the WRITE. If the page
// is dropped and read again in between, the new one has the old bytes. A reader would be given
// those, and a store to the page would save them over the write.
//
// So if a write's pages have been read since the write before it, the daemon asks the kernel what
// they hold, and has them dropped if they differ or it will not say. Until then, it puts the
// write's bytes into those pages if they are written back. It must leave all others alone: the
// writer may have returned, and have stored to the same bytes.
#pragma once

#include <fuse_lowlevel.h>

#include <condition_variable>
#include <deque>
#include <list>
#include <optional>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "fs/blocks.h"

namespace ahead::client::mount {

struct ByteRange {
  uint64_t from = 0, to = 0;
};

// For one file, and any thread.
class StalePages {
 public:
  // Lasts from before a READ looks at the file until it has been answered.
  class Fill {
   public:
    Fill(StalePages& file, ByteRange range, pid_t reader);
    Fill(const Fill&) = delete;
    ~Fill();

   private:
    friend class StalePages;
    StalePages& file_;
    const ByteRange range_;
    const pid_t reader_;
    uint64_t serial_ = 0;
  };

  // Lasts from before a program's write is taken until the kernel's pages are known to have it.
  class Guard {
   public:
    Guard(StalePages& file, uint64_t offset, std::string_view bytes);
    Guard(const Guard&) = delete;
    ~Guard();

    struct Finding {
      bool may_be_stale = false;
      // Otherwise the kernel may keep the write's last page locked until it has its answer.
      bool last_page_is_free = false;
      bool doubts_earlier_page = false;  // one before the last may be stale
      bool is_unsure = false;            // one that was read is not shown
    };
    // A READ that begins from now on has the write.
    void note_taken();
    // After that, and before the write is answered.
    Finding look(fuse_session* session, fuse_ino_t node);
    // After an unsure finding. A page that has been read is not shown until its reader has run, so
    // this waits for that. Empty if it cannot.
    std::optional<Finding> look_again(fuse_session* session, fuse_ino_t node);
    // After that: whether the kernel shows a page before the last that still lacks the write.
    bool sees_earlier_stale_page(fuse_session* session, fuse_ino_t node);

   private:
    friend class StalePages;
    Finding compare(fuse_session* session, fuse_ino_t node, const std::vector<ByteRange>& fills);
    void trust(ByteRange range);  // under the file's mutex
    uint64_t last_page() const { return (offset_ + bytes_.size() - 1) / kPage * kPage; }

    StalePages& file_;
    const uint64_t offset_;
    const std::string_view bytes_;
    bool is_taken_ = false;
    std::vector<pid_t> readers_;  // of its pages, since the write before
    std::vector<bool> may_lack_;  // for each of bytes_: whether the kernel's page may
  };

  // For pages that are being written back, as they take their place among the writes.
  void mend(uint64_t offset, std::string& pages);

 private:
  std::vector<ByteRange> take_fills(ByteRange range, std::vector<pid_t>& readers);

  Mutex mutex_;
  std::condition_variable answered_;
  std::list<const Fill*> fills_ AHEAD_GUARDED_BY(mutex_);
  uint64_t last_fill_ AHEAD_GUARDED_BY(mutex_) = 0;
  std::vector<ByteRange> filled_
      AHEAD_GUARDED_BY(mutex_);  // covers the fills that have ended since the last write
  std::deque<std::pair<pid_t, ByteRange>> readers_;  // of the same, the latest last
  std::list<Guard*> guards_ AHEAD_GUARDED_BY(mutex_);
};

void add_page_operations(fuse_lowlevel_ops& operations);

}  // namespace ahead::client::mount
