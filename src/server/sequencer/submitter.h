// Who has sent a batch, as far as the times of reads go. A job is no colleague of its own, though
// it gets a new stream and session whenever its daemon is replaced: see Succession.
#pragma once

#include "server/sequencer/number_leases.h"
#include "server/sequencer/sessions.h"

namespace ahead::server {

struct Submitter {
  Submitter(StateCache& state, const Caller& sender, const Batch& batch)
      : caller(sender), stream(batch.stream), reader(batch.stream) {
    if (!batch.succession) return;
    // This volume need not have heard of the earlier daemon's numbers.
    const auto may_claim = [&](StreamId earlier) {
      const uint32_t uid = caller.user.uid;
      return earlier != StreamId{} &&
             user_of_number(state, static_cast<uint64_t>(earlier)).value_or(uid) == uid;
    };
    const Succession& succession = *batch.succession;
    if (may_claim(succession.first_stream)) reader = succession.first_stream;
    if (succession.has_former_reads && may_claim(succession.former_stream))
      former_stream = succession.former_stream, former_session = succession.former_session;
  }

  // Whether the inode's mark shows that nobody else has read it, but for Batch::leased_reads.
  bool is_sole_reader(StateCache& state, const InodeRow& row) const {
    return is_private_to(state, row, stream) || is_private_to(state, row, former_stream);
  }

  const Caller& caller;
  const StreamId stream;
  StreamId reader;  // in the tables of reads
  // 0 unless the batch tells of what others have read under that session's read leases.
  StreamId former_stream{};
  SessionId former_session{};
};

}  // namespace ahead::server
