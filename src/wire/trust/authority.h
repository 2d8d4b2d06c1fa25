// Issues credentials. Only an administrator holds this; no server needs it.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "wire/trust/credentials.h"

namespace ahead::inline wire {

class Authority {
 public:
  static Authority create();
  static Result<Authority> load(const std::string& folder);
  // Creates `folder`, closed to other users. Refuses to overwrite an authority.
  Status save(const std::string& folder) const;

  // Good for both ends of a connection, etcd's too. `hosts` are the DNS names and IP addresses at
  // which etcd members reach this server; localhost and 127.0.0.1 are always included.
  Result<Credentials> issue_server(uint32_t number, const std::vector<std::string>& hosts) const;
  // With a server's powers, for one command. It is never written down.
  Result<Credentials> issue_administrator() const;
  Result<Credentials> issue_user(const std::string& name, const Identity& user,
                                 std::chrono::days lifetime = std::chrono::days(730),
                                 Generation generation = 0) const;

  struct Signer {
    std::string certificate;
    std::string key;
  };

 private:
  Signer servers_;
  Signer users_;
};

}  // namespace ahead::inline wire
