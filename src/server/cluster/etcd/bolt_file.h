// Reads the bbolt database in which a stopped etcd member keeps what it has applied. It is a B+tree
// of pages, whose top level names the buckets. Each of those is such a tree too.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace ahead::server::etcd {

class BoltFile {
 public:
  using Take = std::function<Status(std::string_view key, std::string_view value)>;

  static Result<BoltFile> read(const std::string& path);

  // In the order of the keys. A bucket that is missing counts as empty. EIO for damage.
  Status each_pair(std::string_view bucket, const Take& take) const;
  Error damaged() const { return {EIO, path_ + " is damaged"}; }

 private:
  std::string_view page(uint64_t number) const;
  // `pages_left` ends a walk that damage has led into a loop.
  Status walk(std::string_view page, const Take& take, int depth, uint64_t& pages_left) const;

  std::string path_, bytes_;
  uint64_t page_bytes_ = 0, root_ = 0;
};

}  // namespace ahead::server::etcd
