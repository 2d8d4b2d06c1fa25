#include "server/log/segment.h"

#include <xxhash.h>

#include <cerrno>
#include <cstring>
#include <optional>

namespace ahead::server {
namespace {

constexpr std::string_view kMagic = "AheadLg";
constexpr uint8_t kFormat = 1;

struct Header {
  char magic[7];
  uint8_t format;
  Position position;
  Position synced;
  uint64_t length;
  uint64_t entry_checksum;
  uint64_t checksum;  // of the fields above

  uint64_t expected_checksum() const { return XXH3_64bits(this, offsetof(Header, checksum)); }
};

std::optional<Header> header_at(std::string_view bytes, size_t offset) {
  Header header;
  if (bytes.size() - offset < sizeof header) return std::nullopt;
  std::memcpy(&header, bytes.data() + offset, sizeof header);
  if (header.checksum != header.expected_checksum()) return std::nullopt;
  return header;
}

// A crash can tear only the last write, in any of its blocks. So `position` was durable if a later
// write, which starts with the record after those synced, says so.
bool known_durable(std::string_view rest, Position position) {
  for (size_t at = rest.find(kMagic); at != rest.npos; at = rest.find(kMagic, at + 1)) {
    const auto header = header_at(rest, at);
    if (header && header->synced >= position && header->position == header->synced + 1) return true;
  }
  return false;
}

}  // namespace

std::string record_header(Position position, Position synced, std::string_view entry) {
  Header header{.format = kFormat,
                .position = position,
                .synced = synced,
                .length = entry.size(),
                .entry_checksum = XXH3_64bits(entry.data(), entry.size())};
  kMagic.copy(header.magic, sizeof header.magic);
  header.checksum = header.expected_checksum();
  return {reinterpret_cast<const char*>(&header), sizeof header};
}

Result<SegmentContents> parse_segment(std::string_view bytes, Position first) {
  SegmentContents contents;
  Position next = first;
  size_t searchable = 0;  // an entry's bytes are a user's, and may look like a record
  while (const auto header = header_at(bytes, contents.sound_bytes)) {
    if (header->format != kFormat) {
      return Error{EPROTO, "written in format " + std::to_string(header->format) +
                               ", but this version reads format " + std::to_string(kFormat)};
    }
    const auto entry = bytes.substr(contents.sound_bytes + sizeof(Header), header->length);
    searchable = contents.sound_bytes + sizeof(Header) + entry.size();
    if (header->position != next || entry.size() != header->length ||
        XXH3_64bits(entry.data(), entry.size()) != header->entry_checksum) {
      break;
    }
    contents.entries.emplace_back(entry);
    contents.sound_bytes = searchable;
    next++;
  }
  if (known_durable(bytes.substr(searchable), next)) {
    return Error{EIO, "entry " + std::to_string(next) + " is damaged"};
  }
  return contents;
}

}  // namespace ahead::server
