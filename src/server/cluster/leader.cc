#include "server/cluster/leader.h"

#include "base/clock.h"
#include "base/log.h"
#include "server/cluster/disk_health.h"
#include "server/cluster/leadership_check.h"
#include "server/log/stages.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

constexpr size_t kGroupsInFlight = 6;
constexpr uint64_t kGroupTargetBytes = 4 * kMiB;
// Under a crowd, from the beginning of one to that of the next.
constexpr auto kLongestCommitRound = 10ms, kLongestRollCallRound = 4ms;
// What has gathered in a round is too large to ride in etcd. If the transaction did not wait for
// its blob to be saved, those entries would stand still for a second round.
constexpr auto kLongestWaitForBlobs = 6ms;
constexpr auto kStandInFor = 30s;  // beside a server that has been well for that long
constexpr int kMostDoublings = 7;
constexpr const char* kAlone = "too many servers are silent, or stay out";

// An idle sequencer confirms nothing to anybody, so it troubles etcd only when it may have to
// resign.
bool looks_secure(const PeerView& view, Epoch epoch) {
  return view.self.epoch == epoch && view.majority(&Report::votes);
}

clockid_t this_threads_clock() {
  clockid_t clock{};
  AHEAD_CHECK(pthread_getcpuclockid(pthread_self(), &clock) == 0);
  return clock;
}

