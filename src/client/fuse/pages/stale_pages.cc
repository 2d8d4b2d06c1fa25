#include "client/fuse/pages/stale_pages.h"

#include <algorithm>
#include <functional>
#include <future>
#include <utility>

#include "client/fuse/caller/system_call.h"

namespace ahead::client::mount {
namespace {

using Retrieval = std::promise<std::string>;

bool overlap(ByteRange a, ByteRange b) { return a.from < b.to && b.from < a.to; }
ByteRange span_of(ByteRange a, ByteRange b) {
  return {std::min(a.from, b.from), std::max(a.to, b.to)};
}

// What the kernel has cached from there on, up to the first page that it lacks. That takes no lock
// on a page. Empty if it cannot be asked.
std::optional<std::string> cached_bytes(fuse_session* session, fuse_ino_t node, uint64_t offset,
                                        size_t size) {
  auto retrieval = std::make_unique<Retrieval>();
  std::future<std::string> bytes = retrieval->get_future();
  Retrieval* const cookie = retrieval.release();
  if (fuse_lowlevel_notify_retrieve(session, node, size, off_t(offset), cookie) != 0) {
    delete cookie;
    return std::nullopt;
  }
  while (bytes.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready) {
    if (fuse_session_exited(session)) return std::nullopt;
  }
  return bytes.get();
}

void take_cached_bytes(fuse_req_t request, void* cookie, fuse_ino_t, off_t, fuse_bufvec* bytes) {
  const std::unique_ptr<Retrieval> retrieval(static_cast<Retrieval*>(cookie));
  retrieval->set_value({static_cast<const char*>(bytes->buf[0].mem), bytes->buf[0].size});
  fuse_reply_none(request);
}

}  // namespace

StalePages::Fill::Fill(StalePages& file, ByteRange range, pid_t reader)
    : file_(file), range_(range), reader_(reader) {
  const MutexLock lock(file_.mutex_);
  serial_ = ++file_.last_fill_;
  file_.fills_.push_back(this);
  // The kernel reads only pages that it lacks.
  for (Guard* write : file_.guards_) {
    if (write->is_taken_) write->trust(range_);
  }
}

StalePages::Fill::~Fill() {
  const MutexLock lock(file_.mutex_);
  file_.fills_.remove(this);
  constexpr size_t kMostRanges = 64;
  std::vector<ByteRange>& filled = file_.filled_;
  if (filled.size() < kMostRanges) {
    filled.push_back(range_);
  } else {
    filled.back() = span_of(filled.back(), range_);
  }
  constexpr size_t kMostReaders = 1024;
  auto& readers = file_.readers_;
  ByteRange all = range_;
  std::erase_if(readers, [&](const auto& earlier) {
    if (earlier.first == reader_) all = span_of(earlier.second, range_);
    return earlier.first == reader_;
  });
  readers.emplace_back(reader_, all);
  if (readers.size() > kMostReaders) readers.pop_front();
  file_.answered_.notify_all();
}

StalePages::Guard::Guard(StalePages& file, uint64_t offset, std::string_view bytes)
    : file_(file), offset_(offset), bytes_(bytes), may_lack_(bytes.size(), true) {
  const MutexLock lock(file_.mutex_);
  for (Guard* earlier : file_.guards_) earlier->trust({offset_, offset_ + bytes_.size()});
  file_.guards_.push_back(this);
}

StalePages::Guard::~Guard() {
  const MutexLock lock(file_.mutex_);
  file_.guards_.remove(this);
}

void StalePages::Guard::note_taken() {
  const MutexLock lock(file_.mutex_);
  is_taken_ = true;
}

void StalePages::Guard::trust(ByteRange range) {
  const auto place = [&](uint64_t at) {
    return may_lack_.begin() + (std::clamp(at, offset_, offset_ + bytes_.size()) - offset_);
  };
  std::fill(place(range.from), place(range.to), false);
}

StalePages::Guard::Finding StalePages::Guard::look(fuse_session* session, fuse_ino_t node) {
  const auto fills = file_.take_fills({offset_, offset_ + bytes_.size()}, readers_);
  return fills.empty() ? Finding{} : compare(session, node, fills);
}

std::optional<StalePages::Guard::Finding> StalePages::Guard::look_again(fuse_session* session,
                                                                        fuse_ino_t node) {
  for (const pid_t reader : readers_) {
    if (!await_turn_of(reader, [&] { return fuse_session_exited(session); })) return std::nullopt;
  }
  return compare(session, node, {});
}

// The pages of `fills` may be there without being shown.
StalePages::Guard::Finding StalePages::Guard::compare(fuse_session* session, fuse_ino_t node,
                                                      const std::vector<ByteRange>& fills) {
  const uint64_t end = offset_ + bytes_.size();
  Finding finding{.last_page_is_free = end % kPage == 0 && bytes_.size() >= kPage};
  for (uint64_t at = offset_; at < end;) {
    const std::optional<std::string> cached = cached_bytes(session, node, at, end - at);
    if (!cached) break;
    const MutexLock lock(file_.mutex_);
    if (cached->empty()) {
      const ByteRange page{at, at - at % kPage + kPage};
      const bool was_read = std::ranges::any_of(fills, std::bind_front(overlap, page));
      finding.may_be_stale |= was_read;
      finding.is_unsure |= was_read;
      finding.doubts_earlier_page |= was_read && at < last_page();
      if (!was_read) trust(page);
      at = page.to;
    }
    for (const char byte : *cached) {
      if (byte != bytes_[at - offset_]) {
        finding.may_be_stale = true;
        finding.doubts_earlier_page |= at < last_page();
        finding.last_page_is_free |= at >= last_page();
      } else {
        may_lack_[at - offset_] = false;
      }
      at++;
    }
  }
  return finding;
}

bool StalePages::Guard::sees_earlier_stale_page(fuse_session* session, fuse_ino_t node) {
  for (uint64_t at = offset_; at < last_page();) {
    const std::optional<std::string> cached = cached_bytes(session, node, at, last_page() - at);
    if (!cached) break;
    if (cached->empty()) at += kPage - at % kPage;
    const MutexLock lock(file_.mutex_);
    for (const char byte : *cached) {
      if (may_lack_[at - offset_] && byte != bytes_[at - offset_]) return true;
      at++;
    }
  }
  return false;
}

// A fill that begins from now on has the write.
std::vector<ByteRange> StalePages::take_fills(ByteRange range, std::vector<pid_t>& readers) {
  MutexLock lock(mutex_);
  answered_.wait(lock, [&, last = last_fill_]() AHEAD_REQUIRES(mutex_) {
    return std::ranges::none_of(fills_, [&](const Fill* fill) {
      return fill->serial_ <= last && overlap(fill->range_, range);
    });
  });
  for (const auto& [reader, read] : std::exchange(readers_, {})) {
    if (overlap(read, range)) readers.push_back(reader);
  }
  std::erase_if(filled_, [&](ByteRange filled) { return !overlap(filled, range); });
  return std::exchange(filled_, {});
}

void StalePages::mend(uint64_t offset, std::string& pages) {
  const MutexLock lock(mutex_);
  for (const Guard* write : guards_) {
    const uint64_t end = std::min(offset + pages.size(), write->offset_ + write->bytes_.size());
    for (uint64_t at = std::max(offset, write->offset_); at < end; at++) {
      const size_t index = at - write->offset_;
      if (write->may_lack_[index]) pages[at - offset] = write->bytes_[index];
    }
  }
}

void add_page_operations(fuse_lowlevel_ops& operations) {
  operations.retrieve_reply = take_cached_bytes;
}

}  // namespace ahead::client::mount
