// What the link does as time passes: searching for the sequencer, saying why, and giving up.
#include <algorithm>

#include "base/log.h"
#include "base/units.h"
#include "client/link/link.h"

namespace ahead::client {
namespace {

using namespace std::chrono_literals;

constexpr auto kBusyTick = 25ms;
constexpr auto kIdlePing = 2s;       // at most
constexpr auto kLateAfter = 100ms;   // beyond a round trip
constexpr auto kTroubleAfter = 2s;   // beyond two
constexpr auto kRedialAfter = 3s;    // of silence: TCP's own retries back off for much longer
constexpr auto kAbandonAfter = 45s;  // of silence: opening a connection takes three round trips
// Beyond three. A configured address of that server would have connected, or answered, sooner.
constexpr auto kFollowHintAfter = 200ms, kFollowHintFromQueueAfter = 3000ms;
constexpr auto kRestAfter = 3s;      // longer than between two checks of a watched file
constexpr auto kShortPatience = 5s;  // once an outage has outlasted the full one
// Once TCP has connected, a handshake only waits for its turn, and a second would wait behind it.
constexpr auto kRedialFromQueueAfter = 20s;
// A failover is over sooner, and should not send a firm's clients to the servers of every group.
constexpr auto kAskEverybodyAfter = 1s, kAskEverybodyFromQueueAfter = 5s;

}  // namespace

void Link::note_use() {
  is_unused_ = false;
  last_used_ = Clock::now();
  if (!std::exchange(is_resting_, false)) return;
  last_contact_ = last_used_;
  for (Server& server : servers_) server = {.address = server.address};
  tick_in(0s);
}

// To the rest of the client this is a connection that was lost, and comes back when it is needed.
void Link::consider_resting(bool is_asked) {
  const Clock::duration idle = Clock::now() - last_used_;
  if (session_.waiting() || idle < kRestAfter ||
      !options_.may_rest(options_.volume, is_asked, idle))
    return;
  is_resting_ = true;
  for (Line& line : lines_) {
    if (!line.closed) close(line);
  }
  replica_.end();
  set_trouble("");
}

void Link::expect_answer() {
  note_use();
  if (session_.waiting()) return;
  awaited_since_ = Clock::now();
  tick_in(stopped_ ? 0ms : kBusyTick);
}

void Link::keep_locks_within(Clock::duration lease) {
  idle_ping_ = std::clamp<Clock::duration>(lease / 4, 2 * kBusyTick, kIdlePing);
  tick_in(idle_ping_);
}

void Link::tick_in(Clock::duration delay) {
  const Clock::time_point due = Clock::now() + delay;
  if (ticking_ && timer_.expiry() <= due) return;
  ticking_ = true;
  timer_.expires_at(due);
  timer_.async_wait([this](std::error_code cancelled) {
    if (cancelled) return;
    ticking_ = false;
    tick();
  });
}

void Link::tick() {
  if (may_knock_at_ && Clock::now() >= *may_knock_at_ && session_.waiting()) knock_again();
  if (stopped_) {
    session_.give_up(failure_);
    if (session_.waiting()) tick_in(0s);
    return;
  }
  if (has_left_) return set_trouble("the standby has been promoted, and this client starts afresh");
  if (is_resting_) return;
  const Clock::time_point now = Clock::now();
  const Clock::duration waited = session_.waiting() ? now - awaited_since_ : 0s;
  const Clock::duration silent =
      !current_ ? now - last_contact_ : now - current_->silent_since.value_or(now);
  const Clock::duration lost_for = std::max(waited, silent);
  if (!current_ || lost_for > round_trip() + kLateAfter) {
    if (may_search()) search(now, lost_for);
  } else {
    restore_spare_lines(now);
  }
  if (current_ && now - current_->last_ping >= idle_ping_ - kBusyTick) ping(*current_);

  if (lost_for < kTroubleAfter + 2 * round_trip()) {
    if (current_) set_trouble("");
  } else {
    report(now);
  }
  const bool outlasted = now - last_contact_ > options_.patience + kShortPatience;
  const bool shut_out = !current_ && is_shut_out();
  if (waited > options_.patience || ((outlasted || shut_out) && waited > kShortPatience)) {
    report(now);                     // even if patience is shorter than the wait for a report
    if (current_) close(*current_);  // the next Hello then keeps its late batches from applying
    give_up({EIO, "gave up after " + format_duration(now - last_contact_) + ": " + trouble_});
  }
  if (session_.waiting() || (!current_ && lost_for < 10s)) return tick_in(kBusyTick);
  tick_in(current_ ? idle_ping_ : 1s);
}

// A user can name thousands of volumes that do not exist, and a search for one never ends. On a
// shared host each would take descriptors that all its users need.
bool Link::may_search() {
  constexpr size_t kMostFirstSearches = 256;
  if (epoch_ != 0 || is_in_first_search_) return true;
  if (*options_.first_searches == kMostFirstSearches) return false;
  ++*options_.first_searches;
  return is_in_first_search_ = true;
}

void Link::end_first_search() {
  if (std::exchange(is_in_first_search_, false)) --*options_.first_searches;
}

void Link::search(Clock::time_point now, Clock::duration lost_for) {
  const auto is_hinted = [&](const Server& server) { return server.address == hint_; };
  const bool may_be_reaching_it = std::ranges::any_of(lines_, [this](const Line& line) {
    return !line.closed && line.server != last_sequencer_ &&
           (line.is_queued() || (line.open && line.silent_since));
  });
  const auto follow_after =
      may_be_reaching_it || epoch_ == 0 ? kFollowHintFromQueueAfter : kFollowHintAfter;
  if (!hint_.empty() && now - hinted_since_ > follow_after + 3 * round_trip() &&
      servers_.size() < kMaxKnownServers && std::ranges::none_of(servers_, is_hinted)) {
    servers_.push_back({hint_});
  }
  // Only the others can tell of a new sequencer. But one that still answers pings is merely busy,
  // and a firm's clients who all searched would keep every server busy for good.
  const bool busy =
      current_ && now - current_->silent_since.value_or(now) < round_trip() + kLateAfter;
  if (!busy && lost_for > 3 * round_trip() + kAskEverybodyAfter) add_members();
  may_have_moved_ |= !busy && is_time_to_ask_everybody(now, lost_for);
  const auto is_elsewhere = [](const Server& server) { return server.holds_volume == false; };
  const size_t group = servers_.size() - std::ranges::count_if(servers_, is_elsewhere);
  const auto quickest = kBusyTick * std::max<int>(group / 2, 1);
  const auto interval =
      busy ? 1s
           : std::max<Clock::duration>(std::min<Clock::duration>(lost_for / 20, 500ms), quickest);
  // A sequencer that is behind with a firm's batches would otherwise get as many pings on top.
  const bool will_be_told = current_ && std::ranges::any_of(lines_, &Line::will_tell) &&
                            std::ranges::all_of(lines_, [&](const Line& line) {
                              return !line.open || line.will_tell || &line == current_;
                            });
  for (Line& line : lines_) {
    if (line.closed) continue;
    if (now - line.silent_since.value_or(now) > kAbandonAfter && &line != current_) close(line);
    const auto every = line.will_tell || will_be_told ? 1s : &line == current_ ? 250ms : interval;
    if (line.open && now - line.last_ping >= every) ping(line);
  }
  // The successor has been found. A crowd's handshakes with the server that has failed can wait.
  const auto is_greeting = [this](const Line& line) {
    return line.said_hello && !line.closed && &line != current_;
  };
  if (epoch_ != 0 && (busy || std::ranges::any_of(lines_, is_greeting)) &&
      lost_for < round_trip() + kAskEverybodyAfter)
    return;
  for (Server& server : servers_) {
    if (is_elsewhere(server) && !may_have_moved_) continue;
    const bool has_hope = std::ranges::any_of(lines_, [&](const Line& line) {
      return line.server == &server && is_worth_waiting_for(line, now);
    });
    if (!has_hope && now >= server.next_dial) dial_server(server);
  }
}

// Otherwise the next failover would begin with a whole crowd's handshakes.
void Link::restore_spare_lines(Clock::time_point now) {
  constexpr int kMostFailures = 100;  // it has probably been removed
  constexpr Clock::duration kPause = 5s;
  const Clock::duration pause = kPause + kPause * (static_cast<uint64_t>(session_id_) % 64) / 64;
  for (Server& server : servers_) {
    if (server.holds_volume == true && !server.refuses_us && server.failures < kMostFailures &&
        now >= server.next_dial + pause && std::ranges::count(lines_, &server, &Line::server) == 0)
      dial_server(server);
  }
}

bool Link::is_sequencer_late() const {
  if (!current_) return true;
  const Clock::time_point now = Clock::now();
  const Clock::time_point since =
      std::min(session_.waiting() ? awaited_since_ : now, current_->silent_since.value_or(now));
  return now - since > round_trip() + kLateAfter;
}

void Link::add_members() {
  for (const std::string& address : options_.members) {
    if (servers_.size() < kMaxKnownServers &&
        std::ranges::count(servers_, address, &Server::address) == 0)
      servers_.push_back({address});
  }
}

// A crowd that is on its way to other groups must not keep the first group's descriptors meanwhile.
bool Link::is_time_to_ask_everybody(Clock::time_point now, Clock::duration lost_for) const {
  if (epoch_ != 0) return lost_for > round_trip() + kAskEverybodyAfter;
  if (sent_on_at_ == Clock::time_point()) return false;
  const auto may_hold_it = [](const Server& server) { return server.holds_volume != false; };
  const auto is_promising = [&](const Line& line) {
    return may_hold_it(*line.server) && (line.is_queued() || line.said_hello) &&
           is_worth_waiting_for(line, now);
  };
  if (std::ranges::none_of(servers_, may_hold_it)) return true;
  return now - sent_on_at_ > (std::ranges::any_of(lines_, is_promising)
                                  ? kAskEverybodyFromQueueAfter
                                  : kAskEverybodyAfter);
}

bool Link::is_worth_waiting_for(const Line& line, Clock::time_point now) const {
  return now - line.silent_since.value_or(now) <
         (line.is_queued() ? kRedialFromQueueAfter : kRedialAfter) + 3 * round_trip();
}

void Link::report(Clock::time_point now) {
  std::string trouble = "no answer from the servers";
  if (options_.volume != VolumeId::root)
    trouble += concat(" of volume ", uint32_t(options_.volume));
  const bool knows_group =
      std::ranges::any_of(servers_, [](const Server& one) { return one.holds_volume != false; });
  const char* separator = " (";
  for (const Server& server : servers_) {
    if (knows_group && server.holds_volume == false) continue;
    const bool answers = std::ranges::any_of(lines_, [&](const Line& line) {
      return line.server == &server && line.open &&
             now - line.connection->last_heard() < kTroubleAfter;
    });
    const bool leads = current_ && current_->server == &server;
    const std::string state = !answers ? (server.problem.empty() ? "no answer" : server.problem)
                              : leads  ? "busy"
                                       : "not the sequencer";
    trouble += separator + server.address + ": ";
    trouble += server.reason.empty() ? state
               : answers             ? server.reason
                                     : state + ", after it said: " + server.reason;
    separator = "; ";
  }
  set_trouble(trouble + ")");
}

void Link::set_trouble(std::string trouble) {
  // A volume that is down is no trouble to a Router while nothing waits for it.
  const bool holds_up_work = !trouble.empty() && session_.waiting();
  const bool is_news = std::exchange(trouble_held_up_work_, holds_up_work) != holds_up_work;
  if (trouble == trouble_ && !is_news) return;
  if (trouble_.empty() && !stopped_) log_warning(trouble);
  if (trouble.empty()) log_info("the servers answer again");
  trouble_ = std::move(trouble);
  if (options_.on_trouble) options_.on_trouble();
}

void Link::give_up(Error why) {
  const bool is_news = std::exchange(gave_up_at_, Clock::now()) < last_contact_ || stopped_;
  if (session_.waiting() && is_news) log_error(why.message);
  failure_ = std::move(why);
  session_.give_up(failure_, is_out_of_reach() ? options_.is_patient : nullptr);
  awaited_since_ = Clock::now();
  if (session_.waiting()) tick_in(0s);
}

}  // namespace ahead::client
