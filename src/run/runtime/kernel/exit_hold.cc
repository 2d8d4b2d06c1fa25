#include "run/runtime/kernel/exit_hold.h"

#include "run/runtime/kernel/relay.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "wire/local/exit_requests.h"

namespace ahead::run {
namespace {

long open_exit_file(pid_t supervisor) {
  Path path;
  path.assign("/proc/"), path.append(Decimal(supervisor));
  path.append("/fd/"), path.append(Decimal(kExitHoldFd));
  return sys(SYS_open, path.c_str(), O_RDONLY);
}

// If this fails the daemon has gone, and the next one brings another ticket.
void hold_by(long file, uint64_t ticket, pid_t pid) {
  char none;
  const ExitRequest hold{static_cast<uint64_t>(pid), static_cast<uint64_t>(sys(SYS_getpid))};
  if (sys(SYS_pread64, file, &none, 1, ticket | kForRequests) == 0)
    sys(SYS_pread64, file, &none, 1, hold.offset());
}

}  // namespace

void take_exit_hold() {
  Process& me = process();
  const uint64_t ticket = job().daemon.exit_ticket;
  if (const JobLock lock; !job().has_exit_holds.exchange(true)) job().wakeups.supervisor = true;
  // Any close counts as our end, so the first descriptor goes before the hold is taken.
  if (const OwnedFd file(open_own([] { return open_exit_file(program().supervisor); }));
      file.get() >= 0)
    replace_descriptor(kExitHoldFd, file.get(), false);
  hold_by(kExitHoldFd, ticket, me.pid);
  me.exit_hold.ticket = ticket;
  me.exit_hold.real_pid = program().real_pid;
  if (std::exchange(me.exit_hold.first_ticket, ticket) != ticket && me.has_relay)
    have_relay_hold_exit(ticket);
}

long require_exit_hold() {
  return std::exchange(process().exit_hold.is_wanted, true) ? 0 : need_nothing();
}

void hold_exit_of_relay(pid_t supervisor, uint64_t ticket, pid_t known_pid) {
  sys(SYS_close, kExitHoldFd);
  hold_by(open_exit_file(supervisor), ticket, known_pid);
}

long outlast_own_changes() {
  Process& me = process();
  if (me.exit_hold.ticket == 0 || program().borrows_memory) return 0;
  if (const JobLock lock; is_command_running())
    return me.exit_hold.given_up_by = program().real_pid, 0;
  const Position confirmed = job().journal.confirmed;
  // It stays for as long as the process has a checkpoint.
  const bool leaves_relay =
      std::max(me.antecedents.undated, me.antecedents.undated_write) <= confirmed &&
      me.has_own_dependencies &&
      (me.has_relay || (me.could_be_relay() && !program().shares_memory));
  return leaves_relay || me.last_change_in_life() <= confirmed
             ? 0
             : wait_until_committed("the end of a process that outlives its command");
}

}  // namespace ahead::run
