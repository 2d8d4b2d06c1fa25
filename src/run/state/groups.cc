// Process groups: see family.h. The kernel delivers signals to them, so each is a real one too.
#include <sys/ioctl.h>
#include <sys/wait.h>

#include "run/state/family.h"
#include "run/state/job.h"

namespace ahead::run {

void GroupIds::add(pid_t known, pid_t real) {
  constexpr uint32_t kKeptBesides = 256;
  if (count_ >= 2 * (count_in_use_ + kKeptBesides)) drop_unused(kKeptBesides);
  Pair& pair = job().heap.make<Pair>();
  pair.known = known;
  pair.real = real;
  pairs_.push(pair);
  count_++;
}

void GroupIds::drop_unused(uint32_t newest_kept) {
  for (Pair& pair : pairs_) pair.is_in_use = false;
  job().processes.for_each([&](const Process& one) {
    for (Pair& pair : pairs_)
      pair.is_in_use |=
          pair.known == one.group || pair.known == one.session || pair.known == one.former_group;
  });
  uint32_t newer = count_;
  count_in_use_ = 0;
  for (Pair& pair : pairs_) {
    count_in_use_ += pair.is_in_use;
    if (--newer < newest_kept || pair.is_in_use) continue;
    pairs_.remove(pair);
    job().heap.destroy(pair);
    count_--;
  }
}

pid_t GroupIds::real(pid_t known) const {
  pid_t found = known;
  for (const Pair& pair : pairs_) found = pair.known == known ? pair.real : found;
  return found;
}

pid_t GroupIds::known(pid_t real) const {
  pid_t found = real;
  for (const Pair& pair : pairs_) found = pair.real == real ? pair.known : found;
  return found;
}

bool GroupIds::is_made_by_job(pid_t known) const {
  for (const Pair& pair : pairs_) {
    if (pair.known == known) return true;
  }
  return false;
}

void Processes::note_group(Process& process) {
  const auto real = static_cast<pid_t>(sys(SYS_getpgid, process.real_pid));
  const bool is_listed = groups.is_made_by_job(process.pid) && groups.real(process.pid) == real &&
                         groups.known(real) == process.pid;
  if (real == process.real_pid && !is_listed) groups.add(process.pid, real);
  process.group = groups.known(real);
  process.is_in_own_group = groups.is_made_by_job(process.group);
}

long Processes::move_to_group(Process& process, pid_t group) {
  if (process.session == process.pid) return -EPERM;
  if (process.group == group) return 0;
  bool has_members = has_newborn_in(group);
  for_each([&](const Process& one) {
    has_members |=
        one.group == group && one.session == process.session && one.state != Process::State::reaped;
  });
  // A leader that has gone back to before it made its group finds the others still in it.
  const pid_t real = group == process.pid && !has_members ? 0 : groups.real(group);
  long result = sys(SYS_setpgid, process.real_pid, real);
  if (result == 0) note_group(process);
  return result;
}

}  // namespace ahead::run
