// The requests that only the sequencer can answer. Batches are in sequencer.cc.
#include "server/sequencer/closes.h"
#include "server/sequencer/corrections.h"
#include "server/sequencer/mapped_locks.h"
#include "server/sequencer/sequencer.h"
#include "server/sequencer/volume_orders.h"
#include "wire/protocol/locks.h"

namespace ahead::server {
namespace {

// What one user's deferred TestLocks may cost: about a twentieth of the sequencer's time.
constexpr std::chrono::milliseconds kPauseForKeptLock(50);
constexpr uint64_t kWorkPerPause = 50'000;

bool is_roots_order(const Request::Question& question) {
  return std::holds_alternative<SetQuota>(question) ||
         std::holds_alternative<CorrectUsage>(question) ||
         std::holds_alternative<CreateSnapshot>(question) ||
         std::holds_alternative<DeleteSnapshot>(question) ||
         std::holds_alternative<LockSnapshot>(question) ||
         std::holds_alternative<ScheduleSnapshots>(question);
}

// An earlier release's command writes the table back without them.
ManageVolumes with_reservations(StateCache& state, const Caller& caller, ManageVolumes request) {
  constexpr FormatVersion kReservationsVersion = 13;
  auto* const order = std::get_if<WriteVolumeTable>(&request.order);
  if (!order || order->is_recovered || caller.own_version >= kReservationsVersion) return request;
  const VolumeTable* const present = state.find(volume_table_key());
  for (VolumeEntry& entry : order->table.volumes) {
    if (const VolumeEntry* const was = present ? present->find(entry.id) : nullptr)
      entry.reserved_bytes = was->reserved_bytes;
  }
  return request;
}

}  // namespace

bool Sequencer::answers(const Request& request) {
  return std::holds_alternative<TestLock>(request.question) ||
         std::holds_alternative<FenceStream>(request.question) ||
         std::holds_alternative<ReportReads>(request.question) ||
         std::holds_alternative<LeaseInos>(request.question) ||
         std::holds_alternative<TellOfCloses>(request.question) ||
         std::holds_alternative<ManageVolumes>(request.question) ||
         std::holds_alternative<TellHostRoll>(request.question) ||
         std::holds_alternative<ReportLosses>(request.question) ||
         std::holds_alternative<Revoke>(request.question) || is_roots_order(request.question);
}

void Sequencer::answer_request(const std::shared_ptr<Caller>& caller, const Request& request,
                               Respond respond) {
  const auto* const test = std::get_if<TestLock>(&request.question);
  if (!test) return void(answer(*caller, std::move(respond), reply_to(*caller, request)));
  const auto try_to_answer = [this, caller, id = request.id, test = *test, respond] {
    if (!caller->current) return true;
    Reply reply = test_lock(*caller, id, test);
    if (reply.error == LongWrites::kDeferred) return false;
    return answer(*caller, respond, std::move(reply)), true;
  };
  if (try_to_answer()) return;
  auto& deferred = deferred_tests_[caller->user.uid];
  if (deferred.size() == kMaxDeferredLockTestsOfUser)
    return void(answer(*caller, std::move(respond), Reply{.id = request.id, .error = ENOLCK}));
  if (deferred.empty()) test_locks_again_after(caller->user.uid, kPauseForKeptLock);
  deferred.emplace_back(try_to_answer);
}

// Alarms ring outside the Scheduler, so this keeps to a budget of its own.
void Sequencer::test_locks_again_after(uint32_t uid, Clock::duration pause) {
  reservations_.set_alarm(reservations_.now() + pause, [this, uid] {
    auto& deferred = deferred_tests_.at(uid);
    uint64_t work = 0;
    for (size_t left = deferred.size(); left > 0 && work < kWorkPerPause; left--) {
      state_.reset_budget();
      if (!deferred.front()()) deferred.push_back(std::move(deferred.front()));
      deferred.pop_front();
      work += kWorkPerStep + state_.work();
    }
    if (deferred.empty()) return void(deferred_tests_.erase(uid));
    test_locks_again_after(uid, kPauseForKeptLock * std::max<uint64_t>(1, work / kWorkPerPause));
  });
}

Reply Sequencer::reply_to(const Caller& caller, const Request& request) {
  const uint64_t id = request.id;
  const Request::Question& question = request.question;
  if (const auto* test = std::get_if<TestLock>(&question)) return test_lock(caller, id, *test);
  if (const auto* order = std::get_if<FenceStream>(&question)) {
    const std::optional<uint64_t> applied = sessions_.fence(caller, order->stream);
    if (!applied) return {.id = id, .error = EACCES};
    return {.id = id, .applied = *applied};
  }
  if (const auto* order = std::get_if<Revoke>(&question)) return revoke(caller, id, *order);
  if (const auto* report = std::get_if<ReportReads>(&question))
    return note_reads(caller, id, *report);
  if (const auto* news = std::get_if<TellOfCloses>(&question)) {
    Reply reply = record_closes(state_, caller, *news);
    reply.id = id;
    return reply;
  }
  if (is_roots_order(question))
    return {.id = id, .error = caller.user.is_root() ? carry_out(question) : EACCES};
  if (const auto* order = std::get_if<ManageVolumes>(&question)) {
    if (const auto heard = options_.newest_table()) catch_up_with(state_, *heard, time_of_day_);
    if (const auto* erasure = std::get_if<NameGhost>(&order->order);
        erasure && erasure->folder != Ino::none && erasure->leads_to == Ino::none &&
        !erasure->spares_volume && snapshots_.has_locked())
      return {.id = id, .error = EPERM};
    const bool only_reads = std::holds_alternative<ReadVolumeTable>(order->order);
    Reply reply = caller.is_server || (caller.backs_up && only_reads)
                      ? manage_volumes(state_, with_reservations(state_, caller, *order),
                                       time_of_day_, options_.has_heard_every_group())
                      : Reply{.error = EACCES};
    if (const auto* update = std::get_if<UpdateGhost>(&order->order); update && !reply.error) {
      read_leases_.hold_log_for_wall(update->folder.inode.ino);
    }
    if (const auto* naming = std::get_if<NameGhost>(&order->order);
        naming && naming->folder != Ino::none && !reply.error)
      read_leases_.hold_log_for_wall(naming->folder);
    if (const auto* fence = std::get_if<FenceHolder>(&order->order); fence && !reply.error)
      sessions_.fence_holder(fence->file, StreamId{fence->stream});
    if (std::holds_alternative<PinFolders>(order->order) && reply.error == EAGAIN)
      await_turn_to_pin(state_, wall_turns_);
    if (std::holds_alternative<AnchorVolume>(order->order)) territory_.forget_the_way();
    reply.id = id;
    return reply;
  }
  if (options_.volume != VolumeId::root) return {.id = id, .error = EINVAL};
  if (const auto* told = std::get_if<TellHostRoll>(&question)) return keep_roll(caller, id, *told);
  if (const auto* report = std::get_if<ReportLosses>(&question))
    return note_losses(caller, id, report->losses);
  number_leases_.skip_past(options_.highest_lease());
  const std::optional<Ino> lease = number_leases_.grant(caller.user.uid, now_);
  if (!lease) return {.id = id, .error = ENOSPC};
  const uint64_t signature = number_leases_.signature_of(uint64_t(*lease), caller.user.uid);
  return {.id = id, .lease = lease, .lease_signature = signature};
}

int Sequencer::carry_out(const Request::Question& question) {
  if (const auto* order = std::get_if<SetQuota>(&question)) return set_quota(state_, *order);
  if (const auto* order = std::get_if<CorrectUsage>(&question))
    return correct_usage(state_, *order);
  if (const auto* order = std::get_if<CreateSnapshot>(&question)) {
    backdating_.note_tree(root_of(options_.volume));
    return snapshots_.create(*order);
  }
  if (const auto* order = std::get_if<DeleteSnapshot>(&question)) return snapshots_.remove(*order);
  if (const auto* order = std::get_if<LockSnapshot>(&question)) return snapshots_.lock(*order);
  return snapshots_.set_schedule(std::get<ScheduleSnapshots>(question));
}

// For a change that is no batch's.
void Sequencer::announce(const Change& change) {
  for (const Change::Touched& touched : change.inodes) read_leases_.hold_log_for(touched.folder);
  state_.announce(encode(change));
}

Reply Sequencer::note_reads(const Caller& caller, uint64_t id, const ReportReads& report) {
  if (report.reads.size() > kMaxReadsPerReport) return {.id = id, .error = EINVAL};
  Reach reach = reach_of(caller, state_);
  Reply reply{.id = id};
  for (const PastRead& read : report.reads)
    note_read(caller, reach, read, {report.reader, report.first_stream},
              read.time == ReportReads::kNow ? &reply.facts : nullptr);
  state_.keep();
  return reply;
}

// A read that is noted can cost its file's next writer a rollback, so it must have been possible.
void Sequencer::note_read(const Caller& caller, Reach& reach, const PastRead& read,
                          Reporter reporter, Facts* facts) {
  const auto& [ino, name, time] = read;
  const InodeRow* const row = state_.find_within_budget(ino);
  if (!row || !(caller.backs_up || reach.reaches(*row))) return;
  if (name == ReportReads::kWholeTree) {
    if (caller.backs_up || caller.user.owns(row->inode) || may(caller.user, R_OK, *row))
      backdating_.note_tree(ino);
    // A batch that is on its way to the log may have lost its read locks, if this server was
    // paused. Whoever has changed those facts since must not now fetch the state before that batch.
    return state_.depend_on(last_written());
  }
  if (name == PastRead::kStatus && facts) {
    backdating_.note_stat_of_folder(ino, reporter.reader());
    return tell_of(state_, caller, {Aspect::attributes, ino}, *facts);
  }
  if (!name.empty() && !may(caller.user, X_OK, *row)) return;
  timestamps_.note_reported_read(*row, name, time, reporter);
  if (!facts) return;
  tell_of(state_, caller, {name.empty() ? Aspect::content : Aspect::name, ino, name}, *facts);
  const NameRow* const found =
      name.empty() || name.size() > kMaxName ? nullptr : state_.find(name_key(ino, name));
  const InodeRow* const child = found ? state_.find(found->ino) : nullptr;
  if (!child) return;
  child->inode.is_folder() ? backdating_.note_stat_of_folder(child->inode.ino, reporter.reader())
                           : timestamps_.note_reported_read(*child, {}, time, reporter);
}

Reply Sequencer::test_lock(const Caller& caller, uint64_t id, const TestLock& test) {
  const InodeRow* const row = state_.find(test.ino);
  if (!row || !reach_of(caller, state_).reaches(*row)) {
    return {.id = id, .error = ESTALE, .facts = {.gone = {test.ino}}};
  }
  if (!may_read_content(caller.user, *row) && !may(caller.user, W_OK, *row)) {
    return {.id = id, .error = EACCES};
  }
  backdating_.note_lock(test.ino);
  const LocksRow* const held = state_.find(locks_key(test.ino));
  std::optional<Lock> conflict =
      held ? find_lowest_conflict(held->locks,
                                  as_if_mapped(test.wanted, caller.session, held->locks))
           : std::nullopt;
  if (held) state_.charge(held->locks.size() / kItemsScannedPerWork);
  if (conflict && is_kept(*conflict)) {
    sessions_.fence_if_shut_out(test.ino, conflict->stream);
    return {
        .id = id,
        .error = lock_turns_.recall(caller.user.uid, test.ino) ? LongWrites::kDeferred : ENOLCK};
  }
  if (conflict && keeps_file_to_its_machine(*conflict)) {
    const StreamRow* const holder = state_.find(stream_key(conflict->stream));
    conflict->exclusive |= holder && holder->session != caller.session;
  }
  // So a mount that has claimed a folder's lock learns when to give it up.
  if (!conflict && is_of_machine(test.wanted))
    conflict = lock_turns_.find_waiter(test.ino, test.wanted);
  return {.id = id, .conflict = conflict};
}

Reply Sequencer::revoke(const Caller& caller, uint64_t id, const Revoke& order) {
  if (!caller.is_server) return {.id = id, .error = EACCES};
  if (order.name.size() > kMaxName) return {.id = id, .error = EINVAL};
  auto& row = state_.change(revoked_key(order));
  if (!row || row->generation < order.generation) state_.change(share_key())->key_generation++;
  row = RevokedRow{std::max(order.generation, row ? row->generation : 0)};
  state_.keep();
  last_revocation_ = state_.open_position();
  return {.id = id};
}

// A report about an earlier promotion is of no use any more.
Reply Sequencer::note_losses(const Caller& caller, uint64_t id, Losses losses) {
  if (losses.site == 0 || losses.site != options_.site) return {.id = id};
  losses.uid = caller.user.uid;
  const Losses* const known = state_.find(losses_key(losses.uid));
  if (known && known->site == losses.site) {
    std::ranges::copy(known->paths, std::back_inserter(losses.paths));
    losses.has_more |= known->has_more;
  }
  tidy(losses);
  if (known && *known == losses) return {.id = id};
  state_.change(losses_key(caller.user.uid)) = std::move(losses);
  state_.keep();
  return {.id = id};
}

Reply Sequencer::keep_roll(const Caller& caller, uint64_t id, const TellHostRoll& told) {
  constexpr size_t kMostUsers = 65'536;
  if (!caller.host) return {.id = id, .error = EACCES};
  const Principal& host = *caller.host;
  const ShareRow* const share = state_.find(share_key());
  if (!share || share->cluster_version() < kHostRollsVersion || told.users.size() > kMostUsers ||
      std::max(host.name.size(), told.machine.size()) > kMaxName)
    return {.id = id, .error = EINVAL};
  std::optional<HostRoll> roll;
  if (!told.users.empty()) {
    roll = {host.name,    uint64_t(host.serial), host.generation,
            host.expires, told.machine,          told.users};
  }
  const auto key = host_roll_key(told.daemon, host.name);
  if (const HostRoll* const stored = state_.find(key); stored ? *stored != roll : bool(roll)) {
    state_.change(key) = std::move(roll);
    state_.keep();
  }
  Reply reply{.id = id};
  for (const HostUser& user : told.users) {
    Revoke bar{.name = name_of_uid(user.uid)};
    const RevokedRow* const row = state_.find(revoked_key(bar));
    bar.generation = row ? row->generation : 0;
    if (bars_hosts(bar.generation)) reply.revocations.push_back(std::move(bar));
  }
  return reply;
}

}  // namespace ahead::server
