// `ahead user ...`. They work on the folder that `ahead cluster init` made.
#include <algorithm>
#include <charconv>
#include <filesystem>
#include <iomanip>
#include <iostream>
#include <set>
#include <thread>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "base/units.h"
#include "tools/admin/commands.h"
#include "tools/control/cluster_folder.h"
#include "tools/control/volumes.h"
#include "wire/trust/authority.h"
#include "wire/trust/identity.h"
#include "wire/trust/register.h"

namespace ahead::tools {
namespace {

std::string client_config(const std::vector<std::string>& servers, bool is_for_host) {
  std::string text = "servers = [\n";
  for (const std::string& server : servers) text += "  '" + server + "',\n";
  return text + "]\ncredentials = 'credentials'\n" +
         (is_for_host ? "mount = '/share'\nfolder = '/var/cache/aheadfs-host'\n"
                      : "mount = '~/share'\nfolder = '~/.cache/ahead'\n");
}

// What the servers have revoked. They know of revocations made from any copy of the folder.
class Revocations {
 public:
  static Result<Revocations> ask(client::DirectLink& servers,
                                 const ListRevocations& question = {}) {
    auto reply = servers.ask(question);
    AHEAD_TRY(reply);
    Revocations known;
    known.all_ = std::move(reply->revocations);
    known.rolls_ = std::move(reply->rolls);
    known.are_the_servers_ = true;
    known.are_awaited_ = reply->awaits_revocations;
    return known;
  }

  // Issuing and listing must work with the servers down, so they fall back on the folder alone.
  static Revocations ask_if_up(const Arguments& arguments) {
    const auto servers = reach_as_administrator(arguments);
    auto known = servers ? ask(**servers) : servers.error();
    if (known) return std::move(*known);
    std::cerr << "The servers could not be asked what they have revoked (" << known.error().message
              << "), so this goes by the folder alone.\n";
    return {};
  }

  Generation generation_of(const std::string& name) const {
    const auto found = std::ranges::find(all_, name, &Revoke::name);
    return found == all_.end() ? 0 : found->generation;
  }
  bool are_the_servers() const { return are_the_servers_; }
  // Whether a new founding admits no user until it has been told them all.
  bool are_awaited() const { return are_awaited_; }
  bool cover(const Issued& one) const { return one.revoked || have_heard_of(one); }
  bool have_heard_of(const Issued& one) const {
    return one.generation < generation_of(one.name) || have_heard_of(one.serial);
  }
  bool have_heard_of(Serial serial) const {
    return std::ranges::count(all_, static_cast<uint64_t>(serial), &Revoke::serial) > 0;
  }

  bool cover(const HostRoll& host) const {
    return host.generation < generation_of(host.name) || have_heard_of(Serial{host.serial});
  }
  const std::vector<HostRoll>& rolls() const { return rolls_; }

