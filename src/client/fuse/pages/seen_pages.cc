#include "client/fuse/pages/seen_pages.h"

#include <xxhash.h>

#include <algorithm>

#include "base/limits.h"

namespace ahead::client::mount {
namespace {

// For 1 GiB of a file. A page that has been forgotten is refused once anybody else has written.
constexpr size_t kMostPages = 256 * 1024;
constexpr size_t kMostCopies = 4096;

uint64_t hash_of(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

std::string_view page_in(std::string_view bytes, size_t offset) {
  return bytes.substr(std::min(offset, bytes.size()), kPage);
}

}  // namespace

SeenPages::Page SeenPages::page_of(std::string_view bytes, Version version) {
  return {version, hash_of(bytes), static_cast<uint16_t>(bytes.size())};
}

void SeenPages::begin(Version version) {
  const MutexLock lock(mutex_);
  if (!others_) others_ = version;
}

void SeenPages::remember(uint64_t number, const Page& page) {
  if (pages_.size() >= kMostPages) pages_.clear();
  pages_[number] = page;
}

// Null unless it is what the page's hash stands for.
std::string* SeenPages::copy_of(uint64_t number) {
  const auto copy = copies_.find(number);
  if (copy == copies_.end()) return nullptr;
  const auto known = pages_.find(number);
  if (known != pages_.end() && known->second.length == copy->second.size() &&
      known->second.hash == hash_of(copy->second))
    return &copy->second;
  copies_.erase(copy);
  return nullptr;
}

bool SeenPages::wants_copy(uint64_t start) {
  const MutexLock lock(mutex_);
  const auto known = pages_.find(start / kPage);
  return is_locked_in_part && known != pages_.end() && known->second.length &&
         !copy_of(start / kPage);
}

void SeenPages::offer_copy(uint64_t start, std::string_view saved) {
  const MutexLock lock(mutex_);
  const auto known = pages_.find(start / kPage);
  if (known == pages_.end() || !known->second.length || copy_of(start / kPage)) return;
  if (copies_.size() >= kMostCopies) copies_.clear();
  copies_[start / kPage] = saved.substr(0, *known->second.length);
}

void SeenPages::note_filled(uint64_t offset, size_t size, std::string_view bytes, Version version,
                            uint64_t with_write) {
  const MutexLock lock(mutex_);
  for (size_t at = 0; at < size; at += kPage) {
    Page page = page_of(page_in(bytes, at), version);
    page.last_write = with_write;
    remember((offset + at) / kPage, page);
  }
}

void SeenPages::note_saved(uint64_t offset, std::string_view bytes, bool is_paged, Version version,
                           uint64_t write) {
  const MutexLock lock(mutex_);
  if (pages_.empty() && !is_locked_in_part) return;
  const uint64_t end = offset + bytes.size();
  for (uint64_t at = offset / kPage * kPage; at < end; at += kPage) {
    const auto known = pages_.find(at / kPage);
    if (known != pages_.end() && known->second.version >= version) continue;
    // A write that ends within the page has replaced all of it if the page ends there too.
    const uint64_t length = known == pages_.end() ? kPage : known->second.length.value_or(kPage);
    std::string* const copy = is_paged ? copy_of(at / kPage) : nullptr;
    if (is_paged && at >= offset && at + length <= end) {
      if (copy) *copy = page_in(bytes, at - offset);
      const bool is_whole = at + kPage <= end;
      remember(at / kPage,
               page_of(page_in(bytes, at - offset), is_whole ? version : seen_by(at / kPage)));
    } else if (copy && known->second.last_write < write) {
      const uint64_t from = std::max(at, offset), to = std::min(at + kPage, end);
      copy->resize(std::max(copy->size(), to - at));
      copy->replace(from - at, to - from, bytes.substr(from - offset, to - from));
      known->second = page_of(*copy, known->second.version);
    } else if (known != pages_.end() && known->second.last_write < write) {
      known->second.length.reset();
    }
  }
}

void SeenPages::forget_bytes(uint64_t from, uint64_t to) {
  const MutexLock lock(mutex_);
  for (auto& [number, page] : pages_) {
    if (number * kPage < to && number * kPage + page.length.value_or(0) > from) page.length.reset();
  }
}

void SeenPages::note_own_changes(size_t count, Version version) {
  const MutexLock lock(mutex_);
  if (version <= own_to_) return;
  if (own_to_ != version - count) own_from_ = version - count;
  own_to_ = version;
}

Version SeenPages::seen_by(uint64_t number) const {
  const auto known = pages_.find(number);
  const Version version = known == pages_.end() ? others_.value_or(0) : known->second.version;
  return version >= own_from_ ? std::max(version, own_to_) : version;
}

Version SeenPages::seen_by(uint64_t offset, size_t size) {
  const MutexLock lock(mutex_);
  Version least = UINT64_MAX;
  for (size_t at = 0; at < size; at += kPage)
    least = std::min(least, seen_by((offset + at) / kPage));
  return least;
}

bool SeenPages::have_seen(uint64_t offset, size_t size, std::string_view saved, Version version) {
  const MutexLock lock(mutex_);
  for (size_t at = 0; at < size; at += kPage) {
    if (seen_by((offset + at) / kPage) >= version) continue;
    const auto known = pages_.find((offset + at) / kPage);
    if (known == pages_.end() || !known->second.length) return false;
    Page& page = known->second;
    const std::string_view bytes = page_in(saved, at);
    if (bytes.size() < *page.length || hash_of(bytes.substr(0, *page.length)) != page.hash)
      return false;
    // What has been appended since lies beyond the end that the kernel knows, and so is not
    // written.
    const size_t unseen = bytes.find_first_not_of('\0', *page.length);
    if (unseen < size - at) return false;
    if (unseen == bytes.npos) page.version = version;
  }
  return true;
}

}  // namespace ahead::client::mount
