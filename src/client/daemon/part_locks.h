// The files of which a running job has asked to lock a part. A job's locks go round the mount, but
// the pages of its mappings go through it: see fuse/pages/seen_pages.h.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "wire/protocol/batch.h"
#include "wire/protocol/steps.h"

namespace ahead::client {

// For any thread.
class PartLocks {
 public:
  // `request` is a Verb::lock.
  void note(StreamId job, const Mutation& request);
  void end_job(StreamId job);
  bool has_any_on(Ino file);

 private:
  std::mutex mutex_;
  std::map<StreamId, std::set<Ino>> files_;
};

}  // namespace ahead::client
