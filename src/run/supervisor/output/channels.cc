#include "run/supervisor/output/channels.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/timerfd.h>

#include <asm/termbits.h>
#include <string>
#include <vector>

#include "run/supervisor/output/queued_connections.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

// Nothing tells of an outsider who is blocked in opening a FIFO to read.
constexpr Time kLookForReaders = 10 * kMillisecond;

std::string link_to(int fd) { return "/proc/self/fd/" + std::to_string(fd); }
std::string link_to(const Fd& fd) { return link_to(fd.get()); }

Fd reopen(const Fd& path, int access) {
  return Fd(::open(link_to(path).c_str(), access | O_NONBLOCK | O_CLOEXEC));
}

Fd required(Fd fd) {
  if (!fd)
    abandon_job(
        system_error("cannot give one of the job's pipes or sockets to the kernel").message);
  return fd;
}

// Whether a FIFO has a writer, or has had one since `reader` was opened. It takes no bytes.
bool has_met_writer(const Fd& reader) {
  pollfd state{.fd = reader.get(), .events = POLLIN};
  if (::poll(&state, 1, 0) > 0) return true;
  int spare[2];
  if (::pipe2(spare, O_CLOEXEC) < 0) return true;
  const Fd spare_reader(spare[0]), spare_writer(spare[1]);
  return ::tee(reader.get(), spare[1], 1, SPLICE_F_NONBLOCK) != 0;
}

std::string drain(Pipe& pipe) REQUIRES_JOB_LOCK {
  std::string bytes(pipe.unread(), '\0');
  pipe.drain(bytes);
  return bytes;
}

