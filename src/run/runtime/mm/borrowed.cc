#include "run/runtime/mm/borrowed.h"

#include "run/runtime/mm/guarded.h"
#include "run/runtime/mm/lending.h"
#include "run/runtime/mm/shared_memory.h"
#include "run/runtime/mm/stores.h"
#include "run/runtime/vfs/facts.h"

namespace ahead::run {
namespace {

// The last holder's end may yet be undone.
long take_loan(Borrowed& mapping) REQUIRES_JOB_LOCK {
  if (job().overlay.is_mapped(mapping.ino)) return kUseMount;
  const Loan* last = nullptr;
  for (const Loan& other : job().loans.all()) {
    if (other.ino != mapping.ino) continue;
    if (other.recalled || (other.is_held() && other.holder != &process())) return kUseMount;
    if (!other.is_held() && other.holder != &process()) last = &other;
  }
  if (last && !last->description->released.observe(actor())) return need_checkpoint();
  mapping.loan = job().loans.borrow(process(), mapping.ino);
  return mapping.loan ? 0 : kUseMount;
}

// 1 if the loan had better end.
long follow_loan(Borrowed& mapping, bool under_lock) {
  if (job().contended.has(key_of(mapping.ino, Aspect::content))) return 1;
  Inode inode;
  AHEAD_PASS(under_lock ? read_and_guess(mapping.ino, Aspect::content, inode)
                        : read_unguessed(mapping.ino, inode));
  if (mapping.validated.version == inode.content_version) return 0;
  return fits_in(mapping, inode.size) ? read_changes(mapping) : 1;
}

// Whether the call tells nobody anything, and does not read a borrowed file.
bool only_looks(const SyscallArgs& call) {
  constexpr long kLooks[] = {SYS_access, SYS_getpid, SYS_rt_sigprocmask, SYS_clock_gettime};
  if (call.number == SYS_lseek) return static_cast<int>(call.arguments[2]) < SEEK_DATA;
  if (call.number != SYS_read && call.number != SYS_pread64)
    return std::ranges::count(kLooks, call.number) > 0;
  const int fd = static_cast<int>(call.arguments[0]);
  return is_file(fd) && std::ranges::none_of(mappings(), [&](const Borrowed& mapping) {
           return mapping.ino == descriptor(fd).ino && mapping.id == descriptor(fd).id;
         });
}

}  // namespace

long borrow_from_share(Ino ino, size_t length, uint64_t offset) {
  Borrowed mapping{.length = whole_pages(length), .offset = offset, .ino = ino};
  Inode inode;
  AHEAD_PASS(read_and_guess(ino, Aspect::access, inode));
  char* const place = next_place(mapping);
  // Giving it back takes a descriptor.
  rlimit files;
  if (sys(SYS_getrlimit, RLIMIT_NOFILE, &files) < 0 || files.rlim_cur < kHiddenFdEnd)
    return kUseMount;
  // Through another mapping it could see its stores, or tell of them, without a call.
  const std::span watched(program().watched, program().watched_count);
  if (std::ranges::count(watched, ino, &WatchedMapping::ino) > 0) return kUseMount;
  if (!place || !job().settings.user.may(R_OK | W_OK, inode) || program().is_guarded ||
      shares_memory())
    return kUseMount;
  prepare_for_recalls();
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK { return take_loan(mapping); }));
  AHEAD_PASS(await_verdict());
  mapping.twin = map_private(nullptr, mapping.length);
  mapping.address = map_private(place, mapping.length, MAP_FIXED_NOREPLACE);
  const long result = mapping.twin && mapping.address ? follow_loan(mapping, true) : 1;
  if (result == 0)
    return as_word((program().borrowed[program().borrowed_count++] = mapping).address);
  if (mapping.address) sys(SYS_munmap, mapping.address, mapping.length);
  const long verdict = await_verdict();
  end_loan(mapping);
  return verdict ?: result < 0 ? result : kUseMount;
}

long share_mappings() {
  if (mappings().empty()) return 0;
  AHEAD_PASS(await_verdict());
  give_back();
  for (Borrowed& mapping : mappings()) mapping.is_shared = true;
  close_kept_file();
  return 0;
}

long prepare_to_spawn() {
  if (mappings().empty()) return 0;
  AHEAD_PASS(await_verdict());
  // The child could not even open a local file.
  if (std::ranges::any_of(mappings(),
                          [](const Borrowed& one) { return one.loan && one.loan->sink; }))
    give_back();
  for (const Borrowed& mapping : mappings()) note_own_write(mapping.ino);
  return unguard();
}

long stop_borrowing() {
  AHEAD_PASS(share_mappings());
  AHEAD_PASS(unguard());
  while (!mappings().empty()) drop(mappings().back());
  return 0;
}

bool has_borrowed(Ino ino) { return std::ranges::count(mappings(), ino, &Borrowed::ino) > 0; }

bool is_on_loan(const void* address) {
  const auto found = std::ranges::find(mappings(), address, &Borrowed::address);
  return found != mappings().end() && found->loan;
}

void write_stores() {
  write_all_changes();
  if (!mappings().empty() && holds_robust_mutex()) give_back();
}

void tend_loans(const SyscallArgs& call) {
  if (!heed_recalls() && !only_looks(call)) write_stores();
}

void note_own_write(Ino ino) {
  for (Borrowed& mapping : mappings()) {
    if (mapping.ino == ino) mapping.validated = {}, program().writes_followed = 0;
  }
}

long follow_loans(bool under_lock) {
  for (Borrowed& mapping : mappings()) {
    const long result = mapping.ino == Ino::none ? 0 : follow_loan(mapping, under_lock);
    if (result == kRestart) return result;
    if (result != 0) return await_verdict() ?: (give_back(), 0);
  }
  return 0;
}

long sys_munmap(char* address, size_t length) {
  const auto whole = std::ranges::find(mappings(), address, &Borrowed::address);
  if (whole == mappings().end() || whole->length != whole_pages(length)) {
    AHEAD_PASS(stop_borrowing());
  } else {
    if (whole->loan && whole->ino == Ino::none) sys(SYS_munmap, whole->real, whole->length);
    if (whole->loan) end_loan(*whole);
    drop(*whole);
  }
  return sys(SYS_munmap, address, length);
}

void release_loans() {
  for (const Hold& hold : process().holds) {
    if (hold.description->loan) hold.description->release(actor(), process());
  }
}

}  // namespace ahead::run
