// A shared mapping must show the job's later writes, but nearly all that are read-only never meet
// one. So a file of the share is mapped as a copy and a local one as it is, and both are watched.
// A process can hear of a write only as a call returns or a signal comes. If by then the job has
// changed the file, the copy gives way to a mapping through the mount, or the held writes leave.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Where to put a copy that will be watched, or null if there is no room. These addresses are never
// used twice, since munmap is not trapped.
char* place_to_watch(size_t length);
bool is_unmapped(const char* address, size_t length);
void watch(const WatchedMapping& mapping);

// Rises with every write that the job makes.
inline uint64_t count_of_writes() {
  return job().journal.last_change + job().journal.last_local + job().calls_on_mount;
}
inline bool has_writes_to_follow() {
  return program().watched_count + program().borrowed_count > 0 &&
         program().writes_followed != count_of_writes();
}
void check_watched();
inline void follow_writes() {
  if (has_writes_to_follow()) check_watched();
}
// Under a lock, a copy must show other clients' writes too.
long refresh_watched(Ino ino);
// Before mremap.
long stop_watching(const char* address);

}  // namespace ahead::run