// What an outsider has written to the real pipe meanwhile goes behind.
void put_in_front(const Fd& both, std::string bytes) {
  if (bytes.empty()) return;
  int theirs = 0;
  ::ioctl(both.get(), FIONREAD, &theirs);
  const size_t ours = bytes.size();
  bytes.resize(ours + theirs);
  bytes.resize(ours + std::max<ssize_t>(::read(both.get(), &bytes[ours], theirs), 0));
  if (std::ssize(bytes) > ::fcntl(both.get(), F_GETPIPE_SZ))
    ::fcntl(both.get(), F_SETPIPE_SZ, std::max(bytes.size(), kPipeBytes));
  if (::write(both.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) required({});
}

// Its ends have been the supervisor's since it was made. Either may have been closed.
void refill_pipe(Pipe& pipe) REQUIRES_JOB_LOCK {
  int any = -1;
  for (const Description* end : {pipe.reader(), pipe.writer()}) {
    if (end && end->kernel_fd >= 0) ::fcntl(any = end->kernel_fd, F_SETFL, end->state.flags);
  }
  if (any < 0) required({});
  if (pipe.capacity != kPipeBytes) ::fcntl(any, F_SETPIPE_SZ, pipe.capacity);
  if (pipe.unread() == 0) return;
  // The program may have given it a mode that would keep us out.
  struct stat status {};
  const bool is_shut =
      ::access(link_to(any).c_str(), R_OK | W_OK) < 0 && ::fstat(any, &status) == 0;
  if (is_shut) ::fchmod(any, S_IRUSR | S_IWUSR);
  put_in_front(required(Fd(::open(link_to(any).c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC))),
               drain(pipe));
  if (is_shut) ::fchmod(any, status.st_mode);
}

void give_to(Description& end, Fd real) REQUIRES_JOB_LOCK {
  end.count_kernel_fd();
  ::fcntl(real.get(), F_SETFL, end.state.flags);
  end.kernel_fd = real.release();
}

// ---- Socket pairs.

// A connection is reset if its listener is closed first. Any call would take that error.
bool has_failed(const Fd& socket) {
  pollfd state{.fd = socket.get()};
  return ::poll(&state, 1, 0) > 0;
}

// Writes what is unread in `pipe` through the real socket that now writes there.
void refill(const Fd& writer, Pipe& pipe) REQUIRES_JOB_LOCK {
  const std::string bytes = drain(pipe);
  const auto is_reset = [&] { return pipe.is_connection() && has_failed(writer); };
  if (is_reset()) return;
  int usual = 0;
  socklen_t length = sizeof usual;
  ::getsockopt(writer.get(), SOL_SOCKET, SO_SNDBUF, &usual, &length);
  const auto set_buffer = [&](int size) {
    ::setsockopt(writer.get(), SOL_SOCKET, SO_SNDBUF, &size, sizeof size);
  };
  bool is_enlarged = false;
  for (std::string_view rest = bytes; !rest.empty();) {
    uint64_t size = rest.size();
    if (pipe.kind == Pipe::Kind::messages) {
      std::memcpy(&size, rest.data(), sizeof size);
      rest.remove_prefix(sizeof(Pipe::MessageHeader));
    }
    const auto send = [&] {
      return ::send(writer.get(), rest.data(), size, MSG_DONTWAIT | MSG_NOSIGNAL);
    };
    ssize_t sent = send();
    if (sent < 0 && !std::exchange(is_enlarged, true)) set_buffer(kSocketPairBytes), sent = send();
    if (sent < 0 && is_reset()) break;
    if (sent < 0) required({});
    rest.remove_prefix(sent);
  }
  if (is_enlarged) set_buffer(usual / 2);  // the kernel doubles it
}

// `pipe` is the one that this end reads.
void shut_down_as_job_has(const Fd& real, const Pipe& pipe) REQUIRES_JOB_LOCK {
  Description* end = pipe.reader();
  if (!end) return;
  if (pipe.is_connection() && !(end->state.offset & Socket::kIsConnecting) && !has_failed(real)) {
    const sockaddr anywhere{.sa_family = AF_INET, .sa_data = {}};  // it is connected already
    std::ignore = ::connect(real.get(), &anywhere, sizeof anywhere);
  }
  if (end->state.offset & Pipe::kShutWrite) ::shutdown(real.get(), SHUT_WR);
  if (end->state.offset & Pipe::kShutRead) ::shutdown(real.get(), SHUT_RD);
}

// Takes the supervisor's copy of the socket that reads `pipe`. An unaccepted end has none.
Fd take_copy(Pipe& pipe) REQUIRES_JOB_LOCK {
  if (std::exchange(pipe.supervisor_files, 0) == 0) return {};
  job().supervisor_files.remove(1);
  return required(Fd(std::exchange(pipe.path_fd, -1)));
}

// The pair stays the one that its creator made, whose credentials an outsider may ask for.
void refill_pair(Pipe& pipe) REQUIRES_JOB_LOCK {
  Pipe &one = pipe.partner->socket->has_ended_first ? *pipe.partner : pipe, &other = *one.partner;
  // A checkpoint may keep a closed end open for a while yet. With unread bytes it is reset instead.
  const bool sends_end = one.is_connection() && !one.has_readers() && one.unread() == 0 &&
                         (!one.reader() || one.reader()->last_use <= job().journal.released);
  const Fd ones = take_copy(one), others = take_copy(other);
  one.socket->apply_options(ones.get());
  other.socket->apply_options(others.get());
  refill(others, one);
  refill(ones, other);
  if (sends_end) ::shutdown(ones.get(), SHUT_WR);
  shut_down_as_job_has(ones, one);
  shut_down_as_job_has(others, other);
}

// Once both ends of a connection have been closed for good, the kernel hears of it, and in the
// job's order: the end that was first is the one that keeps its port.
void end_if_closed(Pipe& pipe, Position through) REQUIRES_JOB_LOCK {
  const auto is_closed = [&](const Pipe& read) {
    return !read.has_readers() && (!read.reader() || read.reader()->last_use <= through) &&
           read.path_fd >= 0;
  };
  if (pipe.nature != Pipe::Nature::ours || !is_closed(pipe) || !is_closed(*pipe.partner)) return;
  Pipe& first = pipe.socket->has_ended_first ? pipe : *pipe.partner;
  for (Pipe* each : {&first, first.partner}) {
    const Fd end = take_copy(*each);
    each->socket->apply_options(end.get());
    ::shutdown(end.get(), SHUT_WR);
  }
}

// Whether the connection can turn real now. One that is still queued goes with its listener.
bool leave_queue(Pipe& pipe) REQUIRES_JOB_LOCK {
  Pipe& connection = pipe.reader() && pipe.reader()->is_queued ? *pipe.partner : pipe;
  if (!connection.writer() || !connection.writer()->is_queued) return true;
  for (Pipe& listener : job().channels) {
    if (listener.kind == Pipe::Kind::listener && listener.is_in_queue(connection) &&
        listener.reader()->kernel_fd >= 0)
      return listener.leave_to_kernel(), false;
  }
  return reset_queued(connection), true;
}

// Whether the listener can turn real now, with its queue moved to the kernel's.
bool move_queue(Pipe& listener) REQUIRES_JOB_LOCK {
  listener.give_up_queue();
  for (const Pipe& pipe : job().channels) {
    if (listener.is_in_queue(pipe) && !pipe.may_turn_real()) return false;
  }
  // Without it, its last close has been released, and leave_queue() resets them.
  const Fd real(listener.reader()->kernel_fd.exchange(-1));
  if (!real) return true;
  const Pipe* first = listener.first_queued();
  if (!first) return true;
  admit_only(real, *first);
  pollfd arrival{.fd = real.get(), .events = POLLIN, .revents = 0};
  const bool has_outsider = ::poll(&arrival, 1, 0) > 0;
  // Its backlog may be too small for them all.
  const uint32_t backlog = listener.socket->backlog;
  ::listen(real.get(), static_cast<int>(backlog + listener.count_queued() + 1));
  while (Pipe* connection = listener.first_queued()) {
    if (has_outsider) {
      keep_in_front(*listener.reader(), *connection);
    } else {
      requeue_in_kernel(real, *connection);
    }
    refill_pair(*connection);
    connection->finish_turning_real();
  }
  ::listen(real.get(), static_cast<int>(backlog));
  admit_all(real);
  return true;
}

// ---- Pseudo-terminals.

// True if an outsider has changed any, through the kernel. Those changes then count as the last.
bool adopt_outsiders_modes(int master, Terminal& terminal) {
  uint64_t real[std::size(Terminal().modes)] = {};
  if (::ioctl(master, TCGETS, real) < 0 || std::ranges::equal(real, terminal.first_modes))
    return false;
  for (size_t i = 0; i < std::size(real); i++) {
    const uint64_t changed = real[i] ^ terminal.first_modes[i];
    terminal.modes[i] = (terminal.modes[i] & ~changed) | (real[i] & changed);
  }
  return true;
}

// The bytes have been through the line discipline already, so it is switched off while they go in.
// Returns the slave if that has been opened for this, and nobody has closed one before.
Fd refill_terminal(Pipe& input) REQUIRES_JOB_LOCK {
  if (!input.writer()) return {};  // it has been hung up, and its bytes are lost
  const int master = input.writer()->kernel_fd;
  Terminal& terminal = *input.terminal;
  adopt_outsiders_modes(master, terminal);
  const std::string keys = drain(input), shown = drain(*input.partner);
  pollfd hang_up{.fd = master};
  const bool is_untouched =
      !(input.writer()->state.offset & Terminal::kHasHadSlave) && ::poll(&hang_up, 1, 0) == 0;
  Fd slave;
  if (!keys.empty() || !shown.empty()) {
    // A program can type before it calls unlockpt.
    int was_locked = 0, unlocked = 0;
    ::ioctl(master, TIOCGPTLCK, &was_locked);
    if (was_locked) ::ioctl(master, TIOCSPTLCK, &unlocked);
    slave = required(Fd(::ioctl(master, TIOCGPTPEER, O_RDWR | O_NOCTTY | O_NONBLOCK | O_CLOEXEC)));
    if (was_locked) ::ioctl(master, TIOCSPTLCK, &was_locked);
    termios given;
    std::memcpy(&given, terminal.modes, sizeof given);
    termios bare{.c_cflag = given.c_cflag, .c_lflag = given.c_lflag & ICANON};
    std::string typed;
    for (size_t at = 0; at < keys.size(); at += sizeof(Terminal::Keystroke)) {
      const auto& key = reinterpret_cast<const Terminal::Keystroke&>(keys[at]);
      if (key.role == Terminal::Keystroke::Role::ends_file) bare.c_cc[VEOF] = key.byte;
      typed += key.byte;
    }
    ::ioctl(master, TCSETS, &bare);
    if (::write(slave.get(), shown.data(), shown.size()) != std::ssize(shown) ||
        ::write(master, typed.data(), typed.size()) != std::ssize(typed))
      required({});
    // The kernel takes them in by a thread of its own, and a poll waits for that.
    pollfd taken{.fd = slave.get(), .events = POLLIN};
    for (int look = 0; look < 2 && !typed.empty(); look++) ::poll(&taken, 1, 0), ::usleep(500);
  }
  ::ioctl(master, TCSETS, terminal.modes);
  // The kernel has this size already, unless a rollback has taken back a change.
  ::ioctl(master, TIOCSWINSZ, &terminal.window);
  return is_untouched ? std::move(slave) : Fd();
}

// ---- Pidfds. The kernel's own would be readable as soon as a rollback replaced the process.

void tend_pidfd(Pipe& pidfd) REQUIRES_JOB_LOCK {
  Description& end = *pidfd.reader();
  if (end.kernel_fd < 0) give_to(end, required(Fd(::eventfd(0, EFD_CLOEXEC))));
  const Process* watched = find_watched(pidfd);
  const bool has_ended = !watched || (watched->state != Process::State::running &&
                                      watched->life.at() <= job().journal.released);
  pollfd state{.fd = end.kernel_fd, .events = POLLIN};
  if (has_ended && ::poll(&state, 1, 0) == 0) ::eventfd_write(end.kernel_fd, 1);
}

// A rollback to an earlier checkpoint would bring the placeholder back.
bool has_adopted_for_good(const Process& holder, const Hold& hold) {
  const Process& actor = holder.lender ? *holder.lender : holder;
  for (const Checkpoint* one = actor.checkpoint; one; one = one->earlier) {
    if (one->at <= hold.adopted_at) return false;
  }
  return hold.adopted_at != 0;
}

void close_adopted_ends() REQUIRES_JOB_LOCK {
  std::map<Description*, uint32_t> adopters;
  job().processes.for_each([&](const Process& holder) {
    for (const Hold& hold : holder.holds) {
      if (has_adopted_for_good(holder, hold)) adopters[hold.description]++;
    }
  });
  for (const auto& [end, count] : adopters) {
    const bool is_spare = end->pipe->is_pipe_or_fifo() && count == end->holders &&
                          end->last_use <= job().journal.released;
    if (!is_spare || end->kernel_fd < 0) continue;
    ::close(end->kernel_fd.exchange(-1));
    job().supervisor_files.remove(std::exchange(end->is_counted, false));
  }
}

bool has_copy_of_an_end(const Pipe& pipe) {
  return (pipe.reader() && pipe.reader()->kernel_fd >= 0) ||
         (pipe.writer() && pipe.writer()->kernel_fd >= 0);
}

bool is_ready_to_turn(const Pipe& pipe) {
  const auto is_on_its_way = [&](const Description* end) {
    return pipe.kind == Pipe::Kind::pipe && end && end->holders > 0 && end->kernel_fd < 0;
  };
  return pipe.nature == Pipe::Nature::turning_real && pipe.may_turn_real() &&
         !is_on_its_way(pipe.reader()) && !is_on_its_way(pipe.writer());
}

}  // namespace

