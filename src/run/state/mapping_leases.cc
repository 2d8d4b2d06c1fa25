#include "run/state/mapping_leases.h"

#include <sys/mman.h>

#include "fs/advisory_locks.h"
#include "run/state/job.h"
#include "run/state/merge.h"
#include "wire/local/cache_view.h"

namespace ahead::run {
namespace {

bool is_locked_by_others(AdvisoryLock kind, Ino ino) {
  struct flock lock = lock_for(kind, ino, F_WRLCK);
  return sys(SYS_fcntl, kIndexFd, F_OFD_GETLK, &lock) < 0 || lock.l_type != F_UNLCK;
}

// The right to write was checked when the file was opened, so a store guesses nothing.
class LeasedFile final : public View {
 public:
  explicit LeasedFile(const MappingLease& lease) REQUIRES_JOB_LOCK : inode(lease.file) {
    Inode cached;
    if (const Overlay::Node* node = job().overlay.find(inode.ino)) {
      inode = node->now;
    } else if (CacheView(reinterpret_cast<void*>(kIndexAddress)).find_inode(inode.ino, cached)) {
      inode = cached;
    }
  }

  int get(Ino, Aspect, Inode& found) override { return found = inode, 0; }
  int find(Ino, std::string_view, Ino&) override { return EINVAL; }
  int parent_of(Ino, Ino&) override { return EINVAL; }

