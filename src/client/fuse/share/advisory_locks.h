#pragma once

#include <string>
#include <unordered_map>

#include <memory>
#include "base/fd.h"
#include "base/mutex.h"
#include "fs/advisory_locks.h"

namespace ahead::client::mount {

// Tells jobs which files are open on the mount in a way that lets them be mapped for writing.
class AdvisoryLocks {
 public:
  explicit AdvisoryLocks(const std::string& index_path);

  class Held {
   public:
    Held(AdvisoryLocks& advisory_locks, Ino ino) : advisory_locks_(advisory_locks), ino_(ino) {}
    Held(const Held&) = delete;
    ~Held() { advisory_locks_.remove(ino_); }

   private:
    AdvisoryLocks& advisory_locks_;
    Ino ino_;
  };

  Result<std::unique_ptr<Held>> add(Ino ino);
  bool is_held(AdvisoryLock kind, Ino ino) const;

 private:
  void remove(Ino ino);

  Result<Fd> index_;
  Mutex mutex_;
  std::unordered_map<Ino, uint32_t> counts_ AHEAD_GUARDED_BY(mutex_);
};

}  // namespace ahead::client::mount
