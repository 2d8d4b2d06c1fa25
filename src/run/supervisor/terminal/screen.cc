#include "run/supervisor/terminal/screen.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>

namespace ahead::run {
namespace {

// What the kernel keeps of a terminal's input.
constexpr size_t kMostKeys = 4095;
// Far more than waits behind that. Keys that never stop coming must not keep the job from starting.
constexpr size_t kMostPasted = 256 * kMostKeys;

unsigned device_of(int fd) {
  unsigned device = 0;
  ::ioctl(fd, TIOCGDEV, &device);
  return device;
}

bool may(int fd, int access) {
  const int granted = ::fcntl(fd, F_GETFL) & O_ACCMODE;
  return granted == access || granted == O_RDWR;
}

// One line in canonical mode, which is empty for the end of the file.
std::optional<std::string> read_what_is_ready() {
  pollfd state{.fd = STDIN_FILENO, .events = POLLIN};
  if (::poll(&state, 1, 0) <= 0 || state.revents != POLLIN) return std::nullopt;
  char keys[kMostKeys + 1];
  const ssize_t got = ::read(STDIN_FILENO, keys, sizeof keys);
  return got < 0 ? std::nullopt : std::optional(std::string(keys, got));
}

bool is_one_of(const termios& modes, char key, std::initializer_list<int> which) {
  return key != _POSIX_VDISABLE && std::ranges::any_of(which, [&](int one) {
           return modes.c_cc[one] == static_cast<cc_t>(key);
         });
}

// A special key that is still in edited text was typed after Ctrl-V.
std::string quote(const termios& modes, std::string_view text) {
  const bool can_quote = modes.c_lflag & IEXTEN && modes.c_cc[VLNEXT] != _POSIX_VDISABLE;
  std::string keys;
  for (const char key : text) {
    const bool is_special =
        key == '\n' || (key == '\r' && modes.c_iflag & (ICRNL | IGNCR)) ||
        (modes.c_lflag & ISIG && is_one_of(modes, key, {VINTR, VQUIT, VSUSP})) ||
        (modes.c_iflag & IXON && is_one_of(modes, key, {VSTART, VSTOP})) ||
        is_one_of(modes, key, {VEOF, VEOL, VEOL2, VERASE, VKILL, VWERASE, VLNEXT, VREPRINT});
    if (is_special && can_quote) keys += static_cast<char>(modes.c_cc[VLNEXT]);
    keys += key;
  }
  return keys;
}

std::string keys_for_line(const termios& modes, std::string_view line) {
  if (line.ends_with('\n') || (!line.empty() && is_one_of(modes, line.back(), {VEOL, VEOL2})))
    return quote(modes, line.substr(0, line.size() - 1)) + line.back();
  return quote(modes, line) + static_cast<char>(modes.c_cc[VEOF]);
}

}  // namespace

std::optional<Screen> Screen::find() {
  Screen screen;
  if (::tcgetattr(STDIN_FILENO, &screen.usual_) < 0 || !is_on(STDOUT_FILENO) ||
      !may(STDIN_FILENO, O_RDONLY) || !may(STDOUT_FILENO, O_WRONLY) || !is_in_foreground())
    return std::nullopt;
  screen.raw_ = screen.usual_;
  ::cfmakeraw(&screen.raw_);
  screen.raw_.c_cflag = screen.usual_.c_cflag;  // a serial line keeps its parity
  return screen;
}

// A terminal that does not control us has no background.
bool Screen::is_in_foreground() {
  const pid_t foreground = ::tcgetpgrp(STDIN_FILENO);
  return foreground < 0 || foreground == ::getpgrp();
}

bool Screen::is_on(int fd) { return ::isatty(fd) && device_of(fd) == device_of(STDIN_FILENO); }

void Screen::make_raw() const { ::tcsetattr(STDIN_FILENO, TCSANOW, &raw_); }

// Whole lines are read first, since raw mode would turn a Ctrl-D among them into a zero byte.
TypedAhead Screen::take_over() const {
  TypedAhead typed;
  size_t bytes = 0;
  const auto add = [&](const std::string& keys) {
    ((bytes += keys.size()) <= kMostKeys ? typed.first : typed.rest) += keys;
  };
  const bool is_edited = usual_.c_lflag & ICANON;
  for (std::optional<std::string> line;
       is_edited && bytes < kMostPasted && (line = read_what_is_ready());)
    add(keys_for_line(usual_, *line));
  make_raw();
  std::string unfinished = read_what_is_ready().value_or("");
  // If a line ends in it, a paste is still coming in, and only its start has been edited.
  const bool is_flowing =
      unfinished.find_first_of(std::string{'\r', '\n', '\0'}) != std::string::npos ||
      (!unfinished.empty() && is_one_of(usual_, unfinished.back(), {VEOF}));
  if (is_edited) std::ranges::replace(unfinished, '\0', static_cast<char>(usual_.c_cc[VEOF]));
  add(is_edited && !is_flowing ? quote(usual_, unfinished) : unfinished);
  return typed;
}

bool Screen::restore() const {
  termios now;
  return ::tcgetattr(STDIN_FILENO, &now) == 0 && now.c_lflag == raw_.c_lflag &&
         now.c_oflag == raw_.c_oflag && is_in_foreground() &&
         ::tcsetattr(STDIN_FILENO, TCSANOW, &usual_) == 0;
}

void Screen::copy_size_to(int terminal) {
  if (winsize size; ::ioctl(STDIN_FILENO, TIOCGWINSZ, &size) == 0)
    ::ioctl(terminal, TIOCSWINSZ, &size);
}

}  // namespace ahead::run
