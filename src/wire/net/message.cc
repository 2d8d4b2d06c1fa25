// Each message is compressed alone, with its thread's context, so a connection holds no state.
#include "wire/net/message.h"

#include <zstd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <numeric>
#include <vector>

#include "base/limits.h"
#include "wire/net/parallel.h"

namespace ahead::inline wire {
namespace {

// Below this, zstd takes 17 us to save about as many bytes as the packet's headers have.
constexpr size_t kWorthCompressing = 512;
constexpr int kLevel = 1;
// A commit waits for a large message to be packed and unpacked twice, so its pieces are worked on
// side by side.
constexpr size_t kPieceBytes = 256 * kKiB;
constexpr size_t kMostPieces = kMaxMessageBytes / kPieceBytes;

ZSTD_CCtx* compressor() {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  return context.get();
}

ZSTD_DCtx* decompressor() {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  return context.get();
}

// Nothing unless it saves a sixteenth. zstd itself skims data that does not compress.
std::optional<std::string> compress(std::string_view bytes) {
  if (bytes.size() < kWorthCompressing) return std::nullopt;
  const size_t count = std::max<size_t>(bytes.size() / kPieceBytes, 1);
  const size_t each = (bytes.size() + count - 1) / count, room = ZSTD_compressBound(each);
  const auto out = std::make_unique_for_overwrite<char[]>(count * room);
  std::vector<size_t> sizes(count);
  in_parallel(count, [&](size_t i) {
    const std::string_view piece = bytes.substr(i * each, each);
    sizes[i] =
        ZSTD_compressCCtx(compressor(), &out[i * room], room, piece.data(), piece.size(), kLevel);
  });
  if (std::ranges::any_of(sizes, ZSTD_isError)) return std::nullopt;
  const size_t total = std::reduce(sizes.begin(), sizes.end());
  if (total > bytes.size() - bytes.size() / 16) return std::nullopt;
  std::string payload;
  payload.reserve(total);
  for (size_t i = 0; i < count; i++) payload.append(&out[i * room], sizes[i]);
  return payload;
}

struct Piece {
  std::string_view frame;
  size_t start = 0, end = 0;  // in the message
};

// None if it is malformed or too large.
std::vector<Piece> pieces_of(std::string_view payload) {
  std::vector<Piece> pieces;
  for (size_t start = 0; !payload.empty(); start = pieces.back().end) {
    uint32_t magic = 0;  // the library would also take the formats of its early versions
    payload.copy(reinterpret_cast<char*>(&magic), sizeof magic);
    if (magic != ZSTD_MAGICNUMBER || pieces.size() == kMostPieces) return {};
    const auto size = ZSTD_getFrameContentSize(payload.data(), payload.size());
    const size_t length = ZSTD_findFrameCompressedSize(payload.data(), payload.size());
    if (size > kMaxMessageBytes - start || length > payload.size()) return {};
    pieces.push_back({payload.substr(0, length), start, start + size});
    payload.remove_prefix(length);
  }
  return pieces;
}

}  // namespace

Message::Message(std::string bytes) {
  auto smaller = bytes.size() <= kMaxMessageBytes ? compress(bytes) : std::nullopt;
  compressed_ = smaller.has_value();
  payload_ = std::make_shared<const std::string>(std::move(smaller ? *smaller : bytes));
}

Message Message::uncompressed(std::string bytes) {
  Message message;
  message.payload_ = std::make_shared<const std::string>(std::move(bytes));
  return message;
}

size_t decompressed_size(std::string_view payload) {
  const std::vector<Piece> pieces = pieces_of(payload);
  return pieces.empty() ? 0 : pieces.back().end;
}

Result<std::string> decompress_payload(std::string_view payload) {
  const Error malformed{EPROTO, "a compressed message is malformed or too large"};
  const std::vector<Piece> pieces = pieces_of(payload);
  if (pieces.empty()) return malformed;
  std::string bytes(pieces.back().end, '\0');
  std::atomic<bool> sound = true;
  in_parallel(pieces.size(), [&](size_t i) {
    const auto& [frame, start, end] = pieces[i];
    const size_t size = ZSTD_decompressDCtx(decompressor(), bytes.data() + start, end - start,
                                            frame.data(), frame.size());
    if (size != end - start) sound = false;
  });
  if (!sound) return malformed;
  return bytes;
}

}  // namespace ahead::inline wire
