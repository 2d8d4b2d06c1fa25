#include "run/runtime/syscalls/pipes.h"

#include <linux/futex.h>
#include <poll.h>

#include <csignal>

#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <numeric>
#include "run/runtime/checkpoint/checkpoint.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/vfs/held.h"
#include "run/runtime/vfs/path.h"

namespace ahead::run {
namespace {

constexpr int kReadable = POLLIN | POLLRDNORM, kWritable = POLLOUT | POLLWRNORM;
constexpr long kTurningReal = -1010, kWriterIsBusy = -1011, kNotOurTurn = -1012;

// Seeing a write costs its writer a new checkpoint at its next guess. One that guesses and writes
// by turns, as `cat *` does, would spend its time forking; so its reader hangs back until it rests,
// and then sees many writes at once.
constexpr timespec kHangBack = to_span(20 * kMillisecond);
// For a writer with threads, whose checkpoints are dearer, while it shows signs of work.
constexpr int kMostHangBacks = 6;
// Nobody wakes a reader when the first in line lets its turn go by.
constexpr timespec kLookAtLineAgain = to_span(200 * kMicrosecond);

Process* busy_writer(const Pipe& pipe) {
  const WriterStamp* write = pipe.next_write();
  Process* writer = write ? write->maker() : nullptr;
  const bool busy = writer && writer != &actor() && writer->state == Process::State::running &&
                    !writer->asleep && writer->checkpoints_taken > 1 && writer->may_guess() &&
                    writer->guessing && write->at() > writer->checkpoint->at;
  return busy ? writer : nullptr;
}

// An outsider can open the real pipe through /proc and write to it. The pipe then turns real, so
// a writer looks before each write, and a reader whenever it finds nothing.
bool outsider_has_written(int fd) {
  int unread = 0;
  sys(SYS_ioctl, fd, FIONREAD, &unread);
  return unread > 0;
}

// The other end of a socket pair has closed with bytes unread. The kernel is left to report that.
bool is_reset(const Pipe& pipe) {
  return pipe.partner && !pipe.has_writers() && pipe.partner->unread() > 0;
}

// Runs an attempt on the pipe under the job's lock, unless it is being handed to the kernel.
long with_pipe(int fd, auto attempt) {
  const long result = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    const Descriptor& end = descriptor(fd);
    if (end.kind != Descriptor::Kind::pipe) return kRestart;  // another thread has closed it
    Pipe& pipe = *end.shared->pipe;
    return pipe.nature == Pipe::Nature::ours ? attempt(pipe, end.flags() & O_NONBLOCK)
                                             : kTurningReal;
  });
  if (result != kTurningReal) return result;
  AHEAD_PASS(make_pipe_real(fd));
  return kRestart;
}

uint64_t sum_of(std::span<const uint64_t> counts) {
  return std::accumulate(counts.begin(), counts.end(), uint64_t{0});
}

std::span<char> bytes_of(std::span<uint64_t> counts) {
  return {reinterpret_cast<char*>(counts.data()), counts.size_bytes()};
}

long read_count(int fd, std::span<char> bytes) {
  if (bytes.size() < sizeof(uint64_t)) return -EINVAL;
  if (!writable(bytes.data(), sizeof(uint64_t))) return -EFAULT;
  return with_pipe(fd, [&](Pipe& pipe, bool nonblocking) REQUIRES_JOB_LOCK -> long {
    if (pipe.unread() == 0 && !nonblocking) return need_event(pipe.event_count);
    if (!pipe.observe_contents(actor(), pipe.unread())) return need_checkpoint();
    if (pipe.unread() == 0) return -EAGAIN;
    const std::span<uint64_t> unread = scratch<uint64_t>(pipe.unread() / sizeof(uint64_t));
    pipe.read(actor(), bytes_of(unread));
    const uint64_t sum = sum_of(unread);
    return memcpy(bytes.data(), &sum, sizeof sum), sizeof sum;
  });
}

