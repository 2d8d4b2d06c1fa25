// Until when each sender's changes may still reach the servers. A sender is a job, or one user's
// part of the mount. The daemon shares this memory with its exit keeper, which holds up the end of
// a process until that time: see fuse/program/exit_keeper.h.
#pragma once

#include <atomic>
#include <memory>

#include "base/clock.h"
#include "base/fd.h"

namespace ahead::client {

struct ExitTable {
  // Each job has a socket in the daemon, whose descriptors run out long before these do.
  static constexpr uint64_t kSenders = 1 << 21;

  struct Sender {
    bool may_send() const { return !has_ended && !is_fenced; }

    // A change may be sent only if may_send() is still true after this has been raised for it.
    // The keeper does the two in the other order, so one of them sees the other.
    std::atomic<Clock::time_point> quiet_at;
    std::atomic<bool> has_ended;
    // One of the job's processes has died, and its supervisor has yet to take out that one's
    // changes.
    std::atomic<bool> is_fenced;
    // The job's command has ended in good order, so its other processes may outlive `ahead run`.
    std::atomic<bool> is_detached;
    // See wire/local/exit_hold.h. Its upper bits are random, or on a shared host one user could
    // end another's job. 0 while the place is free.
    std::atomic<uint64_t> ticket;
  };

  // The daemon's own, which is made at first use, and the file that holds it.
  static ExitTable& of_daemon();
  static int memory_of_daemon();
  static ExitTable& map(int memory);
  // An O_PATH descriptor of the keeper's file, for jobs. None in a program that has no keeper.
  static Fd& exit_file();

  // For any thread of the daemon.
  static std::shared_ptr<Sender> add_sender();
  // Null if that sender has gone, which it does only once it is quiet.
  Sender* find(uint64_t ticket);
  Clock::time_point all_quiet_at() const;

  std::atomic<uint64_t> daemons_ticket;  // which stands for all senders
  std::atomic<uint64_t> used;            // none beyond these has ever been
  Sender senders[kSenders];
};

}  // namespace ahead::client
