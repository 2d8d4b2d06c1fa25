#include "run/runtime/vfs/copied_output.h"

#include <asm/ioctls.h>
#include <poll.h>

#include "run/runtime/kernel/line_discipline.h"
#include "run/runtime/kernel/originals.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/vfs/effects.h"
#include "run/runtime/vfs/held.h"
#include "run/runtime/vfs/path.h"
#include "run/runtime/vfs/streams.h"
#include "run/state/terminal_mark.h"

namespace ahead::run {
namespace {

// Also as /dev/tty, which is another inode.
bool is_own_terminal(int fd) {
  unsigned device = 0;
  return job().copied.terminal_device != 0 && sys(SYS_ioctl, fd, TIOCGDEV, &device) == 0 &&
         device == job().copied.terminal_device;
}

// Sleeps as a write would after Ctrl-S, or when the copier's window is full. kMustWait if the write
// would fail instead.
long await_room(int fd) {
  pollfd state{.fd = fd, .events = POLLOUT};
  if (sys(SYS_poll, &state, 1, 0) == 0 && !(sys(SYS_fcntl, fd, F_GETFL) & O_NONBLOCK)) {
    const long result = sleep_in(syscall_args(SYS_poll, &state, 1, -1));
    return result == -EINTR && !thread().restarts ? -EINTR : kRestart;
  }
  return state.revents == POLLOUT ? 0 : kMustWait;
}

// Follows await_room(), so it blocks only if another writer has just taken the last of that.
void write_mark(int fd, uint64_t value) {
  const auto text = TerminalMark{job().copied.mark_secret, value}.text();
  block_signals();
  for (;;) {
    const long written = sys(SYS_write, fd, text.data(), text.size());
    if (written == std::ssize(text) || (written < 0 && written != -EAGAIN)) return;
    pollfd state{.fd = fd, .events = POLLOUT};
    sys(SYS_poll, &state, 1, -1);
  }
}

// Empty unless it is a relayed stream, which may have been opened again through /proc.
FileId relayed_id_of(int fd) {
  const CopiedOutput& copied = job().copied;
  struct stat status;
  const bool is_relayed = copied.relayed[0] != FileId{} && stat_without_asking(fd, status) == 0 &&
                          copied.is_relayed(FileId::of(status));
  return is_relayed ? FileId::of(status) : FileId{};
}

long await_relayed_output(FileId stream) {
  Position last = 0;
  if (const JobLock lock; const Sink* sink = job().sinks.find(stream)) last = sink->last_use;
  return wait_until_committed("output that is being relayed", last);
}

long await_relayed_copies() {
  AHEAD_PASS(wait_until_committed("output that is being relayed", job().copied.last_relayed));
  AHEAD_PASS(wait_until_streams_drained());
  if (job().copied.first_lost != 0) die(kRelayedOutputLost);
  return 0;
}

}  // namespace

void hold_for_copier(Sink& sink, std::span<const char> bytes, bool adds_returns) {
  Antecedents& past = actor().antecedents;
  const Position change = past.change;
  for (size_t done = 0; done < bytes.size(); done += kMaxRecordData)
    hold_part_of_write(sink, bytes, done, Risk::none).adds_returns = adds_returns;
  past.change = change;  // it has shown outsiders nothing, so it may go on reading under leases
  if (S_ISCHR(sink.status.st_mode)) return;
  past.in_flight = job().copied.last_relayed = sink.last_use;
  job().copied.relayed_bits |= sink.bit;
}

long hold_for_own_terminal(int fd, std::span<const char> bytes) {
  AHEAD_PASS(await_room(fd));
  termios modes;
  if (sys(SYS_ioctl, fd, TCGETS, &modes) < 0 || !has_plain_output(modes)) return kMustWait;
  Position held_at = 0;
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    CopiedOutput& copied = job().copied;
    Sink* sink;
    AHEAD_PASS(find_sink(fd, copied.terminal, sink));
    if (sink->held_bytes + copied.unsent_bytes + bytes.size() > kMaxTerminalOutput)
      return kMustWait;
    hold_for_copier(*sink, bytes, adds_returns(modes));
    copied.last_marked = held_at = sink->last_use;
    return 0;
  }));
  write_mark(fd, held_at);
  return std::ssize(bytes);
}

long follow_copied_output(int fd) {
  if (const FileId stream = relayed_id_of(fd); stream != FileId{})
    return await_relayed_output(stream);
  // Ctrl-C empties the kernel's buffer, marks and all, and the prompt must still come last.
  const Position marked = job().copied.last_marked;
  if (marked <= job().copied.last_placed || !is_own_terminal(fd)) return 0;
  const long room = await_room(fd);
  if (room == 0) write_mark(fd, marked);
  return room == kMustWait ? 0 : room;
}

long stop_relaying_if_handed_over(int fd) {
  const FileId stream = relayed_id_of(fd);
  if (stream == FileId{}) return 0;
  {
    const JobLock lock;
    job().copied.is_bypassed = true;
  }
  return await_relayed_output(stream) ?: wait_until_streams_drained();
}

long stop_relaying_before_unseen_writes(int fd) {
  if (!job().copied.relays_copies) return 0;
  if (struct stat status; !is_file(fd) && (stat_without_asking(fd, status) < 0 ||
                                           !S_ISREG(status.st_mode) || status.st_nlink == 0))
    return 0;
  return stop_relaying_copies();
}

long stop_relaying_copies() {
  if (!job().copied.relays_copies) return 0;
  {
    const JobLock lock;
    job().copied.is_bypassed = true;
  }
  return await_relayed_copies();
}

long spare_inherited_original(const SyscallArgs& write) {
  const Descriptor& file = descriptor(static_cast<int>(write.arguments[0]));
  return job().copied.last_relayed != 0 && S_ISREG(file.stream_type) && may_destroy(write)
             ? await_relayed_copies()
             : 0;
}

long await_screen(int fd) {
  if (!is_own_terminal(fd)) return 0;
  // `fd` may be open only for reading.
  Path path;
  set_path_by_descriptor(path, fd);
  const OwnedFd terminal(open_own(path.c_str(), O_WRONLY | O_NOCTTY));
  const int writer = terminal.get() < 0 ? fd : static_cast<int>(terminal.get());
  CopiedOutput& copied = job().copied;
  uint64_t number = 0;
  // The mark is written again after each sleep, since a flush may have taken it.
  return retry_until_ready([&]() -> long {
    if (const JobLock lock; number == 0) {
      number = ++copied.drains_asked;
    } else if (copied.drains_done >= number) {
      return 0;
    }
    if (const long room = await_room(writer)) return room == kMustWait ? 0 : room;
    write_mark(writer, TerminalMark::kDrain | number);
    const JobLock lock;
    return copied.drains_done >= number ? 0 : need_event(copied.drained);
  });
}

void follow_relayed_copy(const Mutation& mutation, const Plan& plan) {
  Antecedents& past = actor().antecedents;
  const Streamed known = output_known_to_all();
  past.in_flight = std::max(past.in_flight, known.last);
  const uint64_t relayed = job().copied.relayed_bits;
  if (relayed && past.in_flight && may_destroy_original(mutation, plan, past.in_flight))
    past.streamed.learn({past.in_flight, relayed});
  if (known.bits && may_destroy_original(mutation, plan, known.last)) past.streamed.learn(known);
}

}  // namespace ahead::run
