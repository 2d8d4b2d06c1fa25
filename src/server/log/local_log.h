// The log of a single server, on its own disk. That server is always the sequencer.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "base/durable.h"
#include "base/fd.h"
#include "server/log/log.h"
#include "server/log/pack.h"
#include "server/log/saved_mark.h"
#include "server/log/segment.h"

namespace ahead::server {

class LocalLog final : public Log {
 public:
  // Creates `folder` if it is missing.
  static Result<std::unique_ptr<LocalLog>> open(const std::string& folder, Epoch epoch = Epoch{1});
  ~LocalLog() override { stop(); }

  // Before start(): has_room() then asks the disk of this folder too.
  void needs_room_in(std::string folder) { disks_.push_back(std::move(folder)); }
  // Before start(), which would drop what the store has.
  void keep_all() { keep_after(segments_.empty() ? 0 : segments_.front() - 1, UINT64_MAX); }

  void start(Position applied, LogListener& listener) override;
  void stop() override;
  void append(Epoch epoch, std::string entry) override;
  void confirm(Epoch, std::function<void()> done) override { done(); }
  void catch_up(std::function<void(bool)> done) override { done(replayed_); }
  bool has_room() const override;
  bool has_spent_reserve() const override;
  void release(Position position) override;
  Result<std::vector<std::string>> read(Position after, size_t bytes) override;
  void keep_after(Position after, uint64_t budget) override;

 private:
  LocalLog(std::string folder, Epoch epoch, std::deque<Position> segments, SavedMark saved)
      : folder_(std::move(folder)),
        epoch_(epoch),
        segments_(std::move(segments)),
        saved_(std::move(saved)) {}

  Status run(Position applied, LogListener& listener);
  Status replay(Position applied, LogListener& listener);
  Status check_reaches_mark(Position end) const;
  Result<std::vector<Stretch>> write(const std::vector<std::string>& entries);
  Status begin_segment();
  void drop_segments(Position released);
  Position droppable(Position released);
  std::string segment_path(Position first) const;

  const std::string folder_;
  std::vector<std::string> disks_{folder_};
  const Epoch epoch_;
  std::atomic<bool> replayed_ = false;

  // The writer thread's.
  std::deque<Position> segments_;  // the first position of each; it changes them under mutex_
  std::map<Position, uint64_t> segment_bytes_;  // of finished ones, once they have been needed
  SavedMark saved_;
  std::shared_ptr<Pack> tail_;
  Position last_ = 0;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<std::string> queue_;
  Position released_ = 0, readable_ = 0, kept_after_ = UINT64_MAX;
  uint64_t kept_budget_ = 0;
  std::deque<RecordPlace> read_ends_;  // of the latest reads, where the next are likely to begin
  bool stopping_ = false;
  std::thread writer_;
};

}  // namespace ahead::server
