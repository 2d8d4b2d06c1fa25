#include "run/runtime/mm/claimed_mutexes.h"

#include <linux/futex.h>

#include "run/runtime/kernel/pointers.h"

namespace ahead::run {
namespace {

// Null if the thread holds no robust mutex, and is not about to.
const void* read_list(Thread& holder, robust_list_head& head) {
  void*& list = holder.frozen.robust_list;
  if (!list) sys(SYS_get_robust_list, holder.real_tid, &list, &holder.frozen.robust_list_bytes);
  if (!list || take_bytes(&head, list, sizeof head) < 0) return nullptr;
  return head.list.next != list || head.list_op_pending ? list : nullptr;
}

// The lowest bit of a link says whether its mutex inherits priority.
char* entry_of(const robust_list* link) { return reinterpret_cast<char*>(as_word(link) & ~1L); }

uint64_t offset_in_file(const Mapping& mapping, const char* address) {
  return mapping.offset + (address - mapping.start);
}

bool note(const Mapping& mapping, const char* word, pid_t holder) REQUIRES_JOB_LOCK {
  const ClaimedMutex mutex{mapping.ino, offset_in_file(mapping, word), holder};
  for (ClaimedMutex& slot : actor().claimed_mutexes) {
    if (slot.ino == Ino::none || slot == mutex) return slot = mutex, true;
  }
  return false;
}

// A new mutex goes to the front. So those beyond a file that is closed were noted with that file.
bool note_mutexes_of(Thread& holder) REQUIRES_JOB_LOCK {
  robust_list_head head;
  const void* const list = read_list(holder, head);
  if (!list) return true;
  char* const pending = entry_of(head.list_op_pending);
  if (const Mapping* mapping = claimed_at(pending);
      mapping && !note(*mapping, pending + head.futex_offset, holder.tid))
    return false;
  bool is_beyond_claimed = false;
  robust_list link = head.list;
  for (int left = ROBUST_LIST_LIMIT; left > 0 && entry_of(link.next) != list; left--) {
    char* const entry = entry_of(link.next);
    const Mapping* const mapping = claimed_at(entry);
    if (!mapping) {
      if (is_beyond_claimed) return false;
      if (take_bytes(&link, entry, sizeof link) < 0) break;
      continue;
    }
    is_beyond_claimed = true;
    if (!note(*mapping, entry + head.futex_offset, holder.tid)) return false;
    const ClaimedFile& file = *mapping->region->file;
    const uint64_t offset = offset_in_file(*mapping, entry);
    if (!file.region->grant_of(actor()) || !file.filled.around(offset).is_run) break;
    sys(SYS_pread64, kJobFd, &link, sizeof link, file.window + offset);
  }
  return true;
}

}  // namespace

bool note_claimed_mutexes() {
  bool are_all_noted = true;
  for (Thread& one : program().threads) are_all_noted &= note_mutexes_of(one);
  return are_all_noted;
}

bool holds_claimed_mutex(Thread& holder) {
  robust_list_head head;
  const void* const list = read_list(holder, head);
  if (!list) return false;
  if (claimed_at(entry_of(head.list_op_pending))) return true;
  robust_list link = head.list;
  for (int left = ROBUST_LIST_LIMIT; left > 0 && entry_of(link.next) != list; left--) {
    if (claimed_at(entry_of(link.next))) return true;
    if (take_bytes(&link, entry_of(link.next), sizeof link) < 0) break;
  }
  return false;
}

}  // namespace ahead::run
