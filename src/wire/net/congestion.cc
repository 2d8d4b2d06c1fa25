#include "wire/net/congestion.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "base/fd.h"

namespace ahead::inline wire {
namespace {

std::string congestion_control_of(int socket) {
  char name[32] = {};
  socklen_t size = sizeof name - 1;
  ::getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name, &size);
  return name;
}

}  // namespace

void choose_congestion_control(int socket) {
  // An administrator may have made a later version of it the default.
  if (tolerates_loss(congestion_control_of(socket))) return;
  constexpr std::string_view kName = "bbr";
  ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kName.data(), kName.size());
}

std::string available_congestion_control() {
  const Fd socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  choose_congestion_control(socket.get());
  return congestion_control_of(socket.get());
}

}  // namespace ahead::inline wire
