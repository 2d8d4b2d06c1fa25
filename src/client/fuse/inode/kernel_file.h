// What the daemon knows of the kernel's inode of a file: its size and its cached pages. The kernel
// has one such inode for all users of a shared host, who each have an OpenInode of their own.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "base/mutex.h"
#include "client/fuse/pages/kernel_pages.h"

namespace ahead::client::mount {

class OpenInode;

// Lasts while anybody has the file open. For any thread.
class KernelFile : public KernelPages {
 public:
  explicit KernelFile(Ino file) : ino(file) {}

  void add_opener(const std::shared_ptr<OpenInode>& opener);
  // One for each user who has the file open.
  std::vector<std::shared_ptr<OpenInode>> openers();
  // The one whose writes reach furthest. Null if the last has just gone.
  std::shared_ptr<OpenInode> furthest_opener();
  // Each user's writes go in a stream of their own, so only waiting keeps them in order.
  void drain_all_but(const OpenInode* own);
  bool has_unsaved();

  const Ino ino;
  std::atomic<Version> mode_told_at = UINT64_MAX;  // an access version: see kernel_checks.h
  std::atomic<bool> awaits_name = false;  // O_TMPFILE has made it, and it has not been linked

 private:
  Mutex mutex_;  // nothing is taken under it
  std::vector<std::weak_ptr<OpenInode>> openers_ AHEAD_GUARDED_BY(mutex_);
};

// The dropping of a file's old pages, which others may count on only once it is over.
struct PageDrop {
  Ino ino{};
  uint64_t serial = 0;
};

// All that the kernel remembers, open or not. For any thread.
class KernelFiles {
 public:
  std::shared_ptr<KernelFile> open(Ino ino);
  // Null unless somebody has the file open.
  std::shared_ptr<KernelFile> find(Ino ino);
  // For each handle that writes.
  void add_writer(Ino ino);
  void remove_writer(Ino ino);
  bool has_writers(Ino ino);

  // Nothing if the kernel's pages of the file are as new as `file`. Otherwise the caller is to have
  // them dropped.
  std::optional<PageDrop> check_pages(const Inode& file);
  void note_dropped(const PageDrop& drop);
  void forget_pages(Ino ino);

  // The kernel ignores a reply if it has taken another meanwhile, so it may have any of the sizes
  // that it has been given. These keep the smallest, since the last write or tell_size().
  void note_size_given(Ino ino, uint64_t size);
  void note_size_taken(Ino ino, uint64_t size);
  bool may_lack_size(const Inode& file);

  // From now on the kernel is to let everybody open the file: see kernel_checks.h. False if it did.
  bool widen(Ino ino);
  bool is_widened(Ino ino);
  // The kernel has been told of an inode that is no directory, and has not dropped it since.
  void note_known(Ino ino);
  bool is_known(Ino ino);
  // The kernel has dropped the inode, of which it had been told so many times.
  void forget(Ino ino, uint64_t times);

 private:
  struct Pages {
    Version version = 0;
    uint64_t drop = 0;  // the serial of the one that is awaited, if any is
  };

  Mutex mutex_;
  uint64_t last_drop_ AHEAD_GUARDED_BY(mutex_) = 0;
  size_t sweep_at_ AHEAD_GUARDED_BY(mutex_) = 0;
  std::unordered_map<Ino, std::weak_ptr<KernelFile>> open_ AHEAD_GUARDED_BY(mutex_);
  std::unordered_multiset<Ino> written_ AHEAD_GUARDED_BY(mutex_);
  std::unordered_map<Ino, Pages> pages_ AHEAD_GUARDED_BY(mutex_);
  std::unordered_map<Ino, uint64_t> least_sizes_ AHEAD_GUARDED_BY(mutex_);
  std::unordered_map<Ino, uint64_t> known_
      AHEAD_GUARDED_BY(mutex_);  // how often the kernel has been told
  std::unordered_set<Ino> widened_ AHEAD_GUARDED_BY(mutex_);
};

}  // namespace ahead::client::mount
