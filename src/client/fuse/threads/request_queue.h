// Decides which of the kernel's requests get a thread. A request keeps its thread while it waits,
// for the servers or for a lock, so each user may have only so many. The rest wait here, where they
// cost a few bytes each.
//
// A request that has a thread may be waiting for one that has none. So that those are never kept
// from each other for good:
//
// - Each Kind has an allowance of its own, and waits only for later kinds.
// - A request for a file's bytes may wait for another about the same file, since that one's caller
//   has the file or a page of it locked in the kernel. So that one passes the queue.
// - Those who wait for a lock take turns: see Workers::is_wanted_elsewhere().
// - Each volume can always have a few threads, so one that is down stops no other.
#pragma once

#include <sys/types.h>

#include <deque>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/clock.h"
#include "fs/volume.h"

namespace ahead::client::mount {

// Not safe for several threads.
class RequestQueue {
 public:
  enum class Kind : uint8_t {
    lock_wait,
    call,  // any other
    close,
    bytes,  // but for reading them
    read,
    release,
    pages,  // the writing of a mapping's
    // The daemon's own, of which each running request makes one at a time. So these run out only if
    // the daemon calls itself without end.
    own,
  };

  // What a request that fails may have done.
  enum class Effect : uint8_t {
    none,    // that outlasts the daemon, as a lock does not
    finish,  // it saves or closes what has been written or stored already
    change,  // to the share
  };
  static Effect effect_of(std::span<const char> request);

  struct Lane {
    uid_t user = 0;
    Kind kind{};
    VolumeId volume{};

    auto operator<=>(const Lane&) const = default;
  };

  struct Entry {
    uint64_t id = 0, node = 0;
    uint32_t opcode = 0;
    pid_t thread = 0;
    Lane lane;
    Effect effect{};
    Clock::time_point arrived;
    bool is_running = false, is_answered = false;
    std::string name;       // within `node`, if it is about one
    std::string bytes;      // of the request, if it has had to wait
    std::string interrupt;  // the kernel's message that a signal has come for its caller
  };

  // `is_own` says whether a thread is the daemon's.
  explicit RequestQueue(std::function<bool(pid_t)> is_own) : is_own_(std::move(is_own)) {}

  // It is running, or has been queued. An Entry lasts until it is ended or withdrawn.
  Entry& add(std::span<const char> request);
  void end(Entry& running);
  // Puts it at the back of the queue.
  void put_back(Entry& running, std::span<const char> request);
  // One that was queued and is now running, if there is room.
  Entry* start_next();
  // Takes out of the queue those that have been interrupted and for which `leaves` holds.
  void withdraw_interrupted(const std::function<bool(const Entry&)>& leaves);

  const std::unordered_map<uint64_t, Entry>& entries() const { return entries_; }
  Entry* find(uint64_t id);
  bool is_own(pid_t thread) const { return is_own_(thread); }
  bool has_queued(uid_t user, Kind kind) const;
  bool is_empty() const { return queued_.empty(); }

 private:
  bool has_room(const Lane& lane) const;
  bool may_be_awaited(const Entry& entry) const;
  void count(Entry& entry, bool is_running);

  const std::function<bool(pid_t)> is_own_;
  std::unordered_map<uint64_t, Entry> entries_;
  std::map<Lane, std::deque<Entry*>> queued_;  // none is empty
  Lane last_started_;

  // Of those that are running.
  size_t total_ = 0, own_ = 0;
  std::map<Lane, size_t> of_lane_;
  std::map<std::pair<uid_t, Kind>, size_t> of_kind_;
  std::map<std::pair<uint64_t, uint32_t>, size_t> of_file_;  // for bytes, by node and opcode
};

}  // namespace ahead::client::mount