void look_for_outsiders_at_terminals() {
  for (Pipe& input : job().channels) {
    if (!input.terminal || input.nature != Pipe::Nature::ours || !input.has_writers()) continue;
    const int master = input.writer()->kernel_fd;
    if (int is_locked = 0; ::ioctl(master, TIOCGPTLCK, &is_locked) < 0 || is_locked) continue;
    const uint64_t taken = input.bytes_taken();
    const auto before = std::exchange(input.terminal->taken_at_last_look,
                                      input.unread() > 0 ? std::optional(taken) : std::nullopt);
    const bool lies_unread = input.unread() > 0 && before == taken && !input.next_write();
    Terminal copy = *input.terminal;
    if (lies_unread || adopt_outsiders_modes(master, copy)) input.begin_turning_real();
  }
}

Channels::Mirror& Channels::mirror_of(const Pipe& fifo) {
  const auto [found, is_new] = mirrors_.try_emplace(&fifo);
  Mirror& mirror = found->second;
  mirror.is_wanted = true;
  if (!is_new) return mirror;
  mirror.path = Fd(::fcntl(fifo.path_fd, F_DUPFD_CLOEXEC, 0));
  mirror.is_unreachable = !mirror.path || ::access(link_to(mirror.path).c_str(), R_OK | W_OK) < 0;
  return mirror;
}

