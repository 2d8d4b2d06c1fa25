#include "server/sequencer/thread/sequencer_thread.h"

#include <asio/post.hpp>

#include "base/program.h"
#include "base/threads.h"
#include "server/log/stages.h"

namespace ahead::server {
namespace {

using namespace std::chrono_literals;
using Kind = Sequencer::Progress::Kind;
using Queue = Scheduler::Queue;

constexpr std::chrono::nanoseconds kTick = 100ms;
// What is prefetched and handled together.
constexpr size_t kGroupMessages = 128, kGroupBytes = 256 * kKiB;
constexpr size_t kGroupsAtOnce = 6;  // all but one wait for the store meanwhile
constexpr size_t kCrowdBatchesPerTick = 100;
// So many steps touch most pages of the tables of reads within seconds, as one large build does.
constexpr size_t kStepBytesPerTickForHugePages = 256 * kKiB;
// In an overload the queue is as often before this thread or behind it, so its work counts too.
constexpr auto kHardWorkPerTick = kTick * 3 / 4;

bool follows(const Batch& next, const Batch* batch) {
  return batch && next.stream == batch->stream && next.after == batch->id;
}

}  // namespace

void SequencerThread::tell(const auto& change) {
  {
    const std::lock_guard lock(mutex_);
    if (news_.stopping) return;
    change(news_);
    has_news_ = true;
  }
  changed_.notify_one();
}

// All that belongs to the thread.
class SequencerThread::Loop {
 public:
  Loop(SequencerThread& owner, const Sequencer::Options& options, Store& store, Log& log,
       Counters& counters)
      : owner_(owner),
        store_(store),
        log_(log),
        counters_(counters),
        knows_the_time_(options.knows_the_time),
        sequencer_(posting_to_dispatcher(options), store.latest(), log, counters),
        loader_(store.latest(), [&owner] { owner.tell([](News&) {}); }) {}

  void run();

 private:
  // A queue in our hands, and those of its messages that have had their rows prefetched.
  struct Visit {
    Queue* queue = nullptr;
    size_t first = 0, end = 0;  // in its group's `messages`
  };
  struct Group {
    std::vector<Visit> visits;
    std::vector<const Work*> messages;  // each lasts only until its visit is over
    size_t visited = 0;
    std::shared_ptr<const Loader::Load> load;  // null once there is nothing left to read
    size_t rounds = 0;
  };
  // What a group holds so far, while it is being gathered.
  struct Gathered {
    std::vector<Wants::Part> wants;
    size_t messages = 0, bytes = 0, rows = 0;
  };

  Sequencer::Options posting_to_dispatcher(Sequencer::Options options);
  void set_clocks(Clock::time_point now);
  bool can_gather() const { return scheduler_.ready() > 0 && groups_.size() < kGroupsAtOnce; }
  std::list<Group>::iterator next_to_handle();
  void tick();
  void wake_waiters() {
    for (const void* const obstacle : sequencer_.take_woken())
      scheduler_.wake_followers(obstacle, true);
  }

  void gather_group();
  void gather(Queue& queue, size_t most_messages, Group& group, Gathered& gathered);
  void load(Group& group, std::vector<std::string> keys);
  void land_loaded();

  void handle_group(std::list<Group>::iterator group);
  void warm_ahead(const Group& group, size_t next);
  void visit(const Group& group, const Visit& next);
  void run_job(Queue& queue, ContentJob& job, bool is_large);

  SequencerThread& owner_;
  const Store& store_;
  Log& log_;
  Counters& counters_;
  const std::function<bool()> knows_the_time_;
  ReplyDispatcher dispatcher_;
  Sequencer sequencer_;
  Scheduler scheduler_{std::bind_front(&Loop::run_job, this)};
  std::list<Group> groups_;
  Clock::time_point now_;

  size_t batches_since_tick_ = 0, step_bytes_since_tick_ = 0;
  Clock::duration worked_since_tick_{};
  Clock::duration work_per_tick_{};  // over about a second
  bool crowded_ = false, has_been_crowded_ = false;

