// Sends the writes that an earlier daemon left in its spool (write_spool.h).
//
// They are late, perhaps by days, and some may have been saved already. So they are sent only if
// the file is provably as that daemon left it: it has the content that a batch was to be made to,
// or the times of one of the spooled writes. Each batch guesses that version, and so overwrites
// nobody. Writes that cannot be sent are set aside in the client's folder, with a warning.
#pragma once

#include <future>
#include <stop_token>
#include <string>
#include <vector>

#include "client/fuse/share/share.h"
#include "client/fuse/writeback/sync_barriers.h"
#include "client/fuse/writeback/write_spool.h"

namespace ahead::client::mount {

class SpoolReplay {
 public:
  // Before this run's WriteSpool begins. Returns once all is sent, or after some seconds if a
  // volume is down. The rest then follows, and calls on those files wait: see EarlierWrites.
  // A read-only client leaves the spool alone.
  SpoolReplay(Client& client, const std::string& clients_folder);
  // If some are still being sent, this stops the client, and leaves them to the next daemon.
  ~SpoolReplay();

  // Once the mount serves requests.
  void hold_up_syncfs(SyncBarriers& barriers);

 private:
  // Calls it until it gives true.
  void replay_all(std::function<bool()> try_all);
  void fail_syncfs();

  Share share_;
  std::stop_source stop_;
  std::mutex mutex_;  // for the next two
  size_t volumes_left_ = 0;
  std::shared_ptr<SyncBarrier> barrier_;
  std::vector<std::future<void>> volumes_;
};

}  // namespace ahead::client::mount
