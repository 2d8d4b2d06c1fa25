#pragma once

#include <list>

#include "base/clock.h"
#include "server/frontend/duplicates.h"
#include "server/frontend/reading/answer.h"
#include "server/frontend/services.h"
#include "server/sequencer/thread/admission_control.h"
#include "wire/protocol/client_load.h"
#include "wire/protocol/watching.h"

namespace ahead::server {

// Serves one client's connection, on that connection's thread. It passes batches to the sequencer
// and fetches to the readers, and stops reading while too much is unanswered.
class ConnectionHandler : public std::enable_shared_from_this<ConnectionHandler> {
 public:
  ConnectionHandler(Services& services, std::shared_ptr<Connection> connection);
  ~ConnectionHandler();

  Connection::Handlers handlers(std::function<void()> on_close);

  // Safe on any thread.
  void sequencer_started();
  void sequencer_stopped(const SequencerThread* sequencer);
  const Principal& peer() const { return connection_->peer(); }
  void close() { connection_->close(); }
  ClientLoad describe() const;
  // Another volume's sequencer is none: it keeps its connections for good, and does without them.
  bool is_client() const { return !peer().is_server() || session_ != SessionId{}; }

 private:
  // A message counts as unanswered for as long as its ticket lives.
  using Ticket = std::shared_ptr<void>;

  struct Job {
    Request request;
    Ticket ticket;
    Answer answer;
    bool ready = false;  // the store is new enough, and no reader has it
    std::optional<Clock::time_point> with_readers_since;
  };
  struct Jobs {
    std::list<Job> all;  // oldest first
    size_t running = 0;
  };
  using JobRef = std::list<Job>::iterator;
  struct KeptPing {
    Ping ping;
    Clock::time_point came;
  };

  void on_identity(const Result<Identity>& user);
  void receive(std::string bytes);
  void receive_costly(std::string bytes, Ticket ticket);
  void decode_and_dispatch(const std::string& bytes, Ticket ticket);
  void dispatch(ToServer message, Ticket ticket);
  void greet(const Hello& hello, Ticket ticket);
  void note_use(const ToServer& message);
  bool is_volume_idle() const;
  void pong(const Ping& ping, Time held = 0);
  void pass_on(Batch batch, Ticket ticket);
  void await_clock(Batch batch, Ticket ticket, Clock::time_point arrived);
  void admit(Batch batch, Ticket ticket);
  void keep_open(std::span<const Ino> inos, const Ticket& ticket);
  void to_sequencer(ToServer message, Ticket ticket);
  void hear_volume(FromVolume message);
  void deliver(ToClient message);
  // These three are safe on any thread.
  void send(Message message, Lane lane = Lane::urgent);
  bool is_over_answer_budget() const;
  // Whether nothing more may be asked or answered here until the client has read what it has.
  bool must_read_first();
  void refuse(const std::string& reason, bool final = false);
  // The same, for something that the client did.
  void cut_off(const std::string& reason, bool final = false);
  void closed();

  // Runs `call` once the store shows all that has been saved, or that anybody has been shown.
  void once_current(std::function<void(ConnectionHandler&)> call);
  void queue_fetch(Request request, Ticket ticket);
  void queue_live_backup(Request request, Ticket ticket);
  void run_fetches();
  void watch_fetches();
  void watch_pins();
  void watch_downloads();
  void read_reply(JobRef job);
  void subscribe(const Subscribe& wish, Ticket ticket);
  void begin_stream(SessionId session);
  void end_stream();
  void watch(const std::vector<Ino>& folders);

  Ticket issue_ticket(size_t bytes);
  void regulate();
  bool may_hold(size_t bytes);
  void watch_overdraft();
  // Runs `call` on the connection's thread, unless the connection has closed.
  static void later(const std::weak_ptr<ConnectionHandler>& self,
                    std::function<void(ConnectionHandler&)> call);

  Services& services_;
  const std::shared_ptr<Connection> connection_;
  const std::shared_ptr<Caller> caller_ = std::make_shared<Caller>();
  std::shared_ptr<SequencerThread> sequencer_;  // from the Hello on
  std::shared_ptr<Asker> asker_;  // if it is another volume's sequencer, which says no Hello
  std::atomic<SessionId> session_{};
  const Time connected_at_ = wall_time().count();
  std::atomic<uint64_t> batches_ = 0, fetches_ = 0, bytes_in_ = 0, bytes_out_ = 0, read_time_ = 0;
  std::shared_ptr<void> following_;  // the user's entry in the directory
  bool awaits_identity_ = false;     // from the directory; nothing is read until then
  bool has_shown_writ_ = false;      // checking one takes long
  bool welcomed_ = false;
  std::atomic<bool> closed_ = false;
  Clock::time_point vouched_;  // when the sequencer last heard from it
  std::optional<KeptPing> awaiting_news_;

  AdmissionControl admission_;
  DuplicateRestorer duplicates_;

  Jobs jobs_[2];  // by whether they are bulk
  bool subscribed_ = false;
  std::shared_ptr<ChangeStream::Watcher> watcher_;  // once the stream has begun
  absl::flat_hash_set<Ino> watched_;
  std::atomic<size_t> unanswered_bytes_ = 0;
  std::atomic<bool> paused_ = false;
  std::atomic<bool> awaits_reader_ = false;      // must_read_first() has said so
  std::optional<MemoryBudget::Account> memory_;  // from handlers() on
  bool watching_overdraft_ = false, watching_fetches_ = false, watching_pins_ = false,
       watching_downloads_ = false;
  bool holding_a_message_ = false;  // until its user has rested
  bool awaits_clock_ = false;       // with a batch, which nothing may overtake
};

}  // namespace ahead::server
