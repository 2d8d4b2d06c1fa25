#include "run/runtime/syscalls/terminals.h"

#include <asm/ioctls.h>
#include <asm/termbits.h>
#include <poll.h>
#include <array>

#include "run/runtime/kernel/line_discipline.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/syscalls/groups.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/syscalls/sessions.h"
#include "run/runtime/syscalls/signals.h"
#include "run/runtime/vfs/effects.h"

namespace ahead::run {
namespace {

using Keystroke = Terminal::Keystroke;

constexpr dev_t kControlling = 5 << 8 | 0, kMultiplexer = 5 << 8 | 2;
constexpr int kKeptFlags = O_ACCMODE | O_NONBLOCK | O_APPEND;
constexpr size_t kMostKeys = Terminal::kMostKeys;

static_assert(sizeof(termios) <= sizeof Terminal::modes);

Pipe& input_of(Pipe& pipe) { return *pipe.terminal->input; }
Pipe& output_of(Pipe& pipe) { return *input_of(pipe).partner; }
Description* master_of(Pipe& pipe) { return input_of(pipe).writer(); }

termios modes_of(const Pipe& pipe) {
  termios modes;
  return memcpy(&modes, pipe.terminal->modes, sizeof modes), modes;
}

// Every attempt begins with this. The master's `moved` stands for the modes, and for a slave having
// been opened. What follows a hang-up is left to the kernel.
long observe_terminal(Pipe& pipe) REQUIRES_JOB_LOCK {
  if (!input_of(pipe).observe_writers(actor())) return need_checkpoint();
  if (!input_of(pipe).has_writers()) return kTurningReal;
  return master_of(pipe)->moved.observe(actor()) ? 0 : need_checkpoint();
}

// The kernel stops a process that reads its terminal, or changes its modes, from the background.
bool is_in_background(int fd) {
  pid_t foreground = 0;
  return own_pipe(fd) == own_pipe(fd)->terminal->input &&
         sys(SYS_ioctl, fd, TIOCGPGRP, &foreground) == 0 && foreground != 0 &&
         foreground != sys(SYS_getpgid, 0);
}

// An outsider can open the slave by its name and write there, as `wall` does.
bool outsider_has_written(int master) {
  pollfd real{.fd = master, .events = POLLIN};
  return sys(SYS_poll, &real, 1, 0) > 0 && real.revents & POLLIN;
}

// ---- The line discipline.

bool is_plain(const termios& modes) {
  return has_plain_output(modes) && !(modes.c_iflag & (ISTRIP | IUCLC | PARMRK)) &&
         !(modes.c_lflag & (EXTPROC | PENDIN));
}

// Whether the key does more than add to the input.
bool is_special(const termios& modes, cc_t key) {
  const auto is_one_of = [&](std::initializer_list<int> which) {
    return key != 0 && std::ranges::any_of(which, [&](int one) { return modes.c_cc[one] == key; });
  };
  return (modes.c_lflag & ISIG && is_one_of({VINTR, VQUIT, VSUSP})) ||
         (modes.c_iflag & IXON && is_one_of({VSTART, VSTOP})) ||
         (modes.c_lflag & ICANON &&
          is_one_of({VERASE, VKILL, VWERASE, VLNEXT, VREPRINT, VEOL, VEOL2}));
}

// Collects bytes on their way to the master.
class Screen {
 public:
  Screen(const termios& modes, uint64_t room)
      : expands_(adds_returns(modes)), room_(std::min(room, sizeof bytes_)) {}
  bool has_room() const { return size_ + 2 <= room_; }
  void show(char byte) {
    if (byte == '\n' && expands_) bytes_[size_++] = '\r';
    bytes_[size_++] = byte;
  }
  std::span<const char> bytes() const { return {bytes_, size_}; }

