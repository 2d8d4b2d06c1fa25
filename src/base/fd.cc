#include "base/fd.h"

#include <fcntl.h>
#include <poll.h>

#include <cerrno>

namespace ahead::inline base {
namespace {

bool worth_retrying(int fd, short event) {
  if (errno != EAGAIN) return errno == EINTR;
  pollfd ready{.fd = fd, .events = event};
  ::poll(&ready, 1, -1);
  return true;
}

}  // namespace

Result<Fd> open_file(const std::string& path, int flags, mode_t mode) {
  Fd fd(::open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!fd) return system_error(path);
  return fd;
}

Result<std::string> read_file(const std::string& path) {
  auto fd = open_file(path, O_RDONLY);
  AHEAD_TRY(fd);
  std::string text;
  char piece[16384];
  while (const ssize_t got = ::read(fd->get(), piece, sizeof piece)) {
    if (got > 0) text.append(piece, got);
    if (got < 0 && !worth_retrying(fd->get(), POLLIN)) return system_error(path);
  }
  return text;
}

Status write_all(int fd, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written = ::write(fd, bytes.data(), bytes.size());
    if (written > 0) bytes.remove_prefix(written);
    if (written < 0 && !worth_retrying(fd, POLLOUT)) return system_error("write");
  }
  return {};
}

Status read_exactly(int fd, std::span<char> bytes) {
  while (!bytes.empty()) {
    const ssize_t got = ::read(fd, bytes.data(), bytes.size());
    if (got == 0) return Error{ECONNRESET, "the other side has gone"};
    if (got > 0) bytes = bytes.subspan(got);
    if (got < 0 && !worth_retrying(fd, POLLIN)) return system_error("read");
  }
  return {};
}

}  // namespace ahead::inline base
