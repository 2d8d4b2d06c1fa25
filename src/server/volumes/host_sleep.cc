// How a server closes the volumes that nobody uses, and opens them again: see sleep.h.
#include <ranges>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "server/cluster/checksum.h"
#include "server/store/history.h"
#include "server/volumes/host.h"

namespace ahead::server::volumes {
namespace {

using namespace std::chrono_literals;

constexpr FormatVersion kSleepVersion = 13;
constexpr int kPeriodsBetweenChores = 144;  // as between an open volume's scrubs

bool has_rows(const State& state, Table table) {
  bool has_one = false;
  state.scan(prefix_of(table), {}, [&](auto, auto) { return has_one = true, false; });
  return has_one;
}

// Whether a sequencer has something to do in the next seconds, or has time to count.
bool has_work_in_hand(const State& state, Time now) {
  const Time due = next_duty(list_snapshots(state), now);
  return (due != 0 && due <= now) || has_rows(state, Table::locks) ||
         state.get(wall_change_key()).value_or(WallChange{}).stage != WallChange::Stage::over ||
         state.get(share_key()).value_or(ShareRow{}).may_be_leased || !state.sound();
}

}  // namespace

std::string Host::path_of_note(VolumeId volume, uint32_t generation) const {
  return concat(folder_, "/", name_of(volume, generation), "/", kSleepNoteFile);
}

void Host::wake(Sleep::Asker asker, VolumeId volume) {
  if (!sleep_.ask_for(volume, Clock::now(), asker)) return;
  const std::lock_guard lock(mutex_);
  has_news_of_sleep_ = true;
  changed_.notify_all();
}

// A standby follows every log, and an earlier release would not know why its peers are silent.
bool Host::may_volumes_sleep(const VolumeTable& table) {
  std::ignore = base_->with_server([this](Server&, Store& store) {
    const auto share = store.latest().get(share_key());
    is_before_sleep_version_ = share && share->cluster_version() < kSleepVersion;
    return Status();
  });
  return !is_before_sleep_version_ && !table.has_standby();
}

std::set<VolumeId> Host::volumes_to_open(const VolumeTable& table) {
  const bool may_sleep = may_volumes_sleep(table);
  // Those keep the ghosts of the volumes below them true.
  std::set<VolumeId> above_others;
  for (const VolumeEntry& entry : table.volumes) {
    if (!entry.above.empty()) above_others.insert(volume_of(entry.above.front()));
  }
  std::vector<Sleep::Facts> all;
  for (const VolumeEntry& entry : table.volumes) {
    if (entry.id == VolumeId::root || entry.group != premises_.config.group) continue;
    const Sleep::Facts& facts = all.emplace_back(Sleep::Facts{
        .id = entry.id,
        .generation = entry.generation,
        .must_stay_awake = !may_sleep || entry.moving_to != 0 || above_others.contains(entry.id),
        .is_doubted = inquiry_.doubts_ghosts_of(entry.id),
        .is_deleted = entry.is_deleted()});
    if (sleep_.knows(facts)) continue;
    // Without a note the volume is opened, which is always safe.
    const auto bytes = read_file(path_of_note(entry.id, entry.generation));
    const auto note = bytes ? cluster::decode_checksummed<SleepNote>(*bytes, "") : bytes.error();
    sleep_.add(facts, note ? std::optional(*note) : std::nullopt, Clock::now());
  }
  return sleep_.plan(all, founding(), Clock::now(), wall_time().count());
}

FoundingId Host::founding() const {
  return premises_.node ? premises_.node->report().founding_id : FoundingId{};
}

void Host::watch_for_idleness(Resident& volume) {
  const bool is_ready = volume.has_whole_log() && !volume.is_lending();
  const Status seen = volume.with_server([&](Server& server, Store& store) {
    const Server::Use use = server.use();
    const Sleep::Signs signs{
        .applied = store.applied(),
        .is_sequencer = server.office() != Epoch::none,
        .is_needed = !is_ready || use.is_needed || has_work_in_hand(store.latest(), server.now()),
        .last_used = use.last_used};
    // A removed file is collected only once a sequencer has run for its grace period.
    const auto do_chores = [&] {
      return !has_rows(store.latest(), Table::orphans) && server.do_chores();
    };
    sleep_.observe(volume.volume(), signs, do_chores, Clock::now());
    return Status();
  });
  if (!seen) sleep_.observe(volume.volume(), {}, {}, Clock::now());
}

void Host::leave_note(const Resident& volume, const VolumeEntry& entry, bool has_done_chores) {
  std::optional<SleepNote> note = volume.last_words();
  if (note) {
    const Time period = std::chrono::nanoseconds(premises_.config.sweep_every).count();
    note->founding = founding();
    const Time now = wall_time().count();
    note->chores_at = has_done_chores ? now + period * kPeriodsBetweenChores
                                      : sleep_.put_off_chores(note->status, now + period);
    if (has_done_chores && entry.is_deleted() && note->status.content_bytes < kMiB)
      note->chores_at = 0;
    const Status written =
        replace_file(path_of_note(entry.id, entry.generation), cluster::encode_checksummed(*note));
    // It sleeps all the same, since a full disk is no reason to open a thousand volumes.
    if (!written) log_warning(written.error().message);
  }
  sleep_.fall_asleep(entry.id, std::move(note), Clock::now());
}

void Host::keep_comparing_sleep(std::stop_token stop) {
  constexpr int kTurnsPerComparison = 10;
  pthread_setname_np(pthread_self(), "sleep");
  cluster::Node* const node = premises_.node.get();
  bool has_compared = false;
  for (int turn = 0; cluster::rest(stop, 100ms); turn++) {
    if (!sleep_.has_reason_to_ask()) continue;
    cluster::AskSlumbers question;
    if (!has_compared || turn % kTurnsPerComparison == 0) question.asleep = sleep_.digest();
    const auto heard = node ? node->ask_peers(question) : cluster::Node::Heard{.is_majority = true};
    const bool is_whole = question.asleep && heard.is_majority;
    has_compared |= is_whole;
    const cluster::AskSlumbers order{.put_to_bed =
                                         sleep_.hear(heard.answers, is_whole, Clock::now())};
    if (!order.put_to_bed.empty() && !heard.lacks_some) {
      // The followers go first, or one of them would take the sequencer's place.
      if (node) node->ask_peers(order);
      sleep_.answer(order);
    }
    const std::lock_guard lock(mutex_);
    has_news_of_sleep_ = true;
    changed_.notify_all();
  }
}

// A volume that is within its reservation is held back only by the disk itself.
void Host::share_out_room(const VolumeTable& table, const Residents& present) {
  std::map<VolumeId, uint64_t> unused;
  for (const VolumeEntry& entry : table.volumes) {
    if (entry.reserved_bytes > 0 && entry.group == premises_.config.group && !entry.is_deleted())
      unused[entry.id] = entry.reserved_bytes;
  }
  if (!std::exchange(has_reservations_, !unused.empty()) && unused.empty()) return;
  const auto each_store = [&](const auto& visit) {
    const auto visit_one = [&](const Resident& one) {
      std::ignore =
          one.with_server([&](Server&, Store& store) { return visit(one, store), Status(); });
    };
    if (premises_.config.group == kFirstGroup) visit_one(*base_);
    for (const auto& resident : present | std::views::values) visit_one(*resident);
  };
  const auto subtract = [&](VolumeId volume, uint64_t held) {
    if (const auto left = unused.find(volume); left != unused.end())
      left->second -= std::min(left->second, held);
  };
  each_store(
      [&](const Resident& one, Store& store) { subtract(one.volume(), store.chunk_bytes()); });
  for (const VolumeStatus& one : sleep_.statuses()) subtract(one.id, one.content_bytes);
  uint64_t total = 0;
  for (const uint64_t bytes : unused | std::views::values) total += bytes;
  each_store([&](const Resident& one, Store& store) {
    const auto own = unused.find(one.volume());
    const uint64_t left = own == unused.end() ? 0 : own->second;
    store.share_disk(total - left, left);
  });
}

}  // namespace ahead::server::volumes
