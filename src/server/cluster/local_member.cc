#include "server/cluster/local_member.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <random>

#include "base/clock.h"
#include "base/durable.h"
#include "base/log.h"
#include "server/cluster/reconfiguration.h"
#include "server/log/disk_room.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

constexpr auto kCallTimeout = 1s;
constexpr auto kSteadyWatch = 300ms;
constexpr auto kSteadyAfter = 10s;  // a member that ran this long did not fail for its disk
constexpr int kGoodLooksToHandOver = 3;
constexpr auto kHandOverAgainAfter = 60s;
constexpr int kFailuresToRebuild = 2;
constexpr int kSilencesToRestart = 20;
constexpr auto kFirstStartWithin = 8s;
constexpr auto kEtcdLooksUpNamesFor = 30s;
constexpr int kMostDoublings = 10;
constexpr int64_t kDefragmentAbove = 256 * kMiB;
constexpr char kLeftBehind[] = "its disk is from before the cluster was founded again";

bool exists(const std::string& path) { return ::access(path.c_str(), F_OK) == 0; }

std::string name_of(ServerId id) { return concat("server-", id); }

bool is_named(const Member& member) { return !is_numeric(etcd_peer_address(member.address)); }

FoundingId new_founding_id() {
  std::random_device random;
  return FoundingId{uint64_t{random()} << 32 | random() | 1};
}

}  // namespace

Status LocalMember::check_etcd(const std::stop_token& stop) {
  do {
    Status checked =
        assign(release_, etcd::Process::check_release(context_.config.etcd_program, stop));
    if (checked || checked.error().code != EAGAIN) return checked;
    if (!stop.stop_requested()) say(checked.error().message);
  } while (rest(stop, 200ms));
  return {};
}

// One that is down cannot be asked, and must not keep the server from starting.
Status LocalMember::check_outside_etcd(const std::stop_token& stop) {
  for (bool has_answered = false; !has_answered && rest(stop, 20ms);) {
    Error silence;
    for (const std::string& address : context_.config.etcd) {
      const auto status = context_.etcd.at(address).status(kCallTimeout);
      if (!status) silence = status.error();
      if (!status) continue;
      has_answered = true;
      if (const auto release = etcd::Release::parse(status->version());
          release && release->is_too_old()) {
        return Error{EINVAL, concat("the etcd at ", address, " is ", release->text(), ": install ",
                                    etcd::Release::kAccepted)};
      }
    }
    if (!has_answered) say(silence.message);
  }
  return {};
}

Status LocalMember::run(std::stop_token stop, const std::function<void()>& on_checked) {
  if (context_.config.runs_member()) AHEAD_TRY(check_etcd(stop));
  AHEAD_TRY(etcd::Process::check_upgrade(places_.member, release_));
  on_checked();
  if (!context_.config.runs_member()) AHEAD_TRY(check_outside_etcd(stop));
  AHEAD_TRY(admit(stop));
  if (context_.config.runs_member()) return keep_member(stop);
  starting_since_ = Clock::now();
  context_.peers.publish([](Report& self) { self.admitted = true; });
  while (rest(stop, context_.peers.view().self.votes ? 500ms : 20ms)) {
    const auto control = context_.etcd_log.recent_control(kCallTimeout);
    if (control && !founding_) context_.peers.join(control->founding.id);
    if (control && !founding_) context_.peers.learn(control->membership);
    if (context_.peers.take_left_behind()) AHEAD_TRY(incarnation_.trust());
    AHEAD_TRY(start_voting(0, bool(control)));
    if (!control && !founding_) say(control.error().message);
    if (!control) continue;
    const auto status = context_.etcd.any([](auto& member) { return member.status(kCallTimeout); });
    if (status) context_.etcd.set_bytes_used(status->db_size_in_use());
  }
  return {};
}

