#include "server/sequencer/append_ends.h"

namespace ahead::server {

void keep_append_ends(StateCache& state, StreamRow& stream, const Batch& batch,
                      const std::vector<uint64_t>& ends) {
  // Its client has had the verdicts of all its earlier batches.
  if (batch.after == 0) forget_append_ends(state, stream, batch.stream);
  if (ends.empty()) return;
  if (stream.next_ends - stream.oldest_ends == kMaxBatchesWithAppendEnds)
    state.change(append_ends_key(batch.stream, stream.oldest_ends++)).reset();
  state.change(append_ends_key(batch.stream, stream.next_ends++)) = AppendEndsRow{batch.id, ends};
}

std::vector<uint64_t> find_append_ends(StateCache& state, const StreamRow& stream,
                                       const Batch& batch) {
  for (uint64_t low = stream.oldest_ends, high = stream.next_ends; low < high;) {
    const uint64_t middle = low + (high - low) / 2;
    const AppendEndsRow* const row = state.find(append_ends_key(batch.stream, middle));
    if (!row) break;  // the store is damaged, and says so itself
    if (row->batch == batch.id) return row->ends;
    if (row->batch < batch.id) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return {};
}

void forget_append_ends(StateCache& state, StreamRow& stream, StreamId id) {
  for (; stream.oldest_ends < stream.next_ends; stream.oldest_ends++)
    state.change(append_ends_key(id, stream.oldest_ends)).reset();
  stream.oldest_ends = stream.next_ends = 0;
}

}  // namespace ahead::server
