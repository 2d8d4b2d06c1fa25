#include "server/log/segment.h"

#include <fcntl.h>
#include <xxhash.h>

#include <cerrno>
#include <cstring>
#include <optional>

#include "base/fd.h"
#include "base/limits.h"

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

Result<std::vector<std::string>> read_segment(const std::string& path, RecordPlace& place,
                                              Position first, Position last, size_t bytes) {
  const auto file = open_file(path, O_RDONLY);
  AHEAD_TRY(file);
  const auto read_at = [&](uint64_t offset, size_t size) -> Result<std::string> {
    std::string read(size, '\0');
    const ssize_t got = ::pread(file->get(), read.data(), size, static_cast<off_t>(offset));
    if (got < 0) return Error{EIO, system_error(path).message};
    read.resize(got);
    return read;
  };
  const auto damaged = [&] {
    return Error{EILSEQ, path + ": entry " + std::to_string(place.position) + " is damaged"};
  };
  std::vector<std::string> entries;
  for (size_t taken = 0; place.position <= last && (entries.empty() || taken < bytes);) {
    const auto head = read_at(place.offset, sizeof(Header));
    AHEAD_TRY(head);
    const std::optional<Header> header = header_at(*head, 0);
    if (!header || header->position != place.position || header->length > kMaxEntryBytes)
      return damaged();
    if (place.position >= first) {
      auto entry = read_at(place.offset + sizeof(Header), header->length);
      AHEAD_TRY(entry);
      if (XXH3_64bits(entry->data(), entry->size()) != header->entry_checksum) return damaged();
      taken += sizeof(Header) + entries.emplace_back(std::move(*entry)).size();
    }
    place = {place.position + 1, place.offset + sizeof(Header) + header->length};
  }
  return entries;
}

}  // namespace ahead::server