void Channels::start_listening() {
  if (!inotify_) {
    inotify_ = Fd(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    timer_ = Fd(::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC));
    if (!epoll_) epoll_ = Fd(::epoll_create1(EPOLL_CLOEXEC));
    epoll_event readable{.events = EPOLLIN};
    for (const Fd* source : {&inotify_, &timer_})
      ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, source->get(), &readable);
    events_ = epoll_.get();
  }
}

void Channels::keep_slave(Fd slave) {
  if (!slave || !job().supervisor_files.has_room(SupervisorFiles::Claim::needed)) return;
  start_listening();
  const int watch = ::inotify_add_watch(inotify_.get(), link_to(slave).c_str(), IN_CLOSE);
  if (watch < 0) return;
  epoll_event hang_up{};
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, slave.get(), &hang_up);
  job().supervisor_files.add(1);
  kept_slaves_[watch].fd = std::move(slave);
}

void Channels::close_spent_slaves() {
  std::erase_if(kept_slaves_, [&](const auto& entry) {
    const auto& [watch, slave] = entry;
    pollfd hang_up{.fd = slave.fd.get()};
    if (!slave.has_lost_another && ::poll(&hang_up, 1, 0) == 0) return false;
    ::inotify_rm_watch(inotify_.get(), watch);
    const JobLock lock;
    return job().supervisor_files.remove(1), true;
  });
}

