// One WRITE request of the kernel's, and the system call that it is a part of.
#pragma once

#include "client/daemon/held_locks.h"
#include "client/fuse/caller/system_call.h"
#include "client/fuse/writeback/sync_barriers.h"
#include "client/fuse/writeback/write_spool.h"

namespace ahead::client::mount {

// One open file description.
enum class HandleId : uint64_t {};

// Where a write has been spooled.
struct SpoolReceipt {
  // Before the write returns. False if it must then be saved first.
  bool note_answer() const {
    const auto kept = file.lock();
    return !kept || kept->add({.kind = SpoolRecord::Kind::answer, .number = number});
  }

  std::weak_ptr<SpoolFile> file;
  uint64_t number = 0;
  bool has_failed = false;  // so the write must be saved before it returns
};

struct Write {
  uint64_t end() const { return offset + data.size(); }
  // The kernel has put it in its pages at `offset`, so it must land just there.
  bool is_cached_append() const { return append && paged; }

  uint64_t offset = 0;
  bool append = false;
  // Its caller cannot be seen, and it is at the end of the file as the kernel knows it. RWF_APPEND
  // looks just so. It is refused rather than overwrite what somebody else has added meanwhile.
  bool may_be_append = false;
  bool paged = false;  // the kernel may have split it at the end of a page
  std::string data;
  pid_t thread = 0;  // whose call this is, or a part of; 0 for the pages of a mapping
  Lineage lineage;   // of its writer, if it is made under a lock
  Time time = 0;
  uint32_t flags = 0;                    // Mutation::kUnfinished and kContinues
  std::shared_ptr<SyncBarrier> barrier;  // which its batch takes over
  HandleId handle{};
  SpoolReceipt* receipt = nullptr;  // to fill in, if it may return before it is saved
  bool is_abandoned = false;        // see WritebackQueue::abandon
  bool is_spooled = false;          // and so has returned; until it has been set aside
  Version has_seen = 0;             // pages: they were found to lack nothing of this version
  uint64_t number = 0;              // see SeenPages::last_write; of the last, if several are joined
  bool is_refused = false;          // pages: see WritebackQueue::refuse_pages
};

// The kernel passes on one write() as several requests, and holds the inode's lock meanwhile. This
// is the call that a file's latest request has left unfinished, if any.
//
// One write() must stay in one piece, but a request does not say whether more of it will follow:
// the kernel ends one wherever the caller's next page is not in memory. The caller's system call
// does say.
class UnfinishedCall {
 public:
  explicit operator bool() const { return left_ > 0; }
  pid_t thread() const { return thread_; }
  // It is an append whose caller cannot be seen, and so is taken to go on until it is ended.
  bool is_unseen() const { return is_unseen_; }
  // `call` is that of `write.thread`, if it can be seen.
  bool is_continued_by(const Write& write, const std::optional<WriteCall>& call) const;
  // Moves on past that write, and returns its Write::flags.
  uint32_t advance(const Write& write, const std::optional<WriteCall>& call);

 private:
  pid_t thread_ = 0;
  std::optional<WriteCall> seen_;
  uint64_t offset_ = 0;  // of its next request
  uint64_t left_ = 0;
  bool is_unseen_ = false;
};

}  // namespace ahead::client::mount
