#include "server/cluster/refill.h"

#include <filesystem>

#include "base/durable.h"
#include "base/log.h"
#include "base/units.h"
#include "server/cluster/etcd_log.h"
#include "server/cluster/file_fetcher.h"
#include "server/cluster/snapshots.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kLeastSpareBytes = 16 * kMiB;  // that a copy leaves for etcd and the blobs
constexpr FormatVersion kGetChunksVersion = 13;

// Another lender's packs would all have to be fetched, so it is worth waiting about as long as that
// takes, and at least for a restart.
Clock::duration worth_waiting_for(uint64_t shelved_bytes) {
  constexpr uint64_t kBytesPerSecond = 200 * kMiB;
  return shelved_bytes == 0 ? 0s : 10s + 1s * int64_t(shelved_bytes / kBytesPerSecond);
}

}  // namespace

void FillTally::note(const void* volume, Filling filling) {
  const std::lock_guard lock(mutex_);
  under_way_[volume] = filling;
  publish();
}

void FillTally::end(const void* volume) {
  const std::lock_guard lock(mutex_);
  const auto ended = under_way_.extract(volume);
  if (!ended) return;
  ended_bytes_ = under_way_.empty() ? 0 : ended_bytes_ + ended.mapped().all_bytes;
  publish();
}

void FillTally::publish() {
  Filling sum{ended_bytes_, ended_bytes_};
  for (const auto& [volume, one] : under_way_) {
    sum.copied_bytes += one.copied_bytes;
    sum.all_bytes += one.all_bytes;
    sum.bytes_per_second += one.bytes_per_second;
  }
  group_.publish(
      [&](Report& self) { self.filling = under_way_.empty() ? std::nullopt : std::optional(sum); });
}

Status Refill::replace(const std::string& folder, std::stop_token stop) {
  const std::lock_guard lock(mutex_);
  // With an older store than this, entries would be lost that are no longer in the log.
  const auto control = context_.etcd_log.control(1s);
  AHEAD_TRY(control);
  const PeerView view = context_.peers.view();
  const Position least = std::max({control->trimmed, view.self.released, Position{1}});

  may_have_shelf_ = true;
  AHEAD_TRY(remove_tree(passing_ + "/new"));
  AHEAD_TRY(shelf_.load());
  if (!stuck_since_) stuck_since_ = Clock::now();
  const auto lender = choose_lender(view, least);
  AHEAD_TRY(lender);
  last_lender_ = *lender;
  const uint64_t shelved = shelf_.lender() == *lender ? shelf_.bytes() : 0;
  log_info("copying the store of server ", *lender,
           shelved > 0 ? ", of which it has " + format_size(shelved) + " already" : "");

  const Status copied = copy(*lender, least, folder, stop);
  if (!copied) context_.peers.publish([](Report& self) { self.copying_from = 0; });
  if (shelf_.bytes() > shelved) stuck_since_.reset();
  if (copied || copied.error().code == kDamagedCopy.code || copied.error().code == ENOSPC) forget();
  return copied;
}

// Not the same one twice running, in case its store is the damaged one; and not the sequencer,
// which has enough to do, if another is as far along.
Result<ServerId> Refill::choose_lender(const PeerView& view, Position least) {
  Position wanted = least;
  for (const Report& peer : view.heard) wanted = std::max(wanted, peer.released);
  if (view.membership().find(shelf_.lender()) &&
      Clock::now() < *stuck_since_ + worth_waiting_for(shelf_.bytes())) {
    const Report* const earlier = view.find(shelf_.lender());
    if (earlier && earlier->store_open && earlier->applied >= wanted) return earlier->id;
    return Error{EAGAIN, concat("it has part of the store of server ", shelf_.lender(),
                                ", and waits for that server")};
  }
  const auto merit = [&](const Report& peer) {
    return std::tuple(peer.store_open && peer.applied >= wanted, peer.id != last_lender_,
                      peer.id == shelf_.lender(), !peer.leading);
  };
  const auto best = std::ranges::max_element(view.heard, {}, merit);
  if (best == view.heard.end() || !std::get<0>(merit(*best)))
    return Error{EAGAIN, "no other server has a store that is recent enough"};
  return best->id;
}

