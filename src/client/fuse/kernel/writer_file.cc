#include "client/fuse/kernel/writer_file.h"

#include <linux/fuse.h>
#include <sys/uio.h>

#include <atomic>
#include <cstring>

#include "client/fuse/kernel/nodes.h"
#include "wire/local/writer_file.h"

namespace ahead::client::mount {
namespace {

// The upper half of the numbers that no Node has; SyncBarriers counts through the lower. The kernel
// keeps a directory in one place only, so each look-up gets a new even number. Its file has the
// next.
constexpr uint64_t kFirstNode = kPrivateNode | uint64_t{1} << 61;
constexpr uint64_t kForEver = INT32_MAX;  // in seconds

bool is_file(uint64_t node) { return node % 2 == 1; }

fuse_attr attributes_of(uint64_t node) {
  return {.ino = node, .mode = is_file(node) ? S_IFREG | 0222u : S_IFDIR | 0111u, .nlink = 1};
}

fuse_entry_out entry_for(uint64_t node) {
  return {
      .nodeid = node, .entry_valid = kForEver, .attr_valid = kForEver, .attr = attributes_of(node)};
}

}  // namespace

bool answer_for_writer_file(int device, std::span<const char> request) {
  static std::atomic<uint64_t> next_folder = kFirstNode;
  fuse_in_header header;
  if (request.size() < sizeof header) return false;
  std::memcpy(&header, request.data(), sizeof header);
  const uint64_t node = header.nodeid;
  const std::string_view name = header.opcode == FUSE_LOOKUP ? &request[sizeof header] : "";
  if (node < kFirstNode && !name.starts_with(kWriterFolder)) return false;

  const auto reply = [&](int error, const auto&... answer) {
    fuse_out_header out{sizeof out + (sizeof answer + ... + 0), -error, header.unique};
    const iovec pieces[] = {
        {&out, sizeof out},
        {const_cast<void*>(static_cast<const void*>(&answer)), sizeof answer}...};
    std::ignore = writev(device, pieces, std::size(pieces));  // it fails only if nobody waits
    return true;
  };
  switch (header.opcode) {
    case FUSE_LOOKUP:
      if (node < kFirstNode) return reply(0, entry_for(next_folder.fetch_add(2)));
      return name == kWriterFile ? reply(0, entry_for(node + 1)) : reply(ENOENT);
    case FUSE_GETATTR:
      return reply(0, fuse_attr_out{.attr_valid = kForEver, .attr = attributes_of(node)});
    case FUSE_GETXATTR:
      return reply(ENODATA);
    case FUSE_OPEN:
      return reply(0, fuse_open_out{.open_flags = FOPEN_DIRECT_IO | FOPEN_NOFLUSH});
    case FUSE_FLUSH:
    case FUSE_RELEASE:
      return reply(0);
    case FUSE_FORGET:
      return true;
    default:  // after ENOSYS, the kernel would not ask that of any file again
      return reply(EOPNOTSUPP);
  }
}

}  // namespace ahead::client::mount
