#include "server/cluster/leadership_check.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

// One slow server must not slow every request, so after it etcd is asked for a while.
constexpr auto kPatience = 20ms, kSlowOnAverage = 6ms;
constexpr auto kRestAfterFailure = 250ms;

// One question to all the peers that are heard.
class Poll {
 public:
  Poll(Peers& peers, const PeerView& view, const AskReport& ask)
      : shared_(std::make_shared<Shared>()) {
    shared_->answers.self = view.self;
    const Question question(ask);
    for (const Report& peer : view.heard) {
      const auto link = peers.link(peer.id);
      if (!link) continue;
      asked_++;
      link->call(question, [shared = shared_, id = peer.id](const Result<std::string>& body) {
        std::optional<Report> report = body ? decode<Report>(*body) : std::nullopt;
        const std::lock_guard lock(shared->mutex);
        if (report && report->id == id) shared->answers.heard.push_back(std::move(*report));
        shared->ended++;
        shared->changed.notify_one();
      });
    }
  }

  // Returns the answers so far, once they are enough or no more can come.
  PeerView await(Clock::time_point deadline,
                 const std::function<bool(const PeerView&)>& are_enough = {}) const {
    std::unique_lock lock(shared_->mutex);
    shared_->changed.wait_until(lock, deadline, [&] {
      return shared_->ended == asked_ || (are_enough && are_enough(shared_->answers));
    });
    return shared_->answers;
  }

 private:
  struct Shared {
    std::mutex mutex;
    std::condition_variable changed;
    PeerView answers;
    size_t ended = 0;
  };

  const std::shared_ptr<Shared> shared_;
  size_t asked_ = 0;
};

}  // namespace

bool denies_succession(const Report& peer, Epoch epoch, const Membership& membership) {
  return peer.informed && peer.epoch <= epoch && peer.membership.version <= membership.version;
}

LeadershipCheck::Outcome LeadershipCheck::call_roll(Epoch epoch, Clock::duration timeout) {
  const Clock::time_point began = Clock::now();
  const PeerView view = peers_.view();
  const RollCall call{view.self.founding_id, epoch, view.membership().version};
  peers_.note_roll_call(call);
  const Poll poll(peers_, view, {.roll_call = call});
  const size_t others = view.membership().members.size() - 1;
  if (began >= not_before_ && view.self.epoch == epoch && view.heard.size() == others) {
    not_before_ = began + kRestAfterFailure;
    const PeerView answers = poll.await(began + kPatience);
    // A store that is beyond what its own server knows of the log may be of an earlier founding.
    const auto denies = [&](const Report& peer) {
      return denies_succession(peer, epoch, view.membership()) && peer.applied <= peer.head;
    };
    if (answers.heard.size() == others && std::ranges::all_of(answers.heard, denies)) {
      for (const Report& peer : answers.heard) peers_.learn_head(peer.head);
      average_ += (Clock::now() - began - average_) / 8;
      if (average_ < kSlowOnAverage) not_before_ = {};
      return Outcome::no_successor;
    }
  }
  return poll.await(began + timeout, &PeerView::hears_majority).hears_majority()
             ? Outcome::ask_etcd
             : Outcome::too_few_answers;
}

Clock::time_point end_of_earlier_terms(Peers& peers, Epoch predecessor,
                                       const Membership& membership) {
  PeerView view = peers.view();
  view.self.membership = membership;
  // Whatever was confirmed under another membership, or by an earlier sequencer, came before this
  // server's last answer. A sequencer of version 12 calls no such roll.
  const auto [answered, answered_at] = peers.last_roll_call();
  if (answered != RollCall{view.self.founding_id, predecessor, membership.version})
    return Clock::now();
  const auto have_a_majority = [&](const PeerView& answers) {
    return answers.majority(
        [&](const Report& voter) { return voter.id == view.self.id || voter.since_roll_call; });
  };
  const PeerView answers = Poll(peers, view, {}).await(Clock::now() + kPatience, have_a_majority);
  const Clock::time_point now = Clock::now();
  if (!have_a_majority(answers)) return now;
  Clock::time_point end = answered_at;
  for (const Report& peer : answers.heard) {
    if (peer.since_roll_call)
      end = std::max(end, now - std::chrono::nanoseconds(*peer.since_roll_call));
  }
  return std::min(end, now);
}

}  // namespace ahead::server::cluster
