// A log entry is a list of rows to put or erase, so applying one decides nothing that a reader can
// see, and every server ends up the same.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "server/store/schema.h"

namespace ahead::server {

struct Row {
  std::string_view key;
  std::optional<std::string_view> value;  // empty: erase it

  AHEAD_FIELDS(key, value)
};

// It borrows from the entry's bytes.
struct Entry {
  bool continued = false;  // it has chunks that only a later entry will refer to
  std::vector<Row> rows;
  std::vector<std::string_view> changes;  // for the change stream, and not for the store

  static Result<Entry> parse(std::string_view bytes);
};

class EntryWriter {
 public:
  void add(const Row& row) { Encoder{bytes_}(row); }
  void add(const EntryWriter& other) { bytes_.append(other.bytes_, kHeadBytes); }

  bool empty() const { return bytes_.size() == kHeadBytes; }
  size_t size() const { return bytes_.size(); }
  void clear() { bytes_.resize(kHeadBytes); }
  // Makes room for this much more, and for a usual entry, so that it is seldom copied as it grows.
  void reserve(size_t more) { bytes_.reserve(std::max(size() + more, kUsualBytes)); }
  // Leaves the writer empty.
  std::string finish(bool continued = false);

  static constexpr size_t kHeadBytes = 2;  // the format, and `continued`

 private:
  static constexpr size_t kUsualBytes = 64 * kKiB;

  std::string bytes_ = std::string(kHeadBytes, '\0');
};

}  // namespace ahead::server