// One that is down now may be back long before the copy is done.
std::vector<Loan::Helper> Refill::helpers_of(ServerId lender, const PeerView& view) const {
  std::vector<Loan::Helper> helpers;
  for (const Member& member : view.membership().members) {
    const auto link = context_.peers.link(member.id);
    if (!link || member.id == lender) continue;
    helpers.push_back({link, [&peers = context_.peers, id = member.id] {
                         const PeerView now = peers.view();
                         const Report* const peer = now.find(id);
                         return peer && peer->store_open &&
                                peer->newest_version >= kGetChunksVersion;
                       }});
  }
  return helpers;
}

Status Refill::copy(ServerId lender, Position least, const std::string& folder,
                    std::stop_token stop) {
  Peers& peers = context_.peers;
  const PeerView view = peers.view();
  const std::string incoming = passing_ + "/new", old = passing_ + "/old";
  std::optional<Result<std::unique_ptr<Store>>> own;  // opened if some chunk is nowhere else
  bool has_own = true, lacks_room = false;
  const auto find_chunk = [&](const Hash& hash) -> std::optional<std::string> {
    if (auto bytes = borrow_chunk(peers, hash)) return bytes;
    if (!own) own = Store::open_to_read(folder);
    auto chunk = *own ? (**own)->sound_chunk(hash) : std::nullopt;
    return chunk ? std::optional(std::move(chunk->bytes)) : std::nullopt;
  };
  // A server that was away must be able to return to a disk that is more than half full.
  const auto make_room = [&](uint64_t bytes) -> Status {
    const auto has_newer = [&](const Report& voter) {
      return voter.id != view.self.id && voter.store_open && voter.released >= least;
    };
    if (!is_nearly_full(incoming, bytes)) return {};
    if (has_own && peers.view().majority(has_newer)) {
      log_warning("removing its own store to make room, since a majority hold newer ones");
      own.reset();
      AHEAD_TRY(supersede_store(folder, old, ""));
      has_own = false;
    }
    std::error_code why;
    if (std::filesystem::space(incoming, why).available > bytes + kLeastSpareBytes) return {};
    lacks_room = true;
    return Error{has_own ? EAGAIN : ENOSPC,
                 has_own
                     ? "there is no room for two, and too few others hold one to give up its own"
                     : "the disk is too small for the store of the other servers"};
  };
  const auto ask_to_keep_log = [&] {
    const PeerView now = peers.view();
    if (const Report* const report = now.find(lender))
      peers.publish([&](Report& self) { self.copying_from = report->applied; });
  };
  Filling shown;
  std::optional<std::pair<Clock::time_point, uint64_t>> first;  // a time, and the bytes by then
  const auto show_progress = [&](uint64_t copied, uint64_t all) {
    if (!first || copied < first->second) first = {Clock::now(), copied};
    const std::chrono::duration<double> taken = Clock::now() - first->first;
    const double rate = taken < 500ms ? 0 : double(copied - first->second) / taken.count();
    tally_.note(this, shown = {copied, all, uint64_t(rate)});
  };
  const Loan loan{.lender = peers.link(lender),
                  .borrower = view.self.id,
                  .is_worth_waiting = [&] { return peers.view().find(lender) != nullptr; },
                  .make_room = make_room,
                  .find_chunk = find_chunk,
                  .before_round = ask_to_keep_log,
                  .on_progress = show_progress,
                  .helpers = helpers_of(lender, view),
                  .shelf = &shelf_,
                  .lender_id = lender};
  if (!loan.lender) return Error{EHOSTDOWN, "the server has been removed"};
  const auto borrowed = borrow_store(loan, incoming, stop);
  if (first) tally_.note(this, {shown.copied_bytes, shown.all_bytes});
  if (lacks_room) forget();
  AHEAD_TRY(borrowed);
  if (borrowed->applied < least) {
    AHEAD_TRY(remove_tree(incoming));
    return Error{EAGAIN, "the copy is older than its server said"};
  }
  // Refusing it would leave all the rest with one copy too few, for good.
  if (borrowed->lost_chunks > 0)
    log_error(borrowed->lost_chunks, " chunks are damaged on every server that answers");
  own.reset();
  return supersede_store(folder, old, incoming);
}

void Refill::abandon() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock && may_have_shelf_) forget();
}

void Refill::forget() {
  stuck_since_.reset();
  tally_.end(this);
  may_have_shelf_ = !shelf_.clear();
}

}  // namespace ahead::server::cluster
