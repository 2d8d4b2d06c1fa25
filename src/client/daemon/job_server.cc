#include "client/daemon/job_server.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <bit>

#include "base/clock.h"
#include "base/log.h"
#include "base/program.h"

namespace ahead::client {
namespace {

constexpr uint64_t kJobInos = 16 * 1024;

std::optional<ucred> peer_of(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) < 0) return std::nullopt;
  return peer;
}

// A job's runtime reads the kernel's clock. The daemon's may be another, if a preloaded library has
// shifted it, as libfaketime and `ahead-lab client --skew` do.
Time clock_offset_for_jobs(const Link& link) {
  timespec kernel{};
  ::syscall(SYS_clock_gettime, CLOCK_REALTIME, &kernel);
  const Time shift = wall_time().count() - (kernel.tv_sec * kSecond + kernel.tv_nsec);
  return link.timing().clock_offset() + (std::abs(shift) > kSecond / 2 ? shift : 0);
}

}  // namespace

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
  const auto job = std::make_shared<Job>(std::make_shared<PlainSocket>(std::move(socket)));
  job->status.pid = pid;
  const auto place = jobs_.insert(jobs_.end(), job);
  const auto on_message = [this, place](std::string_view bytes) {
    auto message = decode<ToDaemon>(bytes);
    if (message) std::visit([&](auto& body) { handle(*place, std::move(body)); }, *message);
    return message.has_value();
  };
  const auto on_close = [this, place] {
    finish(**place);
    jobs_.erase(place);
    share_undo();
  };
  job->socket->start({on_message, on_close});
}

// The batches that it sent still go to the server: whole ones in order, so a consistent prefix.
void JobServer::finish(Job& job) {
  if (job.warmer) std::exchange(job.warmer, {})->stop();
  if (!job.stream) return;
  engine_.router().end_stream(*job.stream);
  if (job.status.misses > 0 || !history_.knows(job.hello)) {
    history_.learn(job.hello, std::move(job.usage), engine_.cache().index());
  }
}

void JobServer::share_undo() {
  const auto runs = [](const JobPtr& job) { return job->stream.has_value(); };
  const uint64_t count = running_ = std::ranges::count_if(jobs_, runs);
  for (const JobPtr& job : jobs_) {
    if (!runs(job)) continue;
    // In powers of two, so that most arrivals change nothing.
    const uint64_t bytes = max_undo_ / std::bit_ceil(count);
    if (std::exchange(job->undo_share, bytes) != bytes) job->send(UndoShare{bytes});
  }
}

void JobServer::handle(const JobPtr& job, JobHello hello) {
  if (hello.version != kLocalProtocolVersion || std::exchange(job->greeted, true)) {
    return job->send(JobRefused{"the client is of another version: restart it"});
  }
  const Result<Fd> index = open_file(engine_.cache().index().path(), O_RDONLY);
  if (!index || !job->socket->send_descriptor(index->get()))
    return job->send(JobRefused{"the client has too many files open to start a job"});
  Leases& leases = engine_.leases();
  if (leases.uses_fd() >= 0 && job->socket->send_descriptor(leases.uses_fd()))
    job->lease_reader = leases.new_reader();
  leases.note_activity();
  job->hello = std::move(hello);
  job->guards = engine_.held_locks().guards_of(job->status.pid);
  Link& link = engine_.link();
  job->sent_before = engine_.router().bytes_sent();
  job->received_before = engine_.router().bytes_received();
  engine_.take_numbers(kJobInos, [this, job, &link](Result<InoRange> numbers) {
    if (!numbers) return job->send(JobRefused{numbers.error().message});
    job->stream = StreamId{numbers->first};
    job->send(JobWelcome{.stream = *job->stream,
                         .user = engine_.user(),
                         .segments_folder = engine_.cache().segments().folder(),
                         .clock_offset = clock_offset_for_jobs(link),
                         .round_trip = link.timing().round_trip(),
                         .space = space_,
                         .private_folders = private_folders_,
                         .plain_programs = plain_programs_,
                         .user_namespace = own_user_namespace(),
                         .clock = engine_.sequencer_clock(),
                         .lease_reader = static_cast<uint16_t>(job->lease_reader),
                         .boot_time = boot_time()});
    share_undo();
    job->send(InoRange{numbers->first + 1, numbers->count - 1});
    if (!engine_.router().trouble().empty()) handle(job, AskLink{});
  });
  link.measure_round_trip();
  refresh_space();
}

void JobServer::refresh_space() {
  if (Clock::now() < next_space_) return;
  next_space_ = Clock::now() + std::chrono::seconds(3);
  engine_.fetcher().fetch({FetchSpace{}}, [this](Fetcher::Outcome& outcome) {
    space_ = outcome.last.space;
    for (const JobPtr& job : jobs_) job->space = space_;
  });
}

