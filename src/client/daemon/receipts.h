// What this client has saved and the standby does not have yet. If the main site is lost, nobody
// else may know of those changes, so the client tells the promoted site: see `ahead standby lost`.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/cache/index.h"
#include "client/daemon/config.h"
#include "wire/protocol/messages.h"

namespace ahead::client {

class Receipts {
 public:
  // For a batch that has passed, in a share that has a standby. The others are positions in the
  // volume's log: as in Judgement::point, and as in Pong::at_standby.
  void note(const Batch& batch, VolumeId volume, uint64_t saved_at, uint64_t at_standby);
  // The paths come from the cache, which still shows what the old site had.
  Losses lacking_in(const Promotion& promotion, const Index& index) const;

 private:
  static constexpr size_t kMostOfVolume = 100'000;

  struct OfVolume {
    // By a folder and a name in it, or by an inode and "": where its last change was saved.
    absl::flat_hash_map<std::pair<Ino, std::string>, uint64_t> changes;
    uint64_t at_standby = 0;
    uint64_t last_unnoted = 0;  // for want of room
  };

  std::map<VolumeId, OfVolume> volumes_;
};

// A daemon that has seen lost changes starts afresh, and leaves this note for its next run.
inline constexpr char kNoteOfLosses[] = "/losses";  // in ClientConfig::notes_folder()
Status save_note_of_losses(const ClientConfig& config, const Losses& losses);
std::optional<Losses> load_note_of_losses(const ClientConfig& config);
void remove_note_of_losses(const ClientConfig& config);

}  // namespace ahead::client
