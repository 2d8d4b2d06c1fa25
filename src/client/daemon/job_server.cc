#include "client/daemon/job_server.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <asio/post.hpp>
#include <bit>

#include "base/clock.h"
#include "base/log.h"
#include "base/proc.h"
#include "base/program.h"
#include "client/daemon/job_messages.h"
#include "client/daemon/spoiled_steps.h"
#include "client/mount_state/mount_waits.h"
#include "wire/protocol/steps.h"

namespace ahead::client {
namespace {

constexpr uint64_t kJobInos = 16 * 1024;
constexpr size_t kQuestionBytes = 8 * kKiB;  // about the most that the engine keeps for one
constexpr size_t kMutationBytes = 256;       // that may be noted of one until its verdict
constexpr size_t kMostLosers = 1000;
constexpr size_t kMostUses = 1'000'000;  // that are noted for all running jobs together

std::optional<ucred> peer_of(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) < 0) return std::nullopt;
  return peer;
}

bool reads_tree_in(const Request::Question& question, VolumeId volume) {
  if (const auto* tree = std::get_if<FetchTree>(&question))
    return std::ranges::any_of(tree->folders, [&](Ino top) { return volume_of(top) == volume; });
  const auto* report = std::get_if<ReportReads>(&question);
  return report && std::ranges::any_of(report->reads, [&](const PastRead& read) {
           return read.name == ReportReads::kWholeTree && volume_of(read.ino) == volume;
         });
}

}  // namespace

std::vector<Ancestor> lineage_of(pid_t thread) {
  std::vector<Ancestor> lineage;
  for (pid_t at = thread; at > 0;) {
    const auto status = ProcStatus::read(at);
    if (!status) break;
    const auto pid = pid_t(status->number("Tgid"));
    const std::vector<uint64_t> nested = status->numbers("NStgid");
    lineage.push_back({pid, nested.empty() || nested.back() == 0 ? pid : pid_t(nested.back())});
    at = pid_t(status->number("PPid"));
  }
  return lineage;
}

Status JobServer::listen(const Fd& folder) {
  // The folder's own path may be longer than a socket's address.
  const std::string path = concat("/proc/self/fd/", folder.get(), "/", kSocketName);
  unlink(path.c_str());
  std::error_code error;
  acceptor_.open({}, error);
  if (!error) fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
  if (!error) acceptor_.bind(path, error);
  if (!error && chmod(path.c_str(), 0600) < 0) return system_error("the client's socket");
  if (!error) acceptor_.listen(SOMAXCONN, error);
  if (error) return system_error("the client's socket", error);
  accept();
  return {};
}

void JobServer::accept() {
  acceptor_.async_accept(
      [this](std::error_code error, asio::local::stream_protocol::socket socket) {
        if (error) {
          log_warning("cannot accept a job: ", error.message());
          retry_.expires_after(std::chrono::seconds(1));
          return retry_.async_wait([this](std::error_code) { accept(); });
        }
        const auto peer = peer_of(socket.native_handle());
        if (peer && peer->uid == geteuid()) serve(std::move(socket), peer->pid);
        accept();
      });
}

void JobServer::serve(asio::local::stream_protocol::socket socket, pid_t pid) {
  // On a shared host, all users' sockets come out of the one daemon's descriptors.
  if (jobs_.size() >= kMaxJobsOfUser) return log_warning("a user has too many jobs");
  Result<LocalUser> user = LocalUser::of_peer(socket.native_handle());
  if (!user) return log_warning(user.error().message);
  const auto job = std::make_shared<Job>(std::make_shared<PlainSocket>(std::move(socket)));
  job->user = std::move(*user);
  job->status.pid = pid;
  job->earlier_writes = last_serial_;
  const auto place = jobs_.insert(jobs_.end(), job);
  const auto on_close = [this, place] {
    finish(**place);
    if ((*place)->stream) send_unsent(*place);
    jobs_.erase(place);
    share_undo();
  };
  job->socket->start({.on_message = [this, place](auto bytes) { return receive(*place, bytes); },
                      .on_close = on_close,
                      .on_sent = [this, place] { count_unread(**place); },
                      .admit = [this, place](size_t length) { return admit(**place, length); }});
}

