// What a pseudo-terminal of the job's own has, beside its two Pipes. See
// run/runtime/syscalls/terminals.h.
#pragma once

#include "run/state/lock.h"

namespace ahead::run {

class Pipe;

struct Terminal {
  // The input is made of these.
  struct Keystroke {
    char byte;
    enum class Role : uint8_t { plain, ends_line, ends_file } role;
  };
  // The kernel keeps 4,095 characters of input, and drops the rest of a line that is longer.
  static constexpr size_t kMostKeys = 4000;
  // No more than the kernel's terminal is sure to take, should it turn real.
  static constexpr size_t kOutputBytes = 8 * kKiB;
  // In the `state.offset` of the master. Until then a read waits, and afterwards it may give EIO.
  static constexpr uint64_t kHasHadSlave = 32;

  Pipe* input = nullptr;  // the master writes it, and its more_ends() are the slaves
  uint64_t device = 0;    // of the slave
  // The kernel's termios and winsize. These three are changed by the master's Description::edit().
  uint64_t modes[5] = {};
  uint64_t window = 0;
  uint64_t foreground = 0;  // the group, as the job knows it; 0 for that of the session's leader
  bool has_had_session = false;
  // For look_for_outsiders_at_terminals(). The kernel keeps its first modes unless one sets others.
  uint64_t first_modes[5] = {};
  std::optional<uint64_t> taken_at_last_look;  // of the input, if some was left
  Wakeups::Thread writer{};                    // that is in the middle of a long write
};

}  // namespace ahead::run
