// Which signals a rollback takes back, and which it must deliver again. See also
// run/runtime/kernel/signal_log.h.
#pragma once

#include <csignal>
#include <cstdint>

#include "base/limits.h"
#include "run/state/containers.h"
#include "run/state/sys.h"

namespace ahead::run {

constexpr uint64_t bit_of(int signal) { return uint64_t{1} << (signal - 1); }

inline constexpr int kFirstRealTimeSignal = 32;  // those below do not queue
inline constexpr uint64_t kMemoryFaults = bit_of(SIGSEGV) | bit_of(SIGBUS);
inline constexpr uint64_t kFaults =
    kMemoryFaults | bit_of(SIGFPE) | bit_of(SIGILL) | bit_of(SIGTRAP);
inline constexpr uint64_t kTimerSignals = bit_of(SIGALRM) | bit_of(SIGVTALRM) | bit_of(SIGPROF);

// What a user or a batch system sends to get rid of a command, or to get the prompt back.
inline constexpr uint64_t kInterrupts =
    bit_of(SIGHUP) | bit_of(SIGINT) | bit_of(SIGQUIT) | bit_of(SIGTERM) | bit_of(SIGTSTP);

inline constexpr uint64_t kKeySignals = bit_of(SIGINT) | bit_of(SIGQUIT) | bit_of(SIGTSTP);

// A child that was being forked as the key was pressed gets the signal with no origin at all.
inline bool is_from_key(const siginfo_t& info) {
  const bool has_no_origin = info.si_code == SI_USER && info.si_pid == 0;
  return bit_of(info.si_signo) & kKeySignals && (info.si_code == SI_KERNEL || has_no_origin);
}

// Marks the SIGCHLD that stands for the kernel's: see Process::last_exit. No program gets this
// code.
inline constexpr int kChildNewsCode = SI_DETHREAD;
// The status of news that is no child's: a process of the job has sent SIGCHLD itself.
inline constexpr int kSentByProgram = -1;
inline void send_child_signal(pid_t real_pid) {
  const siginfo_t info{.si_signo = SIGCHLD, .si_code = kChildNewsCode};
  sys(SYS_rt_sigqueueinfo, real_pid, SIGCHLD, &info);
}

inline bool names_sender(const siginfo_t& info) {
  return info.si_code <= 0 && info.si_code != SI_TIMER;
}

// A logged signal carries a serial number in si_errno. Its top bits tell it from any error number
// that a sender may have put there, and its lowest are its slot in the log.
inline constexpr uint32_t kSerialMark = 0x8000'0000, kSerialBits = 0x3fff'ffff;
constexpr bool is_serial(int number) { return (number & ~kSerialBits) == kSerialMark; }
constexpr size_t slot_of(int serial) { return static_cast<unsigned>(serial) % kSignalLogSize; }
constexpr uint64_t slot_bit(size_t slot) { return uint64_t{1} << slot; }
static_assert(kSignalLogSize <= 64 && kSignalLogSize > kSignalsAhead);
// What its slot has instead while that is being filled.
constexpr int unfinished(int serial) { return static_cast<int>(serial | ~kSerialBits); }

// What a process brings on itself it does again after a rollback, if it should, and its timers are
// set back and ring again.
inline bool from_outside(const siginfo_t& info, pid_t real_pid) {
  const uint64_t bit = bit_of(info.si_signo);
  if (info.si_signo == SIGCHLD || (bit & kFaults && info.si_code > 0)) return false;
  if (info.si_code == SI_TIMER) return false;
  if (bit & (kTimerSignals | bit_of(SIGXCPU)) && info.si_code == SI_KERNEL) return false;
  return is_serial(info.si_errno) || info.si_code > 0 || info.si_pid != real_pid;
}

inline bool is_unlogged(const siginfo_t& info, pid_t real_pid) {
  return !is_serial(info.si_errno) && from_outside(info, real_pid);
}

// Signals 63 and 64 that a thread has taken while it could not act on them. A rollback reads them
// from its memory, since the log may have had no room for them.
struct PutOffSignals {
  siginfo_t* first;  // null until there is one
  size_t count;
};

// One from outside that the kernel has handed over.
struct LoggedSignal {
  siginfo_t describe() const {
    siginfo_t info{.si_signo = signal, .si_errno = serial, .si_code = code};
    info.si_pid = sender;
    info.si_uid = user;
    info.si_ptr = value;
    return info;
  }

  int serial = 0;        // 0 while the slot is free
  uint32_t arrival = 0;  // counts the process's logged signals
  int error = 0;         // the sender's si_errno
  uint8_t signal = 0;
  // How the program met it. A rollback may go back to before it was ready to.
  enum class Met : uint8_t { by_default, by_handler, by_waiting } met{};
  bool was_relayed_too = false;  // see pass_on_relayed()
  int16_t code = 0;
  pid_t sender = 0;
  uid_t user = 0;
  void* value = nullptr;
};

// One that the kernel still had when the process was rolled back.
struct QueuedSignal {
  Link<QueuedSignal> link;
  siginfo_t info;
};

}  // namespace ahead::run