  Inode inode;
};

// Returns the part of `page` that it has dealt with. As with the kernel, the bytes between two
// stores are written too, and those beyond the end of the file are not.
std::string_view write_changed_bytes(const MappingLease& lease, size_t start,
                                     char (&page)[kPage]) REQUIRES_JOB_LOCK {
  __builtin_memcpy(page, lease.pages + start, kPage);
  const char* const shadow = lease.shadow() + start;
  size_t first = 0, end = kPage;
  while (first < end && page[first] == shadow[first]) first++;
  while (first < end && page[end - 1] == shadow[end - 1]) end--;
  const std::string_view changed(page + first, end - first);

  LeasedFile file(lease);
  const uint64_t offset = lease.offset + start + first;
  if (changed.empty() || offset >= file.inode.size) return changed;
  const Mutation write{.verb = Verb::write,
                       .time = read_clock(CLOCK_REALTIME) + job().settings.clock_offset,
                       .ino = file.inode.ino,
                       .offset = offset,
                       .data = changed.substr(0, file.inode.size - offset)};
  // If the file has been closed to this user since, it is for the server to refuse the write.
  Plan planned;
  if (plan(file, job().settings.user, write, planned) != 0)
    planned = {.touches = {{.ino = write.ino, .role = Touch::Role::subject}}, .touch_count = 1};
  lease.holder->bytes_written += write.data.size();
  if (merge_write(*lease.holder, write, nullptr)) return changed;
  if (!job().overlay.find(write.ino)) job().overlay.adopt(file.inode);
  record_change(*lease.holder, write, planned);
  return changed;
}

}  // namespace

size_t MappingLease::next_dirty_page(size_t start) const {
  using Word [[gnu::may_alias]] = uint64_t;
  for (; has_content && start < length; start += kPage) {
    const auto* stored = reinterpret_cast<const Word*>(pages + start);
    const auto* saved = reinterpret_cast<const Word*>(shadow() + start);
    Word difference = 0;
#pragma GCC unroll 8
    for (size_t i = 0; i < kPage / sizeof(Word); i++) difference |= stored[i] ^ saved[i];
    if (difference != 0) return start;
  }
  return length;
}

void MappingLease::write_page(size_t start) {
  char page[kPage];
  const std::string_view written = write_changed_bytes(*this, start, page);
  written.copy(shadow() + start + (written.data() - page), written.size());
}

// The shadow stays as it is. A rollback may undo these writes along with the holder's end, and then
// record both again.
void MappingLease::write_last_stores() {
  char page[kPage];
  for (size_t at = next_dirty_page(0); at < length; at = next_dirty_page(at + kPage))
    write_changed_bytes(*this, at, page);
}

MappingLease* MappingLeases::acquire(Process& holder, const Inode& file, uint64_t offset,
                                     size_t length) {
  if (bytes_ + length > kMaxLeasedBytesInJob) return nullptr;
  // Both sides lock first and look afterwards, so at least one of them sees the other.
  struct flock lock = lock_for(AdvisoryLock::leased, file.ino, F_RDLCK);
  if (sys(SYS_fcntl, kIndexFd, F_OFD_SETLK, &lock) < 0) return nullptr;
  if (is_locked_by_others(AdvisoryLock::leased, file.ino) ||
      is_locked_by_others(AdvisoryLock::open_on_mount, file.ino)) {
    unlock_if_free(file.ino);
    return nullptr;
  }
  MappingLease& lease = job().heap.make<MappingLease>();
  lease.holder = &holder;
  lease.file = file;
  lease.offset = offset;
  lease.length = length;
  lease.pages = static_cast<char*>(job().bulk.allocate(2 * length));
  AHEAD_CHECK(as_word(lease.pages) % kPage == 0);
  lease.description = &Description::open(holder, holder, {});
  lease.description->role = Description::Role::mapping_lease;
  lease.description->lease = &lease;
  all_.push(lease);
  count_++;
  bytes_ += length;
  return &lease;
}

SharedCopy& MappingLeases::add_copy(Process& holder, Ino ino) {
  SharedCopy& copy = job().heap.make<SharedCopy>();
  copy.ino = ino;
  copy.description = &Description::open(holder, holder, {});
  copy.description->role = Description::Role::shared_copy;
  copy.description->copy = &copy;
  copies_.add(key_of(ino, Aspect::content), copy);
  return copy;
}

bool MappingLeases::break_copies(Ino ino, const Process& writer) {
  const auto is_held = [&](const SharedCopy& one) {
    return one.ino == ino && one.description->holders > 0;
  };
  if (!copies_.find(key_of(ino, Aspect::content), is_held)) return false;
  bool must_wait = false;
  job().processes.for_each([&](Process& other) REQUIRES_JOB_LOCK {
    for (const Hold& hold : other.holds) {
      SharedCopy* const copy = hold.description->copy;
      if (!copy || copy->ino != ino || &other == &writer) continue;
      copy->is_breaking = true;
      if (other.copies == Process::Copies::current) other.copies = Process::Copies::breaking;
      must_wait |= other.copies == Process::Copies::breaking;
    }
  });
  if (must_wait) has_breaking_copies = job().wakeups.supervisor = true;
  return must_wait;
}

void MappingLeases::end(SharedCopy& copy) {
  copies_.remove(copy);
  job().heap.destroy(copy);
}

void MappingLeases::write_last_stores_of(const Process& holder) {
  for (MappingLease& lease : all_) {
    if (lease.holder == &holder && lease.is_held()) lease.write_last_stores();
  }
}

void MappingLeases::discard_stores_of(const Process& holder) {
  for (MappingLease& lease : all_) {
    if (lease.holder == &holder) lease.has_content = false;
  }
}

bool MappingLeases::is_wanted_outside(const MappingLease& lease) const {
  return is_locked_by_others(AdvisoryLock::open_on_mount, lease.file.ino);
}

void MappingLeases::unlock_if_free(Ino ino) {
  for (const MappingLease& other : all_) {
    if (other.file.ino == ino && !other.is_revoked) return;
  }
  struct flock lock = lock_for(AdvisoryLock::leased, ino, F_UNLCK);
  sys(SYS_fcntl, kIndexFd, F_OFD_SETLK, &lock);
}

void MappingLeases::revoke(MappingLease& lease) {
  AHEAD_CHECK(lease.is_breaking && !lease.holder->speculative());
  lease.is_revoked = true;
  unlock_if_free(lease.file.ino);
  job().journal.progress.notify();
}

void MappingLeases::end(MappingLease& lease) {
  all_.remove(lease);
  count_--;
  bytes_ -= lease.length;
  unlock_if_free(lease.file.ino);
  if (lease.length >= kMiB) sys(SYS_madvise, lease.pages, 2 * lease.length, MADV_REMOVE);
  job().bulk.free(lease.pages, 2 * lease.length);
  job().heap.destroy(lease);
}

}  // namespace ahead::run