bool JobServer::admit(Job& job, size_t length) {
  const bool owes = job.unanswered_bytes + job.unread_bytes > 0;
  job.is_paused =
      job.unread_bytes > kSendBacklogBytes || charged_bytes_ >= (owes ? 1 : 2) * kJobMessageBytes;
  has_paused_ |= job.is_paused;
  if (!job.is_paused) set_charge(job.arriving_bytes, length);
  return !job.is_paused;
}

bool JobServer::receive(const JobPtr& job, std::string_view bytes) {
  set_charge(job->arriving_bytes, 0);
  std::optional<ToDaemon> message = decode_job_message(bytes);
  if (!message) {
    send(*job, JobRefused{"the client cannot use what the job has sent it"});
    return false;
  }
  std::visit([&](auto& body) { handle(job, std::move(body)); }, *message);
  return true;
}

JobServer::Charge JobServer::charge(const JobPtr& job, size_t bytes) {
  set_charge(job->unanswered_bytes, job->unanswered_bytes + bytes);
  return {nullptr, [weak = std::weak_ptr(self_), job, bytes](void*) {
            if (const auto self = weak.lock())
              (*self)->set_charge(job->unanswered_bytes, job->unanswered_bytes - bytes);
          }};
}

void JobServer::set_charge(size_t& part, size_t bytes) {
  const size_t before = std::exchange(part, bytes);
  charged_bytes_ += bytes - before;
  // Not at once, since the engine may be in the middle of something.
  if (bytes < before && std::exchange(has_paused_, false))
    asio::post(retry_.get_executor(), [this] { resume_paused(); });
}

void JobServer::resume_paused() {
  std::vector<std::list<JobPtr>::iterator> paused;
  for (auto job = jobs_.begin(); job != jobs_.end(); ++job) {
    if ((*job)->is_paused) paused.push_back(job);
  }
  // They take turns at being first.
  if (!paused.empty()) jobs_.splice(jobs_.end(), jobs_, paused.front());
  for (const auto job : paused) (*job)->socket->resume();
}

void JobServer::send(Job& job, const ToJob& message) {
  // What fails as we stop is for the next daemon to answer.
  if (!job.socket || (job.greeted && engine_.stopped())) return;
  if (job.corrections > 0) return job.held_messages.push_back(message);
  job.socket->send(encode(message));
  count_unread(job);
  if (unread_bytes_ <= 2 * kJobMessageBytes) return;
  const JobPtr& worst = std::ranges::max(jobs_, {}, &Job::unread_bytes);
  if (worst->last_batch != 0) cut_off_.insert(*worst->stream);
  worst->socket->close();
  count_unread(*worst);
}

void JobServer::count_unread(Job& job) {
  const size_t bytes = job.socket ? job.socket->unsent_bytes() : 0;
  unread_bytes_ += bytes - job.unread_bytes;
  set_charge(job.unread_bytes, bytes);
}

// Those of its batches that are on their way may still pass: whole and in order, so a prefix.
void JobServer::finish(Job& job) {
  job.socket.reset();
  count_unread(job);
  set_charge(job.arriving_bytes, 0);
  keep_open(job, {});
  for (const auto& [file, write] : job.long_writes) kept_files_ -= write.is_kept;
  if (job.warmer) std::exchange(job.warmer, {})->stop();
  if (!job.stream) return job.temp_place.reset();
  if (job.temp_place) recoveries_++;  // from now, though its last batches may have long to wait
  job.quiet_at = engine_.job_deadlines().quiet_at(*job.stream);
  engine_.job_deadlines().remove(*job.stream);
  engine_.warnings().forget(*job.stream);
  if (job.status.misses > 0 || !history_.knows(job.hello)) {
    history_.learn(job.hello, std::move(*job.usage), engine_.cache().index());
  }
  job.usage = std::make_shared<Usage>();  // unanswered questions may keep the job for long
}

