#pragma once

#include <map>

#include "server/sequencer/change_turns.h"
#include "server/sequencer/counters.h"
#include "server/sequencer/cut_pause.h"
#include "server/sequencer/number_leases.h"
#include "server/sequencer/orphans.h"
#include "server/sequencer/read_leases.h"
#include "server/sequencer/sessions.h"
#include "server/sequencer/snapshots.h"
#include "server/sequencer/spanning/coordinator.h"
#include "server/sequencer/transaction.h"
#include "server/sequencer/warnings.h"

namespace ahead::server {

// An epoch is a revision in one group's etcd, and clients must see it rise across a move and a
// promotion too.
constexpr uint64_t epoch_for_clients(SiteNumber site, uint32_t generation, Epoch epoch) {
  return uint64_t{site} << kSiteShift | uint64_t{generation} << 44 | static_cast<uint64_t>(epoch);
}

// One term of office: judges batches in one order, and appends what passes to the log. It has no
// thread, socket or clock. Its driver must have the log confirm the epoch after a message arrived
// and before handle(); no answer then leaves until the entries that it depends on have committed.
class Sequencer {
 public:
  struct Answer {
    Respond respond;
    ToClient message;
  };

  // How far try_handle() got. Unless it is done, the message must be given again, and its stream's
  // later ones must wait for that.
  struct Progress {
    enum class Kind : uint8_t {
      done,
      unfinished,     // it has done a part, and stopped to let others have a turn
      needs_content,  // run the job first
      waiting,        // until take_woken() names `obstacle`, which it may do too early
    };

    Kind kind = Kind::done;
    const void* obstacle = nullptr;
  };

  struct Options {
    Epoch epoch{};
    Position last = 0;  // the store has every entry up to here
    uint64_t cache_bytes = 64 * kMiB;
    uint64_t inline_content_bytes = kInlineContentBytes;
    Time lock_lease = 0;
    Time orphan_grace = 0;
    VolumeId volume{};
    uint32_t generation = 0;  // see VolumeEntry
    SiteNumber site = 0;
    TermId term{};          // random; without one it logs none
    FoundingId founding{};  // of its log
    // What other servers know, and the root volume will have lost if it has gone back in time.
    std::optional<VolumeTable> table;
    std::function<std::shared_ptr<const VolumeTable>()> newest_table = [] { return nullptr; };
    std::function<uint64_t()> highest_lease = [] { return uint64_t{0}; };
    std::function<bool()> has_heard_every_group = [] { return true; };
    std::function<bool()> has_other_volumes = [] { return false; };
    bool holds_revocations = false;  // for the whole share, as the root volume does
    // Whether the time of day that its thread reads next will be the share's.
    std::function<bool()> knows_the_time = [] { return true; };
    std::function<Space()> disk_space = [] { return Space{}; };  // as FetchSpace finds it
    // For a share that is new.
    ClusterId cluster{};
    Inode root;
    Hash secret;  // random; also for a share from a release that kept none
    // Every answer goes through this, in order.
    std::function<void(Answer&&)> post = [](Answer&& answer) {
      answer.respond(std::move(answer.message));
    };
    Neighbours::Send send_to_volume;
  };

  Sequencer(const Options& options, const State& store, Log& log, Counters& counters);

