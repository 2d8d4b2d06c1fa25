#pragma once

#include "run/state/local_disk.h"
#include "run/state/share_mounts.h"
#include "run/state/tcp.h"
#include "run/state/writer_stamp.h"

namespace ahead::run {

struct Change;
struct Hold;
struct LocalChange;
class Pipe;
struct Region;
struct SystemVStep;

// An open file description that several descriptors share. The kernel's own would be shared with
// checkpoints too, so the offset and flags are kept here, where they can be undone.
struct Description {
  // The offset after an append, until somebody asks what it is. Finding out takes a guess, which
  // one who only appends is spared.
  static constexpr uint64_t kAtEnd = ~uint64_t{0};
  // For `appended.end`: the verdict was lost with a connection.
  static constexpr uint64_t kEndLost = kAtEnd - 1;

  struct State {
    uint64_t offset = 0;
    int flags = 0;

    bool operator==(const State&) const = default;
  };

  // `actor` is the process whose rollback undoes the step: the holder, or its vfork parent.
  static Description& open(Process& actor, Process& holder, State state) REQUIRES_JOB_LOCK;
  // One more holder, which has not inherited it.
  void join(Process& holder) REQUIRES_JOB_LOCK;
  // Since its hand-over, a lock of the open file is the kernel's to take.
  bool has_given_up_locks() const { return is_kernel_file && locked == Ino::none; }
  bool is_open() const { return holders > 0 || is_queued; }
  bool is_held_by(const Process& process) const;
  void release(Process& actor, Process& holder) REQUIRES_JOB_LOCK;
  // One more holder, with a record.
  Record& hold(Process& actor, Process& holder) REQUIRES_JOB_LOCK;
  // A read, a seek or a change of flags, by a process that has observed `moved` and `written`.
  void move(Process& actor, State to) REQUIRES_JOB_LOCK;
  // Changes a setting that lives as long as the description, such as an option of its socket. The
  // process must have observed `moved`.
  Record& edit(Process& actor, uint64_t& setting, uint64_t value) REQUIRES_JOB_LOCK;

  // These leave no record.
  // The supervisor has a `kernel_fd` for it, or is about to.
  void count_kernel_fd() REQUIRES_JOB_LOCK;
  Hold& add_holder(Process& holder) REQUIRES_JOB_LOCK;
  void remove_holder(Process& holder) REQUIRES_JOB_LOCK;
  // If this process is the `writer`, it no longer is.
  void end_write(const Process& holder) REQUIRES_JOB_LOCK;

  Link<Description> link;  // in Job::unheld
  bool listed = false;
  uint32_t holders = 0;
  Position opened_at = 0;  // also names it as the owner of a lock
  Position last_use = 0;
  State state;
  struct {
    uint64_t end = kEndLost;  // of the last append that has been released
    Version version = 0;      // of the share's file, that the last of all should have given it
  } appended;
  // See read_sequentially.
  std::atomic<uint32_t> seeks = 0;  // how many have begun
  std::atomic<uint32_t> spoiled_reads = 0;
  // The process that has moved the offset past bytes which it is still giving to the kernel. Others
  // wait for it, as they would for the kernel's lock on the position.
  pid_t writer = 0;
  bool writer_is_awaited = false;
  WriterStamp flagged;
  WriterStamp moved;
  WriterStamp written;  // writers do not learn the offset, so they do not depend on each other
  WriterStamp released;

  // Some things that are not descriptors end as they do, and are kept the same way.
  enum class Role : uint8_t {
    descriptor,
    shared_mapping,
    process_locks,
    region,
    mount_writers,  // see run/state/mount_writers.h
    system_v,
  } role{};
  ShareMount::Id written_mount{};
  Region* region = nullptr;
  Pipe* pipe = nullptr;
  SystemVStep* system_v = nullptr;
  Description* next_end = nullptr;  // of its FIFO or its terminal
  Ino mapped{};
  Ino locked{};  // its locks on this file end with its last holder
  // For fcntl locks, and for flocks.
  struct {
    bool taken = false;
    Change* unlock = nullptr;
  } locks[2];

  // Of a local file that the supervisor opens on the job's behalf: see run/runtime/vfs/local.h.
  bool is_deferred = false;
  FileId guarded_file;              // if it was opened in the guarded $TMPDIR
  std::atomic<int> kernel_fd = -1;  // the supervisor's, from the open to the close
  bool is_counted = false;          // among the SupervisorFiles
  LocalChange* closing = nullptr;
  bool is_lent = false;  // a holder has sent the supervisor `kernel_fd`, to lock or accept with
  bool has_public_lock = false;   // outsiders could meet the local locks that it owns
  bool was_held_jointly = false;  // its last holder was not the only one with a close to undo
  // Its local locks may outlast our closing it, in a mapping or in a process outside the job.
  bool has_kernel_lock = false;
  // Of a socket, pipe or FIFO that the kernel keeps: its peer can tell when the last holder closes.
  bool has_outside_peer = false;
  bool is_bound_on_share = false;  // a socket, which nobody can reach once that mount has ended
  TcpSocket tcp;
  // The far end of a connection that awaits its accept, and is open though nobody holds it. A word,
  // for edit().
  uint64_t is_queued = false;
  // Of a file that a process outside the job shares: see run/runtime/syscalls/hand_over.h.
  Position frozen_after = 0;  // its last use; not 0 while the supervisor has it to hand over
  std::atomic<bool> is_kernel_file = false;  // `kernel_fd` has the offset
  Ino on_mount{};                            // what `kernel_fd` is, if it is of the share
  bool handed_over = false;  // an epoll set or the end of a pipe, which the kernel has whole
  // The epoll sets in which the kernel has been given this end: see runtime/syscalls/epoll.cc.
  std::atomic<uint64_t> given_memberships = 0;
  std::atomic<bool> has_outside_members = false;  // of such a set, now or ever
};

// Frees the descriptions that nobody holds and no record names.
void sweep_descriptions() REQUIRES_JOB_LOCK;

}  // namespace ahead::run