void JobServer::share_undo() {
  const auto runs = [](const JobPtr& job) { return job->stream.has_value(); };
  const uint64_t count = running_ = std::ranges::count_if(jobs_, runs);
  for (const JobPtr& job : jobs_) {
    if (!runs(job)) continue;
    // In powers of two, so that most arrivals change nothing.
    const uint64_t bytes = max_undo_ / std::bit_ceil(count);
    if (std::exchange(job->undo_share, bytes) != bytes) send(*job, UndoShare{bytes});
  }
}

void JobServer::handle(const JobPtr& job, JobHello hello) {
  const bool rejoins = hello.former_stream && hello.version >= 101 * kOldestVersion;
  const bool is_served =
      rejoins ? has_our_layout(hello.version) : hello.version == kLocalProtocolVersion;
  if (!is_served || std::exchange(job->greeted, true)) {
    return send(*job, JobRefused{"the client is of another version: restart it"});
  }
  // There is room for every job of an earlier daemon, since a refusal would end it.
  if (recoveries_ >= kMaxRecoveriesOfUser + (hello.former_stream ? kMaxJobsOfUser : 0))
    return send(
        *job, JobRefused{"too many of your jobs have left a $TMPDIR that is yet to be recovered"});
  const Result<Fd> index = open_file(engine_.cache().index().path(), O_RDONLY);
  if (!index || !job->socket->send_descriptor(index->get()))
    return send(*job, JobRefused{"the client has too many files open to start a job"});
  Leases& leases = engine_.leases();
  job->guards = engine_.held_locks().guards_of(job->status.pid);
  std::erase(job->guards, hello.former_stream);  // the holders of its locks have been killed
  // As when `flock FILE ahead run` has ended, and has left its lock to a background process.
  if (hello.former_stream && engine_.held_locks().has_lost_lock_below(job->status.pid))
    job->guards.push_back(HeldLocks::kLost);
  // A read under a lease would not tell it that one of those locks has been lost.
  if (leases.uses_fd() >= 0 && job->socket->send_descriptor(leases.uses_fd()) && leases.are_on() &&
      job->guards.empty()) {
    // A job that had another's number would take that one's reads for its own, and ignore them.
    static_assert(kMaxJobsOfUser < UINT16_MAX / 2);
    LeaseReader reader = leases.new_reader();
    while (std::ranges::find(jobs_, reader, &Job::lease_reader) != jobs_.end())
      reader = leases.new_reader();
    job->lease_reader = reader;
  }
  const Fd& exit_file = ExitTable::exit_file();
  if (exit_file && !job->socket->send_descriptor(exit_file.get()))
    return send(*job, JobRefused{"the client has too many files open to start a job"});
  leases.note_activity();
  job->hello = std::move(hello);
  Link& link = engine_.link();
  job->sent_before = engine_.router().bytes_sent();
  job->received_before = engine_.router().bytes_received();
  engine_.take_numbers(kJobInos, [this, job, &link, charged = charge(job, 4 * kQuestionBytes)](
                                     Result<InoRange> numbers) {
    if (!numbers) return send(*job, JobRefused{numbers.error().message});
    if (!job->socket) return;
    const uint64_t ticket =
        engine_.job_deadlines().add(StreamId{numbers->first}, job->hello.is_patient);
    job->stream = StreamId{numbers->first};
    if (job->hello.former_stream) engine_.closed_files().rejoin(*job->stream);
    notes_.add(job->status.pid, *job->stream, job->hello.former_stream);
    send(*job, JobWelcome{.stream = *job->stream,
                          .user = engine_.user(),
                          .segments_folder = engine_.cache().folder_for_jobs(),
                          .clock_offset = engine_.clock_offset_for_jobs(),
                          .round_trip = link.timing().round_trip(),
                          .space = space_,
                          .private_folders = private_folders_,
                          .plain_programs = plain_programs_,
                          .user_namespace = own_user_namespace(),
                          .clock = engine_.sequencer_clock(),
                          .lease_reader = static_cast<uint16_t>(job->lease_reader),
                          .boot_time = boot_time(),
                          .groups_generation = engine_.groups_generation(),
                          .has_no_holds = !clock_keeps_running_,
                          .exit_ticket = ExitTable::exit_file() ? ticket : 0,
                          .cluster = link.cluster(),
                          .has_gone_back = engine_.has_gone_back(),
                          .private_tmp = private_tmp_,
                          .shares_java_counters = shares_java_counters_,
                          .session = link.session_id()});
    share_undo();
    send(*job, InoRange{numbers->first + 1, numbers->count - 1, numbers->lease_signature});
    const auto pass_on = [this, job](const ToJob& warning) { send(*job, warning); };
    if (job->socket) engine_.warnings().begin(*job->stream, job->hello, pass_on);
    if (!engine_.router().trouble().empty() || !job->guards.empty()) handle(job, AskLink{});
  });
  link.measure_round_trip();
  refresh_space();
}

