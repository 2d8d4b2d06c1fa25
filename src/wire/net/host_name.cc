#include "wire/net/host_name.h"

#include <netdb.h>

#include <asio/ip/tcp.hpp>
#include <cstring>
#include <map>
#include <utility>

#include "base/threads.h"

namespace ahead::inline wire {

std::shared_ptr<const HostName> HostName::look_up(const std::string& name) {
  static std::mutex mutex;
  static auto& all = *new std::map<std::string, std::shared_ptr<HostName>>;  // threads outlive exit
  const std::lock_guard all_lock(mutex);
  std::shared_ptr<HostName>& host = all[name];
  if (!host) host = std::make_shared<HostName>();
  const std::lock_guard lock(host->mutex_);
  if (!host->is_asking_)
    host->is_asking_ = try_to_start_thread([host, name] { host->resolve(name); });
  if (!host->is_asking_) host->failure_ = {EAGAIN, "no thread can be started to look up " + name};
  return host;
}

std::optional<Result<HostName::Addresses>> HostName::addresses() const {
  const std::lock_guard lock(mutex_);
  if (!known_.empty()) return known_;
  if (is_asking_) return std::nullopt;
  return failure_;
}

// Asio's resolver would need descriptors of its own, and throws when there are none.
void HostName::resolve(const std::string& name) {
  const addrinfo wish{.ai_socktype = SOCK_STREAM};
  addrinfo* answers = nullptr;
  const int error = ::getaddrinfo(name.c_str(), nullptr, &wish, &answers);
  Addresses found;
  for (const addrinfo* answer = answers; answer; answer = answer->ai_next) {
    asio::ip::tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), answer->ai_addr, answer->ai_addrlen);
    found.push_back(endpoint.address());
  }
  if (answers) ::freeaddrinfo(answers);
  const std::lock_guard lock(mutex_);
  is_asking_ = false;
  if (error != 0) failure_ = {EHOSTUNREACH, ::gai_strerror(error)};
  if (error == 0 || error == EAI_NONAME) known_ = std::move(found);
}

}  // namespace ahead::inline wire
