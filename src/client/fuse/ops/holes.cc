// The calls that make and find the holes of a sparse file.
#include <fcntl.h>

#include "client/fuse/ops/operations.h"
#include "fs/blocks.h"
#include "fs/content/walk.h"
#include "fs/holes.h"

namespace ahead::client::mount {
namespace {

// The room that the file would gain if those of its holes were filled that lie in the range.
Result<uint64_t> hole_bytes_in(Client& client, const Inode& file, uint64_t start, uint64_t end) {
  end = std::min(end, file.size);
  if (start >= end || file.hole_blocks == 0) return uint64_t{0};
  const uint64_t blocks = blocks_in(end) - start / kBlockBytes;
  uint64_t holes = blocks;
  TreeWalk walk(file.content, file.size, start, end - start);
  while (const std::optional<TreeNode> node = walk.next()) {
    if (node->height == 0) {
      holes--;
      continue;
    }
    const Result<std::string> index = client.chunk(file, node->hash, std::max(start, node->offset));
    // Who may not read the file is not told where they are, so as many as fit may lie outside.
    if (!index && index.error().code == EACCES) {
      const uint64_t outside = std::min(file.hole_blocks, blocks_in(file.size) - blocks);
      return (file.hole_blocks - outside) * kBlockBytes;
    }
    AHEAD_TRY(index);
    walk.enter(*node, *index);
  }
  return std::min(holes, file.hole_blocks) * kBlockBytes;
}

// The servers charge a file for growing by fallocate, but not for its holes, nor beyond its end.
Status check_room(Request& request, Ino ino, uint64_t start, uint64_t end, bool keeps_size) {
  Share& share = request.mount.share;
  request.mount.handles.drain(ino);
  for (;;) {
    const Result<Inode> file = share.inode(ino);
    AHEAD_TRY(file);
    const Result<uint64_t> holes = hole_bytes_in(share.client(), *file, start, end);
    if (!holes && holes.error().code == ESTALE) continue;
    AHEAD_TRY(holes);
    const uint64_t growth = end - std::clamp(file->size, keeps_size ? start : 0, end);
    if (*holes == 0 && (!keeps_size || growth == 0)) return {};
    const Result<Space> space = share.space(ino);
    AHEAD_TRY(space);
    if (*holes + growth <= space->free_bytes) return {};
    return Error{*holes + growth > share.client().room_in(ino).value_or(UINT64_MAX) ? EDQUOT
                                                                                    : ENOSPC};
  }
}

// Nothing is ever reserved, so to allocate is to see that there is room, and to make the file long
// enough.
Status allocate(Request& request, fuse_ino_t node, int mode, off_t offset, off_t length,
                fuse_file_info*) {
  constexpr int kZeroes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if (mode & ~(kZeroes | FALLOC_FL_KEEP_SIZE)) return Error{EOPNOTSUPP};
  const Ino ino = ino_of(node);
  const uint64_t start = offset, count = length;
  if (!(mode & FALLOC_FL_PUNCH_HOLE)) {
    if (start + count > kMaxFileSize) return Error{EFBIG};
    AHEAD_TRY(check_room(request, ino, start, start + count, mode & FALLOC_FL_KEEP_SIZE));
  }
  std::vector<Mutation> changes;
  if (mode & kZeroes) {
    changes.push_back({.verb = Verb::zero, .ino = ino, .offset = start, .length = count});
  }
  if (!(mode & FALLOC_FL_KEEP_SIZE)) {
    changes.push_back({.verb = Verb::write, .ino = ino, .offset = start + count});
  }
  return changes.empty() ? Status{} : change_bytes(request, ino, std::move(changes));
}

// Holes are whole blocks of zeros, however they were written.
Result<uint64_t> find_edge(Client& client, const Inode& file, uint64_t offset, int whence) {
  if (offset >= file.size) return Error{ENXIO};
  TreeWalk walk(file.content, file.size, offset);
  while (const std::optional<TreeNode> node = walk.next()) {
    const uint64_t start = std::max(offset, node->offset);
    if (whence == SEEK_HOLE && start > offset) break;
    if (node->height > 0) {
      const Result<std::string> index = client.chunk(file, node->hash, start);
      AHEAD_TRY(index);
      walk.enter(*node, *index);
    } else if (whence == SEEK_DATA) {
      return start;
    } else {
      offset = std::min(file.size, node->offset + kBlockBytes);
    }
  }
  if (whence == SEEK_DATA) return Error{ENXIO};
  return offset;
}

Status seek(Request& request, fuse_ino_t node, off_t offset, int whence, fuse_file_info*) {
  Share& share = request.mount.share;
  // Any part of a file may be called data.
  const bool knows_holes = bool(request.mount.page_keeper.write_back(ino_of(node)));
  request.mount.handles.drain(ino_of(node));
  for (;;) {
    const Result<Inode> file = share.inode(ino_of(node));
    AHEAD_TRY(file);
    const Result<uint64_t> edge = knows_holes || uint64_t(offset) >= file->size
                                      ? find_edge(share.client(), *file, offset, whence)
                                      : Result<uint64_t>(whence == SEEK_DATA ? offset : file->size);
    if (!edge && edge.error().code == ESTALE) continue;
    AHEAD_TRY(edge);
    request.reply(fuse_reply_lseek, *edge);
    return {};
  }
}

}  // namespace

void add_hole_operations(fuse_lowlevel_ops& operations) {
  operations.lseek = serve<seek>;
  operations.fallocate = serve<allocate>;
}

}  // namespace ahead::client::mount
