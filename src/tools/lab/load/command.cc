#include "tools/lab/load/command.h"

#include "base/program.h"
#include "fs/blocks.h"
#include "tools/lab/lab.h"
#include "tools/lab/load/run.h"
#include "wire/trust/authority.h"

namespace ahead::tools::lab {
namespace {

constexpr uint32_t kEngineers = 5000;  // their group, and the first of their uids
constexpr uint64_t kClientsPerUser = 20;

Status read_servers(const Arguments& arguments, LoadPlan& plan) {
  const auto authority = Authority::load(arguments.text("DIR") + "/authority");
  AHEAD_TRY(authority);
  AHEAD_TRY(assign(plan.owner, Tls::create(*authority->issue_user("librarian", {}))));
  const uint64_t clients = std::max({plan.clients, plan.engineers, plan.builds * kClientsPerUser});
  for (uint32_t user = 0; user * kClientsPerUser < clients; user++) {
    const Identity engineer = {.uid = kEngineers + user, .gid = kEngineers};
    AHEAD_TRY(assign(plan.users.emplace_back(),
                     Tls::create(*authority->issue_user("engineer", {engineer}))));
  }
  plan.servers = arguments.list("--server");
  for (const std::string& server : plan.servers) AHEAD_TRY(Address::parse(server));
  if (!plan.servers.empty()) return {};
  const auto lab = Lab::open(arguments.text("DIR"));
  AHEAD_TRY(lab);
  for (int server = 1; server <= lab->servers; server++) {
    plan.servers.push_back(Address{lab->host(server), kClientPort}.text());
  }
  return {};
}

Status load(const Arguments& arguments) {
  LoadPlan plan{.one_folder = arguments.has("--one-folder"),
                .dials_at_once = arguments.has("--dial-at-once")};
  AHEAD_TRY(assign(plan.clients, arguments.number("--clients", 1, 100'000)));
  AHEAD_TRY(assign(plan.engineers, arguments.number("--engineers", 0, 100'000)));
  AHEAD_TRY(assign(plan.builds, arguments.number("--builds", 0, 10'000)));
  AHEAD_TRY(assign(plan.blocks, arguments.number("--blocks", 1, 1000)));
  AHEAD_TRY(assign(plan.full_percent, arguments.number("--full", 0, 100)));
  AHEAD_TRY(assign(plan.cold_percent, arguments.number("--cold", 0, 100)));
  AHEAD_TRY(assign(plan.build_time, arguments.duration("--build-time")));
  if (plan.builds > 0) plan.clients = 0;
  plan.stamps = !arguments.has("--no-stamps");
  plan.holds = arguments.has("--holds");
  plan.takes_leases = !arguments.has("--no-leases");
  AHEAD_TRY(read_servers(arguments, plan));
  AHEAD_TRY(assign(plan.offices, arguments.number("--offices", 1, 1000)));
  AHEAD_TRY(assign(plan.threads, arguments.number("--threads", 1, 256)));
  AHEAD_TRY(assign(plan.rate, arguments.number("--rate", 1, 100'000'000)));
  AHEAD_TRY(assign(plan.batch_operations, arguments.number("--batch", 20, 100'000)));
  AHEAD_TRY(assign(plan.operations_per_fetch, arguments.number("--fetch-every", 0, 1'000'000)));
  AHEAD_TRY(assign(plan.write_bytes, arguments.number("--write", 1, kBlockBytes / 3)));
  AHEAD_TRY(assign(plan.files, arguments.number("--files", 1, 1'000'000'000)));
  AHEAD_TRY(assign(plan.stale_percent, arguments.number("--stale", 0, 100)));
  AHEAD_TRY(assign(plan.stream_bytes, arguments.size("--stream")));
  AHEAD_TRY(assign(plan.time, arguments.duration("--time")));
  AHEAD_TRY(assign(plan.round_trip, arguments.duration("--rtt")));
  AHEAD_TRY(assign(plan.report_every, arguments.duration("--every")));
  AHEAD_TRY(assign(plan.spanning_percent, arguments.number("--spanning", 0, 100)));
  const Result<uint64_t> begin = arguments.number("--begin", 0, UINT32_MAX);
  AHEAD_TRY(begin);
  plan.begin += std::chrono::seconds(*begin);
  plan.volumes = arguments.list("--volume");
  if (plan.volumes.empty()) plan.volumes = {""};
  if (plan.one_folder && plan.volumes.size() > 1)
    return Error{EINVAL, "--one-folder takes one volume"};
  if (plan.batch_operations % 20 != 0) return Error{EINVAL, "--batch must be a multiple of 20"};
  if (plan.report_every < std::chrono::milliseconds(10)) {
    return Error{EINVAL, "--every must be at least 10ms"};
  }
  if (plan.builds > 0 && plan.one_folder) return Error{EINVAL, "--builds takes no --one-folder"};
  if (plan.builds > 0) plan.files = 1;
  plan.threads = std::min(plan.threads, plan.clients + plan.builds);

  allow_many_descriptors();
  return run_load(plan);
}

}  // namespace

Command load_command() {
  return {
      "load",
      "Run simulated clients against the servers, check every answer, and print figures",
      {{"DIR", "The lab's folder; with --server, any folder that holds `authority`"},
       {"--server HOST:PORT...", "A server elsewhere, in place of the lab's; may be repeated"},
       {"--volume PATH...", "A volume to work in, in place of the root one; may be repeated"},
       {"--spanning PERCENT", "Of the clients, which also read and write a second volume", "33"},
       {"--begin SECONDS", "Since 1970: begin no sooner, so that several machines start together",
        "0"},
       {"--clients N", "Each has its own connections and emulated link", "2400"},
       {"--builds N", "In place of those, N clients that each build in a tree of their own", "0"},
       {"--blocks N", "Of 600 files each, in such a tree", "100"},
       {"--build-time TIME", "Of a full build; 0 is as fast as the servers confirm it", "18s"},
       {"--full PERCENT", "Of the builds; the rest are incremental, or have nothing to do", "50"},
       {"--cold PERCENT", "Of the full builds, which first have an empty cache", "10"},
       {"--holds", "The builds have their guesses held, as under `ahead run` at a terminal"},
       {"--no-stamps", "The servers check each guess by itself, as for a client of version 12"},
       {"--dial-at-once", "All clients connect at the same moment, and not 64 at a time"},
       {"--engineers N", "Further clients, which give short commands and edit files", "0"},
       {"--no-leases", "The engineers guess all that they read"},
       {"--offices N", "The clients of each share 1 Gbit/s", "9"},
       {"--rtt TIME", "The round trip to emulate; 0 connects directly", "60ms"},
       {"--rate N", "Operations offered a second, by all clients together", "200000"},
       {"--time TIME", "For how long", "30s"},
       {"--batch N", "Operations in a batch: a multiple of 20", "20"},
       {"--fetch-every N", "Operations for each fetch, which comes on top; 0 for none", "50"},
       {"--write BYTES", "Of each write", "512"},
       {"--stale PERCENT", "Of guesses that are wrong", "1"},
       {"--files N", "Source files to create first, and then look at", "60000"},
       {"--one-folder", "Keep all sources and outputs in one folder"},
       {"--stream SIZE", "Have one more client write a file this long", "0"},
       {"--threads N", "To run the clients on", "4"},
       {"--every TIME", "How often to print figures", "5s"}},
      load};
}

}  // namespace ahead::tools::lab
