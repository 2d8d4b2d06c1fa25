// Issues credentials. Only an administrator holds this; no server needs it.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "wire/trust/credentials.h"

namespace ahead::inline wire {

// What a certificate from the users' authority says: see Principal.
struct Grant {
  // As in "1001:100:20", "1001:100+directory", "backup" or "host;users=1000-1999".
  static Result<Grant> parse(std::string_view text);
  std::string format() const;

  Identity user;
  bool is_in_directory = false;
  std::optional<HostPolicy> host;
  bool backs_up = false;
  bool follows = false;
};

class Authority {
 public:
  static Authority create();
  static Result<Authority> load(const std::string& folder);
  // Creates `folder`, closed to other users. Refuses to overwrite an authority.
  Status save(const std::string& folder) const;

  // Good for both ends of a connection, etcd's too. `hosts` are the DNS names and IP addresses at
  // which etcd members reach this server; localhost and 127.0.0.1 are always included.
  Result<Credentials> issue_server(uint32_t number, const std::vector<std::string>& hosts) const;
  // For a standby's server to listen with. No server, and no etcd, lets it connect.
  Result<Credentials> issue_listener(uint32_t number) const;
  // A certificate that says that the share is served by this site now: see Promotion::writ.
  Result<std::string> issue_writ(uint64_t share, uint32_t site) const;
  // With a server's powers, for one command. It is never written down.
  Result<Credentials> issue_administrator() const;
  Result<Credentials> issue_user(const std::string& name, const Grant& grant,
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

// The site that a writ names. EACCES unless the authority of `own` has issued it, for that share.
Result<uint32_t> site_of_writ(Credentials own, const std::string& writ, uint64_t share);

// For Credentials::renewal: see wire/trust/renewal.h. EALREADY unless one is due.
Result<std::string> issue_renewal(const Credentials& server, const Principal& holder);

// Credentials with which a shared host acts for one of its users. It needs no authority for that.
Result<Credentials> issue_proxy(const Credentials& host, const Identity& user);

}  // namespace ahead::inline wire
