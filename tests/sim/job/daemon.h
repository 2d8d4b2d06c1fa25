// Stands in for the client's daemon. It speaks wire/protocol/local.h on a real socket, and keeps
// that file's promises and no others: each fact in its cache goes stale by itself, and may be
// evicted at any time.
#pragma once

#include <set>

#include "sim/job/files.h"
#include "sim/job/history.h"
#include "wire/protocol/local.h"

namespace ahead::sim {

inline constexpr StreamId kJobStream{1}, kOtherStream{2};

class Daemon {
 public:
  struct Facts {
    struct Listing {
      Version version = 0;
      std::map<std::string, Inode> entries;
    };

    std::map<Ino, Inode> inodes;
    Share::Names names;
    std::map<Ino, Listing> listings;
    std::set<uint64_t> chunks;  // by offset
  };

  Daemon(Share& share, Files& files);
  static Daemon& instance() { return *instance_; }

  Time round_trip() const { return 2 * latency_; }
  // A call on the plain mount.
  void change(const Mutation& mutation, std::function<void(int error)> done);
  // The change stream tells of this path's name and its file.
  void hint(std::string_view path);
  // Warns the job of a change to that folder, if any, and to some facts that it has asked about.
  // `change` runs once the mark has come or is overdue, and says whether the folder is as foretold.
  void warn(const std::optional<Inode>& folder, std::function<bool()> change);
  uint64_t last_passed() const { return last_passed_; }
  // The colleague must then change nothing.
  bool has_hold() const { return now() < held_until_; }

  // The bytes of every write of the job that the servers have applied, and when they did.
  const std::multimap<std::string, Time>& saved_writes() const { return saved_writes_; }

  Facts cache;

 private:
  // The programs' bytes for each write of a batch that was sent without them.
  using LeftOut = std::deque<std::string>;

  bool hear();
  void handle(const ToDaemon& message);
  void send(const ToJob& message);
  void submit(const Batch& batch);
  Verdict judge(const Batch& batch, LeftOut left_out, Facts& facts);
  std::optional<Date> clock() const;
  std::vector<Conflict> find_late(const Batch& batch) const;
  void fetch(const Want& want);
  void add(Ino ino, Facts& facts) const;
  void add(Ino folder, std::string_view name, Facts& facts) const;
  // The cache shows the facts a little before the job hears.
  void answer(Facts facts, Event done);
  void evict();
  void end_warning(uint64_t id);

  static inline Daemon* instance_;
  Share& share_;
  Files& files_;
  Fd listener_, socket_;
  const Time latency_ = one_of({200 * kMicrosecond, 3 * kMillisecond, 30 * kMillisecond});
  const int late_percent_ = one_of({-1, 0, 0, 20, 90});  // -1: these servers cannot backdate
  Channel up_, down_, to_job_;
  uint64_t last_passed_ = 0;
  Time held_until_ = 0;
  uint64_t next_ino_ = 1000;
  bool is_greeted_ = false;
  std::vector<Subject> asked_;
  Warning warning_;                      // the last
  std::function<bool()> warned_change_;  // until it is made
  std::multimap<std::string, Time> saved_writes_;
};

}  // namespace ahead::sim
