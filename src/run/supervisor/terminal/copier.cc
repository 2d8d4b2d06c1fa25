#include "run/supervisor/terminal/copier.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "base/limits.h"
#include "run/supervisor/start/command_group.h"
#include "run/supervisor/start/command_stop.h"
#include "run/supervisor/stops.h"

namespace ahead::run {
namespace {

// How far the screen may fall behind before writers are kept waiting.
constexpr size_t kWindowBytes = 4 * kMiB;
// What the kernel's pseudo-terminal holds at most, and so what Ctrl-C discards on any other.
constexpr size_t kKernelBytes = 68 * kKiB;
// For the rest of a mark, for the foreground, and for the echo of Ctrl-Z.
constexpr Time kMoment = 100 * kMillisecond;
// For the screen to take what a pager has written just before it stopped.
constexpr Time kLongestTidying = kSecond;

bool is_told_to_end() {
  sigset_t pending;
  const sigset_t endings = set_of({SIGHUP, SIGINT, SIGQUIT, SIGTERM});
  ::sigpending(&pending);
  ::sigandset(&pending, &pending, &endings);
  return !::sigisemptyset(&pending);
}

}  // namespace

Copier::Copier(Screen screen, Ends ends, uint64_t mark_secret)
    : screen_(screen), ends_(std::move(ends)), queue_(mark_secret) {}

Status Copier::start(pid_t group, std::string keys) {
  keys_ = std::move(keys);
  group_ = group;
  const sigset_t ours = set_of({SIGWINCH, SIGTSTP, SIGCONT});
  ::pthread_sigmask(SIG_BLOCK, &ours, nullptr);
  signals_ = Fd(::signalfd(-1, &ours, SFD_CLOEXEC | SFD_NONBLOCK));
  wake_ = Fd(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!signals_ || !wake_) return system_error("cannot copy the job's terminal");
  Screen::copy_size_to(ends_.master.get());
  if (!writer_.try_to_start() || !try_to_start_thread([this] { run(); }))
    return Error{EAGAIN, kCannotStartThread};
  return {};
}

void Copier::follow_command() {
  has_news_of_stop_ = true;
  ::eventfd_write(wake_.get(), 1);
}

void Copier::finish(bool is_asked_for) {
  const std::future<void> finished = finished_.get_future();
  is_finishing_ = true;
  ::eventfd_write(wake_.get(), 1);
  for (uint64_t writes = writes_;
       finished.wait_for(std::chrono::seconds(1)) != std::future_status::ready;) {
    if (std::exchange(writes, writes_) == writes_ && (is_asked_for || is_told_to_end())) break;
  }
}

void Copier::run() {
  while (!has_read_all_ || is_writing_ || queue_.ready_bytes() > 0) {
    await_news();
    if (is_finishing_ && !std::exchange(has_read_all_, true)) {
      ::shutdown(ends_.supervisor.get(), SHUT_RD);
      while (read_supervisor()) continue;
      empty_terminal();
      queue_.give_up_marks();
      while (read_notices()) continue;
    }
    if (has_news_of_stop_.exchange(false) && command_stop().signal()) plan_suspension();
    if (is_ready_to_suspend()) suspend();
    if (!has_screen_) take_screen_if_ours();
    show_next();
    const FromCopier progress = queue_.progress();
    if (progress != told_ &&
        ::send(ends_.supervisor.get(), &progress, sizeof progress, MSG_DONTWAIT | MSG_NOSIGNAL) > 0)
      told_ = progress;
  }
  finished_.set_value();
}

void Copier::await_news() {
  const bool has_room = !has_read_all_ && queue_.all_bytes() < kWindowBytes;
  // What waits behind a mark does not count here, since only the supervisor can free it.
  const bool takes_confirmed = !has_read_all_ && queue_.ready_bytes() < kWindowBytes;
  const auto events_if = [](bool wanted, short events) { return wanted ? events : short{0}; };
  pollfd sources[] = {
      {ends_.master ? STDIN_FILENO : -1, events_if(has_screen_ && keys_.empty(), POLLIN)},
      {ends_.master.get(), static_cast<short>(POLLPRI | events_if(has_room, POLLIN) |
                                              events_if(!keys_.empty(), POLLOUT))},
      {takes_confirmed ? ends_.supervisor.get() : -1, POLLIN},
      {has_read_all_ ? -1 : ends_.notices.get(), POLLIN},
      {signals_.get(), POLLIN},
      {wake_.get(), POLLIN}};
  const auto& [keyboard, terminal, supervisor, notices, signals, wake] = sources;
  const bool awaits_rest = has_room && queue_.has_fragment();
  // Nothing tells a job that runs in the background that `fg` has been typed.
  const bool looks_again = awaits_rest || suspend_at_ || !has_screen_;
  ::poll(sources, std::size(sources), looks_again ? kMoment / kMillisecond : -1);

  if (signals.revents) hear_signal();
  if (keyboard.revents & ~POLLIN) hang_up();
  if (keyboard.revents == POLLIN && has_screen_) read_keys();
  if (!keys_.empty()) write_keys();
  if (terminal.revents & (POLLIN | POLLPRI)) read_terminal();
  if (awaits_rest && read_clock() >= last_read_ + kMoment && !read_terminal())
    queue_.give_up_fragment();
  // What --explain says comes after the command's last output.
  if (supervisor.revents || notices.revents) {
    while ((notices.revents || queue_.ready_bytes() < kWindowBytes) && read_supervisor()) continue;
  }
  if (notices.revents) empty_terminal(), read_notices();
  if (eventfd_t count; wake.revents) ::eventfd_read(wake_.get(), &count);
}

void Copier::read_keys() {
  char keys[kPage];
  const ssize_t got = ::read(STDIN_FILENO, keys, sizeof keys);
  if (got > 0) keys_.append(keys, got);
  if (got < 0 && errno == EIO) has_screen_ = false;
  termios modes;
  if (::tcgetattr(ends_.slave.get(), &modes) < 0 || !(modes.c_lflag & ICANON) ||
      queue_.padding().empty())
    return;
  empty_terminal();
  const std::string padding = queue_.padding();
  std::ignore = ::write(ends_.slave.get(), padding.data(), padding.size());
}

void Copier::write_keys() {
  const ssize_t written = ::write(ends_.master.get(), keys_.data(), keys_.size());
  if (termios modes; written > 0 && ::tcgetattr(ends_.slave.get(), &modes) == 0 &&
                     (modes.c_lflag & (ISIG | NOFLSH)) == ISIG) {
    is_interrupted_ |= std::ranges::any_of(keys_.substr(0, written), [&](cc_t key) {
      return key != _POSIX_VDISABLE && (key == modes.c_cc[VINTR] || key == modes.c_cc[VQUIT]);
    });
  }
  if (written >= 0 || errno != EAGAIN) keys_.erase(0, written < 0 ? keys_.size() : written);
}

// False if it had nothing.
bool Copier::read_terminal() {
  char packet[1 + kPage];
  const ssize_t got = ::read(ends_.master.get(), packet, sizeof packet);
  if (got <= 0) return false;
  last_read_ = read_clock();
  bytes_read_ += got;
  queue_.add_from_kernel({packet + 1, static_cast<size_t>(got - 1)});
  if (packet[0] & (TIOCPKT_STOP | TIOCPKT_START)) is_paused_ = packet[0] & TIOCPKT_STOP;
  // Ctrl-C ends a flood at once, and not a window later. Ctrl-Z flushes too, but its command
  // will go on.
  if (packet[0] & TIOCPKT_FLUSHWRITE && std::exchange(is_interrupted_, false) &&
      queue_.ready_bytes() > kKernelBytes)
    queue_.discard_ready();
  return true;
}

// Reads all that it has now, though a writer may keep it from ever being empty.
void Copier::empty_terminal() {
  for (const uint64_t end = bytes_read_ + 2 * kKernelBytes; bytes_read_ < end && read_terminal();)
    continue;
}

bool Copier::read_supervisor() {
  ToCopier header;
  char message[sizeof header + kMaxRecordData];
  const ssize_t got = ::recv(ends_.supervisor.get(), message, sizeof message, MSG_DONTWAIT);
  // That only says that it has ended with some of our news unread. Its own is still to come.
  if (got < 0) return errno == ECONNRESET;
  if (got == 0) return ends_.supervisor = Fd(), false;
  std::memcpy(&header, message, sizeof header);
  const std::string_view bytes(message + sizeof header, got - sizeof header);
  if (!bytes.empty() && !queue_.has_seen_mark(header.at)) empty_terminal();
  queue_.add_confirmed(header, bytes);
  return true;
}

bool Copier::read_notices() {
  char text[kPipeBytes];
  const ssize_t got = ::read(ends_.notices.get(), text, sizeof text);
  if (got > 0) queue_.add_notice({text, static_cast<size_t>(got)});
  return got > 0;
}

void Copier::hear_signal() {
  signalfd_siginfo info;
  if (::read(signals_.get(), &info, sizeof info) != sizeof info) return;
  const auto sender = static_cast<pid_t>(info.ssi_pid);
  if (sender == ::getpid()) return;  // a stop that follow() has thought better of
  const bool is_from_leader = sender == group_;
  const bool continues_group = info.ssi_signo == SIGCONT && suspend_at_;
  if (info.ssi_code != SI_KERNEL && !is_from_leader && !continues_group &&
      !CommandStop::is_from_parent(info))
    command_group().signal_command(static_cast<int>(info.ssi_signo));
  if (info.ssi_signo == SIGWINCH) Screen::copy_size_to(ends_.master.get());
  if (info.ssi_signo == SIGTSTP) {
    has_had_stop_ = true;
    stops_script_ |= is_from_leader && info.ssi_int;
    stands_in_ = command_stop().stands_in();
    if (stops_script_ || stands_in_) plan_suspension();
  }
  if (info.ssi_signo != SIGCONT) return;
  take_screen_if_ours();
  if (continues_group && !CommandStop::is_from_parent(info)) continue_command();
}

void Copier::show_next() {
  if (is_writing_ || is_paused_) return;
  std::string bytes = queue_.take();
  if (bytes.empty()) return;
  is_writing_ = true;
  writer_.post([this, bytes = std::move(bytes)] {
    std::ignore = write_all(STDOUT_FILENO, bytes);  // the poll for keys tells of a hang-up
    writes_++;
    is_writing_ = false;
    ::eventfd_write(wake_.get(), 1);
  });
}

void Copier::plan_suspension() {
  if (!suspend_at_) suspend_at_ = read_clock() + kMoment;
}

bool Copier::is_ready_to_suspend() {
  const Time now = read_clock();
  if (!suspend_at_ || now < suspend_at_) return false;
  if (has_read_all_ || queue_.ready_bytes() > kKernelBytes) return true;  // it is no pager
  while (queue_.ready_bytes() <= kKernelBytes && read_supervisor()) continue;
  empty_terminal();
  return (!is_writing_ && queue_.ready_bytes() == 0) || now >= suspend_at_ + kLongestTidying;
}

void Copier::continue_command() {
  suspend_at_ = 0;
  has_had_stop_ = stops_script_ = stands_in_ = false;
  const pid_t command = command_group().command(), own = command ? ::getpgid(command) : 0;
  command_stop().forget();
  ::kill(-group_, SIGCONT);
  if (own > 1 && own != group_) ::kill(-own, SIGCONT);
}

void Copier::suspend() {
  suspend_at_ = 0;
  const int reason = command_stop().signal();
  const bool is_certain = stops_script_ || stands_in_;
  if (!is_certain && !reason) return;
  if (has_screen_) screen_.restore();
  if (is_certain) {
    // The user's shell may continue us as soon as the script has stopped, so our own comes first.
    raise_stop(SIGTSTP);
    if (stops_script_) ::kill(0, SIGTSTP);
    let_raised_stop_act(SIGTSTP);
  }
  if (!is_certain && !command_stop().follow()) return take_screen_if_ours();
  const std::optional<signalfd_siginfo> ending = take_pending(set_of({SIGCONT}));
  take_screen_if_ours();
  if (ending && CommandStop::is_from_parent(*ending)) return;
  // Where no shell could continue us the kernel drops the stop, as it would have the command's.
  if (ending || pending_job_control() || has_had_stop_ || reason != SIGSTOP) continue_command();
}

void Copier::take_screen_if_ours() {
  has_screen_ = Screen::is_in_foreground();
  if (!has_screen_) return;
  screen_.make_raw();
  Screen::copy_size_to(ends_.master.get());
}

void Copier::hang_up() {
  ends_.master = Fd();
  is_paused_ = false;
}

}  // namespace ahead::run