Status LocalMember::admit(std::stop_token stop) {
  const std::string found = in_data(kFoundFile), vouch = in_data(kVouchFile);
  founding_ = context_.peers.view().self.founding;
  if (!founding_) {
    AHEAD_TRY(remove_tree(found));
    // Without a member of its own, a server has promised etcd nothing.
    if (!context_.config.runs_member()) return incarnation_.trust();
    if (!etcd::Process::has_state(places_.member)) {
      if (doubt_.empty()) doubt_ = "its etcd member's files are gone";
    } else if (exists(vouch)) {
      // No word makes an etcd member of another founding fit to join this one.
      while (!context_.peers.view().settled && rest(stop, 10ms)) continue;
      if (!context_.peers.view().strangers.empty()) {
        AHEAD_TRY(remove_tree(vouch));
        return doubt_.empty() ? consult_peers(stop) : incarnation_.distrust();
      }
      log_warning("taking the operator's word that this disk is the latest");
      doubt_.clear();
      AHEAD_TRY(incarnation_.trust());
      return remove_tree(vouch);
    }
    AHEAD_TRY(remove_tree(vouch));
    if (!doubt_.empty()) return incarnation_.distrust();
  }
  return consult_peers(stop);
}

Status LocalMember::check_founding() {
  if (!context_.peers.take_left_behind()) return {};
  doubt_ = kLeftBehind;
  return incarnation_.distrust();
}

Status LocalMember::consult_peers(std::stop_token stop) {
  // The operator's word is for this one start.
  const absl::Cleanup forget_word = [this] {
    context_.peers.publish(
        [](Report& self) { self.asks_to_be_vouched_for = self.is_vouched_for = false; });
  };
  do {
    const PeerView view = context_.peers.view();
    AHEAD_TRY(check_founding());
    if (!founding_ && !doubt_.empty()) return {};
    const bool wait_for_all =
        context_.config.wait_for_all && !view.self.is_vouched_for && !exists(in_data(kVouchFile));
    const Admission admission = founding_ ? judge_founding(view, context_.config.runs_member())
                                          : judge_return(view, wait_for_all);
    context_.peers.publish(
        [&](Report& self) { self.asks_to_be_vouched_for = admission.asks_to_be_vouched_for; });
    if (admission.verdict == Admission::Verdict::rejoin) {
      end_founding();
      doubt_ = admission.reason;
      AHEAD_TRY(remove_tree(in_data(kFoundFile)));
      return incarnation_.distrust();
    }
    if (admission.verdict == Admission::Verdict::wait) {
      if (view.settled) say(admission.reason);
      continue;
    }
    doubt_.clear();
    if (founding_) {
      // A founder may bring a store, from a backup or a single server. The others will copy it.
      proposed_ = {new_founding_id(), newest_store(view)};
      return {};
    }
    // Once the others have committed alone, nothing rests on what this member ever acknowledged.
    if (!others_work(view) || context_.etcd_log.barrier()) return incarnation_.trust();
  } while (rest(stop, 10ms));
  return {};
}

Status LocalMember::keep_member(std::stop_token stop) {
  while (!stop.stop_requested() && !was_removed()) {
    AHEAD_TRY(check_founding());
    std::string members;
    for (const Member& member : context_.config.membership().members) {
      members += concat(members.empty() ? "" : ",", name_of(member.id), "=", etcd_peer_url(member));
    }
    if (!doubt_.empty() || (failures_ >= kFailuresToRebuild && !founding_)) {
      if (auto joined = rejoin()) {
        members = *joined;
        std::ignore = context_.peers.take_left_behind();  // it may only just have happened
        AHEAD_TRY(remove_tree(places_.member));
        context_.etcd.set_damaged(context_.config.own_member(), false);
      } else if (was_removed()) {
        break;
      } else if (!doubt_.empty()) {
        if (context_.peers.view().settled) {
          say(doubt_ +
              ", so it stays out until the others can take it in: " + joined.error().message);
        }
        rest(stop, 20ms);
        continue;
      }
    }
    say("its etcd member is starting, or has no majority");
    context_.peers.publish([&](Report& self) {
      self.admitted = failures_ < kFailuresToRebuild;
      self.tip_term = self.tip_index = 0;  // so that nobody waits for a member that keeps failing
    });
    const auto began = starting_since_ = Clock::now();
    AHEAD_TRY(run_member(members, stop));
    failures_ = Clock::now() - began > kSteadyAfter ? 1 : failures_ + 1;
    rest(stop, std::min(failures_ * failures_ * 20ms, 3000ms));
  }
  return {};
}

