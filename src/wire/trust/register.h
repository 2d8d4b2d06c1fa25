// What an authority has issued to users, so that it can be revoked by name. It is kept in the
// authority's folder, with a file for each certificate.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "wire/trust/credentials.h"

namespace ahead::inline wire {

struct Issued {
  std::string name;
  Identity user;
  Serial serial{};
  Time expires = 0;
  bool revoked = false;
};

// Loads the authority, issues, and registers the certificate before anybody can have it.
Result<Credentials> issue_and_register(const std::string& authority_folder, const std::string& name,
                                       const Identity& user, std::chrono::days lifetime);

// By name.
Result<std::vector<Issued>> read_register(const std::string& authority_folder);
Status write_to_register(const std::string& authority_folder, const Issued& issued);

}  // namespace ahead::inline wire
