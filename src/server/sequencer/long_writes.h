// Keeps one write() in one piece although it arrives in several batches.
//
// A program may write 2 GiB with one call, and a batch holds a few MiB. Linux keeps other writers
// out meanwhile with the inode's lock, which is what lets many programs append records to one log.
// Here, each part but the last carries Mutation::kUnfinished, and makes its stream the file's
// writer. That is stored in the inode's row, so it survives a failover. Another stream's batch that
// would change the file's bytes is deferred: nothing of it is applied, and its client sends it
// again. It is not kept waiting on the server, where it could use up the room for messages that the
// writer needs for its remaining parts, if both are jobs of one client.
//
// A writer that sends nothing for kLongWritePatienceNanoseconds while somebody waits loses the
// file. If it does come back, its next part is refused with EIO, so its write ends short, as it
// would have if the program had been killed.
//
// A job that outlasts its daemon sends the rest on a new stream, once the old one is fenced. That
// is accepted only if nobody has changed the file in between.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fs/mutation.h"
#include "server/sequencer/sessions.h"

namespace ahead::server {

class LongWrites {
 public:
  // In place of an errno: the batch must come again later.
  static constexpr int kDeferred = EINPROGRESS;

  explicit LongWrites(StateCache& state) : state_(state) {}

  // Comes before each mutation that changes a file's bytes, and makes only tentative changes.
  // Returns 0, kDeferred or EIO. `is_first` says that its batch has not touched the file yet.
  int admit(const Caller& caller, StreamId stream, const Mutation& mutation, bool is_first);
  void tick(Time now);

 private:
  // A file for which a batch has been deferred lately.
  struct Contest {
    Version version = 0;  // of its content, which has not changed since `since`
    Time since = 0;
    StreamId next{};  // no other may begin a long write before this one has had its turn
    Time next_asked = 0;
  };

  // False once the file's writer has been silent for too long.
  bool wait_for_writer(const InodeRow& file, StreamId waiter);
  bool is_anothers_turn(StreamId stream, const Mutation& mutation);

  StateCache& state_;
  Time now_ = 0;
  absl::flat_hash_map<Ino, Contest> contests_;
};

}  // namespace ahead::server
