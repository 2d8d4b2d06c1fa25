#include "server/cluster/blob_store.h"

#include <asio/post.hpp>

#include "base/clock.h"
#include "base/log.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

constexpr auto kResendAfter = 50ms;
constexpr auto kAwaitNext = 250ms;  // after one blob has arrived

}  // namespace

BlobReplication::BlobReplication(Position last, std::string bytes, std::function<void()> progress)
    : bytes_(std::move(bytes)), name_(name_for(last, bytes_)), progress_(std::move(progress)) {}

bool BlobReplication::is_held_by_majority(const PeerView& view) const {
  std::lock_guard lock(mutex_);
  const size_t voters =
      std::ranges::count_if(holders_, [&](ServerId id) { return view.membership().votes(id); });
  return voters >= view.membership().majority();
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

Status BlobStore::receive(const BlobName& name, std::string_view bytes) {
  if (name_for(name.last, bytes) != name) return Error{EIO, "a blob arrived damaged"};
  AHEAD_TRY(files_.put(name, bytes));
  std::lock_guard lock(mutex_);
  newest_ = std::max(newest_, name.last);
  received_at_ = Clock::now();
  received_.notify_all();
  return {};
}

// A server that the majority has left a little behind must not ask for a second copy of each
// blob, which would leave it further behind.
Result<std::string> BlobStore::get_or_await(const BlobName& name) {
  for (const Clock::time_point end = Clock::now() + kAwaitNext;;) {
    std::unique_lock lock(mutex_);
    const Clock::time_point latest = received_at_;
    const bool overtaken = newest_ > name.last;
    lock.unlock();
    auto bytes = files_.get(name);
    if (bytes || overtaken || Clock::now() >= end) return bytes;
    lock.lock();
    if (!received_.wait_until(lock, latest + kAwaitNext, [&] { return received_at_ != latest; }))
      return bytes;
  }
}

void BlobStore::ship(const std::shared_ptr<BlobReplication>& replication, const PeerView& view) {
  std::vector<ServerId> targets = replication->take_targets(view);
  if (std::erase(targets, view.self.id)) {
    own_backlog_bytes_ += replication->bytes_.size();
    const auto slot = files_.reserve(replication->name_, replication->bytes_, replication);
    asio::post(writers_, [this, replication, slot, self = view.self.id] {
      const Status written = files_.put(replication->name_, replication->bytes_, slot);
      if (!written) {
        std::lock_guard lock(mutex_);
        if (own_status_) own_status_ = written;
      }
      own_backlog_bytes_ -= replication->bytes_.size();
      own_writes_++;
      replication->settle(self, bool(written));
    });
  }
  if (targets.empty()) return;
  asio::post(senders_, [this, replication, targets] {
    const Question question(PutBlob{.name = replication->name_, .bytes = replication->bytes_});
    // A slow peer must not keep the bytes alive once the others have them.
    const std::weak_ptr<BlobReplication> awaited = replication;
    for (const ServerId id : targets) {
      const auto link = peers_.link(id);
      if (!link) continue;
      link->call(question, [awaited, id](const Result<std::string>& answer) {
        if (const auto replication = awaited.lock()) replication->settle(id, bool(answer));
      });
    }
  });
}

Status BlobStore::own_status() const {
  std::lock_guard lock(mutex_);
  return own_status_;
}

Result<std::string> BlobStore::obtain(const BlobName& name) {
  if (auto bytes = get_or_await(name)) return bytes;
  Error why{ENOENT, concat("no server that is up holds entry ", name.last)};
  for (const Report& peer : peers_.view().heard) {
    auto bytes = peers_.ask(peer.id, GetBlob{name}, 10s);
    if (bytes && name_for(name.last, *bytes) == name) {
      AHEAD_TRY(files_.put(name, *bytes));
      return bytes;
    }
    if (bytes || bytes.error().code != ENOENT) why.code = EAGAIN;
  }
  return why;
}

}  // namespace ahead::server::cluster