 private:
  const bool expands_;
  const size_t room_;
  size_t size_ = 0;
  char bytes_[Terminal::kOutputBytes];
};

// Returns how many keys have come of it, which is none or one.
size_t press(const termios& modes, char byte, Keystroke& key, Screen& echo) {
  const bool is_canonical = modes.c_lflag & ICANON, was_return = byte == '\r';
  if (was_return && modes.c_iflag & IGNCR) return 0;
  if (was_return && modes.c_iflag & ICRNL) {
    byte = '\n';
  } else if (byte == '\n' && modes.c_iflag & INLCR) {
    byte = '\r';
  }
  const auto code = static_cast<cc_t>(byte);
  const bool ends_line = is_canonical && byte == '\n';
  if (is_canonical && !ends_line && code != 0 && code == modes.c_cc[VEOF])
    return key = {byte, Keystroke::Role::ends_file}, 1;
  key = {byte, ends_line ? Keystroke::Role::ends_line : Keystroke::Role::plain};

  if (!(modes.c_lflag & ECHO) && !(ends_line && modes.c_lflag & ECHONL)) return 1;
  const bool is_newline = ends_line || (was_return && byte == '\n');
  const bool is_control = (code < ' ' || code == 0x7f) && byte != '\t' && !is_newline;
  if (is_control && modes.c_lflag & ECHOCTL) echo.show('^'), byte ^= 0x40;
  echo.show(byte);
  return 1;
}

long type_at(Pipe& input, Description& master, std::span<const char> bytes) REQUIRES_JOB_LOCK {
  const termios modes = modes_of(input);
  Pipe& output = *input.partner;
  const bool fits = input.unread() / sizeof(Keystroke) + bytes.size() <= kMostKeys &&
                    (!(modes.c_lflag & (ECHO | ECHONL)) || 2 * bytes.size() <= output.room());
  if (!fits || std::ranges::any_of(bytes, [&](char byte) { return is_special(modes, byte); }))
    return kTurningReal;
  Keystroke keys[kMostKeys];
  size_t count = 0;
  Screen echo(modes, output.room());
  for (const char byte : bytes) count += press(modes, byte, keys[count], echo);
  if (!input.observe_room(actor(), count * sizeof(Keystroke)) ||
      !output.observe_room(actor(), echo.bytes().size()))
    return need_checkpoint();
  input.write(actor(), master, {reinterpret_cast<const char*>(keys), count * sizeof(Keystroke)});
  input.announce();  // a line may be complete now
  output.write(actor(), master, echo.bytes());
  return std::ssize(bytes);
}

// The input that is unread, and how much of it the next read could take.
struct Typed {
  explicit Typed(const Pipe& input) : count(input.unread() / sizeof(Keystroke)) {
    AHEAD_CHECK(count <= kMostKeys);
    input.peek({reinterpret_cast<char*>(keys), count * sizeof(Keystroke)});
    if (!(modes_of(input).c_lflag & ICANON)) {
      available = count;
      return;
    }
    for (size_t i = 0; i < count && available == 0; i++)
      available = keys[i].role == Keystroke::Role::plain ? 0 : i + 1;
  }

