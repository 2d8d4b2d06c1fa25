#include "base/fd.h"

#include <fcntl.h>
#include <poll.h>
#include <string.h>
#include <sys/socket.h>

#include <atomic>
#include <cerrno>
#include <thread>

#include "base/clock.h"
#include "base/log.h"

namespace ahead::inline base {
namespace {

std::atomic<bool> waits_for_descriptors = false;

bool worth_retrying(int fd, short event) {
  if (errno != EAGAIN) return errno == EINTR;
  pollfd ready{.fd = fd, .events = event};
  ::poll(&ready, 1, -1);
  return true;
}

}  // namespace

void set_waiting_for_descriptors(bool waits) { waits_for_descriptors = waits; }

bool has_waited_for_descriptor(int error) {
  using namespace std::chrono_literals;
  if ((error != EMFILE && error != ENFILE) || !waits_for_descriptors) return false;
  static std::atomic<Clock::time_point> said;
  if (const Clock::time_point now = Clock::now(); now > said.load() + 10s) {
    said = now;
    log_warning("it has too many files open, and waits for some to close: raise its limit");
  }
  std::this_thread::sleep_for(20ms);
  return true;
}

Result<Fd> open_file(const std::string& path, int flags, mode_t mode) {
  for (;;) {
    if (Fd fd{::open(path.c_str(), flags | O_CLOEXEC, mode)}) return fd;
    if (!has_waited_for_descriptor(errno)) return system_error(path);
  }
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

long send_with_descriptor(int socket, std::string_view bytes, int fd, int flags) {
  iovec part{const_cast<char*>(bytes.data()), bytes.size()};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof fd)] = {};
  const msghdr message{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
  cmsghdr* rights = CMSG_FIRSTHDR(&message);
  *rights = {.cmsg_len = CMSG_LEN(sizeof fd), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  memcpy(CMSG_DATA(rights), &fd, sizeof fd);
  const ssize_t sent = ::sendmsg(socket, &message, flags | MSG_NOSIGNAL);
  return sent < 0 ? -errno : sent;
}

long receive_with_descriptor(int socket, std::span<char> bytes, int& received, int flags) {
  iovec part{bytes.data(), bytes.size()};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof received)];
  msghdr message{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
  received = -1;
  const ssize_t got = ::recvmsg(socket, &message, flags | MSG_CMSG_CLOEXEC);
  if (got < 0) return -errno;
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&message))
    memcpy(&received, CMSG_DATA(rights), sizeof received);
  return got;
}

}  // namespace ahead::inline base
