// One user's client on one machine: a cache, a link to the servers, and the socket that jobs use.
// The mount calls it from any number of threads. A call that returns a Result or a Status may
// wait for the server; once no server has answered for ClientConfig::patience it fails with EIO.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/fd.h"
#include "client/daemon/config.h"
#include "client/daemon/held_locks.h"
#include "client/daemon/job_deadlines.h"
#include "client/daemon/saved_changes.h"
#include "client/daemon/temp_recovery.h"
#include "client/daemon/vacated_names.h"
#include "client/mount_state/claims.h"
#include "client/mount_state/earlier_writes.h"
#include "client/mount_state/lossy_files.h"
#include "client/mount_state/mapped_files.h"
#include "fs/guess.h"
#include "fs/mutation.h"
#include "wire/local/cache_view.h"
#include "wire/local/lease_table.h"
#include "wire/protocol/local.h"
#include "wire/protocol/messages.h"

namespace ahead::client {

struct HeldLock {
  static HeldLock of(const Lock& lock, StreamId asker);

  uint32_t type = 0;  // F_RDLCK or F_WRLCK
  uint64_t offset = 0;
  uint64_t length = 0;
  std::optional<uint64_t> owner;  // if it was taken in the asker's own stream
};

class Client {
 public:
  // Returns once a server has accepted the user, with the root folder's inode in the cache.
  static Result<std::unique_ptr<Client>> start(const ClientConfig& config);
  virtual ~Client() = default;
  // Makes every waiting and later call fail with EIO, so that their threads can be joined. It
  // first waits until the changes that are on their way have been judged or have expired.
  virtual void stop() = 0;
  virtual void note_all_saved() = 0;  // before stop(): see LeaseTable::has_saved_all

  virtual ClusterId cluster() const = 0;
  virtual const Identity& user() const = 0;  // whose groups may change at any time
  virtual Time now() const = 0;  // corrected for clock skew: the time to put in a Mutation
  virtual Time round_trip() const = 0;
  virtual bool is_cut_off() const = 0;  // from any volume that something waits for
  // The servers that a call about this inode needs have not answered for some seconds.
  virtual bool is_cut_off(Ino ino) const = 0;
  // For how long that has been so of this inode's volume, and not of some other. Otherwise 0.
  virtual std::chrono::nanoseconds down_alone_for(Ino ino) const = 0;
  // For Batch::expires: the clock of this inode's sequencer shows at least that now. Empty if the
  // servers are too old for batches to expire.
  virtual std::optional<Date> clock_of(Ino ino) const = 0;
  // Committed state, perhaps stale. Any thread may read it, for as long as the client lives.
  virtual CacheView cache() const = 0;
  virtual std::string index_path() const = 0;
  virtual bool is_read_only() const = 0;
  virtual bool has_jobs() const = 0;
  // The run before this one had seen changes that a promoted standby lacks. What it left unsent may
  // follow from those.
  virtual bool follows_a_loss() const = 0;
  // A program on the mount has been told, in a way that it may not notice, that writes were lost.
  // So the jobs that it descends from must not end with 0.
  virtual void note_lost_writes(pid_t thread, int error) = 0;
  // Jobs can know by the time that it returns: see wire/local/lost_pages.h.
  virtual void note_lost_pages(Ino file, int error) = 0;
  virtual void note_read_for_jobs() = 0;  // see LeaseTable::read_on_mount_at
  // A connection from one of this user's processes, `peer`, to a shared host's socket.
  virtual void serve_job(Fd socket, pid_t peer) = 0;

  // For a job whose supervisor has died: see TempRecovery.
  virtual void recover_temp_folder(SeenPlace place, std::function<void(Status)> done) = 0;

  // Whether the server is sure to confirm these guesses, so that it need not be asked.
  virtual bool is_leased(std::span<const Guess> guesses) = 0;
  virtual HeldLocks& held_locks() = 0;
  virtual EarlierWrites& earlier_writes() = 0;
  // Those that the cache has for the inode, and for the folders above it.
  virtual std::vector<SignedHandle> handles_for(Ino ino) = 0;
  // While the result lasts, a job's batch that uses this file is not sent.
  virtual std::shared_ptr<void> keep_jobs_from(Ino file) = 0;
  // The result stands for writes of the mount's, until they have been judged. What jobs do with
  // the file from the end of the next let_jobs_know() on comes after them. Only that may wait.
  virtual std::shared_ptr<void> note_unsaved_writes(Ino file) = 0;
  virtual void let_jobs_know() = 0;
  // While the result lasts, the mount has the file open for writing: see ClosedFiles::add_writer.
  virtual std::shared_ptr<void> note_writer(Ino file, std::optional<Version> made) = 0;
  // While the result lasts, and a job that the thread belongs to lives, the streams for which
  // `is_used` holds wait out an outage as that job does. It is called on the client's own thread.
  virtual std::shared_ptr<void> wait_as_job_of(pid_t thread,
                                               std::function<bool(StreamId)> is_used) = 0;
  // While the result lasts, the file is one of the LossyFiles.
  virtual std::shared_ptr<void> note_lossy_file(Ino file) = 0;
  virtual void heed_untold_losses(ConcernsLoss concerns_loss) = 0;
  virtual Claims& claims() = 0;
  // While the result lasts, the file is one of the MappedFiles, and jobs can see that.
  virtual std::shared_ptr<void> note_mapped_file(Ino file, SaveStores save_stores) = 0;
  // Comes after that, until it gives true. No job's write can then go round the file's pages.
  virtual bool try_to_close_to_jobs(Ino file) = 0;
  // `hear` runs on the client's own thread and must not wait. It is told, as a hint, of the names
  // that jobs and other clients change, once the cache shows them. An empty one ends that.
  virtual void hear_of_names(std::function<void(const Names&)> hear) = 0;
  // Likewise, but a job's verdict waits for it.
  virtual void correct_names_by(CorrectNames correct) = 0;
  // As hear_of_names(), of the times when such news may have been lost.
  virtual void hear_of_gaps(std::function<void()> hear) = 0;
  // Has the servers send the changes in a folder whose names they have not told. It does not wait.
  virtual void follow(Ino folder) = 0;
  // As hear_of_names(), of all that a watcher could want to know.
  virtual void hear_of_changes(std::function<void(std::vector<SavedChange>)> hear) = 0;