  Keystroke keys[kMostKeys];
  const size_t count;
  size_t available = 0;
};

long read_input(int fd, Pipe& input, Description& slave, std::span<char> bytes) REQUIRES_JOB_LOCK {
  const termios modes = modes_of(input);
  const bool is_raw = !(modes.c_lflag & ICANON);
  if (is_in_background(fd) || (is_raw && (modes.c_cc[VMIN] > 1 || modes.c_cc[VTIME] > 0)))
    return kTurningReal;
  const Typed typed(input);
  const bool only_looks = is_raw && modes.c_cc[VMIN] == 0;
  if (typed.available == 0 && !only_looks && !(slave.state.flags & O_NONBLOCK))
    return need_event(input.event_count);
  if (!input.observe_contents(actor(), typed.available * sizeof(Keystroke)))
    return need_checkpoint();
  if (typed.available == 0) return only_looks ? 0 : -EAGAIN;

  // The key that ends a file goes with the last bytes before it, and is not read itself.
  const bool ends_file = typed.keys[typed.available - 1].role == Keystroke::Role::ends_file;
  const size_t text = typed.available - ends_file, size = std::min(bytes.size(), text);
  for (size_t i = 0; i < size; i++) bytes[i] = typed.keys[i].byte;
  input.consume(actor(), slave, (size == text ? typed.available : size) * sizeof(Keystroke));
  return static_cast<long>(size);
}

bool has_lost_slaves(Pipe& output) {
  return !output.has_writers() && output.reader()->state.offset & Terminal::kHasHadSlave;
}

long read_output(int fd, Pipe& output, Description& master,
                 std::span<char> bytes) REQUIRES_JOB_LOCK {
  if (output.unread() == 0 && outsider_has_written(fd)) return kTurningReal;
  if (output.unread() == 0 && !has_lost_slaves(output) && !(master.state.flags & O_NONBLOCK))
    return need_event(output.event_count);
  bytes = bytes.first(std::min<uint64_t>(bytes.size(), output.unread()));
  if (!output.observe_contents(actor(), bytes.size())) return need_checkpoint();
  if (bytes.empty()) return has_lost_slaves(output) ? -EIO : -EAGAIN;
  output.peek(bytes);
  output.consume(actor(), master, bytes.size());
  return std::ssize(bytes);
}

// Writes a part. Until the last, the thread is the Terminal's `writer`: the kernel never mixes two
// writes to a terminal, however long they are.
long write_output(Pipe& output, Description& slave, std::span<const char> bytes) REQUIRES_JOB_LOCK {
  Wakeups::Thread& writer = output.terminal->writer;
  const bool is_taken = writer.process && writer.thread != thread().real_tid &&
                        job().processes.find_real(writer.process);
  Screen screen(modes_of(output), output.room());
  if (is_taken || !screen.has_room()) {
    if (!(slave.state.flags & O_NONBLOCK)) return need_event(output.event_count);
    return output.observe_fullness(actor()) ? -EAGAIN : need_checkpoint();
  }
  size_t done = 0;
  while (done < bytes.size() && screen.has_room()) screen.show(bytes[done++]);
  if (!output.observe_room(actor(), screen.bytes().size())) return need_checkpoint();
  output.write(actor(), slave, screen.bytes());
  if (done < bytes.size()) writer = {program().real_pid, thread().real_tid};
  return static_cast<long>(done);
}

// ---- Modes.

long discard_input(Pipe& input, Description& through) REQUIRES_JOB_LOCK {
  if (input.unread() == 0) return 0;
  if (!input.observe_contents(actor(), input.unread())) return need_checkpoint();
  return input.consume(actor(), through, input.unread()), 0;
}

long set_modes(int fd, const termios* given, bool flushes) {
  if (!readable(given)) return -EFAULT;
  termios modes = *given;
  modes.c_cflag = (modes.c_cflag & ~(CSIZE | PARENB)) | CS8 | CREAD;  // as the driver has it
  uint64_t words[std::size(Terminal().modes)] = {};
  memcpy(words, &modes, sizeof modes);
  return with_pipe(fd, [&](Pipe& pipe, Description& end) REQUIRES_JOB_LOCK -> long {
    AHEAD_PASS(observe_terminal(pipe));
    Pipe& input = input_of(pipe);
    const bool regroups_input =
        !flushes && input.unread() > 0 && (modes.c_lflag ^ modes_of(pipe).c_lflag) & ICANON;
    if (!is_plain(modes) || regroups_input || is_in_background(fd)) return kTurningReal;
    if (flushes) AHEAD_PASS(discard_input(input, end));
    for (size_t i = 0; i < std::size(words); i++) {
      if (words[i] != pipe.terminal->modes[i])
        master_of(pipe)->edit(actor(), pipe.terminal->modes[i], words[i]);
    }
    return input.announce(), 0;
  });
}

long set_window(int fd, const char* given) {
  uint64_t window;
  if (!readable(given, sizeof window)) return -EFAULT;
  memcpy(&window, given, sizeof window);
  pid_t foreground = 0;
  sys(SYS_ioctl, fd, TIOCGPGRP, &foreground);
  // The kernel signals the foreground whenever it is told of a new size, as it must be if the
  // terminal turns real. So it is told now, and the runtime sends no signal of its own.
  constexpr long kUncommitted = 1;
  for (bool has_waited = false;; has_waited = true) {
    const long result = with_pipe(fd, [&](Pipe& pipe, Description&) REQUIRES_JOB_LOCK -> long {
      AHEAD_PASS(observe_terminal(pipe));
      if (window == pipe.terminal->window) return 0;
      const bool is_heard = foreground != 0 || pipe.terminal->has_had_session;
      if (is_heard && !(has_waited && is_committed())) return kUncommitted;
      master_of(pipe)->edit(actor(), pipe.terminal->window, window);
      if (is_heard) actor().expire_checkpoint();
      return sys(SYS_ioctl, fd, TIOCSWINSZ, &window);
    });
    if (result != kUncommitted) return result;
    AHEAD_PASS(wait_until_committed("resizing a terminal"));
  }
}

// A shell does this twice for each command. Only the job can tell, so the kernel is told at once,
// and is told again after a rollback: see restore_foreground().
long set_foreground(int fd, const pid_t* given) {
  const bool may_be_stopped =
      !((program_mask() | program().ignored) & bit_of(SIGTTOU)) && is_in_background(fd);
  if (may_be_stopped) return make_pipe_real(fd) ?: kRestart;
  if (!readable(given) || *given <= 0) return kUseMount;
  const pid_t group = *given;
  return with_pipe(fd, [&](Pipe& pipe, Description&) REQUIRES_JOB_LOCK -> long {
    AHEAD_PASS(observe_terminal(pipe));
    // Nobody would be resumed, to put it back.
    if (thread().waits_at_end) return kTurningReal;
    const pid_t real = job().processes.groups.real(group);
    job().has_guessed_foreground = true;
    AHEAD_PASS(sys(SYS_ioctl, fd, TIOCSPGRP, &real));
    return master_of(pipe)->edit(actor(), pipe.terminal->foreground, group), 0;
  });
}

// Gives the program a copy of something that is read under the job's lock.
template <class T>
long report(int fd, long place, auto read) {
  T value;
  AHEAD_PASS(with_pipe(fd, [&](Pipe& pipe, Description&) REQUIRES_JOB_LOCK -> long {
    return observe_terminal(pipe) ?: read(pipe, value);
  }));
  return await_verdict() ?: give(reinterpret_cast<T*>(place), value);
}

long count_readable(Pipe& pipe, int& count) REQUIRES_JOB_LOCK {
  if (!pipe.observe_contents(actor(), pipe.unread())) return need_checkpoint();
  count = static_cast<int>(pipe.unread());
  if (&pipe != pipe.terminal->input) return 0;
  const Typed typed(pipe);
  const bool is_canonical = modes_of(pipe).c_lflag & ICANON;
  count = 0;
  for (int i = 0, text = 0; i < static_cast<int>(typed.count); i++) {
    text += typed.keys[i].role != Keystroke::Role::ends_file;
    if (!is_canonical || typed.keys[i].role != Keystroke::Role::plain) count = text;
  }
  return 0;
}

// ---- Opening.

long install_end(OwnedFd& real, Description& end, int flags) {
  return install(
      real, {.kind = Descriptor::Kind::pipe, .cloexec = (flags & O_CLOEXEC) != 0, .shared = &end});
}

// The supervisor keeps each until its closing has been released, and the machine has only so many.
long limit_closed_terminals() REQUIRES_JOB_LOCK {
  uint32_t closed = 0;
  for (const Pipe& pipe : job().channels)
    closed += pipe.terminal && pipe.writer() && pipe.writer()->holders == 0;
  return closed < kMaxClosedTerminals ? 0 : need_progress("terminals that the job has closed");
}

long open_master(const Target& target, int flags) {
  AHEAD_PASS(with_job_lock(limit_closed_terminals));
  const auto open = [&] { return sys(SYS_openat, target.base, target.path, flags); };
  OwnedFd real(open());
  if (real.get() == -ENOSPC) {
    AHEAD_PASS(wait_until_committed("terminals that the job has closed"));
    real.reset(with_all_room(open));
  }
  AHEAD_PASS(real.get());
  unsigned device = 0;
  Terminal terminal;
  if (sys(SYS_ioctl, real.get(), TIOCGDEV, &device) < 0 ||
      sys(SYS_ioctl, real.get(), TCGETS, terminal.modes) < 0)
    return kUseMount;
  terminal.device = device;
  std::ranges::copy(terminal.modes, terminal.first_modes);
  Description* master = nullptr;
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    if (!job().supervisor_files.has_room(SupervisorFiles::Claim::optional)) return kUseMount;
    master = &Description::open(actor(), process(), {.flags = (flags & kKeptFlags) | kLargeFile});
    if (send_to_supervisor({.kept_for = master}, static_cast<int>(real.get())) < 0)
      return master->release(actor(), process()), kUseMount;
    master->count_kernel_fd();
    job().wakeups.supervisor = true;
    return Pipe::make_terminal(*master, terminal), 0;
  }));
  return install_end(real, *master, flags);
}