bool Channels::start_watching(Mirror& mirror) {
  start_listening();
  if (mirror.watch < 0)
    mirror.watch =
        ::inotify_add_watch(inotify_.get(), link_to(mirror.path).c_str(), IN_OPEN | IN_MODIFY);
  return mirror.watch >= 0;
}

// The events of the supervisor's own opens look like anybody's, so those are `ignored`.
void Channels::read_news(const Mirror* ignored) {
  alignas(inotify_event) char bytes[4096];
  for (ssize_t got; inotify_ && (got = ::read(inotify_.get(), bytes, sizeof bytes)) > 0;) {
    for (ssize_t at = 0; at < got;) {
      const auto& event = reinterpret_cast<const inotify_event&>(bytes[at]);
      at += static_cast<ssize_t>(sizeof event + event.len);
      if (kept_slaves_.contains(event.wd)) kept_slaves_[event.wd].has_lost_another = true;
      for (auto& [fifo, mirror] : mirrors_) {
        const bool counts = event.mask & (&mirror == ignored ? IN_MODIFY : IN_MODIFY | IN_OPEN);
        mirror.has_news |= event.mask & IN_Q_OVERFLOW || (event.wd == mirror.watch && counts);
      }
    }
  }
}

// An outsider who has come before our own opens is found by what they meet: opening to write works
// only if there is a reader.
bool Channels::follow(Mirror& mirror, Sides sides) {
  if (!start_watching(mirror)) return true;
  if (mirror.has_news && mirror.writer) return true;
  mirror.has_news = false;
  if (mirror.reader && !mirror.writer && has_met_writer(mirror.reader)) return true;
  if (!sides.writes && mirror.writer) {
    mirror.writer = {};
    // Our reader would report that close for good, as if an outsider had written and gone, and the
    // job's reader would get an early end of file. A new one has met no writer yet.
    if (mirror.reader) {
      mirror.reader = reopen(mirror.path, O_RDONLY);
      read_news(&mirror);
      mirror.has_news |= mirror.reader && has_met_writer(mirror.reader);
    }
  }

  if (sides.writes && !mirror.writer) {
    mirror.reader = {};
    if ((mirror.writer = reopen(mirror.path, O_WRONLY))) return true;
    must_look_again_ |= sides.writer_waits;
    if (sides.writer_waits) return false;
  }
  if (!mirror.reader && (sides.reads || (sides.writes && !mirror.writer))) {
    mirror.reader = reopen(mirror.path, O_RDONLY);
    if (!mirror.writer && has_met_writer(mirror.reader)) return true;
    if (sides.writes && !mirror.writer) mirror.writer = reopen(mirror.path, O_WRONLY);
    read_news(&mirror);
    mirror.has_news |= !mirror.writer && has_met_writer(mirror.reader);
  }
  if (!sides.reads) mirror.reader = {};
  return mirror.has_news;
}