void JobServer::refresh_space() {
  if (Clock::now() < next_space_) return;
  next_space_ = Clock::now() + std::chrono::seconds(3);
  engine_.fetcher().fetch({FetchSpace{}}, [this](Fetcher::Outcome& outcome) {
    space_ = outcome.last.space;
    engine_.note_space(VolumeId::root, space_);
    for (const JobPtr& job : jobs_) job->space = space_;
  });
}

void JobServer::handle(const JobPtr& job, Batch batch) {
  if (batch.stream == job->hello.former_stream) return repeat_verdict(job, std::move(batch));
  if (batch.stream != job->stream) return send(*job, JobRefused{"not the job's stream"});
  if (batch.id <= job->last_batch) return send(*job, JobRefused{"a batch is out of order"});
  if (is_read_only_ && changes_share(batch))
    return send(*job, JobRefused{"the share is mounted read-only"});
  job->last_batch = batch.id;
  job->status.open_batches++;
  // The job could not tell when a hold had ended. Without one, it has those guesses checked again.
  if (!clock_keeps_running_) batch.hold = 0;
  // The job may have taken a lock since it began, through a descriptor that it has inherited.
  HeldLocks& locks = engine_.held_locks();
  if (const uint64_t now = locks.generation(); std::exchange(job->guards_generation, now) != now) {
    for (const StreamId guard : locks.guards_of_job(job->status.pid)) {
      if (guard != job->stream && guard != job->hello.former_stream &&
          std::ranges::count(job->guards, guard) == 0)
        job->guards.push_back(guard);
    }
  }
  batch.guards = job->guards = locks.still_held(std::move(job->guards));
  if (job->is_under_lock != locks.does_mount_hold_any(job->guards)) handle(job, AskLink{});
  size_t bytes = kQuestionBytes + batch.steps.size();
  UnsentBatch unsent{std::move(batch), {}, locks.note_jobs_batch(job->guards)};
  unsent.follows_writes = last_serial_;
  for (StepReader reader(unsent.batch.steps); const Step* step = reader.next();) {
    const auto* lock = std::get_if<Mutation>(step);
    // It has expired already, unless it gets another date as it is sent: see job_deadlines.h.
    if (lock) unsent.batch.expires = Expiry{};
    if (lock) bytes += kMutationBytes;
    if (!lock || lock->verb != Verb::lock || lock->has(Mutation::kOnlyTests)) continue;
    locks.parts_of_jobs.note(*job->stream, *lock);
    unsent.takes_lock |= lock->mode != F_UNLCK;
    if (lock->mode != F_WRLCK) unsent.follows = locks.last_batch();
  }
  unsent.charge = charge(job, bytes);
  job->unsent.push_back(std::move(unsent));
  send_unsent(job);
}

void JobServer::note_unsaved_writes(Ino file, uint64_t number) {
  unsaved_writes_[file].push_back({number, ++last_serial_, engine_.leases().withhold(file)});
  engine_.leases().count_unsaved_writes(file, 1);
}

