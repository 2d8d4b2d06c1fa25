// Once the job's command has ended, `ahead run` no longer waits for the other processes' changes.
// Each then holds up its own end, as does one whose changes have no date: see
// run/supervisor/dying_processes.h.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

inline bool is_command_running() REQUIRES_JOB_LOCK {
  const Process* const command = job().first_process;
  return command && command->state == Process::State::running;
}

// Whether it must take one before it next adds to the journal.
inline bool lacks_exit_hold() REQUIRES_JOB_LOCK {
  if (is_command_running() && !process().exit_hold.is_wanted) [[likely]]
    return false;
  const auto& hold = process().exit_hold;
  const uint64_t ticket = job().daemon.exit_ticket;
  return ticket != 0 && (hold.ticket != ticket || hold.real_pid != program().real_pid);
}
void take_exit_hold();
// In an attempt that is about to overwrite something on the share without a date.
long require_exit_hold() REQUIRES_JOB_LOCK;

// For a relay, whose pid outsiders may know. The job knows its process by `known_pid`.
void hold_exit_of_relay(pid_t supervisor, uint64_t ticket, pid_t known_pid);

// Before an exit in good order. Waits for its changes, unless a relay will stay until they are
// saved.
long outlast_own_changes();

}  // namespace ahead::run