 private:
  std::vector<HostRoll> rolls_;
  std::vector<Revoke> all_;
  bool are_the_servers_ = false, are_awaited_ = false;
};

// An administrator who takes somebody out of a group by issuing new credentials has not finished.
void warn_of_other_identities(const std::vector<Issued>& issued, const Revocations& revoked,
                              const std::string& name, const Grant& grant) {
  for (const Issued& one : issued) {
    if (one.name != name || revoked.cover(one) || one.has_surely_expired()) continue;
    if (one.grant.format() == grant.format()) continue;
    const auto serial = static_cast<uint64_t>(one.serial);
    std::cerr << name << " can still act as " << one.grant.format()
              << " with an earlier certificate. To end that, revoke " << serial << ".\n";
  }
}

Status order_everywhere(const Arguments& arguments, const Revoke& order) {
  const auto servers = reach_as_administrator(arguments);
  AHEAD_TRY(servers);
  AHEAD_TRY((*servers)->ask(order));
  return revoke_in_other_volumes(arguments, **servers, {order});
}

Status readmit_to_hosts(const Arguments& arguments, const Revocations& revoked, uint32_t uid) {
  const std::string name = name_of_uid(uid), authority = authority_of(arguments);
  const auto here = read_generation(authority, name);
  AHEAD_TRY(here);
  if (!bars_hosts(*here) && !bars_hosts(revoked.generation_of(name))) return {};
  const Generation next = generation_after(*here, revoked.generation_of(name));
  const Revoke order{.name = name, .generation = next + bars_hosts(next)};
  AHEAD_TRY(raise_generation(authority, name, order.generation));
  if (revoked.are_the_servers() && order_everywhere(arguments, order)) {
    std::cout << "Shared hosts may act for uid " << uid << " again.\n";
  } else {
    std::cerr << "To let shared hosts act for uid " << uid
              << " again, run `ahead user list` once all servers are up.\n";
  }
  return {};
}

Status issue(const Arguments& arguments, const Grant& grant) {
  const std::string name = arguments.text("NAME"), authority = authority_of(arguments);
  AHEAD_TRY(check_user_name(name));
  const std::string out = arguments.has("--out") ? arguments.text("--out") : name;
  if (std::error_code error; std::filesystem::exists(out, error)) {
    return Error{EEXIST, out + " exists: choose another folder with --out"};
  }
  const auto days = arguments.number("--days", 1, 3650);
  AHEAD_TRY(days);
  const auto servers = client_addresses(arguments);
  AHEAD_TRY(servers);
  const auto issued = read_register(authority);
  AHEAD_TRY(issued);

  // If the name was revoked from another copy of the folder, this one's generation is void.
  const Revocations revoked = Revocations::ask_if_up(arguments);
  AHEAD_TRY(raise_generation(authority, name, revoked.generation_of(name)));
  const auto credentials = issue_and_register(authority, name, grant, std::chrono::days(*days));
  AHEAD_TRY(credentials);
  AHEAD_TRY(make_whole_folder(out, [&](const std::string& folder) -> Status {
    AHEAD_TRY(credentials->save(folder + "/credentials"));
    return replace_file(folder + "/client.toml", client_config(*servers, grant.host.has_value()));
  }));
  if (grant.backs_up) {
    std::cout << "The folder " << out << " lets its holder read every file, with `ahead backup "
              << out << " FILE`, and change nothing.\n";
    return {};
  }
  std::cout << "The folder " << out << " lets its holder act as " << name << " (" << grant.format()
            << "). Give it to "
            << (grant.host ? "root on that machine alone, for `ahead setup`.\n"
                           : "them alone, for `ahead setup`.\n");
  warn_of_other_identities(*issued, revoked, name, grant);
  return grant.host ? Status() : readmit_to_hosts(arguments, revoked, grant.user.uid);
}

Status add_user(const Arguments& arguments) {
  AHEAD_TRY(check_user_name(arguments.text("NAME")));
  const bool is_fixed = arguments.has("--ids");
  if (arguments.has("--backup")) {
    if (is_fixed) return Error{EINVAL, "give --ids or --backup, not both"};
    return issue(arguments, {.user = kNobody, .backs_up = true});
  }
  const auto user =
      is_fixed ? parse_identity(arguments.text("--ids")) : look_up_identity(arguments.text("NAME"));
  if (!user) return Error{EINVAL, user.error().message + "; give --ids UID:GID:GROUP:..."};
  return issue(arguments, {.user = *user, .is_in_directory = !is_fixed});
}

Status add_host(const Arguments& arguments) {
  HostPolicy policy{.has_root = arguments.has("--root"),
                    .has_local_users = arguments.has("--local-users"),
                    .is_gateway = arguments.has("--gateway")};
  if (policy.is_gateway && policy.has_root)
    return Error{EINVAL, "give --root or --gateway, not both"};
  AHEAD_TRY(assign(policy.users, NumberList::parse(arguments.text("--users"))));
  AHEAD_TRY(assign(policy.volumes, NumberList::parse(arguments.text("--volumes"))));
  return issue(arguments, {.host = policy});
}

// Users' serial numbers are random, with 19 digits. A server's is its own small number, and
// `ahead cluster remove` is the only safe way to revoke that.
std::optional<uint64_t> as_user_serial(const std::string& word) {
  uint64_t serial = 0;
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), serial);
  const bool is_number = error == std::errc() && end == word.data() + word.size();
  return is_number && serial > UINT32_MAX ? std::optional(serial) : std::nullopt;
}

