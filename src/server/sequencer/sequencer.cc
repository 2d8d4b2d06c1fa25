#include "server/sequencer/sequencer.h"

#include "base/log.h"
#include "server/sequencer/append_ends.h"
#include "server/sequencer/closes.h"
#include "server/sequencer/corrections.h"
#include "server/sequencer/expiry.h"
#include "server/sequencer/transaction.h"
#include "server/sequencer/volume_orders.h"
#include "wire/protocol/locks.h"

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
      log_(log),
      state_(store, log, options.epoch, options.last, options.cache_bytes),
      sessions_(state_, options.lock_lease),
      orphans_(state_, options.orphan_grace) {
  sessions_.hear_of_lost_mappings(
      [this](Ino file, LocksRow& row) { lost_mappings_.note(file, row); });
  sessions_.hear_of_lost_locks([this](Ino ino) { backdating_.note_lock(ino); });
  if (!state_.find(share_key())) found_share();
  if (const ShareRow* const share = state_.find(share_key());
      share->secret.empty() && !options.secret.empty()) {
    state_.change(share_key())->secret = options.secret;
    state_.keep();
  }
  if (const LineageRow* const lineage = state_.find(lineage_key())) lineage_ = *lineage;
  if (options.last > 0 && options.founding != FoundingId::none &&
      options.founding != lineage_.founding)
    begin_founding(state_, number_leases_, options.holds_revocations);
  raise_version(kOldestVersion);  // of a store that an earlier release left
  wall_turns_.number_from(static_cast<uint64_t>(options.epoch));
  if (options.table)
    manage_volumes(state_, {WriteVolumeTable{*options.table, true}}, time_of_day_, true);
  begin_counting_usage(state_);
  log_term();
}

void Sequencer::log_term() {
  std::vector<LineageRow::Term>& terms = lineage_.terms;
  if (options_.term == TermId{} || (!terms.empty() && terms.back().id == options_.term)) return;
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
  share.raised_to = kOldestVersion;
  if (options_.volume == VolumeId::root) {
    state_.change(inode_key(Ino::root)).emplace().inode = options_.root;
  } else {  // it gets its root from AnchorVolume
    share.volume = options_.volume;
  }
  state_.keep();
}

// A predecessor's reservations were in its memory, so each kind is taken to cover every fact.
void Sequencer::take_office(Clock::time_point now) {
  set_clock(now);
  constexpr size_t kCrowdStreams = 16;
  if (backdating_.now() && sessions_.streams() >= kCrowdStreams) expect_crowd();
  read_locks_.inherit();
  // Clients count both holds and leases from when they asked, so the election has used up much.
  const Clock::time_point last_asked = log_.take_end_of_earlier_terms(options_.epoch).value_or(now);
  const Clock::time_point leased_until = read_leases_.inherit(last_asked);
  timestamps_.distrust_until(leased_until);
  // Holds are waited out in front of the log instead, so that the backlog of a failover is judged
  // meanwhile.
  const std::chrono::nanoseconds longest_hold(options_.last > 0 ? Reservations::kLongestHold : 0);
  const Clock::time_point held_until =
      std::max(last_asked + longest_hold, now + std::chrono::milliseconds(10));
  state_.hold_until(held_until);
  // Holds and leases count as reads until they end.
  backdating_.distrust_until(std::max(held_until, leased_until));
}

