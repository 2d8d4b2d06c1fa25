#include "server/frontend/monitor.h"

#include <asio/read_until.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>

#include "base/log.h"
#include "server/frontend/ending_certificates.h"
#include "server/log/stages.h"
#include "server/log/sync_time.h"
#include "wire/net/acceptor.h"

namespace ahead::server {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

std::string http(std::string_view status, const std::string& body) {
  return concat("HTTP/1.1 ", status, "\r\nContent-Type: text/plain; version=0.0.4\r\n",
                "Content-Length: ", body.size(), "\r\nConnection: close\r\n\r\n", body);
}

std::string describe_volumes(const std::vector<VolumeStatus>& volumes) {
  std::string text;
  const auto add = [&](std::string_view name, auto value_of, std::string_view help) {
    text += concat("# HELP ahead_volume_", name, " ", help, "\n# TYPE ahead_volume_", name,
                   name.ends_with("_total") ? " counter\n" : " gauge\n");
    for (const VolumeStatus& volume : volumes) {
      if (volume.is_arriving) continue;
      text += concat("ahead_volume_", name, "{volume=\"", static_cast<uint32_t>(volume.id), "\"} ",
                     std::to_string(std::invoke(value_of, volume)), "\n");
    }
  };
  add("sequencer", &VolumeStatus::is_sequencer, "Whether this server is the volume's sequencer.");
  add("asleep", &VolumeStatus::is_asleep, "Whether it is closed until somebody uses it.");
  add("full", &VolumeStatus::is_full, "Whether its sequencer refuses writes for want of room.");
  add("lost", &VolumeStatus::is_lost, "Whether it has been made, and yet its store has no root.");
  add("inodes", &VolumeStatus::inodes, "An estimate of the number of its files and folders.");
  add("chunk_bytes", &VolumeStatus::content_bytes, "Its content on disk, garbage included.");
  add("used_bytes", &VolumeStatus::used_bytes, "The size of its files, as quotas count it.");
  add("quota_bytes", &VolumeStatus::quota_bytes, "Its quota, or 0 if it has none.");
  add("users_near_quota", &VolumeStatus::users_near_quota,
      "Those who have used over 90% of theirs.");
  add("snapshots", &VolumeStatus::snapshots, "How many it has.");
  add("snapshot_overdue_seconds", &VolumeStatus::snapshot_overdue_seconds,
      "How far behind its schedules are.");
  add("log_position", &VolumeStatus::applied, "The last entry in its store.");
  add("connections", &VolumeStatus::connections, "Open connections to it from clients.");
  add("guesses_confirmed_total", &VolumeStatus::guesses, "Guesses in its batches that passed.");
  add("mutations_confirmed_total", &VolumeStatus::mutations, "Mutations in those batches.");
  add("fetches_total", &VolumeStatus::fetches, "Requests to read it.");
  add(
      "sequencer_busy_seconds_total",
      [](const VolumeStatus& one) { return one.busy_nanoseconds / 1e9; },
      "Time that its sequencer's one thread spent working.");
  return text;
}

// So that a volume is missed when no server of its group is there to say so.
std::string describe_table(const VolumeTable& table) {
  std::string text =
      "# HELP ahead_volume_exists Each volume of the share, wherever it is.\n# TYPE "
      "ahead_volume_exists gauge\nahead_volume_exists{volume=\"0\"} 1\n";
  for (const VolumeEntry& volume : table.volumes) {
    if (volume.is_attached && volume.id != VolumeId::root)
      text += concat("ahead_volume_exists{volume=\"", static_cast<uint32_t>(volume.id), "\"} 1\n");
  }
  return text;
}

}  // namespace

struct Monitor::Exchange {
  explicit Exchange(const asio::any_io_executor& io) : socket(io), timer(io) {}

  tcp::socket socket;
  asio::steady_timer timer;
  std::string bytes;
};

