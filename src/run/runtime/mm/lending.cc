#include "run/runtime/mm/lending.h"

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/mm/guarded.h"
#include "run/runtime/mm/shared_memory.h"
#include "run/runtime/mm/stores.h"
#include "run/runtime/vfs/content.h"
#include "run/runtime/vfs/path.h"

namespace ahead::run {
namespace {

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

}  // namespace

void drop(Borrowed& mapping) {
  if (mapping.ino == Ino::none && mapping.id == program().kept_file) close_kept_file();
  mapping = program().borrowed[--program().borrowed_count];
}

char* map_private(char* place, size_t length, int flags) {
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
  const JobLock lock;
  std::exchange(mapping.loan, nullptr)->description->release(actor(), process());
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
    if (const JobLock lock; mapping.ino != Ino::none)
      all_known &= add_mapping(mapping.ino, true) == 0;
    end_loan(mapping);
  }
  note_shared_memory(true);
  const Position end = process().last_record;
  retry_on_restart([&] { return wait_until_committed("giving back a mapped file", end); });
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

}  // namespace ahead::run
