// A pack is a file that only grows at its end, and whose bytes never change. The log appends its
// large entries to one, and the store then keeps the same file under a second name, so content is
// written to each disk once. See docs/internals/packs.md.
//
// This is the writing end, which only the process that began the pack ever has. Any thread may use
// it.
#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <set>

#include "base/fd.h"
#include "base/limits.h"
#include "wire/protocol/version.h"

namespace ahead::server {

// From this one on, a server keeps content in packs.
inline constexpr FormatVersion kPacksVersion = 11;

inline constexpr uint64_t kPackBytes = 64 * kMiB;  // one that has reached this takes no more
// A smaller piece of the log is mostly names and inodes, which would be dead weight in a pack.
inline constexpr size_t kLeastPackedPieceBytes = 256 * kKiB;

enum class PackId : uint64_t {};  // random, since stores are copied between servers

std::string pack_name(PackId id, std::string_view ending = ".pack");
std::optional<PackId> pack_named(std::string_view name, std::string_view ending = ".pack");
// Of a pack's file. Any failure is EIO, as is a file that is missing or too short.
Result<std::string> read_pack(const std::string& path, uint64_t offset, size_t size);

class Pack {
 public:
  // The file is made in `folder` by the first sync().
  explicit Pack(const std::string& folder);
  // One with a name of the log's choice.
  Pack(const std::string& folder, const std::string& name);

  PackId id() const { return id_; }
  const std::string& path() const { return path_; }
  uint64_t size() const;

  // Gives the piece its offset, and never waits for the disk. Nothing if the pack is full or
  // sealed, or has failed. Without an `owner`, the bytes must last until a sync() of them has
  // returned. A `header` goes just before that offset.
  std::optional<uint64_t> append(std::string_view bytes, std::shared_ptr<const void> owner,
                                 bool is_committed, std::string header = {});
  // For a single server's log, whose entries all commit, and which must finish a write in the file
  // in which it began. The bytes must last until a sync() of them has returned.
  uint64_t append_even_if_sealed(std::string_view bytes);
  // Makes the first `end` bytes durable. Callers share the work. After one failure, nothing more
  // ever becomes durable: the kernel may have dropped the pages that it could not write.
  Status sync(uint64_t end);
  // Part of one piece, if that is yet to reach the file.
  std::optional<std::string> read_unwritten(uint64_t offset, size_t size) const;
  void seal();
  bool is_sealed() const;

  // A piece is written before the log names it, and a failover may come in between.
  void note_committed(uint64_t offset);
  bool is_committed(uint64_t offset) const;
  bool is_all_committed() const;
  // The log has been trimmed past all its pieces, so no more of them will commit.
  void release();
  bool is_released() const;

 private:
  struct Piece {
    uint64_t offset = 0;
    std::string_view bytes;
    std::shared_ptr<const void> owner;
  };

  Status write(uint64_t end);
  Status write_pieces(const std::deque<Piece>& pieces, std::shared_ptr<Fd>& file) const;
  Status fail(Error error);

  const PackId id_;
  const std::string path_;

  std::mutex writing_, syncing_;  // apart, so that one piece is copied while another is synced
  mutable std::mutex mutex_;      // taken last, and never held over a system call
  std::shared_ptr<Fd> file_;      // open from a write until that is durable
  std::deque<Piece> unwritten_;
  std::set<uint64_t> uncommitted_;
  uint64_t size_ = 0, written_ = 0, durable_ = 0;
  bool is_sealed_ = false, is_released_ = false;
  Status status_;
};

}  // namespace ahead::server
