#include "client/daemon/receipts.h"

#include <fcntl.h>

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

// The file has each as its length and then its bytes.
struct Receipts::Record {
  struct Change {
    Ino ino{};
    std::string name;
    Ino made{};
    uint64_t saved_at = 0;

    AHEAD_FIELDS(ino, name, made, saved_at)
  };

  ClusterId cluster{};
  SiteNumber site = 0;
  VolumeId volume{};
  uint64_t at_standby = 0, last_unnoted = 0;
  std::vector<Change> changes;

  std::string framed() const {
    const std::string bytes = encode(*this);
    const auto size = static_cast<uint32_t>(bytes.size());
    return std::string(reinterpret_cast<const char*>(&size), sizeof size) + bytes;
  }

  AHEAD_FIELDS(cluster, site, volume, at_standby, last_unnoted, changes)
};

std::optional<Losses> Receipts::resume(ClusterId cluster, const Promotion& latest,
                                       const Index& index) {
  cluster_ = cluster;
  site_ = latest.site;
  const auto bytes = read_file(path_);
  if (!bytes) return std::nullopt;
  std::string_view rest = *bytes;
  for (uint32_t size = 0; rest.copy(reinterpret_cast<char*>(&size), sizeof size) == sizeof size;) {
    rest.remove_prefix(sizeof size);
    const auto record = size <= rest.size() ? decode<Record>(rest.substr(0, size)) : std::nullopt;
    if (!record || record->cluster != cluster) break;
    rest.remove_prefix(size);
    site_ = record->site;
    take(*record);
  }
  if (site_ == latest.site) return std::nullopt;
  // Nobody remembers the cut of a promotion before the last.
  Losses losses{.site = latest.site, .has_more = !this->latest().empty()};
  if (std::exchange(site_, latest.site) + 1 == latest.site) losses = lacking_in(latest, index);
  clear();
  return losses.paths.empty() && !losses.has_more ? std::nullopt : std::optional(losses);
}

void Receipts::note(const Batch& batch, SiteNumber site, VolumeId volume, uint64_t saved_at,
                    uint64_t at_standby) {
  if (saved_at <= at_standby) return;
  Record record{cluster_, site_ = site, volume, at_standby};
  const auto add = [&](Ino ino, std::string_view name, Ino made = {}) {
    const bool repeats = name.empty() && !record.changes.empty() &&
                         (record.changes.back().ino == ino && record.changes.back().name.empty());
    if (!repeats) record.changes.push_back({ino, std::string(name), made, saved_at});
  };
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const auto* const change = std::get_if<Mutation>(step);
    if (!change || change->verb == Verb::lock || change->has(Mutation::kOnlyTests)) continue;
    if (change->verb > Verb::rename) {
      add(change->ino, "");
    } else if (!change->name.empty()) {
      add(change->folder, change->name, change->verb == Verb::create ? change->ino : Ino::none);
    }
    if (change->verb == Verb::rename) add(change->to_folder, change->to_name);
  }
  if (record.changes.empty()) return;
  take(record);
  const std::string bytes = record.framed();
  bytes_ += bytes.size();
  // Without a file, as on a full disk, trying for each batch would cost all the receipts each time.
  if (bytes_ > 2 * saved_bytes_ + (file_ ? kMiB : 0)) return save();
  if (file_ && !write_all(file_.get(), bytes)) save();
}

void Receipts::take(const Record& record) {
  drop_through(record.volume, record.at_standby);
  OfVolume& own = volumes_[record.volume];
  own.last_unnoted = std::max(own.last_unnoted, record.last_unnoted);
  own.last = std::max(own.last, own.last_unnoted);
  for (const Record::Change& change : record.changes) {
    own.last = std::max(own.last, change.saved_at);
    Place place(change.ino, change.name);
    if (own.changes.size() < kMostOfVolume || own.changes.contains(place)) {
      Receipt& receipt = own.changes[std::move(place)];
      receipt = {change.saved_at, change.made == Ino::none ? receipt.made : change.made};
    } else {
      own.last_unnoted = change.saved_at;
    }
  }
}

void Receipts::drop_through(VolumeId volume, uint64_t at_standby) {
  OfVolume& own = volumes_[volume];
  if (std::exchange(own.at_standby, at_standby) >= at_standby) return;
  absl::erase_if(own.changes, [&](const auto& one) { return one.second.saved_at <= at_standby; });
  if (own.last <= at_standby) own.last = own.last_unnoted = 0;
}

std::map<VolumeId, uint64_t> Receipts::latest() const {
  std::map<VolumeId, uint64_t> all;
  for (const auto& [volume, own] : volumes_) {
    if (own.last > 0) all[volume] = own.last;
  }
  return all;
}

// A disk that is full costs only the names, and must not fail a batch that has been saved.
void Receipts::save() {
  std::string bytes;
  for (const auto& [volume, own] : volumes_) {
    Record record{cluster_, site_, volume, 0, own.last_unnoted};
    for (const auto& [place, receipt] : own.changes)
      record.changes.push_back({place.first, place.second, receipt.made, receipt.saved_at});
    if (own.last > 0) bytes += record.framed();
  }
  file_ = {};
  saved_bytes_ = bytes_ = bytes.size();
  if (bytes.empty()) return void(::unlink(path_.c_str()));
  const std::string draft = path_ + ".new";
  auto file = open_file(draft, O_WRONLY | O_CREAT | O_TRUNC);
  if (file && write_all(file->get(), bytes) && ::rename(draft.c_str(), path_.c_str()) == 0)
    file_ = std::move(*file);
}

Losses Receipts::lacking_in(const Promotion& promotion, const Index& index) const {
  Losses losses{.site = promotion.site};
  CachedPaths paths(index);
  for (const auto& [volume, own] : volumes_) {
    for (const auto& [place, receipt] : own.changes) {
      if (receipt.made != Ino::none) paths.note(receipt.made, place.first, place.second);
    }
  }
  for (const auto& [volume, own] : volumes_) {
    losses.has_more |= !promotion.has(volume, own.last_unnoted);
    for (const auto& [place, receipt] : own.changes) {
      const auto& [ino, name] = place;
      if (promotion.has(volume, receipt.saved_at)) continue;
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

bool may_know_of_losses(const std::string& folder) {
  return ::access((folder + kNoteOfLosses).c_str(), F_OK) == 0 ||
         ::access((folder + kReceiptsFile).c_str(), F_OK) == 0;
}

void remove_note_of_losses(const ClientConfig& config) {
  if (const Status removed = remove_tree(path_of_note(config)); !removed)
    log_warning(removed.error().message);
}

}  // namespace ahead::client
