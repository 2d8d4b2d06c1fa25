// Who is at the other end. A cluster has two authorities, one for its servers and one for its
// users, so that etcd, which trusts only the first, admits no user.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "wire/trust/host_policy.h"
#include "wire/trust/identity.h"

namespace ahead::inline wire {

// Names a certificate, for revocation. That of a cluster's server is the server's number, so that
// the membership says which are revoked. Every other is random, and larger.
enum class Serial : uint64_t {};

// How many times a user's name had been revoked when a certificate was issued. Revoking the name
// voids every certificate of an earlier generation, whether or not the revoker knows of it.
using Generation = uint32_t;

// Shared hosts sign for a uid by themselves, so no generation of a user's name is in that. Instead
// this stands for the uid among the revoked names. While its generation is odd, no host may act for
// it.
inline constexpr std::string_view kUidPrefix = "uid:";
inline std::string name_of_uid(uint32_t uid) {
  return std::string(kUidPrefix) + std::to_string(uid);
}
constexpr bool bars_hosts(Generation generation) { return generation % 2 == 1; }

// What a verified certificate says of its holder.
struct Principal {
  enum class Role : uint8_t { user, server };

  Role role{};
  std::string name;
  Identity user;  // a server is root
  Serial serial{};
  Time expires = 0;           // with its renewal, if it has presented one
  bool is_renewable = false;  // see wire/trust/renewal.h
  Generation generation = 0;
  // The servers' directory says what the user's groups are, and `user` does not.
  bool is_in_directory = false;
  // Set if a shared host vouches for the user. The name, serial and generation are then the host's.
  std::optional<HostPolicy> host;
  bool backs_up = false;  // it may read whatever root may, and change nothing; `user` is nobody
  bool follows = false;   // with that: it is a standby's server, and may read the stores and logs

  bool is_server() const { return role == Role::server; }
};

// What one user or server needs to connect, as PEM. On disk it is a folder with these four files.
struct Credentials {
  static constexpr char kServersAuthorityFile[] = "servers-ca.pem";  // etcd's trusted CA
  static constexpr char kUsersAuthorityFile[] = "users-ca.pem";
  static constexpr char kCertificateFile[] = "cert.pem";
  static constexpr char kKeyFile[] = "key.pem";
  static constexpr char kRenewalFile[] = "renewal.pem";  // a fifth, which the daemon writes

  std::string servers_authority;
  std::string users_authority;
  std::string certificate;
  std::string key;
  std::string issuer;   // the host's certificate, if it signed this one; never on disk
  std::string renewal;  // ignored unless it is for this certificate, or for `issuer`

  static Result<Credentials> load(const std::string& folder);
  // Creates `folder`, closed to other users.
  Status save(const std::string& folder) const;

  // Fails unless one of the authorities signed the certificate and it is valid now.
  Result<Principal> holder() const;

  // Of version 2 and in DER, which is all that etcd 3.6 reads. etcd checks no signature, so the
  // holder's serves in place of the authority's.
  Result<std::string> revocation_list(const std::vector<Serial>& revoked) const;
};

}  // namespace ahead::inline wire