  // Runs `call` on the client's own thread, unless that has stopped. It must not wait.
  virtual void after(std::chrono::nanoseconds delay, std::function<void()> call) = 0;

  // Of the servers of that volume, when they were last heard from.
  virtual FormatVersion version_of(VolumeId volume) = 0;
  // For a number that a user has given. Other calls wait for such a volume as in an outage.
  virtual bool is_unknown(VolumeId volume) = 0;

  // For an inode in `folder`. Rarely waits. Numbers taken one after another are mostly consecutive.
  virtual Result<Ino> new_ino(Ino folder) = 0;

  // A stream orders batches and owns locks. Closing it releases them, after its batches.
  virtual Result<StreamId> open_stream() = 0;
  virtual void close_stream(StreamId stream) = 0;

  // `done` runs on the client's own thread, in the stream's order, and must not wait. By then the
  // cache shows a passed batch's names, inodes and bytes, and no longer shows the facts that a
  // failed one was wrong about. After an error it is unknown whether the batch applied, and every
  // later batch of that stream fails too: open another.
  virtual void submit(Batch batch, std::function<void(Result<Verdict>)> done) = 0;
  Result<Verdict> submit(Batch batch);

  // Returns once the cache holds what is wanted; `want.id` is unused. Eviction may take it away
  // again, so look, want, and look again in a loop. Errors are those of Supplied.
  virtual Status want(Want want) = 0;
  // Makes up for lost hints about these inodes, which are of one volume. It takes no lease, and
  // gives EAGAIN at once in a known outage.
  virtual Result<Refreshed> refresh(FetchInodes inodes) = 0;

  // Reads the version of the file that `file` describes, fetching and reading ahead as needed.
  // Short only at the end of the file. ESTALE if the file has changed and those bytes are gone;
  // the cache then holds its new inode. A symlink's bytes are its target.
  virtual Result<size_t> read(const Inode& file, uint64_t offset, std::span<char> buffer) = 0;
  // After that ESTALE, the version whose bytes came instead, if that is known.
  virtual std::optional<Inode> successor_of(Inode file, uint64_t offset) = 0;
  // One chunk of that version, which lies on the way to `offset`. Fails as read() does.
  virtual Result<std::string> chunk(const Inode& file, const Hash& hash, uint64_t offset) = 0;

  // One of its access lists, as of that inode or later. Empty if it has none.
  virtual Result<std::string> access_list(const Inode& inode, ListKind kind) = 0;

  // These four always ask the server. xattrs() gives what Verb::set_xattrs last stored.
  virtual Result<std::string> xattrs(Ino ino) = 0;
  // For a user whom that refuses. Servers before version 12 refuse this too.
  virtual Result<std::vector<std::string>> xattr_names(Ino ino) = 0;
  // A lock that stands in the way of `lock`, a Verb::lock, were `stream` to ask for it.
  virtual Result<std::optional<HeldLock>> test_lock(StreamId stream, const Mutation& lock) = 0;
  virtual Result<Space> space(Ino in) = 0;
  // So does this, which is only for a gateway: see FetchOutline.
  virtual Result<Inode> outline(Ino ino) = 0;
  // And this, which is only for a shared host. It gives the revocations that bar any of the users.
  virtual Result<std::vector<Revoke>> tell_host_roll(const TellHostRoll& roll) = 0;
  // What the quotas of the inode's volume allowed at the last verdict. Nothing if none applied.
  virtual std::optional<uint64_t> room_in(Ino ino) const = 0;
  // Whether its servers were refusing writes for want of disk, when they were last heard from.
  virtual bool is_full(Ino ino) const = 0;

  // Counted, and cheap. While an inode is held, the server keeps it even if it is removed.
  virtual void hold(Ino ino) = 0;
  virtual void release(Ino ino) = 0;
};

}  // namespace ahead::client
