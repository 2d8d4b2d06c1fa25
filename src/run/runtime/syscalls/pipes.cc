#include "run/runtime/syscalls/pipes.h"

#include <linux/futex.h>
#include <poll.h>

#include <csignal>

#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <bit>
#include <numeric>
#include "run/runtime/checkpoint/checkpoint.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/syscalls/open.h"
#include "run/runtime/syscalls/own_connections.h"
#include "run/runtime/syscalls/terminals.h"
#include "run/runtime/syscalls/transfers.h"
#include "run/runtime/vfs/held.h"
#include "run/runtime/vfs/path.h"

namespace ahead::run {
namespace {

using Kind = Pipe::Kind;

constexpr int kReadable = POLLIN | POLLRDNORM, kWritable = POLLOUT | POLLWRNORM;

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
                    write->at() > writer->checkpoint->at;
  // A filter in the middle of a pipeline guesses nothing, but each read depends on its source.
  const bool goes_on_depending =
      busy && (writer->guessing || (writer->last_pipe_read && writer->last_pipe_read != &pipe &&
                                    writer->checkpoint->last_dependency > job().journal.confirmed));
  return goes_on_depending && has_policy(Policy::hang_back) ? writer : nullptr;
}

// Hearing from a reader costs both a checkpoint, so a writer that may block does it seldom. It
// lets a busy reader empty the pipe first. And where no server has to answer it waits for the read
// to be confirmed, or the two would keep each other speculative for ever.
long await_reader(Pipe& pipe, uint64_t bytes, bool& may_hang_back) REQUIRES_JOB_LOCK {
  Process* reader = pipe.maker_of_room(actor(), bytes);
  if (!reader || reader == &actor() || !reader->speculative() || !is_anything_in_doubt()) return 0;
  if (pipe.unread() > 0 && reader->state == Process::State::running && !reader->asleep &&
      has_policy(Policy::hang_back) && std::exchange(may_hang_back, false))
    return need_event_or_pause(reader->came_to_rest);
  const Journal& journal = job().journal;
  return std::max(journal.last_guess, journal.last_change) > journal.confirmed
             ? 0
             : need_progress("room in a pipe");
}

bool is_nonblocking(const Description& end, int flags) {
  return end.state.flags & O_NONBLOCK || flags & MSG_DONTWAIT;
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
  return with_pipe(fd, [&](Pipe& pipe, Description& end) REQUIRES_JOB_LOCK -> long {
    if (pipe.unread() == 0 && !is_nonblocking(end, 0)) return need_event(pipe.event_count);
    if (!pipe.observe_contents(actor(), pipe.unread())) return need_checkpoint();
    if (pipe.unread() == 0) return -EAGAIN;
    const std::span<uint64_t> unread = scratch<uint64_t>(pipe.unread() / sizeof(uint64_t));
    pipe.peek(bytes_of(unread));
    pipe.consume(actor(), end, unread.size_bytes());
    const uint64_t sum = sum_of(unread);
    return give_bytes(bytes.data(), &sum, sizeof sum) ?: long{sizeof sum};
  });
}

long write_count(int fd, std::span<const char> bytes) {
  uint64_t count;
  if (bytes.size() != sizeof count) return -EINVAL;
  memcpy(&count, bytes.data(), sizeof count);
  return with_pipe(fd, [&](Pipe& pipe, Description& end) REQUIRES_JOB_LOCK -> long {
    if (count > UINT32_MAX || pipe.room() == 0) return kTurningReal;
    if (!pipe.observe_room(actor(), sizeof count)) return need_checkpoint();
    if (count > 0) pipe.write(actor(), end, bytes);
    return sizeof count;
  });
}

// If we are killed after the write, the eventfd is put back as it was, with its count in the kernel
// too. So whoever comes next is told to look there.
long move_count_into_kernel(int fd, Pipe& pipe) REQUIRES_JOB_LOCK {
  if (pipe.unread() == 0) return 0;
  pollfd input{.fd = fd, .events = POLLIN};
  if (!pipe.may_have_moved || sys(SYS_poll, &input, 1, 0) <= 0) {
    const std::span<uint64_t> counts = scratch<uint64_t>(pipe.unread() / sizeof(uint64_t));
    pipe.peek(bytes_of(counts));
    const uint64_t sum = sum_of(counts);
    pipe.may_have_moved = true;
    job().stores.clear();
    AHEAD_PASS(sys(SYS_write, fd, &sum, sizeof sum));
  }
  pipe.drain(scratch<char>(pipe.unread()));
  return 0;
}

// From now on it shows when a real end closes, and a checkpoint may have one that its process has
// closed.
void note_real_ends(const Pipe& pipe) REQUIRES_JOB_LOCK {
  for (Checkpoint& checkpoint : job().checkpoints) checkpoint.holds_outside = true;
  job().processes.for_each([&](Process& holder) {
    for (const Hold& hold : holder.holds) {
      holder.has_real_pipes |=
          hold.description->pipe == &pipe || hold.description->pipe == (pipe.partner ?: &pipe);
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

long try_to_turn_real(int fd, Pipe& pipe) REQUIRES_JOB_LOCK {
  constexpr const char* kReason = "a pipe that the kernel must know";
  if (pipe.nature == Pipe::Nature::real) return 0;
  if (pipe.nature == Pipe::Nature::ours) {
    for (Pipe* each : {&pipe, &pipe.outgoing()}) {
      if (is_being_spliced(*each) && each->splicer.thread != thread().real_tid)
        return need_event(each->event_count);
    }
    if (pipe.may_soon_be_accepted()) return need_progress_or_pause("an accept in the job");
    if (pipe.is_replaced() && pipe.kind != Kind::pipe) AHEAD_PASS(admit_supervisor_file());
    if (!pipe.is_replaced()) outlast_checkpoints(pipe);
    pipe.begin_turning_real();
  }
  if (!pipe.is_replaced()) note_real_ends(pipe);
  if (pipe.is_made_real_by_supervisor())
    return need_progress(pipe.is_connection() || pipe.kind == Kind::listener
                             ? "a connection that the kernel must know"
                             : kReason);
  if (!pipe.may_turn_real()) return need_progress(kReason);
  AHEAD_PASS(move_count_into_kernel(fd, pipe));
  return pipe.finish_turning_real(), 0;
}

long turn_real(int fd, auto find_pipe) {
  AHEAD_PASS(wait_until_committed("a pipe that the kernel must know"));
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Pipe* pipe = find_pipe();
    return pipe ? try_to_turn_real(fd, *pipe) : 0;
  }));
  notice_real_pipes();
  return own_pipe(fd) ? -EMFILE : 0;
}

// Takes the next message or, from any other pipe, as many bytes as there are and as fit.
long take_unread(Pipe& pipe, Description& end, std::span<char> bytes, UserBuffer& room,
                 int flags) REQUIRES_JOB_LOCK {
  uint64_t header = 0, size = std::min<uint64_t>(bytes.size(), pipe.unread());
  if (pipe.kind == Kind::messages && pipe.unread() > 0) {
    header = sizeof(Pipe::MessageHeader);
    pipe.peek({reinterpret_cast<char*>(&size), sizeof size});
  }
  if (!pipe.observe_contents(actor(), header + size)) return need_checkpoint();
  if (header + size == 0) return pipe.has_ended() ? 0 : -EAGAIN;
  bytes = bytes.first(std::min<uint64_t>(bytes.size(), size));
  if (room.fit(bytes.size()) != std::ssize(bytes)) return -EFAULT;
  if (!try_using(bytes, [&] { pipe.peek(bytes, header); })) return -EFAULT;
  if (flags & kClaim) pipe.splicer = {program().real_pid, thread().real_tid};
  if (!(flags & MSG_PEEK)) pipe.consume(actor(), end, header + size);
  return static_cast<long>(size);
}

long write_message(Pipe& pipe, Description& end, std::span<const char> bytes) REQUIRES_JOB_LOCK {
  const Pipe::MessageHeader header{bytes.size()};
  // When the kernel would block depends on how it rounds each message up.
  const bool has_own_buffer = *end.pipe->socket->find_option(SOL_SOCKET, SO_SNDBUF) != 0;
  if (has_own_buffer || sizeof header + bytes.size() > pipe.room()) return kTurningReal;
  if (!pipe.observe_room(actor(), sizeof header + bytes.size())) return need_checkpoint();
  pipe.write(actor(), end, {reinterpret_cast<const char*>(&header), sizeof header});
  pipe.write(actor(), end, bytes);
  return std::ssize(bytes);
}

// For a pipe that is_broken(). A datagram gets another error and disconnects its socket, and a
// message is told of a reset. TCP takes one more write. Those are left to the kernel.
long refuse_write(const Pipe& pipe, const Description& end) {
  const bool is_datagram = pipe.socket && pipe.socket->type == SOCK_DGRAM;
  return is_datagram || pipe.is_connection() ||
                 (pipe.kind == Kind::messages && end.pipe->is_reset())
             ? kTurningReal
             : -EPIPE;
}

long connection_events(Pipe& pipe) REQUIRES_JOB_LOCK {
  Pipe& outgoing = *pipe.partner;
  if (!pipe.observe_writers(actor()) || !outgoing.observe_readers(actor()))
    return need_checkpoint();
  if (pipe.unread() > 0 && !pipe.observe_contents(actor(), 1)) return need_checkpoint();
  long events = pipe.unread() > 0 ? kReadable : 0;
  if (outgoing.room() >= kAtomicWrite || !outgoing.has_readers() || pipe.kind == Kind::messages ||
      outgoing.is_short_of_memory())
    events |= kWritable | (pipe.is_connection() ? 0 : POLLWRBAND);
  if (pipe.has_ended()) events |= kReadable | POLLRDHUP;
  // TCP cannot tell a peer that has closed from one that only sends no more.
  if (pipe.has_ended() && (pipe.is_connection() ? pipe.has_sent_end() : outgoing.is_broken()))
    events |= POLLHUP;
  return pipe.is_reset() ? events | POLLHUP | POLLERR : events;
}

long plain_pipe_events(Pipe& pipe, const Descriptor& end) REQUIRES_JOB_LOCK {
  long events = 0;
  if (end.may_write()) {
    if (!pipe.observe_readers(actor())) return need_checkpoint();
    events = (pipe.room() >= kAtomicWrite ? kWritable : 0) | (pipe.has_readers() ? 0 : POLLERR);
  }
  if (!end.may_read()) return events;
  if (!pipe.observe_writers(actor())) return need_checkpoint();
  if (pipe.kind == Kind::fifo && !end.shared->moved.observe(actor())) return need_checkpoint();
  const bool is_hung_up = !pipe.has_writers() && !(end.shared->state.offset & Pipe::kAwaitsPartner);
  if ((pipe.unread() > 0 || is_hung_up) && !pipe.observe_contents(actor(), 1))
    return need_checkpoint();
  return events | (pipe.unread() > 0 ? kReadable : 0) | (is_hung_up ? POLLHUP : 0);
}

long all_events(int fd, Pipe& pipe) REQUIRES_JOB_LOCK {
  const Descriptor& end = descriptor(fd);
  switch (pipe.kind) {
    case Kind::pipe:
    case Kind::fifo:
      return plain_pipe_events(pipe, end);
    case Kind::counter:
      if (pipe.unread() > 0 && !pipe.observe_contents(actor(), 1)) return need_checkpoint();
      return POLLOUT | (pipe.unread() > 0 ? POLLIN : 0);
    case Kind::terminal:
      return terminal_events(fd, pipe);
    case Kind::stream:
    case Kind::messages:
      return connection_events(pipe);
    case Kind::listener:
      if (!pipe.first_queued()) return has_outside_connection(fd) ? kReadable : 0;
      return pipe.observe_queue(actor()) ? kReadable : need_checkpoint();
    case Kind::process: {
      Process* watched = find_watched(pipe);
      if (watched && watched->state == Process::State::running) return 0;
      return !watched || watched->life.observe(actor()) ? kReadable : need_checkpoint();
    }
  }
  return 0;
}

// Makes the kernel's new pipe the job's own: see runtime/vfs/pipe_placeholders.h. kUseMount if the
// supervisor has no room for its ends.
long keep_pipe_in_job(OwnedFd& reader, OwnedFd& writer, int flags) {
  const int numbers[] = {static_cast<int>(reader.get()), static_cast<int>(writer.get())};
  struct stat real;
  AHEAD_PASS(sys(SYS_fstat, numbers[0], &real));
  Descriptor from{.kind = Descriptor::Kind::pipe, .cloexec = (flags & O_CLOEXEC) != 0}, to = from;
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    if (!job().supervisor_files.has_room(SupervisorFiles::Claim::optional)) return kUseMount;
    const auto open_end = [&](int access) REQUIRES_JOB_LOCK {
      Description& end =
          Description::open(actor(), process(), {.flags = access | (flags & O_NONBLOCK)});
      return end.count_kernel_fd(), &end;
    };
    from.shared = open_end(O_RDONLY), to.shared = open_end(O_WRONLY);
    Pipe::between(*from.shared, *to.shared).status = real;
    return 0;
  }));
  AHEAD_PASS(install(reader, from));
  AHEAD_PASS(install(writer, to));
  for (const int fd : numbers) {
    const long sent = retry_on_restart(
        [&] { return deliver_to_supervisor({.kept_for = descriptor(fd).shared}, fd); });
    if (sent < 0) return sys_close(numbers[0]), sys_close(numbers[1]), -ENFILE;
    sys(SYS_dup3, kPlaceholderFd, fd, flags & O_CLOEXEC);
  }
  return 0;
}

}  // namespace

