// `ahead quota ...`. See docs/operate/quotas.md.
#include <pwd.h>

#include <charconv>
#include <iomanip>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/units.h"
#include "tools/admin/commands.h"
#include "tools/control/cluster_folder.h"
#include "tools/transfer/conveyor.h"
#include "tools/transfer/progress.h"

namespace ahead::tools {
namespace {

std::string name_of(QuotaId id) {
  if (id == QuotaId::volume) return "(volume)";
  if (id == QuotaId::each_user) return "(each user)";
  const passwd* const entry = ::getpwuid(static_cast<uid_t>(id));
  return entry ? entry->pw_name : std::to_string(static_cast<uint64_t>(id));
}

Result<QuotaId> whose_quota(const Arguments& arguments) {
  if (!arguments.has("--user"))
    return arguments.has("--each-user") ? QuotaId::each_user : QuotaId::volume;
  if (arguments.has("--each-user")) return Error{EINVAL, "give --user or --each-user, not both"};
  const std::string word = arguments.text("--user");
  uint32_t uid = 0;
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), uid);
  if (error == std::errc() && end == word.data() + word.size()) return QuotaId{uid};
  if (const passwd* const entry = ::getpwnam(word.c_str())) return QuotaId{entry->pw_uid};
  return Error{ENOENT, "this machine knows no user named " + word + ": give the uid"};
}

Quota find_quota(const QuotaReport& report, QuotaId id) {
  const auto found = std::ranges::find(report.quotas, id, &Quota::id);
  return found == report.quotas.end() ? Quota{id} : *found;
}

// A user's line shows the limit that applies to them, even if it is the one for each user.
Quota in_force(const QuotaReport& report, QuotaId id) {
  Quota quota = find_quota(report, id);
  if (!quota.limit && id != QuotaId{0} && id < QuotaId::volume)
    quota.limit = find_quota(report, QuotaId::each_user).limit;
  return quota;
}

void print_json(const QuotaReport& report, const std::vector<QuotaId>& users) {
  const auto limit_of = [](const Quota& one) {
    return one.limit ? nlohmann::json(*one.limit) : nlohmann::json();
  };
  const auto describe = [&](const Quota& one) {
    return nlohmann::json{{"bytes", one.bytes}, {"files", one.files}, {"limit", limit_of(one)}};
  };
  nlohmann::json all = {{"counted", report.counts > 0},
                        {"volume", describe(in_force(report, QuotaId::volume))},
                        {"each_user_limit", limit_of(find_quota(report, QuotaId::each_user))},
                        {"users", nlohmann::json::array()}};
  for (const QuotaId id : users) {
    nlohmann::json& user = all["users"].emplace_back(describe(in_force(report, id)));
    user["uid"] = static_cast<uint64_t>(id);
    user["name"] = name_of(id);
  }
  std::cout << all.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) << '\n';
}

void print_table(const QuotaReport& report, std::vector<QuotaId> ids) {
  const auto line = [](const std::string& who, const auto&... columns) {
    std::cout << std::left << std::setw(16) << who << std::right;
    ((std::cout << ' ' << std::setw(11) << columns), ...);
    std::cout << '\n';
  };
  if (report.counts == 0) {
    std::cout << "This volume has no quota, and its files have not been counted yet.\n";
    return;
  }
  line("WHO", "USED", "FILES", "LIMIT", "LEFT");
  ids.insert(ids.begin(), QuotaId::volume);
  for (const QuotaId id : ids) {
    const Quota one = in_force(report, id);
    const uint64_t used = std::max<int64_t>(one.bytes, 0);
    line(name_of(id), format_size(used), one.files, one.limit ? format_size(*one.limit) : "none",
         one.limit ? format_size(*one.limit - std::min(*one.limit, used)) : "-");
  }
  if (const auto limit = find_quota(report, QuotaId::each_user).limit)
    line(name_of(QuotaId::each_user), "-", "-", format_size(*limit), "-");
}

void print(const Arguments& arguments, const QuotaReport& report, const std::vector<QuotaId>& ids) {
  arguments.has("--json") ? print_json(report, ids) : print_table(report, ids);
}

Status show_own(const Arguments& arguments) {
  const auto place = find_on_share(arguments.has("PATH") ? arguments.text("PATH") : ".");
  AHEAD_TRY(place);
  const auto conveyor = Conveyor::open(place->client_folder, {.command = "ahead quota"});
  AHEAD_TRY(conveyor);
  QuotaReport report;
  AHEAD_TRY((*conveyor)->ask_servers(ListQuotas{root_of(volume_of(place->ino))}, [&](Reply reply) {
    report = reply.quotas.value_or(QuotaReport{});
  }));
  print(arguments, report, {QuotaId{(*conveyor)->welcome().user.uid}});
  return {};
}