Result<std::unique_ptr<Monitor>> Monitor::open(asio::io_context& io, const std::string& address,
                                               Pages pages) {
  auto acceptor = listen_on(io.get_executor(), address);
  AHEAD_TRY(acceptor);
  std::unique_ptr<Monitor> monitor(new Monitor(std::move(*acceptor), std::move(pages)));
  monitor->accept();
  return monitor;
}

void Monitor::accept() {
  const auto exchange = std::make_shared<Exchange>(acceptor_.get_executor());
  acceptor_.async_accept(exchange->socket, [this, exchange](std::error_code error) {
    if (!error) {
      make_room();
      exchanges_.push_back(exchange);
      serve(exchange);
      return accept();
    }
    exchange->timer.expires_after(100ms);
    exchange->timer.async_wait([this, exchange](std::error_code) { accept(); });
  });
}

// Anybody can connect here, and say nothing. Prometheus asks at once, so it is the oldest that
// goes.
void Monitor::make_room() {
  std::erase_if(exchanges_, [](const auto& one) { return one.expired(); });
  if (exchanges_.size() < kMaxMonitorConnections) return;
  if (const std::shared_ptr<Exchange> oldest = exchanges_.front().lock()) {
    std::error_code ignored;
    oldest->socket.close(ignored);
  }
  exchanges_.pop_front();
}

void Monitor::serve(const std::shared_ptr<Exchange>& exchange) {
  exchange->timer.expires_after(5s);
  exchange->timer.async_wait([exchange](std::error_code error) { exchange->socket.close(error); });
  asio::async_read_until(exchange->socket, asio::dynamic_buffer(exchange->bytes, 8 * kKiB),
                         "\r\n\r\n", [this, exchange](std::error_code error, size_t) {
                           if (error) {
                             exchange->timer.cancel();
                             return;
                           }
                           exchange->bytes = respond(exchange->bytes);
                           asio::async_write(
                               exchange->socket, asio::buffer(exchange->bytes),
                               [exchange](std::error_code, size_t) { exchange->timer.cancel(); });
                         });
}

std::string Monitor::respond(std::string_view request) const {
  if (request.starts_with("GET /metrics ")) return http("200 OK", pages_.metrics());
  if (!request.starts_with("GET /health ")) return http("404 Not Found", "/metrics, /health\n");
  const auto [is_well, state] = pages_.health();
  return http(is_well ? "200 OK" : "503 Service Unavailable", state + "\n");
}

Monitor::Pages Monitor::pages_of(Services& services) {
  return {[&services] { return metrics(services); }, [&services] { return health(services); }};
}

std::string Monitor::describe_standby(Time cut_at) {
  const Time lag = std::max<Time>(wall_time().count() - cut_at, 0);
  return concat(
      "# HELP ahead_standby_lag_seconds The age of the standby's newest complete cut.\n"
      "# TYPE ahead_standby_lag_seconds gauge\nahead_standby_lag_seconds ",
      cut_at == 0 ? "+Inf" : std::to_string(lag / 1e9), "\n");
}

Monitor::Health Monitor::health(const Services& services) {
  if (services.directory.has_hung_disk()) return {false, "its disk hangs"};
  const auto [sequencer, guidance, is_frozen, version, site] = services.standing();
  if (!services.store.latest().sound()) return {false, "the store is damaged"};
  for (const VolumeStatus& volume : services.directory.hosted()) {
    if (volume.is_lost)
      return {false, concat("volume ", static_cast<uint32_t>(volume.id), " is lost")};
    if (volume.is_closed) return {false, volume.trouble};
  }
  if (sequencer) return {true, "sequencer"};
  if (guidance.sequencer.empty()) return {false, guidance.trouble};
  if (!services.directory.votes()) return {false, "it has no vote in its group"};
  return {true, "following " + guidance.sequencer};
}

