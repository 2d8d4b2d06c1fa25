// All that the kernel may believe about an open file's size and cached pages.
//
// The kernel acts on a reply whenever its caller next runs, ignores some replies without saying so,
// and pads, cuts and drops pages by the size that it has. Each member of this class guards against
// one way in which that could give a reader wrong bytes or lose a store, and its header says how.
// A request's handler reports each event here once, and this class tells the members concerned.
#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "base/result.h"
#include "client/fuse/pages/followers.h"
#include "client/fuse/pages/kernel_size.h"
#include "client/fuse/pages/lookers.h"
#include "client/fuse/pages/seen_pages.h"
#include "client/fuse/pages/size_floor.h"
#include "client/fuse/pages/stale_pages.h"
#include "fs/mutation.h"

namespace ahead::client::mount {

// For one file, and any thread. Versions are of its content.
class KernelPages {
 public:
  // Opens, each before its answer.
  void note_open(const Inode& file);
  void note_created(HandleId opened, uint64_t size) { floor_.note_given_at_open(opened, size); }
  // The kernel has heard of no more than that size.
  void begin_reading(uint64_t size, Version content);
  void note_close(HandleId closed) { floor_.note_awake(closed); }

  // Replies that carry a size. `present` is the file's size with all its unsaved writes.
  void note_looker(pid_t thread) { lookers_.note(thread); }
  void note_size_found(uint64_t size) { lookers_.note_size_given(size); }
  void note_size_given(uint64_t size, uint64_t present);
  // A look-up of the daemon's own has found that the kernel has this size. By the second, no
  // SETATTR that is still on its way can bring it below `least`.
  void note_size_taken(uint64_t size, uint64_t present) { possible_.note_taken(size, present); }
  void note_size_at_least(uint64_t least) { floor_.note_seen(least); }
  // A program is given this size, which was found after size_changes() had been read.
  void note_size_known(uint64_t size, uint64_t changes) { size_.note_known(size, changes); }
  uint64_t size_changes() { return size_.rises(); }

  // Growth, which an ordinary reply must not tell of: see KernelSize.
  bool is_growth(uint64_t size) { return size_.is_growth(size); }
  uint64_t size_to_give(uint64_t size) { return size_.limit(size); }
  uint64_t allowed_size() { return size_.allowed(); }
  // Once the pages have been dropped. `tell` has the kernel look the file up, and returns false if
  // it has not taken that size.
  void grow_to(uint64_t size, fuse_session* session, const std::function<Result<bool>()>& tell);
  std::unique_lock<std::mutex> try_turn_to_grow() { return size_.try_turn_to_grow(); }

  // Reads through the page cache.
  void note_reader(pid_t thread) { followers_.note_reader(thread); }
  std::shared_ptr<void> note_busy_page() { return lookers_.note_busy_page(); }
  // Before the answer to a READ that fills pages. `end` is the file's, if the READ has met that.
  void note_fill(pid_t thread, std::optional<uint64_t> end, bool is_own_node);

  // Writes. The first comes as one takes its place in the file's stream.
  void note_write(uint64_t end, bool is_paged);
  // Before its answer. It may wait for threads that have yet to act on an earlier reply.
  void await_turn_to_answer(uint64_t end, bool is_direct,
                            const std::function<bool()>& may_have_stores, fuse_session* session);
  // Before the answer to an append that is sure to succeed.
  void note_append(HandleId through, uint64_t end) { floor_.note_write(through, end); }
  // Where an offset lies beside the sizes that the kernel may have: see SizeFloor.
  bool is_surely_before_end(uint64_t offset) { return floor_.is_above(offset); }
  bool may_be_end(uint64_t offset) { return possible_.contains(offset); }
  bool is_surely_beyond_end(HandleId through, uint64_t offset) {
    return floor_.is_beyond_all(through, offset);
  }
  // A truncation or an fallocate has been saved, of which these are the first and last mutations.
  // It comes before the answer, and may wait as above.
  void note_reshaped(const Mutation& first, const Mutation& last, const SelfAccess& own,
                     fuse_session* session);

  // The kernel drops its pages when the size or the mtime changes, but a colleague's change may
  // keep both, or hide behind a write of our own. So this notes that they lack no change up to that
  // version.
  void note_pages_show(Version content);
  // So many changes of this mount's keep it so, if they alone have led to that version.
  void note_own_changes(size_t count, Version content);
  // They hold stores that have been refused, so they are to be dropped like old ones.
  void note_pages_refused();
  // False while nobody has opened the file for reading.
  bool may_pages_lack(Version content);

  StalePages stale_pages;
  SeenPages seen_pages;

 private:
  KernelSize size_;
  PossibleSizes possible_;
  SizeFloor floor_;
  Lookers lookers_;
  Followers followers_;
  Mutex mutex_;  // nothing is taken under it
  std::optional<Version> paged_version_ AHEAD_GUARDED_BY(mutex_);
};

}  // namespace ahead::client::mount