long write_count(int fd, std::span<const char> bytes) {
  uint64_t count;
  if (bytes.size() != sizeof count) return -EINVAL;
  memcpy(&count, bytes.data(), sizeof count);
  return with_pipe(fd, [&](Pipe& pipe, bool) REQUIRES_JOB_LOCK -> long {
    if (count > UINT32_MAX || pipe.room() == 0) return kTurningReal;
    if (count > 0) pipe.write(actor(), bytes);
    return sizeof count;
  });
}

long move_into_kernel(int fd, Pipe& pipe) {
  if (pipe.unread() == 0) return 0;
  if (pipe.counts) {
    const std::span<uint64_t> counts = scratch<uint64_t>(pipe.unread() / sizeof(uint64_t));
    pipe.drain(bytes_of(counts));
    const uint64_t sum = sum_of(counts);
    return sys(SYS_write, fd, &sum, sizeof sum);
  }
  Path path;
  set_path_by_descriptor(path, fd);
  const OwnedFd real(sys(SYS_open, path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  AHEAD_PASS(real.get());
  const std::span<char> room = scratch<char>(Thread::kScratchBytes);
  const size_t ours = pipe.unread();
  const long theirs = std::max(0L, sys(SYS_read, real.get(), &room[ours], room.size() - ours));
  // The kernel gives a user who has very many pipes small ones, which would take only a part.
  if (static_cast<long>(ours) + theirs > sys(SYS_fcntl, real.get(), F_GETPIPE_SZ))
    AHEAD_PASS(sys(SYS_fcntl, real.get(), F_SETPIPE_SZ, ours + theirs));
  pipe.drain(room.first(ours));
  return sys(SYS_write, real.get(), room.data(), ours + theirs);
}

// From now on it shows when a real end closes, and a checkpoint may have one that its process has
// closed.
void note_real_ends(const Pipe& pipe) REQUIRES_JOB_LOCK {
  for (Checkpoint& checkpoint : job().checkpoints) checkpoint.holds_outside = true;
  job().processes.for_each([&](Process& holder) {
    for (const Hold& hold : holder.holds) {
      const Pipe* held = hold.description->pipe;
      if (held && (held == &pipe || held == pipe.partner)) holder.has_real_pipes = true;
    }
  });
}

// The kernel takes a closed end to be open for as long as any checkpoint has it.
void outlast_checkpoints(const Pipe& pipe) REQUIRES_JOB_LOCK {
  if (!pipe.has_writers() || !pipe.has_readers()) {
    for (Checkpoint& checkpoint : job().checkpoints) checkpoint.process->expire_checkpoint();
  }
  job().journal.append<Remark>(&actor()).awaits_clones = true;
}

void move_through_feed(Pipe* pipe) REQUIRES_JOB_LOCK {
  const std::span<char> bytes = scratch<char>(pipe->unread());
  pipe->drain(bytes);
  hold_write(*pipe->feed, bytes, Risk::none);
  job().journal.append<Remark>(&actor());  // so that there is a release, which closes it
  pipe->close_feed();
  pipe->begin_turning_real();
}

long turn_real(int fd, auto find_pipe) {
  AHEAD_PASS(wait_until_committed("a pipe that the kernel must know"));
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Pipe* pipe = find_pipe();
    if (!pipe || pipe->nature == Pipe::Nature::real) return 0;
    if (pipe->nature == Pipe::Nature::ours) outlast_checkpoints(*pipe);
    Pipe* const directions[] = {pipe, &pipe->outgoing()};
    for (Pipe* each : directions) {
      if (each->nature == Pipe::Nature::ours) each->begin_turning_real();
    }
    note_real_ends(*pipe);
    if (pipe->feed && pipe->may_turn_real()) std::ranges::for_each(directions, move_through_feed);
    if (!pipe->may_turn_real() || !directions[1]->may_turn_real())
      return need_progress("a pipe that the kernel must know");
    AHEAD_PASS(move_into_kernel(fd, *pipe));
    for (Pipe* each : directions) each->nature = Pipe::Nature::real, each->announce();
    job().real_pipes++;
    return 0;
  }));
  notice_real_pipes();
  return 0;
}

}  // namespace

