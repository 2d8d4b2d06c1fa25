#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

long sys_pipe2(int* ends, int flags);
long sys_eventfd2(unsigned count, int flags);
// `flags` are those of recv and send, of which these know MSG_DONTWAIT, MSG_NOSIGNAL, MSG_PEEK and
// the two below. For a message, read_pipe() gives its whole size, even if `bytes` is smaller.
inline constexpr int kWriteSome = 1 << 24;  // returns once anything has been written
inline constexpr int kClaim = 1 << 25;      // with MSG_PEEK: becomes the Pipe::splicer
long read_pipe(int fd, std::span<char> bytes, int flags = 0);
long write_pipe(int fd, std::span<const char> bytes, int flags = 0);
long get_pipe_size(int fd);
long set_pipe_size(int fd, unsigned size);
long unread_in_pipe(int fd);

// Which of POLLIN, POLLOUT, POLLHUP and POLLERR hold.
long pipe_events(int fd, short wanted) REQUIRES_JOB_LOCK;

// Hands the pipe to the kernel, for a call that only the kernel can make on it.
long make_pipe_real(int fd);
// As make_pipe_real(), for another process's that is to be opened through /proc.
long make_anothers_pipe_real(ino_t inode);

// Runs `attempt(pipe, end)` under the job's lock. If the pipe is to be the kernel's, it sees to
// that, and the call starts over.
long with_channel(int fd, auto attempt) {
  const long result = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Pipe* pipe = own_pipe(fd);
    if (!pipe) return kRestart;  // another thread has closed it
    if (pipe->nature != Pipe::Nature::ours) return kTurningReal;
    Description& end = *descriptor(fd).shared;
    const long answer = attempt(*pipe, end);
    // It tells of O_NONBLOCK, which another process may have set under a wrong guess.
    return answer == -EAGAIN && !end.flagged.observe(actor()) ? need_checkpoint() : answer;
  });
  if (result != kTurningReal) return result;
  return make_pipe_real(fd) ?: kRestart;
}
// The same for a call on its bytes. Only the kernel knows how a listener refuses that.
long with_pipe(int fd, auto attempt) {
  return with_channel(fd, [&](Pipe& pipe, Description& end) REQUIRES_JOB_LOCK -> long {
    return pipe.kind == Pipe::Kind::listener ? kTurningReal : attempt(pipe, end);
  });
}

}  // namespace ahead::run