long find_own(dev_t device, Pipe*& found) REQUIRES_JOB_LOCK {
  found = find_terminal(device);
  if (found && found->nature == Pipe::Nature::turning_real)
    return need_progress("a pipe that the kernel must know");
  return found && found->nature == Pipe::Nature::ours ? 0 : kUseMount;
}

long take_terminal(int fd, dev_t device, long steals) {
  if (const JobLock lock; Pipe* input = find_terminal(device))
    input->terminal->has_had_session = true;
  return acquire_terminal(fd, steals);
}

// `real` has been opened with O_NOCTTY.
long adopt_slave(OwnedFd& real, dev_t device, int flags) {
  // This comes first, while the process depends on nothing of the terminal's and so need not wait.
  if (!(flags & O_NOCTTY) && (flags & O_ACCMODE) != O_WRONLY && program().leads_session)
    retry_on_restart([&] { return take_terminal(static_cast<int>(real.get()), device, 0); });
  Description* slave = nullptr;
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Pipe* input;
    AHEAD_PASS(find_own(device, input));
    if (const long seen = observe_terminal(*input); seen < 0)
      return seen == kTurningReal ? kUseMount : seen;
    Description& master = *master_of(*input);
    if (!(master.state.offset & Terminal::kHasHadSlave))
      master.move(actor(), {Terminal::kHasHadSlave, master.state.flags});
    slave = &Description::open(actor(), process(), {.flags = flags & (kKeptFlags | kLargeFile)});
    slave->move(actor(), slave->state);  // for those who depend on its being open
    slave->pipe = input;
    input->add_end(*slave);
    return 0;
  }));
  return install_end(real, *slave, flags);
}

}  // namespace

