// Estimates what a batch will cost the sequencer, so that a client can close it in time.
//
// The sequencer runs each batch whole while everybody else waits, so it refuses one that is over
// its budget. Bytes on the wire say little about that cost: a one-byte write makes the server hash
// a 64 KiB block, a lock is compared with all the file's others, and moving a folder walks up to
// the root. An honest program that does thousands of these is therefore given more batches, and is
// never refused. The estimate errs on the high side. Freestanding, and valid when it is all zeros.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "fs/blocks.h"
#include "fs/mutation.h"

namespace ahead::inline fs {

class BatchCost {
 public:
  // What the cost depends on, besides the mutation itself.
  struct Context {
    uint64_t offset = 0;     // where a write lands
    uint64_t size = 0;       // of the file, afterwards
    uint64_t ancestors = 0;  // how many folders plan() walked through
    uint64_t links = 0;      // of the files that it touches, whose rows list a folder for each
    uint64_t listed = 0;     // how many of them have access lists
  };

  void add(const Mutation& mutation, const Context& context) {
    const auto [offset, size, ancestors, links, listed] = context;
    constexpr uint64_t kLookUps = 24;
    constexpr uint64_t kWorkPerRow = kWorkPerMiss + kWorkPerChangedRow + 2 * kWorkPerChange;
    work_ += kWorkPerStep + kLookUps + ancestors + most_rows(mutation.verb) * kWorkPerRow;
    work_ += links * (kWorkPerCopiedItem + 1);
    work_ += listed * 2 * kMaxListBytes / kXattrBytesCopiedPerWork;
    if (mutation.verb == Verb::lock) {
      // A file's locks, whoever's they are, are copied once for each batch, and searched each time.
      constexpr uint64_t kLocks = UINT64_MAX - 1;  // in place of a block's number
      if (is_new(mutation.ino, kLocks, 0)) work_ += kMaxLocksPerFile * kWorkPerCopiedItem;
      work_ += kMaxLocksPerFile / kItemsScannedPerWork;
    }
    if (!mutation.changes_bytes()) return;

    // An append guesses no size, so its file may have grown by any amount.
    const uint64_t most = mutation.is_append() ? kMaxFileSize : size;
    const uint64_t block_bytes = std::min(most, kBlockBytes) + height_for(most) * kIndexChunkBytes;
    if (mutation.verb != Verb::write) {
      content_bytes_ += 2 * block_bytes;  // one at each end of what it clears
      return;
    }
    const uint64_t end = offset + mutation.data.size();
    for (uint64_t block = offset / kBlockBytes; block * kBlockBytes < end; block++) {
      if (is_new(mutation.ino, block, block_bytes)) content_bytes_ += block_bytes;
    }
  }
  // For a client that writes each file from its start. `file` is the one that gains or loses a
  // name, or changes, with all the links that it will have. Its row is copied once for each batch,
  // and searched each time.
  void add_for(const Inode& file, const Mutation& mutation) {
    constexpr uint64_t kRow = UINT64_MAX;  // in place of a block's number
    const bool is_linked = file.links > 1 && !file.is_folder();
    const bool has_lists = file.has_list(ListKind::access) || file.has_list(ListKind::defaults);
    add(mutation, {.offset = mutation.offset,
                   .size = mutation.offset + mutation.data.size(),
                   .links = is_linked && is_new(file.ino, kRow, file.links) ? file.links : 0,
                   .listed = has_lists});
    if (is_linked) work_ += file.links / kItemsScannedPerWork;
  }

  void charge(uint64_t work) { work_ += work; }

  bool is_full() const {
    return work_ >= kBatchTargetWork || content_bytes_ >= kBatchTargetContentBytes;
  }
  void begin_next_batch() {
    work_ = content_bytes_ = 0;
    batch_++;
  }

 private:
  // How many rows it can change. A rename has two names, four inodes and an entry in the queue of
  // removed ones. Locks and extended attributes are not prefetched, which costs as much as a row.
  static constexpr uint64_t most_rows(Verb verb) {
    if (verb == Verb::rename) return 7;
    return verb == Verb::write || verb == Verb::set_attributes ? 1 : 4;
  }

  // A database writes the same few blocks over and over, and each is hashed once for the batch. A
  // block counts again whenever its cost has doubled, since its file may be growing.
  bool is_new(Ino ino, uint64_t block, uint64_t bytes) {
    const Block wanted{ino, block, batch_, static_cast<uint32_t>(std::bit_width(bytes))};
    Block& slot = recent_[(static_cast<uint64_t>(ino) * 97 + block) % recent_.size()];
    return std::exchange(slot, wanted) != wanted;
  }

  struct Block {
    bool operator==(const Block&) const = default;

    Ino ino{};
    uint64_t number = 0;
    uint32_t batch = 0;
    uint32_t magnitude = 0;
  };

  uint64_t work_ = 0;
  uint64_t content_bytes_ = 0;
  uint32_t batch_ = 0;
  std::array<Block, 1024> recent_{};
};

}  // namespace ahead::inline fs
