#include "server/cluster/cluster_log.h"

#include <future>

#include "base/log.h"
#include "base/threads.h"
#include "server/cluster/admission.h"
#include "server/cluster/leadership_check.h"

namespace ahead::server::cluster {

namespace {

using namespace std::chrono_literals;

// Readers share a round, each of which costs the sequencer a message and etcd a read.
constexpr auto kLeastRound = 8ms;
// A server that is further behind than this many entries has its clients read elsewhere.
constexpr Position kMostLag = 2000;
constexpr int kMostDoublings = 4;  // of the time that a read of the log may take

}  // namespace

void ClusterLog::start(Position applied, LogListener& listener) {
  listener_ = &listener;
  applied_ = applied;
  readers_.turn_away(true);
  context_.peers.publish([&](Report& self) {
    self.store_open = true;
    self.opened_at = origin_.has_root ? std::optional(origin_.point) : std::nullopt;
    self.store_foundings = origin_.foundings;
    self.recovery = origin_.recovery;
    self.applied = applied;
    self.released = 0;
  });
  asker_ = std::jthread([this](std::stop_token stop) {
    pthread_setname_np(pthread_self(), "asker");
    ask_for_readers(stop);
  });
  thread_ = std::jthread([this](std::stop_token stop) {
    pthread_setname_np(pthread_self(), "log");
    if (const Status ran = run(stop); !ran) listener_->failed(ran.error());
  });
}

void ClusterLog::stop() {
  thread_.request_stop();
  asker_ = {};
  if (thread_.joinable()) thread_.join();
  context_.peers.publish([](Report& self) { self.store_open = self.leading = false; });
}

void ClusterLog::append(Epoch epoch, std::string entry) {
  std::lock_guard lock(mutex_);
  if (leader_ && leader_->epoch() == epoch) leader_->append(std::move(entry));
}

void ClusterLog::confirm(Epoch epoch, std::function<void()> done) {
  std::lock_guard lock(mutex_);
  if (leader_ && leader_->epoch() == epoch) leader_->confirm(std::move(done));
}

std::optional<Clock::time_point> ClusterLog::take_end_of_earlier_terms(Epoch epoch) {
  const std::lock_guard lock(mutex_);
  if (!leader_ || leader_->epoch() != epoch) return std::nullopt;
  return std::exchange(end_of_earlier_terms_, std::nullopt);
}

void ClusterLog::step_aside(Epoch epoch) {
  context_.peers.publish([&](Report& self) { self.leading &= self.epoch != epoch; });
}

void ClusterLog::catch_up(std::function<void(bool)> done) {
  std::unique_lock lock(mutex_);
  if (!leader_) {
    lock.unlock();
    return readers_.enlist(std::move(done));
  }
  // A follower may have applied, and shown, what has committed and is yet to be applied here.
  leader_->confirm([this, done = std::move(done)]() mutable {
    readers_.await(context_.peers.head(), std::move(done));
  });
}

Result<Position> ClusterLog::confirmed_head() {
  const auto confirmed = std::make_shared<std::promise<void>>();
  const std::future<void> outcome = confirmed->get_future();
  {
    std::lock_guard lock(mutex_);
    if (!leader_) return Error{EAGAIN, "it is not the sequencer"};
    leader_->confirm([confirmed] { confirmed->set_value(); });
  }
  if (outcome.wait_for(context_.config.failure_timeout) != std::future_status::ready) {
    return Error{ETIMEDOUT, "it cannot confirm that it is the sequencer"};
  }
  return context_.peers.head();
}

// A new volume must not stay at the oldest version until a server that is down or slow has opened
// it. No server that is older than the group's version can start.
FormatVersion ClusterLog::common_version() const {
  const PeerView group = context_.group.view();
  return std::max(group.common_version(), group.self.cluster_version);
}

bool ClusterLog::has_room() const {
  const PeerView view = context_.peers.view();
  return view.majority_has_room() || !view.hears_majority();
}

bool ClusterLog::has_spent_reserve() const {
  return !context_.peers.view().majority(
      [](const Report& voter) { return !voter.has_spent_reserve; });
}

void ClusterLog::release(Position position) {
  context_.peers.publish([&](Report& self) { self.released = position; });
}

void ClusterLog::keep_after(Position after, uint64_t budget) {
  context_.peers.publish([&](Report& self) {
    self.kept_after = after == UINT64_MAX ? std::nullopt : std::optional(after);
    self.kept_budget = budget;
  });
}

Result<std::vector<std::string>> ClusterLog::read(Position after, size_t bytes) {
  const auto is_ours = [this] {
    return is_accepted_ && accepted_in_ == context_.peers.view().self.founding_id;
  };
  const Error not_ours{EAGAIN, "its store is not known to be of the group's log"};
  if (!is_ours()) return not_ours;
  std::vector<std::string> some;
  if (after >= context_.peers.head()) return some;
  const auto records = context_.etcd_log.read(after, 10 * context_.config.failure_timeout);
  if (!records)
    return Error{records.error().code == ESTALE ? ESTALE : EAGAIN, records.error().message};
  size_t taken = 0;
  for (auto record = records->begin(); record != records->end() && taken <= bytes; ++record) {
    auto entries = unpack(*record);
    if (!entries && !some.empty()) break;
    if (!entries) {
      // A server that is down may be the last to hold the blob.
      const PeerView view = context_.peers.view();
      const bool is_lost = entries.error().code == ENOENT && view.silent_servers().empty();
      return Error{is_lost ? ESTALE : EAGAIN, entries.error().message};
    }
    for (Position at = record->first; std::string & entry : *entries) {
      if (at++ > after && taken <= bytes) taken += some.emplace_back(std::move(entry)).size();
    }
  }
  if (!is_ours()) return not_ours;
  return some;
}

Status ClusterLog::run(std::stop_token stop) {
  do {
    guide();
    const auto accepted = accept_store();
    AHEAD_TRY(accepted);
    if (!*accepted) continue;
    const auto level = apply_up_to(context_.peers.head(), stop);
    AHEAD_TRY(level);
    if (!*level) continue;
    if (const auto won = try_claim()) AHEAD_TRY(lead(*won, stop));
  } while (readers_.rest(stop, vacant_since_ ? 10ms : context_.config.failure_timeout / 12));
  return {};
}

Result<bool> ClusterLog::accept_store() {
  static const Error other_history{EXDEV, "its store is from before the cluster was founded again"};
  if (accepted_in_ == context_.peers.view().self.founding_id) return true;
  if (accepted_in_) return other_history;
  const auto control =
      context_.etcd_log.control(context_.config.failure_timeout * (1 << read_timeouts_));
  const bool timed_out = !control && control.error().code == ETIMEDOUT;
  read_timeouts_ = timed_out ? std::min(read_timeouts_ + 1, kMostDoublings) : 0;
  if (!control) return false;
  const auto& [id, start] = control->founding;
  if (context_.may_have_foreign_log()) return false;
  if (!context_.config.guest && context_.peers.view().self.has_no_past) context_.peers.join(id);
  if (const Report self = context_.peers.view().self; self.has_no_past || self.founding_id != id)
    return false;
  // This server was told to found the group again, but the others have gone on with the old log.
  if (const auto& recovery = origin_.recovery;
      recovery && recovery->has_unconfirmed && recovery->founding == id) {
    return Error{EXDEV, "its store has entries that the group may not have committed"};
  }
  // One that is merely behind the start is replaced like any that the log no longer reaches.
  if (id != FoundingId::none && origin_.founding != id && origin_.point != start &&
      origin_.point.position >= start.position) {
    return other_history;
  }
  accepted_in_ = id;
  is_accepted_ = true;
  readers_.reached(applied_);
  context_.peers.learn_head(control->head.position);
  release(applied_);
  return true;
}

// Readers wait out a failover. Turned away, a whole crowd would dial again, and the handshakes
// would come just when the servers have least time for them.
void ClusterLog::ask_for_readers(std::stop_token stop) {
  Clock::time_point waits_until = Clock::time_point::max();
  while (!stop.stop_requested()) {
    const auto readers = readers_.take_enlisted(stop);
    if (readers.empty()) continue;
    const Clock::time_point began = Clock::now();
    const auto head = ask_for_head();
    waits_until = head ? Clock::time_point::max()
                       : std::min(waits_until, began + 4 * context_.config.failure_timeout);
    for (const auto& done : readers) {
      if (head) {
        readers_.await(*head, done);
      } else if (Clock::now() < waits_until) {
        readers_.enlist(done);
      } else {
        done(false);
      }
    }
    std::this_thread::sleep_until(began + kLeastRound);
  }
}

Result<Position> ClusterLog::ask_for_head() {
  const ServerId sequencer = context_.peers.view().self.sequencer;
  if (sequencer == context_.config.id) return confirmed_head();
  const auto head = context_.peers.ask(sequencer, AskHead{}, context_.config.failure_timeout);
  if (head) context_.peers.learn_head(*head);
  return head;
}

Result<bool> ClusterLog::apply_up_to(Position goal, std::stop_token stop) {
  const auto wait_for = [this](const Error& why) -> Result<bool> {
    if (why.code == ESTALE || why.code == EPROTO) return why;
    obstacle_ = why.message;
    return false;
  };
  while (applied_ < goal) {
    readers_.turn_away(goal - applied_ > kMostLag);
    const auto records = next_records();
    if (!records) return wait_for(records.error());
    // Small records go to the store together, since each of its writes has a price of its own.
    Leader::Committed gathered;
    size_t bytes = 0;
    const auto deliver_gathered = [&] {
      if (!gathered.entries.empty()) deliver(std::exchange(gathered, {}));
      bytes = 0;
    };
    for (const LogRecord& record : *records) {
      if (stop.stop_requested()) return false;
      // Seen first: a peer that had applied the record, and then lacks it, will never have it.
      const bool in_a_store =
          !record.blobs.empty() &&
          std::ranges::any_of(context_.peers.view().heard, [&](const Report& peer) {
            return peer.store_open && peer.released >= record.end.position;
          });
      auto entries = unpack(record);
      if (!entries) {
        deliver_gathered();
        const Error& why = entries.error();
        if (why.code == ENOENT && in_a_store) return Error{ESTALE, why.message};
        return why.code == ENOENT || why.code == EAGAIN ? wait_for(why) : why;
      }
      std::ranges::move(context_.blobs.log().note_committed(record.blobs, record.first, *entries),
                        std::back_inserter(gathered.stretches));
      for (Position at = record.first; std::string & entry : *entries) {
        if (at++ > applied_) bytes += gathered.entries.emplace_back(std::move(entry)).size();
      }
      if (bytes >= kEntryTargetBytes) deliver_gathered();
    }
    deliver_gathered();
  }
  obstacle_.clear();
  readers_.turn_away(false);
  return true;
}

Result<std::vector<LogRecord>> ClusterLog::next_records() {
  // The sequencer, or the member that is asked, may have just gone silent, and this thread is the
  // one that has to succeed it. So the first tries are short.
  const Report self = context_.peers.view().self;
  if (const auto link = context_.peers.link(self.sequencer)) {
    auto records = link->ask(GetRecords{*accepted_in_, self.epoch, applied_})
                       .wait(context_.config.failure_timeout / 6);
    if (records && !records->empty() && are_in_sequence(*records, applied_, records->back().end))
      return records;
  }
  const auto timeout = context_.config.failure_timeout / 2 * (1 << read_timeouts_);
  auto records = context_.etcd_log.read(applied_, timeout);
  const bool timed_out = !records && records.error().code == ETIMEDOUT;
  read_timeouts_ = timed_out ? std::min(read_timeouts_ + 1, kMostDoublings) : 0;
  return records;
}

Result<std::vector<std::string>> ClusterLog::unpack(const LogRecord& record) {
  return entries_of(record, std::bind_front(&BlobStore::obtain, &context_.blobs));
}

void ClusterLog::deliver(Leader::Committed committed) {
  const Position first = applied_ + 1;
  applied_ += committed.entries.size();
  context_.peers.learn_head(applied_);  // before a client can be shown them: see catch_up()
  listener_->committed_in_packs(first, std::move(committed.entries), committed.stretches);
  readers_.reached(applied_);
  context_.peers.publish([this](Report& self) { self.applied = applied_; });
}

// Nothing here is needed for safety, which rests on the claim's transaction alone. It only keeps
// a working sequencer from being deposed.
bool ClusterLog::should_claim(const PeerView& view) {
  const auto now = Clock::now();
  const auto patience = context_.config.failure_timeout;
  const bool vacant =
      view.self.sequencer == 0 && view.membership().votes(view.self.id) &&
      view.majority([](const Report& voter) { return voter.admitted && voter.sequencer == 0; });
  if (!vacant || std::exchange(watched_epoch_, view.self.epoch) != view.self.epoch) {
    vacant_since_.reset();
  }
  if (!vacant) return false;
  if (!vacant_since_) vacant_since_ = now;
  if (now < no_claim_before_ || (view.self.full && view.majority_has_room())) return false;
  // Its disk may be why it resigned.
  if (context_.blobs.own_backlog_bytes() > 0 || view.self.disk_probes == probes_at_hang_)
    return false;
  if (const auto& guest = context_.config.guest) {
    return now - *vacant_since_ >= patience / 3 * view.places_after(guest->seat);
  }
  if (!context_.config.runs_member()) return true;

  if (view.self.member == 0) return false;
  if (now - *vacant_since_ > 3 * patience) return true;
  const auto status = context_.own_member().status(patience);
  if (!status) return false;
  if (status->leader() == view.self.member) return true;
  // Commits are quickest beside etcd's leader, so its server has the first chance. But that one may
  // be far behind, or may just have resigned.
  const bool etcd_works = std::ranges::count(view.heard, status->leader(), &Report::member) > 0;
  if (!etcd_works || status->leader() == 0)
    etcd_works_since_.reset();
  else if (!etcd_works_since_)
    etcd_works_since_ = now;
  return etcd_works_since_ && now - std::max(*etcd_works_since_, *vacant_since_) > patience / 3;
}

std::optional<Control> ClusterLog::try_claim() {
  const PeerView view = context_.peers.view();
  if (!should_claim(view)) return std::nullopt;
  const auto patience = context_.config.failure_timeout;
  const auto waited = duration_cast<etcd::Timeout>(Clock::now() - *vacant_since_);
  const auto claim = context_.etcd_log.claim(view.self.epoch, view.self.id,
                                             std::clamp(waited / 2, patience, 10 * patience));
  if (!claim) {
    obstacle_ = claim.error().message;
    return std::nullopt;
  }
  const Control& control = claim->control;
  context_.peers.learn(control.membership);
  context_.peers.publish([&](Report& self) {
    if (control.epoch >= self.epoch) {
      self.epoch = control.epoch;
      self.leading = claim->won;
    }
    self.head = std::max(self.head, control.head.position);
  });
  if (claim->won) {
    const Clock::time_point end =
        end_of_earlier_terms(context_.peers, view.self.epoch, control.membership);
    const std::lock_guard lock(mutex_);
    end_of_earlier_terms_ = end;
    return control;
  }
  // The holder may have won just now, and not yet have been heard.
  if (control.holder != 0 && control.holder != view.self.id) {
    no_claim_before_ = Clock::now() + patience;
  }
  return std::nullopt;
}

Status ClusterLog::lead(const Control& control, std::stop_token stop) {
  vacant_since_.reset();
  const bool was_in_vain = Clock::now() < handover_fails_before_;
  handovers_in_vain_ = was_in_vain ? handovers_in_vain_ + 1 : 0;
  context_.recent.begin(*accepted_in_, control.epoch);
  const OnThreadShortage on_shortage([&] { step_aside(control.epoch); });
  Leader leader(context_, control.epoch, control.head, handovers_in_vain_,
                {.on_saved = [this](Position end) { listener_->saved(end); },
                 .on_hung =
                     [this](const char* why) {
                       probes_at_hang_ = context_.peers.view().self.disk_probes;
                       listener_->resigned(why);
                     },
                 .has_stuck_read = has_stuck_read_});
  const auto level = apply_up_to(control.head.position, stop);
  AHEAD_TRY(level);
  if (!*level) return {};
  if (applied_ > control.head.position) {
    if (context_.peers.view().self.epoch != control.epoch) return {};
    const auto current = context_.etcd_log.control(10 * context_.config.failure_timeout);
    if (!current || current->epoch != control.epoch) return {};
    return Error{EPROTO, concat("the store has ", applied_, " entries but the log only ",
                                control.head.position, ": they are not of one cluster")};
  }

  log_info("leading, in epoch ", static_cast<uint64_t>(control.epoch));
  const std::stop_callback on_stop(stop, [&] {
    leader.end({ECANCELED, "the server is stopping"});
  });
  set_leader(&leader);
  guidance_.reset();
  listener_->lead(control.epoch, applied_);
  auto entries = leader.next_committed();
  for (; entries; entries = leader.next_committed()) deliver(std::move(*entries));
  set_leader(nullptr);
  if (leader.has_handed_over()) handover_fails_before_ = Clock::now() + std::chrono::seconds(30);

  log_warning("no longer leading: ", entries.error().message);
  guide();
  return entries.error().code == ECANCELED ? Status{} : entries.error();
}

void ClusterLog::set_leader(Leader* leader) {
  const std::lock_guard lock(mutex_);
  leader_ = leader;
}

void ClusterLog::guide() {
  const PeerView view = context_.peers.view();
  Guidance guidance;
  for (const Member& member : view.membership().members) {
    const Report* server = view.find(member.id);
    if (!server) continue;
    guidance.servers.push_back(server->client_address);
    if (member.id == view.self.sequencer && server != &view.self) {
      guidance.sequencer = server->client_address;
    }
  }
  // Said even if some server still calls itself the sequencer, since that one can save nothing.
  guidance.trouble = why_no_majority(view);
  if (guidance.trouble.empty() && guidance.sequencer.empty()) {
    guidance.trouble = !view.self.trouble.empty() ? view.self.trouble
                       : !obstacle_.empty()       ? obstacle_
                                                  : "the servers are choosing a sequencer";
  }
  if (std::exchange(guidance_, guidance) != guidance) listener_->follow(guidance);
}

}  // namespace ahead::server::cluster