std::chrono::nanoseconds time_on(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

void Leader::Shared::stir() {
  std::lock_guard lock(mutex);
  stirred = true;
  to_commit.notify_one();
}

Leader::Leader(const Context& context, Epoch epoch, Head head, int handovers_in_vain, Hooks hooks)
    : context_(context),
      epoch_(epoch),
      handovers_in_vain_(handovers_in_vain),
      hooks_(std::move(hooks)),
      applier_clock_(this_threads_clock()),
      head_(head),
      packed_(head),
      committer_([this] { commit_loop(); }),
      packer_([this] { pack_loop(); }),
      confirmer_([this] { confirm_loop(); }),
      watcher_([this] { watch_loop(); }) {}

void Leader::append(std::string entry) {
  AHEAD_CHECK(entry.size() <= kMaxEntryBytes);
  std::lock_guard lock(shared_->mutex);
  if (queue_.empty()) queued_ = Clock::now();
  queued_bytes_ += entry.size();
  queue_.push_back(std::move(entry));
  if (!committing_) return shared_->to_commit.notify_one();
  blob_due_ = queued_bytes_ >= kLeastPackedPieceBytes;
  if (blob_due_) to_pack_.notify_one();
}

void Leader::confirm(std::function<void()> done) {
  crowd_.note_request(Clock::now());
  std::lock_guard lock(shared_->mutex);
  unconfirmed_.push_back(std::move(done));
  to_confirm_.notify_one();
}

Result<Leader::Committed> Leader::next_committed() {
  std::unique_lock lock(shared_->mutex);
  applying_ = false;
  to_deliver_.wait(lock, [&] { return over_ || !committed_.entries.empty(); });
  if (committed_.entries.empty()) return *over_;
  applying_ = true;
  return std::exchange(committed_, {});
}

void Leader::end(Error why) {
  context_.peers.publish([&](Report& self) { self.leading &= self.epoch != epoch_; });
  std::lock_guard lock(shared_->mutex);
  if (!over_) over_ = std::move(why);
  shared_->to_commit.notify_one();
  to_pack_.notify_one();
  to_confirm_.notify_one();
  to_deliver_.notify_one();
  to_watch_.notify_one();
}

void Leader::commit_loop() {
  pthread_setname_np(pthread_self(), "committer");
  for (Clock::time_point round, blobs_awaited_until;;) {
    auto ready = take_ready(std::exchange(blobs_awaited_until, {}));
    if (!ready) return end(ready.error());
    const bool has_work = !ready->empty(), committed = !has_work || commit(std::move(*ready));
    if (has_work && committed) {
      crowd_.let_gather(round + kLongestCommitRound);
      round = Clock::now();
      if (crowd_.is_there(round)) blobs_awaited_until = round + kLongestWaitForBlobs;
    }

    std::unique_lock lock(shared_->mutex);
    if (!std::exchange(committing_, false)) {
      shared_->to_commit.wait_for(lock, groups_in_flight_ == 0 ? 1h : 50ms,
                                  [&] { return over_ || shared_->stirred || can_pack(); });
    }
    if (over_ || !committed) return;
    shared_->stirred = false;
  }
}

bool Leader::commit(std::vector<Group> groups) {
  std::vector<LogRecord> records;
  for (Group& group : groups) records.push_back(std::move(group.record));
  const Clock::time_point began = Clock::now();
  note_stage(Stage::ship, groups.front().packed, began);
  std::unique_lock lock(shared_->mutex);
  commits_begun_++;
  lock.unlock();
  if (!persist(
          [&](auto timeout) { return context_.etcd_log.append(epoch_, head_, records, timeout); }))
    return false;
  note_stage(Stage::order, began);
  head_ = records.back().end;
  context_.recent.add(records);
  context_.peers.learn_head(head_.position);  // first, so that any read will wait for them
  hooks_.on_saved(head_.position);

  lock.lock();
  commits_made_++;
  commit_made_.notify_one();
  for (size_t i = 0; i < groups.size(); i++) {
    std::ranges::move(
        context_.blobs.log().note_committed(records[i].blobs, records[i].first, groups[i].entries),
        std::back_inserter(committed_.stretches));
    std::ranges::move(groups[i].entries, std::back_inserter(committed_.entries));
  }
  to_deliver_.notify_one();
  return true;
}

void Leader::pack_loop() {
  pthread_setname_np(pthread_self(), "packer");
  for (;;) {
    {
      std::unique_lock lock(shared_->mutex);
      to_pack_.wait(lock, [&] { return over_ || std::exchange(blob_due_, false); });
      if (over_) return;
    }
    std::lock_guard lock(packing_);
    if (const auto ready = pack_and_ship(); !ready) return end(ready.error());
    shared_->stir();  // the transaction may have ended long since
  }
}

Result<std::vector<Leader::Group>> Leader::take_ready(Clock::time_point deadline) {
  std::unique_lock packing(packing_);
  auto count = pack_and_ship();
  for (const size_t packed = groups_.size(); count && *count < packed && Clock::now() < deadline;) {
    packing.unlock();
    await_stir(deadline);
    packing.lock();
    count = ship();
  }
  AHEAD_TRY(count);
  std::vector<Group> ready;
  for (; ready.size() < *count; groups_.pop_front()) ready.push_back(std::move(groups_.front()));
  std::lock_guard lock(shared_->mutex);
  groups_in_flight_ = groups_.size();
  committing_ = !ready.empty();
  return ready;
}

void Leader::await_stir(Clock::time_point deadline) {
  std::unique_lock lock(shared_->mutex);
  committing_ = true;  // so new entries do not wake this thread, and large ones go to the packer
  shared_->to_commit.wait_until(lock, deadline, [this] { return shared_->stirred; });
  shared_->stirred = false;
}

// At its quota etcd would refuse to trim the log, or to choose a sequencer, and so never recover.
bool Leader::can_pack() const {
  return !queue_.empty() && groups_in_flight_ < kGroupsInFlight &&
         context_.etcd.bytes_used() < kEtcdQuotaBytes / 4 * 3;
}

Leader::Entries Leader::take_entries() {
  std::lock_guard lock(shared_->mutex);
  if (!can_pack()) return {};
  note_stage(Stage::pack, queued_);
  groups_in_flight_++;
  blob_due_ = false;
  Entries entries;
  uint64_t bytes = 0;
  while (!queue_.empty() && entries.size() < kMaxRecordEntries && bytes < kGroupTargetBytes) {
    bytes += entries.emplace_back(std::move(queue_.front())).size();
    queue_.pop_front();
  }
  queued_bytes_ -= bytes;
  return entries;
}

Leader::Group Leader::pack(Entries entries, Head after) {
  std::string body = body_of(entries);
  const Head end{after.position + entries.size(),
                 after.offset + body.size() + kRecordOverheadBytes};
  Group group{.entries = std::move(entries), .record = {.first = after.position + 1, .end = end}};
  // Nothing is trimmed while one server is down and another copies a store. Blobs then spare etcd,
  // and take the disk's room, whose end is handled.
  const bool has_room = context_.etcd.likely_bytes_used() < 2 * context_.config.retained_bytes;
  if (body.size() <= kInlineRecordBytes && has_room) {
    context_.etcd.note_put(body.size() + kRecordOverheadBytes);
    group.record.body = std::move(body);
    return group;
  }
  const auto stir = [shared = shared_] { shared->stir(); };
  const auto owner = std::make_shared<const std::string>(std::move(body));
  for (size_t at = 0; at < owner->size(); at += kBlobBytes) {
    const std::string_view bytes = std::string_view(*owner).substr(at, kBlobBytes);
    const BlobName name = group.record.blobs.emplace_back(name_for(end.position, bytes));
    group.replications.push_back(std::make_shared<BlobReplication>(Blob{name, bytes, owner}, stir));
  }
  return group;
}

Result<size_t> Leader::pack_and_ship() {
  if (Entries entries = take_entries(); !entries.empty())
    packed_ = groups_.emplace_back(pack(std::move(entries), packed_)).record.end;
  return ship();
}

Result<size_t> Leader::ship() {
  AHEAD_TRY(context_.blobs.own_status());
  std::optional<PeerView> view;
  size_t ready = groups_.size(), uncommitted_bytes = 0;
  for (size_t i = 0; i < groups_.size(); i++) {
    for (const auto& replication : groups_[i].replications) {
      if (!view) view = context_.peers.view();
      uncommitted_bytes += replication->size();
      if (replication->is_held_by_majority(view->membership())) continue;
      context_.blobs.ship(replication, *view);
      ready = std::min(ready, i);
    }
  }
  // This server's own copies may lag behind, but they take memory until they are written. What has
  // committed without them shows that a majority have quicker disks.
  if (context_.blobs.own_backlog_bytes() > uncommitted_bytes + kOwnBlobBacklogBytes)
    is_own_disk_behind_ = true;
  return ready;
}

void Leader::confirm_loop() {
  pthread_setname_np(pthread_self(), "confirmer");
  const auto interval = context_.config.failure_timeout / 2;
  const auto check = [this](auto timeout) -> Result<bool> {
    const auto current = context_.etcd_log.control(timeout);
    AHEAD_TRY(current);
    context_.peers.learn_head(current->head.position);
    if (current->epoch != epoch_) context_.peers.learn(current->epoch);
    // A peer may know of a successor that a damaged member has missed.
    return current->epoch == epoch_ && context_.peers.view().self.epoch == epoch_;
  };
  LeadershipCheck leadership_check(context_.peers);
  for (auto next_review = Clock::now() + interval;;) {
    std::unique_lock lock(shared_->mutex);
    to_confirm_.wait_until(lock, next_review, [&] { return over_ || !unconfirmed_.empty(); });
    if (over_) return;
    const auto waiting = std::exchange(unconfirmed_, {});
    lock.unlock();
    const Clock::time_point began = Clock::now();
    const bool review = began >= next_review;
    auto roll = LeadershipCheck::Outcome::too_few_answers;
    const auto call_roll = [&](etcd::Timeout timeout) -> Result<bool> {
      roll = leadership_check.call_roll(epoch_, timeout);
      if (roll != LeadershipCheck::Outcome::too_few_answers) return true;
      if (const Result<bool> is_current = check(timeout); is_current && !*is_current) return false;
      return Error{ETIMEDOUT, kAlone};
    };
    if (!waiting.empty() && !persist(call_roll)) return;
    const bool uncontested = waiting.empty() ? looks_secure(context_.peers.view(), epoch_)
                                             : roll == LeadershipCheck::Outcome::no_successor ||
                                                   is_confirmed_by_a_commit();
    if (!uncontested && !persist(check)) return;
    for (const auto& done : waiting) done();
    crowd_.let_gather(began + kLongestRollCallRound);
    if (!review) continue;
    next_review = Clock::now() + interval;
    if (const char* why = reason_to_resign(interval)) return end({ECANCELED, why});
  }
}

// While a server is down, each confirmation would otherwise be a transaction of its own, just when
// the others have least time to spare.
bool Leader::is_confirmed_by_a_commit() {
  if (!crowd_.is_there(Clock::now())) return false;
  std::unique_lock lock(shared_->mutex);
  const auto has_made_another = [this, begun = commits_begun_] { return commits_made_ > begun; };
  if (!commit_made_.wait_for(lock, 2 * kLongestCommitRound, has_made_another)) return false;
  lock.unlock();
  return context_.peers.view().self.epoch == epoch_;
}

const char* Leader::reason_to_resign(std::chrono::milliseconds elapsed) {
  const PeerView view = context_.peers.view();
  // An etcd that is not the cluster's own can keep its majority when the servers have lost theirs.
  alone_for_ = view.majority(&Report::admitted) ? 0ms : alone_for_ + elapsed;
  if (alone_for_ > 4 * context_.config.failure_timeout) return kAlone;
  if (view.self.full && view.majority_has_room()) return "its disk is nearly full";
  // Or after an upgrade of one server at a time, a few would be the sequencers of every volume.
  const auto& guest = context_.config.guest;
  const Report* const holder = guest ? view.holder_of(guest->seat) : nullptr;
  // One whose disk has hung goes on voting, and applying entries in memory.
  const uint64_t probes = holder ? holder->disk_probes : 0;
  const bool has_probed = std::exchange(holders_probes_, probes) != probes;
  holders_disk_idle_for_ = has_probed ? 0ms : holders_disk_idle_for_ + elapsed;
  const bool is_back = holder && holder != &view.self && holder->votes && !holder->full &&
                       holders_disk_idle_for_ < kStandInFor / 3 &&
                       holder->holds(head_at_last_review_);
  head_at_last_review_ = view.self.head;
  standing_in_for_ = is_back ? standing_in_for_ + elapsed : 0ms;
  // It may have another reason to stay out. Every failover begins the leases of locks afresh.
  has_handed_over_ =
      standing_in_for_ > kStandInFor * (1 << std::min(handovers_in_vain_, kMostDoublings));
  return has_handed_over_ ? "the volume's usual sequencer is back" : nullptr;
}

// It has a thread of its own, since the others wait for etcd when this server's member hangs too.
void Leader::watch_loop() {
  pthread_setname_np(pthread_self(), "watcher");
  const auto interval = context_.config.failure_timeout / 6;
  for (HangDetector detector(context_.config.failure_timeout);;) {
    std::unique_lock lock(shared_->mutex);
    if (to_watch_.wait_for(lock, interval, [this] { return over_.has_value(); })) return;
    const bool applying = applying_;
    if (!committing_ && can_pack()) shared_->to_commit.notify_one();  // etcd may have room again
    lock.unlock();
    if (const Status own = context_.blobs.own_status(); !own) return end(own.error());
    const PeerView view = context_.peers.view();
    if (view.self.epoch == epoch_ && !view.self.leading)
      return end({ECANCELED, "it has stepped aside"});
    const HangDetector::Signs signs{
        .blobs_written = context_.blobs.own_writes(),
        .reads_wait_for_disk = hooks_.has_stuck_read(),
        .applier_time = applying ? std::optional(time_on(applier_clock_)) : std::nullopt};
    if (const char* why = is_own_disk_behind_ ? "its disk has fallen behind the others"
                                              : detector.observe(view, signs, interval)) {
      end({ECANCELED, why});
      return hooks_.on_hung(why);
    }
  }
}

bool Leader::persist(const std::function<Result<bool>(etcd::Timeout)>& attempt) {
  const auto patience = context_.config.failure_timeout;
  for (etcd::Timeout spent = 0ms;;) {
    // etcd drops requests in an election without a word, so the first tries are short.
    const etcd::Timeout timeout = std::max(patience * 2 / 3, spent / 2);
    const auto began = Clock::now();
    const Result<bool> current = attempt(timeout);
    if (current && !*current) end({ECANCELED, "another server has taken over"});
    if (current) return *current;

    std::this_thread::sleep_for(5ms);
    // Capped, so that a pause of this process is not held against etcd.
    spent += std::min(timeout, duration_cast<etcd::Timeout>(Clock::now() - began));
    if (spent > patience && !context_.peers.view().majority(&Report::admitted)) {
      end({ECANCELED, kAlone});
    }
    if (spent > 20 * patience) end({ECANCELED, current.error().message});
    std::lock_guard lock(shared_->mutex);
    if (over_) return false;
  }
}

}  // namespace ahead::server::cluster
