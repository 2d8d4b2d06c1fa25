#include "server/store/patch.h"

#include "fs/blocks.h"

namespace ahead::server {
namespace {

constexpr size_t kMostBases = 15;  // each costs a reader one more read
constexpr size_t kGrainBytes = 64;

bool lay_over(const PatchRow& patch, std::string& bytes) {
  if (patch.size > kBlockBytes) return false;
  bytes.resize(patch.size);
  for (const PatchRow::Run& run : patch.runs) {
    if (run.offset + run.bytes.size() > bytes.size()) return false;
    run.bytes.copy(bytes.data() + run.offset, run.bytes.size());
  }
  return true;
}

}  // namespace

Result<Assembled> assemble(const Hash& hash, const RowSource& source) {
  const Error malformed{EIO, "a patch is malformed"};
  Assembled chunk;
  std::vector<std::string> patches;
  Result<std::string> whole = source(chunk_key(hash));
  for (Hash at = hash; !whole && whole.error().code == ENOENT; whole = source(chunk_key(at))) {
    Result<std::string> value = source(patch_key(at));
    AHEAD_TRY(value);
    const auto patch = decode<PatchRow>(*value);
    if (!patch) return malformed;
    // A dead patch can outlast its base in a sweep, and the base then come back on a longer chain.
    if (patches.size() == kMostBases) return Error{ENOENT};
    at = chunk.bases.emplace_back(patch->base);
    chunk.patch_bytes += patches.emplace_back(std::move(*value)).size();
  }
  AHEAD_TRY(whole);
  chunk.bytes = std::move(*whole);
  for (; !patches.empty(); patches.pop_back()) {
    if (!lay_over(*decode<PatchRow>(patches.back()), chunk.bytes)) return malformed;
  }
  return chunk;
}

std::optional<std::string> make_patch(std::string_view bytes, const Hash& base_hash,
                                      const Assembled& base) {
  if (base.bases.size() == kMostBases) return std::nullopt;
  PatchRow patch{.base = base_hash, .size = static_cast<uint32_t>(bytes.size())};
  const std::string_view old = base.bytes;
  for (uint32_t at = 0; at < bytes.size(); at += kGrainBytes) {
    const std::string_view grain = bytes.substr(at, kGrainBytes);
    if (at < old.size() && old.substr(at).starts_with(grain)) continue;
    if (patch.runs.empty() || patch.runs.back().bytes.end() != grain.begin()) {
      patch.runs.push_back({at});
    }
    PatchRow::Run& run = patch.runs.back();
    run.bytes = bytes.substr(run.offset, at + grain.size() - run.offset);
  }
  // A patch keeps its bases alive, so together they may not outweigh the chunk.
  std::string value = encode(patch);
  const size_t kept = std::max(old.size(), bytes.size()) - bytes.size() + base.patch_bytes;
  if (value.size() > bytes.size() / 2 || kept + value.size() > bytes.size()) return std::nullopt;
  return value;
}

}  // namespace ahead::server