long sys_pipe2(int* ends, int flags) {
  if (!writable(ends, 2)) return -EFAULT;
  int made[2];
  AHEAD_PASS(sys(SYS_pipe2, made, flags));
  OwnedFd reader(made[0]), writer(made[1]);
  // Packets are the kernel's business.
  const long kept = flags & O_DIRECT ? kUseMount : keep_pipe_in_job(reader, writer, flags);
  if (kept == kUseMount) {
    for (OwnedFd* end : {&reader, &writer}) count_holders(end->keep(), flags & O_CLOEXEC, true);
  } else {
    AHEAD_PASS(kept);
  }
  ends[0] = made[0], ends[1] = made[1];
  return 0;
}

long sys_eventfd2(unsigned count, int flags) {
  if (count != 0 || flags & EFD_SEMAPHORE) return sys(SYS_eventfd2, count, flags);
  OwnedFd real(sys(SYS_eventfd2, 0, flags));
  AHEAD_PASS(real.get());
  Descriptor counter{.kind = Descriptor::Kind::pipe, .cloexec = (flags & EFD_CLOEXEC) != 0};
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK {
    counter.shared =
        &Description::open(actor(), process(), {.flags = O_RDWR | (flags & EFD_NONBLOCK)});
    Pipe::between(*counter.shared, *counter.shared, Kind::counter);
    return 0;
  }));
  return install(real, counter);
}

