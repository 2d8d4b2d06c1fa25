// Reading an open file, and asking after its lost writes.
#include "client/fuse/inode/open_inode.h"

#include <algorithm>

#include "client/fuse/writeback/untold_losses.h"

namespace ahead::client::mount {

OpenInode::OpenInode(Share& share, WriteBudget& budget, WriteSpool& spool,
                     std::shared_ptr<KernelFile> file)
    : kernel(std::move(file)),
      share_(share),
      budget_(budget),
      ino_(kernel->ino),
      queue_(ino_, *this, *kernel, budget, spool) {
  share_.client().hold(ino_);
}

OpenInode::~OpenInode() {
  share_.client().release(ino_);
  queue_.end();
  const std::optional<Stream>& stream = queue_.stream();
  if (!stream) return;
  // Programs hold locks only if the daemon is stopping. Their notes stay, so that the next one
  // fences.
  if (!lock_owners_.empty()) {
    share_.client().close_stream(stream->id);
  } else if (kept_.is_held()) {
    share_.give_back_after(*stream, kept_.giving_back(ino_));
  } else {
    share_.give_back(*stream);
  }
}

bool OpenInode::has_stream(StreamId id) {
  const MutexLock lock(mutex_);
  return queue_.stream() && queue_.stream()->id == id;
}

void OpenInode::note_place(Place place) {
  const MutexLock lock(mutex_);
  place_ = std::move(place);
}

Place OpenInode::place() {
  const MutexLock lock(mutex_);
  return place_;
}

bool OpenInode::may_be_within(Ino moved) {
  return mount::may_be_within(share_, ino_, place(), moved);
}

// Only the server knows where an append lands.
void OpenInode::drain_appends(MutexLock& lock) {
  bool appending = false;
  queue_.for_each_unsaved([&](const Write& write) { appending |= write.append; });
  if (appending) drain(lock);
}

// Here and in read(), the unsaved writes are taken before the cached inode. One that is saved in
// between then counts twice, which is harmless, rather than not at all.
Result<Inode> OpenInode::attributes() {
  MutexLock lock(mutex_);
  drain_appends(lock);
  uint64_t end = 0;
  std::optional<Time> time;
  queue_.for_each_unsaved([&](const Write& write) {
    if (!write.append) {
      end = std::max(end, write.end());
      time = write.time;
    }
  });
  lock.unlock();

  Result<Inode> inode = share_.inode(ino_);
  AHEAD_TRY(inode);
  if (time && (inode->mode & (S_ISUID | S_ISGID))) {  // a write may cost it these bits
    drain();
    return share_.inode(ino_);
  }
  inode->size = std::max(inode->size, end);
  if (time) inode->mtime = inode->ctime = *time;
  return inode;
}

std::optional<Inode> OpenInode::rough_attributes() {
  const MutexLock lock(mutex_);
  return with_unsaved_size();
}

void OpenInode::note_size_given(uint64_t size) {
  const MutexLock lock(mutex_);
  kernel->note_size_given(size, with_unsaved_size().value_or(Inode{}).size);
}

void OpenInode::note_size_taken(uint64_t size) {
  const MutexLock lock(mutex_);
  kernel->note_size_taken(size, with_unsaved_size().value_or(Inode{}).size);
}

std::optional<Inode> OpenInode::with_unsaved_size() const {
  uint64_t end = 0, appended = 0;
  queue_.for_each_unsaved([&](const Write& write) {
    if (write.append) appended += write.data.size();
    if (!write.append) end = std::max(end, write.end());
  });
  std::optional<Inode> inode = cached_inode();
  if (inode) inode->size = std::max(inode->size, end) + appended;
  return inode;
}

std::optional<Inode> OpenInode::cached_inode() const {
  Inode inode;
  return share_.cache().find_inode(ino_, inode) ? std::optional(inode) : std::nullopt;
}

Result<size_t> OpenInode::read(uint64_t offset, std::span<char> buffer) {
  MutexLock lock(mutex_);
  drain_appends(lock);
  if (fenced_) return Error{EIO};
  const uint64_t limit = offset + buffer.size();
  uint64_t end = offset;
  std::vector<Write> pieces;
  queue_.for_each_unsaved([&](const Write& write) {
    if (write.append) return;
    const uint64_t from = std::max(offset, write.offset), to = std::min(limit, write.end());
    end = std::max(end, to);
    if (from < to)
      pieces.push_back({.offset = from, .data = write.data.substr(from - write.offset, to - from)});
  });
  lock.unlock();

  for (std::optional<Inode> successor;;) {
    const Result<Inode> inode = successor ? *successor : share_.inode(ino_);
    AHEAD_TRY(inode);
    const Result<size_t> saved = share_.client().read(*inode, offset, buffer);
    if (!saved && saved.error().code == ESTALE) {
      successor = share_.client().successor_of(*inode, offset);
      continue;
    }
    AHEAD_TRY(saved);
    lock.lock();
    const bool is_in_doubt = may_be_next_holders(inode->content_version);
    lock.unlock();
    if (is_in_doubt) AHEAD_TRY(confirm_locks());
    const size_t length = std::max(*saved, end - offset);
    std::fill(buffer.begin() + *saved, buffer.begin() + length, 0);
    for (const Write& piece : pieces) piece.data.copy(&buffer[piece.offset - offset], limit);
    return length;
  }
}

void OpenInode::note_open() {
  const MutexLock lock(mutex_);
  if (lock_owners_.empty()) fresh_at_ = Clock::now();
}

Status OpenInode::keep_fresh() {
  const Result<Inode> inode = share_.inode(ino_);
  AHEAD_TRY(inode);
  MutexLock lock(mutex_);
  if (fenced_) return Error{EIO};
  if (Clock::now() - fresh_at_ < std::chrono::seconds(kOpenFileRefreshSeconds) &&
      !may_be_next_holders(inode->content_version))
    return {};
  if (!lock_owners_.empty()) return lock.unlock(), confirm_locks();
  fresh_at_ = Clock::now();
  lock.unlock();
  StepWriter steps;
  steps.add(guess_about(*inode, Aspect::attributes));
  share_.submit(std::move(steps));  // if it fails, its verdict corrects the cache
  return {};
}

uint64_t OpenInode::losses(bool only_writes) {
  const MutexLock lock(mutex_);
  return queue_.losses().so_far(only_writes);
}

Status OpenInode::report_loss_since(uint64_t losses, HandleId handle, bool only_writes) {
  const MutexLock lock(mutex_);
  return queue_.losses().report_since(losses, handle, only_writes);
}

bool OpenInode::has_lost_writes_of(HandleId handle) {
  const MutexLock lock(mutex_);
  return queue_.losses().has_lost_writes_of(handle);
}

bool OpenInode::was_superseded(HandleId handle) {
  const MutexLock lock(mutex_);
  return queue_.losses().was_superseded(handle);
}

void OpenInode::note_lost_pages(HandleId handle, uint64_t earlier_losses, int error) {
  share_.client().note_lost_pages(ino_, error);
  const MutexLock lock(mutex_);
  queue_.losses().note_loser(handle);
  if (queue_.losses().so_far() == earlier_losses) queue_.losses().count(error);
}

std::optional<Status> OpenInode::report_loss_under(StreamId locks,
                                                   const std::function<Releaser()>& releaser) {
  if (const MutexLock lock(mutex_); !queue_.losses().has_any_under(locks)) return std::nullopt;
  const Releaser asker = releaser();
  const MutexLock lock(mutex_);
  return queue_.losses().report_under(locks, asker);
}

void OpenInode::note_told_of_loss(HandleId handle) {
  const MutexLock lock(mutex_);
  queue_.losses().remove_copies(handle);
}

}  // namespace ahead::client::mount
