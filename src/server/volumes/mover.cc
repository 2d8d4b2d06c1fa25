#include "server/volumes/mover.h"

#include "base/log.h"

namespace ahead::server::volumes {
namespace {

using namespace std::chrono_literals;

constexpr auto kAnswerWithin = 300ms;
// The users wait for this long at first. It grows with each failure, so that a move between slow
// disks still ends.
constexpr auto kFrozenFor = 700ms;
constexpr int kMostFrozenTimes = 10;  // as long
constexpr auto kHungDisk = 10s;

size_t majority_of(const GroupEntry& group) { return group.servers.size() / 2 + 1; }

const VolumeStatus* arrival_in(const std::vector<VolumeStatus>& all, const VolumeEntry& entry) {
  const auto found = std::ranges::find_if(all, [&](const VolumeStatus& one) {
    return one.is_arriving && one.id == entry.id && one.generation == entry.next_generation;
  });
  return found == all.end() ? nullptr : &*found;
}

}  // namespace

void Mover::turn() {
  const auto office =
      root_.with_server([](Server& server, Store&) { return Result(server.office()); });
  if (!office || *office == Epoch::none) return;
  if (std::exchange(office_, *office) != *office) progress_.clear();
  const auto table = premises_.directory.table();
  for (const VolumeEntry& entry : table->volumes) {
    if (entry.moving_to != 0) advance(*table, entry);
  }
}

void Mover::advance(const VolumeTable& table, const VolumeEntry& entry) {
  Progress& progress = progress_[entry.id];
  const GroupEntry* const group = table.find_group(entry.moving_to);
  VolumeEntry next = entry;
  next.freeze++;
  const auto thaw = [&] {
    if (write(entry, next)) progress.unused_freeze = next.freeze;
  };
  // An earlier mover, or an earlier turn, may have left the volume frozen.
  if (progress.unused_freeze != entry.freeze) return thaw();
  if (!group || Clock::now() < progress.not_before) return;
  // A server that is down can copy from the others later. One that is up is waited for.
  const std::vector<VolumeStatus> copies = arrivals(*group, entry);
  const auto is_ready = [](const VolumeStatus& copy) { return copy.trouble.empty(); };
  if (copies.size() < majority_of(*group) || !std::ranges::all_of(copies, is_ready)) return;

  progress.unused_freeze = 0;
  log_info("freezing volume /", entry.path, ", to move it");
  const Clock::time_point began = Clock::now();
  const Result<Position> last = freeze(table, entry);
  if (!last || !await_copies(*group, entry, *last)) {
    log_warning("volume /", entry.path, " stays where it is for now: ",
                last ? "too few servers took its last entries in time" : last.error().message);
    progress.not_before = Clock::now() + 1s * std::min(++progress.failures, 10);
    return thaw();
  }
  next.group = std::exchange(next.moving_to, 0);
  next.generation = entry.next_generation;
  next.first_position = *last;
  next.seat = table.free_seat(next.group);
  if (!write(entry, next)) return;
  log_info("volume /", entry.path, " has moved to group ", next.group, ", after being frozen for ",
           (Clock::now() - began) / 1ms, " ms");
  progress_.erase(entry.id);
}

std::vector<VolumeStatus> Mover::arrivals(const GroupEntry& group, const VolumeEntry& entry) {
  std::vector<VolumeStatus> copies;
  const std::vector<std::string> servers = control_addresses(group.servers);
  const auto answers = caller_.ask_all(servers, cluster::AskVolumes{}, kAnswerWithin);
  for (size_t i = 0; i < servers.size(); i++) {
    if (!answers[i]) continue;
    const VolumeStatus* const copy = arrival_in(*answers[i], entry);
    if (!(copy && copy->trouble.empty()) && has_hung_disk(servers[i])) continue;
    copies.push_back(copy ? *copy : VolumeStatus{.trouble = "it has not heard of the move"});
  }
  return copies;
}

bool Mover::has_hung_disk(const std::string& address) {
  const auto report = caller_.ask_all({address}, cluster::AskReport{}, kAnswerWithin).front();
  if (!report) return false;
  auto& [count, since] = probes_.try_emplace(address, 0, Clock::now()).first->second;
  if (std::exchange(count, report->disk_probes) != report->disk_probes) since = Clock::now();
  return Clock::now() - since > kHungDisk;
}

Result<Position> Mover::freeze(const VolumeTable& table, const VolumeEntry& entry) {
  Result<Position> last = Error{EAGAIN, "its sequencer did not freeze it"};
  const auto servers =
      control_addresses(table.servers_of(entry.id), name_of(entry.id, entry.generation));
  caller_.ask_until(servers, cluster::FreezeVolume{entry.freeze}, 1100ms, [&](Position answer) {
    last = answer;
    return true;
  });
  return last;
}

bool Mover::await_copies(const GroupEntry& group, const VolumeEntry& entry, Position last) {
  const auto end =
      Clock::now() + kFrozenFor * std::min(1 + progress_[entry.id].failures / 2, kMostFrozenTimes);
  for (; Clock::now() < end; std::this_thread::sleep_for(5ms)) {
    size_t copies = 0;
    caller_.ask_until(control_addresses(group.servers), cluster::AskVolumes{}, kAnswerWithin,
                      [&](const std::vector<VolumeStatus>& all) {
                        const VolumeStatus* const copy = arrival_in(all, entry);
                        copies += copy && copy->durable == last;
                        return copies == majority_of(group);
                      });
    if (copies == majority_of(group)) return true;
  }
  return false;
}

bool Mover::write(const VolumeEntry& before, VolumeEntry after) {
  VolumeTable table = *premises_.directory.table();
  VolumeEntry& entry = table.volumes[static_cast<size_t>(before.id)];
  if (entry != before) return false;
  entry = std::move(after);
  table.version++;
  const auto reply = root_.with_server([&](Server& server, Store&) {
    return server.manage(ManageVolumes{WriteVolumeTable{table}});
  });
  if (!reply || !reply->volumes) return false;
  table = *reply->volumes;
  // They would hear of it within a second, but the volume's users are waiting.
  for (const GroupEntry& group : table.groups) {
    if (group.id != before.group && group.id != before.moving_to) continue;
    for (const std::string& address : control_addresses(group.servers)) {
      caller_.ask(address, cluster::ExchangeTables{table.version, table});
    }
  }
  adopt_(table);
  return true;
}

}  // namespace ahead::server::volumes
