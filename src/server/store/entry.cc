#include "server/store/entry.h"

#include "base/log.h"

namespace ahead::server {

Result<Entry> Entry::parse(std::string_view bytes) {
  Decoder decode(bytes);
  Entry entry;
  uint8_t format = 0;
  decode(format, entry.continued);
  if (!is_readable_format(format)) {
    return Error{EPROTO, concat("an entry has format ", +format,
                                ", and this program reads at most ", +kStoreFormat)};
  }
  while (!decode.at_end()) {
    Row row;
    decode(row);
    decode.require(row.key.size() >= KeyBytes::kHeadBytes);
    if (decode.ok() && table_of(row.key) == Table::changes) {
      entry.changes.push_back(row.value.value_or(""));
    } else if (decode.ok() && table_of(row.key) != Table::origins) {
      entry.rows.push_back(row);
    }
  }
  if (!decode.ok()) return Error{EIO, "an entry is malformed"};
  return entry;
}

std::string EntryWriter::finish(bool continued) {
  bytes_[0] = kStoreFormat;
  bytes_[1] = continued;
  return std::exchange(bytes_, std::string(kHeadBytes, '\0'));
}

}  // namespace ahead::server
