// The locks that the mount holds, and which processes count on them. A lock often stands for other
// files than its own, so whatever such a process changes must be refused once the lock is lost.
// That includes a lock which an earlier daemon held, so each locked file has a note on local disk.
// A job's locks count too, for what its processes do through the mount.
//
// An undumpable process hides what it has open. So the note also says when the oldest taker of the
// lock started. A hidden process that started between then and this daemon may be it, or its child.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "client/daemon/bystanders.h"
#include "client/daemon/part_locks.h"
#include "wire/protocol/batch.h"

namespace ahead::client {

// In clock ticks since the boot.
std::optional<uint64_t> start_of_living(pid_t process);
std::vector<pid_t> all_processes();
pid_t process_of(pid_t thread);
// A process, its parent, and so on.
using Lineage = std::vector<pid_t>;
Lineage process_and_ancestors(pid_t thread);

// A file on a dead mount, or one that a user of a shared host had open before their client was
// replaced.
struct LostFile {
  auto operator<=>(const LostFile&) const = default;

  Ino ino{};
  dev_t device = 0;
  uint64_t suffix = 0;  // of its note, in the second case, since the new client may lock it too
};

// For any thread.
class HeldLocks {
 public:
  // The guard of a lock that was lost with an earlier daemon. No stream has this id, so the servers
  // refuse every batch that names it.
  static constexpr StreamId kLost{};

  explicit HeldLocks(std::string notes_folder) : notes_folder_(std::move(notes_folder)) {}
  // Reads the notes of earlier daemons, before the first request of the mount with this device.
  // A client that replaces another on that mount also takes over its notes, as those of lost locks.
  void begin(dev_t device, bool replaces_client = false);
  // Before an open is answered. Such a client's new descriptors hold none of those lost locks.
  void note_open(Ino file, pid_t thread);

  void add(Ino file, StreamId stream);
  // After add(), and before the lock's taker is told that it has it. `is_writers` if the lock is
  // known to be held through a descriptor that is open for writing.
  Status write_note(Ino file, pid_t taker, bool is_writers, std::vector<Bystander> bystanders = {});
  // In a note that is there already.
  void note_bystanders(Ino file, std::vector<Bystander> bystanders);
  // Nothing if the process hides them.
  std::optional<size_t> count_descriptors(pid_t process, Ino file) const;
  // The file's last lock is being released. What is done from now on does not count on it.
  void stop_guarding(Ino file);
  void remove(Ino file);
  // Changes whenever a lock is taken or given up, or may be with no word from the kernel.
  uint64_t generation() const { return generation_; }

  // For Batch::guards: the streams that lock a file which this thread's process, or one of its
  // ancestors, has open. All of them if the process cannot be looked at. And those of the jobs
  // that it belongs to, if they have taken locks. A folder counts only while /proc shows its flock.
  std::vector<StreamId> guards_of(pid_t thread, Ino but_for = Ino::none) const;
  // The same for a job, with the locks that its own processes have taken on the mount.
  std::vector<StreamId> guards_of_job(pid_t supervisor) const;
  // Whether a process of that job has a file open whose lock was lost with an earlier daemon.
  bool has_lost_lock_below(pid_t supervisor) const;
  // Whether the thread's process, or one of its ancestors, has lost a lock on that very file so.
  bool has_lost_lock_on(Ino file, pid_t thread) const;
  // After add(), while jobs are running.
  void note_ancestors(Ino file, pid_t taker);
  // Whether the thread's process, or one of its ancestors, can be seen to have it open.
  bool is_open_in_family(pid_t thread, Ino file) const;
  // Whether a writer is a holder of the lock on that file which `releaser` is giving up. Nothing if
  // the writer has ended, hides its files, or is an ancestor that does not have the file open.
  std::optional<bool> is_holder(pid_t writer, Ino locked, pid_t releaser) const;
  std::vector<StreamId> still_held(std::vector<StreamId> streams) const;
  bool does_mount_hold_any(const std::vector<StreamId>& guards) const;

  // A lock is released only after the batches of the jobs that run under it. The first of these
  // returns a number for the second. The third waits for those sent so far, up to that one.
  uint64_t note_jobs_batch(std::vector<StreamId> guards);
  void note_verdict(uint64_t batch);
  void await_jobs_batches(StreamId guard, uint64_t last_batch);
  bool must_await_jobs_batches(StreamId guard, uint64_t last_batch) const;