Status LocalMember::run_member(const std::string& members, std::stop_token stop) {
  if (const Status durable = etcd::Process::make_durable(places_.member); !durable) {
    log_error("its etcd member cannot start: ", durable.error().message);
    return {};
  }
  auto process = start_member(member_options(members), stop);
  AHEAD_TRY(process);
  Status watched = watch(**process, stop);
  context_.peers.publish([](Report& self) { self.member = 0, self.votes = false; });
  context_.etcd.set_bytes_used(0);
  return watched;
}

bool LocalMember::was_removed() const {
  return context_.peers.view().membership().was_removed(context_.config.id);
}

Result<std::string> LocalMember::rejoin() {
  const PeerView view = context_.peers.view();
  // Its disk is in doubt from before it removes its own member until the next one works. Then only
  // its vote can show that somebody else has removed the member.
  if (doubt_.empty() ? std::ranges::any_of(view.heard, &Report::votes) : others_work(view)) {
    AHEAD_TRY(finish_own_removal(context_, had_member_ && doubt_.empty()));
    if (was_removed()) return Error{ENOENT, "it has been removed"};
  }
  if (!others_work(view)) {
    const std::string silent = view.silent_servers();
    return Error{EAGAIN,
                 silent.empty() ? "they have no majority" : "no answer from server " + silent};
  }
  AHEAD_TRY(set_votes(context_, false));
  if (doubt_.empty()) doubt_ = "its etcd member keeps failing, or is damaged";
  AHEAD_TRY(incarnation_.distrust());

  const std::string url = etcd_peer_url({.address = context_.config.address()});
  had_member_ = false;
  AHEAD_TRY(remove_member_at(context_, url));
  const auto added =
      context_.etcd.any([&](auto& member) { return member.add_learner(url, kCallTimeout); });
  if (!added) std::ignore = remove_stray_members(context_);  // for the next try
  AHEAD_TRY(added);
  log_warning(doubt_, ", so it joins as a new member");
  std::string members;
  for (const etcd::api::Member& member : added->members()) {
    const std::string& other = member.peer_urls(0);
    const std::string name = other == url ? name_of(view.self.id) : concat("other-", member.id());
    members += concat(members.empty() ? "" : ",", name, "=", other);
  }
  failures_ = 0;
  goal_.reset();
  return members;
}

etcd::Process::Options LocalMember::member_options(std::string members) const {
  const ClusterConfig& config = context_.config;
  const Address peer = etcd_peer_address(config.address());
  const Address client = etcd_client_address(config.address());
  return {.program = config.etcd_program,
          .release = release_,
          .name = name_of(config.id),
          .folder = places_.member,
          .credentials = places_.credentials,
          .revoked = places_.revoked,
          .peer_url = "https://" + peer.text(),
          .peer_listen_url = "https://" + listening(config.local(peer)).text(),
          .client_url = "https://" + client.text(),
          .client_listen_url = "https://" + listening(config.local(client)).text(),
          // etcd waits between one and two of these, and should have a new leader by the time that
          // the servers notice a silence. A needless election deposes no sequencer.
          .election_timeout = config.failure_timeout * 2 / 3,
          .initial_members = std::move(members),
          .founding = founding_};
}

// A member proposes its own address, and serves nobody until it has applied that entry. A new one
// may get the entry inside a snapshot instead, and would then wait over 5 s to propose it again.
Result<std::unique_ptr<etcd::Process>> LocalMember::start_member(
    const etcd::Process::Options& options, std::stop_token stop) {
  if (founding_ || etcd::Process::has_state(places_.member)) return etcd::Process::start(options);
  auto process = etcd::Process::start(options);
  AHEAD_TRY(process);
  // It first looks up every member's name, and keeps trying one that has lapsed with its server.
  const PeerView view = context_.peers.view();
  const bool has_names = std::ranges::any_of(view.membership().members, is_named);
  while (rest(stop, 10ms) && !(*process)->ending() && !context_.own_member().status(200ms)) {
    if (is_overdue(has_names ? kEtcdLooksUpNamesFor : 0s)) return process;
    if (!etcd::Process::has_snapshot(places_.member)) continue;
    process->reset();
    process = etcd::Process::start(options);
    break;
  }
  starting_since_ = Clock::now();
  return process;
}

