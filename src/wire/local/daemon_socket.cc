#include "wire/local/daemon_socket.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

namespace ahead::inline wire {
namespace {

Error daemon_gone() { return {ECONNABORTED, "the client daemon has stopped"}; }

}  // namespace

Result<DaemonSocket> DaemonSocket::connect(const std::string& client_folder) {
  // The folder's own path may be too long for a socket's address.
  const Result<Fd> folder = open_file(client_folder, O_PATH | O_DIRECTORY);
  AHEAD_TRY(folder);
  sockaddr_un address{.sun_family = AF_UNIX};
  snprintf(address.sun_path, sizeof address.sun_path, "/proc/self/fd/%d/%s", folder->get(),
           kSocketName);
  Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return system_error("cannot reach the client daemon in " + client_folder);
  }
  // Whoever listens gets the job's command and all that it writes, and supplies all that it reads.
  ucred peer{};
  socklen_t size = sizeof peer;
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) {
    return system_error("the socket in " + client_folder);
  }
  if (peer.uid != ::geteuid() && peer.uid != 0) {
    return Error{EPERM, "the socket in " + client_folder + " is served by another user, uid " +
                            std::to_string(peer.uid)};
  }
  const timeval until_reading{.tv_sec = 5};  // see send()
  ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &until_reading, sizeof until_reading);
  return DaemonSocket(std::move(socket));
}

Status DaemonSocket::send(const ToDaemon& message, const std::function<Status()>& receive_one) {
  std::string frame(sizeof(uint32_t), '\0');
  if (const auto* batch = std::get_if<Batch>(&message)) frame.reserve(batch->steps.size() + kKiB);
  append_encoded(frame, message);
  const uint32_t length = frame.size() - sizeof length;
  memcpy(frame.data(), &length, sizeof length);
  for (std::string_view rest = frame; !rest.empty();) {
    for (pollfd answers{socket_.get(), POLLIN}; receive_one && ::poll(&answers, 1, 0) > 0;)
      AHEAD_TRY(receive_one());
    const ssize_t sent = ::send(socket_.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
    if (sent < 0 && (errno == ENOBUFS || errno == ENOMEM)) {
      ::poll(nullptr, 0, 10);  // the kernel is short of memory for the moment
    } else if (sent < 0 && errno != EINTR && errno != EAGAIN) {
      // Nothing can follow half a message. So whoever reads finds the end after what has come.
      ::shutdown(socket_.get(), SHUT_RDWR);
      return daemon_gone();
    }
    rest.remove_prefix(std::max<ssize_t>(sent, 0));
  }
  return {};
}

bool DaemonSocket::has_gone(const Error& error) { return error.message == daemon_gone().message; }

Result<uint32_t> DaemonSocket::receive_length() {
  uint32_t length = 0;
  while (length == 0) {
    const std::span bytes(reinterpret_cast<char*>(&length), sizeof length);
    int passed;
    long got;
    do {
      got = receive_with_descriptor(socket_.get(), bytes, passed, 0);
    } while (got == -EINTR);
    Fd owned(passed);  // none if we have too many files open
    if (got <= 0 || !read_exactly(socket_.get(), bytes.subspan(got))) return daemon_gone();
    if (length == 0) passed_.push_back(std::move(owned));
  }
  return length;
}

Result<Fd> DaemonSocket::open_index() const {
  if (passed_.empty() || !passed_[0])
    return Error{EMFILE, "the client daemon could not pass its cache to this process"};
  return open_file("/proc/self/fd/" + std::to_string(passed_[0].get()), O_RDONLY);
}

Result<Fd> DaemonSocket::open_lease_uses() const {
  // The exit keeper's file may have its place.
  if (passed_.size() < 2 || (passed_[1] && ::fcntl(passed_[1].get(), F_GET_SEALS) < 0))
    return open_index();
  Fd copy(::fcntl(passed_[1].get(), F_DUPFD_CLOEXEC, 0));
  if (!copy) return system_error("the client's table of read leases");
  return copy;
}

Result<ToJob> DaemonSocket::receive() {
  const Result<uint32_t> length = receive_length();
  AHEAD_TRY(length);
  std::string bytes(*length, '\0');
  if (!read_exactly(socket_.get(), bytes)) return daemon_gone();
  std::optional<ToJob> message = decode<ToJob>(bytes);
  if (!message) return Error{ECONNABORTED, "the client daemon is of another version: restart it"};
  if (const auto* refused = std::get_if<JobRefused>(&*message)) {
    return Error{refused->has_lost_locks ? ENOLCK : ECONNABORTED, refused->reason};
  }
  return std::move(*message);
}

}  // namespace ahead::inline wire
