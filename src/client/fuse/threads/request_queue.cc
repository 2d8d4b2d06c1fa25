#include "client/fuse/threads/request_queue.h"

#include <fcntl.h>
#include <linux/fuse.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "client/fuse/kernel/nodes.h"

namespace ahead::client::mount {
namespace {

using Kind = RequestQueue::Kind;

template <class Part>
Part part_at(std::span<const char> request, size_t offset) {
  Part part;
  AHEAD_CHECK(offset + sizeof part <= request.size());
  std::memcpy(&part, &request[offset], sizeof part);
  return part;
}

Kind kind_of(const fuse_in_header& header, std::span<const char> request) {
  switch (header.opcode) {
    case FUSE_SETLKW:
    case FUSE_SETLK:
      if (part_at<fuse_lk_in>(request, sizeof header).lk.type == F_UNLCK) return Kind::close;
      return header.opcode == FUSE_SETLKW ? Kind::lock_wait : Kind::call;
    case FUSE_FLUSH:
      return Kind::close;
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
      return Kind::release;
    case FUSE_READ:
      return Kind::read;
    case FUSE_WRITE:
      return part_at<fuse_write_in>(request, sizeof header).write_flags & FUSE_WRITE_CACHE
                 ? Kind::pages
                 : Kind::bytes;
    case FUSE_GETATTR:
      return part_at<fuse_getattr_in>(request, sizeof header).getattr_flags & FUSE_GETATTR_FH
                 ? Kind::bytes
                 : Kind::call;
    case FUSE_GETXATTR:  // the kernel asks in the course of a write
    case FUSE_SETATTR:
    case FUSE_FSYNC:
    case FUSE_FALLOCATE:
    case FUSE_LSEEK:
      return Kind::bytes;
    default:
      return Kind::call;
  }
}

std::string name_in(const fuse_in_header& header, std::span<const char> request) {
  const auto after = [&](size_t arguments) {
    const auto rest = request.subspan(sizeof header + arguments);
    return std::string(rest.data(), strnlen(rest.data(), rest.size()));
  };
  switch (header.opcode) {
    case FUSE_LOOKUP:
    case FUSE_UNLINK:
    case FUSE_RMDIR:
    case FUSE_SYMLINK:
      return after(0);
    case FUSE_CREATE:
      return after(sizeof(fuse_create_in));
    case FUSE_MKDIR:
      return after(sizeof(fuse_mkdir_in));
    case FUSE_RENAME:
      return after(sizeof(fuse_rename_in));
    case FUSE_RENAME2:
      return after(sizeof(fuse_rename2_in));
    default:
      return {};
  }
}

bool is_for_bytes(Kind kind) { return kind == Kind::bytes || kind == Kind::read; }

size_t count_in(const auto& counts, const auto& key) {
  const auto found = counts.find(key);
  return found == counts.end() ? 0 : found->second;
}

void step(auto& counts, const auto& key, bool is_up) {
  if (is_up) {
    counts[key]++;
  } else if (--counts.at(key) == 0) {
    counts.erase(key);
  }
}

}  // namespace

RequestQueue::Effect RequestQueue::effect_of(std::span<const char> request) {
  const auto header = part_at<fuse_in_header>(request, 0);
  switch (header.opcode) {
    case FUSE_INIT:
    case FUSE_DESTROY:
    case FUSE_LOOKUP:
    case FUSE_GETATTR:
    case FUSE_ACCESS:
    case FUSE_READLINK:
    case FUSE_READ:
    case FUSE_LSEEK:
    case FUSE_POLL:
    case FUSE_STATFS:
    case FUSE_GETXATTR:
    case FUSE_LISTXATTR:
    case FUSE_OPENDIR:
    case FUSE_READDIR:
    case FUSE_IOCTL:
    case FUSE_GETLK:
    case FUSE_SETLK:
    case FUSE_SETLKW:
      return Effect::none;
    case FUSE_OPEN:
      return part_at<fuse_open_in>(request, sizeof header).flags & O_TRUNC ? Effect::change
                                                                           : Effect::none;
    case FUSE_FLUSH:
    case FUSE_FSYNC:
    case FUSE_FSYNCDIR:
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
      return Effect::finish;
    default:
      return kind_of(header, request) == Kind::pages ? Effect::finish : Effect::change;
  }
}

RequestQueue::Entry& RequestQueue::add(std::span<const char> request) {
  const auto header = part_at<fuse_in_header>(request, 0);
  const auto [place, is_new] = entries_.try_emplace(header.unique);
  AHEAD_CHECK(is_new);
  Entry& entry = place->second;
  entry = {.id = header.unique,
           .node = header.nodeid,
           .opcode = header.opcode,
           .thread = static_cast<pid_t>(header.pid),
           .lane = {header.uid, kind_of(header, request), volume_of(ino_of(header.nodeid))},
           .effect = effect_of(request),
           .arrived = Clock::now(),
           .name = name_in(header, request)};
  bool may_run = (has_room(entry.lane) && !queued_.contains(entry.lane)) || may_be_awaited(entry);
  if (!may_run && is_own_(entry.thread)) {
    entry.lane.kind = Kind::own;
    may_run = has_room(entry.lane);
  }
  if (may_run) {
    count(entry, true);
  } else {
    entry.bytes.assign(request.data(), request.size());
    queued_[entry.lane].push_back(&entry);
  }
  return entry;
}

void RequestQueue::end(Entry& running) {
  count(running, false);
  const uint64_t id = running.id;
  entries_.erase(id);
}

void RequestQueue::put_back(Entry& running, std::span<const char> request) {
  count(running, false);
  if (running.bytes.empty()) running.bytes.assign(request.data(), request.size());
  queued_[running.lane].push_back(&running);
}

// The lanes take turns.
RequestQueue::Entry* RequestQueue::start_next() {
  auto place = queued_.upper_bound(last_started_);
  for (size_t left = queued_.size(); left > 0; left--, ++place) {
    if (place == queued_.end()) place = queued_.begin();
    auto& [lane, entries] = *place;
    auto next = entries.begin();
    if (!has_room(lane)) {
      if (!is_for_bytes(lane.kind)) continue;
      next = std::ranges::find_if(entries, [&](Entry* one) { return may_be_awaited(*one); });
      if (next == entries.end()) continue;
    }
    Entry* const entry = *next;
    last_started_ = lane;
    entries.erase(next);
    if (entries.empty()) queued_.erase(place);
    count(*entry, true);
    return entry;
  }
  return nullptr;
}

void RequestQueue::withdraw_interrupted(const std::function<bool(const Entry&)>& leaves) {
  for (auto& [lane, entries] : queued_) {
    std::erase_if(entries, [&](const Entry* entry) {
      const uint64_t id = entry->id;
      return !entry->interrupt.empty() && leaves(*entry) && entries_.erase(id) > 0;
    });
  }
  std::erase_if(queued_, [](const auto& lane) { return lane.second.empty(); });
}

RequestQueue::Entry* RequestQueue::find(uint64_t id) {
  const auto found = entries_.find(id);
  return found == entries_.end() ? nullptr : &found->second;
}

bool RequestQueue::has_queued(uid_t user, Kind kind) const {
  const auto first = queued_.lower_bound({user, kind, VolumeId::root});
  return first != queued_.end() && first->first.user == user && first->first.kind == kind;
}

bool RequestQueue::has_room(const Lane& lane) const {
  if (lane.kind == Kind::own) return own_ < total_ - own_ + kMountThreadsOfUser;
  return count_in(of_lane_, lane) < kSureMountThreads ||
         (count_in(of_kind_, std::pair(lane.user, lane.kind)) < kMountThreadsOfUser &&
          total_ < kMaxMountThreads);
}

// The kernel sends a file's writes one at a time, but the thread of one that has been answered may
// still be dropping pages, which the next has locked.
bool RequestQueue::may_be_awaited(const Entry& entry) const {
  if (!is_for_bytes(entry.lane.kind)) return false;
  const auto running = of_file_.lower_bound({entry.node, 0});
  return running != of_file_.end() && running->first.first == entry.node &&
         (entry.opcode == FUSE_WRITE || !of_file_.contains({entry.node, entry.opcode}));
}

void RequestQueue::count(Entry& entry, bool is_running) {
  AHEAD_CHECK(entry.is_running != is_running);
  entry.is_running = is_running;
  total_ = is_running ? total_ + 1 : total_ - 1;
  if (entry.lane.kind == Kind::own) own_ = is_running ? own_ + 1 : own_ - 1;
  step(of_lane_, entry.lane, is_running);
  step(of_kind_, std::pair(entry.lane.user, entry.lane.kind), is_running);
  if (is_for_bytes(entry.lane.kind))
    step(of_file_, std::pair(entry.node, entry.opcode), is_running);
}

}  // namespace ahead::client::mount
