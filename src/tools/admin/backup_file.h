// A backup is a line that names its format, then pieces, each with its length and SHA-256.
// See docs/server.md.
#pragma once

#include <functional>
#include <memory>

#include "base/fd.h"
#include "wire/protocol/messages.h"

namespace ahead::tools {

// A listing's page comes after its folder's own name, and with the inodes that it names.
struct BackupPiece {
  std::vector<std::string_view> chunks;
  std::vector<Inode> inodes;
  std::vector<Names> pages;
  std::vector<XattrsOf> xattrs;
  bool last = false;

  AHEAD_FIELDS(chunks, inodes, pages, xattrs, last)
};

// Nothing is at `path` until the last piece is durable.
class BackupWriter {
 public:
  static Result<BackupWriter> create(const std::string& path);

  Status add(const BackupPiece& piece);
  uint64_t bytes() const { return bytes_; }

 private:
  std::string path_;
  Fd file_;
  uint64_t bytes_ = 0;
};

class BackupReader {
 public:
  static Result<BackupReader> open(const std::string& path);

  // The pieces borrow from the reader. Fails if one is damaged, or the last is missing.
  Status each_piece(const std::function<Status(const BackupPiece&)>& take) const;

 private:
  std::string path_;
  std::shared_ptr<void> mapping_;
  std::string_view pieces_;
};

}  // namespace ahead::tools