bool is_name_of_server(std::string_view word) {
  constexpr std::string_view kStart = "server-";
  return word.starts_with(kStart) && word.size() > kStart.size() &&
         word.find_first_not_of("0123456789", kStart.size()) == word.npos;
}

Result<Revoke> order_to_revoke(const std::string& word, const std::string& authority,
                               client::DirectLink& servers) {
  const auto here = read_generation(authority, word);
  AHEAD_TRY(here);
  const auto revoked = Revocations::ask(servers);
  AHEAD_TRY(revoked);
  const Generation next = generation_after(*here, revoked->generation_of(word));
  return Revoke{.name = word, .generation = next + (uid_named_by(word) && !bars_hosts(next))};
}

// A host needs root and nobody for itself.
bool is_a_persons(uint32_t uid) { return uid != 0 && uid != kNobody.uid; }

// Those that shared hosts must no longer act for, once this name is revoked.
std::set<uint32_t> uids_to_bar(const std::string& name, const std::vector<Issued>& all) {
  std::set<uint32_t> uids;
  for (const Issued& one : all) {
    if (one.name == name) uids.insert(one.grant.user.uid);
  }
  if (uids.empty()) {
    if (const auto account = look_up_identity(name)) {
      uids.insert(account->uid);
    } else {
      std::cerr << "The uid of " << name << " is not known here, so shared hosts may still act for "
                << "it. To end that, revoke uid:NUMBER.\n";
    }
  }
  std::erase_if(uids, std::not_fn(is_a_persons));
  for (const Issued& one : all) {
    const uint32_t uid = one.grant.user.uid;
    if (one.name == name || one.revoked || one.has_surely_expired() || !uids.erase(uid)) continue;
    std::cerr << one.name << " has uid " << uid << " too, so shared hosts may still act for it. To "
              << "end that, revoke " << name_of_uid(uid) << ".\n";
  }
  return uids;
}

// Only a host can take from a user the pages that they have in common with others there.
Status await_hosts(const Arguments& arguments, client::DirectLink& root,
                   const std::vector<Revoke>& orders) {
  const auto patience = arguments.duration("--patience");
  AHEAD_TRY(patience);
  std::map<uint32_t, Generation> bars;
  ListRevocations question;
  for (const Revoke& order : orders) {
    const std::optional<uint32_t> uid = uid_named_by(order.name);
    if (uid && bars.emplace(*uid, order.generation).second) question.rolls_with.push_back(*uid);
  }
  const auto is_held = [&](const HostUser& user) { return user.ended_for < bars[user.uid]; };
  for (const auto end = Clock::now() + *patience; !bars.empty();
       std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
    const auto known = Revocations::ask(root, question);
    if (!known) return Error{EIO, "no shared host has confirmed that: " + known.error().message};
    std::string silent;
    for (const HostRoll& host : known->rolls()) {
      // Nobody is admitted on a host that is shut out itself.
      if (known->cover(host) || host.expires < wall_time().count()) continue;
      if (std::ranges::any_of(host.users, is_held))
        silent +=
            concat(silent.empty() ? "" : ", ", host.name, " (", std::quoted(host.machine), ")");
    }
    if (silent.empty()) break;
    if (Clock::now() < end) continue;
    return Error{ETIMEDOUT,
                 "these shared hosts have not confirmed that, so the user's old mappings there may "
                 "still share memory with other users': " +
                     silent +
                     ". Run this again when they are back, or revoke a host that is gone for good"};
  }
  return {};
}

