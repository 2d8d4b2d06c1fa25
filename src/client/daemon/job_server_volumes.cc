// How a volume that is down holds up only the jobs, and the locks, that need it.
#include <asio/post.hpp>
#include <ranges>

#include "client/daemon/job_server.h"

namespace ahead::client {
namespace {

constexpr std::chrono::seconds kUsualEnding(1);  // of a stream whose servers all answer

// A look-up goes on into the volumes on its path, whose names are cached by the time that it does.
std::set<VolumeId> volumes_asked_by(const Want& want, const CacheView& cache) {
  std::set volumes = {volume_of(want.ino)};
  if (want.kind != Want::Kind::name) return volumes;
  const std::string path = want.name + "/" + want.rest;
  Ino at = want.ino;
  for (const auto name : std::views::split(path, '/')) {
    if (!name.empty()) at = cache.find_name(at, {name.begin(), name.end()}).value_or(Ino::none);
    if (at == Ino::none) break;
    volumes.insert(volume_of(at));
  }
  return volumes;
}

}  // namespace

JobServer::Charge JobServer::note_question(const JobPtr& job, Want about) {
  const auto place = job->questions.insert(job->questions.end(), std::move(about));
  return {nullptr, [job, place](void*) { job->questions.erase(place); }};
}

std::string JobServer::trouble_of(const Job& job) const {
  const Router& router = engine_.router();
  if (router.are_all_down()) return router.trouble();
  std::string trouble = job.stream ? router.trouble_of(*job.stream) : "";
  if (router.volumes_down().empty()) return trouble;
  for (const Want& question : job.questions) {
    for (const VolumeId volume : volumes_asked_by(question, engine_.cache().view())) {
      if (trouble.empty()) trouble = router.trouble_with(volume);
    }
  }
  return trouble;
}

// Or a shell whose command was cancelled could do nothing more until that volume was back.
void JobServer::pass_cancelled_batches(const Job& job) {
  Router& router = engine_.router();
  if (!job.stream || router.are_all_down() || router.trouble_of(*job.stream).empty()) return;
  router.skip_forgotten(*job.stream);
  if (!job.hello.takes_batches_back) return;
  // Changes wait in their job, where they can be cancelled and take no room from other jobs. Not at
  // once, since a batch may be in the middle of being submitted.
  asio::post(retry_.get_executor(), [this, &router, stream = job.stream] {
    const auto owner = std::ranges::find(jobs_, stream, &Job::stream);
    if (owner == jobs_.end()) return;
    router.skip_forgotten(*stream);
    if (!router.may_give_back(*stream)) return;
    handle(*owner, AskLink{});  // so that it knows what is down
    router.give_back(*stream);
  });
}

// Its stream ends only once every batch has a verdict. But one that has expired has been logged by
// now or never will be, so the next holder of a lock cannot get ahead of it.
void JobServer::free_locks_once_quiet(const JobPtr& job) {
  if (!engine_.router().has_open_batches(*job->stream) && !job->temp_place) return;
  const auto timer = std::make_shared<asio::steady_timer>(
      retry_.get_executor(), std::max(job->quiet_at, Clock::now() + kUsualEnding));
  timer->async_wait([this, job, timer](std::error_code) {
    for (const uint64_t number : std::exchange(job->guarded_batches, {}))
      engine_.held_locks().note_verdict(number);
    Router& router = engine_.router();
    for (const VolumeId volume : router.volumes_locked_by(*job->stream))
      router.ask(FenceStream{root_of(volume), *job->stream}, Lane::urgent, [](const Reply&) {});
  });
}

}  // namespace ahead::client
