#include "run/runtime/mm/leases.h"

#include <cstring>

#include "run/runtime/kernel/signals.h"
#include "run/runtime/mm/access.h"
#include "run/runtime/mm/mappings.h"
#include "run/runtime/vfs/content.h"
#include "run/runtime/vfs/effects.h"

namespace ahead::run {
namespace {

// What an attempt gives if the lease had better end.
constexpr long kNotWorthKeeping = -1100;
// A broken lease is slow for good, so it is given more rope than memory is.
constexpr uint32_t kMostIdleTransfersOfLease = 8 * kMostIdleTransfers;
constexpr size_t kFirstReach = 256 * kKiB;

// How much of it may have a lease. Two first parts leave the job room for their lock files.
size_t leasable_bytes(const Mapping& wanted) {
  constexpr size_t kFirstPart = kMaxLeasedBytes / 4 * 3;
  // Stores that the servers refuse end the job if they were to a lease. On the mount, fsync fails.
  const bool may_be_partial = !(wanted.protection & PROT_WRITE) && !wanted.must_stay_open;
  size_t bytes = wanted.length;
  if (bytes > kMaxLeasedBytes) bytes = may_be_partial ? kFirstPart : 0;
  return bytes <= job().settings.max_undo / 8 ? bytes : 0;
}

bool may_lease(const Mapping& wanted, const Inode& file) {
  // Breaking the lease takes a descriptor.
  rlimit files;
  return !mapping_summary().has_real_share_files && !program().unclonable &&
         !program().borrows_memory &&
         job().settings.user.may(wanted.may_write ? R_OK | W_OK : R_OK, file) &&
         sys(SYS_getrlimit, RLIMIT_NOFILE, &files) == 0 && files.rlim_cur >= kHiddenFdEnd;
}

bool has_waiters(const Region& lease) REQUIRES_JOB_LOCK {
  for (const FutexWaiter& waiter : job().regions.waiters) {
    if (waiter.region == &lease) return true;
  }
  return false;
}

// Leases may overlap, as when one process has mapped a file again after making it longer. But they
// cannot be open at once, which one process may need them to be, and they have separate futexes.
Region* find_or_add(const Mapping& mapping, const Inode& file, size_t reach) REQUIRES_JOB_LOCK {
  Region* found = nullptr;
  bool is_barred = job().overlay.is_mapped(mapping.ino);
  job().regions.for_each_lease(mapping.ino, [&](Region& one) {
    is_barred |= one.is_breaking;
    if (one.covers(mapping.offset, mapping.length) &&
        (!found || one.description->is_held_by(process())))
      found = &one;
  });
  job().regions.for_each_lease(mapping.ino, [&](Region& one) REQUIRES_JOB_LOCK {
    const bool overlaps = found ? one.overlaps(found->offset, found->length)
                                : one.overlaps(mapping.offset, mapping.length);
    is_barred |=
        &one != found && overlaps && (one.description->is_held_by(process()) || has_waiters(one));
  });
  if (is_barred) return nullptr;
  if (!found) {
    Region* const added = job().regions.add_lease(process(), file, mapping.offset, mapping.length);
    if (added) added->reach = reach, added->is_first_part = reach < mapping.length;
    return added;
  }
  if (!found->description->is_held_by(process())) found->description->join(process());
  return found;
}

// Brings in the bytes of the file that differ from the shadow, and only those: other threads may be
// storing beside them. The caller owns the lease.
long read_changes(Region& lease, const Inode& file) {
  const size_t backed = lease.backed_by(file.size);
  ValidatedVersion validated;
  const size_t kept = lease.has_content ? std::min(lease.backed, backed) : 0;
  for (size_t done = 0; done < backed;) {
    const bool had_content = done < kept;
    const std::span<char> part =
        scratch<char>(std::min((had_content ? kept : backed) - done, 256 * kKiB));
    const long got = read_share(lease.file.ino, validated, part, lease.offset + done);
    AHEAD_PASS(got);
    AHEAD_PASS(await_verdict());
    memset(part.data() + got, 0, part.size() - got);
    if (validated.version != file.content_version) return kRestart;  // another client has written
    char *const pages = lease.pages + done, *const shadow = lease.shadow() + done;
    if (!had_content) {
      memcpy(pages, part.data(), part.size());
      memcpy(shadow, part.data(), part.size());
    }
    for (size_t page = 0; had_content && page < part.size(); page += kPage) {
      if (memcmp(&part[page], shadow + page, kPage) == 0) continue;
      for (size_t i = page; i < page + kPage; i++) {
        if (part[i] != shadow[i]) pages[i] = shadow[i] = part[i];
      }
    }
    done += part.size();
  }
  const JobLock lock;
  lease.has_content = true;
  lease.backed = backed;
  lease.version = file.content_version;
  return 0;
}

// Writers wait meanwhile. After a rollback to the middle of this, the grant is gone.
long fill(Region& lease, const Inode& file) {
  const auto note_filling = [&](bool is_filling) {
    const JobLock lock;
    Grant* const mine = lease.grant_of(actor());
    if (mine) mine->is_filling = is_filling;
    program().mappings->filling = mine && is_filling ? &lease : nullptr;
    return mine != nullptr;
  };
  if (!note_filling(true)) return kRestart;  // the process has been stopped
  const long result = read_changes(lease, file);
  note_filling(false);
  return result;
}

// Whether others have been asked for the lease, or for one that overlaps it.
bool recall(Region& lease, Access least) REQUIRES_JOB_LOCK {
  bool must_wait = false;
  job().regions.for_each_lease(lease.file.ino, [&](Region& one) REQUIRES_JOB_LOCK {
    if (one.overlaps(lease.offset, lease.length)) must_wait |= one.recall(&actor(), least);
  });
  return must_wait;
}

long grant_lease(Region& lease, Access access, Inode& file, bool& is_stale) REQUIRES_JOB_LOCK {
  const Ino ino = lease.file.ino;
  if (lease.is_breaking || job().contended.has(key_of(ino, Aspect::content)))
    return kNotWorthKeeping;
  if (recall(lease, Access::own)) return need_recall();
  AHEAD_PASS(read_unguessed_locked(ino, file));
  is_stale = !lease.has_content || lease.version != file.content_version ||
             lease.backed != lease.backed_by(file.size);
  if (is_stale) access = Access::own;
  if (access == Access::own) {
    const bool has_copies = job().regions.break_copies(ino, actor());
    if (recall(lease, Access::read) || has_copies) return need_recall();
  }
  if (is_stale || !lease.grant_of(actor()))
    AHEAD_PASS(read_and_guess_locked(ino, Aspect::content, file));
  lease.grant(actor(), access);
  return 0;
}

void write_stores_of(Region& lease) {
  const Time start = lease.backed > kMiB ? read_clock() : 0;
  for (size_t at = 0; (at = lease.next_dirty_page(at)) < lease.backed; at += kPage) {
    const long result = retry_on_restart([&] {
      return await_verdict() ?: with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
        AHEAD_PASS(admit_change({.verb = Verb::write, .ino = lease.file.ino}, {}));
        const Grant* const mine = lease.grant_of(actor());
        if (mine && mine->access == Access::own) lease.write_page(actor(), at);
        return 0;
      });
    });
    if (result < 0) die("cannot save what was stored in a mapped file");
  }
  lease.was_written.store(true, std::memory_order_relaxed);
  if (start == 0) return;
  // A large mapping in a process that makes many calls is better off on the mount.
  const Time now = read_clock();
  lease.time_comparing += now - start;
  if (lease.time_comparing > kSecond + (now - lease.acquired) / 2) lease.is_breaking = true;
}

