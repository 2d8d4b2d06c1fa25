// How a job finds its daemon's successor, and learns what became of its unanswered batches.
//
// The new daemon has another session, so the job gets a new stream. It has the old one fenced,
// which says what the last batch to be saved was, and that no later one will be. Those up to there
// are sent again on the old stream, where the servers only repeat their verdicts.
#pragma once

#include <memory>

#include "run/supervisor/former_daemon.h"
#include "run/supervisor/start/client.h"

namespace ahead::run {

// What the job had when its daemon went.
struct Parting {
  MountEntry mount;
  JobHello hello;
  JobWelcome welcome;
  bool is_fenced = false;  // The daemon has not gone, but has said that none of these was saved.
  std::vector<std::shared_ptr<const Batch>> unanswered;  // in order
  Ino long_write{};  // the file of one whose last piece may not have been saved
  std::vector<SignedLease> number_leases;  // of the inode numbers that the daemon has given it
};

struct Rejoined {
  JobClient client;
  std::vector<Verdict> passed;           // in order. The others have had no effect.
  std::vector<ToJob> news;               // whatever else the daemon has said meanwhile
  std::unique_ptr<FormerDaemon> former;  // null if it is the same daemon
};

// Blocks for as long as there is no daemon. An error means that the job cannot go on.
Result<Rejoined> rejoin(const Parting& parting);

}  // namespace ahead::run
