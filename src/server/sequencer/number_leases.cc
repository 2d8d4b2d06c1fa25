#include "server/sequencer/number_leases.h"

#include "base/log.h"

namespace ahead::server {
namespace {

// The bits above are kept for a snapshot and a volume.
constexpr uint64_t kLeases = kLaterVolumeBit / kLeaseInos;
constexpr Time kSinglesCountedFor = 60 * kSecond;

// Nothing stops an inode and a stream from having the same number, so they are recorded apart.
Ino as_used_number(StreamId stream) {
  return in_slot(SnapshotSlot::remains, Ino{static_cast<uint64_t>(stream)});
}

}  // namespace

std::optional<Ino> NumberLeases::grant(uint32_t uid, Time now) {
  User& user = users_[uid];
  if (user.next % kLeasesPerExtent != 0) {
    // Finding the extent's row makes the answer wait until that is saved.
    AHEAD_CHECK(is_leased_to(state_, user.next * kLeaseInos, uid) || !state_.store().sound());
    return Ino{user.next++ * kLeaseInos};
  }

  if (now - user.singles_since > kSinglesCountedFor) user.singles = 0, user.singles_since = now;
  const bool is_extent = ++user.singles > kSingleLeasesPerUser;
  const uint64_t count = is_extent ? kLeasesPerExtent : 1;
  // The first range is nobody's: it holds the root.
  const ShareRow& share = *state_.find(share_key());
  const uint64_t first = (share.leases / count + 1) * count, last = first + count - 1;
  if (const NumbersTakenRow* const row = state_.find(numbers_taken_key(uid)))
    user.taken = std::max(user.taken, row->leases);
  if (last >= kLeases || user.taken > (kLeases - share.leases) / 2) {
    if (!std::exchange(user.was_refused, true)) {
      log_warning("uid ", uid, " has had ", user.taken, " ranges of inode numbers, and only ",
                  kLeases - share.leases - 1, " are left: no more of its clients can start");
    }
    return std::nullopt;
  }
  user.taken += last - share.leases;
  state_.change(numbers_taken_key(uid)) = NumbersTakenRow{user.taken};
  state_.change(share_key())->leases = last;
  state_.change(lease_key(first * kLeaseInos)) = LeaseRow{uid, is_extent};
  state_.keep();
  if (is_extent) user.next = first + 1;
  return Ino{first * kLeaseInos};
}

uint64_t NumberLeases::signature_of(uint64_t first, uint32_t uid) {
  std::string text = "number lease";
  append_encoded(text, first, uid, state_.find(share_key())->secret);
  const Hash hash = hash_chunk(text + '.');
  uint64_t signature = 0;
  std::memcpy(&signature, hash.bytes.data(), sizeof signature);
  return signature;
}

bool NumberLeases::adopt(std::span<const SignedLease> leases, uint32_t uid, SessionId session) {
  for (const auto& [first, signature] : leases.first(std::min(leases.size(), kMaxLeasesPerBatch))) {
    const LeaseRow* const row = state_.find(lease_key(first));
    const bool is_own =
        row && row->uid == uid && (row->session == session || row->session == SessionId{});
    if (is_own || signature != signature_of(first, uid)) continue;
    if (row) return false;
    if (is_leased_to(state_, first, uid)) continue;
    state_.change(lease_key(first)) = LeaseRow{.uid = uid, .session = session};
    state_.keep();
  }
  return true;
}

void NumberLeases::skip_past(uint64_t lease) {
  if (state_.find(share_key())->leases >= std::min(lease, kLeases - 1)) return;
  state_.change(share_key())->leases = std::min(lease, kLeases - 1);
  state_.keep();
}

uint64_t past_lost_leases(uint64_t leases, uint64_t random) {
  const uint64_t least = (kLeases - leases) / 1024;
  return leases + least + random % (2 * least + 1);
}

std::optional<uint32_t> user_of_number(StateCache& state, uint64_t number) {
  if (const LeaseRow* const own = state.find(lease_key(number))) return own->uid;
  constexpr uint64_t kExtentInos = kLeasesPerExtent * kLeaseInos;
  const LeaseRow* const first = state.find(lease_key(number / kExtentInos * kExtentInos));
  return first && first->is_extent ? std::optional(first->uid) : std::nullopt;
}

void note_collected(StateCache& state, Ino ino) {
  std::optional<UsedNumbersRow>& row = state.change(used_numbers_key(ino));
  (row ? *row : row.emplace()).add(ino);
}

bool has_been_used(StateCache& state, Ino ino) {
  const UsedNumbersRow* const row = state.find(used_numbers_key(ino));
  if (state.find(ino) || (row && row->has(ino))) return true;
  // This is the only trace of one that was collected before version 8.
  return state.has_snapshots() && state.find(in_slot(SnapshotSlot::remains, ino));
}

void note_untraced_leases(StateCache& state) {
  const ShareRow share = *state.find(share_key());
  const bool is_root = share.volume == VolumeId::root;
  uint64_t last_untraced = 0, last = 0;
  absl::flat_hash_map<uint32_t, uint64_t> taken;
  state.store().scan(prefix_of(Table::leases), {}, [&](auto key, auto value) {
    const LeaseRow row = decode<LeaseRow>(value).value_or(LeaseRow{});
    const uint64_t first = number_of(key);
    if (!is_root && row.session == SessionId{}) last_untraced = first;
    // As grant() counts them, with those that it passes over before an extent.
    taken[row.uid] += row.is_extent ? kLeasesPerExtent + (first - last - 1) % kLeasesPerExtent : 1;
    last = first + (row.is_extent ? kLeasesPerExtent - 1 : 0);
    return true;
  });
  // The root volume's rows do not say how old they are, but only since version 8 are they counted.
  const auto has_uncounted = [&](const auto& user) {
    const NumbersTakenRow* const counted = state.find(numbers_taken_key(user.first));
    return !counted || counted->leases < user.second;
  };
  if (is_root && std::ranges::any_of(taken, has_uncounted)) last_untraced = share.leases;
  if (last_untraced != 0) state.change(share_key())->last_untraced_lease = last_untraced;
}

void leap_if_untraced(StateCache& state, Ino ino) {
  constexpr Version kLeap = Version{1} << 48;
  if (number_within_volume(ino) / kLeaseInos > state.find(share_key())->last_untraced_lease) return;
  Inode& inode = state.change(inode_key(ino))->inode;
  for (Version* const version : {&inode.version, &inode.content_version, &inode.access_version})
    *version += kLeap;
}

void note_ended(StateCache& state, StreamId stream) {
  note_collected(state, as_used_number(stream));
}

bool has_ended(StateCache& state, StreamId stream) {
  const UsedNumbersRow* const ended = state.find(used_numbers_key(as_used_number(stream)));
  return ended && ended->has(as_used_number(stream));
}

bool is_private_to(StateCache& state, const InodeRow& row, StreamId stream) {
  return stream != StreamId{} && row.private_to == stream && !has_ended(state, stream);
}

}  // namespace ahead::server
