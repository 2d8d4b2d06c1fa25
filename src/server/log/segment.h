// One file of the local log: a run of checksummed records. See docs/internals/log-format.md.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "server/log/log.h"

namespace ahead::server {

// What goes before `entry` in the file. Everything up to `synced` is already durable.
std::string record_header(Position position, Position synced, std::string_view entry);

struct SegmentContents {
  std::vector<std::string> entries;
  size_t sound_bytes = 0;  // anything after these is the torn remains of the last write
};

// Fails if a record is damaged that is known to have been durable.
Result<SegmentContents> parse_segment(std::string_view bytes, Position first);

// A record's place in its segment.
struct RecordPlace {
  Position position = 0;
  uint64_t offset = 0;
};

// Reads on from `place`, which it moves past what it returns: about `bytes` of the entries from
// `first` to `last`. The file must have had those, so that any flaw is damage, and gives EILSEQ.
Result<std::vector<std::string>> read_segment(const std::string& path, RecordPlace& place,
                                              Position first, Position last, size_t bytes);

}  // namespace ahead::server