void Channels::tend_fifo(Pipe& fifo, Position through) {
  Sides sides;
  bool is_held = false;
  {
    const JobLock lock;
    for (const Description* end = fifo.more_ends(); end; end = end->next_end) {
      if (end->opened_at > through || (end->holders == 0 && end->released.at() <= through))
        continue;
      const int access = end->state.flags & O_ACCMODE;
      is_held |= end->holders > 0;
      sides.reads |= access != O_WRONLY;
      sides.writes |= access != O_RDONLY;
      sides.writer_waits |= access == O_WRONLY && end->state.offset & Pipe::kAwaitsPartner;
    }
  }
  if (!is_held && !(mirrors_.contains(&fifo) && (sides.reads || sides.writes))) return;
  Mirror& mirror = mirror_of(fifo);
  if (mirror.is_unreachable || fifo.nature != Pipe::Nature::ours) return;
  // Once it has been found, it stays found.
  if (!fifo.fifo.has_outside_partner && !follow(mirror, sides)) return;

  const JobLock lock;
  fifo.fifo.has_outside_partner = mirror.watch >= 0;
  if (fifo.nature != Pipe::Nature::ours) return;
  must_look_again_ |= is_being_spliced(fifo);
  if (!is_being_spliced(fifo)) fifo.begin_turning_real();
}

void Channels::replace_fifo(Pipe& fifo) {
  Mirror& mirror = mirror_of(fifo);
  if (mirror.is_unreachable) {
    // Its name has gone, so any pipe will do.
    int ends[2];
    if (::pipe2(ends, O_CLOEXEC | O_NONBLOCK) < 0) required({});
    mirror.reader = Fd(ends[0]), mirror.writer = Fd(ends[1]);
    mirror.path = required(Fd(::open(link_to(mirror.reader).c_str(), O_PATH | O_CLOEXEC)));
  }

  const JobLock lock;
  const auto waits = [&](const Description& end) {
    return end.state.offset & Pipe::kAwaitsPartner && !fifo.fifo.has_outside_partner;
  };
  const auto open_ends = [&](int access, bool waiting) REQUIRES_JOB_LOCK {
    for (Description* end = fifo.more_ends(); end; end = end->next_end) {
      if ((end->state.flags & O_ACCMODE) != access || waits(*end) != waiting) continue;
      // The mirror's reader has seen the outsider's open, and so will report its close.
      const bool takes_mirror = access == O_RDONLY && !waiting && mirror.reader;
      give_to(*end,
              takes_mirror ? std::move(mirror.reader) : required(reopen(mirror.path, access)));
    }
  };
  // A reader that is opened before a writer hears of it when that closes.
  open_ends(O_RDONLY, false);
  bool has_had_writer = fifo.unread() > 0;
  for (const Description* end = fifo.more_ends(); end; end = end->next_end)
    has_had_writer |= !(end->state.offset & Pipe::kAwaitsPartner) ||
                      (!waits(*end) && (end->state.flags & O_ACCMODE) == O_WRONLY);
  if (has_had_writer) {
    const Fd both = required(reopen(mirror.path, O_RDWR));
    put_in_front(both, drain(fifo));
    open_ends(O_RDWR, false);
    open_ends(O_WRONLY, false);
  }
  open_ends(O_RDONLY, true);
  mirror.is_wanted = false;
  mirror.reader = {}, mirror.writer = {};
  fifo.finish_turning_real();
}