// The process has no grant of the lease.
long replace_by_file(Region& lease) {
  AHEAD_PASS(hold_real_file(lease.file.ino));
  AHEAD_PASS(wait_until_files_committed("breaking the lease of a mapped file"));
  for (Mapping& mapping : all_mappings()) {
    if (mapping.region == &lease) map_through_mount(mapping);
  }
  note_real_mapping();
  release_unmapped_files();
  return 0;
}

}  // namespace

long map_leased(Mapping& mapping, const Inode& file) {
  Mapping part = mapping;
  part.length = leasable_bytes(mapping);
  if (part.length == 0 || !may_lease(mapping, file)) return kUseMount;
  const size_t rest = mapping.length - part.length;
  Region* const lease = [&] {
    const JobLock lock;
    return find_or_add(part, file, rest > 0 ? kFirstReach : part.length);
  }();
  if (!lease) return kUseMount;
  if (rest > 0) {
    AHEAD_PASS(sys(SYS_mmap, part.end(), rest, PROT_NONE,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED, -1, 0));
  }
  const char* const pages = lease->pages + (mapping.offset - lease->offset);
  AHEAD_PASS(sys(SYS_mmap, mapping.start, part.length, PROT_NONE, MAP_SHARED | MAP_FIXED, kJobFd,
                 as_word(pages) - kJobAddress));
  mapping.state = Mapping::State::leased;
  mapping.region = lease;
  mapping.access = Access::none;
  return 0;
}