// A member says nothing until it has found a majority, so its silence counts only while the others
// work. A large one takes long to start, so each try gets twice as long as the last.
bool LocalMember::is_overdue(Clock::duration grace) {
  if (!others_work(context_.peers.view())) starting_since_ = Clock::now();
  return Clock::now() > starting_since_ + grace + kFirstStartWithin * (1 << overdue_starts_);
}

Status LocalMember::watch(etcd::Process& process, std::stop_token stop) {
  std::optional<int> silences;  // since its first answer
  while (rest(stop, context_.peers.view().self.votes ? kSteadyWatch : 10ms)) {
    if (const auto ending = process.ending()) {
      log_error("its etcd member ", *ending);
      return {};
    }
    // The operator's word must not linger until some later start.
    AHEAD_TRY(remove_tree(in_data(kVouchFile)));
    if (context_.peers.take_left_behind()) {
      doubt_ = kLeftBehind;
      return incarnation_.distrust();
    }
    // It goes on voting, which its own removal may need, but is asked nothing more.
    if (context_.peers.view().self.is_leaving) {
      context_.peers.publish([](Report& self) { self.member = 0; });
      starting_since_ = Clock::now();
      continue;
    }
    if (!silences && is_overdue()) {
      log_error("its etcd member has not started");
      overdue_starts_ = std::min(overdue_starts_ + 1, kMostDoublings);
      failures_ = 0;  // it may only be slow, which a new member would be too
      return {};
    }
    if (founding_ && !etcd::Process::has_state(places_.member)) continue;
    context_.peers.publish([](Report& self) { self.member_made = true; });
    if (context_.etcd.is_damaged(context_.config.own_member()) &&
        others_work(context_.peers.view())) {
      doubt_ = "its etcd member is damaged";
      return incarnation_.distrust();
    }
    const auto status = context_.own_member().status(silences ? kCallTimeout : 200ms);
    if (!status) {
      context_.peers.publish([](Report& self) { self.member = 0, self.votes = false; });
      if (!silences || status.error().code != ETIMEDOUT || ++*silences < kSilencesToRestart)
        continue;
      log_error("its etcd member has hung");
      return {};
    }
    if (!silences) AHEAD_TRY(etcd::Process::note_release(places_.member, release_));
    silences = overdue_starts_ = 0;
    had_member_ = true;
    context_.etcd.set_bytes_used(status->db_size_in_use());
    if (!std::exchange(doubt_, {}).empty()) AHEAD_TRY(incarnation_.trust());
    const uint64_t id = status->header().member_id();
    context_.peers.publish([&](Report& self) {
      self.admitted = true;
      self.member = status->is_learner() ? 0 : id;
    });
    AHEAD_TRY(start_voting(status->is_learner() ? id : 0, status->leader() != 0));
    tend(*status);
  }
  return {};
}

