// Once the job's command has ended, `ahead run` no longer waits for the other processes' changes.
// Each then holds up its own end: see run/supervisor/dying_processes.h.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Whether it must take one before it next adds to the journal.
inline bool lacks_exit_hold() REQUIRES_JOB_LOCK {
  const Process* const command = job().first_process;
  if (command && command->state == Process::State::running) [[likely]]
    return false;
  const auto& hold = process().exit_hold;
  const uint64_t ticket = job().daemon.exit_ticket;
  return ticket != 0 && (hold.ticket != ticket || hold.real_pid != program().real_pid);
}
void take_exit_hold();

// For a relay, whose pid is the one that outsiders know.
void hold_exit_of_relay(pid_t supervisor, uint64_t ticket);

// Before an exit in good order. Waits for its changes, unless a relay will stay until they are
// saved.
long outlast_own_changes();

}  // namespace ahead::run
