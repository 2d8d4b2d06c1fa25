#include "wire/content/deduplicate.h"

#include "fs/blocks.h"
#include "wire/protocol/steps.h"

namespace ahead::inline wire {

std::optional<DeduplicatedBatch> deduplicate(const Batch& batch, BlockHashes& hashes,
                                             const FindOrigin& find_origin) {
  if (batch.steps.size() < kLeastOmittedBytes) return std::nullopt;
  DeduplicatedBatch deduplicated{without_steps(batch)};
  const char* kept_from = batch.steps.data();
  StepReader reader(batch.steps);
  while (const auto step = reader.next()) {
    const auto* write = std::get_if<Mutation>(&*step);
    if (!write || write->verb != Verb::write) continue;
    for (uint64_t at = -write->offset % kBlockBytes; at < write->data.size(); at += kBlockBytes) {
      const std::string_view chunk = without_trailing_zeros(write->data.substr(at, kBlockBytes));
      if (chunk.size() < kLeastOmittedBytes) continue;
      const Hash hash = hashes.of(chunk);
      const std::optional<ChunkOrigin> origin = find_origin(hash);
      if (!origin) continue;
      deduplicated.batch.steps.append(kept_from, chunk.data());
      deduplicated.omissions.push_back({deduplicated.batch.steps.size(), hash, *origin});
      kept_from = chunk.data() + chunk.size();
    }
  }
  if (deduplicated.omissions.empty()) return std::nullopt;
  deduplicated.batch.steps.append(kept_from, batch.steps.data() + batch.steps.size());
  return deduplicated;
}

Batch restore_duplicates(const DeduplicatedBatch& deduplicated,
                         const std::function<std::optional<std::string>(const Omission&)>& read) {
  const Batch& given = deduplicated.batch;
  Batch whole = without_steps(given), skipped = whole;
  skipped.after = given.id;
  uint64_t copied = 0;
  for (const Omission& omission : deduplicated.omissions) {
    if (omission.position < copied || omission.position > given.steps.size()) return skipped;
    if (omission.chunk.empty() || whole.steps.size() > kMaxMessageBytes) return skipped;
    const auto chunk = read(omission);
    if (!chunk || chunk->size() < kLeastOmittedBytes) return skipped;
    whole.steps.append(given.steps, copied, omission.position - copied).append(*chunk);
    copied = omission.position;
  }
  whole.steps.append(given.steps, copied);
  return whole;
}

}  // namespace ahead::inline wire