long read_pipe(int fd, std::span<char> bytes, int flags) {
  const Kind kind = own_pipe(fd)->kind;
  if (kind == Kind::counter) return read_count(fd, bytes);
  if (kind == Kind::process) return -EINVAL;
  if (bytes.empty() && kind != Kind::messages) return 0;
  if (kind == Kind::terminal) return read_terminal(fd, bytes);
  if (program().forked_lately) checkpoint_while_idle();
  EventCount::Ticket hang_back;
  int hang_backs = 0;
  Position writer_was_at = 0;
  UserBuffer room(bytes);
  const auto attempt = [&](Pipe& pipe, Description& end) REQUIRES_JOB_LOCK -> long {
    const bool nonblocking = is_nonblocking(end, flags);
    // Its peer's close would turn it real in the middle of the splice.
    if (flags & kClaim && pipe.is_connection()) return kTurningReal;
    // The kernel is left to report a reset. One that takes messages does so before their bytes.
    if (pipe.is_reset() && (pipe.unread() == 0 || kind == Kind::messages))
      return pipe.observe_writers(actor()) ? kTurningReal : need_checkpoint();
    if ((pipe.unread() == 0 && !pipe.has_ended() && !nonblocking) || is_being_spliced(pipe))
      return need_event(pipe.event_count);
    if (!nonblocking && pipe.kept_from(actor()) > 0) return kNotOurTurn;
    Process* writer = nonblocking ? nullptr : busy_writer(pipe);
    if (writer && hang_backs++ < (writer->checkpoint->of_threads ? kMostHangBacks : 1) &&
        std::exchange(writer_was_at, writer->last_record) != writer->last_record) {
      hang_back = writer->came_to_rest.prepare_wait();
      return kWriterIsBusy;
    }
    return take_unread(pipe, end, bytes, room, flags);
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
  const Kind kind = own_pipe(fd)->kind;
  if (kind == Kind::counter) return write_count(fd, bytes);
  if (kind == Kind::process) return -EINVAL;
  Pipe::touch_room(bytes.size());
  const size_t least = bytes.size() <= kAtomicWrite && !(flags & kWriteSome) ? bytes.size() : 1;
  const size_t most = std::clamp(own_pipe(fd)->outgoing().capacity, kPipeBytes, kLargestWrite);
  size_t done = 0;
  long result;
  do {
    std::span<const char> part = bytes.subspan(done, std::min(bytes.size() - done, most));
    if ((result = make_steady(part)) < 0) break;
    bool may_hang_back = true;
    result =
        kind == Kind::terminal
            ? write_terminal(fd, part)
            : with_pipe(fd, [&](Pipe& incoming, Description& end) REQUIRES_JOB_LOCK -> long {
                Pipe& pipe = incoming.outgoing();
                if (!pipe.observe_readers(actor())) return need_checkpoint();
                if (pipe.is_broken()) return refuse_write(pipe, end);
                if (kind == Kind::messages)
                  return part.size() < bytes.size() ? kTurningReal : write_message(pipe, end, part);
                if (pipe.room() < bytes.size() - done && pipe.is_short_of_memory())
                  return kTurningReal;
                if (pipe.room() < least && !is_nonblocking(end, flags))
                  return pipe.await_room(bytes.size() - done), need_event(pipe.event_count);
                if (pipe.room() < least)
                  return pipe.observe_fullness(actor()) ? -EAGAIN : need_checkpoint();
                const size_t size = std::min<uint64_t>(part.size(), pipe.room());
                if (!is_nonblocking(end, flags))
                  AHEAD_PASS(await_reader(pipe, size, may_hang_back));
                if (!pipe.observe_room(actor(), size)) return need_checkpoint();
                pipe.write(actor(), end, part.first(size));
                return size;
              });
    if (await_verdict() < 0) result = kRestart;
    if (result > 0) done += result;
    // A part has been written, so the call cannot start over, and only a signal may end it early.
    if (done > 0 && result == kRestart && !thread().interrupted) {
      if (!own_pipe(fd) || thread().in_use.has_moved) {
        thread().was_cut_short = true;
        break;
      }
      result = 0;
    }
  } while (done < bytes.size() && result >= 0 && !(flags & kWriteSome));
  if (kind == Kind::terminal) end_terminal_write(present_number_of(fd));
  if (result == -EPIPE && !(flags & MSG_NOSIGNAL) && kind != Kind::messages) {
    AHEAD_PASS(await_verdict());
    process().raised |= bit_of(SIGPIPE);
    sys(SYS_tgkill, program().real_pid, thread().real_tid, SIGPIPE);
  }
  return done > 0 ? static_cast<long>(done) : result;
}

long unread_in_pipe(int fd) {
  return with_pipe(fd, [](Pipe& pipe, Description&) REQUIRES_JOB_LOCK -> long {
    return pipe.observe_contents(actor(), pipe.unread()) ? static_cast<long>(pipe.unread())
                                                         : need_checkpoint();
  });
}

long get_pipe_size(int fd) {
  return with_pipe(fd, [](Pipe& pipe, Description&) REQUIRES_JOB_LOCK -> long {
    if (!pipe.is_pipe_or_fifo()) return -EBADF;
    return pipe.observe_capacity(actor()) ? static_cast<long>(pipe.capacity) : need_checkpoint();
  });
}

// Go and Rust enlarge the pipes that they splice through.
long set_pipe_size(int fd, unsigned size) {
  constexpr uint64_t kMostWithoutPrivilege = kMiB;
  return with_pipe(fd, [&](Pipe& pipe, Description& through) REQUIRES_JOB_LOCK -> long {
    if (!pipe.is_pipe_or_fifo()) return -EBADF;
    const uint64_t capacity = std::bit_ceil(std::max<uint64_t>(size, kPage));
    const bool may_be_refused =
        capacity > kMostWithoutPrivilege || (capacity < pipe.capacity && pipe.unread() > 0);
    if (pipe.kind == Kind::fifo || may_be_refused) return kTurningReal;
    if (!pipe.observe_capacity(actor()) ||
        (capacity < pipe.capacity && !pipe.observe_emptiness(actor())))
      return need_checkpoint();
    pipe.was_resized = true;
    through.edit(actor(), pipe.capacity, capacity);
    pipe.announce();
    return static_cast<long>(capacity);
  });
}

long pipe_events(int fd, short wanted) {
  Pipe& pipe = *own_pipe(fd);
  // The call that follows finds out.
  if (pipe.nature != Pipe::Nature::ours && pipe.kind != Kind::listener)
    return wanted & (kReadable | kWritable);
  const long events = all_events(fd, pipe);
  AHEAD_PASS(events);
  if (events & wanted & kWritable && !pipe.outgoing().observe_room(actor(), kAtomicWrite))
    return need_checkpoint();
  return events & (wanted | POLLHUP | POLLERR);
}

long make_pipe_real(int fd) {
  return turn_real(fd, [&] { return own_pipe(fd); });
}

long make_anothers_pipe_real(ino_t inode) {
  return turn_real(-1, [&]() REQUIRES_JOB_LOCK {
    Pipe* found = nullptr;
    job().processes.for_each([&](const Process& holder) {
      for (const Hold& hold : holder.holds) {
        Pipe* pipe = hold.description->pipe;
        if (pipe && pipe->status.st_ino == inode) found = pipe;
      }
    });
    return found;
  });
}

}  // namespace ahead::run
