// The runtime needs two signals that queue, and takes the last two real-time ones. A program may
// use those as well, so each is looked at as it comes, and passed on unless the runtime has sent
// it.
//
// They are never blocked in the kernel while the program runs. A thread only notes that it blocks
// one, and the Program then holds those that come.
#pragma once

#include <optional>

#include "run/runtime/kernel/program.h"

namespace ahead::run {

// False if it is not one of the two, or this thread takes it now.
bool hold_if_blocked(const siginfo_t& info, const Frame& frame);
// Those in the set that are held come again.
void release_held_signals(uint64_t set);
std::optional<siginfo_t> take_held_signal(uint64_t set);
uint64_t held_signals();
// Program::held_signals, which is mapped when it is first wanted.
siginfo_t* room_for_held_signals();

// Those that came while the thread waited for the Program's lock.
void queue_put_off_signals();
// Those that it blocks, and that came while it slept in a call. It has the lock again.
void hold_put_off_signals();
// In a checkpoint of the real process `before` that has been resumed, and has no threads yet.
void resume_shared_signals(pid_t before);

// execve ends the other threads, with the signals that they have taken from the kernel and not yet
// dealt with. From keep() on they are frozen, and the Program holds copies of those that all of
// them block. One that is to end the process does so now. The caller must not wait meanwhile.
class SignalsOfOtherThreads {
 public:
  SignalsOfOtherThreads() = default;
  SignalsOfOtherThreads(const SignalsOfOtherThreads&) = delete;
  ~SignalsOfOtherThreads();

  long keep();

 private:
  size_t copies_ = 0;
};

}  // namespace ahead::run
