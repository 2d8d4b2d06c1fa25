#include "server/volumes/follower.h"

namespace ahead::server::volumes {

using namespace std::chrono_literals;
using cluster::rest;

void Follower::run(std::stop_token stop) {
  cluster::Caller caller(tls_);
  do {
    const auto store = keeper_.open(std::bind_front(&Follower::ask_sources_for, this));
    if (!store && store.error().code != ENOENT) {
      keeper_.say(store.error().message);
      rest(stop, 1s);
    }
    if (store && !follow_any(caller, **store, stop)) return;
    if (store && (*store)->latest().sound()) copies_ = 0;
    if (store && !(*store)->latest().sound()) {
      keeper_.say("its copy is damaged, and no server that answers can mend it: see `ahead fsck`");
      rest(stop, 5s);
    }
  } while (copy_from_any(caller, stop));
}

bool Follower::copy_from_any(cluster::Caller& caller, std::stop_token stop) {
  keeper_.say("it is copying the store");
  while (!stop.stop_requested()) {
    const Status copied = copy_store(caller, source(copies_), stop);
    if (copied || copied.error().code != EINPROGRESS) copies_++;
    if (copied) return true;
    keeper_.say("it cannot copy the store: " + copied.error().message);
    rest(stop, copied.error().code == ENOSPC ? 5s : 200ms);
  }
  return false;
}

// Copying again takes long, so every source is asked first, and one that is silent gets some time.
bool Follower::follow_any(cluster::Caller& caller, Store& store, std::stop_token stop) {
  const std::jthread verifier([&](std::stop_token ending) { verify_copy(store, ending); });
  for (size_t turn = 0, refusals = 0;
       refusals < std::max<size_t>(keeper_.sources().size(), 1) && store.latest().sound();) {
    const Position before = keeper_.reach(store);
    const Status followed = keeper_.follow(caller, source(turn++), store, stop);
    if (stop.stop_requested()) return false;
    if (keeper_.reach(store) > before) refusals = 0;
    if (followed) {
      turn = 0;
      continue;
    }
    keeper_.say("it cannot follow the log: " + followed.error().message);
    refusals += followed.error().code == ESTALE;
    if (!rest(stop, followed.error().code == ENOSPC ? 1s : turn % 8 == 0 ? 200ms : 20ms))
      return false;
  }
  return true;
}

// The sources may delete their copies, or be lost, so this one counts only once it has been read
// through. That takes long, and the log must be followed meanwhile.
void Follower::verify_copy(Store& store, std::stop_token stop) {
  std::atomic<bool> gives_up = false;
  const std::stop_callback on_stop(stop, [&] { gives_up = true; });
  while (!keeper_.is_verified()) {
    if (verify(store, gives_up, std::bind_front(&Store::mend, &store)) && store.flush())
      keeper_.note_verified();
    if (!keeper_.is_verified() && (!store.latest().sound() || !rest(stop, 1s))) return;
  }
}

std::optional<std::string> Follower::ask_sources_for(const Hash& hash) const {
  cluster::Caller caller(tls_);
  for (auto& bytes : caller.ask_all(keeper_.sources(), cluster::GetChunk{hash}, 5s)) {
    if (bytes) return std::move(*bytes);
  }
  return std::nullopt;
}

Status Follower::copy_store(cluster::Caller& caller, const std::string& source,
                            std::stop_token stop) {
  if (source.empty()) return Error{EHOSTDOWN, "no server that has it answers"};
  AHEAD_TRY(keeper_.approach(caller, source));
  const cluster::Loan loan{
      .lender = caller.link_to(source),
      .borrower = self_,
      .is_worth_waiting =
          [&] {
            return bool(caller.ask_all({source}, cluster::ExchangeTables{UINT64_MAX}, 2s)[0]);
          },
      .make_room = [&](uint64_t bytes) { return check_room(bytes); },
      .short_round = 1s};
  const std::string incoming = folder_ + "/incoming";
  AHEAD_TRY(cluster::borrow_store(loan, incoming, stop));
  return keeper_.install(incoming);
}

Status Follower::check_room(uint64_t bytes) const {
  if (!is_nearly_full(folder_, bytes)) return {};
  return Error{ENOSPC, "its disk has too little room"};
}

std::string Follower::source(size_t turn) const {
  const std::vector<std::string> all = keeper_.sources();
  return all.empty() ? "" : all[turn % all.size()];
}

}  // namespace ahead::server::volumes