std::string Monitor::metrics(const Services& services) {
  std::string text;
  const auto add = [&](std::string_view name, auto value, std::string_view help) {
    text += concat("# HELP ahead_", name, " ", help, "\n# TYPE ahead_", name,
                   name.ends_with("_total") ? " counter" : " gauge", "\nahead_", name, " ",
                   std::to_string(value), "\n");
  };
  const Counters& count = services.counters;
  const Store& store = services.store;
  const Space space = store.space();
  add("sequencer", services.standing().sequencer ? 1 : 0, "Whether this server is the sequencer.");
  add("votes", services.directory.votes() ? 1 : 0,
      "Whether it counts towards its group's majority.");
  add("connections", +count.connections, "Open connections from clients.");
  add("unanswered_bytes", +count.unanswered_bytes, "Messages received and not yet answered.");
  add("batches_passed_total", +count.batches_passed, "Batches that passed.");
  add("batches_failed_total", +count.batches_failed, "Batches with a conflict.");
  add("batches_skipped_total", +count.batches_skipped, "Batches behind one that failed.");
  add("batches_repeated_total", +count.batches_repeated, "Batches that had been applied before.");
  add("foreign_checks_total", +count.foreign_checks,
      "Parts of other volumes' batches that were checked here.");
  add("read_lock_waits_total", +count.read_lock_waits,
      "Times that a batch waited for another volume's to be saved.");
  add("guesses_confirmed_total", +count.guesses_confirmed, "Guesses in batches that passed.");
  add("guesses_stamped_total", +count.guesses_stamped,
      "Of those, passed by their directory's stamp.");
  add("mutations_confirmed_total", +count.mutations_confirmed, "Mutations in batches that passed.");
  add("objections_total", +count.conflicts, "Wrong guesses and refused mutations.");
  add("content_jobs_total", +count.content_jobs,
      "Batches whose blocks were hashed on other threads.");
  add("content_waits_total", +count.content_waits, "Times that a batch waited for one of those.");
  add("leased_folders", +count.leased_folders, "Read leases, with the folders above them.");
  add("lease_renewals_total", +count.lease_renewals, "Terms granted for read leases.");
  add("leases_recalled_total", +count.leases_recalled, "Read leases that were called back.");
  add("recalls_unanswered_total", +count.recalls_unanswered, "Those whose term had to run out.");
  add("batches_held_by_leases_total", +count.batches_held_by_leases, "Waits for recalls.");
  add("jobs_asking_for_warnings", +count.jobs_asking_for_warnings,
      "Jobs that a change may wait for.");
  add("warnings_sent_total", +count.warnings_sent, "Jobs that were warned of a change.");
  add("warnings_unanswered_total", +count.warnings_unanswered,
      "Those that did not answer in time.");
  add("warnings_spared_total", +count.warnings_spared,
      "Batches that came unannounced, since their client had waited enough.");
  add("batches_held_by_warnings_total", +count.batches_held_by_warnings, "Waits for warned jobs.");
  add("warning_seconds_total", count.warning_nanoseconds / 1e9, "Time that those batches waited.");
  add("fetches_total", +count.requests, "Requests to read.");
  add("fetched_bytes_total", +count.reply_bytes, "Their answers, before compression.");
  add("changes_sent_total", +count.changes_sent, "Messages of the change stream.");
  add("changes_dropped_total", +count.changes_dropped, "Those dropped for want of room.");
  add("sequencer_busy_seconds_total", count.sequencer_busy_nanoseconds / 1e9,
      "Time that the sequencer's one thread spent working.");
  add("apply_seconds_total", count.apply_nanoseconds / 1e9, "Time spent writing to the store.");
  add("log_position", store.applied(), "The last entry in the store.");
  add("applied_bytes_total", store.bytes_applied(), "Entries written to the store.");
  add("chunk_bytes", store.chunk_bytes(), "Content on disk, garbage included.");
  add("disk_free_bytes", space.free_bytes, "Room on the store's disk.");
  add("disk_sync_seconds", recent_sync_time().count() / 1e9, "The median of the last nine syncs.");
  add("inodes", space.inodes, "An estimate of the number of files and folders.");
  if (const auto cut = services.directory.at_standby(VolumeId::root))
    text += describe_standby(cut->time);
  return text + describe_volumes(services.directory.hosted()) +
         describe_table(*services.directory.table()) + describe_stages() +
         describe_ending_certificates(*services.tls);
}

}  // namespace ahead::server
