// An encoded value with a format number and a checksum, for whatever rests on a disk or in etcd.
#pragma once

#include <xxhash.h>

#include <cerrno>

#include "base/log.h"
#include "base/result.h"
#include "wire/protocol/codec.h"

namespace ahead::server::cluster {

inline constexpr uint8_t kClusterFormat = 1;

std::string encode_checksummed(const auto& value) {
  std::string bytes;
  append_encoded(bytes, kClusterFormat, value);
  const uint64_t checksum = XXH3_64bits(bytes.data(), bytes.size());
  return bytes.append(reinterpret_cast<const char*>(&checksum), sizeof checksum);
}

// EIO for damage, EPROTO for another format.
template <class T>
Result<T> decode_checksummed(std::string_view bytes, std::string_view what) {
  const Error damaged{EIO, concat(what, " is damaged")};
  uint64_t checksum = 0;
  if (bytes.size() <= sizeof checksum) return damaged;
  bytes.copy(reinterpret_cast<char*>(&checksum), sizeof checksum, bytes.size() - sizeof checksum);
  bytes.remove_suffix(sizeof checksum);
  if (XXH3_64bits(bytes.data(), bytes.size()) != checksum) return damaged;
  if (bytes[0] != kClusterFormat) {
    return Error{EPROTO, concat(what, " has format ", +bytes[0], ", but this version reads format ",
                                +kClusterFormat)};
  }
  if (auto value = decode<T>(bytes.substr(1))) return std::move(*value);
  return damaged;
}

}  // namespace ahead::server::cluster
