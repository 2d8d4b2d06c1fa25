// Puts back on the share what a job has destroyed, if the output that came before is then lost.
//
// `cp x $TMPDIR && rm x` and `cat x >log && rm x` send the removal before the copy is written,
// because room has been reserved for the copy and waiting would cost a round trip each time. A disk
// that is dying can still fail the write. No call is left that could be given the error, so the job
// ends; but first every removal, replacement and overwrite that came after the lost write is taken
// back, newest first, by batches of our own.
//
// Nothing is copied beforehand. The servers keep a removed file for `orphan_grace`, so it is simply
// linked again. Bytes that were overwritten or cut off come from the client's cache, which has
// whatever the job has read. Each step guesses that the name or content is still as the job left
// it, so a colleague's later work is never overwritten. If a step fails, the output stays in the
// spool: see run/supervisor/output/spool.h.
#pragma once

#include <functional>
#include <map>

#include "run/supervisor/batches/draft.h"
#include "wire/local/cache_view.h"
#include "wire/protocol/batch.h"

namespace ahead::run {

class Restorer {
 public:
  // The way to the servers, for a job that is ending. Both calls are on the main thread.
  struct Link {
    // Sends a batch, which is skipped unless the one `after` has passed, and returns its id.
    std::function<uint64_t(std::string steps, uint64_t after)> send;
    std::function<Verdict()> await_verdict;
  };

  // A file or folder as it was just before a change destroyed it, or some of its bytes.
  struct Victim {
    Inode inode;
    // Its bytes at the start of the change's batch. Empty if they are not known.
    std::optional<Hash> root;
    uint64_t root_size = 0;
  };

  explicit Restorer(CacheView cache) : cache_(cache) {}

  // The server has passed this change, and the overlay is about to let go of it.
  void note(const Change& change) REQUIRES_JOB_LOCK;
  // Takes back what the saved changes in `unreleased` destroyed after the position `lost`. Returns
  // whether all of it is back.
  bool restore(const BatchRange& unreleased, Position lost, const Link& link) const;

 private:
  CacheView cache_;
  std::map<Position, Victim> victims_;  // by change, until that is released
};

}  // namespace ahead::run
