// The engine's part in the promotion of a standby: see docs/internals/standby.md.
#include "base/durable.h"
#include "base/log.h"
#include "client/daemon/engine.h"

namespace ahead::client {
namespace {

// For which this process starts afresh. A shared host's other clients may not have heard of it yet.
std::mutex promotion_mutex;
std::optional<Promotion> promotion_of_process;

}  // namespace

void Engine::note_receipts(const Batch& batch, const Judgement& judgement) {
  const Verdict& verdict = judgement.verdict;
  if (verdict.outcome != Verdict::Outcome::passed || verdict.inodes.empty() || !judgement.point)
    return;
  const VolumeId volume = volume_of(verdict.inodes.front().ino);
  if (const std::optional<uint64_t> at_standby = router_.link(volume).at_standby())
    receipts_.note(batch, router_.site(), volume, judgement.point->position, *at_standby);
}

// The kernel, the jobs and the open files all know of versions that the new site will give to other
// changes. A new run of the daemon is the one way that all of them are made to forget.
void Engine::leave_note_of_losses(const Promotion& promotion) {
  has_noted_losses_ = true;
  if (const std::lock_guard lock(promotion_mutex); !promotion_of_process)
    promotion_of_process = promotion;
  const Losses losses = receipts_.lacking_in(promotion, cache_.index());
  if (!losses.paths.empty())
    log_error("its saved changes to ", losses.paths.size(),
              " paths are lost: see `ahead standby lost`");
  const Status noted = save_note_of_losses(config_, losses);
  if (!noted) log_error(noted.error().message);
  if (noted) receipts_.clear(), receipts_.save();
  if (noted && config_.start_afresh) return config_.start_afresh();
  router_.stop({EIO,
                "the standby has been promoted, and lacks changes that this client has seen: "
                "restart the client"});
}

// After the cache has been restored, and before it forgets what a promotion has lost.
void Engine::resume_receipts() {
  if (auto losses = receipts_.resume(cluster_, router_.promotion(), cache_.index())) {
    if (unreported_ && unreported_->site == losses->site) {
      std::ranges::copy(unreported_->paths, std::back_inserter(losses->paths));
      losses->has_more |= unreported_->has_more;
    }
    tidy(unreported_.emplace(*std::move(losses)));
    if (const Status noted = save_note_of_losses(config_, *unreported_); !noted)
      log_error(noted.error().message);
  }
  receipts_.save();
  for (const auto& [volume, saved_at] : receipts_.latest()) router_.link(volume);
}

// An earlier daemon's changes count too, even in a volume that this one has yet to reach.
std::vector<StandbyProgress> Engine::standby_progress() const {
  std::vector<StandbyProgress> all = router_.standby_progress();
  for (const auto& [volume, saved_at] : receipts_.latest()) {
    if (std::ranges::count(all, uint32_t(volume), &StandbyProgress::volume) == 0)
      all.push_back({uint32_t(volume), saved_at});
  }
  return all;
}

void Engine::note_losses_before_stop() {
  for (const StandbyProgress& one : router_.standby_progress())
    receipts_.drop_through(VolumeId{one.volume}, one.at_standby.value_or(0));
  receipts_.save();
  std::unique_lock lock(promotion_mutex);
  const std::optional<Promotion> promotion = promotion_of_process;
  lock.unlock();
  if (!promotion || has_noted_losses_ || promotion->site <= router_.site()) return;
  for (const auto& [volume, points] : router_.seen()) {
    for (const LogPoint& point : points) {
      if (!promotion->has(volume, point.position)) return leave_note_of_losses(*promotion);
    }
  }
}

// A daemon that ended before it heard of a promotion has not said what it had seen. So its jobs and
// its unsent writes may follow from any change that is lost.
void Engine::note_site(bool is_first_welcome) {
  const Promotion& latest = router_.promotion();
  if (latest.site == 0) return;
  const std::string path = config_.notes_folder() + "/site";
  const auto bytes = read_file(path);
  const SiteNumber noted = bytes ? decode<SiteNumber>(*bytes).value_or(0) : 0;
  if (noted == latest.site) return;
  if (!is_first_welcome) receipts_.clear(), receipts_.save();  // the new site has them all
  if (is_first_welcome && (!latest.is_whole || !latest.emptied.empty() || latest.site != noted + 1))
    follows_a_loss_ = has_gone_back_ = true;
  if (const Status saved = replace_file(path, encode(latest.site)); !saved)
    log_warning(saved.error().message);
}

void Engine::report_losses() {
  if (!unreported_) return;
  router_.ask(ReportLosses{*unreported_}, Lane::bulk, [this](const Reply& reply) {
    if (reply.error) return;  // the next Welcome tries again
    unreported_.reset();
    remove_note_of_losses(config_);
  });
}

}  // namespace ahead::client
