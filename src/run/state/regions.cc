#include "run/state/regions.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include "fs/advisory_locks.h"
#include "run/state/job.h"
#include "run/state/mount_errors.h"

namespace ahead::run {
namespace {

// A process that has just been given a region gets time to make the access that it faulted at.
constexpr Time kShortestGrant = 50 * kMicrosecond;

// The file may end within the piece, and must not grow. The rest of its last page can be stored to
// all the same, and only a mapping reaches that.
void put_back(int fd, uint64_t offset, std::string_view bytes) {
  struct stat status;
  AHEAD_CHECK(sys(SYS_fstat, fd, &status) == 0);
  const uint64_t size = status.st_size;
  if (size <= offset) return;
  const size_t within = std::min(bytes.size(), size - offset);
  AHEAD_CHECK(sys(SYS_pwrite64, fd, bytes.data(), within, offset) == static_cast<long>(within));
  const size_t used = size % kPage;
  if (within == bytes.size() || used == 0) return;
  const long page = sys(SYS_mmap, 0, kPage, PROT_WRITE, MAP_SHARED, fd, size - used);
  AHEAD_CHECK(page > 0);
  memcpy(reinterpret_cast<char*>(page) + used, bytes.data() + within,
         std::min(bytes.size() - within, kPage - used));
  sys(SYS_munmap, page, kPage);
}

}  // namespace

void remind(Process& process) {
  // It is a real-time signal, so a process that is stopped must not be left to collect them.
  if (process.real_pid && !process.reminded.exchange(true))
    send_runtime_signal(process.real_pid, kFreezeSignal);
}

void RegionStep::cancel() {
  if (what == What::store) {
    put_back(region->description->kernel_fd, offset, {old_bytes, length});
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
  if (grant.access == Access::own && file) {
    file->seal();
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

bool Regions::is_full() const { return count_ - job().claimed.count() >= kMaxRegions; }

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

bool is_mappable_on_mount(Ino ino) {
  struct flock lock = lock_for(AdvisoryLock::open_on_mount, ino, F_WRLCK);
  return sys(SYS_fcntl, kIndexFd, F_OFD_GETLK, &lock) < 0 || lock.l_type != F_UNLCK;
}

void Regions::end(Region& region) {
  AHEAD_CHECK(region.grants.empty());
  for (FutexWaiter& waiter : waiters) {
    if (waiter.region == &region) remove(waiter);
  }
  if (region.file) job().claimed.end(*region.file);
  all_.remove(region);
  count_--;
  if (region.id != FileId{}) by_file_.remove(region);
  if (const int fd = region.description->kernel_fd; fd >= 0) sys(SYS_close, fd);
  job().heap.destroy(region);
}

void Regions::leave(Process& process) {
  const uint32_t mount = process.mount_of_stores.exchange(Process::kNoMount);
  if (mount != Process::kNoMount && has_ended(mount)) {
    for (const Hold& hold : process.holds) {
      if (hold.description->mapped != Ino::none)
        job().lost_stores.add_for_ended_mount(hold.description->mapped, process.group);
    }
  }
  if (all_.empty()) return;
  drop_waiters_of(process);
  for (const Hold& hold : process.holds) {
    Region* const region = hold.description->region;
    Grant* const grant = region ? region->grant_of(process) : nullptr;
    if (!grant) continue;
    // The kernel may have marked a robust mutex, and has woken only those in its own queue.
    if (grant->access >= Access::write) restart_waiters(region);
    region->lower(*grant, Access::none);
  }
}

void Regions::discard_grants_of(Process& process) {
  drop_waiters_of(process);
  for (Region& region : all_) {
    Grant* const grant = region.grant_of(process);
    if (!grant) continue;
    if (region.file && grant->access == Access::own) region.file->discard_open_writes();
    grant->access = Access::read;  // so that its stores leave no record
    region.lower(*grant, Access::none);
  }
}

void Regions::note_rollback() {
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

}  // namespace ahead::run
