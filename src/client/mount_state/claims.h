// The daemon's side of jobs' claims on mapped files (fs/claims.h). Before anybody on the machine
// can tell that a job keeps a file's pages to itself, the claim is recalled, and they wait for its
// end. No timer ends that wait: the job needs only its own processes and, for a sole claim, its
// servers.
//
// A job locks first and then looks at LeaseTable::opened. We list the file there first and then
// look for locks. So at least one of us sees the other.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/fd.h"
#include "fs/claims.h"
#include "wire/local/lease_table.h"
#include "wire/protocol/messages.h"

namespace ahead::client {

// For any thread.
class Claims {
 public:
  using Held = std::shared_ptr<void>;

  // `tell_jobs` must make each job's supervisor look at LeaseTable::recalled, and must not wait.
  Claims(LeaseTable& table, const std::string& index_path, bool grants_any,
         std::function<void()> tell_jobs);

  // While the result lasts, no job gets a claim that would be in the way of such a use on the
  // mount.
  Held note_use(Ino file, bool writes);
  // Whether one that was taken earlier still is.
  bool is_in_way(Ino file, bool writes) const;
  // The job gives its claim up, and the result must last until it has.
  Held recall(Ino file);

  // The files that a job's batch changes, and whose pages another job may be storing to. That job
  // needs no verdict to stop, so two jobs cannot wait for each other.
  std::vector<Ino> in_way_of(const Batch& batch) const;

 private:
  using Filter = decltype(LeaseTable::opened);
  struct List {
    Filter& filter;
    Filter::Counts counts{};
  };
  // A handle may be closed after the daemon has stopped.
  struct Lists {
    std::mutex mutex;
    List opened, opened_to_write, recalled;
  };

  Held add(List Lists::*list, Ino file);
  bool is_locked(struct flock range) const;

  const std::shared_ptr<Lists> lists_;
  const Result<Fd> index_;
  const bool grants_any_;
  const std::function<void()> tell_jobs_;
};

}  // namespace ahead::client