  // Takes Hello, Batch, EndStream, KeepOpen, KeepLeases, AskWarnings, Mark, a Request for which
  // answers(), and Ping as a sign of life. `respond` is called at most once, except that a Hello's
  // may be given a Refusal later. A Welcome's `now` is left to it. `job` starts out null, and is
  // kept with the message from one call to the next. If a call leaves it as it was, the job's
  // results are still wanted.
  Progress try_handle(const std::shared_ptr<Caller>& caller, const ToServer& message,
                      Respond& respond, std::shared_ptr<ContentJob>& job) {
    const Time shift = knows_the_time_ ? 0 : caller->share_clock_ahead;
    shift_time_of_day(shift);
    const Progress progress = try_message(caller, message, respond, job);
    shift_time_of_day(-shift);
    return progress;
  }
  // For a driver that never uses try_handle(), and does not mind how long this takes. It must have
  // no real clients, since the clock is moved on past any read lease that is in the way.
  void handle(const std::shared_ptr<Caller>& caller, const ToServer& message, Respond respond);
  // Optional, and needs no confirmation: makes it quicker to handle these batches later. It returns
  // the keys of missing rows. The driver reads them from the store, at any time and on any thread,
  // and gives them to land(), which may return more if `wants_more`. Meanwhile it may handle
  // anything.
  std::vector<std::string> prepare(std::span<const Wants::Part> batches);
  std::vector<std::string> land(std::span<const std::string> keys,
                                std::span<const std::optional<std::string>> values,
                                bool wants_more = true);
  // Once those have landed. If true, stamps have moved, and it has added to the rows to prepare().
  bool wants_more(const Caller& caller, const Batch& batch, Wants& wants) {
    return want_rows_behind_moved_stamps(state_, caller.user, batch, wants);
  }
  // Optional: those of the next try_handle()'s batch. Null after that.
  void set_judged(const Wants* wants) { state_.set_judged(wants); }
  // Shortly before it handles the batch.
  void warm(const Wants& wants, size_t step) { state_.warm(wants.part(), step); }
  // Whether the batch follows one that did not pass, so that handling it costs next to nothing.
  static bool is_doomed(const Caller& caller, const Batch& batch);
  static bool answers(const Request& request);
  void disconnect(Caller& caller) {
    streams_heard_of_[caller.user.uid] -= std::exchange(caller.streams, {}).size();
    sessions_.disconnect(caller);
    read_leases_.disconnect(caller);
    coordinator_.disconnect(caller);
    reservations_.disconnect(caller);
    warnings_.disconnect(caller);
  }
  // After any other call: what has ceased to be in the way of batches that wait.
  std::vector<const void*> take_woken() { return std::exchange(woken_, {}); }
  bool has_woken() const { return !woken_.empty(); }

  // For volumes that batches span, whose driver also gives the time. The log must have confirmed
  // the epoch after a FromVolume arrived, as for any message.
  //
  // hear() takes all of a message but its CheckGuesses. Each of those follows as a Batch, from a
  // caller of its own.
  void hear(const std::shared_ptr<Asker>& asker, const FromVolume& message);
  static std::shared_ptr<Caller> caller_for(const std::shared_ptr<Asker>& asker, uint64_t question,
                                            const CheckGuesses& check);
  void disconnect(const std::shared_ptr<Asker>& asker) { read_locks_.lose(asker); }
  // Nothing, if the connection to that volume's sequencer has been made or lost.
  void hear(VolumeId volume, std::optional<ToVolume> answer) {
    coordinator_.note_news();
    answer ? neighbours_.hear(volume, *std::move(answer)) : neighbours_.reset(volume);
  }
  // Once for each such call, when the log has confirmed the epoch after it. A sequencer that has
  // been deposed must not put another volume's new state beside its own old one.
  void confirm_news() { coordinator_.note_confirmation(); }

  // Only a driver that passes on KeepLeases needs these. It gives the time after each arrival and
  // before handle(), and again by next_due().
  void take_office(Clock::time_point now);
  // Takes 96 MiB at once, which many clients would otherwise fault in a page at a time.
  void expect_crowd() { timestamps_.expect_crowd(), backdating_.expect_crowd(); }
  void set_clock(Clock::time_point now);
  // Just after set_clock(). Without it, mutations keep the times that their clients gave them.
  // Unless it `is_the_shares`, each client is judged by its own: see frontend/share_clock.h.
  void set_time_of_day(Time now, bool is_the_shares = true) {
    knows_the_time_ = is_the_shares;
    timestamps_.set_clock(clock_, time_of_day_ = now);
    snapshots_.set_time_of_day(now);
    backdating_.set_clock(clock_);
    stamped_reads_.set_clock(
        backdating_.now()->time,
        {&timestamps_.reads(), &timestamps_.names_read(), &backdating_.uses()});
  }
  Clock::time_point next_due() const {
    return std::min({state_.next_due(), reservations_.next_due(), pause_.next_due()});
  }

  // For cuts: see volumes/cutter.h. The driver gives the time first. While it is paused, the driver
  // should neither handle() nor tick(). `done` is called on any thread, or never if this sequencer
  // has been deposed. Without it, the volume is not in the cut.
  VolumeAtCut pause(PauseId pause);
  bool is_paused() const { return pause_.is_on(); }
  void release(PauseId pause, const SnapshotsAtCut& snapshots,
               const std::function<void(VolumeAtCut)>& done);
  // Just after it has taken office: see Snapshots::count_sleep(). Only the first sequencer since
  // then does so, or the time would count twice.
  void count_sleep(Position at, Time slept) {
    if (at == options_.last) snapshots_.count_sleep(slept);
  }
  Time awaits_cut() { return snapshots_.awaits_cut(); }

