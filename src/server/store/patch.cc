#include "server/store/patch.h"

#include "fs/blocks.h"

namespace ahead::server {
namespace {

// Bytes are compared this many at a time, and a run ends at the first such grain that is unchanged.
constexpr size_t kGrainBytes = 32;

// Beyond its end, a chunk is all zeros.
char byte_at(std::string_view chunk, size_t at) { return at < chunk.size() ? chunk[at] : 0; }

bool is_unchanged(std::string_view bytes, std::string_view base, size_t at) {
  static constexpr char kZeros[kGrainBytes] = {};
  if (at + kGrainBytes <= bytes.size()) {
    if (at + kGrainBytes <= base.size()) return !std::memcmp(&bytes[at], &base[at], kGrainBytes);
    if (at >= base.size()) return !std::memcmp(&bytes[at], kZeros, kGrainBytes);
  }
  for (const size_t end = std::min(at + kGrainBytes, bytes.size()); at < end; at++) {
    if (bytes[at] != byte_at(base, at)) return false;
  }
  return true;
}

}  // namespace

bool lay_over(const PatchRow& patch, std::string& bytes) {
  if (patch.size > kBlockBytes) return false;
  bytes.resize(patch.size);
  for (const PatchRow::Run& run : patch.runs) {
    if (run.offset + run.bytes.size() > bytes.size()) return false;
    run.bytes.copy(bytes.data() + run.offset, run.bytes.size());
  }
  return true;
}

Result<Assembled> assemble(const Hash& hash, const RowSource& source) {
  const Error malformed{EIO, "a patch is malformed"};
  Assembled chunk;
  std::vector<std::string> patches;
  for (Hash at = hash; !at.empty();) {
    Result<std::string> value = source(chunk_key(at));
    if (value) {
      chunk.bytes = std::move(*value);
      break;
    }
    if (value.error().code == ENOENT) value = source(patch_key(at));
    AHEAD_TRY(value);
    const auto patch = decode<PatchRow>(*value);
    if (!patch) return malformed;
    // A dead patch can outlast its base in a sweep, and the base then come back on a longer chain.
    if (patches.size() == kMaxPatchDepth) return Error{ENOENT};
    at = chunk.bases.emplace_back(patch->base);
    patches.push_back(std::move(*value));
  }
  if (hash.empty()) return Error{ENOENT};
  for (; !patches.empty(); patches.pop_back()) {
    if (!lay_over(*decode<PatchRow>(patches.back()), chunk.bytes)) return malformed;
  }
  return chunk;
}

std::optional<std::string> make_patch(std::string_view bytes, const Hash& base_hash,
                                      std::string_view base, size_t most_bytes) {
  PatchRow patch{.base = base_hash, .size = static_cast<uint32_t>(bytes.size())};
  size_t changed = 0;
  for (size_t at = 0; at < bytes.size(); at += kGrainBytes) {
    if (is_unchanged(bytes, base, at)) continue;
    size_t start = at;
    do {
      at += kGrainBytes;
      if (changed + (at - start) > most_bytes + 2 * kGrainBytes) return std::nullopt;
    } while (at < bytes.size() && !is_unchanged(bytes, base, at));
    size_t end = std::min(at, bytes.size());
    while (bytes[start] == byte_at(base, start)) start++;
    while (bytes[end - 1] == byte_at(base, end - 1)) end--;
    patch.runs.push_back({static_cast<uint32_t>(start), bytes.substr(start, end - start)});
    changed += end - start;
  }
  if (changed > most_bytes) return std::nullopt;
  return encode(patch);
}

}  // namespace ahead::server
