#include "run/state/regions.h"

#include <sys/mman.h>

#include "fs/advisory_locks.h"
#include "run/state/job.h"
#include "run/state/merge.h"
#include "wire/local/cache_view.h"

namespace ahead::run {
namespace {

// A process that has just been given a region gets time to make the access that it faulted at.
constexpr Time kShortestGrant = 50 * kMicrosecond;

bool is_locked_by_others(AdvisoryLock kind, Ino ino) {
  struct flock lock = lock_for(kind, ino, F_WRLCK);
  return sys(SYS_fcntl, kIndexFd, F_OFD_GETLK, &lock) < 0 || lock.l_type != F_UNLCK;
}

// The right to write was checked when the file was opened, so a store guesses nothing.
class LeasedFile final : public View {
 public:
  explicit LeasedFile(const Region& lease) REQUIRES_JOB_LOCK : inode(lease.file) {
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

// As with the kernel, bytes beyond the end of the file are not written.
void write_to_file(Region& lease, Process& owner, uint64_t offset,
                   std::string_view bytes) REQUIRES_JOB_LOCK {
  LeasedFile file(lease);
  if (bytes.empty() || offset >= file.inode.size) return;
  const Mutation write{.verb = Verb::write,
                       .time = share_time(),
                       .ino = file.inode.ino,
                       .offset = offset,
                       .data = bytes.substr(0, file.inode.size - offset)};
  // If the file has been closed to this user since, it is for the server to refuse the write.
  Plan planned;
  if (plan(file, job().settings.user, write, planned) != 0)
    planned = {.touches = {{.ino = write.ino, .role = Touch::Role::subject}}, .touch_count = 1};
  if (!merge_write(owner, write, nullptr)) {
    if (!job().overlay.find(write.ino)) job().overlay.adopt(file.inode);
    record_change(owner, write, planned);
  }
  lease.last_write = job().journal.tail();
  // A lease that was up to date still is, unless it has these bytes in pages of its own.
  const Version version = job().overlay.find(write.ino)->now.content_version;
  job().regions.for_each_lease(write.ino, [&](Region& one) {
    const bool stays_true = one.version == file.inode.content_version &&
                            (&one == &lease || !one.overlaps(offset, bytes.size()));
    one.version = stays_true ? std::optional(version) : std::nullopt;
  });
}

}  // namespace

void remind(Process& process) {
  // It is a real-time signal, so a process that is stopped must not be left to collect them.
  if (process.real_pid && !process.reminded.exchange(true))
    send_runtime_signal(process.real_pid, kFreezeSignal);
}

void RegionStep::cancel() {
  if (what == What::store) {
    const int fd = region->description->kernel_fd;
    AHEAD_CHECK(sys(SYS_pwrite64, fd, old_bytes, length, offset) == length);
    job().bulk.free(old_bytes, length);
  }
  if (what == What::wake) job().regions.remove(*waiter);
  if (what == What::awake) waiter->state = FutexWaiter::State::woken;
}

void RegionStep::confirm() {
  if (what == What::store) job().bulk.free(old_bytes, length);
  if (what == What::awake) job().regions.remove(*waiter);
}

Grant* Region::grant_of(const Process& process) const {
  for (Grant& one : grants) {
    if (one.process == &process) return &one;
  }
  return nullptr;
}

Grant& Region::grant(Process& process, Access access) {
  Grant* mine = grant_of(process);
  if (!mine) grants.push(*(mine = &job().heap.make<Grant>()));
  AHEAD_CHECK(access != Access::own || grants.first() == grants.last());
  mine->process = &process;
  mine->access = access;
  mine->since = read_clock();
  return *mine;
}

void Region::lower(Grant& grant, Access access) {
  AHEAD_CHECK(access <= Access::read);
  Process& process = *grant.process;
  if (grant.access == Access::own && is_lease()) {
    for (size_t at = 0; (at = next_dirty_page(at)) < backed; at += kPage) write_page(process, at);
  } else if (grant.access == Access::own) {
    // Its last stores may come of anything that it has learned since its first.
    stores.supersede(add_step(process, RegionStep::What::touch));
  }
  grant.access = access;
  job().regions.changes.notify();
  if (access != Access::none) return;
  grants.remove(grant);
  job().heap.destroy(grant);
}

bool Region::recall(const Process* asker, Access least) {
  bool any = false;
  for (Grant& other : grants) {
    if (other.process == asker || other.access < least) continue;
    any = true;
    const Time now = read_clock();
    if (now - other.since < kShortestGrant) continue;
    other.wanted_since = other.wanted_since ?: now;
    other.process->has_recalls = true;
    remind(*other.process);
  }
  if (any && !job().regions.has_open_recalls.exchange(true)) job().wakeups.supervisor = true;
  return any;
}

RegionStep& Region::add_step(Process& actor, RegionStep::What what) {
  RegionStep& step = job().journal.append<RegionStep>(&actor);
  step.what = what;
  step.region = this;
  description->last_use = step.at;
  actor.note_effect(step);
  return step;
}

size_t Region::next_dirty_page(size_t start) const {
  using Word [[gnu::may_alias]] = uint64_t;
  for (; has_content && was_writable && start < backed; start += kPage) {
    const auto* stored = reinterpret_cast<const Word*>(pages + start);
    const auto* saved = reinterpret_cast<const Word*>(shadow() + start);
    Word difference = 0;
#pragma GCC unroll 8
    for (size_t i = 0; i < kPage / sizeof(Word); i++) difference |= stored[i] ^ saved[i];
    if (difference != 0) return start;
  }
  return backed;
}

// The bytes between two stores are written too, as the kernel would.
void Region::write_page(Process& owner, size_t start) {
  char page[kPage];
  __builtin_memcpy(page, pages + start, kPage);
  char* const saved = shadow() + start;
  size_t first = 0, end = kPage;
  while (first < end && page[first] == saved[first]) first++;
  while (first < end && page[end - 1] == saved[end - 1]) end--;
  const std::string_view changed(page + first, end - first);
  write_to_file(*this, owner, offset + start + first, changed);
  changed.copy(saved + first, changed.size());
}

void Region::show_write(const Mutation& write, const Inode& before) {
  if (!has_content || version != before.content_version || write.is_append() ||
      backed != backed_by(before.size))
    return version.reset();
  const Inode& now = job().overlay.find(file.ino)->now;
  const auto place_of = [&](uint64_t at) {
    return std::clamp<uint64_t>(at, offset, offset + reach) - offset;
  };
  const size_t start = place_of(write.offset), end = place_of(write.offset + write.data.size());
  const size_t old_end = place_of(before.size), new_backed = backed_by(now.size);
  for (char* const bytes : {pages, shadow()}) {
    if (new_backed > backed) __builtin_memset(bytes + backed, 0, new_backed - backed);
    if (start > old_end) __builtin_memset(bytes + old_end, 0, start - old_end);
    if (end > start) write.data.copy(bytes + start, end - start, offset + start - write.offset);
  }
  backed = new_backed;
  version = now.content_version;
}

Region* Regions::find(FileId id) const {
  return by_file_.find(id.key(), [&](const Region& one) { return one.id == id; });
}

Region& Regions::add(Process& holder, uint64_t offset, size_t length) {
  Region& region = job().heap.make<Region>();
  region.offset = offset;
  region.length = length;
  region.description = &Description::open(holder, holder, {});
  region.description->role = Description::Role::region;
  region.description->region = &region;
  all_.push(region);
  count_++;
  return region;
}

Region& Regions::add_memory(Process& holder, FileId id, uint64_t offset, size_t length) {
  Region& region = add(holder, offset, length);
  region.id = id;
  if (id != FileId{}) by_file_.add(id.key(), region);
  return region;
}

Region* Regions::add_lease(Process& holder, const Inode& file, uint64_t offset, size_t length) {
  if (leased_bytes_ + length > kMaxLeasedBytesInJob) return nullptr;
  last_locked = file.ino;
  // Both sides lock first and look afterwards, so at least one of them sees the other.
  struct flock lock = lock_for(AdvisoryLock::leased, file.ino, F_RDLCK);
  if (sys(SYS_fcntl, kIndexFd, F_OFD_SETLK, &lock) < 0) return nullptr;
  if (is_locked_by_others(AdvisoryLock::leased, file.ino) ||
      is_locked_by_others(AdvisoryLock::open_on_mount, file.ino)) {
    unlock_if_free(file.ino);
    return nullptr;
  }
  Region& lease = add(holder, offset, length);
  lease.file = file;
  lease.reach = length;
  lease.pages = static_cast<char*>(job().bulk.allocate(2 * length));
  AHEAD_CHECK(as_word(lease.pages) % kPage == 0);
  by_file_.add(key_for(file.ino), lease);
  leased_bytes_ += length;
  return &lease;
}

bool Regions::is_wanted_outside(const Region& lease) const {
  return is_locked_by_others(AdvisoryLock::open_on_mount, lease.file.ino);
}

bool Regions::break_leases(Ino ino, const Process* asker) {
  bool must_wait = false;
  for_each_lease(ino, [&](Region& lease) REQUIRES_JOB_LOCK {
    if (!lease.is_breaking.exchange(true)) restart_waiters(&lease);
    must_wait |= lease.recall(asker, Access::read);
  });
  return must_wait;
}

void Regions::unlock_if_free(Ino ino) {
  bool is_leased = false;
  for_each_lease(ino, [&](const Region&) { is_leased = true; });
  struct flock lock = lock_for(AdvisoryLock::leased, ino, F_UNLCK);
  if (!is_leased) sys(SYS_fcntl, kIndexFd, F_OFD_SETLK, &lock);
}

bool is_mappable_on_mount(Ino ino) { return is_locked_by_others(AdvisoryLock::open_on_mount, ino); }

void Regions::revoke(Region& lease) {
  AHEAD_CHECK(lease.is_breaking && lease.grants.empty());
  lease.is_revoked = true;
  unlock_if_free(lease.file.ino);
}

void Regions::end(Region& region) {
  AHEAD_CHECK(region.grants.empty());
  for (FutexWaiter& waiter : waiters) {
    if (waiter.region == &region) remove(waiter);
  }
  all_.remove(region);
  count_--;
  if (region.is_lease() || region.id != FileId{}) by_file_.remove(region);
  if (const int fd = region.description->kernel_fd; fd >= 0) sys(SYS_close, fd);
  if (region.is_lease()) {
    leased_bytes_ -= region.length;
    unlock_if_free(region.file.ino);
    if (region.length >= kMiB) sys(SYS_madvise, region.pages, 2 * region.length, MADV_REMOVE);
    job().bulk.free(region.pages, 2 * region.length);
  }
  job().heap.destroy(region);
}

void Regions::leave(Process& process) {
  if (all_.empty()) return;
  drop_waiters_of(process);
  for (const Hold& hold : process.holds) {
    Region* const region = hold.description->region;
    Grant* const grant = region ? region->grant_of(process) : nullptr;
    if (!grant) continue;
    // The kernel may have marked a robust mutex, and has woken only those in its own queue.
    if (grant->access >= Access::write) restart_waiters(region);
    if (grant->is_filling) region->has_content = false;
    region->lower(*grant, Access::none);
  }
}

void Regions::discard_grants_of(Process& process) {
  drop_waiters_of(process);
  for (Region& region : all_) {
    Grant* const grant = region.grant_of(process);
    if (!grant) continue;
    if (std::exchange(grant->access, Access::read) == Access::own) region.has_content = false;
    region.lower(*grant, Access::none);
  }
}

void Regions::note_rollback() {
  for (Region& region : all_) region.version.reset();
  restart_waiters(nullptr);
  // A checkpoint may have been taken while one of its threads waited.
  for (EventCount& wakes : wakes_) wakes.notify();
}

void Regions::remove(FutexWaiter& waiter) {
  waiters.remove(waiter);
  job().heap.destroy(waiter);
}

void Regions::drop_waiters_of(const Process& process) {
  for (FutexWaiter& waiter : waiters) {
    if (waiter.process == &process && waiter.state == FutexWaiter::State::waiting) remove(waiter);
  }
}

void Regions::restart_waiters(const Region* region) {
  for (FutexWaiter& waiter : waiters) {
    if (waiter.state != FutexWaiter::State::waiting || (region && waiter.region != region))
      continue;
    wakes_of(waiter.tid).notify();
    remove(waiter);
  }
}

bool Regions::has_copy_of(Ino ino, const Process& asker) const {
  return copies_.find(key_for(ino), [&](const SharedCopy& one) REQUIRES_JOB_LOCK {
    return one.ino == ino && one.description->holders > one.description->is_held_by(asker);
  });
}

SharedCopy& Regions::add_copy(Process& holder, Ino ino) {
  SharedCopy& copy = job().heap.make<SharedCopy>();
  copy.ino = ino;
  copy.description = &Description::open(holder, holder, {});
  copy.description->role = Description::Role::shared_copy;
  copy.description->copy = &copy;
  copies_.add(key_for(ino), copy);
  return copy;
}

bool Regions::break_copies(Ino ino, const Process& writer) {
  if (!has_copy_of(ino, writer)) return false;
  bool must_wait = false;
  job().processes.for_each([&](Process& other) REQUIRES_JOB_LOCK {
    for (const Hold& hold : other.holds) {
      SharedCopy* const copy = hold.description->copy;
      if (!copy || copy->ino != ino || &other == &writer || other.spawning) continue;
      copy->is_breaking = true;
      if (other.is_bound_to_heed) continue;
      must_wait = other.has_recalls = true;
      remind(other);
    }
  });
  if (must_wait && !has_open_recalls.exchange(true)) job().wakeups.supervisor = true;
  return must_wait;
}

void Regions::end(SharedCopy& copy) {
  copies_.remove(copy);
  job().heap.destroy(copy);
}

}  // namespace ahead::run
