#include "server/cluster/records.h"

#include "base/log.h"

namespace ahead::server::cluster {
namespace {

constexpr size_t kMostRecentBytes = 2 * kMiB, kMostAnsweredBytes = 256 * kKiB;
constexpr size_t kMostNumberBytes = 10;  // as the codec writes it

size_t bytes_of(const LogRecord& record) {
  return sizeof record + record.body.size() + record.blobs.size() * sizeof(BlobName);
}

// Reads a body across its blobs, so that they need not be copied together first.
class BodyReader {
 public:
  explicit BodyReader(std::deque<std::string_view> parts) : parts_(std::move(parts)) {
    for (const std::string_view part : parts_) left_ += part.size();
  }

  bool is_at_end() const { return left_ == 0; }

  std::optional<std::string> take(size_t size) {
    if (size > left_) return std::nullopt;
    left_ -= size;
    std::string bytes;
    bytes.reserve(size);
    while (bytes.size() < size) {
      const std::string_view piece = parts_.front().substr(0, size - bytes.size());
      bytes += piece;
      parts_.front().remove_prefix(piece.size());
      if (parts_.front().empty()) parts_.pop_front();
    }
    return bytes;
  }

  std::optional<uint64_t> take_number() {
    for (std::string digits; digits.size() < kMostNumberBytes && left_ > 0;) {
      if (const auto number = decode<uint64_t>(digits += *take(1))) return number;
    }
    return std::nullopt;
  }

 private:
  std::deque<std::string_view> parts_;
  size_t left_ = 0;
};

}  // namespace

std::string body_of(const std::vector<std::string>& entries) {
  size_t bytes = kMostNumberBytes;
  for (const std::string& entry : entries) bytes += kMostNumberBytes + entry.size();
  std::string body;
  body.reserve(bytes);
  Encoder{body}(entries);
  return body;
}

Result<std::vector<std::string>> entries_of(
    const LogRecord& record, const std::function<Result<Blob>(const BlobName&)>& find_blob) {
  std::vector<Blob> blobs;
  std::deque<std::string_view> parts{record.body};
  for (const BlobName& name : record.blobs) {
    AHEAD_TRY(assign(blobs.emplace_back(), find_blob(name)));
    parts.push_back(blobs.back().bytes);
  }
  const Error damaged{EIO, concat("entry ", record.first, " is damaged")};
  BodyReader body(std::move(parts));
  const uint64_t count = record.end.position + 1 - record.first;
  if (body.take_number() != count) return damaged;
  std::vector<std::string> entries;
  while (entries.size() < count) {
    const std::optional<uint64_t> size = body.take_number();
    std::optional<std::string> entry = size ? body.take(*size) : std::nullopt;
    if (!entry) return damaged;
    entries.push_back(std::move(*entry));
  }
  if (!body.is_at_end()) return damaged;
  return entries;
}

void RecentRecords::begin(FoundingId founding, Epoch epoch) {
  const std::lock_guard lock(mutex_);
  founding_ = founding;
  epoch_ = epoch;
  records_.clear();
  bytes_ = 0;
}

void RecentRecords::add(std::span<const LogRecord> records) {
  const std::lock_guard lock(mutex_);
  for (const LogRecord& record : records) {
    AHEAD_CHECK(records_.empty() || records_.back().end.position + 1 == record.first);
    bytes_ += bytes_of(records_.emplace_back(record));
  }
  for (; bytes_ > kMostRecentBytes; records_.pop_front()) bytes_ -= bytes_of(records_.front());
}

std::vector<LogRecord> RecentRecords::get(const GetRecords& ask) const {
  const std::lock_guard lock(mutex_);
  auto next = std::ranges::lower_bound(records_, ask.after + 1, {}, &LogRecord::first);
  if (ask.founding != founding_ || ask.epoch != epoch_ || next == records_.end() ||
      next->first != ask.after + 1)
    return {};
  std::vector<LogRecord> some;
  for (size_t bytes = 0; next != records_.end() && bytes < kMostAnsweredBytes; ++next)
    bytes += bytes_of(some.emplace_back(*next));
  return some;
}

}  // namespace ahead::server::cluster