long sys_pipe2(int* ends, int flags) {
  if (!writable(ends, 2)) return -EFAULT;
  int made[2];
  AHEAD_PASS(sys(SYS_pipe2, made, flags));
  OwnedFd reader(made[0]), writer(made[1]);
  Descriptor from{.kind = Descriptor::Kind::pipe, .cloexec = (flags & O_CLOEXEC) != 0}, to = from;
  if (flags & O_DIRECT) {  // packets are the kernel's business
    from = to = {};
  } else {
    struct stat real;
    AHEAD_PASS(sys(SYS_fstat, made[0], &real));
    AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK {
      from.shared =
          &Description::open(actor(), process(), {.flags = O_RDONLY | (flags & O_NONBLOCK)});
      to.shared =
          &Description::open(actor(), process(), {.flags = O_WRONLY | (flags & O_NONBLOCK)});
      Pipe::between(*from.shared, *to.shared).inode = real.st_ino;
      return 0;
    }));
  }
  ends[0] = install(reader, from);
  ends[1] = install(writer, to);
  return std::min({0, ends[0], ends[1]});
}

long sys_eventfd2(unsigned count, int flags) {
  if (count != 0 || flags & EFD_SEMAPHORE) return sys(SYS_eventfd2, count, flags);
  OwnedFd real(sys(SYS_eventfd2, 0, flags));
  AHEAD_PASS(real.get());
  Descriptor counter{.kind = Descriptor::Kind::pipe, .cloexec = (flags & EFD_CLOEXEC) != 0};
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK {
    counter.shared =
        &Description::open(actor(), process(), {.flags = O_RDWR | (flags & EFD_NONBLOCK)});
    Pipe::between(*counter.shared, *counter.shared).counts = true;
    return 0;
  }));
  return install(real, counter);
}

long read_pipe(int fd, std::span<char> bytes, int flags) {
  if (descriptor(fd).shared->pipe->counts) return read_count(fd, bytes);
  if (bytes.empty()) return 0;
  if (program().forked_lately) checkpoint_while_idle();
  EventCount::Ticket hang_back;
  int hang_backs = 0;
  Position writer_was_at = 0;
  UserBuffer room(bytes);
  const auto attempt = [&](Pipe& pipe, bool nonblocking) REQUIRES_JOB_LOCK -> long {
    nonblocking |= flags & MSG_DONTWAIT;
    if (pipe.unread() == 0 && (outsider_has_written(fd) || is_reset(pipe))) return kTurningReal;
    if (pipe.unread() == 0 && pipe.has_writers() && !nonblocking)
      return need_event(pipe.event_count);
    if (!nonblocking && pipe.kept_from(actor()) > 0) return kNotOurTurn;
    Process* writer = nonblocking ? nullptr : busy_writer(pipe);
    if (writer && hang_backs++ < (writer->checkpoint->of_threads ? kMostHangBacks : 1) &&
        std::exchange(writer_was_at, writer->last_record) != writer->last_record) {
      pipe.stretch();
      hang_back = writer->came_to_rest.prepare_wait();
      return kWriterIsBusy;
    }
    const size_t size = std::min<uint64_t>(bytes.size(), pipe.unread());
    if (!pipe.observe_contents(actor(), size)) return need_checkpoint();
    if (room.fit(size) != static_cast<long>(size)) return -EFAULT;
    if (size == 0) return pipe.has_writers() ? -EAGAIN : 0;
    pipe.read(actor(), bytes.first(size));
    return size;
  };
  room.fit(std::max<uint64_t>(descriptor(fd).shared->pipe->unread(), kAtomicWrite));
  descriptor(fd).shared->pipe->touch_unread();
  for (;;) {
    const long result = with_pipe(fd, attempt);
    if (result == kWriterIsBusy) {
      sys(SYS_futex, hang_back.word, FUTEX_WAIT, hang_back.value, &kHangBack);
    } else if (result == kNotOurTurn) {
      sys(SYS_nanosleep, &kLookAtLineAgain, 0);
    } else {
      return result;
    }
  }
}

