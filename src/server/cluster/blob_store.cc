#include "server/cluster/blob_store.h"

#include "base/clock.h"
#include "base/log.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

constexpr auto kResendAfter = 50ms;
constexpr auto kAwaitNext = 250ms;  // after one blob has arrived

// Until the version rises, an operator may put a server back to a release that reads no frames, and
// that removes their files. It rises as soon as every server is new and up.
bool may_go_back(const PeerView& view) {
  FormatVersion version = std::max(view.self.cluster_version, view.common_version());
  for (const Report& peer : view.heard) version = std::max(version, peer.cluster_version);
  return version < kBlobFramesVersion;
}

}  // namespace

bool BlobReplication::is_held_by_majority(const Membership& membership) const {
  std::lock_guard lock(mutex_);
  const size_t voters =
      std::ranges::count_if(holders_, [&](ServerId id) { return membership.votes(id); });
  return voters >= membership.majority();
}

bool BlobReplication::is_held_by(ServerId server) const {
  std::lock_guard lock(mutex_);
  return holders_.contains(server);
}

std::vector<ServerId> BlobReplication::take_targets(const PeerView& view) {
  std::lock_guard lock(mutex_);
  std::vector<ServerId> targets;
  for (const Member& member : view.membership().members) {
    if (!view.find(member.id) || not_before_[member.id] > Clock::now()) continue;
    not_before_[member.id] = Clock::time_point::max();
    targets.push_back(member.id);
  }
  return targets;
}

void BlobReplication::settle(ServerId server, bool holds) {
  std::unique_lock lock(mutex_);
  if (holds) holders_.insert(server);
  if (!holds) not_before_[server] = Clock::now() + kResendAfter;
  lock.unlock();
  progress_();
}

BlobStore::BlobStore(std::string folder, Peers& peers) : log_(std::move(folder)), peers_(peers) {
  using enum BlobLog::Kind;
  for (const BlobLog::Kind kind : {small, large, large}) {
    savers_.emplace_back([this, kind](std::stop_token stop) {
      pthread_setname_np(pthread_self(), "blob saver");
      while (log_.await_unsaved(kind, stop)) log_.save(kind, may_go_back(peers_.view()));
    });
  }
}

void BlobStore::receive(Blob blob, BlobLog::Done done) {
  if (blob.bytes.empty() || blob.bytes.size() > kBlobBytes ||
      name_for(blob.name.last, blob.bytes) != blob.name)
    return done(Error{EIO, "a blob arrived damaged"});
  // One connection brings no more than this, but the sequencer may dial again and again.
  if (log_.unsaved_bytes() > kPeerBacklogBytes) return done(Error{EAGAIN, "its disk is behind"});
  const Position last = blob.name.last;
  log_.append(std::move(blob), [this, last, done = std::move(done)](const Status& saved) {
    done(saved);
    std::lock_guard lock(mutex_);
    newest_ = std::max(newest_, last);
    saved_at_ = Clock::now();
    saved_.notify_all();
  });
}

// A server that the majority has left a little behind must not ask for a second copy of each
// blob, which would leave it further behind.
Result<Blob> BlobStore::get_or_await(const BlobName& name) {
  for (const Clock::time_point end = Clock::now() + kAwaitNext;;) {
    std::unique_lock lock(mutex_);
    const Clock::time_point latest = saved_at_;
    const bool overtaken = newest_ > name.last;
    lock.unlock();
    auto blob = log_.get(name);
    const bool has_come = !blob && blob.error().code == EAGAIN;
    if (blob || (overtaken && !has_come) || Clock::now() >= end) return blob;
    lock.lock();
    // Nothing tells of one that this server has shipped itself, so that is looked for again.
    const Clock::time_point until = has_come ? Clock::now() + 5ms : latest + kAwaitNext;
    if (!saved_.wait_until(lock, until, [&] { return saved_at_ != latest; }) && !has_come)
      return blob;
  }
}

void BlobStore::ship(const std::shared_ptr<BlobReplication>& replication, const PeerView& view) {
  std::vector<ServerId> targets = replication->take_targets(view);
  const Blob& blob = replication->blob_;
  if (std::erase(targets, view.self.id)) {
    own_backlog_bytes_ += blob.bytes.size();
    log_.append(blob, [this, replication, self = view.self.id](const Status& saved) {
      if (!saved) {
        std::lock_guard lock(mutex_);
        if (own_status_) own_status_ = saved;
      }
      own_backlog_bytes_ -= replication->size();
      own_writes_++;
      replication->settle(self, bool(saved));
    });
  }
  if (targets.empty()) return;
  const Question question(PutBlob{.name = blob.name, .bytes = blob.bytes});
  // A slow peer must not keep the bytes alive once the others have them.
  const std::weak_ptr<BlobReplication> awaited = replication;
  for (const ServerId id : targets) {
    const auto link = peers_.link(id);
    if (!link) continue;
    link->call(question, [awaited, id](const Result<std::string>& answer) {
      if (const auto replication = awaited.lock()) replication->settle(id, bool(answer));
    });
  }
}

Status BlobStore::own_status() const {
  std::lock_guard lock(mutex_);
  return own_status_;
}

Result<Blob> BlobStore::obtain(const BlobName& name) {
  if (auto blob = get_or_await(name); blob || blob.error().code == EAGAIN) return blob;
  Error why{ENOENT, concat("no server that is up holds entry ", name.last)};
  for (const Report& peer : peers_.view().heard) {
    auto bytes = peers_.ask(peer.id, GetBlob{name}, 10s);
    if (bytes && name_for(name.last, *bytes) == name) {
      const Blob blob = Blob::own(name, std::move(*bytes));
      const auto saved = std::make_shared<std::promise<Status>>();
      log_.append(blob, [saved](const Status& status) { saved->set_value(status); });
      AHEAD_TRY(saved->get_future().get());
      return blob;
    }
    if (bytes || bytes.error().code != ENOENT) why.code = EAGAIN;
  }
  return why;
}

}  // namespace ahead::server::cluster
