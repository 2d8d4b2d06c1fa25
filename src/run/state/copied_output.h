// Output that reaches its reader through a copier, as under `script` or in `make | cat`. Its writer
// does not hear when it has arrived, so later changes to the share need not wait for that, and
// printing costs no round trips. It is still held until all that it follows from is saved.
//
//   The job's own terminal  `ahead shell` copies it to the screen: supervisor/terminal/copier.h.
//   An inherited stream     With --relay-output the supervisor is the copier, and the held output
//                           is its buffer. All that the job writes there must queue behind that.
#pragma once

#include "run/state/local_disk.h"
#include "run/state/lock.h"

namespace ahead::run {

inline constexpr char kRelayedOutputLost[] =
    "the reader of the job's output has gone without taking all of it, and the job's next step "
    "might destroy the original";

struct CopiedOutput {
  bool is_own_terminal(FileId id) const { return id == terminal && id != FileId{}; }
  bool is_relayed(FileId id) const {
    return (id == relayed[0] || id == relayed[1]) && id != FileId{};
  }

  FileId relayed[2];
  bool relays_copies;  // one of those is no terminal, and so may be getting the only copy of a file
  // A plain program has been given one of those. It cannot queue, so from then on nothing does. See
  // also stop_relaying_before_unseen_writes().
  bool is_bypassed;
  Position last_relayed;  // to anything but a terminal
  uint64_t relayed_bits;  // of those that are pipes or sockets: see TroubledStreams::bit_of()
  // The first that a reader has left without taking, once that is more than the kernel's buffer
  // would have lost. Its writer believes in a copy, so the job ends before it destroys anything.
  std::atomic<Position> first_lost;
  uint64_t lost_bytes;
  uint64_t lost_bits;  // of those streams, and of any in step whose backlog has been lost

  uint64_t batches_in_step;  // with standard output that went through no copier
  Position last_in_step;

  FileId terminal;
  uint64_t terminal_device;
  uint64_t mark_secret;  // see terminal_mark.h
  int copier_fd;         // the supervisor's socket
  std::atomic<Position> last_marked;
  std::atomic<Position> last_placed;   // by the copier, in its queue for the screen
  std::atomic<uint64_t> unsent_bytes;  // released, and not yet taken by the copier
  uint64_t drains_asked, drains_done;
  EventCount drained;
  std::atomic<bool> awaits_hang_up;  // see run/supervisor/terminal/hang_up.h
};

}  // namespace ahead::run
