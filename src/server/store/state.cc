#include "server/store/state.h"

namespace ahead::server {

std::vector<std::optional<std::string>> State::read_many(std::span<const std::string> keys) const {
  std::vector<std::optional<std::string>> values;
  for (const std::string& key : keys) values.push_back(read(key));
  return values;
}

Result<std::string> State::chunk(const Hash& hash) const {
  if (auto bytes = read(chunk_key(hash))) return std::move(*bytes);
  const Error error{EIO, "chunk " + to_hex(hash) + " is damaged or missing"};
  report_damage(error);
  return error;
}

}  // namespace ahead::server
