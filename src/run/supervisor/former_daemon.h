// What a job must tell the sequencer about a daemon that has gone, so that the changes which it had
// made by then keep their times and inode numbers. See Succession.
//
// The sequencer would take that daemon's read leases to have been in use until they ran out. But
// its tables say who really read what, and the job still has them.
#pragma once

#include <memory>

#include "wire/local/lease_table.h"
#include "wire/protocol/local.h"

namespace ahead::run {

class FormerDaemon {
 public:
  // kIndexFd and kLeaseUsesFd must still be that daemon's. It waits until its leases have ended.
  FormerDaemon(const JobWelcome& welcome, std::vector<SignedLease> number_leases);

  // Fills in the batch's Succession, and its leased reads.
  void describe(Batch& batch) const;

 private:
  const StreamId stream_;
  const SessionId session_;
  const LeaseReader reader_;
  const std::vector<SignedLease> number_leases_;
  std::shared_ptr<void> index_, uses_;  // the second is null if its stamps cannot be read
};

}  // namespace ahead::run
