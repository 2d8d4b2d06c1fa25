// Stands in for the client's daemon, and keeps the promises of wire/protocol/local.h and no others:
// each fact in its cache goes stale by itself, and may be evicted at any time.
#pragma once

#include <set>

#include "run/state/notes.h"
#include "sim/job/share.h"
#include "sim/world.h"

namespace ahead::sim {
using namespace run;

inline constexpr StreamId kJobStream{1}, kOtherStream{2};

class Daemon {
 public:
  explicit Daemon(Share& share);
  static Daemon& instance() { return *instance_; }

  Time round_trip() const { return 2 * latency_; }
  void submit(Batch batch, std::function<void(const Verdict&)> done);
  void fetch(const Miss& miss, Event done);
  void change(const Mutation& mutation, std::function<void(int error)> done);
  // The change stream tells of this name and its file.
  void hint(const std::string& name);
  // Once the job has heard of every batch that has been judged by now.
  void after_verdicts(Event event) { answer({}, std::move(event)); }

  // The bytes of every write of the job that the servers have applied.
  const std::multiset<std::string>& saved_writes() const { return saved_writes_; }

  std::map<Ino, Inode> inodes;
  Share::Names names;
  std::map<Version, Share::Names> listing;  // at most one
  std::set<uint64_t> chunks;                // by offset

 private:
  struct Facts {
    std::map<Ino, Inode> inodes;
    Share::Names names;
    std::map<Version, Share::Names> listing;
    std::set<uint64_t> chunks;
  };

  Verdict judge(const Batch& batch, Facts& facts);
  void add(Ino ino, Facts& facts) const;
  void add(std::string_view name, Facts& facts) const;
  // The cache shows the facts a little before the job hears.
  void answer(Facts facts, Event done);
  void evict();

  static inline Daemon* instance_;
  Share& share_;
  const Time latency_ = one_of({200 * kMicrosecond, 3 * kMillisecond, 30 * kMillisecond});
  Channel up_, down_, to_job_;
  uint64_t last_passed_ = 0;
  std::multiset<std::string> saved_writes_;
};

}  // namespace ahead::sim
