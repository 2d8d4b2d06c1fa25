#include "run/runtime/mm/leases.h"

#include <cstring>

#include "run/runtime/kernel/signals.h"
#include "run/runtime/mm/mappings.h"
#include "run/runtime/vfs/content.h"
#include "run/runtime/vfs/effects.h"

namespace ahead::run {
namespace {

// What follow() gives if the lease had better end.
constexpr long kNotWorthKeeping = 1;

void for_each_leased(auto visit) {
  if (!mapping_summary().has_leases) return;
  for (Mapping& mapping : all_mappings()) {
    if (mapping.lease) visit(mapping);
  }
}

// The kernel would give SIGBUS for a page that lies wholly beyond the file.
bool fits_in(const Mapping& mapping, uint64_t size) {
  return mapping.offset + mapping.length <= whole_pages(size);
}

bool may_lease(const Mapping& wanted, const Inode& file) {
  // Through another mapping the process could see its stores, or tell of them, without a call.
  const auto is_in_the_way = [&](const Mapping& other) {
    const bool is_apart = other.offset >= wanted.offset + wanted.length ||
                          wanted.offset >= other.offset + other.length;
    return other.ino == wanted.ino && other.is_shared && !(other.lease && is_apart);
  };
  // Breaking the lease takes a descriptor.
  rlimit files;
  return !program().shares_memory && !program().unclonable && !program().borrows_memory &&
         wanted.length <= std::min(kMaxLeasedBytes, job().settings.max_undo / 8) &&
         job().settings.user.may(R_OK | W_OK, file) &&
         std::ranges::none_of(all_mappings(), is_in_the_way) &&
         sys(SYS_getrlimit, RLIMIT_NOFILE, &files) == 0 && files.rlim_cur >= kHiddenFdEnd;
}

long acquire(Mapping& mapping, const Inode& file) REQUIRES_JOB_LOCK {
  if (job().overlay.is_mapped(mapping.ino) || job().leases.might_have_copy_of(mapping.ino))
    return kUseMount;
  const MappingLease* last = nullptr;
  for (const MappingLease& other : job().leases.all()) {
    if (other.file.ino != mapping.ino) continue;
    if (other.is_breaking || (other.is_held() && other.holder != &process())) return kUseMount;
    if (other.holder != &process()) last = &other;
  }
  // The last holder's release may yet be undone.
  if (last && !last->description->released.observe(actor())) return need_checkpoint();
  mapping.lease = job().leases.acquire(process(), file, mapping.offset, mapping.length);
  return mapping.lease ? 0 : kUseMount;
}

// Brings in the bytes of the file that differ from the shadow, and only those: other threads may be
// storing beside them.
long read_changes(Mapping& mapping) {
  MappingLease& lease = *mapping.lease;
  ValidatedVersion validated;
  std::optional<Version> first_version;
  for (size_t done = 0; done < mapping.length;) {
    const std::span<char> part = scratch<char>(std::min(mapping.length - done, 256 * kKiB));
    const long got = read_share(mapping.ino, validated, part, mapping.offset + done);
    AHEAD_PASS(got);
    AHEAD_PASS(await_verdict());
    memset(part.data() + got, 0, part.size() - got);
    if (done == 0) first_version = validated.version;
    char *const pages = lease.pages + done, *const shadow = lease.shadow() + done;
    if (!lease.has_content) {
      memcpy(pages, part.data(), part.size());
      memcpy(shadow, part.data(), part.size());
    }
    for (size_t page = 0; lease.has_content && page < part.size(); page += kPage) {
      if (memcmp(&part[page], shadow + page, kPage) == 0) continue;
      for (size_t i = page; i < page + kPage; i++) {
        if (part[i] == shadow[i]) continue;
        // In this order, a SIGKILL in between has the supervisor write the new byte and not the
        // old.
        pages[i] = part[i];
        std::atomic_signal_fence(std::memory_order_seq_cst);
        shadow[i] = part[i];
      }
    }
    done += part.size();
  }
  lease.has_content = true;
  mapping.validated = validated.version == first_version ? validated : ValidatedVersion{};
  return 0;
}

long follow(Mapping& mapping, bool confirm) {
  if (job().contended.has(key_of(mapping.ino, Aspect::content))) return kNotWorthKeeping;
  Inode inode;
  AHEAD_PASS(confirm ? read_and_guess(mapping.ino, Aspect::content, inode)
                     : read_unguessed(mapping.ino, inode));
  if (mapping.validated.version == inode.content_version) return 0;
  return fits_in(mapping, inode.size) ? read_changes(mapping) : kNotWorthKeeping;
}

// The mapping shows its own write, so if it was up to date before, it still is.
long write_page(Mapping& mapping, size_t start) REQUIRES_JOB_LOCK {
  AHEAD_PASS(admit_change());
  const bool is_comparable = mapping.validated.in_overlay || !job().overlay.find(mapping.ino);
  Inode before;
  AHEAD_PASS(read_unguessed_locked(mapping.ino, before));
  mapping.lease->write_page(start);
  const Overlay::Node* node = job().overlay.find(mapping.ino);
  if (node && is_comparable && mapping.validated.version == before.content_version)
    mapping.validated = {node->now.content_version, true};
  return 0;
}

void write_stores_of(Mapping& mapping) {
  MappingLease& lease = *mapping.lease;
  const Time start = mapping.length > kMiB ? read_clock() : 0;
  for (size_t at = 0; (at = lease.next_dirty_page(at)) < lease.length; at += kPage) {
    const long result = retry_on_restart([&] {
      return await_verdict()
                 ?: with_job_lock([&]() REQUIRES_JOB_LOCK { return write_page(mapping, at); });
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

}  // namespace

long map_leased(Mapping& mapping) {
  Inode file;
  AHEAD_PASS(read_and_guess(mapping.ino, Aspect::access, file));
  if (!may_lease(mapping, file)) return kUseMount;
  expect_reminders();
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK { return acquire(mapping, file); }));
  if (await_verdict() < 0) return mapping.lease = nullptr, kRestart;
  long result = follow(mapping, true);
  if (const long verdict = await_verdict(); verdict < 0) result = verdict;
  if (result == 0) {
    result = std::min(
        0L, sys(SYS_mmap, mapping.start, mapping.length, mapping.protection, MAP_SHARED | MAP_FIXED,
                kJobFd, as_word(mapping.lease->pages) - kJobAddress));
  }
  if (result == 0) return mapping.state = Mapping::State::leased, 0;
  release_lease(mapping);
  return result < 0 ? result : kUseMount;
}

void release_lease(Mapping& mapping) {
  MappingLease& lease = *std::exchange(mapping.lease, nullptr);
  const JobLock lock;
  lease.write_last_stores();
  lease.description->release(actor(), process());
}

bool has_lease_on(Ino ino) {
  bool found = false;
  for_each_leased([&](const Mapping& mapping) { found |= mapping.ino == ino; });
  return found;
}

void write_stores() { for_each_leased(write_stores_of); }

long follow_leased_file(Mapping& mapping, bool confirm) {
  const long result = follow(mapping, confirm);
  return result == 0 || result == kRestart ? result : prepare_to_share_memory();
}

long break_leases(Ino ino, bool unless_own) {
  if (unless_own && has_lease_on(ino)) return 0;
  bool is_breaking = job().leases.break_copies(ino, actor());
  for (MappingLease& lease : job().leases.all()) {
    if (lease.file.ino != ino || lease.is_revoked) continue;
    // A vfork child's parent sleeps, and looks for the child's writes afterwards.
    if (lease.is_held() && lease.holder == &actor() && program().borrows_memory)
      return unless_own ? 0 : -EBUSY;
    if (lease.is_held()) {
      is_breaking = lease.is_breaking = true;
    } else if (lease.holder != &process() && !lease.description->released.observe(actor())) {
      return need_checkpoint();
    }
  }
  return is_breaking ? need_lease_broken() : 0;
}

long break_leases(const Descriptor& file) {
  if (file.ino == Ino::none) return 0;
  return with_job_lock([&]() REQUIRES_JOB_LOCK { return break_leases(file.ino, false); });
}

// No thread may store between the last comparison and the exchange of the pages.
void break_own_leases() {
  if (!mapping_summary().has_leases) return;
  block_signals();
  freeze_other_threads();
  write_stores();
  for_each_leased([](Mapping& mapping) {
    const long held = [&] {
      const JobLock lock;
      return hold_real_file_locked(mapping.ino);
    }();
    if (held < 0) die("the job has too many files of the share mapped");
    release_lease(mapping);
  });
  const Position end = process().last_record;
  retry_on_restart(
      [&] { return wait_until_committed("breaking the lease of a mapped file", end); });
  for (Mapping& mapping : all_mappings()) {
    if (mapping.state == Mapping::State::leased) map_through_mount(mapping);
  }
  note_real_mapping();
  thaw_other_threads();
}

bool heed_lease_breaks() {
  bool is_wanted = false;
  for_each_leased([&](const Mapping& mapping) { is_wanted |= mapping.lease->is_breaking; });
  if (is_wanted) break_own_leases();
  return replace_breaking_copies() || is_wanted;
}

size_t LeaseSnapshot::bytes_needed() {
  size_t bytes = 0;
  for_each_leased([&](const Mapping& mapping) { bytes += 2 * mapping.length; });
  return bytes;
}

// Each lease's shadow follows its pages.
LeaseSnapshot::LeaseSnapshot() {
  if (bytes_ == 0) return;
  memory_ = sys(SYS_mmap, 0, bytes_, PROT_READ | PROT_WRITE,
                MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  if (has_failed()) return;
  auto* next = reinterpret_cast<char*>(memory_);
  for_each_leased([&](const Mapping& mapping) {
    memcpy(next, mapping.lease->pages, 2 * mapping.length);
    next += 2 * mapping.length;
  });
}

LeaseSnapshot::~LeaseSnapshot() {
  if (memory_ > 0) sys(SYS_munmap, memory_, bytes_);
}

void LeaseSnapshot::restore() const {
  const auto* next = reinterpret_cast<const char*>(memory_);
  for_each_leased([&](const Mapping& mapping) {
    memcpy(mapping.lease->pages, next, 2 * mapping.length);
    next += 2 * mapping.length;
    mapping.lease->has_content = true;
  });
  process().has_shared_copies = mapping_summary().has_shared_copies;
}

}  // namespace ahead::run