void LocalMember::tend(const etcd::api::StatusResponse& status) {
  // The alarm refuses every put, and outlasts both its cause and a restart.
  const auto is_about_quota = [](const std::string& error) {
    return error.find("NOSPACE") != error.npos;
  };
  if (std::ranges::any_of(status.errors(), is_about_quota) && Clock::now() >= next_disarming_) {
    next_disarming_ = Clock::now() + 1s;
    if (context_.own_member().disarm_quota_alarms(kCallTimeout))
      log_warning("etcd had reached its quota, and may now try again");
  }
  const PeerView view = context_.peers.view();
  const Report* sequencer = view.find(view.self.sequencer);
  if (!sequencer || sequencer == &view.self || !sequencer->votes) return;
  // etcd commits nothing while it tries to hand over to a member whose disk hangs, and a slow one
  // would only lose the leadership again.
  const bool disk_works =
      std::exchange(sequencer_probes_, sequencer->disk_probes) != sequencer->disk_probes;
  good_looks_ = disk_works ? std::min(good_looks_ + 1, kGoodLooksToHandOver) : 0;
  if (status.leader() != view.self.member) good_looks_ = 0;
  // This sequencer's member has lost it once already, and each loss stalls commits for an election.
  if (view.self.epoch == handed_over_in_ && Clock::now() < handed_over_at_ + kHandOverAgainAfter)
    good_looks_ = 0;
  if (good_looks_ == kGoodLooksToHandOver) {
    handed_over_in_ = view.self.epoch;
    handed_over_at_ = Clock::now();
    good_looks_ = 0;
    log_info("handing etcd's leadership to server ", sequencer->id, ", the sequencer");
    std::ignore = context_.own_member().move_leader(sequencer->member, kCallTimeout);
  }
  // etcd's file never shrinks by itself. This stops the member for a moment, so each takes its
  // turn. With an older release the file keeps its size, and its free pages are used again.
  if (!release_.defragments_safely()) return;
  const auto turn = wall_time() / 5s;
  if (status.db_size() > kDefragmentAbove && status.db_size_in_use() < status.db_size() / 8 &&
      turn % view.membership().next_id == view.self.id && others_work(view) &&
      DiskRoom::at(places_.member).for_compaction() > uint64_t(status.db_size_in_use())) {
    log_info("defragmenting its etcd member");
    std::ignore = context_.own_member().defragment(30s);
    std::ignore = sync_path(places_.member + "/member/snap");  // most releases only rename the copy
  }
}

Status LocalMember::start_voting(uint64_t learner, bool etcd_works) {
  const PeerView view = context_.peers.view();
  if (founding_) {
    const Status made = context_.etcd_log.found(context_.config.membership(), proposed_);
    const auto control = made ? context_.etcd_log.control(kCallTimeout) : made.error();
    if (!control) {
      say(control.error().message);
      return {};
    }
    // Emptying the disks leaves the log in an etcd that is not ours.
    const auto is_in_it = [&](const Report& one) {
      return !one.has_no_past && one.founding_id == control->founding.id;
    };
    if (!context_.config.runs_member() && control->founding.id != proposed_.id &&
        !is_in_it(view.self) && std::ranges::none_of(view.heard, is_in_it)) {
      if (Clock::now() > starting_since_ + kCallTimeout * 3)
        say("etcd has a log that none of these servers has founded: give them a new "
            "cluster.etcd_prefix");
      return {};
    }
    context_.peers.join(control->founding.id);  // another founder may have been first
    AHEAD_TRY(incarnation_.trust());
    end_founding();
    return remove_tree(in_data(kFoundFile));
  }

  const bool is_voter = !learner && view.membership().votes(view.self.id);
  context_.peers.publish([&](Report& self) { self.votes = is_voter && etcd_works; });
  say(!is_voter ? "it is catching up" : etcd_works ? "" : "etcd has no leader");
  if (is_voter) return {};
  if (!goal_) {
    const auto control = context_.etcd_log.control(kCallTimeout);
    // Whoever removes this server after this look will find its learner, and remove that too.
    if (!control || !control->membership.find(view.self.id)) return {};
    goal_ = control->head.position;
    context_.peers.publish([&](Report& self) { self.head = std::max(self.head, *goal_); });
  }
  if (!view.self.holds(*goal_)) return {};
  // A leadership check relies on some earlier voter knowing of each later one.
  if (!view.majority([&](const Report& voter) { return voter.membership.find(view.self.id); }))
    return {};
  // Whatever fails here is tried again at the next turn.
  const auto promote = [&](auto& member) { return member.promote(learner, kCallTimeout); };
  if (learner) std::ignore = context_.etcd.any(promote);
  if (!learner && set_votes(context_, true)) log_info("it has caught up, and votes");
  return {};
}

void LocalMember::end_founding() {
  founding_ = false;
  context_.peers.publish([](Report& self) { self.founding = false; });
}

void LocalMember::say(const std::string& trouble) {
  if (std::exchange(said_, trouble) == trouble) return;
  log_info(trouble.empty() ? "it is in the cluster" : trouble);
  context_.peers.publish([&](Report& self) { self.trouble = trouble; });
}

}  // namespace ahead::server::cluster