Status revoke(const Arguments& arguments) {
  const std::string word = arguments.text("NAME"), authority = authority_of(arguments);
  auto listed = read_register(authority);
  AHEAD_TRY(listed);
  const std::vector<Issued> all = *listed;
  const std::optional<uint32_t> uid = uid_named_by(word);
  if (uid && !is_a_persons(*uid)) return Error{EINVAL, "shared hosts need " + word + " themselves"};
  std::erase_if(*listed, [&](const Issued& one) {
    return one.name != word && static_cast<uint64_t>(one.serial) != as_user_serial(word);
  });
  // Revoking a name does nothing to a server that bears it.
  if (listed->empty() && is_name_of_server(word)) {
    return Error{EINVAL, word +
                             " is a server: `ahead cluster remove` revokes those. If it is a user, "
                             "give the certificate's serial number"};
  }
  // A mistyped name must not look like success.
  if (listed->empty() && !uid && !arguments.has("--unlisted")) {
    return Error{ENOENT, "this folder issued no credentials to " + word +
                             "; if another copy of it did, add --unlisted"};
  }
  const auto servers = reach_as_administrator(arguments);
  if (!servers) return Error{EIO, "nothing was revoked: " + servers.error().message};
  // A name can be a number too. If the register does not say which it is, both are revoked.
  const auto serial = as_user_serial(word);
  const size_t named = std::ranges::count(*listed, word, &Issued::name);
  std::vector<Revoke> orders;
  if (!serial || named > 0 || listed->empty()) {
    std::vector<std::string> names{word};
    if (named > 0 || (!uid && !serial))
      std::ranges::transform(uids_to_bar(word, all), std::back_inserter(names), name_of_uid);
    for (const std::string& name : names) {
      const auto order = order_to_revoke(name, authority, **servers);
      if (!order) return Error{EIO, "nothing was revoked: " + order.error().message};
      orders.push_back(*order);
    }
  }
  if (serial && (named < listed->size() || listed->empty())) orders.push_back({.serial = *serial});
  for (const Revoke& order : orders) {
    if (const auto reply = (*servers)->ask(order); !reply)
      return Error{EIO, "it may not be revoked; try again: " + reply.error().message};
  }

  // Only now, so that no certificate is ever of a later generation than the servers know.
  for (const Revoke& order : orders) {
    if (!order.name.empty()) AHEAD_TRY(raise_generation(authority, order.name, order.generation));
  }
  if (serial && listed->empty()) AHEAD_TRY(note_unlisted_revocation(authority, Serial{*serial}));
  for (Issued& one : *listed) {
    one.revoked = true;
    AHEAD_TRY(write_to_register(authority, one));
  }
  if (const Status told = revoke_in_other_volumes(arguments, **servers, orders); !told) {
    return Error{EIO, "it is not yet revoked everywhere: " + told.error().message};
  }
  // A client that is cut off has not heard, and goes on using its read leases until their term
  // ends.
  std::this_thread::sleep_for(std::chrono::nanoseconds(kLeaseTermNanoseconds));
  for (const Revoke& order : orders) {
    if (order.name.empty()) {
      std::cout << "Revoked certificate " << word << ".\n";
    } else if (const auto barred = uid_named_by(order.name)) {
      std::cout << "No shared host or gateway may act for uid " << *barred << " any more.\n";
    } else {
      std::cout << "Revoked every certificate of " << word << "'s, wherever it was issued.\n";
    }
  }
  if (const Status ended = await_hosts(arguments, **servers, orders); !ended)
    return Error{ended.error().code,
                 "the servers refuse " + word + ", but " + ended.error().message};
  return {};
}

Status admit_users(client::DirectLink& root) {
  AHEAD_TRY(root.ask(ManageVolumes{AdmitUsers{}}));
  std::cerr << "The new founding now admits users.\n";
  return {};
}

// The folder notes a revocation only once the servers have it, but they may have gone back in time.
Status repeat_lost_revocations(const Arguments& arguments, const std::vector<Issued>& all,
                               const Revocations& known) {
  std::vector<Revoke> lost;
  AHEAD_TRY(assign(lost, revocations_noted_in(authority_of(arguments))));
  std::erase_if(lost, [&](const Revoke& order) {
    if (!order.name.empty()) return order.generation <= known.generation_of(order.name);
    const auto issued = std::ranges::find(all, Serial{order.serial}, &Issued::serial);
    return issued == all.end() ? known.have_heard_of(Serial{order.serial})
                               : known.have_heard_of(*issued);
  });
  if (lost.empty() && !known.are_awaited()) return {};
  const auto servers = reach_as_administrator(arguments);
  AHEAD_TRY(servers);
  for (const Revoke& order : lost) AHEAD_TRY((*servers)->ask(order));
  // The other groups may be waiting for users to be admitted, and then take the table's word.
  AHEAD_TRY(revoke_in_table(arguments, **servers, lost));
  if (known.are_awaited()) AHEAD_TRY(admit_users(**servers));
  if (lost.empty()) return {};
  std::cerr << "The servers had lost " << format_count(lost.size(), "revocation")
            << ", and have been told again.\n";
  for (const Revoke& order : lost)
    AHEAD_TRY(revoke_in_other_volumes(arguments, **servers, {order}));
  return {};
}

