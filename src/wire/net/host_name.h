// The addresses of a host's name, for all of this process's dials. With a name server down, each
// look-up takes seconds, which is longer than a dial may be given. So a name has one look-up at a
// time, which outlives the dial that began it, and meanwhile its last answer serves.
#pragma once

#include <asio/ip/address.hpp>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace ahead::inline wire {

// Safe on any thread.
class HostName {
 public:
  using Addresses = std::vector<asio::ip::address>;

  // Begins a look-up, unless one is under way.
  static std::shared_ptr<const HostName> look_up(const std::string& name);

  // Nothing while there is no answer to go by, and a look-up is under way.
  std::optional<Result<Addresses>> addresses() const;

 private:
  void resolve(const std::string& name);

  mutable std::mutex mutex_;
  bool is_asking_ = false;
  Addresses known_;
  Error failure_;
};

}  // namespace ahead::inline wire
