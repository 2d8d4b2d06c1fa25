#include "server/sequencer/state/wants.h"

#include "wire/protocol/steps.h"

namespace ahead::server {
namespace {

// A batch is given up once it is over its budget.
constexpr uint32_t kMostSteps = kMaxBatchWork / kWorkPerStep;

class Lister {
 public:
  explicit Lister(Wants& wants) : wants_(wants) {}

  void add(std::string_view key) {
    wants_.rows.push_back(
        {hash_key(key), uint32_t(wants_.keys.size()), uint16_t(key.size()), table_of(key)});
    wants_.keys += key;
  }
  void add(const Guess& guess) {
    guess.name.empty() ? add_inode(guess.ino, last_ino_) : add_name(guess.ino, guess.name);
  }
  void add(const Mutation& mutation) {
    add_inode(mutation.ino, last_ino_);
    add_name(mutation.folder, mutation.name);
    add_name(mutation.to_folder, mutation.to_name);
    for (const Ino folder : {mutation.folder, mutation.to_folder}) {
      if (folder != Ino::none && std::exchange(last_summed_, folder) != folder)
        add(folder_sum_key(folder));
    }
  }

 private:
  void add_inode(Ino ino, Ino& last) {
    if (ino == Ino::none || std::exchange(last, ino) == ino) return;
    add(inode_key(ino));
    if (!is_frozen(ino)) return;
    // For today's walls. Left to be read one by one, they could take an honest batch over its
    // budget.
    add(inode_key(live_of(ino)));
    add(inode_key(in_slot(SnapshotSlot::remains, ino)));
  }
  void add_name(Ino folder, std::string_view name) {
    add_inode(folder, last_folder_);
    if (!name.empty() && name.size() <= kMaxName) add(name_key(folder, name));
  }

  Wants& wants_;
  Ino last_ino_{}, last_folder_{}, last_summed_{};
};

// Whether the step's stamp is one of those that are `chosen`.
bool is_behind(const Batch& batch, uint32_t step, const std::vector<bool>& chosen) {
  const FolderStamp* const stamp = chosen.empty() ? nullptr : batch.stamps->of_step(step);
  return stamp && chosen[stamp - batch.stamps->folders.data()];
}

}  // namespace

Wants Wants::of(const Batch& batch, VolumeId volume) {
  constexpr size_t kUsualRows = 48, kUsualKeyBytes = 16;
  Wants wants;
  wants.rows.reserve(kUsualRows);
  wants.keys.reserve(kUsualRows * kUsualKeyBytes);
  Lister lister(wants);
  lister.add(lease_key(static_cast<uint64_t>(batch.stream)));
  lister.add(stream_key(batch.stream));
  for (const StreamId guard : batch.guards) lister.add(stream_key(guard));
  if (batch.has_stamps() && batch.may_use_stamps()) {
    for (const FolderStamp& stamp : batch.stamps->folders) {
      wants.stamped.push_back(volume_of(stamp.folder) == volume && !in_snapshot(stamp.folder));
      if (!wants.stamped.back()) continue;
      lister.add(inode_key(stamp.folder));
      if (stamp.files) lister.add(folder_sum_key(stamp.folder));
    }
  }
  StepReader reader(batch.steps);
  for (uint32_t index = 0; index < kMostSteps; index++) {
    wants.digest.before(batch, index, reader);
    const Step* const step = reader.next();
    if (!step) break;
    if (index > 0 && index % kStepsPerStretch == 0) {
      if (wants.stretches.empty()) wants.stretches.push_back(0);
      wants.stretches.push_back(wants.rows.size());
    }
    const Guess* const guess = std::get_if<Guess>(step);
    if (!guess) {
      lister.add(std::get<Mutation>(*step));
    } else if (volume_of(*guess) == volume) {
      is_behind(batch, index, wants.stamped) ? wants.digest.add(batch, index, *guess)
                                             : lister.add(*guess);
    }
  }
  return wants;
}

bool Wants::add_behind_stamps(const Batch& batch, const std::vector<bool>& moved) {
  if (std::ranges::count(moved, true) == 0) return false;
  for (size_t i = 0; i < moved.size(); i++) stamped[i] = stamped[i] && !moved[i];
  Lister lister(*this);
  StepWalk walk(batch, &digest);
  for (uint32_t index = 0; index < digest.facts.size(); index++) {
    if (digest.fact_of(index) && is_behind(batch, index, moved))
      lister.add(std::get<Guess>(*walk.at(index)));
  }
  return true;
}

}  // namespace ahead::server
