// `ahead cluster top`, `ahead cluster clients` and `ahead lock ...`. See docs/operate/load.md.
#include <iomanip>
#include <iostream>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <thread>

#include "base/log.h"
#include "base/units.h"
#include "server/cluster/peers/caller.h"
#include "tools/admin/commands.h"
#include "tools/admin/status_text.h"
#include "tools/control/look_up.h"
#include "tools/control/snapshots.h"
#include "tools/control/volumes.h"
#include "wire/protocol/locks.h"

namespace ahead::tools {
namespace {

using namespace std::chrono_literals;
using namespace server::cluster;
using Json = nlohmann::ordered_json;

// The servers of every group.
class Share {
 public:
  static Result<Share> reach(const Arguments& arguments) {
    const auto tls = administrator_tls(authority_of(arguments));
    AHEAD_TRY(tls);
    auto survey = VolumeSurvey::take(arguments, false);
    AHEAD_TRY(survey);
    Share share;
    share.survey_ = std::move(*survey);
    share.caller_ = std::make_unique<Caller>(*tls);
    for (const GroupEntry& group : share.survey_.table.groups)
      std::ranges::copy(group.servers, std::back_inserter(share.servers_));
    return share;
  }

  // By server. Those that do not answer are in silent() until the next call.
  template <class R>
  std::map<std::string, typename R::Answer> ask(const R& question, std::chrono::seconds patience) {
    auto answers = caller_->ask_all(control_addresses(servers_), question, patience);
    std::map<std::string, typename R::Answer> all;
    silent_.clear();
    for (size_t i = 0; i < servers_.size(); i++) {
      if (answers[i]) all[servers_[i]] = std::move(*answers[i]);
      if (!answers[i]) silent_.push_back(servers_[i]);
    }
    return all;
  }
  const std::vector<std::string>& silent() const { return silent_; }

  // The first volume whose sequencer has not answered, and which may therefore have more locks.
  Status check_sequencers_answered(std::optional<VolumeId> only) const {
    for (const VolumeSurvey::Row& row : survey_.rows) {
      if (!row.entry.is_attached || row.status.is_asleep ||
          only.value_or(row.entry.id) != row.entry.id)
        continue;
      if (row.sequencer.empty() || std::ranges::count(silent_, row.sequencer) > 0)
        return Error{EHOSTDOWN, "the locks in /" + row.entry.path + " are unknown: it is down"};
    }
    return {};
  }

  std::string path_of(VolumeId volume) const {
    const VolumeEntry* const entry = survey_.table.find(volume);
    return entry ? "/" + entry->path : concat("volume ", uint32_t(volume));
  }