  // Whether many callers wait for their turn, which verdicts then say.
  void set_busy(bool busy) { busy_ = busy; }

  // Sends what has been handled to the log. The fewer the calls, the larger the groups.
  void close_entry() {
    state_.close_entry();
    neighbours_.flush();
  }
  Position last_closed() const { return state_.open_position() - 1; }
  // The last entry that holds anything, though it may still be open.
  Position last_written() const {
    return last_closed() + (state_.open_bytes() > EntryWriter::kHeadBytes);
  }
  // The log is behind, or a cut is being taken: handle nothing more for now.
  bool congested() const {
    return is_paused() || state_.uncommitted_bytes() >= kMaxUncommittedBytes ||
           state_.pending_chunks().bytes() >= kMaxPendingChunkBytes;
  }
  uint64_t bytes_logged() const { return state_.bytes_logged(); }
  // Optional: the log has the entries up to `position` for good, so answers need not wait for the
  // store.
  void saved(Position position);
  // The store has the entries up to `position`.
  void committed(Position position);
  // `elapsed` should leave out any time for which the server itself was paused.
  void tick(Time elapsed, bool disk_full);
  // Raises the cluster version, for good, to one that every server understands.
  void raise_version(FormatVersion common);

 private:
  // One call of try_handle().
  struct Attempt {
    std::shared_ptr<ContentJob> prepared;  // the job that the previous call handed out
    std::shared_ptr<ContentJob>& job;      // the one that this call hands out
    Progress progress;
    Coordinator::Admission admission;
  };
  struct Trial;
  // What a stage of a Trial says is to follow. With `stop`, the batch is skipped or has to wait.
  enum class Next : uint8_t { go_on, stop, run_again, ask_other_volumes };
  // Another volume's batch, which follows one of ours.
  struct Successor {
    std::shared_ptr<Asker> asker;
    uint64_t question = 0;
    AwaitBatch awaited;
    Time since = 0;
    const Caller* check = nullptr;  // that waits in place of an AwaitBatch, and is only to be woken
  };

  void found_share();
  void log_term();
  ToClient greet(const std::shared_ptr<Caller>& caller, const Hello& hello);
  ToClient judge(Caller& caller, const Batch& batch, Attempt& attempt);
  // The stream inherits the numbers and the floor of its job's former one.
  void take_over(uint32_t uid, StreamId stream, const Succession& succession);
  Status try_when_admitted(Caller& caller, const Batch& batch, Judgement& judgement,
                           Attempt& attempt);
  void answer_request(const std::shared_ptr<Caller>& caller, const Request& request,
                      Respond respond);
  void test_locks_again_after(uint32_t uid, Clock::duration pause);
  Reply reply_to(const Caller& caller, const Request& request);
  // An order about quotas or snapshots. Returns 0 or an errno.
  int carry_out(const Request::Question& question);
  void announce(const Change& change);
  Reply test_lock(const Caller& caller, uint64_t id, const TestLock& test);
  Reply note_reads(const Caller& caller, uint64_t id, const ReportReads& report);
  Reply revoke(const Caller& caller, uint64_t id, const Revoke& order);
  Reply keep_roll(const Caller& caller, uint64_t id, const TellHostRoll& told);
  Reply note_losses(const Caller& caller, uint64_t id, Losses losses);
  void note_read(const Caller& caller, Reach& reach, const PastRead& read, Reporter reporter,
                 Facts* facts);
  // Returns the entry that the answer waits for.
  Position answer(Caller& caller, Respond respond, ToClient&& message);
  void post_after(Position position, Answer answer);
  Position send_end(const Respond& to, WarningEnd end);

