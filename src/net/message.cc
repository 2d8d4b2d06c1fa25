// Each message is compressed alone, with its thread's context, so a connection holds no state.
#include "net/message.h"

#include <zstd.h>

#include <cerrno>

#include "base/limits.h"

namespace ahead {
namespace {

constexpr size_t kWorthCompressing = 256;
constexpr int kLevel = 1;

// Nothing unless it saves a sixteenth. zstd itself skims data that does not compress.
std::optional<std::string> compress(std::string_view bytes) {
  if (bytes.size() < kWorthCompressing) return std::nullopt;
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  const size_t room = bytes.size() - bytes.size() / 16;
  const auto out = std::make_unique_for_overwrite<char[]>(room);
  const size_t size =
      ZSTD_compressCCtx(context.get(), out.get(), room, bytes.data(), bytes.size(), kLevel);
  if (ZSTD_isError(size)) return std::nullopt;
  return std::string(out.get(), size);
}

}  // namespace

Message::Message(std::string bytes) {
  AHEAD_CHECK(bytes.size() <= kMaxMessageBytes);
  auto smaller = compress(bytes);
  compressed_ = smaller.has_value();
  payload_ = std::make_shared<const std::string>(std::move(smaller ? *smaller : bytes));
}

Result<std::string> decompress_payload(std::string_view payload) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const Error malformed{EPROTO, "a compressed message is malformed or too large"};
  uint32_t magic = 0;  // the library would also take the formats of its early versions
  payload.copy(reinterpret_cast<char*>(&magic), sizeof magic);
  if (magic != ZSTD_MAGICNUMBER) return malformed;
  const auto size = ZSTD_getFrameContentSize(payload.data(), payload.size());
  if (size > kMaxMessageBytes) return malformed;
  if (ZSTD_findFrameCompressedSize(payload.data(), payload.size()) != payload.size()) {
    return malformed;
  }
  std::string bytes(size, '\0');
  if (ZSTD_decompressDCtx(context.get(), bytes.data(), size, payload.data(), payload.size()) !=
      size) {
    return malformed;
  }
  return bytes;
}

}  // namespace ahead
