// Keeps a Session connected to one volume's sequencer.
//
// A quiet connection may be a dead server, or a round trip that has just grown to ten seconds, so
// silence alone never ends one. The link keeps a connection to every server, and moves to whichever
// says that it is a later sequencer. One that would not say so unasked is polled while answers are
// late.
//
// It needs no table of where its volume is. It begins by asking every server, and forgets about
// those that say that the volume is elsewhere, until there is a sign that the volume has moved.
#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <list>

#include "base/clock.h"
#include "base/setback.h"
#include "client/link/last_reading.h"
#include "client/link/packer.h"
#include "client/link/replica.h"
#include "client/link/session.h"
#include "client/link/timing.h"
#include "wire/net/connection.h"

namespace ahead::client {

// Lives on one io_context's thread, and is destroyed only once that has stopped.
class Link {
 public:
  struct Options {
    std::shared_ptr<Tls> tls;
    std::vector<std::string> servers;
    Clock::duration patience = std::chrono::minutes(5);
    // Before the session sends anything on the new connection. An error stops the link.
    std::function<Status(const Welcome&)> on_welcome;
    std::function<void(Changes)> on_changes;
    std::function<void(VolumeId, const LeaseNews&)>
        on_leases;                     // needed by those who send KeepLeases
    std::function<void()> on_trouble;  // trouble() has changed, or whether it holds up work
    std::function<void()> on_timing;   // timing() has taken a sample
    std::function<void(VolumeId, bool is_full)> on_fullness = [](VolumeId, bool) {};
    bool discover_servers = true;  // go to a sequencer that is not among `servers`
    // The group's servers, as a sequencer last named them. They are dialled only when no sequencer
    // is to be had, since `servers` may have the same machines under other names.
    std::vector<std::string> members;
    std::function<void(VolumeId, const std::vector<std::string>&)> on_members;  // have changed
    HandlesFor handles_for;
    Session::DoubtsAbout doubts_about;
    std::function<Session::Deadlines(VolumeId)> deadlines_in;
    // Whether a stream waits beyond `patience`, for as long as it takes.
    std::function<bool(StreamId)> is_patient = [](StreamId) { return false; };
    // The root volume's, which keeps the share's time. Null if that is not among the links.
    const Timing* share_timing = nullptr;
    Packer* packer = nullptr;  // without one, the link's thread makes large messages too
    bool spreads = true;       // leave a crowded sequencer's fetches and changes to another server
    bool wants_office_keys = false;
    bool is_first = true;  // of its client's links
    VolumeId volume{};
    SessionId session{};  // 0 for a new one
    // What an earlier run had seen of each volume. If the volume has gone back in time since then,
    // its first Welcome says so.
    std::map<VolumeId, LogPoints> seen_earlier;
    // The volume has gone back in time since this link first heard from it, and the link stops.
    std::function<void(const Error&)> on_gone_back;
    // The latest that the client knows of, and what to do about a later one: see Router.
    const Promotion* promotion = nullptr;
    std::function<void(const Promotion&)> on_promotion;
    // A promoted site lacks what this client has seen. Work waits from then on, until stop().
    // Without this, it fails.
    std::function<void(const Promotion&)> on_lost_with_site;
    // Needed by those who send AskWarnings.
    std::function<void(VolumeId, Warning)> on_warning;
    std::function<void(VolumeId, WarningEnd)> on_warning_end;
    // Whether it may hang up until there is work, so that the volume can fall asleep. The flag says
    // that the sequencer has asked for that. The link has had no work for `idle`.
    using MayRest = std::function<bool(VolumeId, bool is_asked, Clock::duration idle)>;
    std::shared_ptr<size_t> first_searches = std::make_shared<size_t>();  // of all a Router's links
    MayRest may_rest = [](VolumeId, bool, Clock::duration) { return false; };
    Dialer dialer = dial;
  };

  Link(asio::io_context& io, Options options);

  std::shared_ptr<const Batch> submit(Batch batch, Session::OnJudgement done,
                                      Deduplication deduplication = {});
  void end_stream(StreamId stream) { session_.end_stream(stream); }
  void withdraw(StreamId stream) { session_.withdraw(stream); }
  void ask(Request::Question question, Lane lane, Session::OnReply on_reply);
  // Sends a message that has no answer, if there is a sequencer.
  void tell(const ToServer& message);
  void watch(std::vector<Ino> folders);
  // Keeps these inodes for another grace period, if they have been removed.
  void keep_open(std::vector<Ino> inos);
  void measure_round_trip();
  // Has it connect if it has hung up for want of work, and keep from hanging up for a while.
  void note_use();
  bool is_resting() const { return is_resting_; }
  // Fails all work, now and from now on.
  void stop(Error why);
  // Shows each server the writ of `Options::promotion`, and hangs up. With `for_good` it dials no
  // more.
  void leave_site(bool for_good);