bool JobServer::note_judged_writes(Ino file, uint64_t number) {
  const auto all = unsaved_writes_.find(file);
  if (all == unsaved_writes_.end()) return false;
  const auto judged = std::ranges::find(all->second, number, &UnsavedWrites::number);
  if (judged == all->second.end()) return false;
  const Judgement nothing_new;
  engine_.leases().judged(judged->withheld, &nothing_new);
  engine_.leases().count_unsaved_writes(file, -1);
  // Not at once, since the engine may be in the middle of something.
  for (auto& next : judged->next) asio::post(retry_.get_executor(), std::move(next));
  if (!barred_jobs_.empty()) asio::post(retry_.get_executor(), [this] { send_barred(); });
  all->second.erase(judged);
  if (all->second.empty()) unsaved_writes_.erase(all);
  return true;
}

void JobServer::send_barred() {
  for (const JobPtr& job : std::exchange(barred_jobs_, {})) send_unsent(job);
}

void JobServer::send_unsent(const JobPtr& job) {
  HeldLocks& locks = engine_.held_locks();
  const auto wake = [weak = std::weak_ptr(self_), executor = retry_.get_executor()] {
    if (weak.expired()) return;
    asio::post(executor, [weak] {
      if (const auto self = weak.lock()) (*self)->send_barred();
    });
  };
  barred_jobs_.insert(job);
  for (; !job->unsent.empty(); job->unsent.pop_front()) {
    UnsentBatch& next = job->unsent.front();
    if (awaits_claims(next) || awaits_stores(*job, next, wake) || is_barred(*job, next) ||
        !locks.may_job_release(*job->stream, next.follows, wake) ||
        awaits_turn_for_long_write(*job, next, wake))
      return;
    submit(job, std::move(next));
  }
  if (!job->socket && !locks.end_job(*job->stream, wake)) return;
  barred_jobs_.erase(job);
  if (!job->socket) locks.parts_of_jobs.end_job(*job->stream);
  if (!job->socket) engine_.closed_files().end_job(*job->stream);
  if (!job->socket) free_locks_once_quiet(job);
  // Timers and unanswered questions keep the job for longer, and must not keep its descriptors.
  if (!job->socket) end_stream(*job->stream, std::exchange(job->temp_place, {}));
}

void JobServer::submit(const JobPtr& job, UnsentBatch unsent) {
  const std::vector<uint32_t> spoiled = spoil_what_is_out_of_order(*job, unsent);
  const MappedFiles::Changes changes = mapped_files_.note_sending(unsent.batch);
  size_t uses = 0;
  for (const JobPtr& one : jobs_) uses += one->usage->size();
  auto usage = job->socket && uses < kMostUses ? job->usage : std::make_shared<Usage>();
  const std::map<Ino, bool> parts = note_sent_parts(*job, unsent.batch);
  std::vector<VacatedName> vacated = vacated_names(unsent.batch, engine_.cache().view());
  if (unsent.number != 0) job->guarded_batches.insert(unsent.number);
  engine_.submit(
      std::move(unsent.batch), std::move(usage),
      [this, job, parts, spoiled, changes, charged = unsent.charge, number = unsent.number,
       takes_lock = unsent.takes_lock, vacated = std::move(vacated)](Result<Verdict> verdict) {
        mapped_files_.note_verdict(changes,
                                   verdict && verdict->outcome == Verdict::Outcome::passed);
        if (job->guarded_batches.erase(number) > 0) engine_.held_locks().note_verdict(number);
        note_judged_parts(*job, parts, verdict && verdict->outcome == Verdict::Outcome::passed);
        if (takes_lock && job->socket && verdict && verdict->outcome == Verdict::Outcome::passed)
          engine_.held_locks().add_job(job->status.pid, *job->stream);
        job->status.open_batches--;
        if (!verdict) {
          if (verdict.error().code == ENOLCK) engine_.held_locks().note_fenced_job(*job->stream);
          const bool may_go_on = job->hello.is_patient && verdict.error().code == ENOLCK;
          return send(*job, JobRefused{verdict.error().message, may_go_on});
        }
        // `ahead run` is ending, and the job with it. Its later batches are skipped.
        job->has_expired |=
            verdict->has_expired() && !engine_.job_deadlines().is_alive(*job->stream);
        if (job->has_expired) return;
        send_to_mount(*verdict, spoiled);
        if (verdict->outcome == Verdict::Outcome::passed) await_corrected_names(job, vacated);
        send(*job, std::move(*verdict));
      },
      job->lease_reader);
  pass_cancelled_batches(*job);
  refresh_space();
}