long write_pipe(int fd, std::span<const char> bytes, int flags) {
  if (descriptor(fd).shared->pipe->counts) return write_count(fd, bytes);
  Pipe::touch_room(bytes.size());
  if (outsider_has_written(fd)) return make_pipe_real(fd) ?: kRestart;
  const size_t least = bytes.size() <= kAtomicWrite ? bytes.size() : 1;
  size_t done = 0;
  long result = 0;
  while (done < bytes.size() && result >= 0) {
    result = with_pipe(fd, [&](Pipe& incoming, bool nonblocking) REQUIRES_JOB_LOCK -> long {
      Pipe& pipe = incoming.outgoing();
      nonblocking |= flags & MSG_DONTWAIT;
      if (!pipe.has_readers())
        return pipe.observe_readers_gone(actor()) ? -EPIPE : need_checkpoint();
      if (pipe.room() < least) return nonblocking ? -EAGAIN : need_event(pipe.event_count);
      const size_t size = std::min<uint64_t>(bytes.size() - done, pipe.room());
      pipe.write(actor(), bytes.subspan(done, size));
      return size;
    });
    if (result > 0) done += result;
  }
  if (result == -EPIPE && !(flags & MSG_NOSIGNAL)) {
    AHEAD_PASS(await_verdict());
    process().raised |= bit_of(SIGPIPE);
    sys(SYS_tgkill, program().real_pid, thread().real_tid, SIGPIPE);
  }
  return done > 0 ? static_cast<long>(done) : result;
}

long unread_in_pipe(int fd) {
  return with_pipe(fd, [](Pipe& pipe, bool) REQUIRES_JOB_LOCK -> long {
    return pipe.observe_contents(actor(), pipe.unread()) ? static_cast<long>(pipe.unread())
                                                         : need_checkpoint();
  });
}

long pipe_events(int fd, short wanted) {
  const Descriptor& end = descriptor(fd);
  Pipe& pipe = *end.shared->pipe;
  if (pipe.nature != Pipe::Nature::ours) return wanted;  // the call that follows finds out
  if (pipe.counts) {
    if (pipe.unread() > 0 && !pipe.observe_contents(actor(), 1)) return need_checkpoint();
    return wanted & (POLLOUT | (pipe.unread() > 0 ? POLLIN : 0));
  }
  if (pipe.partner) {
    if (pipe.unread() > 0 && !pipe.observe_contents(actor(), 1)) return need_checkpoint();
    if (!pipe.has_writers() && !pipe.partner->observe_readers_gone(actor()))
      return need_checkpoint();
    if (!pipe.has_writers())
      return (wanted & (kReadable | kWritable | POLLRDHUP)) | POLLHUP |
             (is_reset(pipe) ? POLLERR : 0);
    return wanted & ((pipe.unread() > 0 ? kReadable : 0) |
                     (pipe.partner->room() >= kAtomicWrite ? kWritable : 0));
  }
  if (end.may_write()) {
    const long room = pipe.room() >= kAtomicWrite ? wanted & kWritable : 0;
    if (pipe.has_readers()) return room;
    return pipe.observe_readers_gone(actor()) ? room | POLLERR : need_checkpoint();
  }
  if (pipe.unread() == 0 && outsider_has_written(fd)) return wanted;
  const long data = pipe.unread() > 0 ? wanted & kReadable : 0;
  if (!pipe.has_writers() && !pipe.observe_writers_gone(actor())) return need_checkpoint();
  const long events = data | (pipe.has_writers() ? 0 : POLLHUP);
  return events == 0 || pipe.observe_contents(actor(), 1) ? events : need_checkpoint();
}

long make_pipe_real(int fd) {
  return turn_real(fd, [&]() -> Pipe* {
    const Descriptor& end = descriptor(fd);
    return end.kind == Descriptor::Kind::pipe ? end.shared->pipe : nullptr;
  });
}

long make_reopened_pipe_real(int fd, uint64_t inode) {
  return turn_real(fd, [&]() REQUIRES_JOB_LOCK {
    Pipe* found = nullptr;
    job().processes.for_each([&](const Process& holder) {
      for (const Hold& hold : holder.holds) {
        if (Pipe* pipe = hold.description->pipe; pipe && pipe->inode == inode) found = pipe;
      }
    });
    return found;
  });
}

}  // namespace ahead::run
