// Writes a long file past the page cache. Fresh pages cost more processor time than the network and
// the cipher together, and dirty ones would pile up in front of etcd's syncs.
#pragma once

#include <memory>
#include <span>

#include "base/fd.h"

namespace ahead::server::cluster {

// One file after another.
class DirectWriter {
 public:
  explicit DirectWriter(size_t most_bytes_at_once);

  // The file is made anew if `from` is 0, and must otherwise be that long.
  Status open(const std::string& path, uint64_t from);
  // Room for the next bytes. Fill it, and then call append().
  std::span<char> room(size_t bytes) const { return {buffer_.get() + waiting_, bytes}; }
  Status append(size_t bytes);
  // Makes the file's bytes durable.
  Status close();

 private:
  Status write(size_t bytes);
  void use_direct(bool is_direct);

  const std::unique_ptr<char, void (*)(void*)> buffer_;
  size_t waiting_ = 0;
  std::string path_;
  Fd file_;
  bool is_direct_ = false;
};

}  // namespace ahead::server::cluster
