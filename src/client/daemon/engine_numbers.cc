// How the engine hands out the numbers that it leases from the root volume.
#include "client/daemon/engine.h"

namespace ahead::client {

void Engine::take_numbers(uint64_t count, std::function<void(Result<InoRange>)> done) {
  takers_.push_back({count, std::move(done)});
  serve_takers();
}

void Engine::serve_takers() {
  // A job leaves most of its range unused, and the root volume has only so many leases to give.
  constexpr uint64_t kRationedInos = 32, kInosOfShortLease = 128;
  const bool is_short = router_.uses_later_volumes();
  const uint64_t size = is_short ? kShortLeaseInos : kLeaseInos;
  for (InoRange& lease : leases_)
    lease.count = std::min(lease.count, size - std::min(size, lease.first % kLeaseInos));
  while (!takers_.empty() && !leases_.empty()) {
    InoRange& lease = leases_.front();
    // Only the root volume has more, and it may be down for long.
    const uint64_t count = std::min(takers_.front().count, leasing_   ? kRationedInos
                                                           : is_short ? kInosOfShortLease
                                                                      : size);
    if (lease.count < count) {
      leases_.pop_front();
      continue;
    }
    const Taker taker = std::move(takers_.front());
    takers_.pop_front();
    lease.count -= count;
    const uint64_t first = std::exchange(lease.first, lease.first + count);
    taker.done(InoRange{first, count, router_.signature_of_lease(first)});
  }
  if (leasing_ || (!leases_.empty() && leases_.back().count > size / 2)) return;
  leasing_ = true;
  router_.ask(LeaseInos{}, Lane::urgent, [this](Reply reply) {
    leasing_ = false;
    if (!reply.lease) {
      for (const Taker& taker : std::exchange(takers_, {})) taker.done(explain(EIO));
      return;
    }
    leases_.push_back({static_cast<uint64_t>(*reply.lease), kLeaseInos});
    serve_takers();
  });
}

}  // namespace ahead::client
