#include "server/store/chunk_writer.h"

#include "server/store/database.h"

namespace ahead::server {
namespace {

// A chain of appends is as heavy as its chunk, plus this much at most for the patches' headers.
constexpr size_t kChainOverheadBytes = kKiB;

// It varies from chunk to chunk, so that a batch which writes to thousands of blocks, again and
// again, does not make all their chains merge in the same entry.
size_t depth_limit(const Hash& hash) {
  return kMaxPatchDepth - hash.bytes[0] % (kMaxPatchDepth / 2 + 1);
}

bool outweighs(size_t chain_bytes, const PatchRow& patch) {
  return chain_bytes > patch.size + kChainOverheadBytes;
}

}  // namespace

void ChunkWriter::put_whole(const Hash& hash, std::string_view bytes, const Packs::InLog& in_log) {
  bytes = without_trailing_zeros(bytes);  // or it would pass for a place
  rows_[{Table::chunks, hash}] = {
      bytes, database_.uses_packs ? database_.packs.put(hash, bytes, in_log) : ""};
  unshared_.erase(hash);
  if (spared_) spared_->insert(hash);
}

Status ChunkWriter::put_patch(const Hash& hash, std::string_view value, bool is_final) {
  const auto patch = decode<PatchRow>(value);
  if (!patch) return Error{EIO, "a patch in the log is malformed"};

  // A chunk that is here already is left as it is. It may even be below the patch's base, as when
  // a write is taken back, and laying it on top would make a cycle.
  const auto existing = chain_of(hash, false);
  if (existing) {
    for (const Link& link : existing->patches) unshared_.erase(link.hash);
    rely_on(*existing);
    return {};
  }

  if (spared_) spared_->insert(hash);
  if (!is_final) unshared_.erase(patch->base);
  if (unshared_.size() >= kMaxUnsharedPatches) unshared_.clear();
  const auto chain = chain_of(patch->base, true);
  // After a failed read it may be here after all. A whole chunk is right either way.
  if (!chain || existing.error().code != ENOENT) {
    Result<std::string> bytes = bytes_of_live(patch->base);
    AHEAD_TRY(bytes);
    if (!lay_over(*patch, *bytes)) return Error{EIO, "a patch in the log is malformed"};
    put_whole(hash, made_.emplace_back(std::move(*bytes)));
    return {};
  }

  // Whatever lies below a shared patch is shared too.
  size_t chain_bytes = value.size();
  for (bool shared = false; const Link& link : chain->patches) {
    shared |= !unshared_.contains(link.hash);
    if (shared) unshared_.erase(link.hash);
    chain_bytes += link.bytes;
  }
  rely_on(*chain);
  if (is_final) unshared_.insert(hash);
  if (chain->patches.size() >= depth_limit(hash) || outweighs(chain_bytes, *patch)) {
    return merge(hash, *patch, value.size(), *chain);
  }
  rows_[{Table::patches, hash}] = {value};
  return {};
}

Status ChunkWriter::merge(const Hash& hash, const PatchRow& patch, size_t patch_bytes,
                          const Chain& chain) {
  size_t chain_bytes = patch_bytes;
  for (const Link& link : chain.patches) chain_bytes += link.bytes;
  const bool is_overwritten = outweighs(chain_bytes, patch);
  const std::vector<Link>& links = chain.patches;
  size_t absorbed = 0;
  for (size_t above = patch_bytes; absorbed < links.size(); above += links[absorbed++].bytes) {
    if (absorbed > 0 && links[absorbed].bytes > above && !is_overwritten) break;
  }

  const Hash base = absorbed < links.size() ? links[absorbed].hash : chain.bottom;
  const Result<std::string> base_bytes = bytes_of_live(base);
  AHEAD_TRY(base_bytes);
  Result<std::string> bytes = bytes_of_live(patch.base);
  AHEAD_TRY(bytes);
  if (!lay_over(patch, *bytes)) return Error{EIO, "a patch in the log is malformed"};

  const size_t most_bytes = is_overwritten ? bytes->size() / 2 : bytes->size();
  if (auto merged = make_patch(*bytes, base, *base_bytes, most_bytes)) {
    rows_[{Table::patches, hash}] = {made_.emplace_back(std::move(*merged))};
  } else {
    put_whole(hash, made_.emplace_back(std::move(*bytes)));
  }
  for (const Link& link : std::span(links).first(absorbed)) {
    if (unshared_.erase(link.hash) > 0) erase_patch(link.hash);
  }
  return {};
}

// An unshared patch was absent when it came. If that was in this write, it needs no tombstone.
void ChunkWriter::erase_patch(const Hash& hash) {
  const auto [row, added] = rows_.try_emplace({Table::patches, hash});
  if (!added) rows_.erase(row);
}

Result<std::string> ChunkWriter::read(const RowKey& key) const {
  const auto row = rows_.find(key);
  if (row == rows_.end()) return database_.read_content(key.bytes());
  if (!row->second.value) return Error{ENOENT};
  return std::string(*row->second.value);
}

// It looks for the patch first, so that it need not read a live chain's large bottom.
Result<ChunkWriter::Chain> ChunkWriter::chain_of(Hash hash, bool is_live) const {
  Chain chain;
  while (!hash.empty()) {
    const Result<std::string> value = read({Table::patches, hash});
    if (is_live && !value && value.error().code == ENOENT) break;
    const Result<std::string> whole = read({Table::chunks, hash});
    if (whole) break;
    if (whole.error().code != ENOENT) return whole.error();
    AHEAD_TRY(value);
    const auto patch = decode<PatchRow>(*value);
    if (!patch) return Error{EIO, "a patch is malformed"};
    if (chain.patches.size() == kMaxPatchDepth) return Error{ENOENT};
    chain.patches.push_back({std::exchange(hash, patch->base), value->size()});
  }
  chain.bottom = hash;
  return chain;
}

Result<std::string> ChunkWriter::bytes_of_live(const Hash& hash) {
  if (hash.empty()) return std::string();
  auto chunk = assemble(hash, [this](std::string_view key) {
    return read({table_of(key), hash_of(key)});
  });
  if (chunk) return std::move(chunk->bytes);
  if (auto mended = database_.mend(hash, chunk.error().message)) return std::move(*mended);
  return Error{EIO, "the store is damaged"};
}

void ChunkWriter::rely_on(const Chain& chain) {
  if (!spared_) return;
  for (const Link& link : chain.patches) spared_->insert(link.hash);
  spared_->insert(chain.bottom);
}

void ChunkWriter::add_to(rocksdb::WriteBatch& batch) const {
  for (const auto& [key, row] : rows_) {
    if (row.value) {
      batch.Put(database_.chunks(), key.bytes(), row.place.empty() ? *row.value : row.place);
    } else {
      batch.Delete(database_.chunks(), key.bytes());
    }
  }
}

}  // namespace ahead::server
