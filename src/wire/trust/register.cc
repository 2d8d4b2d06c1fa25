#include "wire/trust/register.h"

#include <algorithm>
#include <tuple>

#include "base/clock.h"
#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "wire/trust/authority.h"
#include "wire/trust/identity.h"

namespace ahead::inline wire {
namespace {

std::string register_folder(const std::string& authority) { return authority + "/issued/"; }

// One line: serial, name, identity, expiry, standing and, unless an earlier release wrote it,
// generation and whether its term is fixed.
Result<Issued> read_entry(const std::string& path) {
  const auto line = read_file(path);
  AHEAD_TRY(line);
  Issued issued;
  uint64_t serial = 0;
  std::string identity, standing;
  std::istringstream(*line) >> serial >> issued.name >> identity >> issued.expires >> standing >>
      issued.generation >> issued.has_fixed_term;
  const auto grant = Grant::parse(identity);
  if (!grant || standing.empty()) return Error{EINVAL, path + " is malformed"};
  issued.grant = *grant;
  issued.serial = Serial{serial};
  issued.revoked = standing == "revoked";
  return issued;
}

std::string generations_folder(const std::string& authority) { return authority + "/generations/"; }

// The suffix keeps a user named "bob.new" apart from an unfinished write of bob's file.
std::string generation_path(const std::string& authority, const std::string& name) {
  return generations_folder(authority) + name + ".txt";
}

std::string unlisted_folder(const std::string& authority) { return authority + "/unlisted/"; }

// The NAME of each NAME.txt. The folder need not exist.
Result<std::vector<std::string>> notes_in(const std::string& folder) {
  const auto files = list_folder(folder);
  if (!files && files.error().code != ENOENT) return files.error();
  std::vector<std::string> names;
  for (const std::string& file : files ? *files : std::vector<std::string>()) {
    if (!file.ends_with(".txt")) continue;
    std::string name = file.substr(0, file.rfind('.'));
    if (check_user_name(name) || uid_named_by(name)) names.push_back(std::move(name));
  }
  return names;
}

}  // namespace

bool Issued::has_surely_expired() const { return has_fixed_term && expires < wall_time().count(); }

Status check_user_name(const std::string& name) {
  const auto is_allowed = [](unsigned char c) {
    return std::isalnum(c) || std::string_view("._-@").find(c) != std::string_view::npos;
  };
  constexpr size_t kLongestCommonName = 64;
  if (!name.empty() && name.size() <= kLongestCommonName && name.front() != '.' &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return Error{EINVAL, "a user's name has only letters, digits and ._-@, and at most 64 of them"};
}

std::optional<uint32_t> uid_named_by(const std::string& name) {
  if (!name.starts_with(kUidPrefix)) return std::nullopt;
  const auto uid = static_cast<uint32_t>(std::strtoul(&name[kUidPrefix.size()], nullptr, 10));
  return name == name_of_uid(uid) ? std::optional(uid) : std::nullopt;
}

Result<Generation> read_generation(const std::string& authority_folder, const std::string& name) {
  if (!uid_named_by(name)) AHEAD_TRY(check_user_name(name));
  const std::string path = generation_path(authority_folder, name);
  const auto text = read_file(path);
  if (!text && text.error().code == ENOENT) return Generation{0};
  AHEAD_TRY(text);
  if (Generation generation = 0; std::istringstream(*text) >> generation) return generation;
  return Error{EINVAL, path + " is malformed"};
}

Status raise_generation(const std::string& authority_folder, const std::string& name,
                        Generation generation) {
  const auto known = read_generation(authority_folder, name);
  AHEAD_TRY(known);
  if (generation <= *known) return {};
  AHEAD_TRY(make_folder(generations_folder(authority_folder)));
  return replace_file(generation_path(authority_folder, name), concat(generation, "\n"));
}

Result<std::map<std::string, Generation>> read_generations(const std::string& authority_folder) {
  const auto names = notes_in(generations_folder(authority_folder));
  AHEAD_TRY(names);
  std::map<std::string, Generation> all;
  for (const std::string& name : *names)
    AHEAD_TRY(assign(all[name], read_generation(authority_folder, name)));
  return all;
}

Status note_unlisted_revocation(const std::string& authority_folder, Serial serial) {
  const std::string folder = unlisted_folder(authority_folder);
  AHEAD_TRY(make_folder(folder));
  return replace_file(concat(folder, static_cast<uint64_t>(serial), ".txt"), "revoked\n");
}

Result<std::vector<Serial>> read_unlisted_revocations(const std::string& authority_folder) {
  const auto names = notes_in(unlisted_folder(authority_folder));
  AHEAD_TRY(names);
  std::vector<Serial> all;
  for (const std::string& name : *names) {
    // A small number would be a server's.
    if (uint64_t serial = 0; std::istringstream(name) >> serial && serial > UINT32_MAX)
      all.push_back(Serial{serial});
  }
  return all;
}

Generation generation_after(Generation in_folder, Generation at_servers) {
  const auto now = static_cast<Generation>(wall_time() / std::chrono::seconds(1));
  return std::max({in_folder, at_servers, now}) + 1;
}

Result<std::vector<Revoke>> revocations_noted_in(const std::string& authority_folder) {
  std::vector<Revoke> all;
  auto generations = read_generations(authority_folder);
  AHEAD_TRY(generations);
  for (const auto& [name, generation] : *generations) {
    if (generation > 0) all.push_back({.name = name, .generation = generation});
  }
  const auto issued = read_register(authority_folder);
  AHEAD_TRY(issued);
  for (const Issued& one : *issued) {
    if (one.revoked && one.generation >= (*generations)[one.name])
      all.push_back({.serial = static_cast<uint64_t>(one.serial)});
  }
  const auto unlisted = read_unlisted_revocations(authority_folder);
  AHEAD_TRY(unlisted);
  for (const Serial serial : *unlisted) all.push_back({.serial = static_cast<uint64_t>(serial)});
  return all;
}

Result<Credentials> issue_and_register(const std::string& authority_folder, const std::string& name,
                                       const Grant& grant, std::chrono::days lifetime) {
  const auto generation = read_generation(authority_folder, name);
  AHEAD_TRY(generation);
  const auto authority = Authority::load(authority_folder);
  AHEAD_TRY(authority);
  auto credentials = authority->issue_user(name, grant, lifetime, *generation);
  AHEAD_TRY(credentials);
  const auto holder = credentials->holder();
  AHEAD_TRY(holder);
  AHEAD_TRY(write_to_register(authority_folder, {name, grant, holder->serial, holder->expires,
                                                 false, *generation, !holder->is_renewable}));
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
                      concat(serial, " ", issued.name, " ", issued.grant.format(), " ",
                             issued.expires, issued.revoked ? " revoked " : " valid ",
                             issued.generation, " ", issued.has_fixed_term, "\n"));
}

}  // namespace ahead::inline wire