void Channels::tend(Position through) {
  through_ = through = std::max(through, through_);
  has_fifos_ = false;
  if (has_fronts_) {
    const JobLock lock;
    has_fronts_ = reset_abandoned_fronts();
  }
  if (job().channels.empty() && mirrors_.empty() && kept_slaves_.empty()) return;
  std::vector<Pipe*> fifos;
  {
    const JobLock lock;
    bool keeps_real_pipe = false;
    for (Pipe& pipe : job().channels) {
      if (pipe.kind == Pipe::Kind::fifo && pipe.nature != Pipe::Nature::real)
        fifos.push_back(&pipe);
      const bool is_listener = pipe.kind == Pipe::Kind::listener;
      const bool turns =
          is_ready_to_turn(pipe) && pipe.is_made_real_by_supervisor() &&
          pipe.kind != Pipe::Kind::fifo &&
          (is_listener ? move_queue(pipe) : !pipe.is_connection() || leave_queue(pipe));
      if (pipe.kind == Pipe::Kind::process && (turns || pipe.nature == Pipe::Nature::real))
        tend_pidfd(pipe);
      if (turns && pipe.kind == Pipe::Kind::pipe) refill_pipe(pipe);
      keeps_real_pipe |= pipe.kind == Pipe::Kind::pipe && has_copy_of_an_end(pipe);
      if (turns && pipe.socket && !is_listener) refill_pair(pipe);
      if (pipe.is_connection()) end_if_closed(pipe, through);
      if (turns && pipe.terminal) keep_slave(refill_terminal(pipe));
      if (turns) pipe.finish_turning_real();
      has_fronts_ |= turns && is_listener;
    }
    if (keeps_real_pipe || !job().supervisor_files.has_room(SupervisorFiles::Claim::optional))
      close_adopted_ends();
  }

  has_fifos_ = !fifos.empty();
  read_news(nullptr);
  close_spent_slaves();
  must_look_again_ = false;
  for (auto& [fifo, mirror] : mirrors_) mirror.is_wanted = false;
  for (Pipe* fifo : fifos) {
    tend_fifo(*fifo, through);
    if (is_ready_to_turn(*fifo)) replace_fifo(*fifo);
  }
  std::erase_if(mirrors_, [&](const auto& entry) {
    const Mirror& mirror = entry.second;
    // The next Pipe of the same FIFO has the same watch.
    const auto shares_watch = [&](const auto& other) {
      return other.second.is_wanted && other.second.watch == mirror.watch;
    };
    if (mirror.watch >= 0 && std::ranges::none_of(mirrors_, shares_watch))
      ::inotify_rm_watch(inotify_.get(), mirror.watch);
    return !mirror.is_wanted;
  });
  for (const auto& [fifo, mirror] : mirrors_)
    must_look_again_ |= mirror.has_news && fifo->nature == Pipe::Nature::ours;
  const itimerspec next{.it_value = to_span(must_look_again_ ? kLookForReaders : 0)};
  if (timer_) ::timerfd_settime(timer_.get(), 0, &next, nullptr);
}

}  // namespace ahead::run
