#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "wire/trust/credentials.h"

struct ssl_ctx_st;

namespace ahead::inline wire {

// TLS 1.3 with mutual authentication. One serves all of a process's connections, on any thread.
class Tls {
 public:
  static Result<std::shared_ptr<Tls>> create(const Credentials& credentials);
  static Result<std::shared_ptr<Tls>> load(const std::string& credentials_folder);
  ~Tls();

  const Principal& self() const { return self_; }

  // From now on the holder cannot connect, and a connection that it has delivers nothing more.
  void revoke(Serial serial);
  // Likewise for every certificate of this user's that is older than `generation`.
  void revoke(const std::string& name, Generation generation);
  bool is_revoked(const Principal& peer) const;
  // Whether an open connection may go on. `proxies` is what proxies() gave when it was made.
  Status check_connection(const Principal& peer, uint64_t proxies) const;

  // Revokes servers that are out of the cluster. Servers pass this list on to their clients, to
  // whom a thief with such a key could otherwise pose as a server.
  void retire_servers(const std::vector<uint32_t>& numbers);
  std::vector<uint32_t> retired_servers() const;
  // Reads that list from a file in `folder`, and writes it there whenever it grows.
  Status keep_retired_servers_in(const std::string& folder);

  // From now on each connection that is dialled presents what that folder then holds, if that is
  // valid and for the same user. A daemon runs for longer than its credentials last.
  void follow_renewals_in(std::string credentials_folder);
  // For a shared host's user whose groups have changed. It ends the connections made so far.
  Status replace_proxy(const Credentials& proxy);
  uint64_t proxies() const { return proxies_; }
  // Null unless there has been such a renewal.
  std::shared_ptr<const Tls> renewed() const;

  // For a server: see issue_renewal().
  Result<std::string> renew(const Principal& peer) const;

  ssl_ctx_st* context() const { return context_; }

 private:
  Tls() = default;

  ssl_ctx_st* context_ = nullptr;
  Principal self_;
  Credentials credentials_;
  mutable std::mutex mutex_;
  std::set<Serial> revoked_;
  std::map<std::string, Generation> generations_;
  std::set<uint32_t> retired_;
  std::string authority_;  // names the servers' one: under another, the numbers mean other servers
  std::string retired_file_;

  mutable std::mutex renewal_mutex_;
  std::string credentials_folder_;
  mutable std::string newest_certificate_;  // with its renewal
  mutable std::shared_ptr<const Tls> renewed_;
  std::atomic<uint64_t> proxies_ = 0;
};

}  // namespace ahead::inline wire