  // These are in judging.cc.
  Status try_batch(Caller& caller, const Batch& batch, Judgement& judgement, Attempt& attempt);
  Result<Next> run(Trial& trial);
  bool must_await_turn(Trial& trial);
  Next admit(Trial& trial);
  Result<Next> commit(Trial& trial);
  void give_verdict(Trial& trial);
  void explain_failure(Trial& trial);
  // False if no reservation of that kind is in the way.
  bool set_aside_for(Trial& trial, Reservations::Kind kind, std::span<const FactKey> facts);
  // Gives the transaction its new contents, or else says in its attempt what they wait for. E2BIG
  // if they are over the budget.
  Status finish_content(Trial& trial);
  void hand_out(std::shared_ptr<ContentJob> job, Attempt& attempt);
  void take_back(const ContentJob& job);
  void record(const Caller& caller, const Batch& batch, const Transaction& transaction);

  // These are in spanning/questions.cc.
  Progress try_check(Caller& caller, const Batch& batch, Attempt& attempt);
  Progress try_message(const std::shared_ptr<Caller>& caller, const ToServer& message,
                       Respond& respond, std::shared_ptr<ContentJob>& job);
  void shift_time_of_day(Time by) { time_of_day_ += by, timestamps_.shift_clock(by); }
  bool is_in_history(const LogPoint& point) const;
  ToClient check_guesses(Caller& caller, const Batch& batch, Attempt& attempt);
  ToVolume answer_for(const Asker& asker, uint64_t question, Judgement judgement = {}) const;
  size_t count_guarded_files(const Batch& batch);
  bool lock_facts(const Caller& caller, const Batch& batch, const Transaction& transaction);
  // Nothing if it is too early to tell. Otherwise the entry to wait for, and whether it passed.
  std::optional<std::pair<Position, bool>> fate_of(const AwaitBatch& awaited) const;
  bool tell_successor(const Successor& successor);
  void tell_successors(StreamId stream);
  void tick_spanning();

  const Options options_;
  Counters& counters_;
  Log& log_;
  CutPause pause_;
  StateCache state_;
  Sessions sessions_;
  Orphans orphans_;
  LineageRow lineage_;  // a copy, so that a Welcome need not wait until this term's entry is saved
  std::vector<const void*> woken_;
  const Wake wake_ = [this](const void* obstacle) { woken_.push_back(obstacle); };
  const ReadLeases::Send send_ = [this](Position after, const Respond& to, ToClient message) {
    post_after(after, {to, std::move(message)});
  };
  Reservations reservations_{wake_};
  ReadLeases read_leases_{state_, sessions_, reservations_, counters_, send_};
  Warnings warnings_{state_, reservations_, counters_, send_,
                     std::bind_front(&Sequencer::send_end, this)};
  FolderCounter folder_counter_{state_};
  StampedReads stamped_reads_{state_};
  Timestamps timestamps_{state_, sessions_, read_leases_, stamped_reads_, options_.last > 0};
  LongWrites long_writes_{state_};
  ChangeTurns change_turns_;
  LockTurns lock_turns_;
  LostMappings lost_mappings_{state_};
  // By uid, the TestLocks that have met a kept lock. Each is false until it has been answered.
  std::map<uint32_t, std::deque<std::function<bool()>>> deferred_tests_;
  WallTurns wall_turns_;
  Backdating backdating_{timestamps_, options_.volume,
                         epoch_for_clients(options_.site, options_.generation, options_.epoch)};
  NumberLeases number_leases_{state_};
  Snapshots snapshots_{state_, root_of(options_.volume),
                       std::bind_front(&Sequencer::announce, this)};
  Territory territory_{state_, options_.volume};
  Neighbours neighbours_{options_.volume, options_.send_to_volume};
  Coordinator coordinator_{neighbours_, territory_, wake_};
  ReadLocks read_locks_{state_, neighbours_, reservations_, [this](Asker& asker) {
                          post_after(0, {asker.respond, Refusal{.reason = "it fell silent"}});
                        }};
  std::multimap<StreamId, Successor> successors_;
  absl::flat_hash_map<uint32_t, size_t> streams_heard_of_;  // by uid: all its Callers' `streams`
  Clock::time_point clock_;
  Time time_of_day_ = 0;
  bool knows_the_time_ = true;
  Time now_ = 0;  // since this term began
  bool disk_full_ = false;
  bool busy_ = false;
  Position saved_ = options_.last;  // no answer waits for these entries any more
  Position last_revocation_ = 0;
  std::map<Position, std::deque<Answer>> held_;
};

}  // namespace ahead::server
