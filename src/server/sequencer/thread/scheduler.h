// Decides whose message the sequencer handles next, so that nobody can stall anybody else.
//
// Messages wait in queues. Each connection has a main queue. While a batch waits for its content
// job, its stream has a queue of its own, so that the connection's other streams go on. Users take
// turns, and each user's queues take that user's turns in turn: a thousand connections buy no
// larger share than one.
//
// A message cannot be interrupted, and what it will cost is known only afterwards (kMaxBatchWork
// bounds it). So it is charged afterwards, and its sender is then held back:
//
//   time     After a message that took over a time slice, its connection and its user rest for as
//            long again. Others' writes can then make the whole way to the log and back.
//   log      Everybody's entries wait behind large ones. A user with over kUserLogBytes on their
//            way to the store waits, and in a crowd so does a connection with one large entry.
//   content  A user has only a few content jobs on the threads at once.
//
// A batch that spans volumes waits for one turn only, at its home. Its checks elsewhere, and the
// batch itself once they are answered, go ahead of the line. Or it would hold its read locks for as
// long as the line takes, and in an overload its stream would get a third of the turns that others
// get.
//
// Rests only serve to spare others, so they do not apply while nobody else is active. Nothing is
// refused here: a sender that waits stops being read, and TCP slows it.
//
// Invariants: a queue is in exactly one place: its user's line, the driver's hands, or one of the
// lists of those that wait. Outside the driver's hands it is never empty. A stream's batches are
// handled in the order in which they came, and before its EndStream.
//
// It has no thread or clock, and is used on the sequencer's thread only.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <list>
#include <map>

#include "server/sequencer/thread/work.h"

namespace ahead::server {

class Scheduler {
  struct User;

 public:
  class Queue {
   public:
    std::list<Work> work;

   private:
    friend class Scheduler;

    std::shared_ptr<Caller> caller_;
    std::optional<StreamId> stream_;  // empty for the main queue
    User* user_ = nullptr;
    // Whether its first batch's job is large, for as long as that counts against its user.
    std::optional<bool> running_job_;
  };

  // Has a thread run the job of the queue's first batch. That is answered with job_done().
  using RunJob = std::function<void(Queue& queue, ContentJob& job, bool is_large)>;

  explicit Scheduler(RunJob run_job) : run_job_(std::move(run_job)) {}

  // Takes the messages out of `arrived`.
  void add(std::list<Work>& arrived, Clock::time_point now);
  // Ends the waits that are over. The log has the entries up to `saved`, and the store those up to
  // `committed`.
  void advance(Clock::time_point now, Position saved, Position committed);
  // When a rest will next be over.
  Clock::time_point next_due() const;
  size_t ready() const { return ready_; }
  void set_crowded(bool crowded) { crowded_ = crowded; }

  // The next queue whose first message may be handled, or null. It stays in the driver's hands
  // until give_back(), or one of the two calls that make it wait.
  Queue* take();
  void give_back(Queue& queue);

  // The driver handles queues in groups, whose rows it has prefetched together. In a group, each
  // user has one time slice.
  void begin_group() { group_++; }
  // Whether a queue in the driver's hands may go on to its first message.
  bool may_go_on(const Queue& queue) const;
  // For a message that ran until `now`, and added `logged_bytes` to the entries up to `position`.
  void charge(Queue& queue, Clock::time_point began, Clock::time_point now, uint64_t logged_bytes,
              Position position);

  // The first batch has a job to run, or waits for something else, such as a file that another's
  // job has reserved.
  void wait_for_own_job(Queue& queue);
  void wait_for(Queue& queue, const void* obstacle);
  void wake_followers(const void* obstacle, bool goes_first = false);
  void job_done(Queue& queue);
  // The job's batch has been handled again.
  void release_job(Queue& queue);

 private:
  using QueueKey = std::pair<const Caller*, std::optional<StreamId>>;

  struct User {
    std::deque<Queue*> line;
    Clock::time_point rests_until;
    uint64_t group = 0;
    Clock::duration spent_in_group{};
    uint64_t log_bytes = 0;
    // By whether the job is large.
    size_t running_jobs[2] = {};
    std::deque<Queue*> waiting_jobs[2];
  };

  // Knows whether anybody but a given party has been active lately, from the last two to be.
  class Activity {
   public:
    void note(const void* party, Clock::time_point now);
    bool has_others(const void* party, Clock::time_point now) const;

   private:
    const void* latest_ = nullptr;
    Clock::time_point latest_until_, other_until_;
  };

  struct Logged {
    Position position = 0;
    User* user = nullptr;
    uint64_t bytes = 0;
  };

  Queue& queue_for(const std::shared_ptr<Caller>& caller, std::optional<StreamId> stream);
  void line_up(Queue& queue, bool goes_first = false);
  Queue& next_in_line();
  Clock::time_point rest_ends(const Queue& queue) const;
  bool waits_for_log(const Queue& queue) const;
  // The queue of the stream that its first message would end, if that stream has one.
  const Queue* stream_to_end(const Queue& queue) const;
  Queue& split_off_stream(Queue& queue);
  void start_jobs(User& user, bool is_large);

  const RunJob run_job_;
  Clock::time_point now_;
  Position saved_ = 0, committed_ = 0;
  bool crowded_ = false;
  uint64_t group_ = 0;

  absl::node_hash_map<QueueKey, Queue> queues_;
  size_t stream_queues_ = 0;
  absl::node_hash_map<uint32_t, User> users_;  // an administrator issues each, so they are few
  std::deque<User*> line_;                     // those whose own line is not empty
  std::deque<Queue*> express_;
  size_t ready_ = 0;
  Activity active_callers_, active_users_;
  std::deque<Logged> logged_;

  std::multimap<Clock::time_point, Queue*> resting_;
  std::vector<Queue*> waiting_for_log_;
  absl::flat_hash_map<const void*, std::vector<Queue*>> followers_;  // of an obstacle or a queue
};

}  // namespace ahead::server
