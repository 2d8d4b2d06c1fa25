// The load of connections that have closed. Without it, `ahead top` would miss a farm whose jobs
// each start a client of their own.
#pragma once

#include <map>

#include "base/clock.h"
#include "wire/protocol/client_load.h"

namespace ahead::server {

class DepartedClients {
 public:
  void add(ClientLoad client) {
    constexpr std::chrono::minutes kRememberedFor(10);
    const Clock::time_point now = Clock::now();
    if (now > next_pruning_) {
      std::erase_if(sums_, [&](const auto& one) { return now - one.second.last > kRememberedFor; });
      next_pruning_ = now + kRememberedFor;
    }
    Sum& sum = sums_[{client.uid, client.user, client.host}];
    client.load += sum.client.load;
    client.is_open = false;
    sum = {std::move(client), now};
  }

  std::vector<ClientLoad> all() const {
    std::vector<ClientLoad> clients;
    for (const auto& [who, sum] : sums_) clients.push_back(sum.client);
    return clients;
  }

 private:
  struct Sum {
    ClientLoad client;
    Clock::time_point last;
  };

  std::map<std::tuple<uint32_t, std::string, std::string>, Sum> sums_;
  Clock::time_point next_pruning_;
};

}  // namespace ahead::server
