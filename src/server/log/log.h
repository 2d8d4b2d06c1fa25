// The ordered log that feeds every server's store. One server at a time, the sequencer, appends to
// it. Nothing here needs a thread or a socket, so a simulator can stand on either side.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "wire/protocol/version.h"

namespace ahead::server {

// Entries are numbered from 1, without gaps. 0 is the place before the first.
using Position = uint64_t;

// One sequencer's term of office. A later term has a higher number.
enum class Epoch : uint64_t { none = 0 };

// Random, and new each time that a group of servers starts its logs afresh. None for a single
// server, and for a group that was founded before version 8.
enum class FoundingId : uint64_t { none = 0 };

// What a server that is not the sequencer can tell a client.
struct Guidance {
  std::string sequencer;             // its address for clients; empty if none is known
  std::vector<std::string> servers;  // every server's
  std::string trouble;               // why there is no sequencer, for a person

  bool operator==(const Guidance&) const = default;
};

class Pack;

// Part of an entry that this server's log has put in a pack, where the store may leave it.
struct Stretch {
  Position entry = 0;
  size_t from = 0, size = 0;  // in the entry
  std::shared_ptr<Pack> pack;
  uint64_t offset = 0;  // in the pack
};

// Hears from a log. Calls come one at a time and in order, on a thread of the log's. They may call
// the log, and `committed` may block to slow it down.
class LogListener {
 public:
  virtual ~LogListener() = default;

  // These entries, numbered from `first`, are durable for good. Every server, the sequencer too,
  // hears of each entry exactly once.
  virtual void committed(Position first, std::vector<std::string> entries) = 0;
  // The same, from a log that has packs. The stretches are in the order of the log.
  virtual void committed_in_packs(Position first, std::vector<std::string> entries,
                                  std::span<const Stretch>) {
    committed(first, std::move(entries));
  }

  // Optional, on any thread, and only on the sequencer: its entries up to here are durable for
  // good, and catch_up() on any server waits for them, though committed() may be yet to come.
  virtual void saved(Position) {}

  // Optional, on any thread, and it must not block: this server is no longer the sequencer. It
  // comes ahead of follow(), which may be held up by a committed() that waits for a hung disk.
  virtual void resigned(const std::string& /*why*/) {}

  // This server is now the sequencer, and has heard of every entry there is, up to `last`.
  virtual void lead(Epoch epoch, Position last) = 0;

  // This server is not, or is no longer, the sequencer. Entries that it appended and has not heard
  // of may or may not commit later.
  virtual void follow(const Guidance& guidance) = 0;

  // The last call: the log cannot go on, as after a failed fsync.
  virtual void failed(const Error& error) = 0;
};

// Safe to call from any thread. Once it is stopped or destroyed, its listener hears nothing more.
class Log {
 public:
  virtual ~Log() = default;

  // Starts delivering the entries after `applied`.
  virtual void start(Position applied, LogListener& listener) = 0;
  // Waits for the listener's current call, so the listener may not call it.
  virtual void stop() = 0;

  // Queues an entry of at most kMaxEntryBytes, and never blocks: the caller bounds what it has
  // outstanding. An epoch's entries take the positions after lead()'s `last`, in the order of these
  // calls, and those queued together share an fsync. Ignored once `epoch` is over.
  virtual void append(Epoch epoch, std::string entry) = 0;

  // Calls `done` once it is certain that no later sequencer had begun to lead when this call
  // began; never, if one had. Calls share the work and finish in order, on any thread, perhaps
  // before this returns. Whatever arrived before the call may then be checked and answered.
  virtual void confirm(Epoch epoch, std::function<void()> done) = 0;

  // A time by which clients had sent every request that a sequencer of an earlier epoch handles. It
  // is known once in each epoch, since a second sequencer also has the first to wait for.
  virtual std::optional<Clock::time_point> take_end_of_earlier_terms(Epoch /*epoch*/) { return {}; }

  // For reading, on any server. Calls `done(true)` once the listener has heard of every entry that
  // any server's had when this call began, or `done(false)` if that would take long. On any thread,
  // perhaps before this returns; perhaps never, if this server is deposed meanwhile.
  virtual void catch_up(std::function<void(bool current)> done) = 0;

  // This server cannot lead just now. If there are others, `epoch` ends so that one of them can.
  virtual void step_aside(Epoch /*epoch*/) {}

  // False while so many disks are nearly full that nothing but removals should be appended.
  virtual bool has_room() const = 0;
  // The same disks have less than half of their reserve left.
  virtual bool has_spent_reserve() const { return false; }

  // The newest version that every server is known to understand; 0 while one does not answer.
  virtual FormatVersion common_version() const { return kNewestVersion; }

  // Known by the time of lead().
  virtual FoundingId founding() const { return FoundingId::none; }

  // The store holds the entries up to `position` durably, so this server will not need them again.
  virtual void release(Position position) = 0;

  // For a reader that is no member of the group, such as a standby. It returns committed entries
  // from the one that follows `after`: about `bytes` of them, and at least one unless this server
  // knows of no more. It reads the disk, and may block. ESTALE if that entry has been dropped, and
  // EAGAIN if it cannot be had just now. Any server answers, between start() and stop().
  virtual Result<std::vector<std::string>> read(Position /*after*/, size_t /*bytes*/) {
    return Error{ESTALE, "this log keeps no entries"};
  }
  // The log drops no entry that follows `after`, unless it would take more than `budget` bytes, or
  // half of a disk's room. UINT64_MAX ends that. It is forgotten when the server ends, so call it
  // before start(). A group keeps what any server that its sequencer hears has asked for.
  virtual void keep_after(Position /*after*/, uint64_t /*budget*/) {}
};

}  // namespace ahead::server
