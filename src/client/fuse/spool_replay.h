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

#include "client/fuse/share.h"
#include "client/fuse/write_spool.h"

namespace ahead::client::mount {

class SpoolReplay {
 public:
  // Before this run's WriteSpool begins. Returns once all is sent, or after some seconds if a
  // volume is down. The rest then follows.
  SpoolReplay(Client& client, const std::string& clients_folder);
  // If some are still being sent, this stops the client, and leaves them to the next daemon.
  ~SpoolReplay();

 private:
  Share share_;
  std::stop_source stop_;
  std::vector<std::future<void>> volumes_;
};

}  // namespace ahead::client::mount