void Sequencer::set_clock(Clock::time_point now) {
  state_.set_clock(clock_ = now);
  pause_.set_clock(now);
  read_leases_.set_clock(now);
  reservations_.set_clock(now);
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
  const auto* const batch = std::get_if<Batch>(&message);
  const Wants wants = batch ? Wants::of(*batch, options_.volume) : Wants{};
  for (std::shared_ptr<ContentJob> job;;) {
    set_judged(&wants);
    const Progress progress = try_handle(caller, message, respond, job);
    set_judged(nullptr);
    if (progress.kind == Progress::Kind::done) return;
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
  if (attempt.prepared) take_back(*attempt.prepared);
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
    reservations_.disconnect(*caller);
    warnings_.disconnect(*caller);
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
    reservations_.leave({batch->stream, caller.get()});
    warnings_.finish({batch->stream, caller.get()}, {});
    warnings_.note_judged(*caller, *batch);
    tell_successors(batch->stream);
  } else if (const auto* request = std::get_if<Request>(&message)) {
    answer_request(caller, *request, std::move(respond));
  } else if (const auto* leases = std::get_if<KeepLeases>(&message)) {
    read_leases_.handle(caller, *leases, respond);
  } else if (const auto* wish = std::get_if<AskWarnings>(&message)) {
    warnings_.ask(caller, *wish);
  } else if (const auto* mark = std::get_if<Mark>(&message)) {
    warnings_.mark(*caller, *mark);
  } else if (const auto* end = std::get_if<EndStream>(&message)) {
    streams_heard_of_[caller->user.uid] -= caller->streams.erase(end->stream);
    timestamps_.forget_floor(caller->user.uid, end->stream);
    if (!sessions_.end_stream(*caller, end->stream))
      attempt.progress = {Progress::Kind::unfinished};
    caller->endings += attempt.progress.kind == Progress::Kind::done;
    caller->waits_for = std::max(caller->waits_for, state_.take_seen());
  } else if (const auto* open = std::get_if<KeepOpen>(&message)) {
    orphans_.keep(*caller, open->inos);
  } else if (const auto* closes = std::get_if<TellOfCloses>(&message)) {
    record_closes(state_, *caller, *closes);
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
  return Welcome{
      .cluster = share->cluster,
      .epoch = epoch_for_clients(options_.site, options_.generation, options_.epoch),
      .user = caller->user,
      .root = shows_root ? judged_for(caller->user, *root) : Inode{.ino = root_of(options_.volume)},
      .lock_lease = options_.lock_lease,
      .orphan_grace = options_.orphan_grace,
      .version = std::min(hello.version, share->cluster_version()),
      .clock = backdating_.now(),
      .has_gone_back =
          !std::ranges::all_of(hello.seen, std::bind_front(&Sequencer::is_in_history, this))};
}

ToClient Sequencer::judge(Caller& caller, const Batch& batch, Attempt& attempt) {
  const auto refuse = [&](const std::string& why, bool is_final = false) {
    state_.undo();
    sessions_.disconnect(caller);
    return Refusal{.final = is_final, .reason = why};
  };
  if (!number_leases_.adopt(batch.leases, caller.user.uid, caller.session))
    return refuse(kLeasedTwice, true);
  if (batch.succession) take_over(caller.user.uid, batch.stream, *batch.succession);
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
  judgement.verdict.clock = backdating_.now();
  judgement.is_full = disk_full_;
  if (options_.volume == VolumeId::root) judgement.time_of_day = time_of_day_;
  if (batch.id <= applied) {
    explain_repeat(state_, caller, batch, judgement);
    if (stream && stream->uid == caller.user.uid)
      judgement.verdict.append_ends = find_append_ends(state_, *stream, batch);
    add_alone(counters_.batches_repeated, 1);
  } else if ((stream ? stream->fenced : sessions_.may_be_forgotten_early(caller, batch.stream)) ||
             lost_a_guard(state_, caller, batch)) {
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
  if (judgement.verdict.outcome != Outcome::skipped) change_turns_.leave(batch.stream);
  return judgement;
}

void Sequencer::take_over(uint32_t uid, StreamId stream, const Succession& succession) {
  // In the earlier daemon's name, since its last batches may yet arrive and show the same leases.
  if (succession.former_session != SessionId{})
    std::ignore = number_leases_.adopt(succession.former_leases, uid, succession.former_session);
  if (const auto floor = timestamps_.floor_of(uid, succession.former_stream)) {
    timestamps_.adopt_floor(uid, stream, *floor);
    timestamps_.forget_floor(uid, succession.former_stream);
  }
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

Position Sequencer::send_end(const Respond& to, WarningEnd end) {
  const Position position = last_written();
  end.clock = backdating_.now();
  end.point = lineage_.point_at(position);
  post_after(position, {to, std::move(end)});
  return position;
}

void Sequencer::committed(Position position) {
  state_.committed(position);
  if (!is_paused()) snapshots_.publish();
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
    if (share->cluster_version() < kUntracedLeasesVersion) note_untraced_leases(state_);
    state_.change(share_key())->raised_to = common;
    state_.keep();
  }
}

void Sequencer::tick(Time elapsed, bool disk_full) {
  now_ += elapsed;
  disk_full_ = disk_full;
  lost_mappings_.tick(now_);
  sessions_.expire(now_);
  orphans_.collect(now_);
  const SnapshotId newest = state_.newest_snapshot();
  snapshots_.tick(elapsed, options_.has_other_volumes());
  if (state_.newest_snapshot() > newest) backdating_.note_tree(root_of(options_.volume));
  long_writes_.tick(now_);
  if (const auto date = backdating_.now()) change_turns_.sweep(date->time);
  lock_turns_.tick(now_);
  wall_turns_.tick(now_);
  tick_spanning();
  read_leases_.expire();
  timestamps_.expire();
  stamped_reads_.expire();
  if (!disk_full) folder_counter_.count_some();
}

}  // namespace ahead::server