Status list(const Arguments& arguments) {
  const auto all = read_register(authority_of(arguments));
  AHEAD_TRY(all);
  const Revocations revoked = Revocations::ask_if_up(arguments);
  if (revoked.are_the_servers()) AHEAD_TRY(repeat_lost_revocations(arguments, *all, revoked));
  for (const Issued& one : *all) {
    std::cout << std::left << std::setw(17) << one.name + " " << static_cast<uint64_t>(one.serial)
              << "  " << std::setw(18)
              << (revoked.cover(one) ? "revoked" : "until " + format_date(one.expires))
              << one.grant.format()
              << (revoked.cover(one) || one.has_fixed_term || one.grant.backs_up
                      ? ""
                      : "  (or as renewed)")
              << "\n";
  }
  return {};
}

Status admit(const Arguments& arguments) {
  const auto servers = reach_as_administrator(arguments);
  AHEAD_TRY(servers);
  const auto known = Revocations::ask(**servers);
  AHEAD_TRY(known);
  if (known->are_awaited()) return admit_users(**servers);
  std::cout << "Users are admitted already.\n";
  return {};
}

}  // namespace

std::vector<Command> user_commands() {
  const Parameter folder = {"DIR", "The folder that `ahead cluster init` made"};
  const Parameter briefly = {"--patience TIME", "How long to look for the servers", "3s"};
  return {
      {"user", "Issue and revoke users' credentials"},
      {"user add",
       "Issue credentials, with a client.toml that uses them",
       {folder,
        {"NAME", "The user"},
        {"--ids IDS",
         "Fix them as UID:GID:GROUP:...; by default the uid is NAME's on this machine, and "
         "the servers look up the groups"},
        {"--backup",
         "For `ahead backup`, and no user: they can read everything, and change nothing"},
        {"--days N", "How long they are valid; with 730 or more, the daemon renews them", "730"},
        {"--out FOLDER", "Where to write them; by default, ./NAME"},
        briefly},
       add_user},
      {"user revoke",
       "Shut a user out of every server, and end their connections",
       {folder,
        {"NAME",
         "The user; or one certificate's serial number; or uid:NUMBER, for one who only uses "
         "shared hosts"},
        // Off, so that a mistyped name is an error. Give it for a certificate that another copy of
        // the folder issued. There is no gain to measure. See journal/administration.md.
        {"--unlisted", "Revoke it even if this copy of the folder never issued it"},
        {"--patience TIME", "How long to look for the sequencer, and to wait for shared hosts",
         "30s"}},
       revoke},
      {"user list", "Show the certificates that this folder has issued", {folder, briefly}, list},
      {"user admit",
       "Let users into a new founding without `user list`, if the cluster's folder is lost. Some "
       "who were revoked may then get in",
       {{"DIR", "One server's folder"}, briefly},
       admit},
      {"host", "Issue credentials for machines that many users share"},
      {"host add",
       "Issue a shared host's credentials; `ahead user revoke` and `list` know it by its name",
       {folder,
        {"NAME", "The machine"},
        {"--users UIDS", "Whom it may act for, as in 1000-1999,2005; by default, all but root"},
        {"--volumes NUMBERS", "Which it may use besides the root volume; by default, all"},
        {"--root", "Let its root be root on the share, and not nobody"},
        {"--local-users", "Take its word for the groups of users whom the servers do not know"},
        {"--gateway", "It serves the share to other machines over NFS, with ahead-gateway"},
        {"--days N", "How long they are valid; with 730 or more, the daemon renews them", "730"},
        {"--out FOLDER", "Where to write them; by default, ./NAME"},
        briefly},
       add_host},
  };
}

}  // namespace ahead::tools
