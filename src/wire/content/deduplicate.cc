#include "wire/content/deduplicate.h"

#include "fs/blocks.h"
#include "wire/protocol/steps.h"

namespace ahead::inline wire {
namespace {

// Whether a batch passes tells whether the server has a chunk. Shorter ones save little, and could
// be secrets that somebody finds by trying them all.
constexpr size_t kLeastOmitted = 2 * kKiB;

Hash proof_of(std::string_view chunk) {
  return hash_chunk(std::string("I hold these bytes: ").append(chunk));
}

}  // namespace

std::optional<DeduplicatedBatch> deduplicate(const Batch& batch, BlockHashes& hashes,
                                             const std::function<bool(const Hash&)>& server_has) {
  if (batch.steps.size() < kLeastOmitted) return std::nullopt;
  DeduplicatedBatch deduplicated{{batch.stream, batch.id, batch.after, {}, batch.guards}};
  const char* kept_from = batch.steps.data();
  StepReader reader(batch.steps);
  while (const auto step = reader.next()) {
    const auto* write = std::get_if<Mutation>(&*step);
    if (!write || write->verb != Verb::write) continue;
    for (uint64_t at = -write->offset % kBlockBytes; at < write->data.size(); at += kBlockBytes) {
      const std::string_view chunk = without_trailing_zeros(write->data.substr(at, kBlockBytes));
      if (chunk.size() < kLeastOmitted) continue;
      const Hash hash = hashes.of(chunk);
      if (!server_has(hash)) continue;
      deduplicated.batch.steps.append(kept_from, chunk.data());
      deduplicated.omissions.push_back({deduplicated.batch.steps.size(), hash, proof_of(chunk)});
      kept_from = chunk.data() + chunk.size();
    }
  }
  if (deduplicated.omissions.empty()) return std::nullopt;
  deduplicated.batch.steps.append(kept_from, batch.steps.data() + batch.steps.size());
  return deduplicated;
}

Batch restore_duplicates(const DeduplicatedBatch& deduplicated, const ChunkSource& source) {
  const Batch& given = deduplicated.batch;
  const Batch skipped{given.stream, given.id, given.id};
  Batch whole{given.stream, given.id, given.after, {}, given.guards};
  uint64_t copied = 0;
  for (const Omission& omission : deduplicated.omissions) {
    if (omission.position < copied || omission.position > given.steps.size()) return skipped;
    if (omission.chunk.empty() || whole.steps.size() > kMaxMessageBytes) return skipped;
    const auto chunk = source(omission.chunk);
    if (!chunk || chunk->size() < kLeastOmitted || proof_of(*chunk) != omission.proof) {
      return skipped;
    }
    whole.steps.append(given.steps, copied, omission.position - copied).append(*chunk);
    copied = omission.position;
  }
  whole.steps.append(given.steps, copied);
  return whole;
}

}  // namespace ahead::inline wire
