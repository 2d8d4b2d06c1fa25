// Everything that is open on the mount.
#pragma once

#include <unordered_map>
#include <unordered_set>

#include "base/mutex.h"
#include "client/fuse/inode/open_inode.h"
#include "client/fuse/share/advisory_locks.h"
#include "client/fuse/writeback/page_keeper.h"
#include "wire/protocol/by_inode.h"

namespace ahead::client::mount {

// A folder's names, as one reader goes through them.
struct Snapshot {
  struct Entry {
    std::string name;
    Ino ino{};  // none if the name has gone since an earlier pass
    uint8_t type = 0;
  };

  Ino parent{};
  std::vector<Entry> entries;
};

struct Handle {
  Status report_loss() const { return inode->report_loss_since(earlier_losses, id, !reads); }

  HandleId id{};
  uint64_t node = 0;  // the FUSE node that it was opened through
  std::shared_ptr<OpenInode> inode;
  std::unique_ptr<AdvisoryLocks::Held> advisory_lock;  // if it runs, or could be mapped for writing
  std::shared_ptr<void> use;                           // see Claims::note_use
  std::optional<PageDrop> drop;  // by its open, which the kernel is through with by its close
  // To ask for a file's flags, the kernel opens it by itself. It then drops no pages, and sends no
  // FLUSH.
  std::atomic<bool> may_be_kernels = false;
  std::shared_ptr<PageKeeper::Grip> grip;  // if it reads and writes
  std::shared_ptr<void> writing;           // see Client::note_writer
  bool reads = false, writes = false;
  std::atomic<bool> runs = false;  // it is execve's, or has been found mapped as code
  std::atomic<bool> has_outlived_opener = false;
  std::atomic<pid_t> opener = 0, last_closer = 0;
  std::atomic<pid_t> last_writer = -1;    // of a call, not a page
  std::atomic<bool> is_new = false;       // its open made the file, and nobody has closed it yet
  std::atomic<bool> is_disowned = false;  // its holders have been killed: see RevokedUsers
  bool keeps_locks = false;               // at its close: see kKeepsLocks
  bool direct = false;                    // its writes pass by the page cache
  std::atomic<bool> writes_synchronously = false;  // it has, as with O_SYNC or RWF_SYNC
  // Any later loss fails it for good: were it reported once, a child's close could swallow it.
  uint64_t earlier_losses = 0;
  uint64_t all_earlier_losses = 0;  // for fsync, which answers for everybody's writes
  std::mutex mutex;
  std::optional<Snapshot> snapshot;
  std::optional<uint64_t> cookie_seed;  // see kListByCookies
  bool listed_by_open = false;          // see Walk::has_listed
  // The thread that opened it or wrote last, and its guards as of that generation of HeldLocks.
  pid_t writer = 0;
  Guards guards;
  Lineage lineage;  // of `writer`, if it has written under a lock or may be in a job
  uint64_t lineage_generation = 0;
  // The threads whose writes may be unsaved, each with the count of `write_count` at its last.
  std::map<pid_t, uint64_t> unsaved_writers;
  std::unordered_set<pid_t> waiting_writers;  // see kSaveEachWrite
  uint64_t write_count = 0;
  std::optional<uint64_t> guards_generation;
  std::atomic<uint64_t> jobs_batch_at_close = UINT64_MAX;  // HeldLocks::last_batch(), at the latest
  std::map<pid_t, JobsLocks> locks_to_take_over;           // by thread
  std::map<uint64_t, uint64_t> lock_owners;                // our name for each of the kernel's
  // Of the opener, under Handles::turn_to_note(). The start is 0 if it has others' descriptors too.
  pid_t process = 0;
  std::optional<uint64_t> start_as_bystander;
};

class Handles {
 public:
  Handles(Share& share, KernelFiles& kernel_files, uint64_t ids_from)
      : share_(share), kernel_files_(kernel_files), last_id_(ids_from) {}

  WriteSpool& spool() { return spool_; }

  std::shared_ptr<Handle> open(Ino ino, uint64_t node, int access_mode);
  void close(HandleId id);
  // EBADF if it has been closed, which an interrupted request may find.
  Result<std::shared_ptr<Handle>> find(uint64_t id);
  // Null unless the inode is open.
  std::shared_ptr<OpenInode> open_inode(Ino ino);
  std::vector<std::shared_ptr<Handle>> handles_of(Ino ino);
  std::unique_lock<std::mutex> turn_to_note() { return std::unique_lock(noting_); }  // lock_notes.h
  bool is_open_for_writing(Ino ino) { return kernel_files_.has_writers(ino); }       // by any user
  // It is open for both reading and writing, so the kernel may have stores that it has not sent.
  bool may_have_stores(Ino ino);
  // That of any handle that is open for writing to it.
  Status report_writers_loss(Ino ino);
  // Null unless that thread has made the file, and has yet to close it.
  std::shared_ptr<Handle> makers_handle(Ino ino, pid_t thread);
  bool is_only_handle(const Handle& handle);  // of its inode, whoever has that open
  // As a program, or as a library of the process that opened it.
  bool is_running(Ino ino);
  // Waits for the inode's unsaved writes, if it has any.
  void drain(Ino ino);
  std::vector<std::shared_ptr<OpenInode>> open_inodes();
  // Waits for the writes to other files that count on this lock, or that its holders made earlier.
  // Fails if any of those, or of the locked file's, have been lost, and are no other holder's.
  Status drain_for_release(Ino locked, StreamId guard, pid_t thread,
                           const std::function<Releaser()>& releaser);
  // These two are for each inode that is open, but while some servers do not answer, only for those
  // that are needed.
  void drain_each(const std::function<bool(Ino)>& is_needed);
  Status refresh_each(const std::function<bool(Ino)>& is_needed);
  void drain_all(std::chrono::seconds at_most);

 private:
  void drain_unless_cut_off(OpenInode& open, const std::function<bool()>& is_needed);

  Share& share_;
  KernelFiles& kernel_files_;
  WriteBudget budget_;
  WriteSpool spool_;
  std::mutex noting_;
  Mutex mutex_;
  uint64_t last_id_ AHEAD_GUARDED_BY(mutex_);
  std::unordered_map<HandleId, std::shared_ptr<Handle>> handles_ AHEAD_GUARDED_BY(mutex_);
  std::unordered_map<Ino, std::weak_ptr<OpenInode>> inodes_ AHEAD_GUARDED_BY(mutex_);
};

}  // namespace ahead::client::mount
