// The supervisor's side of the job's shared memory.
#pragma once

#include <string>
#include <vector>

#include "base/fd.h"
#include "run/state/job.h"
#include "wire/local/cache_view.h"

namespace ahead::run {

// Makes and maps it, as job(). Returns its descriptor.
Result<Fd> create_job_memory();

inline namespace in_supervisor {

// Holds the job's lock.
class HOLDS_JOB_LOCK JobLock {
 public:
  JobLock() ACQUIRES_JOB_LOCK;
  JobLock(const JobLock&) = delete;
  ~JobLock() RELEASES_JOB_LOCK { unlock_job(); }
};

}  // namespace in_supervisor

// False if that real process does not have it.
bool take_job_lock_from(pid_t dead);

// Returns once a child has died, and leaves it to be reaped. Gives the signal that ended it, or 0.
int await_death(pid_t child);
bool is_dead(pid_t child);

// A staging folder is named after the job's temporary folder.
inline constexpr char kStagingSuffix[] = ".staging";
// With whatever waits in it. That is all empty folders and links.
void remove_staging_folder(const std::string& path);

// Removes the job's staging folders, and exits. With 0, it first reaps its children. With 128
// plus a signal's number, it dies of SIGKILL instead.
[[noreturn]] void end_supervisor(int status);
// Ends the job at once. Every process dies, with the children of its plain programs, and held
// output is dropped.
[[noreturn]] void abandon_job(const std::string& why, int status = 125);
// Tells the user something, ahead of any held output.
void tell_user(const std::string& line);

// Calls `visit` with each record after the boundary `after`, up to and including `last`, that
// stands.
void for_each_record(Record& after, const Record& last, auto visit) NO_LOCK_ANALYSIS {
  for (Record* record = &after; record != &last;) {
    record = record->next;
    if (!record->undone) visit(*record);
  }
}

// As the kernel knows them.
std::vector<pid_t> children_of(pid_t parent);

}  // namespace ahead::run
