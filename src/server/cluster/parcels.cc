#include "server/cluster/parcels.h"

#include <fcntl.h>
#include <xxhash.h>

#include <asio/post.hpp>

#include "base/clock.h"
#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

constexpr auto kResendAfter = 50ms;
constexpr auto kAwaitNext = 250ms;  // after one parcel has arrived

ParcelName name_for(Position last, std::string_view bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {.last = last, .hash = {hash.high64, hash.low64}};
}

}  // namespace

Shipment::Shipment(Position last, std::string bytes, std::function<void()> progress)
    : bytes_(std::move(bytes)), name_(name_for(last, bytes_)), progress_(std::move(progress)) {}

Result<bool> Shipment::arrived(const PeerView& view) const {
  std::lock_guard lock(mutex_);
  AHEAD_TRY(written_);
  const size_t voters =
      std::ranges::count_if(holders_, [&](ServerId id) { return view.roster().votes(id); });
  return holders_.contains(view.self.id) && voters >= view.roster().majority();
}

bool Shipment::is_stuck_here(ServerId self, Clock::duration patience) const {
  std::lock_guard lock(mutex_);
  if (holders_.empty() || holders_.contains(self)) return false;
  // If every disk is slow, another sequencer would only have to begin again.
  return Clock::now() - began_ > patience + 4 * quickest_;
}

std::vector<ServerId> Shipment::take_targets(const PeerView& view) {
  std::lock_guard lock(mutex_);
  std::vector<ServerId> targets;
  for (const Seat& seat : view.roster().seats) {
    if (!view.find(seat.id) || not_before_[seat.id] > Clock::now()) continue;
    not_before_[seat.id] = Clock::time_point::max();
    targets.push_back(seat.id);
  }
  return targets;
}

void Shipment::settle(ServerId server, bool holds) {
  std::unique_lock lock(mutex_);
  if (holds && holders_.empty()) quickest_ = Clock::now() - began_;
  if (holds) holders_.insert(server);
  if (!holds && written_) not_before_[server] = Clock::now() + kResendAfter;
  lock.unlock();
  progress_();
}

// Two threads may write one parcel at once, but only ever the same bytes.
Status Parcels::put(const ParcelName& name, std::string_view bytes) {
  if (name_for(name.last, bytes) != name) return Error{EIO, "a parcel arrived damaged"};
  const std::string path = path_of(name);
  const auto file = open_file(path, O_WRONLY | O_CREAT);
  AHEAD_TRY(file);
  if (const Status written = write_all(file->get(), bytes); !written) {
    return Error{written.error().code, path + ": " + written.error().message};
  }
  if (::ftruncate(file->get(), bytes.size()) != 0 || ::fdatasync(file->get()) != 0) {
    return system_error(path);
  }
  return sync_path(folder_);
}

Status Parcels::receive(const ParcelName& name, std::string_view bytes) {
  AHEAD_TRY(put(name, bytes));
  std::lock_guard lock(mutex_);
  newest_ = std::max(newest_, name.last);
  received_at_ = Clock::now();
  received_.notify_all();
  return {};
}

// A server that the majority has left a little behind must not ask for a second copy of each
// parcel, which would leave it further behind.
Result<std::string> Parcels::get_or_await(const ParcelName& name) {
  for (const Clock::time_point end = Clock::now() + kAwaitNext;;) {
    std::unique_lock lock(mutex_);
    const Clock::time_point latest = received_at_;
    const bool overtaken = newest_ > name.last;
    lock.unlock();
    auto bytes = get(name);
    if (bytes || overtaken || Clock::now() >= end) return bytes;
    lock.lock();
    if (!received_.wait_until(lock, latest + kAwaitNext, [&] { return received_at_ != latest; }))
      return bytes;
  }
}

Result<std::string> Parcels::get(const ParcelName& name) const {
  const auto file = open_file(path_of(name), O_RDONLY);
  AHEAD_TRY(file);
  std::string bytes(std::clamp<off_t>(::lseek(file->get(), 0, SEEK_END), 0, kParcelBytes), '\0');
  if (::pread(file->get(), bytes.data(), bytes.size(), 0) < 0 ||
      name_for(name.last, bytes) != name) {
    return Error{ENOENT, path_of(name) + " is damaged or half written"};
  }
  return bytes;
}

void Parcels::sweep(Position trimmed) {
  const auto names = list_folder(folder_);
  if (!names) return;
  for (const std::string& name : *names) {
    if (std::strtoull(name.c_str(), nullptr, 10) <= trimmed) {
      ::unlink((folder_ + "/" + name).c_str());
    }
  }
}

void Parcels::ship(const std::shared_ptr<Shipment>& shipment, const PeerView& view) {
  std::vector<ServerId> targets = shipment->take_targets(view);
  if (std::erase(targets, view.self.id)) {
    writing_own_++;
    asio::post(workers_, [this, shipment, self = view.self.id] {
      const Status written = put(shipment->name_, shipment->bytes_);
      writing_own_--;
      {
        std::lock_guard lock(shipment->mutex_);
        shipment->written_ = written;
      }
      shipment->settle(self, bool(written));
    });
  }
  if (targets.empty()) return;
  asio::post(workers_, [this, shipment, targets] {
    const Question question(PutParcel{.name = shipment->name_, .bytes = shipment->bytes_});
    // A slow peer must not keep the bytes alive once the others have them.
    const std::weak_ptr<Shipment> awaited = shipment;
    for (const ServerId id : targets) {
      const auto link = peers_.link(id);
      if (!link) continue;
      link->call(question, [awaited, id](const Result<std::string>& answer) {
        if (const auto shipment = awaited.lock()) shipment->settle(id, bool(answer));
      });
    }
  });
}

Result<std::string> Parcels::obtain(const ParcelName& name) {
  if (auto bytes = get_or_await(name)) return bytes;
  Error why{ENOENT, concat("no server that is up holds entry ", name.last)};
  for (const Report& peer : peers_.view().heard) {
    auto bytes = peers_.ask(peer.id, GetParcel{name}, 10s);
    if (bytes && name_for(name.last, *bytes) == name) {
      AHEAD_TRY(put(name, *bytes));
      return bytes;
    }
    if (bytes || bytes.error().code != ENOENT) why.code = EAGAIN;
  }
  return why;
}

std::string Parcels::path_of(const ParcelName& name) const {
  return concat(folder_, "/", name.last, "-", std::hex, name.hash[0], name.hash[1]);
}

}  // namespace ahead::server::cluster
