#include "server/cluster/blob_frames.h"

#include <fcntl.h>
#include <xxh_x86dispatch.h>

#include "base/fd.h"
#include "base/limits.h"
#include "base/log.h"

namespace ahead::server::cluster {
namespace {

constexpr std::string_view kMagic = "AheadBl1";
constexpr size_t kWindowBytes = 4 * kKiB;

struct Header {
  char magic[8];
  Position last;
  std::array<uint64_t, 2> hash;
  uint64_t size;
  uint64_t checksum;  // of the fields above, and of the file's name

  uint64_t expected_checksum(std::string_view file_name) const {
    return XXH3_64bits_withSeed(this, offsetof(Header, checksum),
                                XXH3_64bits(file_name.data(), file_name.size()));
  }
};

static_assert(sizeof(Header) == kFrameHeaderSize);

// The first that lies whole in `window`, with the offset of its blob from there.
std::optional<Frame> first_frame(std::string_view window, std::string_view file_name) {
  for (size_t at = window.find(kMagic); at != window.npos && at + sizeof(Header) <= window.size();
       at = window.find(kMagic, at + 1)) {
    Header header;
    std::memcpy(&header, window.data() + at, sizeof header);
    if (header.checksum == header.expected_checksum(file_name) && header.size <= kBlobBytes)
      return Frame{{header.last, header.hash}, at + sizeof header, header.size};
  }
  return std::nullopt;
}

}  // namespace

BlobName name_for(Position last, std::string_view bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {.last = last, .hash = {hash.high64, hash.low64}};
}

std::string frame_header(std::string_view file_name, const BlobName& name, size_t size) {
  Header header{.last = name.last, .hash = name.hash, .size = size};
  kMagic.copy(header.magic, sizeof header.magic);
  header.checksum = header.expected_checksum(file_name);
  return {reinterpret_cast<const char*>(&header), sizeof header};
}

FoundFrames find_frames(const std::string& folder, const std::string& file_name) {
  const std::string path = folder + "/" + file_name;
  const auto file = open_file(path, O_RDONLY);
  if (!file) return {.status = file.error()};
  const off_t size = ::lseek(file->get(), 0, SEEK_END);
  if (size < 0) return {.status = system_error(path)};
  FoundFrames found;
  char window[kWindowBytes];
  for (uint64_t at = 0; at + sizeof(Header) <= static_cast<uint64_t>(size);) {
    const size_t wanted = std::min(sizeof window, size - at);
    // A read that meets a bad sector returns what lies before it.
    const ssize_t got = ::pread(file->get(), window, wanted, static_cast<off_t>(at));
    if (got != static_cast<ssize_t>(wanted))
      found.status = Error{EIO, concat(path, " cannot be read near byte ", at)};
    if (auto frame = first_frame({window, static_cast<size_t>(std::max(got, 0L))}, file_name)) {
      frame->offset += at;
      at = frame->offset + frame->size;
      found.frames.push_back(*frame);
    } else {
      at += sizeof window - (sizeof(Header) - 1);
    }
  }
  return found;
}

Result<std::string> read_blob(const std::string& path, const Frame& frame) {
  const auto file = open_file(path, O_RDONLY);
  if (!file) return Error{file.error().code == ENOENT ? ENOENT : EIO, file.error().message};
  std::string bytes(frame.size, '\0');
  const ssize_t got =
      ::pread(file->get(), bytes.data(), bytes.size(), static_cast<off_t>(frame.offset));
  if (got < 0) return Error{EIO, system_error(path).message};
  bytes.resize(got);
  if (name_for(frame.name.last, bytes) != frame.name)
    return Error{ENOENT, concat(path, " is damaged or half written at byte ", frame.offset)};
  return bytes;
}

}  // namespace ahead::server::cluster