// Returns how many rows were wrong.
Result<size_t> count_usage(client::DirectLink& servers) {
  const Ino root = servers.welcome().root.ino;
  QuotaReport corrections;
  Progress progress;
  progress.begin("counting", {});
  const Status counted = servers.ask(CountUsage{root}, [&](Reply reply, bool restart) {
    if (restart) progress.begin("counting again", {});
    progress.advance({reply.findings.value_or(Findings{}).inodes});
    if (reply.quotas) corrections = std::move(*reply.quotas);
    return Status();
  });
  progress.end();
  AHEAD_TRY(counted);
  AHEAD_TRY(servers.ask(CorrectUsage{root, corrections}));
  return corrections.quotas.size();
}

// A volume that held files before version 7 is counted when somebody first needs its usage.
Result<QuotaReport> counted_report(client::DirectLink& servers) {
  for (;;) {
    auto reply = servers.ask(ListQuotas{servers.welcome().root.ino});
    AHEAD_TRY(reply);
    if (reply->quotas && reply->quotas->counts > 0) return std::move(*reply->quotas);
    AHEAD_TRY(count_usage(servers));
  }
}

Status set(const Arguments& arguments) {
  const auto id = whose_quota(arguments);
  AHEAD_TRY(id);
  std::optional<uint64_t> limit;
  if (arguments.text("SIZE") != "none") {
    const auto size = arguments.size("SIZE");
    AHEAD_TRY(size);
    limit = *size;
  }
  const auto servers = reach_volume(arguments);
  AHEAD_TRY(servers);
  const auto report = counted_report(**servers);
  AHEAD_TRY(report);
  AHEAD_TRY((*servers)->ask(SetQuota{(*servers)->welcome().root.ino, *id, limit}));
  const std::string who = *id == QuotaId::volume      ? "The volume"
                          : *id == QuotaId::each_user ? "Each user"
                                                      : "User " + name_of(*id);
  std::cout << who << (limit ? " may hold " + format_size(*limit) : " has no limit") << ".\n";
  if (const uint64_t used = std::max<int64_t>(find_quota(*report, *id).bytes, 0);
      limit && used > *limit) {
    std::cerr << format_size(used) << " is in use already, so nothing can be added until files are "
              << "deleted.\n";
  }
  return {};
}

Status list(const Arguments& arguments) {
  const auto servers = reach_volume(arguments);
  AHEAD_TRY(servers);
  auto report = counted_report(**servers);
  AHEAD_TRY(report);
  std::ranges::stable_sort(report->quotas, std::greater(), &Quota::bytes);
  std::vector<QuotaId> users;
  for (const Quota& one : report->quotas) {
    if (one.id < QuotaId::volume && (one.files > 0 || one.limit)) users.push_back(one.id);
  }
  print(arguments, *report, users);
  return {};
}

Status recount(const Arguments& arguments) {
  const auto servers = reach_volume(arguments);
  AHEAD_TRY(servers);
  const auto wrong = count_usage(**servers);
  AHEAD_TRY(wrong);
  std::cout << (*wrong == 0 ? "The usage was right" : "Corrected " + format_count(*wrong, "figure"))
            << ".\n";
  return {};
}

}  // namespace

std::vector<Command> quota_commands() {
  const Parameter folder = {"DIR", "The folder that `ahead cluster init` made"};
  const Parameter volume = {"PATH", "A volume's root, relative to the share's; / for the first"};
  const Parameter json = {"--json", "Print JSON"};
  const Parameter patience = {"--patience TIME", "How long to wait for an answer", "60s"};
  return {
      {"quota",
       "Show your usage and limits in a volume; or, for an administrator, set and list quotas",
       {{"[PATH]", "Anywhere in the volume, on the mount; by default, here"}, json},
       show_own},
      {"quota set",
       "Limit what a volume, or one user in it, may hold",
       {folder,
        volume,
        {"SIZE", "Such as 500GiB; or none"},
        {"--user USER", "Limit this user's files, by name or uid, and not the volume"},
        {"--each-user", "Limit every user but root who has no limit of their own"},
        patience},
       set},
      {"quota list",
       "Show the usage and limit of a volume and of each user in it",
       {folder, {"[PATH]", volume.help, "/"}, json, patience},
       list},
      {"quota recount",
       "Count a volume's files again, if `ahead fsck` finds its usage wrong",
       {folder, volume, patience},
       recount},
  };
}

}  // namespace ahead::tools