void JobServer::handle(const JobPtr& job, Want want) {
  // Not before the first miss, so that a warm cache pays nothing for it.
  if (!want.fresh && job->status.misses++ == 0) {
    engine_.prefetcher().expect(history_.recall(job->hello));
    engine_.prefetcher().survey(job->hello.folder);
  }
  // A fresh answer stands in place of a guess.
  const auto writes = want.fresh ? unsaved_writes_.find(want.ino) : unsaved_writes_.end();
  auto ask = [this, job, want = std::move(want), charged = charge(job, kQuestionBytes)] {
    engine_.want(
        want,
        [this, job, want, charged, noted = note_question(job, want)](int error) {
          if (asks_again(job, error, want)) return;
          if (error == EIO) return send(*job, JobRefused{engine_.explain(error).message});
          send(*job, Supplied{want.id, error});
        },
        job->stream.value_or(StreamId{}), job->hello.first_stream);
  };
  writes == unsaved_writes_.end() ? ask() : writes->second.back().next.push_back(std::move(ask));
}

void JobServer::handle(const JobPtr& job, MoreInos) {
  engine_.take_numbers(
      kJobInos, [this, job, charged = charge(job, kQuestionBytes),
                 noted = note_question(job, {.ino = Ino::root})](Result<InoRange> numbers) {
        if (!numbers && asks_again(job, numbers.error().code, MoreInos{})) return;
        send(*job, numbers ? ToJob(*numbers) : JobRefused{numbers.error().message});
      });
}

void JobServer::handle(const JobPtr& job, AskLock ask) {
  ask.test.wanted.stream = job->stream.value_or(StreamId{});
  engine_.fetcher().fetch(
      {ask.test}, [this, job, ask, charged = charge(job, kQuestionBytes),
                   noted = note_question(job, {.ino = ask.test.ino})](Fetcher::Outcome& outcome) {
        if (asks_again(job, outcome.error, ask)) return;
        send(*job, LockReport{ask.id, outcome.error, outcome.last.conflict});
      });
}

void JobServer::handle(const JobPtr& job, AskLink ask) {
  if (ask.is_final && job->stream) engine_.job_deadlines().detach(*job->stream);
  if (ask.probed && job->stream) return engine_.router().aim(*job->stream, *ask.probed);
  const Link& link = engine_.link();
  const std::string trouble = trouble_of(*job);
  job->is_under_lock = engine_.held_locks().does_mount_hold_any(job->guards);
  send(*job, LinkReport{.round_trip = link.timing().round_trip(),
                        .bytes_sent = engine_.router().bytes_sent() - job->sent_before,
                        .bytes_received = engine_.router().bytes_received() - job->received_before,
                        .trouble = trouble.empty() ? engine_.router().trouble() : trouble,
                        .space = std::exchange(job->space, {}),
                        .clock_offset = engine_.clock_offset_for_jobs(),
                        .user = engine_.user(),
                        .groups_generation = engine_.groups_generation(),
                        .is_final = ask.is_final,
                        .loss = job->loss,
                        .losers = {job->losers.begin(), job->losers.end()},
                        .is_under_lock = job->is_under_lock,
                        .is_spared = trouble.empty(),
                        .down_alone = engine_.router().volumes_down_alone()});
  // Not at once, since a link may be in the middle of something.
  if (!trouble.empty())
    asio::post(retry_.get_executor(), [this, job] { pass_cancelled_batches(*job); });
}

