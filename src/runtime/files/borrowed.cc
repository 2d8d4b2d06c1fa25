#include "runtime/files/borrowed.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include <semaphore.h>
#include "runtime/core/pointers.h"
#include "runtime/core/shared_memory.h"
#include "runtime/core/signals.h"
#include "runtime/files/content.h"
#include "runtime/files/facts.h"
#include "runtime/files/guarded.h"
#include "runtime/files/path.h"
#include "runtime/files/stores.h"

namespace ahead {
namespace {

constexpr int kReadWrite = PROT_READ | PROT_WRITE;
constexpr int kKeptFd = kHiddenFdEnd - 1;
constexpr Time kRestAfterRecall = 100 * kMillisecond;

size_t whole_pages(size_t length) { return (length + kPage - 1) / kPage * kPage; }

// A vfork child has none of its own.
std::span<Borrowed> mappings() {
  return {program().borrowed, program().borrows_memory ? 0 : program().borrowed_count};
}

void drop(Borrowed& mapping) {
  if (mapping.ino == Ino::none && mapping.id == program().kept_file) close_kept_file();
  mapping = program().borrowed[--program().borrowed_count];
}

char* map_private(char* place, size_t length, int flags = 0) {
  const long address =
      sys(SYS_mmap, place, length, kReadWrite, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
  return address < 0 ? nullptr : reinterpret_cast<char*>(address);
}

// Null if there is no room, or if the same bytes are mapped already and would not stay the same.
char* next_place(const Borrowed& wanted) {
  Program& mine = program();
  const auto overlaps = [&](const Borrowed& other) {
    return wanted.ino != Ino::none && other.ino == wanted.ino &&
           other.offset < wanted.offset + wanted.length &&
           wanted.offset < other.offset + other.length;
  };
  if (mine.borrows_memory || mine.borrowed_count == kMaxBorrowedMappings || wanted.length == 0 ||
      wanted.length > std::min(kMaxBorrowedBytes, job().settings.max_undo / 8) ||
      wanted.offset % kPage != 0 || std::ranges::any_of(mappings(), overlaps))
    return nullptr;
  if (wanted.length > kBorrowedPlaceBytes - mine.borrowed_bytes) mine.borrowed_bytes = 0;
  mine.borrowed_bytes += wanted.length;
  return reinterpret_cast<char*>(kBorrowedPlace + mine.borrowed_bytes - wanted.length);
}

// The kernel would give SIGBUS for a page that lies wholly beyond the file.
bool fits_in(const Borrowed& mapping, uint64_t size) {
  return mapping.offset + mapping.length <= whole_pages(size);
}

void prepare_for_recalls() {
  if (!std::exchange(program().has_borrowed, true)) catch_freezes();
  catch_endings(kAllEndings);
}

void end_loan(Borrowed& mapping) {
  if (mapping.twin) sys(SYS_munmap, mapping.twin, mapping.length);
  const Turn turn;
  std::exchange(mapping.loan, nullptr)->description->release(actor(), process());
}

// Once the loan's end has been released.
long map_for_real(const Borrowed& mapping) {
  if (mapping.ino == Ino::none) {
    AHEAD_PASS(sys(SYS_mprotect, mapping.real, mapping.length, kReadWrite));
    return sys(SYS_mremap, mapping.real, mapping.length, mapping.length,
               MREMAP_MAYMOVE | MREMAP_FIXED, mapping.address);
  }
  Path path;
  set_path_by_inode(path, mapping.ino);
  const auto open = [&] { return sys(SYS_open, path.c_str(), O_RDWR | O_CLOEXEC); };
  return with_descriptor(open, [&](long file) {
    return sys(SYS_mmap, mapping.address, mapping.length, kReadWrite, MAP_SHARED | MAP_FIXED, file,
               mapping.offset);
  });
}

// The kernel marks such a mutex when its holder dies, which must reach the file.
bool holds_robust_mutex() {
  for (Thread& one : program().threads) {
    void*& list = one.frozen.robust_list;
    if (!list) sys(SYS_get_robust_list, one.real_tid, &list, &one.frozen.robust_list_bytes);
    const auto* first = static_cast<void* const*>(list);
    if (first && readable(first) && *first != list) return true;
  }
  return false;
}

void write_all_changes() {
  for (Borrowed& mapping : mappings()) {
    if (mapping.loan) write_changes(mapping);
  }
}

// No thread may store between the last comparison and the exchange.
void give_back() {
  if (std::ranges::none_of(mappings(), &Borrowed::loan)) return;
  unguard_anyhow();
  block_signals();
  freeze_other_threads();
  write_all_changes();
  uint64_t lent = 0;
  bool all_known = true;
  for (size_t i = 0; i < mappings().size(); i++) {
    Borrowed& mapping = mappings()[i];
    if (!mapping.loan) continue;
    lent |= uint64_t{1} << i;
    if (const Turn turn; mapping.ino != Ino::none) all_known &= add_mapping(mapping.ino, true) == 0;
    end_loan(mapping);
  }
  note_shared_memory(true);
  const Position end = process().last_record;
  completely([&] { return settle("giving back a mapped file", end); });
  for (size_t i = mappings().size(); i-- > 0;) {
    Borrowed& mapping = mappings()[i];
    if (!(lent >> i & 1)) continue;
    if (!all_known || map_for_real(mapping) < 0)
      die("cannot share a mapped file with those who want it");
    mapping.rests_until = read_clock() + kRestAfterRecall;
    if (mapping.ino != Ino::none) drop(mapping);
  }
  thaw_other_threads();
}

// Part of a step. The last holder's end may yet be undone.
long take_loan(Borrowed& mapping) {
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

// Needs the other threads to be frozen.
void borrow_local_file(Borrowed& mapping) {
  const std::span all(program().descriptors, program().descriptor_end);
  const auto file = std::ranges::find(all, mapping.id, &Descriptor::id);
  const bool is_open = file != all.end() && file->kind == Descriptor::Kind::local;
  if (!is_open && program().kept_file != mapping.id) return;
  const int fd = is_open ? static_cast<int>(file - all.begin()) : kKeptFd;
  char* const spare = map_private(nullptr, 2 * mapping.length);
  if (!spare) return;
  if (const Turn turn; !job().outlets.find(mapping.id) &&
                       !(is_open && file->shared && file->shared->may_be_mapped)) {
    Outlet* outlet = job().outlets.open(fd, mapping.id, Outlet::Kind::file);
    if (outlet) mapping.loan = job().loans.borrow(process(), *outlet, fd);
    job().journal.ask_for_cut(Journal::Urgency::due);
    // Only now can nobody change it.
    if (mapping.loan)
      sys(SYS_fstat, fd, &outlet->status), outlet->saved_size = outlet->status.st_size;
  }
  mapping.twin = spare;
  mapping.real = spare + mapping.length;
  if (!mapping.loan || !fits_in(mapping, mapping.loan->outlet->saved_size)) {
    if (mapping.loan) end_loan(mapping);
    sys(SYS_munmap, spare, 2 * mapping.length);
    return;
  }
  memcpy(mapping.twin, mapping.address, mapping.length);
  if (sys(SYS_mremap, mapping.address, mapping.length, mapping.length,
          MREMAP_MAYMOVE | MREMAP_FIXED, mapping.real) < 0 ||
      !map_private(mapping.address, mapping.length, MAP_FIXED))
    die("there is no memory for a copy of a mapped file");
  sys(SYS_mprotect, mapping.real, mapping.length, PROT_NONE);
  memcpy(mapping.address, mapping.twin, mapping.length);
}

// 1 if the loan had better end.
long follow_loan(Borrowed& mapping, bool under_lock) {
  if (job().hot.has(key_of(mapping.ino, Aspect::content))) return 1;
  Inode inode;
  AHEAD_PASS(under_lock ? know(mapping.ino, Aspect::content, inode) : peek(mapping.ino, inode));
  if (mapping.vouched.version == inode.content_version) return 0;
  return fits_in(mapping, inode.size) ? read_changes(mapping) : 1;
}

// Whether the call tells nobody anything, and does not read a borrowed file.
bool only_looks(const Words& call) {
  constexpr long kLooks[] = {SYS_access, SYS_lseek, SYS_getpid, SYS_rt_sigprocmask,
                             SYS_clock_gettime};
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
  AHEAD_PASS(know(ino, Aspect::access, inode));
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
  AHEAD_PASS(step([&] { return take_loan(mapping); }));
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

long map_to_borrow_later(const Words& call, const Descriptor& file) {
  Borrowed mapping{.length = whole_pages(call.arguments[1]),
                   .offset = static_cast<uint64_t>(call.arguments[5]),
                   .id = file.id,
                   .is_semaphore = call.arguments[1] == sizeof(sem_t) && call.arguments[5] == 0,
                   .is_shared = file.shared != nullptr};
  for (Borrowed& other : mappings()) {
    if (other.ino == Ino::none && other.id == file.id) other.is_shared = mapping.is_shared = true;
  }
  if (!(mapping.address = next_place(mapping))) return kUseMount;
  AHEAD_PASS(await_verdict());
  give_back();
  AHEAD_PASS(settle_files("shared memory"));
  AHEAD_PASS(unguard());
  const long* a = call.arguments;
  if (sys(SYS_mmap, mapping.address, a[1], a[2], a[3] | MAP_FIXED_NOREPLACE, a[4], a[5]) < 0)
    return kUseMount;
  note_shared_memory(true);
  return as_word((program().borrowed[program().borrowed_count++] = mapping).address);
}

void keep_mapped_file(int fd) {
  Program& mine = program();
  const Descriptor& file = descriptor(fd);
  if (file.kind != Descriptor::Kind::local || file.shared || file.twins ||
      mine.kept_file != FileId{} || std::ranges::count(mappings(), file.id, &Borrowed::id) == 0 ||
      sys(SYS_dup3, fd, kKeptFd, 0) < 0)
    return;
  mine.kept_file = file.id;
  mine.segments[kKeptFd - kFirstSegmentFd].reset();
}

void close_kept_file() {
  // It would end the process's locks on the file.
  if (program().kept_file == FileId{} || program().took_local_locks) return;
  sys(SYS_dup3, kPlaceholderFd, kKeptFd, 0);
  program().kept_file = {};
}

void borrow_local_files() {
  const auto is_real = [](const Borrowed& mapping) { return !mapping.loan; };
  const auto real = static_cast<size_t>(std::ranges::count_if(mappings(), is_real));
  if (real == 0 || program().is_guarded || std::ranges::any_of(mappings(), &Borrowed::is_shared))
    return;
  const Time now = read_clock();
  if (std::ranges::any_of(mappings(), [&](const Borrowed& one) { return one.rests_until > now; }))
    return;
  const bool is_enough = count_writable_shared_mappings() == real;
  prepare_for_recalls();
  freeze_other_threads();
  for (Borrowed& mapping : mappings()) {
    if (is_enough && !mapping.loan && !holds_robust_mutex()) borrow_local_file(mapping);
    if (!mapping.loan) mapping.rests_until = now + kRestAfterRecall;
  }
  thaw_other_threads();
  if (std::ranges::any_of(mappings(), is_real)) give_back();
}

long recall_loans(Ino ino, bool unless_own) {
  if (unless_own && has_borrowed(ino)) return 0;
  bool recalled = false;
  for (Loan& loan : job().loans.all()) {
    if (loan.ino != ino || (loan.holder == &process() && !loan.is_held())) continue;
    // A vfork child's parent sleeps, and looks for its writes afterwards.
    if (loan.is_held() && loan.holder == &actor() && program().borrows_memory)
      return unless_own ? 0 : -EBUSY;
    if (loan.is_held()) recalled = loan.recalled = true;
    if (!loan.is_held() && !loan.description->released.observe(actor())) return need_checkpoint();
  }
  return recalled ? need_loan_back() : 0;
}

long recall_loan(Outlet& file) {
  return file.loan ? file.loan->recalled = true, need_loan_back() : 0;
}

long recall_loans(const Descriptor& file) {
  if (!job().loans.any()) return 0;
  return step([&] {
    if (file.ino != Ino::none) return recall_loans(file.ino, false);
    Outlet* outlet = job().outlets.find(file.id);
    return outlet ? recall_loan(*outlet) : 0;
  });
}

bool heed_recalls() {
  const auto is_recalled = [](const Borrowed& one) { return one.loan && one.loan->recalled; };
  return std::ranges::any_of(mappings(), is_recalled) && (give_back(), true);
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
                          [](const Borrowed& one) { return one.loan && one.loan->outlet; }))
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

void await_stores() {
  constexpr timespec kMoment = to_span(kMillisecond);
  for (int tries = 0; tries < 200 && job().loans.any(); tries++) {
    bool all_written = true;
    {
      const Turn turn;
      for (Loan& loan : job().loans.all()) {
        Process& holder = *loan.holder;
        if (!loan.is_held() || &holder == &actor() || !holder.real_pid) continue;
        if (tries == 0) loan.tended = false;
        if (loan.tended || holder.asleep) continue;
        all_written = false;
        if (!holder.reminded.exchange(true)) sys(SYS_kill, holder.real_pid, kFreezeSignal);
      }
    }
    if (all_written) return;
    sys(SYS_nanosleep, &kMoment, 0);
  }
}

void tend_loans(const Words& call) {
  if (!heed_recalls() && !only_looks(call)) write_stores();
}

void note_own_write(Ino ino) {
  for (Borrowed& mapping : mappings()) {
    if (mapping.ino == ino) mapping.vouched = {}, program().writes_followed = 0;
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

}  // namespace ahead
