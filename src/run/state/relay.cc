#include "run/state/relay.h"

#include "run/state/job.h"

namespace ahead::run {
namespace {

// Each of a process's relays must answer before it sees any input: see await_relayed_signals().
constexpr uint32_t kMostRelaysOfProcess = 1024;

}  // namespace

Relay& Relays::add(Process& process, pid_t pid, const LastSettings& settings) {
  AHEAD_CHECK(pid > 0 && !find(pid));
  Relay& relay = job().heap.make<Relay>();
  relay.pid = pid;
  relay.process = &process;
  relay.settings = settings;
  by_pid_.add(pid, relay);
  process.relays.push(relay);
  process.relay_count++;
  process.has_relay |= pid == process.pid;
  later_count_ += pid != process.pid;
  return relay;
}

void Relays::remove(Relay& relay) {
  Process& process = *relay.process;
  if (relay.pid == process.pid) process.has_relay = false;
  later_count_ -= relay.pid != process.pid;
  if (relay.owed_marker) process.answers.arrived.notify();
  process.relay_count--;
  process.relays.remove(relay);
  by_pid_.remove(relay);
  job().heap.destroy(relay);
}

bool Relays::end_session_keeper(Process& process) {
  if (!std::exchange(process.has_session_keeper, false) || !process.has_relay) return false;
  remove(*find(process.pid));
  sys(SYS_kill, process.pid, SIGKILL);
  return true;
}

// Half of the cap stays for checkpoints, or a process that awaits room for one would never get it.
bool Relays::has_room_for(const Process& process) const {
  const uint64_t cap = job().settings.max_checkpoints;
  return process.real_pid == process.pid ||
         (process.relay_count < kMostRelaysOfProcess && (cap == 0 || later_count_ < cap / 2));
}

// They answer in about the order in which they were asked.
bool is_marker_owed(const Process& process) {
  for (const Relay* relay = process.relays.last(); relay; relay = relay->link.previous) {
    if (relay->owed_marker) return true;
  }
  return false;
}

}  // namespace ahead::run
