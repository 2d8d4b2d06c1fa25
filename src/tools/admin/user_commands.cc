// `ahead user ...`. They work on the folder that `ahead cluster init` made.
#include <algorithm>
#include <filesystem>
#include <iomanip>
#include <iostream>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "base/units.h"
#include "tools/admin/cluster_folder.h"
#include "tools/admin/commands.h"
#include "wire/trust/authority.h"
#include "wire/trust/identity.h"
#include "wire/trust/register.h"

namespace ahead::tools {
namespace {

std::string client_config(const std::vector<std::string>& servers) {
  std::string text = "servers = [\n";
  for (const std::string& server : servers) text += "  '" + server + "',\n";
  return text + "]\ncredentials = 'credentials'\nmount = '~/share'\nfolder = '~/.cache/ahead'\n";
}

Status add(const Arguments& arguments) {
  const std::string name = arguments.text("NAME");
  const std::string out = arguments.has("--out") ? arguments.text("--out") : name;
  if (std::error_code error; std::filesystem::exists(out, error)) {
    return Error{EEXIST, out + " exists: choose another folder with --out"};
  }
  const auto user =
      arguments.has("--ids") ? parse_identity(arguments.text("--ids")) : look_up_identity(name);
  if (!user) return Error{EINVAL, user.error().message + "; give --ids UID:GID:GROUP:..."};
  const auto days = arguments.number("--days", 1, 3650);
  AHEAD_TRY(days);
  const auto servers = client_addresses(arguments);
  AHEAD_TRY(servers);

  const auto credentials =
      issue_and_register(authority_of(arguments), name, *user, std::chrono::days(*days));
  AHEAD_TRY(credentials);
  AHEAD_TRY(credentials->save(out + "/credentials"));
  AHEAD_TRY(replace_file(out + "/client.toml", client_config(*servers)));
  std::cout << "The folder " << out << " lets its holder act as " << name << " ("
            << format_identity(*user) << "). Give it to them alone, as ~/.config/ahead.\n";
  return {};
}

Status revoke(const Arguments& arguments) {
  auto chosen = read_register(authority_of(arguments));
  AHEAD_TRY(chosen);
  const std::string name = arguments.text("NAME");
  std::erase_if(*chosen, [&](const Issued& one) {
    return one.name != name && concat(static_cast<uint64_t>(one.serial)) != name;
  });
  if (chosen->empty()) return Error{ENOENT, "no credentials were issued to " + name};
  const auto sequencer = reach_as_administrator(arguments);
  if (!sequencer) return Error{EIO, "nothing was revoked: " + sequencer.error().message};

  for (Issued& one : *chosen) {
    const auto serial = static_cast<uint64_t>(one.serial);
    const auto reply = (*sequencer)->ask(Revoke{serial});
    if (!reply) return Error{EIO, "it may not be revoked; try again: " + reply.error().message};
    one.revoked = true;
    AHEAD_TRY(write_to_register(authority_of(arguments), one));
    std::cout << "Revoked " << one.name << "'s certificate " << serial << ".\n";
  }
  return {};
}

Status list(const Arguments& arguments) {
  const auto all = read_register(authority_of(arguments));
  AHEAD_TRY(all);
  for (const Issued& one : *all) {
    std::cout << std::left << std::setw(17) << one.name + " " << static_cast<uint64_t>(one.serial)
              << "  " << std::setw(18)
              << (one.revoked ? "revoked" : "until " + format_date(one.expires))
              << format_identity(one.user) << "\n";
  }
  return {};
}

}  // namespace

std::vector<Command> user_commands() {
  const Parameter folder = {"DIR", "The folder that `ahead cluster init` made"};
  return {
      {"user", "Issue and revoke users' credentials"},
      {"user add",
       "Issue credentials, with a client.toml that uses them",
       {folder,
        {"NAME", "The user"},
        {"--ids IDS", "UID:GID:GROUP:...; by default, NAME's on this machine"},
        {"--days N", "How long they are valid", "730"},
        {"--out FOLDER", "Where to write them; by default, ./NAME"}},
       add},
      {"user revoke",
       "Shut a user out of every server, and end their connections",
       {folder,
        {"NAME", "The user, or one certificate's serial number"},
        {"--patience TIME", "How long to look for the sequencer", "30s"}},
       revoke},
      {"user list", "Show every certificate issued to a user", {folder}, list},
  };
}

}  // namespace ahead::tools
