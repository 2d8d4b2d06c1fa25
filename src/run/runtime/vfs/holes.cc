#include "run/runtime/vfs/holes.h"

#include <unistd.h>

#include "fs/blocks.h"
#include "run/runtime/vfs/content.h"

namespace ahead::run {
namespace {

// We read a little of each block, where the mount has only to walk the file's tree.
constexpr uint64_t kLargestSearched = 64 * kMiB;

// As on the mount, a hole is a whole block of zeros. 1 if it is one.
long is_hole(Descriptor& file, uint64_t block) {
  for (const size_t size : {size_t{64}, kBlockBytes}) {
    const std::span<char> bytes = scratch<char>(size);
    const long got = read_share(file.ino, file.validated, bytes, block);
    AHEAD_PASS(got);
    if (std::ranges::any_of(bytes.first(got), std::identity())) return 0;
  }
  return 1;
}

}  // namespace

long find_edge_in_share(Descriptor& file, uint64_t offset, int whence) {
  Inode inode;
  if (job().overlay.is_paged(file.ino)) return kUseMount;
  AHEAD_PASS(read_and_guess(file.ino, Aspect::content, inode));
  if (inode.size > kLargestSearched) return kUseMount;
  if (offset >= inode.size) return -ENXIO;
  for (uint64_t block = offset - offset % kBlockBytes; block < inode.size; block += kBlockBytes) {
    const long hole = is_hole(file, block);
    AHEAD_PASS(hole);
    if (hole == (whence == SEEK_HOLE)) return std::max(offset, block);
  }
  return whence == SEEK_HOLE ? static_cast<long>(inode.size) : -ENXIO;
}

}  // namespace ahead::run
