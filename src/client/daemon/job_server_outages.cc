// How a job outlasts the servers' absence, and its earlier daemon, and its $TMPDIR the job.
#include <asio/post.hpp>

#include "base/log.h"
#include "client/daemon/job_server.h"

namespace ahead::client {
namespace {

// The pause between tries at a recovery doubles up to ten seconds. They end after ten minutes.
constexpr std::chrono::milliseconds kFirstPause(20);
constexpr unsigned kDoublings = 9, kMostTries = 68;

}  // namespace

// A fetch may serve the mount too, so it fails once the client's patience has run out.
bool JobServer::asks_again(const JobPtr& job, int error, ToDaemon question) {
  if (error != EIO || !job->hello.is_patient || !engine_.router().is_out_of_reach()) return false;
  asio::post(retry_.get_executor(), [this, job, question = std::move(question)] {
    if (job->socket) std::visit([&](const auto& body) { handle(job, body); }, question);
  });
  return true;
}

void JobServer::add_mount_streams(const std::vector<Ancestor>& lineage,
                                  const std::weak_ptr<JobDeadlines::MountStreams>& streams) {
  for (const JobPtr& job : jobs_) {
    const auto supervisor = static_cast<pid_t>(job->status.pid);
    if (job->stream && std::ranges::count(lineage, supervisor, &Ancestor::pid) > 0)
      engine_.job_deadlines().add_mount_streams(*job->stream, streams);
  }
}

bool JobServer::may_send_more(StreamId stream) const {
  const auto is_it = [&](const JobPtr& job) { return job->stream == stream; };
  return std::ranges::any_of(jobs_, is_it) || std::ranges::any_of(barred_jobs_, is_it);
}

void JobServer::repeat_verdict(const JobPtr& job, Batch batch) {
  if (may_send_more(batch.stream) || engine_.router().has_open_batches(batch.stream))
    return send(*job, JobRefused{"the job's former stream is in use"});
  if (job->stream) engine_.closed_files().rejoin(*job->stream, batch);
  batch.after = 0;
  batch.expires = Expiry{};  // so it could not be saved now, even if it had not been before
  const Charge charged = charge(job, batch.steps.size());
  engine_.submit(std::move(batch), nullptr, [this, job, charged](Result<Verdict> verdict) {
    if (verdict) return send(*job, std::move(*verdict));
    send(*job, JobRefused{verdict.error().message});
  });
}

void JobServer::handle(const JobPtr& job, OutdatedInodes outdated) {
  for (const auto& [handle, home] : outdated.handles)
    engine_.cache().index().keep_handle(handle, home);
  for (const InodeVersions& folder : outdated.folders)
    engine_.cache().index().forget_names_before(folder.ino, folder.content_version);
  if (outdated.inos.empty()) return;
  for (const Ino ino : outdated.inos) engine_.cache().index().forget_inode(ino);
  const Charge charged = charge(job, kKiB + outdated.inos.size() * sizeof(Inode));
  engine_.fetcher().fetch({.question = FetchInodes{std::move(outdated.inos)}, .lane = Lane::bulk},
                          [charged](Fetcher::Outcome&) {});
}

void JobServer::handle(const JobPtr& job, GuardedFolder folder) {
  job->temp_place =
      SeenPlace::by(static_cast<pid_t>(job->status.pid), job->user, {std::move(folder.place)});
}

// The servers must remember the stream until its job's $TMPDIR has been brought up to date.
void JobServer::end_stream(StreamId stream, const std::optional<SeenPlace>& temp_place) {
  if (!temp_place) return forget_stream(stream);
  recover_temp_folder(stream, *temp_place, 0);
}

void JobServer::recover_temp_folder(StreamId stream, const SeenPlace& place, unsigned failures) {
  const auto go_on = [=, this](const Status& outcome) {
    if (!outcome && failures == kDoublings)
      log_warning("cannot yet open ", place.as_named.shown(), ": ", outcome.error().message);
    if (!outcome && (failures < kMostTries || !engine_.router().trouble().empty()))
      return recover_temp_folder(stream, place, failures + 1);
    if (!outcome) cut_off_.insert(stream);  // its next visitor has the gate try again
    recoveries_--;
    forget_stream(stream);
  };
  temp_recovery_.recover(place, [this, failures, go_on](const Status& outcome) {
    const auto timer = std::make_shared<asio::steady_timer>(retry_.get_executor());
    if (!outcome) timer->expires_after(kFirstPause * (1 << std::min(failures, kDoublings)));
    timer->async_wait([timer, go_on, outcome](auto) { go_on(outcome); });
  });
}

// A job that has been cut off may ask the next daemon which of its batches were saved.
void JobServer::forget_stream(StreamId stream) {
  if (cut_off_.erase(stream) == 0) return engine_.router().end_stream(stream);
  for (const auto& [volume, points] : engine_.router().seen())
    engine_.router().ask(FenceStream{root_of(volume), stream}, Lane::urgent, [](const Reply&) {});
}

}  // namespace ahead::client