 private:
  VolumeSurvey survey_;
  std::unique_ptr<Caller> caller_;
  std::vector<std::string> servers_, silent_;
};

std::string user_of(const ClientLoad& client) {
  return client.user.empty() ? name_of_uid(client.uid) : client.user;
}

std::string host_of(const ClientLoad& client) {
  return client.shared_host.empty() ? client.host : client.shared_host;
}

std::string name_of(SessionId session) { return concat(std::hex, uint64_t(session)); }

void print(const Json& all, int indent) {
  std::cout << all.dump(indent, ' ', false, Json::error_handler_t::replace) << std::endl;
}

// The first row has the headings.
std::vector<std::string> lined_up(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (size_t i = 0; i < row.size(); i++)
      widths[i] = std::max(widths[i], on_one_line(row[i]).size());
  }
  std::vector<std::string> lines;
  for (const auto& row : rows) {
    std::string& line = lines.emplace_back();
    for (size_t i = 0; i < row.size(); i++) {
      const std::string cell = on_one_line(row[i]);
      line += cell + std::string(i + 1 < row.size() ? widths[i] - cell.size() + 2 : 0, ' ');
    }
  }
  return lines;
}

void print_table(const std::vector<std::vector<std::string>>& rows) {
  for (const std::string& line : lined_up(rows)) std::cout << line << '\n';
}

std::string say_silent(const Share& share) {
  std::string text;
  for (const std::string& server : share.silent()) text += (text.empty() ? "" : ", ") + server;
  return text.empty() ? "" : "No answer from " + text + ".";
}

constexpr std::array<std::string_view, 3> kAspects = {"user", "host", "volume"};
using Who = std::array<std::string, kAspects.size()>;
using Totals = std::map<std::string, std::map<Who, Load>>;  // by server

Totals take_totals(Share& share) {
  Totals totals;
  for (const auto& [server, clients] : share.ask(AskClients{}, 2s)) {
    std::map<Who, Load>& own = totals[server];
    for (const ClientLoad& client : clients)
      own[{user_of(client), host_of(client), share.path_of(client.volume)}] += client.load;
  }
  return totals;
}

// The busiest first. A total that has fallen is of a server or a volume that has started again.
std::vector<std::pair<Who, Load>> load_between(const Totals& before, const Totals& after,
                                               const std::vector<size_t>& aspects) {
  std::map<Who, Load> sums;
  for (const auto& [server, totals] : after) {
    if (!before.contains(server)) continue;
    for (const auto& [who, now] : totals) {
      const auto earlier = before.at(server).find(who);
      const Load then = earlier == before.at(server).end() ? Load{} : earlier->second;
      const auto rise = [&, now = now](uint64_t Load::*count) {
        return now.*count - std::min(now.*count, then.*count);
      };
      if (rise(&Load::batches) + rise(&Load::fetches) + rise(&Load::busy_nanoseconds) == 0)
        continue;
      Who key;
      for (const size_t aspect : aspects) key[aspect] = who[aspect];
      sums[key] += {rise(&Load::batches), rise(&Load::fetches), rise(&Load::bytes_in),
                    rise(&Load::bytes_out), rise(&Load::busy_nanoseconds)};
    }
  }
  std::vector<std::pair<Who, Load>> all(sums.begin(), sums.end());
  std::ranges::stable_sort(all, std::greater(),
                           [](const auto& one) { return one.second.busy_nanoseconds; });
  return all;
}

Result<std::vector<size_t>> aspects_in(const std::string& text) {
  std::vector<size_t> aspects;
  for (const auto word : std::views::split(text, ',')) {
    const size_t aspect =
        std::ranges::find(kAspects, std::string_view(word.begin(), word.end())) - kAspects.begin();
    aspects.push_back(aspect);
  }
  if (!aspects.empty() && std::ranges::max(aspects) < kAspects.size()) return aspects;
  return Error{EINVAL, "--by takes user, host or volume, or several with commas between them"};
}

void show_load(const Arguments& arguments, const Share& share, const std::vector<size_t>& aspects,
               const std::vector<std::pair<Who, Load>>& loads, double seconds) {
  Json all = Json::array();
  std::vector<std::vector<std::string>> rows(1);
  for (const size_t aspect : aspects) rows[0].emplace_back(kAspects[aspect]);
  rows[0].insert(rows[0].end(), {"busy", "batches/s", "fetches/s", "in/s", "out/s"});
  for (const auto& [who, load] : loads) {
    Json& one = all.emplace_back();
    std::vector<std::string>& row = rows.emplace_back();
    for (const size_t aspect : aspects)
      one[std::string(kAspects[aspect])] = row.emplace_back(who[aspect]);
    const double busy = load.busy_nanoseconds / 1e9 / seconds;
    one.update({{"busy", busy},
                {"batches_per_second", load.batches / seconds},
                {"fetches_per_second", load.fetches / seconds},
                {"bytes_in_per_second", load.bytes_in / seconds},
                {"bytes_out_per_second", load.bytes_out / seconds}});
    row.insert(
        row.end(),
        {concat(std::fixed, std::setprecision(1), 100 * busy, "%"),
         concat(std::lround(load.batches / seconds)), concat(std::lround(load.fetches / seconds)),
         format_size(load.bytes_in / seconds), format_size(load.bytes_out / seconds)});
  }
  if (arguments.has("--json"))
    return print({{"seconds", seconds}, {"silent_servers", share.silent()}, {"load", all}}, -1);
  std::vector<std::string> lines = lined_up(rows);
  if (!share.silent().empty()) lines.insert(lines.begin(), say_silent(share));
  draw(lines);
}

Status top(const Arguments& arguments) {
  const auto aspects = aspects_in(arguments.text("--by"));
  AHEAD_TRY(aspects);
  const auto every = arguments.duration("--every");
  AHEAD_TRY(every);
  if (*every < 100ms) return Error{EINVAL, "--every must be at least 100ms"};
  const auto count = arguments.has("--count")
                         ? arguments.number("--count", 1, UINT32_MAX)
                         : Result<uint64_t>(arguments.has("--json") ? 1 : UINT64_MAX);
  AHEAD_TRY(count);
  auto share = Share::reach(arguments);
  AHEAD_TRY(share);
  Clock::time_point then = Clock::now();
  Totals before = take_totals(*share);
  for (uint64_t shown = 0; shown < *count; shown++) {
    if (before.empty())
      return Error{EHOSTDOWN, "no server tells its load: are they up, and upgraded?"};
    std::this_thread::sleep_until(then + *every);
    const Clock::time_point now = Clock::now();
    Totals after = take_totals(*share);
    const std::chrono::duration<double> took = now - std::exchange(then, now);
    show_load(arguments, *share, *aspects, load_between(before, after, *aspects), took.count());
    before = std::move(after);
  }
  return {};
}

// A client is a session, with a connection to the sequencer of each volume that it uses.
struct Client {
  ClientLoad sum;
  std::set<std::string> volumes;
};

std::map<std::pair<uint32_t, SessionId>, Client> take_clients(Share& share) {
  std::map<std::pair<uint32_t, SessionId>, Client> clients;
  for (const auto& [server, connections] : share.ask(AskClients{}, 2s)) {
    for (const ClientLoad& one : connections) {
      if (!one.is_open || one.session == SessionId{}) continue;
      const auto [known, is_new] = clients.try_emplace({one.uid, one.session}, Client{one});
      ClientLoad& sum = known->second.sum;
      if (!is_new) sum.load += one.load;
      sum.connected_at = std::min(sum.connected_at, one.connected_at);
      known->second.volumes.insert(share.path_of(one.volume));
    }
  }
  return clients;
}

Status list_clients(const Arguments& arguments) {
  auto share = Share::reach(arguments);
  AHEAD_TRY(share);
  Json all = Json::array();
  std::vector<std::vector<std::string>> rows = {
      {"client", "user", "host", "connected", "sent", "received", "volumes"}};
  for (const auto& [sum, volumes] : take_clients(*share) | std::views::values) {
    all.push_back({{"client", name_of(sum.session)},
                   {"user", user_of(sum)},
                   {"uid", sum.uid},
                   {"host", host_of(sum)},
                   {"address", sum.host},
                   {"connected", format_moment(sum.connected_at)},
                   {"bytes_sent", sum.load.bytes_in},
                   {"bytes_received", sum.load.bytes_out},
                   {"volumes", volumes}});
    std::string names;
    for (const std::string& volume : volumes) names += (names.empty() ? "" : " ") + volume;
    rows.push_back({name_of(sum.session), user_of(sum), host_of(sum),
                    format_moment(sum.connected_at), format_size(sum.load.bytes_in),
                    format_size(sum.load.bytes_out), names});
  }
  arguments.has("--json") ? print(all, 2) : print_table(rows);
  if (!share->silent().empty()) std::cerr << say_silent(*share) << '\n';
  return {};
}

// From the first name of the path down, with no symlink followed.
Result<Ino> file_at(const Arguments& arguments) {
  const auto names = names_on(arguments.text("PATH"));
  AHEAD_TRY(names);
  if (names->empty()) return Ino::root;
  const auto root = reach_as_administrator(arguments);
  AHEAD_TRY(root);
  const auto folder = look_up_folder(**root, std::span(*names).first(names->size() - 1));
  AHEAD_TRY(folder);
  const auto file = look_up(**root, folder->ino, names->back());
  AHEAD_TRY(file);
  if (file->ino == Ino::none) return Error{ENOENT, "the share has no /" + joined(*names)};
  return file->ino;
}

HeldLocks take_locks(Share& share, Ino file) {
  HeldLocks all;
  for (auto& [server, some] : share.ask(AskLocks{file}, 20s)) {
    std::ranges::move(some.locks, std::back_inserter(all.locks));
    all.has_more |= some.has_more;
  }
  return all;
}

std::string range_of(const Lock& lock) {
  if (lock.flock || (lock.offset == 0 && lock.length == 0)) return "whole";
  return concat(lock.offset, "-", lock.length == 0 ? "end" : concat(lock.offset + lock.length - 1));
}

Status list_locks(const Arguments& arguments) {
  const Result<Ino> file = arguments.has("PATH") ? file_at(arguments) : Ino::none;
  AHEAD_TRY(file);
  auto share = Share::reach(arguments);
  AHEAD_TRY(share);
  const auto clients = take_clients(*share);
  const HeldLocks held = take_locks(*share, *file);
  Json all = Json::array();
  std::vector<std::vector<std::string>> rows = {
      {"holder", "user", "host", "kind", "bytes", "path"}};
  for (const auto& [ino, below, lock, uid, session] : held.locks) {
    const auto client = clients.find({uid, session});
    const bool is_connected = client != clients.end();
    const std::string top = share->path_of(volume_of(ino));
    const std::string path = below.empty()  ? ""
                             : below == "/" ? top
                             : top == "/"   ? below
                                            : top + below;
    const std::string user = is_connected ? user_of(client->second.sum) : name_of_uid(uid);
    const char* const kind = lock.flock ? "flock" : is_kept(lock) ? "kept" : "fcntl";
    all.push_back({{"holder", concat(uint64_t(lock.stream))},
                   {"user", user},
                   {"uid", uid},
                   {"client", name_of(session)},
                   {"host", is_connected ? Json(host_of(client->second.sum)) : Json()},
                   {"kind", kind},
                   {"exclusive", lock.exclusive},
                   {"bytes", range_of(lock)},
                   {"volume", top},
                   {"inode", concat(uint64_t(ino))},
                   {"path", path.empty() ? Json() : Json(path)}});
    rows.push_back({concat(uint64_t(lock.stream)), user,
                    is_connected ? host_of(client->second.sum) : "(not connected)",
                    concat(kind, lock.exclusive ? ", exclusive" : ", shared"), range_of(lock),
                    path.empty() ? "(a removed file in " + top + ")" : path});
  }
  arguments.has("--json") ? print(all, 2) : print_table(rows);
  AHEAD_TRY(share->check_sequencers_answered(*file == Ino::none ? std::nullopt
                                                                : std::optional(volume_of(*file))));
  if (held.has_more) return Error{E2BIG, "there are more locks than this: name a file"};
  return {};
}

Status break_lock(const Arguments& arguments) {
  const Result<uint64_t> named =
      arguments.has("--holder") ? arguments.number("--holder", 1, UINT64_MAX) : Result<uint64_t>(0);
  AHEAD_TRY(named);
  const auto patience = arguments.duration("--patience");
  AHEAD_TRY(patience);
  const auto file = file_at(arguments);
  AHEAD_TRY(file);
  const auto link = reach_as_administrator(arguments, volume_of(*file));
  AHEAD_TRY(link);
  const auto holders = [&]() -> Result<std::set<uint64_t>> {
    auto share = Share::reach(arguments);
    AHEAD_TRY(share);
    const HeldLocks held = take_locks(*share, *file);
    AHEAD_TRY(share->check_sequencers_answered(volume_of(*file)));
    std::set<uint64_t> streams;
    for (const HeldLock& one : held.locks) streams.insert(uint64_t(one.lock.stream));
    return streams;
  };
  const auto present = holders();
  AHEAD_TRY(present);
  if (*named != 0 ? !present->contains(*named) : present->empty())
    return Error{ENOENT, *named != 0 ? "that holder has no lock on it" : "nobody has a lock on it"};
  if (*named == 0 && present->size() > 1)
    return Error{EINVAL,
                 "it has several holders: choose one from `ahead lock list`, with --holder"};
  const uint64_t holder = *named ?: *present->begin();
  AHEAD_TRY((*link)->ask(ManageVolumes{FenceHolder{*file, holder}}));
  for (const auto end = Clock::now() + *patience;; std::this_thread::sleep_for(50ms)) {
    if (const auto left = holders(); left && !left->contains(holder)) break;
    if (Clock::now() > end)
      return Error{ETIMEDOUT, "its holder is fenced, but the lock is yet to go"};
  }
  std::cout << "Holder " << holder
            << " has lost its locks in that volume, and can change nothing more there.\n";
  return {};
}

}  // namespace