bool has_lease_on(Ino ino) {
  return mapping_summary().has_leases &&
         std::ranges::any_of(all_mappings(), [&](const Mapping& one) {
           return one.state == Mapping::State::leased && one.ino == ino;
         });
}

bool is_being_filled(const Region& lease) { return program().mappings->filling == &lease; }

uint32_t note_transfer(Region& region) {
  const JobLock lock;
  if (std::exchange(program().mappings->has_made_call, false)) return region.idle_transfers = 0;
  const bool is_first_try = thread().pauses == 0;
  return region.idle_transfers += is_first_try;
}

long gain_lease(Region& lease, Access access) {
  // Nobody else could want it, so the first store need not fault again.
  if (lease.description->holders == 1) access = Access::own;
  bool is_stale = false;
  Inode file;
  long result = note_transfer(lease) > kMostIdleTransfersOfLease
                    ? kNotWorthKeeping
                    : with_job_lock([&]() REQUIRES_JOB_LOCK {
                        return grant_lease(lease, access, file, is_stale);
                      });
  if (result == 0) result = await_verdict() ?: is_stale ? fill(lease, file) : 0;
  if (result == kRestart || result == kNotWorthKeeping) {
    // It keeps no more than its mappings show.
    const auto mapping = std::ranges::find(all_mappings(), &lease, &Mapping::region);
    if (mapping == all_mappings().end()) return kRestart;  // it has been broken meanwhile
    if (mapping->access != Access::own) give_up(lease, is_stale ? Access::none : mapping->access);
  }
  if (result < 0) return result == kRestart ? result : map_lease_for_real(lease);
  if (access == Access::read) give_up(lease, access);
  set_access(lease, access);
  return 0;
}

bool extend_reach(const Mapping& leased, const char* address) {
  Region& lease = *leased.region;
  const uint64_t at = leased.offset - lease.offset + (address - leased.start);
  const JobLock lock;
  if (at >= lease.length || at < lease.reach) return false;
  lease.reach = std::min(lease.length, std::bit_ceil(at + 1));
  return true;
}

void write_stores() {
  if (!mapping_summary().has_leases) return;
  // A stall in the middle must not give up the lease that is being compared.
  const bool was_writing = std::exchange(program().mappings->is_writing_stores, true);
  const Region* last = nullptr;
  for (Mapping& mapping : all_mappings()) {
    const bool is_owned = mapping.state == Mapping::State::leased && mapping.access == Access::own;
    if (is_owned && std::exchange(last, mapping.region) != mapping.region)
      write_stores_of(*mapping.region);
  }
  program().mappings->is_writing_stores = was_writing;
}

