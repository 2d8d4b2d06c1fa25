// The entries that a standby's server has received for one volume. A store cannot undo an entry, so
// each waits here, on disk, until a complete cut has it. The files are segments, as in a single
// server's log.
#pragma once

#include <deque>
#include <mutex>

#include "base/fd.h"
#include "server/log/log.h"

namespace ahead::server::volumes::standby {

// One thread appends, and any may read.
class Inbox {
 public:
  using Visit = std::function<void(Position, std::string_view entry)>;

  // For a store that has the entries up to `applied`. `visit` sees each later one. Whatever follows
  // damage or a gap is dropped, and can be fetched again.
  static Result<std::unique_ptr<Inbox>> open(const std::string& folder, Position applied,
                                             const Visit& visit);

  Position last() const;  // that is durable
  // After an error, it must be opened again.
  Status append(std::span<const std::string> entries);
  // At least one, unless there are no more. ESTALE if they have been dropped.
  Result<std::vector<std::string>> read(Position after, size_t bytes) const;
  // The store has the entries up to there durably. The latest stay, for other servers.
  void release(Position position);

 private:
  struct Segment {
    Position first = 0;
    std::vector<uint64_t> ends;  // of its records

    Position next() const { return first + ends.size(); }
    uint64_t bytes() const { return ends.empty() ? 0 : ends.back(); }
  };

  explicit Inbox(std::string folder) : folder_(std::move(folder)) {}

  Status load(Position first, Position applied, const Visit& visit);
  std::string path_of(Position first) const;

  const std::string folder_;
  Fd tail_;  // the appender's; there is none until something is appended

  mutable std::mutex mutex_;
  std::deque<Segment> segments_;
  Position last_ = 0;
};

}  // namespace ahead::server::volumes::standby
