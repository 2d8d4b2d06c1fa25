#include "server/cluster/etcd/bolt_file.h"

#include <unistd.h>

#include <optional>

#include "base/fd.h"

namespace ahead::server::etcd {
namespace {

// These are bbolt's own layouts, in the machine's byte order.
struct PageHead {
  uint64_t number;
  uint16_t flags, count;
  uint32_t overflow;
};
struct Meta {
  uint32_t magic, version, page_bytes, flags;
  uint64_t root, sequence, free_list, pages, transaction, checksum;
};
struct BranchElement {
  uint32_t offset, key_bytes;
  uint64_t child;
};
struct LeafElement {
  uint32_t flags, offset, key_bytes, value_bytes;
};
struct BucketHead {
  uint64_t root, sequence;  // with a root of 0, the bucket's one page follows
};

constexpr uint16_t kBranchPage = 1, kLeafPage = 2;
constexpr uint32_t kMagic = 0xED0CDAED, kVersion = 2;
constexpr int kMostDepth = 64;

template <class T>
std::optional<T> read_at(std::string_view bytes, uint64_t offset) {
  if (offset > bytes.size() || bytes.size() - offset < sizeof(T)) return std::nullopt;
  T value{};
  bytes.copy(reinterpret_cast<char*>(&value), sizeof value, offset);
  return value;
}

std::optional<Meta> meta_at(std::string_view file, uint64_t page_offset) {
  const uint64_t offset = page_offset + sizeof(PageHead);
  const auto meta = read_at<Meta>(file, offset);
  if (!meta || meta->magic != kMagic || meta->version != kVersion || meta->page_bytes == 0)
    return std::nullopt;
  uint64_t fnv = 0xcbf29ce484222325;
  for (const uint8_t byte : file.substr(offset, offsetof(Meta, checksum)))
    fnv = (fnv ^ byte) * 0x100000001b3;
  return fnv == meta->checksum ? meta : std::nullopt;
}

}  // namespace

Result<BoltFile> BoltFile::read(const std::string& path) {
  BoltFile file;
  file.path_ = path;
  AHEAD_TRY(assign(file.bytes_, read_file(path)));
  // Commits take turns at the first two pages, so a power cut may have torn one.
  auto meta = meta_at(file.bytes_, 0);
  const auto second = meta_at(file.bytes_, meta ? meta->page_bytes : ::getpagesize());
  if (second && (!meta || second->transaction > meta->transaction)) meta = second;
  if (!meta) return file.damaged();
  file.page_bytes_ = meta->page_bytes;
  file.root_ = meta->root;
  return file;
}

// It runs to the end of the file, since a large value overflows into the pages that follow.
std::string_view BoltFile::page(uint64_t number) const {
  if (number >= bytes_.size() / page_bytes_) return {};
  return std::string_view(bytes_).substr(number * page_bytes_);
}

Status BoltFile::each_pair(std::string_view bucket, const Take& take) const {
  uint64_t pages_left = bytes_.size() / page_bytes_;
  const Take enter = [&](std::string_view name, std::string_view value) -> Status {
    if (name != bucket) return {};
    const auto head = read_at<BucketHead>(value, 0);
    if (!head) return damaged();
    return walk(head->root ? page(head->root) : value.substr(sizeof *head), take, 0, pages_left);
  };
  return walk(page(root_), enter, 0, pages_left);
}

Status BoltFile::walk(std::string_view page, const Take& take, int depth,
                      uint64_t& pages_left) const {
  const auto head = read_at<PageHead>(page, 0);
  if (!head || depth > kMostDepth || pages_left-- == 0) return damaged();
  if (head->flags != kBranchPage && head->flags != kLeafPage) return damaged();
  static_assert(sizeof(BranchElement) == sizeof(LeafElement));
  for (uint64_t i = 0, at = sizeof *head; i < head->count; i++, at += sizeof(LeafElement)) {
    if (head->flags == kBranchPage) {
      const auto branch = read_at<BranchElement>(page, at);
      if (!branch) return damaged();
      AHEAD_TRY(walk(this->page(branch->child), take, depth + 1, pages_left));
      continue;
    }
    const auto leaf = read_at<LeafElement>(page, at);
    if (!leaf || at + leaf->offset + leaf->key_bytes + leaf->value_bytes > page.size())
      return damaged();
    const std::string_view pair = page.substr(at + leaf->offset);
    AHEAD_TRY(
        take(pair.substr(0, leaf->key_bytes), pair.substr(leaf->key_bytes, leaf->value_bytes)));
  }
  return {};
}

}  // namespace ahead::server::etcd