void JobServer::handle(const JobPtr& job, Batch batch) {
  if (batch.stream != job->stream) return job->send(JobRefused{"not the job's stream"});
  job->status.open_batches++;
  // The job could not tell when a hold had ended. Without one, it has those guesses checked again.
  if (!clock_keeps_running_) batch.hold = 0;
  // The job may have taken a lock since it began, through a descriptor that it has inherited.
  HeldLocks& locks = engine_.held_locks();
  if (const uint64_t now = locks.generation(); std::exchange(job->guards_generation, now) != now) {
    for (const StreamId guard : locks.guards_of(job->status.pid)) {
      if (std::ranges::count(job->guards, guard) == 0) job->guards.push_back(guard);
    }
  }
  batch.guards = job->guards = locks.still_held(std::move(job->guards));
  engine_.submit(
      std::move(batch), &job->usage,
      [job, &locks, number = locks.note_jobs_batch(job->guards)](Result<Verdict> verdict) {
        locks.note_verdict(number);
        job->status.open_batches--;
        if (!verdict) return job->send(JobRefused{verdict.error().message});
        job->send(std::move(*verdict));
      },
      job->lease_reader);
  refresh_space();
}

void JobServer::handle(const JobPtr& job, Want want) {
  // Not before the first miss, so that a warm cache pays nothing for it.
  if (!want.fresh && job->status.misses++ == 0) {
    engine_.prefetcher().expect(history_.recall(job->hello));
    engine_.prefetcher().survey(job->hello.folder);
  }
  const uint64_t id = want.id;
  engine_.want(
      std::move(want),
      [this, job, id](int error) {
        if (error == EIO) return job->send(JobRefused{engine_.explain(error).message});
        job->send(Supplied{id, error});
      },
      job->stream.value_or(StreamId{}));
}

void JobServer::handle(const JobPtr& job, MoreInos) {
  engine_.take_numbers(kJobInos, [job](Result<InoRange> numbers) {
    job->send(numbers ? ToJob(*numbers) : JobRefused{numbers.error().message});
  });
}

void JobServer::handle(const JobPtr& job, AskLock ask) {
  ask.test.wanted.stream = job->stream.value_or(StreamId{});
  engine_.fetcher().fetch({ask.test}, [job, id = ask.id](Fetcher::Outcome& outcome) {
    job->send(LockReport{id, outcome.error, outcome.last.conflict});
  });
}

void JobServer::handle(const JobPtr& job, AskLink) {
  const Link& link = engine_.link();
  job->send(LinkReport{.round_trip = link.timing().round_trip(),
                       .bytes_sent = engine_.router().bytes_sent() - job->sent_before,
                       .bytes_received = engine_.router().bytes_received() - job->received_before,
                       .trouble = engine_.router().trouble(),
                       .space = std::exchange(job->space, {}),
                       .clock_offset = clock_offset_for_jobs(link),
                       .user = engine_.user()});
}

void JobServer::handle(const JobPtr& tool, AskStatus) {
  ClientStatus status = engine_.status();
  for (const JobPtr& job : jobs_) {
    if (!job->greeted) continue;
    JobStatus& shown = status.jobs.emplace_back(job->status);
    shown.folder = job->hello.folder;
    shown.command = job->hello.command;
    shown.age = (Clock::now() - job->started) / std::chrono::nanoseconds(1);
  }
  tool->send(std::move(status));
}

void JobServer::handle(const JobPtr& tool, Warm warm) {
  if (tool->warmer) return;
  tool->warmer =
      std::make_shared<Warmer>(engine_.fetcher(), engine_.demand_fetcher(),
                               [tool](const WarmProgress& progress) { tool->send(progress); });
  tool->warmer->start(warm.ino);
}

void JobServer::handle(const JobPtr& tool, AskServers ask) {
  const bool is_report = std::holds_alternative<ReportReads>(ask.question);
  const bool is_allowed = is_report || std::holds_alternative<ListQuotas>(ask.question) ||
                          std::holds_alternative<FetchTree>(ask.question);
  if (!is_allowed) return tool->send(Reply{.error = EINVAL});
  if (!is_report && engine_.link().version() < 7) {
    return tool->send(
        JobRefused{"the servers were of an older release when this client connected"});
  }
  engine_.router().ask(std::move(ask.question), Lane::bulk,
                       [tool](Reply reply) { tool->send(std::move(reply)); });
}

void JobServer::report_trouble() {
  for (const JobPtr& job : jobs_) {
    if (job->stream) handle(job, AskLink{});
  }
}

}  // namespace ahead::client