long open_own_terminal(Target& target, int flags) {
  const dev_t device = target.status.st_rdev;
  if (!S_ISCHR(target.status.st_mode) || flags & O_ASYNC) return kUseMount;
  AHEAD_PASS(await_verdict());
  if (device == kMultiplexer) return open_master(target, flags);
  if (job().channels.empty()) return kUseMount;
  Pipe* input;
  if (device != kControlling)
    AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK { return find_own(device, input); }));
  OwnedFd real(sys(SYS_openat, target.base, target.path, flags | O_NOCTTY));
  unsigned opened = 0;
  AHEAD_PASS(real.get() < 0 ? real.get() : sys(SYS_ioctl, real.get(), TIOCGDEV, &opened));
  return adopt_slave(real, opened, flags | kLargeFile | (device == kControlling ? O_NOCTTY : 0));
}

long read_terminal(int fd, std::span<char> theirs) {
  const size_t size =
      writable_bytes(theirs.data(), std::min(theirs.size(), Terminal::kOutputBytes));
  if (size == 0) return -EFAULT;
  // The keystrokes are read into the other end.
  const std::span<char> bytes = scratch<char>(Thread::kScratchBytes).last(size);
  const long got = with_pipe(fd, [&](Pipe& pipe, Description& end) REQUIRES_JOB_LOCK -> long {
    AHEAD_PASS(observe_terminal(pipe));
    return &pipe == pipe.terminal->input ? read_input(fd, pipe, end, bytes)
                                         : read_output(fd, pipe, end, bytes);
  });
  return got > 0 ? give_bytes(theirs.data(), bytes.data(), got) ?: got : got;
}

