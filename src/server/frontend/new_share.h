// What a sequencer is given in case its share is new.
#pragma once

#include <openssl/rand.h>

#include <random>

#include "base/clock.h"
#include "server/frontend/config.h"

namespace ahead::server {

inline uint64_t random_id() {
  std::random_device random;
  return uint64_t{random()} << 32 | random() | 1;
}

inline Hash random_secret() {
  Hash secret;
  AHEAD_CHECK(RAND_priv_bytes(secret.bytes.data(), secret.bytes.size()) == 1);
  return secret;
}

inline Inode new_root(const ServerConfig& config) {
  const Time now = wall_time().count();
  return {.ino = Ino::root,
          .parent = Ino::root,
          .mode = S_IFDIR | 0755,
          .uid = config.root_owner,
          .gid = config.root_group,
          .links = 2,
          .atime = now,
          .mtime = now,
          .ctime = now};
}

}  // namespace ahead::server
