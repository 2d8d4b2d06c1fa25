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

unsigned device_of(int fd) {
  unsigned device = 0;
  ::ioctl(fd, TIOCGDEV, &device);
  return device;
}

bool may(int fd, int access) {
  const int granted = ::fcntl(fd, F_GETFL) & O_ACCMODE;
  return granted == access || granted == O_RDWR;
}

void read_typed_ahead(std::string& keys, char end_of_file) {
  pollfd state{.fd = STDIN_FILENO, .events = POLLIN};
  while (keys.size() < kMostKeys && ::poll(&state, 1, 0) > 0 && state.revents == POLLIN) {
    char line[kMostKeys];
    const ssize_t got = ::read(STDIN_FILENO, line, kMostKeys - keys.size());
    if (got < 0) return;
    keys += got == 0 ? std::string(1, end_of_file) : std::string(line, got);
  }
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
std::string Screen::take_over() const {
  std::string keys;
  const auto end_of_file = static_cast<char>(usual_.c_cc[VEOF]);
  read_typed_ahead(keys, end_of_file);
  make_raw();
  read_typed_ahead(keys, end_of_file);
  return keys;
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
