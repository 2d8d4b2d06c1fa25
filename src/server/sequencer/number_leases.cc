#include "server/sequencer/number_leases.h"

namespace ahead::server {
namespace {

// The top byte of a number is kept for its volume.
constexpr uint64_t kLeases = (uint64_t{1} << 56) / kLeaseInos;

}  // namespace

std::optional<Ino> NumberLeases::grant(uint32_t uid) {
  User& user = users_[uid];
  if (user.next % kLeasesPerExtent != 0) {
    // Finding the extent's row makes the answer wait until that is saved.
    AHEAD_CHECK(is_leased_to(state_, user.next * kLeaseInos, uid) || !state_.store().sound());
    return Ino{user.next++ * kLeaseInos};
  }

  const bool is_extent = ++user.singles > kSingleLeasesPerUser;
  const uint64_t count = is_extent ? kLeasesPerExtent : 1;
  // The first range is nobody's: it holds the root.
  const uint64_t first = (state_.find(share_key())->leases / count + 1) * count;
  if (first + count > kLeases) return std::nullopt;
  state_.change(share_key())->leases = first + count - 1;
  state_.change(lease_key(first * kLeaseInos)) = LeaseRow{uid, is_extent};
  state_.keep();
  if (is_extent) user.next = first + 1;
  return Ino{first * kLeaseInos};
}

bool is_leased_to(StateCache& state, uint64_t number, uint32_t uid) {
  if (const LeaseRow* const own = state.find(lease_key(number))) return own->uid == uid;
  constexpr uint64_t kExtentInos = kLeasesPerExtent * kLeaseInos;
  const LeaseRow* const first = state.find(lease_key(number / kExtentInos * kExtentInos));
  return first && first->is_extent && first->uid == uid;
}

}  // namespace ahead::server
