#include "server/store/checked_tables.h"

#include <rocksdb/table.h>
#include <xxhash.h>

#include <algorithm>

#include "base/limits.h"
#include "wire/protocol/codec.h"

namespace ahead::server {
namespace {

using rocksdb::FSRandomAccessFile, rocksdb::IODebugContext, rocksdb::IOOptions, rocksdb::IOStatus;

// A table ends with its properties, the list of its meta blocks, and the footer: about 1 KiB.
constexpr uint64_t kMostEndBytes = 16 * kKiB;
// The kind of checksum, the places of two blocks, the format, and a magic number.
constexpr size_t kFooterBytes = 53, kFormatInFooter = 41;
constexpr size_t kTrailerBytes = 5;  // after each block: the kind of compression, and a checksum

uint32_t word_at(std::string_view bytes, size_t at) {
  uint32_t word = 0;
  bytes.copy(reinterpret_cast<char*>(&word), sizeof word, at);
  return word;
}

struct End {
  // `handle` begins with a block's offset and size. Nothing unless that is here, and sound.
  std::optional<std::string_view> block(std::string_view handle) const {
    uint64_t at = 0;
    uint32_t size = 0;
    Decoder{handle}(at, size);
    if (at < offset || at - offset > bytes.size()) return std::nullopt;
    const std::string_view rest = std::string_view(bytes).substr(at - offset);
    if (size + kTrailerBytes > rest.size() || rest[size] != rocksdb::kNoCompression ||
        word_at(rest, size + 1) != static_cast<uint32_t>(XXH3_64bits(rest.data(), size))) {
      return std::nullopt;
    }
    return rest.substr(0, size);
  }

  // Drops what comes before the properties. False if the rest is damaged.
  bool check_and_trim() {
    constexpr std::string_view kKey = "rocksdb.properties";
    if (bytes.size() < kFooterBytes) return false;
    const std::string_view footer = std::string_view(bytes).substr(bytes.size() - kFooterBytes);
    // Release 0.2 wrote a later format if it was built with RocksDB 9. That footer has a checksum.
    if (word_at(footer, kFormatInFooter) > kTableFormat) return true;
    if (footer[0] != rocksdb::kXXH3 || word_at(footer, kFormatInFooter) != kTableFormat)
      return false;
    std::array<uint64_t, 4> places{};  // RocksDB allocates whatever size it finds here
    Decoder{footer.substr(1)}(places);
    if (std::ranges::max(places) > offset + bytes.size()) return false;
    const auto list = block(footer.substr(1));
    if (!list || list->find(kKey) == list->npos) return false;
    const auto properties = block(list->substr(list->find(kKey) + kKey.size()));
    if (!properties) return false;
    const size_t before = properties->data() - bytes.data();
    offset += before;
    bytes = bytes.substr(before);
    return true;
  }

  uint64_t offset = 0;
  std::string bytes;
};

class CheckedTable final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  CheckedTable(std::unique_ptr<FSRandomAccessFile> file, End end)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), end_(std::move(end)) {}

  IOStatus Read(uint64_t offset, size_t size, const IOOptions& options, rocksdb::Slice* result,
                char* scratch, IODebugContext* debug) const override {
    const size_t before = std::min(size, end_.offset - std::min(offset, end_.offset));
    if (before > 0) {
      IOStatus status = target()->Read(offset, before, options, result, scratch, debug);
      if (!status.ok() || before == size || result->size() < before) return status;
    }
    const size_t from = std::min(offset + before - end_.offset, end_.bytes.size());
    *result = {scratch, before + end_.bytes.copy(scratch + before, size - before, from)};
    return IOStatus::OK();
  }

 private:
  const End end_;
};

class CheckedTables final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;

  const char* Name() const override { return "CheckedTables"; }
  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<FSRandomAccessFile>* file,
                               IODebugContext* debug) override {
    IOStatus status = target()->NewRandomAccessFile(path, options, file, debug);
    if (!status.ok() || !path.ends_with(".sst")) return status;
    uint64_t size = 0;
    status = target()->GetFileSize(path, {}, &size, debug);
    if (!status.ok()) return status;
    End end{.offset = size - std::min(size, kMostEndBytes)};
    end.bytes.resize(size - end.offset);
    rocksdb::Slice got;
    status = (*file)->Read(end.offset, end.bytes.size(), {}, &got, end.bytes.data(), debug);
    if (!status.ok()) return status;
    if (got.size() != end.bytes.size() || !end.check_and_trim())
      return IOStatus::Corruption("the end of a table is damaged", path);
    *file = std::make_unique<CheckedTable>(std::move(*file), std::move(end));
    return status;
  }
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> with_checked_tables(
    const std::shared_ptr<rocksdb::FileSystem>& files) {
  return std::make_shared<CheckedTables>(files);
}

}  // namespace ahead::server
