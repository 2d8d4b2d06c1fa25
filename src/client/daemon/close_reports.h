// Tells each volume's sequencer of closed files until it has confirmed them, through outages and
// restarts of the daemon. See journal/stored-closes.md.
#pragma once

#include <absl/container/btree_set.h>

#include <asio/steady_timer.hpp>

#include "client/daemon/close_notes.h"
#include "client/link/router.h"

namespace ahead::client {

// For the engine's thread.
class CloseReports {
 public:
  CloseReports(asio::io_context& io, Router& router) : router_(router), timer_(io) {}

  // Reports the closes that an earlier daemon has noted at `path`. Returns the files that its jobs
  // had written, and may still have open.
  std::vector<ClosedFile> resume(std::string path);
  // See ClosedFiles::Note.
  void note(Ino file, std::optional<Version> content, bool is_closed);
  // Of the volumes that have no report on its way.
  void send();
  // A stopping mount lets go of files that programs still have open, so nothing later is noted.
  void stop();

 private:
  struct Volume {
    absl::btree_set<Ino> unsent;  // in order, since neighbouring numbers share a row in the store
    bool is_waiting = false;
  };

  void send(VolumeId id, Volume& volume);
  void settle(Volume& volume, const std::vector<ClosedFile>& sent, size_t confirmed);
  void write_soon();
  void send_later();

  Router& router_;
  asio::steady_timer timer_;
  CloseNotes notes_;
  std::map<VolumeId, Volume> volumes_;
  bool will_write_ = false, will_send_ = false, has_stopped_ = false;
};

}  // namespace ahead::client