std::vector<Command> load_commands() {
  const Parameter folder = {"DIR", "The folder that `ahead cluster init` made"};
  const Parameter json = {"--json", "Print JSON"};
  const Parameter patience = {"--patience TIME", "How long to wait for an answer", "60s"};
  return {
      {"cluster top",
       "Show who causes the servers' load, the busiest first, and keep that up to date",
       {folder,
        {"--by WHAT", "user, host or volume, or several with commas", "user,host,volume"},
        {"--every TIME", "How long each sample is", "2s"},
        {"--count N", "Stop after so many samples; with --json, 1 unless it is given"},
        {"--json", "Print a line of JSON for each sample"}},
       top},
      {"cluster clients", "List the clients that are connected", {folder, json}, list_clients},
      {"lock", "List the locks on the share's files, or break one"},
      {"lock list",
       "Show the locks, with their holders",
       {folder,
        {"[PATH]", "Only those on this file, relative to the share's root"},
        json,
        patience},
       list_locks},
      {"lock break",
       "Fence a lock's holder: it loses its locks in that volume, and its unsaved writes there",
       {folder,
        {"PATH", "The file, relative to the share's root"},
        {"--holder N", "As `ahead lock list` shows it; needed if there are several"},
        patience},
       break_lock},
  };
}

}  // namespace ahead::tools
