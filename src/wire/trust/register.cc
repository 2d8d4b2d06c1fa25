#include "wire/trust/register.h"

#include <algorithm>
#include <tuple>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "wire/trust/authority.h"
#include "wire/trust/identity.h"

namespace ahead::inline wire {
namespace {

std::string register_folder(const std::string& authority) { return authority + "/issued/"; }

// One line: serial, name, identity, expiry and standing.
Result<Issued> read_entry(const std::string& path) {
  const auto line = read_file(path);
  AHEAD_TRY(line);
  Issued issued;
  uint64_t serial = 0;
  std::string identity, standing;
  std::istringstream(*line) >> serial >> issued.name >> identity >> issued.expires >> standing;
  const auto user = parse_identity(identity);
  if (!user || standing.empty()) return Error{EINVAL, path + " is malformed"};
  issued.user = *user;
  issued.serial = Serial{serial};
  issued.revoked = standing == "revoked";
  return issued;
}

bool is_user_name(const std::string& name) {
  return !name.empty() && name.front() != '.' && std::ranges::all_of(name, [](unsigned char c) {
    return std::isalnum(c) || std::string_view("._-@").find(c) != std::string_view::npos;
  });
}

}  // namespace

Result<Credentials> issue_and_register(const std::string& authority_folder, const std::string& name,
                                       const Identity& user, std::chrono::days lifetime) {
  if (!is_user_name(name)) return Error{EINVAL, "a user's name has only letters, digits and ._-@"};
  const auto authority = Authority::load(authority_folder);
  AHEAD_TRY(authority);
  auto credentials = authority->issue_user(name, user, lifetime);
  AHEAD_TRY(credentials);
  const auto holder = credentials->holder();
  AHEAD_TRY(holder);
  AHEAD_TRY(write_to_register(authority_folder, {name, user, holder->serial, holder->expires}));
  return credentials;
}

Result<std::vector<Issued>> read_register(const std::string& authority_folder) {
  AHEAD_TRY(Authority::load(authority_folder));
  const std::string folder = register_folder(authority_folder);
  AHEAD_TRY(make_folder(folder));
  const auto files = list_folder(folder);
  AHEAD_TRY(files);
  std::vector<Issued> all;
  for (const std::string& file : *files) {
    if (file.ends_with(".new")) continue;
    auto issued = read_entry(folder + file);
    AHEAD_TRY(issued);
    all.push_back(std::move(*issued));
  }
  std::ranges::sort(all, {}, [](const Issued& one) { return std::tie(one.name, one.expires); });
  return all;
}

Status write_to_register(const std::string& authority_folder, const Issued& issued) {
  const std::string folder = register_folder(authority_folder);
  const auto serial = static_cast<uint64_t>(issued.serial);
  AHEAD_TRY(make_folder(folder));
  return replace_file(concat(folder, serial),
                      concat(serial, " ", issued.name, " ", format_identity(issued.user), " ",
                             issued.expires, issued.revoked ? " revoked\n" : " valid\n"));
}

}  // namespace ahead::inline wire
