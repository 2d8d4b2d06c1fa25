// A backup and the ranges of inode numbers that were leased for it determine one sequence of
// mutations. So a restore that was interrupted can be resumed by making the same sequence again,
// and skipping as many as were saved. The share itself records that, as names in a folder:
//
//   /.ahead-restore/backup-HASH   which backup this is
//                   lease-FIRST   each range of inode numbers that is in use
//                   saved-COUNT   how many mutations have been made
//
// Each batch ends by renaming saved-COUNT. A batch passes whole or not at all, so the count is
// exact, and a batch fails if another restore, or a late batch of an earlier one, has moved it.
#pragma once

#include <deque>

#include "base/log.h"
#include "client/link/direct_link.h"
#include "tools/backup/restorer.h"

namespace ahead::tools {

inline constexpr char kProgressFolder[] = ".ahead-restore";

// Ino::none if there is none.
Result<Ino> find_progress_folder(client::DirectLink& link, Ino root);

// Sends a restore's mutations, less those that an earlier run saved, and records how far it is.
class ResumableStream final : public MutationSink {
 public:
  explicit ResumableStream(client::DirectLink& link) : link_(link) {}

  // `folder` is from find_progress_folder(). Without one, the volume is empty.
  Status begin(const Hash& fingerprint, Ino folder);
  Result<Ino> next_ino() override;
  Status make(const Mutation& mutation, const Inode& old) override;
  Status prepare(const Mutation& mutation, const Inode& old) override;
  Status save();
  // Removing the records changes the root's times, so `last` sets those in the same batch.
  Status finish(const std::vector<Mutation>& last, const std::string& marker);

 private:
  static std::string count_name(uint64_t count) { return concat("saved-", count); }

  Status resume(Ino folder, const std::string& backup_name);
  Mutation creation_of(std::string_view name);
  void record(const std::string& name) { link_.add(creation_of(records_.emplace_back(name))); }

  void record_count();

  client::DirectLink& link_;
  const Ino root_ = link_.welcome().root.ino;
  Ino folder_{};
  std::vector<std::string> records_;  // the names in it, but for the count's
  uint64_t next_record_ino_ = 0;
  std::deque<uint64_t> leases_;  // recorded, and not yet begun in this run
  uint64_t next_ino_ = 0;
  uint64_t made_ = 0, recorded_ = 0;
};

}  // namespace ahead::tools
