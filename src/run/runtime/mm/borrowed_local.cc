#include <semaphore.h>

#include <cstring>

#include "run/runtime/mm/guarded.h"
#include "run/runtime/mm/lending.h"
#include "run/runtime/mm/shared_memory.h"

namespace ahead::run {
namespace {

constexpr int kKeptFd = kHiddenFdEnd - 1;

// Needs the other threads to be frozen.
void borrow_local_file(Borrowed& mapping) {
  const std::span all(program().descriptors, program().descriptor_end);
  const auto file = std::ranges::find(all, mapping.id, &Descriptor::id);
  const bool is_open = file != all.end() && file->kind == Descriptor::Kind::local;
  if (!is_open && program().kept_file != mapping.id) return;
  const int fd = is_open ? static_cast<int>(file - all.begin()) : kKeptFd;
  char* const spare = map_private(nullptr, 2 * mapping.length);
  if (!spare) return;
  if (const JobLock lock;
      !job().sinks.find(mapping.id) && !(is_open && file->shared && file->shared->may_be_mapped)) {
    Sink* sink = job().sinks.open(fd, mapping.id, Sink::Kind::file);
    if (sink) mapping.loan = job().loans.borrow(process(), *sink, fd);
    job().journal.ask_to_close_batch(Journal::Urgency::due);
    // Only now can nobody change it.
    if (mapping.loan) sys(SYS_fstat, fd, &sink->status), sink->saved_size = sink->status.st_size;
  }
  mapping.twin = spare;
  mapping.real = spare + mapping.length;
  if (!mapping.loan || !fits_in(mapping, mapping.loan->sink->saved_size)) {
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

}  // namespace

long map_to_borrow_later(const SyscallArgs& call, const Descriptor& file) {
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
  AHEAD_PASS(wait_until_files_committed("shared memory"));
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
  if (file.kind != Descriptor::Kind::local || file.shared || file.dup_group ||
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

}  // namespace ahead::run
