// The files that have writes in an earlier daemon's spool, which this one has yet to send: see
// fuse/writeback/spool_replay.h. Those writes had returned, so whatever uses such a file waits.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "wire/protocol/facts.h"

namespace ahead::client {

// For any thread.
class EarlierWrites {
 public:
  // The file is listed while the result lasts. `handles` are those that the earlier daemon had for
  // it and the folders above.
  std::shared_ptr<void> add(Ino file, std::vector<SignedHandle> handles) {
    const std::lock_guard lock(mutex_);
    return {this, [at = files_.emplace(file, std::move(handles))](EarlierWrites* self) {
              const std::lock_guard ending(self->mutex_);
              self->files_.erase(at);
            }};
  }

  bool has(Ino file) const {
    const std::lock_guard lock(mutex_);
    return files_.contains(file);
  }

  std::vector<Ino> files() const {
    const std::lock_guard lock(mutex_);
    std::vector<Ino> all;
    for (const auto& [file, handles] : files_) all.push_back(file);
    return all;
  }

  void add_handles_for(Ino file, std::vector<SignedHandle>& handles) const {
    const std::lock_guard lock(mutex_);
    for (auto [at, end] = files_.equal_range(file); at != end; ++at)
      handles.insert(handles.end(), at->second.begin(), at->second.end());
  }

 private:
  mutable std::mutex mutex_;
  std::multimap<Ino, std::vector<SignedHandle>> files_;
};

}  // namespace ahead::client
