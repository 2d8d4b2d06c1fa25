#include "server/sequencer/state/wants.h"

#include "wire/protocol/steps.h"

namespace ahead::server {

Wants Wants::of(const Batch& batch, VolumeId volume) {
  constexpr size_t kUsualRows = 48, kUsualKeyBytes = 16;
  Wants wants;
  wants.rows.reserve(kUsualRows);
  wants.keys.reserve(kUsualRows * kUsualKeyBytes);
  const auto add = [&](std::string_view key) {
    wants.rows.push_back(
        {hash_key(key), uint32_t(wants.keys.size()), uint16_t(key.size()), table_of(key)});
    wants.keys += key;
  };
  Ino last_ino{}, last_folder{};
  const auto add_inode = [&](Ino ino, Ino& last) {
    if (ino == Ino::none || std::exchange(last, ino) == ino) return;
    add(inode_key(ino));
    if (!is_frozen(ino)) return;
    // For today's walls. Left to be read one by one, they could take an honest batch over its
    // budget.
    add(inode_key(live_of(ino)));
    add(inode_key(in_slot(SnapshotSlot::remains, ino)));
  };
  const auto add_name = [&](Ino folder, std::string_view name) {
    add_inode(folder, last_folder);
    if (!name.empty() && name.size() <= kMaxName) add(name_key(folder, name));
  };

  add(lease_key(static_cast<uint64_t>(batch.stream)));
  add(stream_key(batch.stream));
  for (const StreamId guard : batch.guards) add(stream_key(guard));
  StepReader reader(batch.steps);
  // A batch is given up once it is over its budget.
  for (uint32_t left = kMaxBatchWork / kWorkPerStep; const auto step = reader.next();) {
    if (left-- == 0) break;
    if (const auto* guess = std::get_if<Guess>(&*step)) {
      if (volume_of(*guess) != volume) continue;
      if (guess->name.empty()) {
        add_inode(guess->ino, last_ino);
      } else {
        add_name(guess->ino, guess->name);
      }
    } else {
      const Mutation& mutation = std::get<Mutation>(*step);
      add_inode(mutation.ino, last_ino);
      add_name(mutation.folder, mutation.name);
      add_name(mutation.to_folder, mutation.to_name);
    }
  }
  return wants;
}

}  // namespace ahead::server
