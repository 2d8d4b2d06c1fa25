#include "run/runtime/mm/mapped_locks.h"

#include "run/runtime/mm/watched.h"

namespace ahead::run {

void note_mapped_lock(char* address, size_t length, Description& owner) {
  Program& mine = program();
  if (mine.mapped_lock_count < kMaxMappedLocks)
    mine.mapped_locks[mine.mapped_lock_count++] = {address, length, &owner};
}

void end_unmapped_locks() {
  Program& mine = program();
  for (size_t i = mine.mapped_lock_count; i-- > 0;) {
    const MappedLock lock = mine.mapped_locks[i];
    if (!is_unmapped(lock.address, lock.length)) continue;
    mine.mapped_locks[i] = mine.mapped_locks[--mine.mapped_lock_count];
    if (const JobLock job_lock; !is_held(*lock.owner)) lock.owner->release(actor(), process());
  }
}

void release_mapped_locks() {
  for (const Hold& hold : process().holds) {
    Description& owner = *hold.description;
    if (owner.role == Description::Role::descriptor && owner.locked != Ino::none && !is_held(owner))
      owner.release(actor(), process());
  }
}

}  // namespace ahead::run
