#include "server/sequencer/sequencer.h"

#include "base/log.h"
#include "server/sequencer/append_ends.h"
#include "server/sequencer/corrections.h"
#include "server/sequencer/expiry.h"
#include "server/sequencer/locks.h"
#include "server/sequencer/transaction.h"
#include "server/sequencer/volume_orders.h"

namespace ahead::server {
namespace {

using Outcome = Verdict::Outcome;

constexpr char kLeasedTwice[] =
    "this client's inode numbers were given to another before the root volume went back in time: "
    "restart the client";

std::optional<LogPoint>* point_in(ToClient& answer) {
  if (auto* const judgement = std::get_if<Judgement>(&answer)) return &judgement->point;
  if (auto* const check = std::get_if<ToVolume>(&answer)) return &check->judgement.point;
  if (auto* const reply = std::get_if<Reply>(&answer)) return &reply->point;
  if (auto* const welcome = std::get_if<Welcome>(&answer)) return &welcome->point;
  return nullptr;
}

}  // namespace

Sequencer::Sequencer(const Options& options, const State& store, Log& log, Counters& counters)
    : options_(options),
      counters_(counters),
      state_(store, log, options.epoch, options.last, options.cache_bytes),
      sessions_(state_, options.lock_lease),
      orphans_(state_, options.orphan_grace) {
  sessions_.hear_of_lost_locks([this](Ino ino) { backdating_.note_lock(ino); });
  if (!state_.find(share_key())) found_share();
  if (const ShareRow* const share = state_.find(share_key());
      share->secret.empty() && !options.secret.empty()) {
    state_.change(share_key())->secret = options.secret;
    state_.keep();
  }
  if (const LineageRow* const lineage = state_.find(lineage_key())) lineage_ = *lineage;
  // A founding gets an id only if every server understands that.
  if (options.founding != FoundingId::none &&
      state_.find(share_key())->cluster_version() < kLineageVersion) {
    state_.change(share_key())->raised_to = kLineageVersion;
    state_.keep();
  }
  if (options.last > 0 && options.founding != FoundingId::none &&
      options.founding != lineage_.founding)
    begin_founding(state_, number_leases_, options.holds_revocations);
  wall_turns_.number_from(static_cast<uint64_t>(options.epoch));
  if (options.table)
    manage_volumes(state_, {WriteVolumeTable{*options.table, true}}, time_of_day_, true);
  log_term();
}

void Sequencer::log_term() {
  std::vector<LineageRow::Term>& terms = lineage_.terms;
  if (options_.term == TermId{} || (!terms.empty() && terms.back().id == options_.term)) return;
  const ShareRow* const share = state_.find(share_key());
  if (!share || share->cluster_version() < kLineageVersion) return;
  // The row names its own entry, so it must not spill into the next.
  if (state_.open_bytes() > kEntryTargetBytes / 2) state_.close_entry();
  if (terms.size() == kMaxRememberedTerms) terms.erase(terms.begin());
  terms.push_back({options_.term, state_.open_position()});
  lineage_.foundings += std::exchange(lineage_.founding, options_.founding) != options_.founding;
  state_.change(lineage_key()) = lineage_;
  state_.keep();
  state_.close_entry();  // so that it comes ahead of a move's freeze, however soon that is
}

void Sequencer::found_share() {
  ShareRow& share = state_.change(share_key()).emplace(ShareRow{options_.cluster});
  if (options_.volume == VolumeId::root) {
    state_.change(inode_key(Ino::root)) = InodeRow{options_.root};
  } else {  // it gets its root from AnchorVolume
    share.volume = options_.volume;
    share.raised_to = kVolumesVersion;
  }
  state_.keep();
}

void Sequencer::take_office(Clock::time_point now) {
  set_clock(now);
  read_locks_.inherit();
  if (options_.last > 0) state_.hold_until(now + std::chrono::nanoseconds(Holds::kLongestHold));
  // A predecessor at version 6 may have granted the short read leases of that version.
  const Clock::time_point soon = now + std::chrono::milliseconds(10);
  state_.hold_until(soon);
  const Clock::time_point inherited_until = read_leases_.take_office(now);
  timestamps_.distrust_until(inherited_until);
  // Its predecessor's holds count as reads until they end.
  const Clock::time_point held_until =
      options_.last > 0 ? now + std::chrono::nanoseconds(Holds::kLongestHold) : soon;
  backdating_.distrust_until(std::max(held_until, inherited_until));
}

void Sequencer::set_clock(Clock::time_point now) {
  state_.set_clock(clock_ = now);
  read_leases_.set_clock(now);
  holds_.set_clock(now);
  neighbours_.set_clock(std::chrono::nanoseconds(now.time_since_epoch()).count());
}

bool Sequencer::is_doomed(const Caller& caller, const Batch& batch) {
  const auto found = caller.streams.find(batch.stream);
  return found != caller.streams.end() && batch.after != 0 &&
         batch.after == found->second.refused && batch.after != found->second.passed;
}

std::vector<std::string> Sequencer::prepare(std::span<const Wants::Part> batches) {
  std::vector<std::string> missing;
  for (size_t i = 0; i < batches.size() + 2; i++) {
    if (i < batches.size()) state_.warm(batches[i], 0);
    if (i - 1 < batches.size()) state_.warm(batches[i - 1], 1);
    if (i >= 2) state_.expect(batches[i - 2], missing);
  }
  return missing;
}

std::vector<std::string> Sequencer::land(std::span<const std::string> keys,
                                         std::span<const std::optional<std::string>> values,
                                         bool wants_more) {
  std::vector<std::string> missing;
  for (size_t i = 0; i < keys.size(); i++) {
    state_.land(keys[i], values[i], wants_more ? &missing : nullptr);
  }
  return missing;
}

void Sequencer::handle(const std::shared_ptr<Caller>& caller, const ToServer& message,
                       Respond respond) {
  for (std::shared_ptr<ContentJob> job;;) {
    const Progress progress = try_handle(caller, message, respond, job);
    if (progress.kind == Progress::Kind::done) return;
    AHEAD_CHECK(progress.kind != Progress::Kind::file_reserved);
    if (job) job->run();
    if (progress.kind != Progress::Kind::waiting) continue;
    AHEAD_CHECK(next_due() != Clock::time_point::max());
    set_clock(next_due());
    woken_.clear();
  }
}

Sequencer::Progress Sequencer::try_message(const std::shared_ptr<Caller>& caller,
                                           const ToServer& message, Respond& respond,
                                           std::shared_ptr<ContentJob>& job) {
  Attempt attempt{.prepared = std::exchange(job, nullptr), .job = job};
  if (attempt.prepared) {
    for (const auto& [ino, draft] : attempt.prepared->drafts()) AHEAD_CHECK(reserved_.erase(ino));
  }
  state_.take_seen();
  state_.reset_budget();
  if (const auto* hello = std::get_if<Hello>(&message)) {
    caller->tell = respond;
    caller->dismiss = [this, respond](ToClient why) { options_.post({respond, std::move(why)}); };
    answer(*caller, std::move(respond), greet(caller, *hello));
    return {};
  }
  if (caller->check.asker) return try_check(*caller, std::get<Batch>(message), attempt);
  if (!caller->current) {
    coordinator_.disconnect(*caller);
    read_locks_.disconnect(*caller);
    return {};
  }
  caller->heard = now_;
  if (const auto* batch = std::get_if<Batch>(&message)) {
    ToClient judgement = judge(*caller, *batch, attempt);
    if (attempt.progress.kind != Progress::Kind::done) return attempt.progress;
    const auto* const judged = std::get_if<Judgement>(&judgement);
    const bool passed = judged && judged->verdict.outcome == Outcome::passed;
    const Position position = answer(*caller, std::move(respond), std::move(judgement));
    coordinator_.finish({batch->stream, caller.get()}, passed ? position : 0);
    read_locks_.drop_claim({batch->stream, caller.get()});
    tell_successors(batch->stream);
  } else if (const auto* request = std::get_if<Request>(&message)) {
    answer(*caller, std::move(respond), reply_to(*caller, *request));
  } else if (const auto* leases = std::get_if<KeepLeases>(&message)) {
    read_leases_.handle(caller, *leases, respond);
  } else if (const auto* end = std::get_if<EndStream>(&message)) {
    streams_heard_of_[caller->user.uid] -= caller->streams.erase(end->stream);
    timestamps_.forget_floor(caller->user.uid, end->stream);
    if (!sessions_.end_stream(*caller, end->stream))
      attempt.progress = {Progress::Kind::unfinished};
    caller->endings += attempt.progress.kind == Progress::Kind::done;
    caller->waits_for = std::max(caller->waits_for, state_.take_seen());
  } else if (const auto* open = std::get_if<KeepOpen>(&message)) {
    orphans_.keep(*caller, open->inos);
  }
  if (state_.open_bytes() >= kEntryTargetBytes) close_entry();
  return attempt.progress;
}

ToClient Sequencer::greet(const std::shared_ptr<Caller>& caller, const Hello& hello) {
  caller->session = hello.session;
  caller->connection = hello.connection;
  caller->setback = hello.setback;
  caller->share_clock_ahead = std::clamp(hello.share_clock_ahead, -time_of_day_, time_of_day_);
  const ShareRow* const share = state_.find(share_key());
  const InodeRow* const root = state_.find(root_of(options_.volume));
  if (!share || (!root && options_.volume == VolumeId::root)) {
    return Refusal{.reason = "the server's store is damaged"};
  }
  if (!root && !caller->is_server)
    return Refusal{.reason = "the volume has no root: it is still being made, or has been lost"};
  if (hello.oldest_version > share->cluster_version()) {
    return Refusal{.final = true,
                   .reason = concat("the client speaks protocol ", hello.oldest_version,
                                    " or later, and the servers ", share->cluster_version(),
                                    ": upgrade every server first")};
  }
  if (!sessions_.connect(caller, now_)) {
    return Refusal{.reason = "this client has made a newer connection"};
  }
  caller->handles->set_secret(share->secret);
  const bool shows_root = root && reach_of(*caller, state_).reaches(*root);
  caller->own_version = hello.version;
  caller->version = std::min(hello.version, share->cluster_version());
  return Welcome{
      .cluster = share->cluster,
      .epoch = epoch_for_clients(options_.generation, options_.epoch),
      .user = caller->user,
      .root = shows_root ? judged_for(caller->user, *root) : Inode{.ino = root_of(options_.volume)},
      .lock_lease = options_.lock_lease,
      .orphan_grace = options_.orphan_grace,
      .version = caller->version,
      .clock = clock_for(*caller),
      .has_gone_back =
          !std::ranges::all_of(hello.seen, std::bind_front(&Sequencer::is_in_history, this))};
}

// An older server, which could take over, would pass a dated batch without looking at its date.
std::optional<Date> Sequencer::clock_for(const Caller& caller) const {
  constexpr FormatVersion kBackdatingVersion = 7;
  return caller.version >= kBackdatingVersion ? backdating_.now() : std::nullopt;
}

ToClient Sequencer::judge(Caller& caller, const Batch& batch, Attempt& attempt) {
  const auto refuse = [&](const std::string& why, bool is_final = false) {
    state_.undo();
    sessions_.disconnect(caller);
    return Refusal{.final = is_final, .reason = why};
  };
  if (!number_leases_.adopt(batch.leases, caller.user.uid, caller.session))
    return refuse(kLeasedTwice, true);
  if (!is_leased_to(state_, static_cast<uint64_t>(batch.stream), caller.user.uid)) {
    return refuse("that stream is not this user's");
  }
  size_t& heard_of = streams_heard_of_[caller.user.uid];
  if (!caller.streams.contains(batch.stream) &&
      (caller.streams.size() > kMaxStreamsPerSession || heard_of > kMaxOpenStreamsPerUser))
    return refuse("too many streams");
  if (batch.guards.size() + (batch.crossing ? batch.crossing->guards.size() : 0) >
      kMaxStreamsPerSession)
    return refuse("too many guards");

  // An upgrade may have ended since it connected.
  if (caller.version < std::min(caller.own_version, kNewestVersion))
    caller.version = std::min(caller.own_version, state_.find(share_key())->cluster_version());

  const StreamRow* const stream = state_.find(stream_key(batch.stream));
  // For a lease that was adopted before version 8, whose row has no session.
  if (stream && stream->session != caller.session && !batch.leases.empty())
    return refuse(kLeasedTwice, true);
  const uint64_t applied = stream ? stream->applied : 0;
  heard_of += caller.streams.try_emplace(batch.stream).second;
  Caller::Latest& latest = caller.streams.at(batch.stream);
  Judgement judgement{.verdict = {batch.stream, batch.id, Outcome::passed},
                      .busy = busy_,
                      .attempt = batch.attempt()};
  judgement.verdict.clock = clock_for(caller);
  if (options_.volume == VolumeId::root) judgement.time_of_day = time_of_day_;
  if (batch.id <= applied) {
    explain_repeat(state_, caller, batch, judgement);
    if (stream && stream->uid == caller.user.uid)
      judgement.verdict.append_ends = find_append_ends(state_, *stream, batch);
    add_alone(counters_.batches_repeated, 1);
  } else if ((stream && stream->fenced) || lost_a_guard(state_, caller, batch)) {
    judgement.fenced = true;
    judgement.verdict.outcome = Outcome::failed;
    judgement.verdict.conflicts = {{0, ENOLCK}};
  } else if (batch.after != 0 && batch.after != std::max(applied, latest.passed)) {
    judgement.verdict.outcome = Outcome::skipped;
    add_alone(counters_.batches_skipped, 1);
  } else if (has_expired(state_, caller, batch, backdating_.now())) {
    judgement.verdict.outcome = Outcome::failed;
    judgement.verdict.conflicts = {{0, Conflict::kExpired}};
  } else if (const Status tried = try_when_admitted(caller, batch, judgement, attempt); !tried) {
    return refuse(tried.error().message);
  } else if (attempt.progress.kind != Progress::Kind::done) {
    return {};
  } else {
    note_version_left(latest, batch, judgement.verdict);
  }
  (judgement.verdict.outcome == Outcome::passed ? latest.passed : latest.refused) = batch.id;
  if (judgement.verdict.outcome == Outcome::passed) latest.passed_attempt = batch.attempt();
  latest.judged = {batch.attempt(), batch.id};
  return judgement;
}

Status Sequencer::try_when_admitted(Caller& caller, const Batch& batch, Judgement& judgement,
                                    Attempt& attempt) {
  const Coordinator::Admission admission = coordinator_.admit(caller, batch, time_of_day_);
  if (admission.is_too_large) return Error{EPROTO, "a batch guesses too much about other volumes"};
  if (admission.obstacle) {
    // Its guesses are being checked for the second time, which is too short a wait to hash anew.
    if (attempt.prepared && !admission.makes_way) hand_out(attempt.prepared, attempt);
    attempt.progress = {Progress::Kind::waiting, admission.obstacle};
    return {};
  }
  if (admission.is_skipped) {
    judgement.verdict.outcome = Outcome::skipped;
    judgement.unreachable = admission.unreachable;
    add_alone(counters_.batches_skipped, 1);
    return {};
  }
  // Read locks are sure to last only for an entry that goes to the log at once. One that a new
  // sequencer holds back could follow after a pause of any length.
  if (admission.checked && state_.is_holding()) {
    attempt.progress = {Progress::Kind::waiting, coordinator_.rest({batch.stream, &caller})};
    return {};
  }
  if (admission.floor) timestamps_.adopt_floor(caller.user.uid, batch.stream, *admission.floor);
  if (batch.crossing && batch.crossing->floor)
    timestamps_.adopt_floor(caller.user.uid, batch.stream, *batch.crossing->floor);
  attempt.admission = admission;
  return try_batch(caller, batch, judgement, attempt);
}

Status Sequencer::try_batch(Caller& caller, const Batch& batch, Judgement& judgement,
                            Attempt& attempt) {
  if (!batch.leased_reads.empty()) {
    Reach reach = reach_of(caller, state_);
    for (const PastRead& read : batch.leased_reads) note_read(caller, reach, read, {}, nullptr);
    state_.keep();
    state_.reset_budget();
  }
  BatchStamper stamper(timestamps_, caller, batch.stream);
  DateCheck date_check(backdating_, batch, attempt.admission.date);
  Transaction transaction(state_, stamper, date_check, long_writes_, lock_turns_, wall_turns_,
                          caller, batch, disk_full_);
  if (!transaction.run(territory_, attempt.admission.checked.has_value()))
    return Error{EPROTO, "a batch is malformed"};
  const bool is_check = caller.check.asker != nullptr;
  if (is_check && (transaction.mutations() > 0 || transaction.foreign_guesses() > 0))
    return Error{EPROTO, "a check is not only of this volume's guesses"};
  if (transaction.foreign_guesses() > 0 && !attempt.admission.checked) {
    state_.undo();
    state_.reset_budget();
    coordinator_.split(caller, batch, time_of_day_);
    return try_when_admitted(caller, batch, judgement, attempt);
  }
  // The volume of one of its guesses was made while the others were being checked.
  if (transaction.foreign_guesses() > attempt.admission.checked.value_or(0)) {
    state_.undo();
    judgement.verdict.outcome = Outcome::skipped;
    return {};
  }
  const WaiterId waiter{batch.stream, &caller};
  const bool is_wrong_elsewhere = attempt.admission.checked && !coordinator_.were_all_right(waiter);
  std::vector<Conflict>& conflicts = judgement.verdict.conflicts;
  conflicts = std::move(transaction.conflicts());
  if (!conflicts.empty() && conflicts.back().error == LongWrites::kDeferred) {
    conflicts.pop_back();
    if (conflicts.empty() && !is_wrong_elsewhere) {
      state_.undo();
      judgement.verdict.outcome = Outcome::skipped;
      judgement.deferred = true;
      return {};
    }
  }
  const bool has_only_its_date_to_pass = conflicts.empty() && !is_wrong_elsewhere;
  if (conflicts.empty()) conflicts = std::move(date_check.conflicts());

  const auto may_pass = [&] { return conflicts.empty() && !is_wrong_elsewhere; };
  const ReadLeases::Way way =
      may_pass() ? read_leases_.clear_way(caller, transaction.leased_changes()) : ReadLeases::Way{};
  if (way.has_new_reads) {
    state_.undo();
    state_.reset_budget();
    return try_batch(caller, batch, judgement, attempt);
  }
  if (const void* const obstacle = way.obstacle) {
    // The wait may be long, so it keeps nobody else waiting meanwhile, here or in another volume.
    state_.undo();
    coordinator_.release_locks(waiter);
    read_locks_.drop_claim(waiter);
    attempt.progress = {Progress::Kind::waiting, obstacle};
    return {};
  }
  // One that is late for a hold waits too, or the hold could be renewed before each of its tries.
  if (has_only_its_date_to_pass && transaction.mutations() > 0 && holds_.any()) {
    if (const void* const obstacle = holds_.admit(batch.stream, transaction.facts_changed())) {
      state_.undo();
      coordinator_.release_locks(waiter);
      read_locks_.drop_claim(waiter);
      attempt.progress = {Progress::Kind::waiting, obstacle};
      return {};
    }
  }
  if (may_pass() && transaction.mutations() > 0 && read_locks_.any()) {
    if (const void* const obstacle = read_locks_.claim(
            waiter, transaction.facts_changed(), coordinator_.seniority_of(waiter, time_of_day_))) {
      state_.undo();
      coordinator_.release_locks(waiter);
      attempt.progress = {Progress::Kind::waiting, obstacle};
      add_alone(counters_.read_lock_waits, 1);
      return {};
    }
  }
  const bool first =
      may_pass() && transaction.mutations() > 0 && !state_.find(stream_key(batch.stream));
  if (first && !sessions_.may_add_stream(caller))
    conflicts = {{transaction.last_mutation(), EDQUOT}};
  if (may_pass() && !transaction.drafts().empty()) {
    const Status finished = finish_content(transaction, attempt);
    if (!finished && finished.error().code != E2BIG) return finished;
    if (!finished) conflicts = {{transaction.last_mutation(), E2BIG}};
    if (attempt.progress.kind != Progress::Kind::done) {
      // The user may have any number of jobs in line, so no other volume must wait for this one.
      state_.undo();
      coordinator_.release_locks(waiter);
      if (attempt.progress.kind == Progress::Kind::file_reserved) read_locks_.drop_claim(waiter);
      return {};
    }
  }
  if (may_pass() && stamper.publish_reads() && transaction.mutations() == 0 && !state_.try_keep()) {
    conflicts = {{transaction.guesses() - 1, E2BIG}};
  }
  if (may_pass() && transaction.mutations() > 0) {
    record(caller, batch, transaction);
    if (state_.try_keep()) {
      stamper.commit();
      judgement.floor = timestamps_.floor_of(caller.user.uid, batch.stream);
      if (first) sessions_.add_stream(caller, batch.stream);
      Change change = transaction.describe(judgement);
      change.author = caller.session;
      state_.announce(encode(change));
      judgement.facts.names = std::move(change.names);
    } else {
      conflicts = {{transaction.last_mutation(), E2BIG}};
    }
  }
  if (!may_pass()) state_.undo();
  transaction.grant_handles(*caller.handles);
  judgement.verdict.room = transaction.room();
  if (may_pass() && is_check) {
    judgement.deferred = !lock_facts(caller, batch, transaction);
    if (judgement.deferred) judgement.verdict.outcome = Outcome::skipped;
    return {};
  }
  if (may_pass()) {
    // Guesses about other volumes are not this sequencer's to hold.
    if (batch.hold > 0 && backdating_.now() && transaction.foreign_guesses() == 0)
      judgement.verdict.held = holds_.grant(batch, transaction.folders_passed_through());
    backdating_.note_hold(batch, judgement.verdict.held);
    add_alone(counters_.batches_passed, 1);
    add_alone(counters_.guesses_confirmed, transaction.guesses());
    add_alone(counters_.mutations_confirmed, transaction.mutations());
    return {};
  }
  judgement.verdict.outcome = Outcome::failed;
  state_.reset_budget();
  if (!conflicts.empty() && conflicts.back().error != E2BIG && !conflicts.back().is_about_date())
    explain_conflicts(state_, caller, batch, judgement);
  if (is_check) return {};
  if (is_wrong_elsewhere) coordinator_.add_findings(waiter, judgement);
  if (const auto& lock = transaction.obstacle())
    sessions_.fence_if_shut_out(lock->first, lock->second);
  add_alone(counters_.batches_failed, 1);
  add_alone(counters_.conflicts, conflicts.size());
  return {};
}

Status Sequencer::finish_content(Transaction& transaction, Attempt& attempt) {
  if (attempt.prepared && attempt.prepared->fits(transaction.drafts())) {
    // These files still have the contents that the job could not read, so that was damage.
    if (!attempt.prepared->status())
      state_.store().report_damage(attempt.prepared->status().error());
    AHEAD_TRY(attempt.prepared->status());
    transaction.finish(*attempt.prepared);
    return {};
  }
  for (const auto& [ino, draft] : transaction.drafts()) {
    if (const auto reserved = reserved_.find(ino); reserved != reserved_.end()) {
      attempt.progress = {Progress::Kind::file_reserved, reserved->second};
      return {};
    }
  }

  auto job = std::make_shared<ContentJob>(transaction.take_drafts(), state_.pending_chunks(),
                                          state_.store());
  if (job->bytes_to_hash() > kMaxBatchContentBytes) return Error{E2BIG};
  if (job->bytes_to_hash() <= options_.inline_content_bytes && job->run_from_memory()) {
    transaction.finish(*job);
    return {};
  }
  add_alone(counters_.content_jobs, 1);
  hand_out(std::move(job), attempt);
  attempt.progress = {Progress::Kind::needs_content};
  return {};
}

void Sequencer::hand_out(std::shared_ptr<ContentJob> job, Attempt& attempt) {
  for (const auto& [ino, draft] : job->drafts()) reserved_.emplace(ino, job.get());
  attempt.job = std::move(job);
}

void Sequencer::record(const Caller& caller, const Batch& batch, const Transaction& transaction) {
  auto& stream = state_.change(stream_key(batch.stream));
  if (!stream) stream = StreamRow{caller.user.uid, caller.session};
  stream->applied = batch.id;
  keep_append_ends(
      state_, *stream, batch,
      caller.version >= kLongWritesVersion ? transaction.append_ends() : std::vector<uint64_t>());
  if (transaction.locked().empty()) return;
  std::erase_if(stream->locked, [&](Ino ino) { return transaction.locked().contains(ino); });
  for (const auto& [ino, held] : transaction.locked()) {
    if (held) stream->locked.push_back(ino);
  }
}

Position Sequencer::answer(Caller& caller, Respond respond, ToClient&& message) {
  // Only a stream's own verdicts keep their order, so a look-up need not wait for another's upload.
  auto* const judgement = std::get_if<Judgement>(&message);
  if (judgement) judgement->endings = caller.endings;
  Position& waits_for =
      judgement ? caller.streams[judgement->verdict.stream].waits_for : caller.waits_for;
  waits_for = std::max({waits_for, caller.waits_for, state_.take_seen()});
  if (std::optional<LogPoint>* const point = point_in(message))
    *point = lineage_.point_at(std::max(waits_for, saved_));
  post_after(waits_for, {std::move(respond), std::move(message)});
  return waits_for;
}

void Sequencer::post_after(Position position, Answer answer) {
  if (!state_.store().sound()) return;
  if (position <= saved_) return options_.post(std::move(answer));
  held_[position].push_back(std::move(answer));
}

void Sequencer::committed(Position position) {
  state_.committed(position);
  snapshots_.publish();
  saved(position);
}

void Sequencer::saved(Position position) {
  // A revocation takes effect when it is applied.
  const Position applied = state_.last_committed();
  saved_ = std::max(saved_, last_revocation_ > applied ? applied : position);
  neighbours_.saved(saved_);
  for (auto at = held_.begin(); at != held_.end() && at->first <= saved_; at = held_.erase(at)) {
    for (Answer& answer : at->second) options_.post(std::move(answer));
  }
}

void Sequencer::raise_version(FormatVersion common) {
  const ShareRow* const share = state_.find(share_key());
  if (share && common > share->cluster_version()) {
    log_info("every server understands version ", common, ", so the cluster moves to it");
    // A store that is younger than an orphan's grace has collected nothing.
    if (share->cluster_version() < kUntracedLeasesVersion && common >= kUntracedLeasesVersion &&
        (options_.last > 0 || now_ >= options_.orphan_grace))
      note_untraced_leases(state_);
    state_.change(share_key())->raised_to = common;
    state_.keep();
  }
  log_term();
  begin_counting_usage(state_);
}

void Sequencer::tick(Time elapsed, bool disk_full) {
  now_ += elapsed;
  disk_full_ = disk_full;
  sessions_.expire(now_);
  orphans_.collect(now_);
  const SnapshotId newest = state_.newest_snapshot();
  snapshots_.tick(elapsed);
  if (state_.newest_snapshot() > newest) backdating_.note_tree(root_of(options_.volume));
  long_writes_.tick(now_);
  lock_turns_.tick(now_);
  wall_turns_.tick(now_);
  tick_spanning();
  read_leases_.expire();
  timestamps_.expire();
}

}  // namespace ahead::server
