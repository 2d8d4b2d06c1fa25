#include "run/state/claimed_files.h"

#include <linux/falloc.h>

#include "run/state/job.h"

namespace ahead::run {
namespace {

bool set_lock(struct flock lock) { return sys(SYS_fcntl, kIndexFd, F_OFD_SETLK, &lock) == 0; }

// The job's own locks do not count, since all its processes share one description of the index.
bool has_another_job(ClaimLock kind, Ino ino) {
  struct flock lock = claim_lock(kind, ino, F_WRLCK);
  return sys(SYS_fcntl, kIndexFd, F_OFD_GETLK, &lock) < 0 || lock.l_type != F_UNLCK;
}

bool set_sole_locks(Ino ino, short type) {
  return set_lock(claimant_lock(ino, job().settings.stream, type)) &&
         set_lock(claim_lock(ClaimLock::sole, ino, type));
}

// Locks first and looks afterwards, as everybody else does, so at least one sees the other.
bool try_to_claim(Ino ino, Claim held, Claim wanted) REQUIRES_JOB_LOCK {
  const LeaseTable& table = lease_table();
  if (!table.grants_claims) return false;
  job().claimed.last_claimed = ino;
  const bool is_sole = wanted == Claim::sole;
  if ((held != Claim::none || set_lock(claim_lock(ClaimLock::any, ino, F_RDLCK))) &&
      (!is_sole || set_sole_locks(ino, F_RDLCK)) &&
      !(is_sole ? table.opened : table.opened_to_write).might_have(ino) &&
      !table.mapped.might_have(ino) &&
      !has_another_job(is_sole ? ClaimLock::any : ClaimLock::sole, ino) &&
      (!is_sole || !has_another_job(ClaimLock::sole, ino)))
    return true;
  if (is_sole) set_sole_locks(ino, F_UNLCK);
  if (held == Claim::none) set_lock(claim_lock(ClaimLock::any, ino, F_UNLCK));
  return false;
}

void make_hole(uint64_t offset, uint64_t length) {
  AHEAD_CHECK(
      sys(SYS_fallocate, kJobFd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length) == 0);
}

bool write_pages(uint64_t offset, std::string_view bytes) {
  return bytes.empty() ||
         sys(SYS_pwrite64, kJobFd, bytes.data(), bytes.size(), offset) == std::ssize(bytes);
}

}  // namespace

bool ClaimedFile::recall(const Process* asker, Access least) {
  bool any = false;
  for (Grant& other : region->grants) {
    if (other.process == asker || other.access < least) continue;
    any = true;
    other.wanted_since = other.wanted_since ?: read_clock();
    other.process->has_recalls = true;
    remind(*other.process);
  }
  if (any && !job().regions.has_open_recalls.exchange(true)) job().wakeups.supervisor = true;
  return any;
}

bool ClaimedFile::take(Claim wanted) {
  if (claim >= wanted) return true;
  if (!try_to_claim(ino, claim, wanted)) return false;
  return claim = wanted, true;
}

void ClaimedFile::move_to_mount() {
  if (std::exchange(is_on_mount, true)) return;
  // Mappers move only as they next touch the file, but its writes must go through the mount now.
  if ((keeps_job_on_mount = has_mappers())) job().overlay.map(ino);
  region->privacy = Region::Privacy::exposed;
  job().regions.restart_waiters(region);
  recall(nullptr, Access::read);
  job().claimed.needs_supervisor = job().wakeups.supervisor = true;
}

void ClaimedFile::let_go_down_to(Claim kept) {
  AHEAD_CHECK(region->grants.empty() && kept != Claim::shared);
  if (claim == Claim::none) return;
  set_lock(claim_lock(ClaimLock::any, ino, F_UNLCK));
  if (claim == Claim::sole && kept == Claim::sole) return;
  if (claim == Claim::sole) set_sole_locks(ino, F_UNLCK);
  claim = Claim::none;
}

void ClaimedFile::claim_again(uint64_t former_stream) {
  set_lock(claimant_lock(ino, former_stream, F_UNLCK));
  set_sole_locks(ino, F_UNLCK);
  set_lock(claim_lock(ClaimLock::any, ino, F_UNLCK));
  serial++;
  recall(nullptr, Access::read);
  const Claim held = std::exchange(claim, Claim::none);
  if (!is_on_mount && !take(held)) move_to_mount();
}

bool ClaimedFile::fill(ByteRun range, std::string_view bytes) {
  if (!write_pages(window + range.start, bytes))
    return make_hole(window + range.start, range.length()), false;
  filled.add(range);
  job().claimed.filled_bytes += range.length();
  return true;
}

void ClaimedFile::drop_pages() {
  AHEAD_CHECK(region->grants.empty() && !first_open);
  make_hole(window, kWindowBytes);
  job().claimed.filled_bytes -= filled.bytes();
  filled.clear();
  version.reset();
  serial++;
}

void ClaimedFile::follow(const Mutation& change, const Inode& inode) {
  AHEAD_CHECK(!first_open);
  serial++;
  // An append lands at the servers' end, so a load from it must guess where that is.
  if (!version || change.is_append()) recall(nullptr, Access::read);
  if (!version) return;
  // A program can store beyond the end, in the last page, and that never gets into the file.
  if (inode.size > size && size % kPage != 0) make_hole(window + size, kPage - size % kPage);
  const uint64_t start = change.is_append() ? inode.size - change.data.size() : change.offset;
  const ByteRun written{start, start + change.data.size()};
  bool is_whole = change.verb != Verb::zero && inode.size >= size;
  for (const ByteRun& run : filled.overlapping(written)) {
    const uint64_t from = std::max(run.start, written.start), to = std::min(run.end, written.end);
    is_whole &= write_pages(window + from, change.data.substr(from - start, to - from));
  }
  size = inode.size;
  version = is_whole ? std::optional(inode.content_version) : std::nullopt;
  if (!is_whole) recall(nullptr, Access::read);
}

void ClaimedFile::add_open_write(Change& first, ByteRun range, const Inode& inode) {
  AHEAD_CHECK(claim == Claim::sole && inode.size == size);
  if (!first_open) first_open = &first, job().claimed.with_open_writes_++;
  open.add(range);
  recent_bytes += range.length();
  version = version ? std::optional(inode.content_version) : std::nullopt;
  serial++;
}

// Any other change to the bytes would have had them sealed first, so all since the first are open.
void ClaimedFile::seal() {
  if (!first_open) return;
  for (Record* record = first_open; record; record = record->next) {
    const Change* const change = record->as<Change>();
    if (!change || change->mutation.ino != ino || change->mutation.verb != Verb::write) continue;
    AHEAD_CHECK(change->process == first_open->process && !change->undone);
    const Patch& patch = change->patch;
    AHEAD_CHECK(sys(SYS_pread64, kJobFd, patch.data, patch.length, window + patch.offset) ==
                static_cast<long>(patch.length));
  }
  // Its later stores may come of what it has heard since its first.
  if (WriterStamp& stamp = job().overlay.find(ino)->stamp; stamp.maker() == first_open->process)
    stamp.renew();
  if (first_open->at <= job().journal.last_boundary()) job().wakeups.supervisor = true;
  discard_open_writes();
}

void ClaimedFile::discard_open_writes() {
  if (std::exchange(first_open, nullptr)) job().claimed.with_open_writes_--;
  open.clear();
}

ClaimedFile* ClaimedFiles::find(Ino ino) const {
  if (empty()) return nullptr;
  return by_ino_.find(key(ino), [&](const ClaimedFile& one) { return one.ino == ino; });
}

// None is used again for long, though nothing should still map one that has ended.
uint64_t ClaimedFiles::next_window() {
  for (;;) {
    const uint64_t window = (1 + windows_used_++ % kWindows) * kWindowBytes;
    bool is_taken = false;
    if (windows_used_ > kWindows) {
      for (const ClaimedFile& file : all_) is_taken |= file.window == window;
    }
    if (!is_taken) return window;
  }
}

ClaimedFile* ClaimedFiles::add(Process& holder, Ino ino, Claim claim) {
  if (count_ >= kMaxClaimedFiles || (windows_used_ == 0 && sys(SYS_ftruncate, kJobFd, kWindowsEnd)))
    return nullptr;
  if (!try_to_claim(ino, Claim::none, claim)) return nullptr;
  ClaimedFile& file = job().heap.make<ClaimedFile>();
  file.ino = ino;
  file.claim = claim;
  file.window = next_window();
  file.region = &job().regions.add_memory(holder, {}, 0, 0);
  file.region->privacy = Region::Privacy::job_only;
  file.region->file = &file;
  all_.push(file);
  by_ino_.add(key(ino), file);
  count_++;
  return &file;
}

void ClaimedFiles::end(ClaimedFile& file) {
  file.let_go_down_to(Claim::none);
  file.drop_pages();
  if (file.keeps_job_on_mount) job().overlay.unmap(file.ino);
  all_.remove(file);
  by_ino_.remove(file);
  count_--;
  job().heap.destroy(file);
}

void ClaimedFiles::note_rollback() {
  for (ClaimedFile& file : all_) {
    if (job().overlay.find(file.ino)) file.version.reset();
  }
}

void ClaimedFiles::note_dead_holder(Ino claimed) {
  for (ClaimedFile& file : all_) file.version.reset();
  if (claimed == Ino::none) return;
  const ClaimedFile* const file = find(claimed);
  const Claim claim = file ? file->claim : Claim::none;
  if (claim != Claim::sole) set_sole_locks(claimed, F_UNLCK);
  if (claim == Claim::none) set_lock(claim_lock(ClaimLock::any, claimed, F_UNLCK));
}

}  // namespace ahead::run