  // These come last, so that their threads have ended before what they use is destroyed.
  Loader loader_;
  asio::thread_pool small_jobs_{kSmallContentThreads}, large_jobs_{kLargeContentThreads};
};

Sequencer::Options SequencerThread::Loop::posting_to_dispatcher(Sequencer::Options options) {
  options.post = [this](Sequencer::Answer&& answer) {
    dispatcher_.parcel().answers.push_back(std::move(answer));
  };
  return options;
}

void SequencerThread::Loop::set_clocks(Clock::time_point now) {
  sequencer_.set_clock(now);
  const bool knows_the_time = knows_the_time_();  // first, since it never ceases to
  sequencer_.set_time_of_day(*owner_.time_of_day_(), knows_the_time);
}

void SequencerThread::Loop::run() {
  Clock::time_point next_tick = Clock::now();
  set_clocks(next_tick);
  sequencer_.take_office(next_tick);
  for (;;) {
    const bool has_work = can_gather() || next_to_handle() != groups_.end();
    const bool was_paused = sequencer_.is_paused();
    News news =
        owner_.take_news(has_work ? Clock::time_point::min()
                                  : std::min({was_paused ? Clock::time_point::max() : next_tick,
                                              sequencer_.next_due(), scheduler_.next_due()}));
    if (news.stopping) return;

    const Clock::time_point start = Clock::now();
    set_clocks(start);
    sequencer_.committed(news.committed);
    sequencer_.saved(news.saved);
    dispatcher_.dispatch();
    scheduler_.advance(start, news.saved, news.committed);
    for (Queue* const queue : news.jobs_done) scheduler_.job_done(*queue);
    for (const Errand& errand : news.errands) errand(sequencer_);
    scheduler_.add(news.arrived, start);
    // Ticks that were missed are not made up: a server that was paused takes nobody's locks.
    const bool ticks = start >= next_tick && !sequencer_.is_paused();
    if (ticks) {
      tick();
      next_tick = start + kTick;
    }
    if (ticks || was_paused) owner_.awaits_cut_ = sequencer_.awaits_cut();

    wake_waiters();
    if (can_gather()) gather_group();
    land_loaded();
    if (const auto group = next_to_handle(); group != groups_.end()) handle_group(group);
    wake_waiters();
    sequencer_.close_entry();
    dispatcher_.dispatch();

    const Clock::duration worked = Clock::now() - start;
    worked_since_tick_ += worked;
    counters_.sequencer_busy_nanoseconds += worked.count();
  }
}

// No queue is in two groups, so one that waits for the disk holds up no other.
std::list<SequencerThread::Loop::Group>::iterator SequencerThread::Loop::next_to_handle() {
  if (sequencer_.congested()) return groups_.end();
  return std::ranges::find_if(groups_, [](const Group& group) { return !group.load; });
}

void SequencerThread::Loop::tick() {
  owner_.is_full_ = !log_.has_room() || store_.is_crowded_out();
  sequencer_.tick(kTick.count(), owner_.is_full_);
  sequencer_.raise_version(log_.common_version());
  crowded_ = std::exchange(batches_since_tick_, 0) >= kCrowdBatchesPerTick;
  scheduler_.set_crowded(crowded_);
  const bool reads_much = std::exchange(step_bytes_since_tick_, 0) >= kStepBytesPerTickForHugePages;
  if ((crowded_ || reads_much) && !std::exchange(has_been_crowded_, true))
    sequencer_.expect_crowd();
  work_per_tick_ += (std::min(std::exchange(worked_since_tick_, {}), kTick) - work_per_tick_) / 8;
}

void SequencerThread::Loop::gather_group() {
  Group group;
  Gathered gathered;
  const size_t share = std::max<size_t>(kGroupMessages / scheduler_.ready(), 1);
  while (gathered.messages < kGroupMessages && gathered.bytes < kGroupBytes &&
         gathered.rows < kRowsPrefetchedAtOnce) {
    Queue* const queue = scheduler_.take();
    if (!queue) break;
    const size_t first = group.messages.size();
    gather(*queue, share, group, gathered);
    group.visits.push_back({queue, first, group.messages.size()});
  }
  if (group.visits.empty()) return;
  load(groups_.emplace_back(std::move(group)), sequencer_.prepare(gathered.wants));
}

void SequencerThread::Loop::gather(Queue& queue, size_t most_messages, Group& group,
                                   Gathered& gathered) {
  const Batch* doomed = nullptr;
  for (Work& work : queue.work) {
    // Pings and doomed batches cost next to nothing, so they do not use up the queue's share.
    const Batch* const batch = work.batch();
    const bool is_doomed =
        batch && (follows(*batch, doomed) || Sequencer::is_doomed(*work.caller, *batch));
    if (is_doomed) doomed = batch;
    if (is_doomed || work.is_ping()) {
      group.messages.push_back(&work);
      continue;
    }
    if (batch) {
      const Wants::Part part = work.wants.part(work.rows_prefetched, kRowsPrefetchedAtOnce);
      gathered.wants.push_back(part);
      gathered.rows += part.rows.size();
      work.rows_prefetched += part.rows.size();
      if (work.rows_prefetched < work.wants.rows.size()) break;
      gathered.bytes += batch->steps.size();
    }
    group.messages.push_back(&work);
    gathered.messages++;
    if (--most_messages == 0 || gathered.bytes >= kGroupBytes) break;
  }
}

void SequencerThread::Loop::load(Group& group, std::vector<std::string> keys) {
  const bool idle = groups_.size() == 1 && scheduler_.ready() == 0;
  group.load = keys.empty() ? nullptr : loader_.start(std::move(keys), idle);
}

void SequencerThread::Loop::land_loaded() {
  for (Group& group : groups_) {
    while (group.load && group.load->done()) {
      const bool wants_more = ++group.rounds < kMaxPrefetchRounds;
      load(group, sequencer_.land(group.load->keys, group.load->values, wants_more));
    }
  }
}

void SequencerThread::Loop::handle_group(std::list<Group>::iterator group) {
  if (group->visited == 0) {
    note_stage(Stage::queue, group->visits.front().queue->work.front().submitted);
    scheduler_.begin_group();
    for (size_t lead = StateCache::kWarmingSteps; lead > 0; lead--) warm_ahead(*group, -lead);
  }
  sequencer_.set_busy(scheduler_.ready() > kGroupMessages ||
                      (crowded_ && work_per_tick_ > kHardWorkPerTick));
  now_ = Clock::now();
  // The rest waits for a later pass, so that answers which are due meanwhile are not held up.
  const Clock::time_point end = now_ + std::chrono::nanoseconds(kTimeSliceNanoseconds);
  while (group->visited < group->visits.size() && now_ < end && !sequencer_.congested()) {
    visit(*group, group->visits[group->visited++]);
  }
  if (group->visited == group->visits.size()) groups_.erase(group);
}

// Waiting for memory is most of what a small batch costs. So each batch's rows are brought into the
// processor's cache in steps, while the few batches before it are handled.
void SequencerThread::Loop::warm_ahead(const Group& group, size_t next) {
  constexpr size_t kMostBytes = 4 * kKiB;
  for (size_t step = 0; step < StateCache::kWarmingSteps; step++) {
    const size_t index = next + StateCache::kWarmingSteps - step;
    if (index >= group.messages.size()) continue;
    const Work& work = *group.messages[index];
    const Batch* const batch = work.batch();
    if (!batch) continue;
    if (step == 0) prefetch(work.caller.get(), sizeof(Caller));
    if (step == 1) work.caller->streams.prefetch(batch->stream);
    if (step == 3) prefetch(batch->steps.data(), std::min(batch->steps.size(), kMostBytes));
    if (work.wants.rows.size() <= Wants::kMostRowsWarmedAtOnce) sequencer_.warm(work.wants, step);
  }
}

void SequencerThread::Loop::visit(const Group& group, const Visit& next) {
  Queue& queue = *next.queue;
  const Clock::time_point end = now_ + std::chrono::nanoseconds(kTimeSliceNanoseconds);
  for (size_t index = next.first; index < next.end && now_ < end && scheduler_.may_go_on(queue);
       index++) {
    warm_ahead(group, index);
    Work& work = queue.work.front();
    const Batch* const batch = work.batch();
    if (batch && batch->stamps && !Sequencer::is_doomed(*work.caller, *batch) &&
        sequencer_.wants_more(*work.caller, *batch, work.wants))
      break;
    const std::shared_ptr<ContentJob> earlier_job = work.job;
    const uint64_t logged = sequencer_.bytes_logged();
    Sequencer::Progress progress;
    if (work.message) {
      sequencer_.set_judged(&work.wants);
      progress = sequencer_.try_handle(work.caller, *work.message, work.respond, work.job);
      sequencer_.set_judged(nullptr);
    } else {
      sequencer_.disconnect(*work.caller);
    }
    const Clock::time_point began = std::exchange(now_, Clock::now());
    scheduler_.charge(queue, began, now_, sequencer_.bytes_logged() - logged,
                      sequencer_.last_written());
    if (earlier_job && work.job != earlier_job) {
      scheduler_.release_job(queue);
      // Those who waited for its files go first, or a stream of large writes would starve them.
      if (sequencer_.has_woken()) index = next.end;
    }

    if (progress.kind == Kind::needs_content) return scheduler_.wait_for_own_job(queue);
    if (progress.kind == Kind::waiting) return scheduler_.wait_for(queue, progress.obstacle);
    if (progress.kind == Kind::unfinished) break;
    batches_since_tick_ += batch != nullptr;
    step_bytes_since_tick_ += batch ? batch->steps.size() : 0;
    work.job = earlier_job;  // to be freed with the rest, on another thread
    std::list<Work>& spent = dispatcher_.parcel().spent;
    spent.splice(spent.end(), queue.work, queue.work.begin());
  }
  scheduler_.give_back(queue);
}

void SequencerThread::Loop::run_job(Queue& queue, ContentJob& job, bool is_large) {
  asio::post(is_large ? large_jobs_ : small_jobs_, [this, &queue, &job, given = Clock::now()] {
    thread_local const bool set_up [[maybe_unused]] = (run_in_background("content"), true);
    job.run();
    note_stage(Stage::content, given);
    owner_.tell([&](News& news) { news.jobs_done.push_back(&queue); });
  });
}

SequencerThread::SequencerThread(Sequencer::Options options, Store& store, Log& log,
                                 Counters& counters, TimeOfDay time_of_day)
    : epoch_(options.epoch),
      time_of_day_(std::move(time_of_day)),
      news_{.committed = options.last} {
  const auto step_aside = [this, &log] { log.step_aside(epoch_); };
  const OnThreadShortage for_this_thread(step_aside);
  thread_ = std::thread([=, this, &store, &log, &counters] {
    pthread_setname_np(pthread_self(), "sequencer");
    const OnThreadShortage for_its_helpers(step_aside);
    if (await_time_of_day()) Loop(*this, options, store, log, counters).run();
  });
}

bool SequencerThread::await_time_of_day() {
  std::unique_lock lock(mutex_);
  while (!news_.stopping && !time_of_day_()) changed_.wait_for(lock, 5ms);
  return !news_.stopping;
}

void SequencerThread::submit(Work work) {
  work.submitted = Clock::now();
  std::list<Work> node;
  node.push_back(std::move(work));
  tell([&](News& news) { news.arrived.splice(news.arrived.end(), node); });
}

void SequencerThread::run(Errand errand) {
  tell([&](News& news) { news.errands.push_back(std::move(errand)); });
}

void SequencerThread::saved(Position position) {
  tell([&](News& news) { news.saved = position; });
}

void SequencerThread::committed(Position position) {
  tell([&](News& news) { news.committed = position; });
}

void SequencerThread::stop() {
  std::list<Work> dropped;
  std::vector<Errand> errands;
  tell([&](News& news) {
    news.stopping = true;
    dropped.swap(news.arrived);
    errands.swap(news.errands);
  });
  if (thread_.joinable()) thread_.join();
}

SequencerThread::News SequencerThread::take_news(Clock::time_point deadline) {
  std::unique_lock lock(mutex_);
  if (deadline != Clock::time_point::min()) {
    changed_.wait_until(lock, deadline, [this] { return has_news_; });
  }
  has_news_ = false;
  return {std::exchange(news_.arrived, {}),
          std::exchange(news_.jobs_done, {}),
          std::exchange(news_.errands, {}),
          news_.saved,
          news_.committed,
          news_.stopping};
}

}  // namespace ahead::server
