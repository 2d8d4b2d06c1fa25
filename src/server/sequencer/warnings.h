// The sequencer's side of warnings: see docs/internals/warnings.md.
//
// A build guesses the same header in every compile, and a colleague replaces it once a second. So
// the job asks to be warned. The colleague's batch is then set aside behind a reservation for each
// such job, which lasts until the job's Mark has come and the batches ahead of that have been
// judged. Nothing here decides a verdict, so a lost warning or mark costs only time.
//
// What a writer can be made to pay is bounded:
//  - A batch is warned of once, and waits for kLongestWarning at most. A job that has missed that
//    is passed over until it has caught up, so one that is cut off delays one batch.
//  - A job whose own batch waits for marks is not waited for, or two could wait for each other.
//  - A connection that would spend over half of its time waiting, as in a `cp -r` into a folder
//    that a build uses, makes its changes unannounced.
//
// Nothing is stored: after a failover the clients ask again.
#pragma once

#include "server/sequencer/read_leases.h"

namespace ahead::server {

class Warnings {
 public:
  // Adds the clock, and sends it once all that has been judged is saved. Returns that entry.
  using SendEnd = std::function<Position(const Respond& to, WarningEnd end)>;

  // Further facts are not warned of. A user who asks for too many affects no other.
  static constexpr size_t kMostFactsOfUser = 16 * kMaxWarnedFacts;
  static constexpr size_t kMostJobsOfUser = 256;

  Warnings(StateCache& state, Reservations& reservations, Counters& counters, ReadLeases::Send send,
           SendEnd send_end)
      : state_(state),
        reservations_(reservations),
        counters_(counters),
        send_(std::move(send)),
        send_end_(std::move(send_end)) {}
  ~Warnings() { counters_.jobs_asking_for_warnings = 0; }

  void ask(const std::shared_ptr<Caller>& caller, const AskWarnings& wish);
  void mark(const Caller& caller, const Mark& mark);
  // After every verdict, and every check for another volume.
  void note_judged(const Caller& caller, const Batch& batch);
  // The stream's batch has been set aside for other jobs' marks.
  void excuse(WaiterId job);
  void disconnect(const Caller& caller);

  bool any() const { return !listeners_.empty() || !notices_.empty(); }
  // For a batch that would pass, while its changes are tentative. If this returns true it has
  // undone them, and the batch must be run again. With `time`, folders may be foretold.
  bool warn_of(WaiterId writer, std::span<const FactKey> changes, std::optional<Time> time);
  // What is reserved until the jobs have sent their marks, if any were warned of the batch.
  std::optional<FactKey> key_of_marks(WaiterId writer) const;
  // The time of day by which the batch's folders were foretold.
  std::optional<Time> foretold_time(WaiterId writer) const;
  // The batch has its verdict, and has changed these names.
  void finish(WaiterId writer, std::span<const Names> changed);

 private:
  using Moment = Clock::time_point;
  using JobId = std::pair<uint32_t, StreamId>;  // with the uid, so that nobody can pose as another

  // A job that has asked for warnings.
  struct Listener {
    JobId id;
    std::shared_ptr<Caller> caller;
    absl::flat_hash_map<FactKey, Subject> facts;
    // By warning: the Mark::after, once that has come. Each is a reservation.
    std::map<uint64_t, std::optional<uint64_t>> owed;
    // A warning whose mark, or a batch ahead of that, did not come in time, and its Mark::after.
    uint64_t overdue = 0;
    std::optional<uint64_t> overdue_after;
    uint64_t last_judged = 0;
    bool is_set_aside = false;
    Position last_end = 0;  // the entry that its latest WarningEnd waits for
  };
  using Audience = std::map<JobId, std::vector<Subject>>;
  // The warnings of one batch.
  struct Notice {
    uint64_t id = 0;
    Moment since;
    Audience audience;
    std::optional<Time> time;
    std::map<Ino, InodeRow> foretold;
  };
  // How long one connection's batches have waited lately.
  struct Toll {
    Moment paid_off;  // by then it will have gone on for as long as it has waited
    Clock::duration last_wait{};
  };

  Listener* find(const Caller& caller, StreamId stream);
  void forget_facts(Listener& listener);
  void remove(Listener& listener);
  bool may_know(Reach& reach, const Subject& fact);
  void settle(Listener& listener, bool all);
  Audience find_audience(const Caller& writer, std::span<const FactKey> changes) const;
  void leave_out_what_it_hides(Audience& audience);
  bool is_spared(const Caller& writer);
  std::map<Ino, InodeRow> foretell(const Audience& audience);
  // Cuts `facts` down to what its user may know. False if that is nothing.
  bool warn(Listener& listener, const Notice& notice, std::vector<Subject>& facts);
  void stop_waiting(const Notice& notice, bool is_overdue);
  Facts new_values(const Caller& caller, const std::vector<Subject>& facts,
                   std::span<const Names> changed);

  StateCache& state_;
  Reservations& reservations_;
  Counters& counters_;
  const ReadLeases::Send send_;
  const SendEnd send_end_;
  uint64_t last_id_ = 0;
  std::map<JobId, Listener> listeners_;
  absl::flat_hash_map<FactKey, std::vector<Listener*>> by_fact_;  // the earliest first
  std::map<WaiterId, Notice> notices_;
  absl::flat_hash_map<Ino, size_t> open_on_;  // how many facts of open warnings are about each
  absl::flat_hash_map<const Caller*, Toll> tolls_;
};

}  // namespace ahead::server
