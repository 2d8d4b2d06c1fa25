#include "server/sequencer/snapshots.h"

#include <dirent.h>

#include <cstring>
#include <ctime>

#include "base/log.h"
#include "fs/rules.h"

namespace ahead::server {
namespace {

// As in "hourly.2027-01-05_1300". It is UTC, since the servers and the users are in many zones.
std::string scheduled_name(const SnapshotSchedule& schedule, Time due) {
  const time_t seconds = due / kSecond;
  tm parts{};
  char text[32] = {};
  const bool has_seconds = schedule.every % (60 * kSecond) != 0;
  std::strftime(text, sizeof text, has_seconds ? "%F_%H%M%S" : "%F_%H%M",
                gmtime_r(&seconds, &parts));
  return schedule.name + "." + text;
}

// The last sequencer's clock may have been a little ahead. One that was far ahead must not stop the
// schedule until its date comes. Periods that passed while the servers were down are not made up
// for.
bool is_due(const SnapshotSchedule& schedule, Time now) {
  const Time period = now - now % schedule.every;
  return period != schedule.last_due && period != schedule.last_due - schedule.every;
}

}  // namespace

Snapshots::Snapshots(StateCache& state, Ino root, std::function<void(const Change&)> on_change)
    : state_(state), root_(root), on_change_(std::move(on_change)) {
  for (SnapshotRow& row : list_snapshots(state.store()).snapshots) all_.push_back({std::move(row)});
  state_.set_newest_snapshot(all_.empty() ? 0 : all_.back().row.id);
  const SnapshotId last =
      state.store().get(snapshot_plan_key()).value_or(SnapshotPlanRow{}).last_id;
  if (last != 0 && state.store().get(snapshot_mark_key(last)))
    state_.set_last_marked_snapshot(last);
}

void Snapshots::leave_mark(SnapshotRow& row) {
  const LineageRow* const lineage = state_.find(lineage_key());
  if (lineage && !lineage->terms.empty()) row.term = lineage->terms.back().id;
  state_.change(snapshot_mark_key(row.id)) = row.mark();
  state_.set_last_marked_snapshot(row.id);
}

SnapshotPlanRow& Snapshots::change_plan() {
  std::optional<SnapshotPlanRow>& plan = state_.change(snapshot_plan_key());
  return plan ? *plan : plan.emplace();
}

// Slots are used in turn, so that one rests for as long as possible. A client of release 0.2
// cannot tell a slot's snapshots apart: see fs/snapshot.h.
std::optional<SnapshotSlot> Snapshots::free_slot() {
  if (all_.size() >= kMaxSnapshots) return std::nullopt;
  const SnapshotPlanRow* const plan = state_.find(snapshot_plan_key());
  constexpr auto kSlots = static_cast<uint8_t>(SnapshotSlot::last);
  static_assert(kMaxSnapshots < kSlots);
  for (auto number = static_cast<uint8_t>(plan ? plan->last_slot : SnapshotSlot::none);;) {
    number = number % kSlots + 1;
    if (!state_.find(snapshot_key(SnapshotSlot{number}))) return SnapshotSlot{number};
  }
}

int Snapshots::create(const CreateSnapshot& order, const std::string& schedule) {
  if (const int error = check_name(order.name)) return error;
  if (order.lifetime < 0 || order.lifetime > INT64_MAX - now_) return EINVAL;
  for (const Known& known : all_) {
    if (known.row.name != order.name) continue;
    state_.find(snapshot_key(known.row.slot));  // so that the answer waits until that is saved
    return known.row.token == order.token ? 0 : EEXIST;
  }
  const std::optional<SnapshotSlot> slot = free_slot();
  if (!slot) return EMLINK;
  if (const int error = make_folder()) return error;

  SnapshotPlanRow& plan = change_plan();
  plan.last_slot = *slot;
  SnapshotRow row{.id = ++plan.last_id,
                  .slot = *slot,
                  .name = order.name,
                  .taken = now_,
                  .expires = order.lifetime == 0 ? 0 : now_ + order.lifetime,
                  .schedule = schedule,
                  .token = order.token,
                  .time_left = order.lifetime};
  leave_mark(row);
  state_.change(snapshot_key(*slot)) = row;
  state_.share_content();
  state_.keep();
  state_.set_newest_snapshot(row.id);
  all_.push_back({row, state_.open_position()});
  has_unpublished_ = true;
  return 0;
}

int Snapshots::take_at_cut(const SnapshotsAtCut& order) {
  // Each sequencer reads the share's clock a little differently, and one that lags would otherwise
  // miss the cut at the start of a period.
  if (order.due_at != 0 && now_ != 0)
    take_due(order.due_at - now_ < kSecond ? std::max(now_, order.due_at) : now_, order.token);
  if (order.name.empty()) return 0;
  const auto earlier_attempt = std::ranges::find_if(all_, [&](const Known& one) {
    return one.row.name == order.name && one.row.token < order.token &&
           (one.row.token ^ order.token) >> SnapshotsAtCut::kAttemptBits == 0;
  });
  if (earlier_attempt != all_.end()) remove({.id = earlier_attempt->row.id});
  return create({.name = order.name, .token = order.token, .lifetime = order.lifetime});
}

Time Snapshots::awaits_cut() {
  const SnapshotPlanRow* const plan = leaves_to_cuts_ ? state_.find(snapshot_plan_key()) : nullptr;
  const auto is_due_now = [this](const SnapshotSchedule& one) { return is_due(one, now_); };
  return plan && std::ranges::any_of(plan->schedules, is_due_now) ? now_ : 0;
}

int Snapshots::make_folder() {
  if (!state_.find(root_)) return ESTALE;  // the volume is lost, or half made
  const Ino folder = snapshots_folder_of(root_);
  if (const NameRow* const name = state_.find(name_key(root_, kSnapshotsFolder)))
    return name->ino == folder ? 0 : ENOTDIR;
  state_.change(inode_key(folder)) = InodeRow{.inode = {.ino = folder,
                                                        .parent = root_,
                                                        .mode = S_IFDIR | 0555,
                                                        .links = 2,
                                                        .atime = now_,
                                                        .mtime = now_,
                                                        .ctime = now_},
                                              .homes = {{root_, 1}}};
  set_name(root_, std::string(kSnapshotsFolder), folder);
  return 0;
}

// Adds or removes a subfolder's name, and keeps all that is tentative.
void Snapshots::set_name(Ino folder, const std::string& name, Ino ino) {
  const int more = ino == Ino::none ? -1 : 1;
  const NameRow row = more > 0 ? NameRow{ino, DT_DIR} : NameRow{};
  state_.change(name_key(folder, name)) = more > 0 ? std::optional(row) : std::nullopt;
  Inode& inode = state_.change(inode_key(folder))->inode;
  inode.version++;
  inode.content_version++;
  inode.size += more;
  // No listing of the root shows the change, so neither may its `stat`.
  if (folder != root_) {
    inode.links += more;
    inode.mtime = inode.ctime = std::max(now_, inode.ctime + 1);
  }
  const Change change{.names = {{.folder = folder,
                                 .kind = Names::Kind::changes,
                                 .version = inode.content_version,
                                 .previous = inode.content_version - 1,
                                 .names = {{name, row.ino, row.type}}}},
                      .inodes = {{folder, folder}}};
  state_.keep();
  on_change_(change);
}

void Snapshots::publish() {
  if (!std::exchange(has_unpublished_, false)) return;
  for (auto& [row, written] : all_) {
    if (row.is_published) continue;
    if (written > state_.last_committed()) {
      has_unpublished_ = true;
      return;
    }
    row.is_published = true;
    state_.change(snapshot_key(row.slot)) = row;
    set_name(snapshots_folder_of(root_), row.name, in_slot(row.slot, root_));
  }
}

int Snapshots::remove(const DeleteSnapshot& order) {
  const auto found = std::ranges::find(all_, order.id, [](const Known& one) { return one.row.id; });
  if (found == all_.end()) {
    state_.find(snapshot_plan_key());  // so that the answer waits until an earlier order's is saved
    return 0;
  }
  if (found->row.is_locked()) {
    state_.find(snapshot_key(found->row.slot));  // so that the answer waits until the lock is saved
    return EPERM;
  }
  const SnapshotRow row = std::move(found->row);
  all_.erase(found);
  state_.change(snapshot_key(row.slot)).reset();
  change_plan();
  state_.set_newest_snapshot(all_.empty() ? 0 : all_.back().row.id);
  if (row.is_published) set_name(snapshots_folder_of(root_), row.name, Ino::none);
  state_.keep();
  return 0;
}

int Snapshots::lock(const LockSnapshot& order) {
  constexpr FormatVersion kLocksVersion = 13;
  if (state_.find(share_key())->cluster_version() < kLocksVersion) return EPROTONOSUPPORT;
  const auto found = std::ranges::find(all_, order.id, [](const Known& one) { return one.row.id; });
  if (found == all_.end()) return state_.find(snapshot_plan_key()), ENOENT;
  SnapshotRow& row = found->row;
  state_.find(snapshot_key(row.slot));
  if (now_ == 0) return EAGAIN;
  if (order.until == row.locked_until && row.is_locked()) return 0;
  if (order.until <= now_ || order.until - now_ > kLongestSnapshotLock) return EINVAL;
  if (order.until < row.locked_until) return EPERM;
  row.lock_left = std::max(row.lock_left, order.until - now_);
  row.locked_until = order.until;
  state_.change(snapshot_key(row.slot)) = row;
  state_.keep();
  return 0;
}

bool Snapshots::has_locked() const {
  return std::ranges::any_of(all_, [](const Known& one) { return one.row.is_locked(); });
}

int Snapshots::set_schedule(const ScheduleSnapshots& order) {
  SnapshotSchedule wanted = order.schedule;
  if (check_name(wanted.name) != 0 || wanted.name.size() > kMaxScheduleName) return EINVAL;
  if (wanted.keep > 0 && (wanted.every < kSecond || wanted.every % kSecond != 0)) return EINVAL;

  const SnapshotPlanRow* const plan = state_.find(snapshot_plan_key());
  std::vector<SnapshotSchedule> schedules;
  uint64_t kept = wanted.keep;
  wanted.last_due = 0;
  for (const SnapshotSchedule& other : plan ? plan->schedules : schedules) {
    if (other.name == wanted.name && other.every == wanted.every) wanted.last_due = other.last_due;
    if (other.name == wanted.name) continue;
    schedules.push_back(other);
    kept += other.keep;
  }
  if (kept > kMaxScheduledSnapshots) return EMLINK;
  if (wanted.keep > 0) {
    if (const int error = make_folder()) return error;
    schedules.push_back(std::move(wanted));
  }
  change_plan().schedules = std::move(schedules);
  state_.keep();
  return 0;
}

// What has not been logged is counted again by a successor, which only keeps a snapshot longer.
void Snapshots::count_down(Time elapsed) {
  constexpr Time kLogEvery = 60 * kSecond;
  // A volume that wakes for a moment must not lose the time for which it slept.
  const bool has_slept = slept_ > 0;
  elapsed += std::exchange(slept_, 0);
  const bool logs = (unlogged_ += elapsed) >= kLogEvery || has_slept;
  if (logs) unlogged_ = 0;
  for (auto& [row, written] : all_) {
    if (row.expires == 0 && !row.is_locked()) continue;
    if (row.expires != 0)
      row.time_left = std::max<Time>(0, row.time_left.value_or(row.expires - now_) - elapsed);
    row.lock_left = std::max<Time>(0, row.lock_left - elapsed);
    const bool unlocks = row.is_locked() && row.lock_left == 0 && row.locked_until <= now_;
    if (unlocks) row.locked_until = 0;
    if (!logs && !unlocks) continue;
    state_.change(snapshot_key(row.slot)) = row;
    state_.keep();
  }
}

void Snapshots::tick(Time elapsed, bool has_other_volumes) {
  constexpr Time kPatienceForCut = 10 * kSecond;
  publish();
  if (now_ == 0) return;
  count_down(elapsed);
  leaves_to_cuts_ = has_other_volumes && state_.find(share_key())->cluster_version() >= kCutVersion;
  awaited_cut_ = awaits_cut() != 0 ? awaited_cut_ + elapsed : 0;
  if (!leaves_to_cuts_ || awaited_cut_ > kPatienceForCut) take_due(now_, 0);
  delete_unwanted();
}

void Snapshots::take_due(Time now, uint64_t token) {
  awaited_cut_ = 0;
  const SnapshotPlanRow* const plan = state_.find(snapshot_plan_key());
  for (size_t index = 0; plan && index < plan->schedules.size(); index++) {
    const SnapshotSchedule schedule = plan->schedules[index];
    if (!is_due(schedule, now)) continue;
    const Time period = now - now % schedule.every;
    const std::string name = scheduled_name(schedule, period);
    if (const int error = create({.name = name, .token = token}, schedule.name)) {
      log_warning("cannot take the snapshot ", name, ": ",
                  error == EMLINK ? "the volume has as many as it can" : std::strerror(error));
    }
    change_plan().schedules.at(index).last_due = period;
    state_.keep();
  }
}

// The oldest goes only once its successor can be read.
void Snapshots::delete_unwanted() {
  const SnapshotPlanRow* const plan = state_.find(snapshot_plan_key());
  absl::flat_hash_map<std::string, uint32_t> places;
  if (plan) {
    for (const SnapshotSchedule& schedule : plan->schedules) places[schedule.name] = schedule.keep;
  }
  std::vector<SnapshotId> unwanted;
  for (auto known = all_.rbegin(); known != all_.rend(); ++known) {
    const SnapshotRow& row = known->row;
    if (!row.is_published || row.is_locked()) continue;
    const auto left = places.find(row.schedule);
    const bool has_expired = row.expires != 0 && row.expires <= now_ && row.time_left == 0;
    if (has_expired || (left != places.end() && left->second == 0)) {
      unwanted.push_back(row.id);
    } else if (left != places.end()) {
      left->second--;
    }
  }
  for (const SnapshotId id : unwanted) remove({.id = id});
}

}  // namespace ahead::server
