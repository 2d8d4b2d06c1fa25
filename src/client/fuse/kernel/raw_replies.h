// Answers for the hidden nodes whose requests the daemon serves as it reads them, without libfuse.
#pragma once

#include <linux/fuse.h>
#include <sys/uio.h>

#include <string_view>
#include <tuple>

namespace ahead::client::mount {

std::string_view bytes_of(const auto& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// `device` is the mount's /dev/fuse. False if nobody waits for the answer any more.
inline bool write_raw_reply(int device, uint64_t request, int error, std::string_view bytes = {}) {
  fuse_out_header header{static_cast<uint32_t>(sizeof header + bytes.size()), -error, request};
  const iovec pieces[] = {{&header, sizeof header},
                          {const_cast<char*>(bytes.data()), bytes.size()}};
  return writev(device, pieces, 2) > 0;
}

}  // namespace ahead::client::mount
