#include "client/fuse/user_pages.h"

#include <algorithm>

#include "client/fuse/shared_host.h"

namespace ahead::client::mount {
namespace {

constexpr uint64_t kPagesOfEntry = 64;

// A drop first writes the dirty pages, and the kernel sends at most 256 page writes at once.
constexpr size_t kMostAwaitingDrops = 192;
std::atomic<size_t> writes_awaiting_drops = 0;

uint64_t bit_of(uint64_t page) { return uint64_t{1} << page % kPagesOfEntry; }

void for_each_other(MountState& mount, Ino ino, auto visit) {
  if (!mount.host) return;
  for (MountState* other : mount.host->users()) {
    if (other == &mount) continue;
    if (const auto file = other->handles.open_inode(ino)) visit(*other, *file);
  }
}

}  // namespace

UserPages::~UserPages() {
  if (!copies_.empty()) *copied_bytes_of_user_ -= copies_.size() * kPage;
}

bool UserPages::begin(std::atomic<size_t>& copied_bytes_of_user) {
  const std::lock_guard lock(mutex_);
  return !std::exchange(copied_bytes_of_user_, &copied_bytes_of_user);
}

void UserPages::will_have(ByteRange range) {
  const std::lock_guard lock(mutex_);
  if (!copied_bytes_of_user_) return;
  for (uint64_t page = range.from / kPage; page * kPage < range.to; page++)
    given_[page / kPagesOfEntry] |= bit_of(page);
}

UserPages::Page& UserPages::add_copy(uint64_t page) {
  const auto [copy, is_new] = copies_.try_emplace(page);
  if (is_new) *copied_bytes_of_user_ += kPage;
  return copy->second;
}

void UserPages::has(uint64_t offset, std::string_view bytes, bool copies) {
  const std::lock_guard lock(mutex_);
  if (!copied_bytes_of_user_) return;
  if (copies) is_stale_ = true;
  while (!bytes.empty()) {
    const size_t length = std::min<size_t>(bytes.size(), kPage - offset % kPage);
    if (copies || copies_.contains(offset / kPage))
      bytes.copy(&add_copy(offset / kPage)[offset % kPage], length);
    offset += length;
    bytes.remove_prefix(length);
  }
}

void UserPages::has_zeros(ByteRange range) {
  const std::lock_guard lock(mutex_);
  for (auto copy = copies_.lower_bound(range.from / kPage);
       copy != copies_.end() && copy->first * kPage < range.to; ++copy) {
    const uint64_t start = copy->first * kPage;
    std::fill(copy->second.begin() + (std::max(range.from, start) - start),
              copy->second.begin() + std::min<uint64_t>(range.to - start, kPage), 0);
  }
}

void UserPages::has_lost(ByteRange range) {
  const std::lock_guard lock(mutex_);
  for (uint64_t page = range.from / kPage; page * kPage < range.to; page++) {
    if (copies_.erase(page) > 0) *copied_bytes_of_user_ -= kPage;
  }
}

std::vector<ByteRange> UserPages::stores_in(MountState& mount, OpenInode& file, uint64_t offset,
                                            std::string_view pages) {
  // Even if they have changed nothing yet, their next change could overtake a whole page.
  bool has_other_writers = false;
  for_each_other(mount, file.ino(), [&](MountState& other, OpenInode&) {
    has_other_writers |= other.handles.is_open_for_writing(file.ino());
  });
  std::vector<ByteRange> stores;
  const auto add = [&](uint64_t from, uint64_t to) {
    if (stores.empty() || stores.back().to != from) stores.push_back({from, to});
    stores.back().to = to;
  };
  const std::lock_guard lock(mutex_);
  for (uint64_t at = offset, end = offset + pages.size(); at < end;) {
    const uint64_t next = std::min(end, at - at % kPage + kPage);
    const auto copy = copies_.find(at / kPage);
    Page given = copy == copies_.end() ? Page{} : copy->second;
    if (copy == copies_.end() && !(has_other_writers && file.read(at - at % kPage, given)))
      add(std::exchange(at, next), next);
    for (; at < next; at++) {
      if (pages[at - offset] != given[at % kPage]) add(at, at + 1);
    }
  }
  return stores;
}

void UserPages::copy(OpenInode& file, ByteRange range, size_t most_bytes_of_user) {
  const std::lock_guard lock(mutex_);
  for (const PageSet* given : {&given_, &given_before_drop_}) {
    for (auto entry = given->lower_bound(range.from / kPage / kPagesOfEntry);
         entry != given->end() && entry->first * kPagesOfEntry * kPage < range.to; ++entry) {
      for (uint64_t page = std::max(range.from / kPage, entry->first * kPagesOfEntry);
           page / kPagesOfEntry == entry->first && page * kPage < range.to; page++) {
        if (!(entry->second & bit_of(page))) continue;
        is_stale_ = true;
        if (copies_.contains(page)) continue;
        // A user who cannot read the file any more cannot save to it either.
        Page bytes{};
        if (*copied_bytes_of_user_ >= most_bytes_of_user || !file.read(page * kPage, bytes)) return;
        add_copy(page) = bytes;
      }
    }
  }
}

void UserPages::drop(MountState& user, OpenInode& file, const UserPages* changer) {
  static std::mutex starting;  // for every drops_under_way_
  {
    const std::lock_guard lock(starting);
    if (changer && changer->drops_under_way_ > 0) return;
    drops_under_way_++;
  }
  std::unique_lock lock(mutex_);
  const bool was_stale = is_stale_.exchange(false);
  for (const auto& [entry, pages] : std::exchange(given_, {})) given_before_drop_[entry] |= pages;
  lock.unlock();
  const bool is_dropped = bool(user.self_access.drop_pages(file.ino()));
  if (!is_dropped && was_stale) is_stale_ = true;
  lock.lock();
  if (const std::lock_guard ending(starting); --drops_under_way_ > 0 || !is_dropped) return;
  given_before_drop_.clear();
  *copied_bytes_of_user_ -= kPage * std::erase_if(copies_, [&](const auto& copy) {
                              const auto entry = given_.find(copy.first / kPagesOfEntry);
                              return entry == given_.end() || !(entry->second & bit_of(copy.first));
                            });
}

PageChange::PageChange(MountState& mount, OpenInode* file, Ino ino, ByteRange range, bool may_drop)
    : file_(file) {
  if (file_) file_->pages.changes_under_way_++;
  for_each_other(mount, ino, [&](MountState& other, OpenInode& theirs) {
    if (!other.handles.may_have_stores(ino)) return;
    theirs.pages.copy(theirs, range, may_drop ? SIZE_MAX : 2 * kCopiedPageBytesOfUser);
    if (may_drop && theirs.pages.is_stale_ && other.copied_page_bytes > kCopiedPageBytesOfUser) {
      if (++writes_awaiting_drops <= kMostAwaitingDrops)
        theirs.pages.drop(other, theirs, &file_->pages);
      writes_awaiting_drops--;
    }
  });
}

PageChange::~PageChange() {
  if (file_) file_->pages.changes_under_way_--;
}

bool is_changed_by_others(MountState& mount, OpenInode& file) {
  bool is_changed = false;
  for_each_other(mount, file.ino(), [&](MountState&, OpenInode& theirs) {
    is_changed |= theirs.pages.changes_under_way_ > 0;
  });
  return is_changed;
}

void show_to_other_users(MountState& mount, OpenInode& file) {
  for_each_other(mount, file.ino(), [&](MountState& other, OpenInode& theirs) {
    if (!theirs.pages.is_stale_ || !other.handles.may_have_stores(file.ino())) return;
    // One who has been shut out keeps her old pages, since she would be given no new ones.
    if (!catch_up_with_other_users(other, file.ino())) return;
    const Result<Inode> now = other.share.inode(file.ino());
    if (now && other.share.user().may(R_OK, *now)) theirs.pages.drop(other, theirs, nullptr);
  });
}

}  // namespace ahead::client::mount
