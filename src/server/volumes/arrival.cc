#include "server/volumes/arrival.h"

#include <unistd.h>

#include "base/log.h"

namespace ahead::server::volumes {
namespace {

using namespace std::chrono_literals;
using cluster::rest;

// The last flush is part of the users' pause, so little is left for it.
constexpr uint64_t kArrivalFlushBytes = 8 * kMiB;
// A server that has had everything within this time would have the rest at once.
constexpr auto kCloseBehind = 250ms;

cluster::ServerId id_of(const Premises& premises) {
  return static_cast<cluster::ServerId>(static_cast<uint64_t>(premises.tls->self().serial));
}

}  // namespace

Arrival::Arrival(const Premises& premises, const VolumeEntry& entry, const std::string& folder,
                 std::function<void(const VolumeStatus&)> report)
    : premises_(premises),
      entry_(entry),
      folder_(folder),
      report_(std::move(report)),
      follower_(*this, premises.tls, id_of(premises), folder) {}

void Arrival::run(std::stop_token stop) {
  while (const auto doubt = doubt_of_disk()) {
    say(*doubt);
    if (!rest(stop, 100ms)) return;
  }
  follower_.run(stop);
}

// A single server has the only copy, which must not lie beneath the mount point of a missing disk.
std::optional<std::string> Arrival::doubt_of_disk() const {
  if (premises_.node) return std::nullopt;
  const auto table = premises_.directory.table();
  const std::vector<VolumeStatus> hosted = premises_.directory.hosted();
  for (const VolumeEntry& own : table->volumes) {
    if (own.id == VolumeId::root || own.group != premises_.config.group || !own.is_attached)
      continue;
    const auto status = std::ranges::find(hosted, own.id, &VolumeStatus::id);
    if (status == hosted.end() || !status->is_sequencer) return "it has yet to open /" + own.path;
    if (status->is_lost)
      return "its disk may not be mounted, since /" + own.path + " is lost: mend that first";
  }
  return std::nullopt;
}

// The servers of this group begin with different ones of that group.
std::vector<std::string> Arrival::sources() const {
  std::vector<std::string> all = control_addresses(
      premises_.directory.table()->servers_of(entry_.id), name_of(entry_.id, entry_.generation));
  if (!all.empty()) std::ranges::rotate(all, all.begin() + id_of(premises_) % std::ssize(all));
  return all;
}

// It keeps the entries that follow its loan only once it knows of the move.
Status Arrival::approach(cluster::Caller& caller, const std::string& source) {
  const auto table = premises_.directory.table();
  const auto answers =
      caller.ask_all({source}, cluster::ExchangeTables{table->version, *table}, 2s);
  AHEAD_TRY(answers[0]);
  return {};
}

Status Arrival::install(const std::string& incoming) {
  return cluster::supersede_store(folder_ + "/store", folder_ + "/outdated", incoming);
}

Result<std::shared_ptr<Store>> Arrival::open(Follower::FindChunk find_chunk) {
  const std::string folder = folder_ + "/store";
  if (::access(folder.c_str(), F_OK) != 0) return Error{ENOENT, "it has no copy yet"};
  auto store = Store::open(folder, premises_.config.store_cache_bytes());
  AHEAD_TRY(store);
  is_verified_ = false;
  (*store)->mend_from(std::move(find_chunk));
  return std::shared_ptr<Store>(std::move(*store));
}

Status Arrival::follow(cluster::Caller& caller, const std::string& source, Store& store,
                       std::stop_token stop) {
  Position durable = 0;
  uint64_t flushed_bytes = 0;
  Clock::time_point had_all;
  for (bool must_flush = true; !stop.stop_requested(); must_flush = false) {
    const cluster::GetEntries question{store.applied(), store.point().term};
    const auto entries = std::move(caller.ask_all({source}, question, 2s)[0]);
    if (!store.latest().sound()) return Error{EIO, "its copy is damaged"};
    AHEAD_TRY(entries);
    uint64_t bytes = 0;
    for (const std::string& entry : *entries) bytes += entry.size();
    if (!entries->empty()) {
      AHEAD_TRY(follower_.check_room(bytes));
      AHEAD_TRY(store.apply(store.applied() + 1, *entries, [&](const Entry& entry) {
        must_flush |= entry.rows.size() == 1 && table_of(entry.rows[0].key) == Table::freeze;
      }));
    }
    if (must_flush || store.bytes_applied() > flushed_bytes + kArrivalFlushBytes) {
      flushed_bytes = store.bytes_applied();
      const auto flushed = store.flush();
      AHEAD_TRY(flushed);
      durable = *flushed;
    }
    // Under load there is always a little more, so an answer that is not full counts as all.
    if (bytes < kBatchTargetBytes / 2) had_all = Clock::now();
    const bool can_serve = !premises_.node || premises_.node->votes();
    // A server of an older release may be down just now, and could never open this store.
    const FormatVersion needed =
        store.latest().get(share_key()).value_or(ShareRow{}).cluster_version();
    const FormatVersion common = premises_.node ? premises_.node->report().cluster_version : needed;
    progress_.applied = store.applied();
    progress_.durable = is_verified_ && needed <= common ? durable : 0;
    progress_.trouble = !can_serve        ? "it has no vote in its group"
                        : needed > common ? concat("its group is still at version ", common)
                        : !is_verified_   ? "it is checking its copy"
                        : Clock::now() > had_all + kCloseBehind ? "it is catching up with the log"
                                                                : "";
    report_(progress_);
    if (entries->empty()) rest(stop, 5ms);
  }
  return {};
}

void Arrival::say(const std::string& trouble) {
  progress_.durable = 0;  // until follow() says otherwise
  const bool is_news = std::exchange(progress_.trouble, trouble) != trouble;
  report_(progress_);
  if (is_news) log_info("volume /", entry_.path, " is moving here: ", trouble);
}

}  // namespace ahead::server::volumes