void JobServer::handle(const JobPtr& job, OpenFiles files) {
  if (open_files_ - job->open_files.size() + files.inos.size() > kMaxOpenFilesOfJobs)
    return send(*job, JobRefused{"your jobs have too many files of the share open"});
  ClosedFiles& closes = engine_.closed_files();
  if (job->stream && files.has_rejoined) {
    // News of a close names the content's version, which only the earlier daemon was told.
    const std::span<const Ino> writable = files.writable();
    for (const Ino file : writable.first(std::min(writable.size(), kInodesKeptOpenAtOnce))) {
      closes.add_job(*job->stream, file);
      closes.add_writer(file);
      engine_.want(
          {.kind = Want::Kind::inode, .fresh = true, .ino = file},
          [&engine = engine_, file, charged = charge(job, kQuestionBytes)](int error) {
            if (Inode now; !error && engine.cache().view().find_inode(file, now))
              engine.closed_files().note_saved(file, now.content_version);
            engine.closed_files().remove_writer(file);
          },
          *job->stream,
          job->hello.first_stream);  // another's read would make its unsaved writes late
    }
  }
  if (job->stream) closes.note_survey(*job->stream, files);
  keep_open(*job, std::move(files.inos));
}

void JobServer::keep_open(Job& job, std::vector<Ino> inos) {
  for (const Ino ino : inos) engine_.hold(ino);
  for (const Ino ino : job.open_files) engine_.release(ino);
  open_files_ += inos.size() - job.open_files.size();
  job.open_files = std::move(inos);
}

void JobServer::handle(const JobPtr& tool, AskStatus) {
  ClientStatus status = engine_.status();
  status.mount_waits = mount_waits_of(local_user_, engine_.cache().index());
  status.distrusts_clock = !clock_keeps_running_;
  for (const JobPtr& job : jobs_) {
    if (!job->greeted) continue;
    JobStatus& shown = status.jobs.emplace_back(job->status);
    shown.folder = job->hello.folder;
    shown.command = job->hello.command;
    shown.age = (Clock::now() - job->started) / std::chrono::nanoseconds(1);
  }
  send(*tool, std::move(status));
}

void JobServer::handle(const JobPtr& tool, Warm warm) {
  if (tool->warmer) return;
  const auto warms = [](const JobPtr& job) { return job->warmer != nullptr; };
  if (static_cast<size_t>(std::ranges::count_if(jobs_, warms)) >= kMaxWarmingsOfUser)
    return send(*tool, JobRefused{"too many `ahead warm` commands are running"});
  tool->warmer = std::make_shared<Warmer>(
      engine_.fetcher(), engine_.demand_fetcher(),
      [this, tool](const WarmProgress& progress) { send(*tool, progress); });
  tool->warmer->start(warm.ino);
}

void JobServer::handle(const JobPtr& tool, AskServers ask) {
  if (const auto* fence = std::get_if<FenceStream>(&ask.question);
      fence && (fence->stream != tool->hello.former_stream || may_send_more(fence->stream)))
    return send(*tool, JobRefused{"not the job's former stream"});
  // A clone or an export comes after what the mount had taken for that volume when it began.
  for (auto& [file, writes] : unsaved_writes_) {
    if (writes.front().serial > tool->earlier_writes ||
        !reads_tree_in(ask.question, volume_of(file)) || may_hold_up_mount(*tool))
      continue;
    return writes.front().next.push_back(
        [this, tool, ask, charged = charge(tool, kMiB)] { handle(tool, ask); });
  }
  if (std::holds_alternative<FetchTree>(ask.question))
    tool->listed_handles = engine_.router().listed_handles();
  engine_.router().ask(std::move(ask.question), Lane::bulk,
                       [this, tool, charged = charge(tool, kMiB)](Reply reply) {
                         if (tool->listed_handles) tool->listed_handles->add(reply.facts);
                         send(*tool, std::move(reply));
                       });
}

void JobServer::note_loss(const std::vector<Ancestor>& lineage, int error) {
  for (const JobPtr& job : jobs_) {
    const auto own =
        std::ranges::find(lineage, static_cast<pid_t>(job->status.pid), &Ancestor::pid);
    if (own == lineage.end()) continue;
    job->loss = error;
    for (auto one = lineage.begin(); one != own && job->losers.size() < kMostLosers; ++one)
      job->losers.insert(one->own_pid);
  }
}

void JobServer::report_trouble() {
  for (const JobPtr& job : jobs_) {
    if (job->stream) handle(job, AskLink{});
  }
}

}  // namespace ahead::client
