#include "client/cache/segments.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>

#include "base/durable.h"
#include "base/private_folder.h"

namespace ahead::client {
namespace {

constexpr uint64_t kPagedFromBytes = 16 * kKiB;  // padding a smaller chunk would waste too much
constexpr uint64_t kWriteBytes = 1 * kMiB;

uint64_t to_page_end(uint64_t offset) { return -offset % kPage; }

}  // namespace

Segments::Segments(std::string folder, uint64_t capacity, Index& index)
    : folder_(std::move(folder)), limit_(capacity), capacity_(capacity), index_(index) {}

std::string Segments::path_of(uint32_t number) const {
  return folder_ + "/" + std::to_string(number);
}

std::vector<SegmentSize> Segments::sizes() const {
  std::vector<SegmentSize> sizes;
  for (const auto& [number, segment] : segments_) sizes.push_back({number, segment.size});
  return sizes;
}

void Segments::adopt(std::span<const SegmentSize> saved) {
  for (const auto [number, saved_size] : saved) {
    last_number_ = std::max(last_number_, number);
    auto file = open_file(path_of(number), O_RDONLY);
    const uint64_t size = file ? lseek(file->get(), 0, SEEK_END) : 0;
    if (!file || size < saved_size) continue;
    segments_[number] = {std::make_shared<Fd>(std::move(*file)), size};
    bytes_ += size;
    index_.set_segment(number, true);
  }
  if (const auto names = list_folder(folder_)) {
    for (const std::string& name : *names) {
      const uint32_t number = std::strtoul(name.c_str(), nullptr, 10);
      if (!segments_.contains(number)) unlink(path_of(number).c_str());
    }
  }
  fit_to_disk();
  while (bytes_ > capacity_) evict_least_used();
  index_.compact();  // forgets the chunks of segments whose numbers may now be used again
}

// Read-ahead and prefetch go by the capacity, and would otherwise evict what is about to be read.
void Segments::fit_to_disk() {
  struct statvfs disk;
  if (statvfs(folder_.c_str(), &disk) < 0) return;
  const uint64_t room = (bytes_ + disk.f_bavail * disk.f_frsize) / 4 * 3;
  capacity_ = std::min(limit_, std::max(room, kMinCacheBytes));
}

Status Segments::admit_reader(uid_t reader) {
  reader_ = reader;
  return make_folder();
}

Status Segments::make_folder() const {
  if (mkdir(folder_.c_str(), 0700) < 0 && errno != EEXIST) return system_error(folder_);
  return reader_ ? let_user_search(folder_, *reader_) : Status();
}

Result<uint32_t> Segments::start_segment() {
  fit_to_disk();
  while (segments_.size() >= kMaxSegments / 2) evict_least_used();
  const auto shares_its_slot = [&](const auto& other) {
    return other.first % kMaxSegments == last_number_ % kMaxSegments;
  };
  do last_number_++;
  while (std::ranges::any_of(segments_, shares_its_slot));

  const auto create = [&] {
    return open_file(path_of(last_number_), O_RDWR | O_CREAT | O_EXCL | O_APPEND,
                     reader_ ? 0644 : 0600);
  };
  auto file = create();
  // Whoever deleted the folder may still be at it.
  while (!file && file.error().code == ENOENT) {
    if (!make_folder()) break;
    file = create();
  }
  AHEAD_TRY(file);
  index_.set_segment(last_number_, true);
  const std::lock_guard lock(mutex_);
  segments_[last_number_] = {std::make_shared<Fd>(std::move(*file))};
  return last_number_;
}

// If it has been cut short, growing again would hide that.
bool Segments::has_room(uint32_t number) {
  return check(number) && segments_.at(number).size < segment_bytes();
}

void Segments::evict_excess() {
  while (bytes_ > capacity_ && segments_.size() > 1) evict_least_used();
}

Segments::Loan Segments::lend(uint32_t earlier) {
  const Result<uint32_t> number = has_room(earlier) ? earlier : start_segment();
  if (!number) return {};
  touch(*number);
  Segment& segment = segments_.at(*number);
  AHEAD_CHECK(*number != head_ && !std::exchange(segment.is_lent, true));
  return {*number, segment.file, segment.size};
}

void Segments::Loan::append(std::span<const ChunkBytes> chunks) {
  static constexpr char kZeros[kPage] = {};
  const auto has_size = [&] { return lseek(file->get(), 0, SEEK_END) == static_cast<off_t>(size); };
  if (!file || !has_size()) return;
  std::vector<iovec> pieces;
  for (const auto& [hash, bytes] : chunks) {
    placed.push_back({hash, {number, static_cast<uint32_t>(bytes.size()), size}});
    pieces.push_back({const_cast<char*>(bytes.data()), bytes.size()});
    pieces.push_back({const_cast<char*>(kZeros), to_page_end(bytes.size())});
    size += bytes.size() + to_page_end(bytes.size());
  }
  if (writev(file->get(), pieces.data(), static_cast<int>(pieces.size())) < 0 || !has_size())
    placed.clear();
}

bool Segments::take_back(const Loan& loan) {
  if (!segments_.contains(loan.number)) return false;
  Segment& segment = segments_.at(loan.number);
  segment.is_lent = false;
  bytes_ += loan.size - std::exchange(segment.size, loan.size);
  if (!check(loan.number)) return false;
  if (loan.placed.empty()) return evict(loan.number), false;
  touch(loan.number);
  for (const auto& chunk : loan.placed) {
    if (!index_.view().find_chunk(chunk.hash)) index_.put_chunk(chunk.hash, chunk.place);
  }
  evict_excess();
  return true;
}

// Writes some of `chunks` with one call, and takes them off its front.
Status Segments::append(std::span<const ChunkBytes>& chunks) {
  if (!has_room(head_)) AHEAD_TRY(assign(head_, start_segment()));
  Segment& head = segments_.at(head_);
  std::vector<layout::PlacedChunk> placed;
  buffer_.clear();
  size_t taken = 0;
  const auto end = [&] { return head.size + buffer_.size(); };
  while (taken < chunks.size() && buffer_.size() < kWriteBytes && end() < segment_bytes()) {
    const ChunkBytes& chunk = chunks[taken++];
    if (chunk.hash.empty()) continue;
    if (const auto cached = index_.view().find_chunk(chunk.hash)) {
      touch(cached->segment);
      continue;
    }
    const bool paged = chunk.bytes.size() >= kPagedFromBytes;
    buffer_.append(paged ? to_page_end(end()) : end() % kPage == 0, '\0');
    placed.push_back({chunk.hash, {head_, static_cast<uint32_t>(chunk.bytes.size()), end()}});
    buffer_.append(chunk.bytes);
    if (paged) buffer_.append(to_page_end(end()), '\0');
  }
  if (Status written = write_all(head.file->get(), buffer_); !written) {
    const uint64_t size = lseek(head.file->get(), 0, SEEK_END);
    bytes_ += size - std::exchange(head.size, size);
    head_ = 0;
    return Error{written.error().code, folder_ + ": " + written.error().message};
  }
  if (lseek(head.file->get(), 0, SEEK_END) != static_cast<off_t>(end())) {  // just now
    evict(head_);
    return {};
  }
  head.size += buffer_.size();
  bytes_ += buffer_.size();
  touch(head_);
  for (const auto& chunk : placed) index_.put_chunk(chunk.hash, chunk.place);
  chunks = chunks.subspan(taken);
  return {};
}

Status Segments::store(std::span<const ChunkBytes> chunks) {
  while (!chunks.empty()) {
    const uint64_t before = bytes_;
    if (Status appended = append(chunks); !appended) {
      const int code = appended.error().code;
      if (code != ENOSPC && code != EDQUOT) return appended;
      // Each try starts with less than the last, so that they end.
      while (bytes_ >= before) {
        if (!evict_least_used()) return appended;
      }
    }
    evict_excess();
  }
  return {};
}

bool Segments::read(const ChunkPlace& place, uint64_t offset, std::span<char> buffer) {
  std::shared_ptr<Fd> file;
  {
    const std::lock_guard lock(mutex_);
    const auto found = segments_.find(place.segment);
    if (found == segments_.end()) return false;
    found->second.last_use = ++clock_;
    file = found->second.file;
  }
  const ssize_t got = pread(file->get(), buffer.data(), buffer.size(), place.offset + offset);
  if (got == static_cast<ssize_t>(buffer.size())) return true;
  const std::lock_guard lock(mutex_);
  if (const auto found = segments_.find(place.segment); found != segments_.end())
    found->second.is_unreadable = true;
  return false;
}

void Segments::touch(uint32_t number) {
  const std::lock_guard lock(mutex_);
  const auto found = segments_.find(number);
  if (found != segments_.end()) found->second.last_use = ++clock_;
}

bool Segments::check(uint32_t number) {
  const auto found = segments_.find(number);
  if (found == segments_.end()) return false;
  std::unique_lock lock(mutex_);
  const bool is_readable = !found->second.is_unreadable;
  lock.unlock();
  struct stat status;
  const bool whole =
      is_readable && stat(path_of(number).c_str(), &status) == 0 &&
      (found->second.is_lent ? std::cmp_greater_equal(status.st_size, found->second.size)
                             : std::cmp_equal(status.st_size, found->second.size));
  if (!whole) evict(number);
  lost_ += !whole;
  return whole;
}

bool Segments::sync() {
  return std::ranges::all_of(
      segments_, [](const auto& entry) { return fdatasync(entry.second.file->get()) == 0; });
}

void Segments::evict(uint32_t number) {
  index_.set_segment(number, false);
  unlink(path_of(number).c_str());
  if (number == head_) head_ = 0;
  bytes_ -= segments_.at(number).size;
  const std::lock_guard lock(mutex_);
  segments_.erase(number);
}

bool Segments::evict_least_used() {
  std::unique_lock lock(mutex_);
  if (segments_.empty()) return false;
  const auto by_use = [](const auto& entry) { return entry.second.last_use; };
  const uint32_t number = std::ranges::min_element(segments_, {}, by_use)->first;
  lock.unlock();
  evict(number);
  return true;
}

}  // namespace ahead::client
