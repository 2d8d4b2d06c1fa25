// What this client has saved and the standby does not have yet. If the main site is lost, nobody
// else may know of those changes, so the client tells the promoted site: see `ahead standby lost`.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/fd.h"
#include "client/cache/index.h"
#include "client/daemon/config.h"
#include "wire/protocol/messages.h"

namespace ahead::client {

// In ClientConfig::notes_folder(). It is never synced, so it outlasts the daemon and not a power
// cut.
inline constexpr char kReceiptsFile[] = "/receipts";

class Receipts {
 public:
  explicit Receipts(const ClientConfig& config) : path_(config.notes_folder() + kReceiptsFile) {}

  // At the first Welcome: takes up those of an earlier daemon. Returns what they show `latest` to
  // lack, if the earlier one had yet to hear of that.
  std::optional<Losses> resume(ClusterId cluster, const Promotion& latest, const Index& index);
  // For a batch that has passed, in a share that has a standby. The others are positions in the
  // volume's log: as in Judgement::point, and as in Pong::at_standby.
  void note(const Batch& batch, SiteNumber site, VolumeId volume, uint64_t saved_at,
            uint64_t at_standby);
  void drop_through(VolumeId volume, uint64_t at_standby);
  // By volume, where the last of them was saved.
  std::map<VolumeId, uint64_t> latest() const;
  // The paths come from the cache, which still shows what the old site had.
  Losses lacking_in(const Promotion& promotion, const Index& index) const;
  void clear() { volumes_.clear(); }
  // Writes the file afresh, or removes it.
  void save();

 private:
  static constexpr size_t kMostOfVolume = 100'000;

  // A directory and a name in it, or an inode and "".
  using Place = std::pair<Ino, std::string>;
  struct Receipt {
    uint64_t saved_at = 0;  // its last change
    Ino made{};             // the inode that was created under that name
  };
  struct OfVolume {
    absl::flat_hash_map<Place, Receipt> changes;
    uint64_t at_standby = 0, last = 0;
    uint64_t last_unnoted = 0;  // for want of room
  };
  struct Record;

  void take(const Record& record);

  const std::string path_;
  ClusterId cluster_{};
  SiteNumber site_ = 0;
  std::map<VolumeId, OfVolume> volumes_;
  Fd file_;
  size_t bytes_ = 0, saved_bytes_ = 0;  // in the file: now, and when it was written afresh
};

// A daemon that has seen lost changes starts afresh, and leaves this note for its next run.
inline constexpr char kNoteOfLosses[] = "/losses";  // in ClientConfig::notes_folder()
Status save_note_of_losses(const ClientConfig& config, const Losses& losses);
std::optional<Losses> load_note_of_losses(const ClientConfig& config);
void remove_note_of_losses(const ClientConfig& config);
// Whether a client with that notes_folder() has left either file.
bool may_know_of_losses(const std::string& folder);

}  // namespace ahead::client
