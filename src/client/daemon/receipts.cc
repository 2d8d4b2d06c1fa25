#include "client/daemon/receipts.h"

#include "base/durable.h"
#include "base/log.h"
#include "client/cache/cached_paths.h"
#include "wire/protocol/steps.h"

namespace ahead::client {
namespace {

std::string path_of_note(const ClientConfig& config) {
  return config.notes_folder() + kNoteOfLosses;
}

}  // namespace

void Receipts::note(const Batch& batch, VolumeId volume, uint64_t saved_at, uint64_t at_standby) {
  OfVolume& own = volumes_[volume];
  if (std::exchange(own.at_standby, at_standby) < at_standby)
    absl::erase_if(own.changes, [&](const auto& change) { return change.second <= at_standby; });
  const auto add = [&](Ino ino, std::string_view name) {
    std::pair<Ino, std::string> key(ino, name);
    if (own.changes.size() < kMostOfVolume || own.changes.contains(key)) {
      own.changes[std::move(key)] = saved_at;
    } else {
      own.last_unnoted = saved_at;
    }
  };
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const auto* const change = std::get_if<Mutation>(step);
    if (!change || change->verb == Verb::lock || change->has(Mutation::kOnlyTests)) continue;
    if (change->verb > Verb::rename) {
      add(change->ino, "");
    } else if (!change->name.empty()) {
      add(change->folder, change->name);
    }
    if (change->verb == Verb::rename) add(change->to_folder, change->to_name);
  }
}

Losses Receipts::lacking_in(const Promotion& promotion, const Index& index) const {
  Losses losses{.site = promotion.site};
  CachedPaths paths(index);
  for (const auto& [volume, own] : volumes_) {
    losses.has_more |= !promotion.has(volume, own.last_unnoted);
    for (const auto& [place, saved_at] : own.changes) {
      const auto& [ino, name] = place;
      if (promotion.has(volume, saved_at)) continue;
      // The loss of its removal is named.
      if (const auto inode = index.last_known(ino); name.empty() && inode && inode->links == 0)
        continue;
      const std::string path = paths.of(ino);
      losses.paths.push_back(name.empty() && !path.empty() ? path : concat(path, "/", name));
    }
  }
  tidy(losses);
  return losses;
}

Status save_note_of_losses(const ClientConfig& config, const Losses& losses) {
  return replace_file(path_of_note(config), encode(losses));
}

// One that cannot be read still says that something was lost.
std::optional<Losses> load_note_of_losses(const ClientConfig& config) {
  const auto bytes = read_file(path_of_note(config));
  if (!bytes && bytes.error().code == ENOENT) return std::nullopt;
  return bytes ? decode<Losses>(*bytes).value_or(Losses{}) : Losses{};
}

void remove_note_of_losses(const ClientConfig& config) {
  if (const Status removed = remove_tree(path_of_note(config)); !removed)
    log_warning(removed.error().message);
}

}  // namespace ahead::client