long write_terminal(int fd, std::span<const char> bytes) {
  return with_pipe(fd, [&](Pipe& pipe, Description& end) REQUIRES_JOB_LOCK -> long {
    AHEAD_PASS(observe_terminal(pipe));
    return &pipe == pipe.terminal->input ? write_output(*pipe.partner, end, bytes)
                                         : type_at(*pipe.partner, end, bytes);
  });
}

void end_terminal_write(int fd) {
  Pipe* pipe = own_pipe(fd);
  if (!pipe || !pipe->terminal || pipe->terminal->writer.thread != thread().real_tid) return;
  const JobLock lock;
  pipe->terminal->writer = {};
  output_of(*pipe).announce();
}

long terminal_events(int fd, Pipe& pipe) {
  constexpr long kReadable = POLLIN | POLLRDNORM, kWritable = POLLOUT | POLLWRNORM;
  const long seen = observe_terminal(pipe);
  if (seen == kTurningReal) return kReadable | kWritable | POLLERR | POLLHUP;
  AHEAD_PASS(seen);
  if (&pipe == pipe.terminal->input) {
    const size_t available = Typed(pipe).available;
    if (available > 0 && !pipe.observe_contents(actor(), available * sizeof(Keystroke)))
      return need_checkpoint();
    return (available > 0 ? kReadable : 0) | (pipe.partner->room() >= 2 ? kWritable : 0);
  }
  if (!pipe.observe_writers(actor()) || !pipe.observe_contents(actor(), 1))
    return need_checkpoint();
  const bool has_output = pipe.unread() > 0 || outsider_has_written(fd);
  return kWritable | (has_output ? kReadable : 0) | (has_lost_slaves(pipe) ? POLLHUP : 0);
}

long control_terminal(int fd, unsigned request, long argument) {
  switch (request) {
    case TCGETS:
      return report<termios>(fd, argument,
                             [](Pipe& pipe, termios& modes) { return modes = modes_of(pipe), 0; });
    case TCSETS:
    case TCSETSW:
    case TCSETSF:
      return set_modes(fd, reinterpret_cast<const termios*>(argument), request == TCSETSF);
    case TIOCGWINSZ:
      return report<std::array<char, 8>>(fd, argument, [](Pipe& pipe, std::array<char, 8>& window) {
        return memcpy(window.data(), &pipe.terminal->window, window.size()), 0;
      });
    case TIOCSWINSZ:
      return set_window(fd, reinterpret_cast<const char*>(argument));
    case FIONREAD:
      return report<int>(fd, argument, count_readable);
    case TIOCGPTPEER: {
      AHEAD_PASS(await_verdict());
      OwnedFd real(sys(SYS_ioctl, fd, request, argument | O_NOCTTY));
      AHEAD_PASS(real.get());
      const long slave =
          adopt_slave(real, own_pipe(fd)->terminal->device, static_cast<int>(argument));
      return slave == kUseMount ? make_pipe_real(fd) ?: kRestart : slave;
    }
    case TIOCSCTTY:
      return take_terminal(fd, own_pipe(fd)->terminal->device, argument);
    // Unlocking a new slave is all that the first is used for, and a rollback need not lock it
    // again.
    case TIOCSPTLCK:
    case TIOCGPTN:
    case TIOCGDEV:
    case TIOCOUTQ:
      return sys(SYS_ioctl, fd, request, argument);
    case TCSBRK:  // nothing is ever on its way out
      return 0;
    case TIOCSPGRP:
      return set_foreground(fd, reinterpret_cast<const pid_t*>(argument));
    case TIOCGPGRP:
      AHEAD_PASS(with_pipe(
          fd, [](Pipe& pipe, Description&) REQUIRES_JOB_LOCK { return observe_terminal(pipe); }));
      return await_verdict() ?: kUseMount;
    case TIOCGSID:
    case TIOCNOTTY:
      return kUseMount;
    default:
      return make_pipe_real(fd) ?: kRestart;
  }
}

}  // namespace ahead::run
