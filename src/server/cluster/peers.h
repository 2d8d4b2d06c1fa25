// This server's view of the others, and theirs of it. One thread, which never touches a disk, polls
// every peer's Report and answers their polls. The methods may be called from any thread.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <stop_token>

#include "server/cluster/peers/config.h"
#include "server/cluster/peers/link.h"

namespace ahead::server::cluster {

// One moment's knowledge.
struct PeerView {
  Report self;
  std::vector<Report> heard;  // from the other members, within the failure timeout
  bool settled = false;       // each of the others has answered, refused or timed out at least once
  // Members that answer, but from another founding. For all other purposes they are silent.
  std::vector<ServerId> strangers;

  const Membership& membership() const { return self.membership; }
  const Report* find(ServerId id) const;
  // Whether this server, if it votes, and the voters that it hears, make a majority of which
  // `agrees` holds.
  bool majority(const std::function<bool(const Report&)>& agrees) const;
  bool hears_majority() const;
  bool majority_has_room() const;
  // The newest version that every member understands, or 0 if one is silent.
  FormatVersion common_version() const;
  // The members take turns at the seats, in the order of their ids. This is how many places after
  // the holder of `seat` this server comes.
  size_t places_after(uint32_t seat) const;
  const Report* holder_of(uint32_t seat) const;  // null if it is silent
  // "2 and 3", for messages.
  std::string silent_servers() const;
};

class Peers {
 public:
  // Answers every request but AskReport, on a pool of threads.
  using Service = std::function<Result<std::string>(const PeerRequest&)>;
  // Gets each request first, on the thread that must never wait, and returns whether it has taken
  // it. It then calls `answer`, from any thread. The request borrows from `owner`.
  using Answer = std::function<void(const Result<std::string>&)>;
  using QuickService =
      std::function<bool(const PeerRequest&, std::shared_ptr<const void> owner, Answer answer)>;

  Peers(const ClusterConfig& config, std::shared_ptr<Tls> tls, Report self);
  ~Peers() { stop(); }

  Status start(Service service, QuickService quick_service = {});
  // Waits for the service's calls.
  void stop();

  PeerView view() const;
  // Changes what this server says of itself. `change` runs under a lock.
  void publish(const std::function<void(Report&)>& change);
  // Ignored unless it is newer than what is known.
  void learn(const Membership& membership);
  void learn(Epoch epoch);
  // Unless it is of that founding already, it forgets all that it knew of the one before.
  void join(FoundingId founding);
  // Whether that has happened since the last call, to a server whose disk was not empty.
  bool take_left_behind();
  void learn_head(Position committed);
  // For a sequencer's own. Those of the others are noted as they are answered.
  void note_roll_call(const RollCall& call);
  // And when that was; or none, and when this server started.
  std::pair<std::optional<RollCall>, Clock::time_point> last_roll_call() const;
  Position head() const;
  Position applied() const;

  // Null if there is no such member.
  std::shared_ptr<PeerLink> link(ServerId id) const;

  // Waits for the answer for as long as the server is heard, up to `timeout`.
  template <class R>
  Result<typename R::Answer> await(ServerId id, Pending<R>& pending,
                                   std::chrono::milliseconds timeout) const {
    const auto step = config_.failure_timeout / 4;
    while (!pending.ready_within(step) && view().find(id) && (timeout -= step).count() > 0)
      continue;
    return pending.wait({});
  }
  template <class R>
  Result<typename R::Answer> ask(ServerId id, const R& request,
                                 std::chrono::milliseconds timeout) const {
    const auto peer = link(id);
    if (!peer) return Error{EHOSTDOWN, "the server has been removed"};
    Pending<R> pending = peer->ask(request);
    return await(id, pending, timeout);
  }

 private:
  struct Threads;
  struct Peer {
    std::shared_ptr<PeerLink> link;
    std::optional<Report> report;    // dropped when it falls silent
    std::optional<Report> stranger;  // in its place, if it is of another founding
    bool asked = false;
    bool tried = false;
    bool is_too_old = false;  // for us to work with, and the log has said so
    // Silence is counted in this server's own ticks, so that its own pause is not the peer's.
    int silent_ticks = 0;
  };

  void tick();
  void on_report(ServerId id, const Result<std::string>& body);
  void on_call(const std::shared_ptr<Connection>& connection, std::string message);
  void adopt(const Membership& membership);
  void enter(FoundingId founding);
  void consider_joining(const Report& report);
  void find_sequencer();

  const ClusterConfig& config_;
  const std::shared_ptr<Tls> tls_;
  const std::shared_ptr<Threads> threads_;
  Service service_;
  QuickService quick_service_;

  mutable std::mutex mutex_;
  Report self_;
  bool is_left_behind_ = false;
  Clock::time_point told_to_leave_at_;
  std::optional<RollCall> roll_call_;
  Clock::time_point roll_called_at_ = Clock::now();
  std::map<ServerId, Peer> peers_;
};

// Sleeps, unless asked to stop. Returns whether to go on.
bool rest(std::stop_token stop, std::chrono::milliseconds time);

}  // namespace ahead::server::cluster
