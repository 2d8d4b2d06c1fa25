// What each of the kernel's pages of a file has seen of the saved bytes.
//
// The kernel writes a mapping's page back whole, and tells of neither `mmap` nor a store. So two
// machines that each lock their own record of one page would undo each other's. Once this machine
// has locked a part of the file, its pages are saved only on a guess that the file has the version
// which they have seen. If somebody else has changed it, the bytes under the pages are compared
// with a hash of what they were filled with.
#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>

#include "base/mutex.h"
#include "fs/inode.h"

namespace ahead::client::mount {

// For one file, and any thread. Versions are of its content.
class SeenPages {
 public:
  // The file has been opened, and the kernel keeps no page from before that version.
  void begin(Version version);
  // Before the answer to a READ for `size` bytes. `bytes` are from that version or a later one, and
  // have this mount's writes up to number `with_write`, saved or not.
  void note_filled(uint64_t offset, size_t size, std::string_view bytes, Version version,
                   uint64_t with_write);
  // The file has had that version since this mount's write of that number was saved. `is_paged` if
  // the kernel has those bytes in its pages.
  void note_saved(uint64_t offset, std::string_view bytes, bool is_paged, Version version,
                  uint64_t write);
  // Before Linux 6.6 a `write` goes into the kernel's page, which is not filled again. The page's
  // hash can follow that write only with the bytes that it stands for. So these come before one
  // that begins or ends inside the page at `start`. `saved` is ignored unless it has that hash.
  bool wants_copy(uint64_t start);
  void offer_copy(uint64_t start, std::string_view saved);
  // This mount has cut off or zeroed that range, and the kernel does so to its pages.
  void forget_bytes(uint64_t from, uint64_t to);
  // So many changes of this mount's alone have led to that version.
  void note_own_changes(size_t count, Version version);

  // The pages of that range lack nobody's change up to this version.
  Version seen_by(uint64_t offset, size_t size);
  // Whether the pages of that range lack none of `saved`. That is the file's bytes from `offset` to
  // the end of the last page, as of `version`.
  bool have_seen(uint64_t offset, size_t size, std::string_view saved, Version version);

  std::atomic<bool> is_locked_in_part = false;  // it has been, by this machine
  std::atomic<uint64_t> last_write = 0;         // the number of the latest that a READ would have

 private:
  struct Page {
    Version version = 0;
    uint64_t hash = 0;               // of the first `length` bytes, after which it had zeros
    std::optional<uint16_t> length;  // nothing if the hash is not known
    uint64_t last_write = 0;         // that it was filled with
  };

  static Page page_of(std::string_view bytes, Version version);
  void remember(uint64_t number, const Page& page) AHEAD_REQUIRES(mutex_);
  std::string* copy_of(uint64_t number) AHEAD_REQUIRES(mutex_);
  Version seen_by(uint64_t number) const AHEAD_REQUIRES(mutex_);

  Mutex mutex_;
  std::unordered_map<uint64_t, Page> pages_ AHEAD_GUARDED_BY(mutex_);
  std::unordered_map<uint64_t, std::string> copies_ AHEAD_GUARDED_BY(mutex_);
  std::optional<Version> others_
      AHEAD_GUARDED_BY(mutex_);  // the least version of the pages that are not among those
  Version own_from_ AHEAD_GUARDED_BY(mutex_) = 0,
                    own_to_ AHEAD_GUARDED_BY(mutex_) =
                        0;  // only this mount has changed the file in between
};

}  // namespace ahead::client::mount
