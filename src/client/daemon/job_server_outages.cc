// How a job outlasts the servers' absence, and its earlier daemon.
#include <asio/post.hpp>

#include "client/daemon/job_server.h"

namespace ahead::client {

// A fetch may serve the mount too, so it fails once the client's patience has run out.
bool JobServer::asks_again(const JobPtr& job, int error, ToDaemon question) {
  if (error != EIO || !job->hello.is_patient || !engine_.router().is_out_of_reach()) return false;
  asio::post(retry_.get_executor(), [this, job, question = std::move(question)] {
    if (job->socket) std::visit([&](const auto& body) { handle(job, body); }, question);
  });
  return true;
}

void JobServer::repeat_verdict(const JobPtr& job, Batch batch) {
  if (may_send_more(batch.stream) || engine_.router().has_open_batches(batch.stream))
    return send(*job, JobRefused{"the job's former stream is in use"});
  batch.after = 0;
  batch.expires = Expiry{};  // so it could not be saved now, even if it had not been before
  const Charge charged = charge(job, batch.steps.size());
  engine_.submit(std::move(batch), nullptr, [this, job, charged](Result<Verdict> verdict) {
    if (verdict) return send(*job, std::move(*verdict));
    send(*job, JobRefused{verdict.error().message});
  });
}

void JobServer::handle(const JobPtr& job, OutdatedInodes outdated) {
  if (outdated.inos.empty()) return;
  for (const Ino ino : outdated.inos) engine_.cache().index().forget_inode(ino);
  const Charge charged = charge(job, outdated.inos.size() * sizeof(Inode));
  engine_.fetcher().fetch({.question = FetchInodes{std::move(outdated.inos)}, .lane = Lane::bulk},
                          [charged](Fetcher::Outcome&) {});
}

// A job that has been cut off may ask the next daemon which of its batches were saved.
void JobServer::forget_stream(StreamId stream) {
  if (cut_off_.erase(stream) == 0 || engine_.router().has_met_older_than(kFenceStreamVersion))
    return engine_.router().end_stream(stream);
  for (const auto& [volume, points] : engine_.router().seen())
    engine_.router().ask(FenceStream{root_of(volume), stream}, Lane::urgent, [](const Reply&) {});
}

}  // namespace ahead::client