long follow_leased_file(Mapping& mapping, bool confirm) {
  Region& lease = *mapping.region;
  if (mapping.access == Access::none) return 0;
  Inode file;
  const long known = confirm ? read_and_guess(mapping.ino, Aspect::content, file)
                             : read_unguessed(mapping.ino, file);
  AHEAD_PASS(known == kRestart ? known : await_verdict());
  const bool is_current = [&] {
    const JobLock lock;
    return known == 0 && lease.version == file.content_version;
  }();
  if (is_current && mapping.open_bytes != backed_bytes(mapping)) set_access(lease, mapping.access);
  if (is_current) return 0;
  // The next access brings the pages up to date, if there is one.
  if (mapping.access == Access::none || close_region(lease)) return 0;
  return gain_lease(lease, Access::own);
}

long before_reading(Ino ino) {
  if (!job().regions.might_have(ino)) return 0;
  return with_job_lock([&]() REQUIRES_JOB_LOCK {
    bool must_wait = false;
    job().regions.for_each_lease(ino, [&](Region& lease) REQUIRES_JOB_LOCK {
      must_wait |= lease.recall(&actor(), Access::own);
    });
    return must_wait ? need_recall() : 0;
  });
}

long before_writing(Ino ino) {
  if (!job().regions.might_have(ino)) return 0;
  bool must_wait = job().regions.break_copies(ino, actor());
  job().regions.for_each_lease(ino, [&](Region& lease) REQUIRES_JOB_LOCK {
    must_wait |= lease.recall(&actor(), Access::read);
  });
  return must_wait ? need_recall() : 0;
}

// The writer's own mappings follow the rest as its call returns. Its other threads must not see a
// write that is undone without them.
void after_writing(const Inode& before, const Mutation* write) {
  if (!job().regions.might_have(before.ino)) return;
  job().regions.for_each_lease(before.ino, [&](Region& lease) REQUIRES_JOB_LOCK {
    write && !thread().waits_at_end ? lease.show_write(*write, before) : lease.version.reset();
  });
  job().unseen_writes++;  // one that is merged with the last leaves no record
}

long break_leases(Ino ino) {
  if (!job().regions.might_have(ino)) return 0;
  const bool has_copies = job().regions.break_copies(ino, actor());
  // A vfork child's parent sleeps, and keeps a grant only if it is pinned.
  bool is_parents = false;
  job().regions.for_each_lease(ino, [&](const Region& lease) REQUIRES_JOB_LOCK {
    is_parents |= program().borrows_memory && lease.grant_of(actor());
  });
  if (is_parents) return -EBUSY;
  return job().regions.break_leases(ino, nullptr) || has_copies ? need_recall() : 0;
}

long before_kernel_uses(const Descriptor& file, bool leaves_job) {
  if (file.kind == Descriptor::Kind::local) return expose(file.id, leaves_job);
  if (file.ino == Ino::none || !job().regions.might_have(file.ino)) return 0;
  return with_job_lock([&]() REQUIRES_JOB_LOCK { return break_leases(file.ino); });
}

long map_lease_for_real(Region& lease) {
  AHEAD_PASS(await_verdict());
  if (close_region(lease)) return replace_by_file(lease);
  return break_own_leases(), 0;
}

// The threads of a pinned process cannot be left to fault, so they are frozen.
void break_own_leases() {
  if (!mapping_summary().has_leases) return;
  block_signals();
  if (!freeze_other_threads()) die(kCannotFreeze);
  for (Mapping& mapping : all_mappings()) {
    if (mapping.state == Mapping::State::leased) give_up(*mapping.region, Access::none);
  }
  for (size_t i = 0; i < all_mappings().size(); i++) {
    const long result = retry_on_restart([&]() -> long {
      const Mapping& mapping = all_mappings()[i];
      return mapping.state == Mapping::State::leased ? replace_by_file(*mapping.region) : 0;
    });
    if (result < 0) die("the job has too many files of the share mapped");
  }
  thaw_other_threads();
}

}  // namespace ahead::run
