#include "server/volumes/standby/inbox.h"

#include <fcntl.h>

#include <algorithm>
#include <charconv>

#include "base/durable.h"
#include "base/limits.h"
#include "base/log.h"
#include "server/log/segment.h"

namespace ahead::server::volumes::standby {
namespace {

// So that a server of the same group that has restarted need not use the long link.
constexpr uint64_t kKeptForPeersBytes = 4 * kLogSegmentBytes;

const size_t kHeaderBytes = record_header(0, 0, "").size();

}  // namespace

Result<std::unique_ptr<Inbox>> Inbox::open(const std::string& folder, Position applied,
                                           const Visit& visit) {
  AHEAD_TRY(make_folder(folder));
  const auto names = list_folder(folder);
  AHEAD_TRY(names);
  std::vector<Position> firsts;
  for (const std::string& name : *names) {
    Position first = 0;
    const char* rest = std::from_chars(name.data(), name.data() + name.size(), first).ptr;
    if (rest == std::string_view(".log")) firsts.push_back(first);
  }
  std::ranges::sort(firsts);
  std::unique_ptr<Inbox> inbox(new Inbox(folder));
  inbox->last_ = applied;
  for (const Position first : firsts) AHEAD_TRY(inbox->load(first, applied, visit));
  AHEAD_TRY(sync_path(folder));
  // After a kill or a failed fsync, the last one may read well without being on the disk.
  if (!inbox->segments_.empty())
    AHEAD_TRY(write_again(inbox->path_of(inbox->segments_.back().first)));
  return inbox;
}

Status Inbox::load(Position first, Position applied, const Visit& visit) {
  const std::string path = path_of(first);
  const bool goes_on = !segments_.empty() && segments_.back().next() == first;
  if (!goes_on && (first > applied + 1 || last_ > applied)) return remove_tree(path);
  const auto bytes = read_file(path);
  AHEAD_TRY(bytes);
  const auto contents = parse_segment(*bytes, first);
  if (!contents) log_warning(path, ": ", contents.error().message, ", so it is fetched again");
  if (!contents || contents->entries.empty()) return remove_tree(path);
  if (!goes_on) {
    for (const Segment& earlier : std::exchange(segments_, {}))
      AHEAD_TRY(remove_tree(path_of(earlier.first)));
  }
  Segment& segment = segments_.emplace_back(first);
  for (const std::string& entry : contents->entries) {
    if (segment.next() > applied) visit(last_ = segment.next(), entry);
    segment.ends.push_back(segment.bytes() + kHeaderBytes + entry.size());
  }
  return {};
}

Position Inbox::last() const {
  const std::lock_guard lock(mutex_);
  return last_;
}

Status Inbox::append(std::span<const std::string> entries) {
  if (entries.empty()) return {};
  std::unique_lock lock(mutex_);
  const Position synced = last_;
  const bool begins = !tail_ || segments_.back().bytes() >= kLogSegmentBytes;
  uint64_t end = begins ? 0 : segments_.back().bytes();
  lock.unlock();
  if (begins) {
    AHEAD_TRY(assign(tail_, open_file(path_of(synced + 1), O_WRONLY | O_CREAT | O_TRUNC)));
    AHEAD_TRY(sync_path(folder_));
  }
  std::string records;
  std::vector<uint64_t> ends;
  for (const std::string& entry : entries) {
    records += record_header(synced + ends.size() + 1, synced, entry);
    records += entry;
    ends.push_back(end += kHeaderBytes + entry.size());
  }
  AHEAD_TRY(write_all(tail_.get(), records));
  if (::fdatasync(tail_.get()) != 0) return system_error(folder_);
  lock.lock();
  if (begins) segments_.emplace_back(synced + 1);
  segments_.back().ends.insert(segments_.back().ends.end(), ends.begin(), ends.end());
  last_ += entries.size();
  return {};
}

Result<std::vector<std::string>> Inbox::read(Position after, size_t bytes) const {
  std::unique_lock lock(mutex_);
  if (after >= last_) return std::vector<std::string>();
  const auto segment = std::ranges::upper_bound(segments_, after + 1, {}, &Segment::next);
  if (segment == segments_.end() || segment->first > after + 1)
    return Error{ESTALE, "it no longer has that part of the log"};
  const auto first = segment->ends.begin() + static_cast<ptrdiff_t>(after + 1 - segment->first);
  const uint64_t from = first == segment->ends.begin() ? 0 : first[-1];
  const auto end = std::upper_bound(first + 1, segment->ends.end(), from + bytes);
  const auto count = static_cast<size_t>(end - first);
  std::string records(end[-1] - from, '\0');
  const std::string path = path_of(segment->first);
  const auto file = open_file(path, O_RDONLY);  // before release() can remove it
  lock.unlock();
  AHEAD_TRY(file);
  if (::lseek(file->get(), static_cast<off_t>(from), SEEK_SET) < 0) return system_error(path);
  AHEAD_TRY(read_exactly(file->get(), records));
  auto contents = parse_segment(records, after + 1);
  if (!contents || contents->entries.size() != count) return Error{EIO, path + " is damaged"};
  return std::move(contents->entries);
}

void Inbox::release(Position position) {
  const std::lock_guard lock(mutex_);
  uint64_t bytes = 0;
  for (const Segment& segment : segments_) bytes += segment.bytes();
  while (segments_.size() > 1 && segments_.front().next() <= position + 1 &&
         (bytes -= segments_.front().bytes()) >= kKeptForPeersBytes) {
    ::unlink(path_of(segments_.front().first).c_str());
    segments_.pop_front();
  }
}

std::string Inbox::path_of(Position first) const { return concat(folder_, "/", first, ".log"); }

}  // namespace ahead::server::volumes::standby
