#include "server/log/local_log.h"

#include <fcntl.h>

#include <algorithm>
#include <charconv>
#include <filesystem>

#include "base/limits.h"
#include "server/log/disk_room.h"
#include "server/log/segment.h"
#include "server/log/sync_time.h"

namespace ahead::server {

Result<std::unique_ptr<LocalLog>> LocalLog::open(const std::string& folder, Epoch epoch) {
  AHEAD_TRY(make_folder(folder));
  auto names = list_folder(folder);
  AHEAD_TRY(names);
  std::deque<Position> segments;
  for (const std::string& name : *names) {
    Position first = 0;
    const char* rest = std::from_chars(name.data(), name.data() + name.size(), first).ptr;
    if (rest == std::string_view(".log")) segments.push_back(first);
  }
  std::ranges::sort(segments);
  auto saved = SavedMark::open(folder + "/saved");
  AHEAD_TRY(saved);
  return std::unique_ptr<LocalLog>(
      new LocalLog(folder, epoch, std::move(segments), std::move(*saved)));
}

void LocalLog::start(Position applied, LogListener& listener) {
  writer_ = std::thread([this, applied, &listener] {
    if (const Status ran = run(applied, listener); !ran) listener.failed(ran.error());
  });
}

void LocalLog::stop() {
  {
    std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  if (writer_.joinable()) writer_.join();
}

void LocalLog::append(Epoch epoch, std::string entry) {
  AHEAD_CHECK(epoch == epoch_ && entry.size() <= kMaxEntryBytes);
  std::lock_guard lock(mutex_);
  queue_.push_back(std::move(entry));
  changed_.notify_one();
}

bool LocalLog::has_room() const {
  return std::ranges::none_of(disks_, [](const std::string& path) { return is_nearly_full(path); });
}

bool LocalLog::has_spent_reserve() const {
  return std::ranges::any_of(
      disks_, [](const std::string& path) { return DiskRoom::at(path).has_spent_reserve(); });
}

void LocalLog::release(Position position) {
  std::lock_guard lock(mutex_);
  released_ = position;
  changed_.notify_one();
}

void LocalLog::keep_after(Position after, uint64_t budget) {
  std::lock_guard lock(mutex_);
  kept_after_ = after;
  kept_budget_ = budget;
}

Result<std::vector<std::string>> LocalLog::read(Position after, size_t bytes) {
  constexpr size_t kMostReadEnds = 16;
  if (!replayed_) return Error{EAGAIN, "the log is being replayed"};
  std::unique_lock lock(mutex_);
  if (after >= readable_) return std::vector<std::string>();
  const auto next = std::ranges::upper_bound(segments_, after + 1);
  if (next == segments_.begin()) return Error{ESTALE, "it no longer has that part of the log"};
  const Position first = next[-1], last = next == segments_.end() ? readable_ : *next - 1;
  RecordPlace place{first, 0};
  for (const RecordPlace& end : read_ends_) {
    if (end.position > place.position && end.position <= after + 1) place = end;
  }
  lock.unlock();
  auto entries = read_segment(segment_path(first), place, after + 1, last, bytes);
  if (!entries) {
    const int why = entries.error().code;
    return Error{why == ENOENT || why == EILSEQ ? ESTALE : EAGAIN, entries.error().message};
  }
  lock.lock();
  read_ends_.push_back(place);
  if (read_ends_.size() > kMostReadEnds) read_ends_.pop_front();
  return entries;
}

Status LocalLog::run(Position applied, LogListener& listener) {
  AHEAD_TRY(replay(applied, listener));
  AHEAD_TRY(begin_segment());
  replayed_ = true;
  listener.lead(epoch_, last_);
  for (Position released = 0;;) {
    std::vector<std::string> entries;
    {
      std::unique_lock lock(mutex_);
      changed_.wait(lock, [&] { return stopping_ || !queue_.empty() || released_ != released; });
      if (stopping_) return {};
      entries.swap(queue_);
      released = released_;
    }
    if (!entries.empty()) {
      const Position first = last_ + 1;
      const auto stretches = write(entries);
      AHEAD_TRY(stretches);
      listener.committed_in_packs(first, std::move(entries), *stretches);
    }
    if (tail_->size() >= kLogSegmentBytes || tail_->is_sealed()) AHEAD_TRY(begin_segment());
    drop_segments(released);
  }
}

Status LocalLog::replay(Position applied, LogListener& listener) {
  last_ = applied;
  drop_segments(applied);
  for (size_t i = 0; i < segments_.size(); i++) {
    if (i + 1 < segments_.size() && segments_[i + 1] <= applied + 1) continue;  // kept for read()
    const Position first = segments_[i];
    const std::string path = segment_path(first);
    if (first > last_ + 1) {
      return Error{EIO, path + ": entry " + std::to_string(last_ + 1) + " is damaged or missing"};
    }
    const auto bytes = read_file(path);
    AHEAD_TRY(bytes);
    auto contents = parse_segment(*bytes, first);
    if (!contents) return Error{contents.error().code, path + ": " + contents.error().message};

    // After a kill or a failed fsync the file may read well without being on the disk.
    if (first == segments_.back()) {
      AHEAD_TRY(check_reaches_mark(std::max(last_, first - 1 + contents->entries.size())));
      // In place, since the disk may be full. It is about to be dropped if the store has it all.
      if (first - 1 + contents->entries.size() > last_) {
        if (::truncate(path.c_str(), static_cast<off_t>(contents->sound_bytes)) != 0)
          return system_error(path);
        const auto file = open_file(path, O_WRONLY);
        AHEAD_TRY(file);
        AHEAD_TRY(
            write_all(file->get(), std::string_view(*bytes).substr(0, contents->sound_bytes)));
        if (::fsync(file->get()) != 0) return system_error(path);
        AHEAD_TRY(sync_path(folder_));
      }
    }
    auto& entries = contents->entries;
    entries.erase(entries.begin(), entries.begin() + std::min(last_ + 1 - first, entries.size()));
    if (entries.empty()) continue;
    const Position next = last_ + 1;
    last_ += entries.size();
    listener.committed(next, std::move(entries));
  }
  AHEAD_TRY(check_reaches_mark(last_));
  // Clients that send these again will now be told that they are saved.
  return saved_.raise(last_);
}

Status LocalLog::check_reaches_mark(Position end) const {
  if (end >= saved_.position()) return {};
  return Error{EIO, folder_ + ": entry " + std::to_string(end + 1) +
                        " is damaged or missing, and had been saved: see docs/operate/recovery.md"};
}

Result<std::vector<Stretch>> LocalLog::write(const std::vector<std::string>& entries) {
  const Position synced = last_;
  std::deque<std::string> headers;
  std::vector<Stretch> stretches;
  for (const std::string& entry : entries) {
    tail_->append_even_if_sealed(headers.emplace_back(record_header(++last_, synced, entry)));
    const uint64_t offset = tail_->append_even_if_sealed(entry);
    if (entry.size() >= kLeastPackedPieceBytes)
      stretches.push_back({last_, 0, entry.size(), tail_, offset});
  }
  const Clock::time_point began = Clock::now();
  AHEAD_TRY(tail_->sync(tail_->size()));
  note_sync(Clock::now() - began);
  AHEAD_TRY(saved_.raise(last_));
  const std::lock_guard lock(mutex_);
  readable_ = last_;
  return stretches;
}

Status LocalLog::begin_segment() {
  if (tail_) tail_->seal();  // or the store would take it for unfinished, and copy it after a crash
  // One of this name holds no entry. It is not truncated, in case the store has a link to it.
  AHEAD_TRY(remove_tree(segment_path(last_ + 1)));
  AHEAD_TRY(open_file(segment_path(last_ + 1), O_WRONLY | O_CREAT | O_EXCL));
  tail_ = std::make_shared<Pack>(folder_, segment_path(last_ + 1).substr(folder_.size() + 1));
  std::unique_lock lock(mutex_);
  if (segments_.empty() || segments_.back() != last_ + 1) segments_.push_back(last_ + 1);
  readable_ = last_;
  lock.unlock();
  return sync_path(folder_);
}

Position LocalLog::droppable(Position released) {
  std::unique_lock lock(mutex_);
  const Position kept = kept_after_;
  const uint64_t budget = kept_budget_;
  lock.unlock();
  if (kept >= released || kept + 1 < segments_.front()) return released;
  uint64_t bytes = 0;
  for (size_t i = 0; i + 1 < segments_.size(); i++) {
    if (segments_[i + 1] <= kept + 1) continue;
    const auto [size, is_new] = segment_bytes_.try_emplace(segments_[i], kLogSegmentBytes);
    if (std::error_code why; is_new) {
      const uint64_t found = std::filesystem::file_size(segment_path(segments_[i]), why);
      if (!why) size->second = found;
    }
    bytes += size->second;
  }
  return bytes > budget || is_nearly_full(folder_, bytes) ? released : kept;
}

void LocalLog::drop_segments(Position released) {
  const auto has_spare = [this](Position end) {
    return segments_.size() > 1 && segments_[1] <= end + 1;
  };
  if (!has_spare(released)) return;
  for (const Position end = droppable(released); has_spare(end);) {
    ::unlink(segment_path(segments_.front()).c_str());
    segment_bytes_.erase(segments_.front());
    const std::lock_guard lock(mutex_);
    segments_.pop_front();
  }
}

std::string LocalLog::segment_path(Position first) const {
  return folder_ + "/" + std::to_string(first) + ".log";
}

}  // namespace ahead::server
