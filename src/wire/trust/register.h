// What one copy of an authority's folder knows: the certificates that it has issued to users, a
// file for each, and the generation that each revoked name has reached. An offline copy knows less
// than the one in daily use, so only the servers can say what is revoked.
#pragma once

#include <chrono>
#include <map>
#include <string>
#include <vector>

#include "wire/protocol/revoke.h"
#include "wire/trust/authority.h"

namespace ahead::inline wire {

struct Issued {
  std::string name;
  Grant grant;
  Serial serial{};
  Time expires = 0;
  bool revoked = false;
  Generation generation = 0;
  bool has_fixed_term = false;  // if not, or if an earlier release issued it, it may be renewed

  bool has_surely_expired() const;
};

// Loads the authority, issues, and registers the certificate before anybody can have it.
Result<Credentials> issue_and_register(const std::string& authority_folder, const std::string& name,
                                       const Grant& grant, std::chrono::days lifetime);

// By name.
Result<std::vector<Issued>> read_register(const std::string& authority_folder);
Status write_to_register(const std::string& authority_folder, const Issued& issued);

// The generation in which new certificates for `name` are issued. It never falls.
Result<Generation> read_generation(const std::string& authority_folder, const std::string& name);
Status raise_generation(const std::string& authority_folder, const std::string& name,
                        Generation generation);

// A certificate that another copy of the folder issued has no place in the register.
Status note_unlisted_revocation(const std::string& authority_folder, Serial serial);
Result<std::vector<Serial>> read_unlisted_revocations(const std::string& authority_folder);
// All names that have a generation, whether or not this copy has issued anything to them.
Result<std::map<std::string, Generation>> read_generations(const std::string& authority_folder);

// Both may have come back from a backup, and not know of later generations. Those were times too.
Generation generation_after(Generation in_folder, Generation at_servers);
// All that this copy has made.
Result<std::vector<Revoke>> revocations_noted_in(const std::string& authority_folder);

Status check_user_name(const std::string& name);
// The reverse of name_of_uid().
std::optional<uint32_t> uid_named_by(const std::string& name);

}  // namespace ahead::inline wire
