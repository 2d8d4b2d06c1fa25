// Keeps the users of a shared host from overwriting each other's stores to one page.
//
// Each has pages of their own (user_nodes.h), and the kernel saves a page whole, with the old
// bytes around those that were stored. So before one user changes a file, the pages that another
// may have mapped are copied as that user was given them. Of such a page, only the bytes that
// differ from the copy are saved. Nothing is copied unless two users write to one file.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "fs/blocks.h"
#include "fs/inode.h"

namespace ahead::client::mount {

class OpenInode;
struct MountState;

struct ByteRange {
  uint64_t from = 0, to = 0;
};

// What one user's kernel inode has of one file, from the first open that could map it for writing.
class UserPages {
 public:
  ~UserPages();

  // True the first time. The kernel must then drop the pages that it has.
  bool begin(std::atomic<size_t>& copied_bytes_of_user);
  // Comes before the kernel's pages are filled, by a read or by the user's own write.
  void will_have(ByteRange range);
  // Comes afterwards. With `copies`, also those pages are copied that had not been.
  void has(uint64_t offset, std::string_view bytes, bool copies = false);
  void has_zeros(ByteRange range);
  // These pages could not be saved after all, so the next try is to save them whole.
  void has_lost(ByteRange range);
  // The parts to save, of pages that the kernel writes back.
  std::vector<ByteRange> stores_in(MountState& mount, OpenInode& file, uint64_t offset,
                                   std::string_view pages);

  std::atomic<bool> are_read_by_jobs = false;  // or have been

 private:
  friend class PageChange;
  friend bool is_changed_by_others(MountState& mount, OpenInode& file);
  friend void show_to_other_users(MountState& mount, OpenInode& file);

  using Page = std::array<char, kPage>;
  // Bit N of the entry E is page 64 * E + N.
  using PageSet = std::map<uint64_t, uint64_t>;

  void copy(OpenInode& file, ByteRange range, size_t most_bytes_of_user);
  Page& add_copy(uint64_t page);
  // Has the kernel save and drop the pages, so that their copies can go. It waits for their
  // write-back, which then must not wait for that of `changer`'s.
  void drop(MountState& user, OpenInode& file, const UserPages* changer);

  std::mutex mutex_;
  std::atomic<size_t>* copied_bytes_of_user_ = nullptr;
  PageSet given_, given_before_drop_;
  std::map<uint64_t, Page> copies_;
  std::atomic<int> changes_under_way_ = 0;
  std::atomic<bool> is_stale_ = false;  // another user has changed a page that it has
  int drops_under_way_ = 0;
};

// Lasts from before a user's change to those bytes until it has been made, or queued.
class PageChange {
 public:
  // `may_drop`: the kernel is not holding up the write-back of this user's pages.
  PageChange(MountState& mount, OpenInode* file, Ino ino, ByteRange range, bool may_drop);
  PageChange(const PageChange&) = delete;
  ~PageChange();

 private:
  OpenInode* file_;
};

// Whether another user's PageChange lasts, which a read that starts now may miss.
bool is_changed_by_others(MountState& mount, OpenInode& file);

// After `msync`, `fsync` or `close`, the other users' mappings show what has been saved. Or one of
// them who stored the old value again would seem to have stored nothing.
void show_to_other_users(MountState& mount, OpenInode& file);

}  // namespace ahead::client::mount
