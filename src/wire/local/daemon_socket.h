// A blocking connection to a client's daemon: wire/protocol/local.h from the job's side.
#pragma once

#include <functional>

#include "base/fd.h"
#include "wire/protocol/local.h"

namespace ahead::inline wire {

class DaemonSocket {
 public:
  static Result<DaemonSocket> connect(const std::string& client_folder);

  // The daemon stops reading while many of its answers are unread. So unless another thread reads
  // them, give `receive_one`, which is called for each that has come, first and whenever sending
  // stalls.
  Status send(const ToDaemon& message, const std::function<Status()>& receive_one = {});
  // A JobRefused comes as an error.
  Result<ToJob> receive();
  // Whether the error is the end of the connection, rather than a refusal.
  static bool has_gone(const Error& error);
  // The file to map for a CacheView, as a new description. Needs a JobWelcome to have come.
  Result<Fd> open_index() const;
  // The same for the LeaseUses. It gives the index if the daemon has passed none.
  Result<Fd> open_lease_uses() const;
  // Needs JobWelcome::exit_ticket to be set.
  const Fd& exit_file() const { return passed_.back(); }
  void close_passed() { passed_.clear(); }
  int fd() const { return socket_.get(); }

 private:
  explicit DaemonSocket(Fd socket) : socket_(std::move(socket)) {}

  Result<uint32_t> receive_length();

  Fd socket_;
  std::vector<Fd> passed_;  // before the JobWelcome, in their order
};

}  // namespace ahead::inline wire