  const Session& session() const { return session_; }
  SessionId session_id() const { return session_id_; }
  const Timing& timing() const { return timing_; }
  const std::string& trouble() const { return trouble_; }  // empty while the servers answer
  const Error& failure() const { return failure_; }        // why work last failed
  bool is_connected() const { return current_; }
  // Work has failed only for lack of patience, and may succeed if it is asked for again.
  bool is_out_of_reach() const { return failure_.code && !stopped_ && !current_ && !is_shut_out(); }
  ClusterId cluster() const { return cluster_; }
  // By what the servers have said. Empty while none has answered.
  std::optional<bool> is_volume_known() const;
  std::string sequencer() const;
  // Those that it was given, and those that it has been sent on to.
  const std::vector<std::string>& servers() const { return options_.servers; }
  const std::vector<std::string>& members() const { return options_.members; }
  uint64_t bytes_sent() const;
  uint64_t bytes_received() const;
  bool was_welcomed() const { return welcomes_ > 0; }
  std::optional<uint64_t> at_standby() const { return at_standby_; }  // as in the last Pong
  const LogPoints& seen() const { return seen_; }
  // By way of another volume.
  void note_seen(LogPoint point) { note_point(seen_, point), is_unused_ = false; }
  // A link that was made only in case it is needed has told its client nothing of the volume.
  void forget_seen_if_unused() {
    if (is_unused_) seen_.clear();
  }
  FormatVersion version() const { return version_; }  // as of the last Welcome or Pong

 private:
  struct Server {
    std::string address;
    Clock::time_point next_dial;
    int failures = 0;
    bool refuses_us = false;
    std::optional<bool> holds_volume;  // as it last said
    std::string problem;               // with the last connection to it
    std::string reason;  // the last that it gave for not serving, which outlives the connection
  };

  struct Line {
    // TCP has connected, and the handshake waits for its turn.
    bool is_queued() const { return !open && connection->bytes_sent() > 0; }

    Server* server = nullptr;
    std::shared_ptr<Connection> connection;
    Clock::time_point dialled, last_ping;
    std::optional<Clock::time_point> silent_since;  // a ping, until something arrives
    bool open = false, said_hello = false, closed = false;
    bool will_tell = false;  // as in its last Pong
    LogPoints claimed;       // in its Hello
  };

  // A request, which is made again for any inodes with which handles could help.
  struct Asking {
    Request::Question question;
    Lane lane{};
    Session::OnReply on_reply;
    PresentedHandles presented;
    uint64_t presented_to = 0;  // which of the sequencer's connections, by `welcomes_`
    std::vector<Ino> missing;   // from the present answer
    std::vector<Ino> unvisited;
    bool found_some = false;
  };

  void route(const std::shared_ptr<Asking>& asking);
  void on_reply(const std::shared_ptr<Asking>& asking, Reply reply);
  Session::Deadlines deadlines();
  void send_bulk(std::function<std::string()> make);
  void ask_sequencer(Request request, Session::OnReply on_reply);
  void dial_server(Server& server);
  void ping(Line& line);
  void close(Line& line);
  void give_line_up(Line& line);
  void show_writ(Line& line);
  void receive(Line& line, const std::string& bytes);
  void on_pong(Line& line, const Pong& pong);
  void on_welcome(Line& line, const Welcome& welcome);
  Status follow_history(const Line& line, const Welcome& welcome);
  void on_refusal(Line& line, const Refusal& refusal);
  void on_close(Line& line, const Error& why);
  bool is_shut_out() const;
  void turn_away(std::string why);
  void knock_again();
  void note_cluster(const Pong& pong);
  void note_hint(const std::string& address);
  void note_elsewhere(Line& line, const Pong& pong, bool is_news);
  std::vector<std::string> addresses_for_reading() const;

  void expect_answer();
  void consider_resting(bool is_asked);
  void keep_locks_within(Clock::duration lease);
  void tick_in(Clock::duration delay);
  void tick();
  bool may_search();
  void end_first_search();
  void search(Clock::time_point now, Clock::duration lost_for);
  void restore_spare_lines(Clock::time_point now);
  bool is_sequencer_late() const;
  void add_members();
  bool is_time_to_ask_everybody(Clock::time_point now, Clock::duration lost_for) const;
  bool is_worth_waiting_for(const Line& line, Clock::time_point now) const;
  void report(Clock::time_point now);
  void set_trouble(std::string trouble);
  void give_up(Error why);
  Clock::duration round_trip() const { return std::chrono::nanoseconds(timing_.round_trip()); }

  asio::io_context& io_;
  Options options_;
  Session session_;
  Timing timing_;
  Setback setback_;  // of the corrected clock
  asio::steady_timer timer_;
  bool ticking_ = false;

  Replica replica_;
  std::list<Server> servers_;
  std::list<Line> lines_;
  LastReading reading_;
  Line* current_ = nullptr;  // the sequencer's
  const Server* last_sequencer_ = nullptr;
  uint64_t epoch_ = 0;
  bool is_in_first_search_ = false;
  FormatVersion version_ = 0;
  ClusterId cluster_{};
  LogPoints seen_;
  // The client has had nothing from this volume but Welcomes.
  bool is_unused_ = !options_.is_first && seen_.empty();
  SessionId session_id_{};
  uint64_t hellos_ = 0;
  uint64_t welcomes_ = 0;

  Clock::time_point awaited_since_;  // the last answer, or when the session began to wait
  Clock::time_point last_contact_;   // with a sequencer
  Clock::duration idle_ping_{};      // how often the sequencer must hear from us
  // From when new work undoes a stop for want of rights.
  std::optional<Clock::time_point> may_knock_at_;
  std::string hint_;  // where others say that the sequencer is
  Clock::time_point hinted_since_;
  Clock::time_point sent_on_at_;  // by a server that does not hold the volume
  bool may_have_moved_ = false;
  std::string trouble_;
  bool trouble_held_up_work_ = false;  // when on_trouble was last called
  Error failure_;
  Clock::time_point gave_up_at_;
  bool stopped_ = false, has_left_ = false, is_resting_ = false;
  Clock::time_point last_used_ = Clock::now();
  std::optional<uint64_t> at_standby_;
  uint64_t closed_sent_ = 0, closed_received_ = 0;
};

}  // namespace ahead::client
