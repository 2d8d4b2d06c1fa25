// Keeps the kernel from holding on to a page that lacks a write.
//
// It copies a write into its cached page, unlocks that, and only then sends the WRITE. If the page
// is dropped and read again in between, the new one has the old bytes. A reader would be given
// those, and a store to the page would save them over the write.
//
// So if a write's pages have been read since the write before it, the daemon asks the kernel what
// they hold, and has them dropped if they differ or it will not say. Until then, it puts the
// write's bytes into every page that is written back.
#pragma once

#include <fuse_lowlevel.h>

#include <condition_variable>
#include <list>
#include <mutex>
#include <optional>
#include <string>

#include "client/fuse/user_pages.h"

namespace ahead::client::mount {

// For one file, and any thread.
class StalePages {
 public:
  // Lasts from before a READ looks at the file until it has been answered.
  class Fill {
   public:
    Fill(StalePages& file, ByteRange range);
    Fill(const Fill&) = delete;
    ~Fill();

   private:
    friend class StalePages;
    StalePages& file_;
    const ByteRange range_;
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
    };
    // Once the write has been taken, and before it is answered.
    Finding look(fuse_session* session, fuse_ino_t node);

   private:
    friend class StalePages;
    StalePages& file_;
    const uint64_t offset_;
    const std::string_view bytes_;
    std::string overwritten_;  // bytes_ with later writes, if there have been any
  };

  // For pages that are being written back, as they take their place among the writes.
  void mend(uint64_t offset, std::string& pages);

 private:
  std::vector<ByteRange> take_fills(ByteRange range);

  std::mutex mutex_;
  std::condition_variable answered_;
  std::list<const Fill*> fills_;
  uint64_t last_fill_ = 0;
  std::vector<ByteRange> filled_;  // covers the fills that have ended since the last write
  std::list<Guard*> guards_;
};

void add_page_operations(fuse_lowlevel_ops& operations);

}  // namespace ahead::client::mount
