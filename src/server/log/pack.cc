#include "server/log/pack.h"

#include <fcntl.h>

#include <algorithm>
#include <charconv>
#include <random>

namespace ahead::server {
namespace {

constexpr size_t kLeastWriteBytes = 64 * kKiB;  // smaller pieces share a system call

PackId random_id() {
  std::random_device random;
  return PackId{uint64_t{random()} << 32 | random()};
}

}  // namespace

std::string pack_name(PackId id, std::string_view ending) {
  return std::to_string(static_cast<uint64_t>(id)).append(ending);
}

std::optional<PackId> pack_named(std::string_view name, std::string_view ending) {
  uint64_t number = 0;
  std::from_chars(name.data(), name.data() + name.size(), number);
  return name == pack_name(PackId{number}, ending) ? std::optional(PackId{number}) : std::nullopt;
}

Result<std::string> read_pack(const std::string& path, uint64_t offset, size_t size) {
  const auto file = open_file(path, O_RDONLY);
  if (!file) return Error{EIO, file.error().message};
  std::string bytes(size, '\0');
  const ssize_t got = ::pread(file->get(), bytes.data(), size, static_cast<off_t>(offset));
  if (got < 0) return Error{EIO, system_error(path).message};
  if (static_cast<size_t>(got) < size) return Error{EIO, path + " ends too soon"};
  return bytes;
}

Pack::Pack(const std::string& folder) : id_(random_id()), path_(folder + "/" + pack_name(id_)) {}

Pack::Pack(const std::string& folder, const std::string& name)
    : id_(random_id()), path_(folder + "/" + name) {}

uint64_t Pack::size() const {
  const std::lock_guard lock(mutex_);
  return size_;
}

std::optional<uint64_t> Pack::append(std::string_view bytes, std::shared_ptr<const void> owner,
                                     bool is_committed, std::string header) {
  AHEAD_CHECK(!bytes.empty());
  const std::lock_guard lock(mutex_);
  if (is_sealed_) return std::nullopt;
  if (!header.empty()) {
    const auto kept = std::make_shared<const std::string>(std::move(header));
    unwritten_.push_back({std::exchange(size_, size_ + kept->size()), *kept, kept});
  }
  const uint64_t offset = std::exchange(size_, size_ + bytes.size());
  unwritten_.push_back({offset, bytes, std::move(owner)});
  if (!is_committed) uncommitted_.insert(offset);
  is_sealed_ = size_ >= kPackBytes;
  return offset;
}

uint64_t Pack::append_even_if_sealed(std::string_view bytes) {
  const std::lock_guard lock(mutex_);
  if (!bytes.empty()) unwritten_.push_back({size_, bytes, nullptr});
  return std::exchange(size_, size_ + bytes.size());
}

Status Pack::sync(uint64_t end) {
  const auto is_durable = [&] {
    const std::lock_guard lock(mutex_);
    AHEAD_CHECK(end <= size_);
    return end <= durable_;
  };
  if (is_durable()) return {};
  AHEAD_TRY(write(end));
  const std::lock_guard syncing(syncing_);
  if (is_durable()) return {};
  std::unique_lock lock(mutex_);
  AHEAD_TRY(status_);
  const uint64_t written = written_;
  const std::shared_ptr<Fd> file = file_;
  lock.unlock();
  if (::fdatasync(file->get()) != 0) return fail(system_error(path_));
  lock.lock();
  durable_ = written;
  if (durable_ == size_) file_.reset();
  return {};
}

Status Pack::write(uint64_t end) {
  const std::lock_guard writing(writing_);
  std::unique_lock lock(mutex_);
  if (end <= written_) return {};
  const std::deque<Piece> pieces = unwritten_;
  std::shared_ptr<Fd> file = file_;
  Status status = status_;
  lock.unlock();
  if (status) status = write_pieces(pieces, file);
  if (!status) status = fail(status.error());
  lock.lock();
  if (!status) {
    std::erase_if(unwritten_, [](const Piece& piece) { return !piece.owner; });
    return status;
  }
  file_ = std::move(file);
  written_ = pieces.back().offset + pieces.back().bytes.size();
  unwritten_.erase(unwritten_.begin(), unwritten_.begin() + std::ssize(pieces));
  return {};
}

Status Pack::write_pieces(const std::deque<Piece>& pieces, std::shared_ptr<Fd>& file) const {
  if (!file) {
    const int makes = pieces.front().offset == 0 ? O_CREAT : 0;
    auto opened = open_file(path_, O_WRONLY | makes);
    AHEAD_TRY(opened);
    if (::lseek(opened->get(), static_cast<off_t>(pieces.front().offset), SEEK_SET) < 0)
      return system_error(path_);
    file = std::make_shared<Fd>(std::move(*opened));
  }
  const auto put = [&](std::string_view bytes) -> Status {
    const Status written = write_all(file->get(), bytes);
    if (!written) return Error{written.error().code, path_ + ": " + written.error().message};
    return {};
  };
  std::string gathered;
  for (const Piece& piece : pieces) {
    const bool is_small = piece.bytes.size() < kLeastWriteBytes;
    if (is_small) gathered += piece.bytes;
    if (is_small && gathered.size() < kLeastWriteBytes) continue;
    AHEAD_TRY(put(gathered));
    gathered.clear();
    if (!is_small) AHEAD_TRY(put(piece.bytes));
  }
  return put(gathered);
}

Status Pack::fail(Error error) {
  const std::lock_guard lock(mutex_);
  is_sealed_ = true;
  if (status_) status_ = std::move(error);
  return status_;
}

std::optional<std::string> Pack::read_unwritten(uint64_t offset, size_t size) const {
  const std::lock_guard lock(mutex_);
  const auto next = std::ranges::upper_bound(unwritten_, offset, {}, &Piece::offset);
  if (next == unwritten_.begin()) return std::nullopt;
  const Piece& piece = *std::prev(next);
  if (offset + size > piece.offset + piece.bytes.size()) return std::nullopt;
  return std::string(piece.bytes.substr(offset - piece.offset, size));
}

void Pack::seal() {
  const std::lock_guard lock(mutex_);
  is_sealed_ = true;
}

bool Pack::is_sealed() const {
  const std::lock_guard lock(mutex_);
  return is_sealed_;
}

void Pack::note_committed(uint64_t offset) {
  const std::lock_guard lock(mutex_);
  uncommitted_.erase(offset);
}

bool Pack::is_committed(uint64_t offset) const {
  const std::lock_guard lock(mutex_);
  return !uncommitted_.contains(offset);
}

bool Pack::is_all_committed() const {
  const std::lock_guard lock(mutex_);
  return uncommitted_.empty();
}

void Pack::release() {
  const std::lock_guard lock(mutex_);
  is_sealed_ = is_released_ = true;
}

bool Pack::is_released() const {
  const std::lock_guard lock(mutex_);
  return is_released_;
}

}  // namespace ahead::server
