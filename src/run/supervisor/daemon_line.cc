#include "run/supervisor/daemon_line.h"

#include <sys/mman.h>
#include <sys/socket.h>

#include "run/supervisor/dead_watches.h"
#include "run/supervisor/dying_processes.h"
#include "run/supervisor/mappers.h"
#include "run/supervisor/mount_writers.h"

namespace ahead::run {
namespace {

constexpr char kLocksGone[] =
    "the client daemon has stopped, and the job's locks have gone with it";

// The sequencer counts a dead daemon's read leases from its last request, which may have been held
// up. To forget that daemon too early can only cost a rollback, and to keep it costs its memory.
constexpr Time kKeepFormerDaemon = 30 * kSecond;

// Returns whether there were any.
bool end_lock_holders(GrantedLocks& lost, const std::string& why) {
  std::string names;
  {
    const JobLock lock;
    const LockHolders holders = LockHolders::find(std::exchange(lost, {}));
    if (holders.processes.empty()) return false;
    if (!job().settings.is_shell || !holders.can_end_alone) abandon_job(why);
    for (Process* process : holders.processes) {
      if (process->state == Process::State::running) names += " " + std::to_string(process->pid);
      process->send(SIGKILL);
    }
  }
  if (!names.empty())
    tell_user("these processes have lost a lock on the share, and are killed:" + names);
  return true;
}

// A process takes its copy with MSG_PEEK, so one message serves them all.
void offer_to_processes(int our_end, int their_end, const Fd& file) {
  char byte = 0;
  if (send_with_descriptor(our_end, {&byte, 1}, file.get(), 0) != 1)
    abandon_job("cannot pass the new client daemon's cache to the job");
  if (job().daemon.restarts > 0) ::recv(their_end, &byte, 1, MSG_DONTWAIT);
}

}  // namespace

void DaemonLine::send(ToDaemon message) {
  const auto shared = std::make_shared<ToDaemon>(std::move(message));
  if (auto* batch = std::get_if<Batch>(shared.get())) {
    batch->stream = client_.welcome.stream;
    if (batch->after <= last_passed_before_) batch->after = 0;
    if (batch->assumed_groups && job().journal.confirmed < groups_doubted_through_)
      batch->assumed_groups->generation = kUnknownGroups;
    if (client_.hello.first_stream != StreamId{}) add_succession(*batch);
    unanswered_.push_back({shared});
  }
  if (auto* mark = std::get_if<Mark>(shared.get())) mark->stream = client_.welcome.stream;
  // If the daemon has gone, reading from it says so.
  if (!is_down_) sender_.post([this, shared] { std::ignore = client_.socket.send(*shared); });
}

void DaemonLine::add_succession(Batch& batch) {
  if (former_ && job().journal.confirmed >= resumed_at_ && read_clock() > keeps_former_until_)
    former_.reset();
  batch.succession = Succession{client_.hello.first_stream};
  batch.leased_reads.clear();
  if (former_) former_->describe(batch);
}

void DaemonLine::note_numbers(const ToJob& message) {
  const auto* range = std::get_if<InoRange>(&message);
  if (!range) return;
  const uint64_t lease = range->first - range->first % kLeaseInos;
  if (!number_leases_.empty() && number_leases_.back().first == lease) return;
  if (number_leases_.size() == kMaxLeasesPerBatch) number_leases_.erase(number_leases_.begin());
  number_leases_.push_back({lease, range->lease_signature});
}

void DaemonLine::note_verdict(const Verdict& verdict) {
  std::erase_if(unanswered_, [&](const Unanswered& one) {
    if (one.batch().id != verdict.id) return false;
    if (verdict.outcome == Verdict::Outcome::passed && job().journal.last_lock != 0)
      granted_.note_passed(one.batch());
    return true;
  });
  if (verdict.outcome == Verdict::Outcome::passed) {
    was_just_fenced_ = false;
    last_passed_ = std::max(last_passed_, verdict.id);
    if (!verdict.inodes.empty()) last_saved_ = verdict.id;
    return;
  }
  uint64_t failed = verdict.id;
  for (Unanswered& later : unanswered_) {
    if (later.batch().after == failed) later.is_doomed = true, failed = later.batch().id;
  }
}

std::optional<ToJob> DaemonLine::receive() {
  Result<ToJob> message = client_.socket.receive();
  if (message) {
    note_numbers(*message);
    if (const auto* verdict = std::get_if<Verdict>(&*message)) note_verdict(*verdict);
    if (const auto* link = std::get_if<LinkReport>(&*message)) is_under_lock_ = link->is_under_lock;
    return std::move(*message);
  }
  const Error& error = message.error();
  const bool has_gone = DaemonSocket::has_gone(error);
  if (has_gone) {
    // By the time the next daemon looks, the holder may have written and closed the locked file.
    if (is_under_lock_) abandon_job(kLocksGone);
    job().daemon.is_away = true;
    note_end_of_mount(lease_table().has_stopped && lease_table().has_saved_all);
    end_lock_holders(granted_, kLocksGone);
  } else if (error.code != ENOLCK || std::exchange(was_just_fenced_, true) ||
             !end_lock_holders(granted_, error.message)) {
    abandon_job(error.message);
  } else {
    send(GuardedFolder{});  // which is not to be opened when this socket closes
  }
  job().daemon.is_away = is_down_ = true;
  Parting parting{client_.mount, client_.hello, client_.welcome, !has_gone};
  parting.number_leases = number_leases_;
  if (const JobLock lock;
      job().long_write.real_pid || job().last_piece.at > job().journal.confirmed)
    parting.long_write = job().last_piece.ino;
  // Their verdicts would tell the job nothing.
  std::erase_if(unanswered_, [](const Unanswered& one) { return one.is_doomed; });
  for (const Unanswered& one : unanswered_)
    parting.unanswered.emplace_back(one.message, &one.batch());
  // The keeper has room for one hold of each process.
  sender_.post([hold = client_.exit_hold.release()] { ::close(hold); });
  const auto search = std::make_shared<std::packaged_task<Result<Rejoined>()>>(
      [parting = std::move(parting)] { return rejoin(parting); });
  search_ = search->get_future();
  sender_.post([search] { (*search)(); });
  return std::nullopt;
}

bool DaemonLine::has_found_successor() {
  if (!search_.valid() || search_.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
    return false;
  Result<Rejoined> joined = search_.get();
  if (!joined) abandon_job(joined.error().message);
  is_same_daemon_ = joined->client.welcome.segments_folder == client_.welcome.segments_folder;
  if (!is_same_daemon_) {
    note_new_mount_for_watches(client_, joined->client);
    former_mounts_[job().daemon.restarts > 0] = std::move(client_.mount_root);
  }
  ::shutdown(client_.socket.fd(), SHUT_RDWR);  // `ahead run` has the first one open too
  client_ = std::move(joined->client);
  passed_ = std::move(joined->passed);
  news_ = std::move(joined->news);
  if (joined->former) former_ = std::move(joined->former), number_leases_.clear();
  for (const ToJob& message : news_) note_numbers(message);
  for (const Verdict& verdict : passed_) note_verdict(verdict);
  // The daemon that had only fenced the job's stream may have gone since.
  if (!is_same_daemon_) note_end_of_mount(false);
  end_lock_holders(granted_, kLocksGone);
  return true;
}

void DaemonLine::move_to_new_cache() {
  const JobWelcome& welcome = client_.welcome;
  Settings& settings = job().settings;
  const Result<Fd> index = client_.socket.open_index();
  const Result<Fd> uses = client_.socket.open_lease_uses();
  if (!index || !uses || ::dup2(index->get(), kIndexFd) < 0 ||
      ::dup2(uses->get(), kLeaseUsesFd) < 0 ||
      ::mmap(reinterpret_cast<void*>(kIndexAddress), settings.index_bytes, PROT_READ,
             MAP_SHARED | MAP_FIXED, kIndexFd, 0) == MAP_FAILED)
    abandon_job(system_error("cannot map the new client daemon's cache").message);
  offer_to_processes(notes_, kNotesFd, *index);
  offer_to_processes(sinks_, kSinksFd, *uses);

  job().daemon.restarts++;
  // Processes read it without the lock, so it must never be empty.
  const std::string segments = welcome.segments_folder + "/";
  settings.segments.cut_to(segments.copy(settings.segments.bytes, kMaxPath - 1));
  settings.device = client_.mount.device;
  job().mounts.changes++;
  job().local.folders_changed++;

  job().overlay.announce_writes_again();
}

void DaemonLine::move_job_over() {
  const JobWelcome& welcome = client_.welcome;
  Settings& settings = job().settings;
  if (!is_same_daemon_) move_to_new_cache();
  offer_exit_file(client_);
  client_.socket.close_passed();
  const uint64_t former = std::exchange(settings.stream, static_cast<uint64_t>(welcome.stream));
  for (ClaimedFile& file : job().claimed.all()) file.claim_again(former);
  if (settings.lease_reader != LeaseReader{})
    settings.lease_reader = LeaseReader{welcome.lease_reader};
  job().inos = {};
  // A new daemon counts the changes of the user's groups afresh.
  if (settings.groups_generation != 0 || welcome.groups_generation != 0 ||
      settings.user != welcome.user) {
    settings.user.regroup(welcome.user);
    groups_doubted_through_ = job().journal.close_batch().at;
    job().journal.ask_to_close_batch(Journal::Urgency::due);
  }
  job().daemon.is_away = false;
  job().journal.progress.notify();
}

std::vector<ToJob> DaemonLine::resume(const std::function<void()>& before_sending) {
  {
    const JobLock lock;
    move_job_over();
    resumed_at_ = job().journal.tail();
  }
  keeps_former_until_ = read_clock() + kKeepFormerDaemon;
  if (!is_same_daemon_) reopen_writer_file();
  last_passed_before_ = last_passed_;
  if (redo_log_) redo_log_->change_stream(client_.welcome.stream, last_saved_);
  is_down_ = false;
  before_sending();
  for (Unanswered& one : std::exchange(unanswered_, {})) send(std::move(*one.message));
  std::vector<ToJob> news = std::exchange(news_, {});
  for (Verdict& verdict : std::exchange(passed_, {})) news.emplace_back(std::move(verdict));
  return news;
}

}  // namespace ahead::run
