#include "wire/net/acceptor.h"

#include <fcntl.h>

#include "base/program.h"
#include "wire/net/address.h"

namespace ahead::inline wire {

using asio::ip::tcp;

Result<tcp::acceptor> listen_on(const asio::any_io_executor& io, const std::string& address) {
  const auto parsed = Address::parse(address);
  AHEAD_TRY(parsed);
  try {
    const auto found = tcp::resolver(io).resolve(parsed->host, std::to_string(parsed->port));
    tcp::acceptor acceptor(io, found.begin()->endpoint());
    ::fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
    return acceptor;
  } catch (const std::system_error& error) {
    return system_error("cannot listen on " + address, error.code());
  }
}

bool has_descriptor_for(tcp::acceptor& acceptor, size_t spare) {
  const int lowest_free = ::fcntl(acceptor.native_handle(), F_DUPFD_CLOEXEC, 0);
  if (lowest_free < 0) return false;
  ::close(lowest_free);
  return lowest_free + spare < most_descriptors();
}

}  // namespace ahead::inline wire