  // From the job's first lock on, its stream guards the supervisor and all that descends from it.
  void add_job(pid_t supervisor, StreamId stream);
  // Its locks have been lost, and it is about to be told.
  void note_fenced_job(StreamId stream);
  // The kernel writes a mapping's pages as its process ends. By then that has no parent in the job,
  // and the job may have gone. So these are the guards of the jobs that it was found in, by its
  // lineage as of that generation. One that has been fenced counts on only for a process that
  // `is_dying`, since `ahead shell` goes on with those that held no lock.
  std::vector<StreamId> guards_of_jobs_in(const Lineage& lineage, uint64_t generation,
                                          const std::function<bool()>& is_dying) const;
  // While the result lasts, the jobs among these guards neither release a lock nor end their
  // streams. Those that have ended already are taken out, since the servers would call them lost.
  std::shared_ptr<void> hold_up_jobs(std::vector<StreamId>& guards);
  uint64_t last_batch() const;
  // These two return false while a batch with that guard, up to that one, has not been judged. The
  // latest `wake` is then called once, on any thread, when it is worth asking again.
  bool may_job_release(StreamId stream, uint64_t last_batch, std::function<void()> wake);
  bool end_job(StreamId stream, std::function<void()> wake);

  // The servers keep a write of the mount's until the end of a job's long write to that file, and
  // that end may be behind a release which the write holds up. So the two take turns here.
  //
  // The first is for each part but the last. It is false, as above, while earlier writes are
  // unjudged.
  bool may_job_send_part(StreamId stream, Ino file, std::function<void()> wake);
  void end_long_write(StreamId stream, Ino file);
  // Nothing while one of those jobs is in a long write to the file. Otherwise none begins until the
  // result has gone, and the writes that were taken meanwhile have been judged.
  std::optional<std::shared_ptr<void>> admit_write(Ino file, std::vector<StreamId> guards);

  PartLocks parts_of_jobs;

 private:
  // A process that has opened the file afresh, and had no older descriptor. Both are in clock
  // ticks.
  struct Newcomer {
    uint64_t started = 0, opened = 0;
  };
  struct Lost {
    // Whether the descriptor at that path in /proc is a newcomer's, or was inherited from one.
    bool is_new(const std::string& path) const;

    std::string descriptor;              // the path in /proc of one that has it open
    uint64_t oldest_taker = UINT64_MAX;  // its start, in clock ticks
    pid_t suspect = 0;                   // a hidden process that may have it open
    bool only_writers = false;           // as in Takers
    std::vector<Bystander> bystanders;
    std::map<pid_t, Newcomer> newcomers;
  };
  struct Takers {
    bool operator==(const Takers&) const = default;

    uint64_t oldest = UINT64_MAX;  // its start
    bool only_writers = false;     // so a read-only descriptor holds none of the locks
    std::vector<Bystander> bystanders;
  };

  struct FencedJob {
    StreamId stream{};
    pid_t supervisor = 0;
    uint64_t generation = 0;  // a later lineage has another process of that number
  };

  struct LongWrite {
    uint64_t follows = 0;        // a batch
    bool are_all_taken = false;  // of the writes that had been admitted
    Clock::time_point last_part;
  };

  std::string note_of(LostFile file) const;
  Status fill_note(int note, const Takers& takers) const;
  bool has_unjudged(StreamId guard, uint64_t last_batch) const;
  bool may_hide(pid_t process, LostFile file, const Lost& lost) const;
  std::map<LostFile, Lost> lost_files() const;
  bool family_may_hide(pid_t thread, LostFile file, const Lost& lost) const;

  const std::string notes_folder_;
  dev_t device_ = 0;
  std::string boot_id_;
  uint64_t started_ = 0;  // this daemon, in clock ticks
  mutable std::mutex lost_mutex_;
  mutable std::map<LostFile, Lost> lost_;  // for as long as anybody may have them open
  mutable Clock::time_point next_search_;
  mutable std::mutex mutex_;
  std::map<Ino, StreamId> streams_;
  std::map<Ino, std::set<pid_t>> takers_ancestors_;
  std::map<Ino, Takers> noted_;
  mutable std::atomic<uint64_t> generation_ = 0;
  std::map<uint64_t, std::vector<StreamId>> jobs_batches_;  // the guards of those not yet judged
  uint64_t last_batch_ = 0;
  std::condition_variable judged_;
  std::function<void()> wake_;
  std::map<StreamId, pid_t> jobs_;     // with their supervisors, or 0 once those have gone
  std::deque<StreamId> ended_jobs_;    // the latest
  std::deque<FencedJob> fenced_jobs_;  // likewise
  std::map<std::pair<StreamId, Ino>, LongWrite> long_writes_;
};

}  // namespace ahead::client
