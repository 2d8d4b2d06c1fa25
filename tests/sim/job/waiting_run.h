// A run in which each call waits: plain POSIX, one call at a time. It shares no code with the
// system.
#pragma once

#include <optional>
#include <set>

#include "sim/job/history.h"

namespace ahead::sim {

class WaitingRun {
 public:
  WaitingRun();

  // False if the call would block, or would not have given what it gave. A print must be line
  // `line` of the output, counted from 1.
  bool make(Life life, const Call& given, size_t line);
  bool make_as_colleague(const Call& call);

  // Whether no other process could tell that it had been made.
  bool is_private(Life life, const Call& call) const;
  bool is_born(Life life) const { return life == 0 || born_.contains(life); }
  std::optional<std::string> content_of(const std::string& name) const;
  uint64_t hash() const;

 private:
  // A file of the share is named by its inode number. The rest are named by the start of the call
  // that made them, which for a folder or a local file is negated.
  using Id = Time;
  static constexpr Id kNobody = INT64_MAX, kColleague = INT64_MIN;
  static constexpr Id kFolder = 0, kFullLocalFile = INT64_MIN;

  struct Description {
    Id object = 0;
    int flags = 0;
    bool is_pipe = false;
    size_t offset = 0;
    int holders = 1;
  };
  struct Pipe {
    std::string bytes;
    std::vector<size_t> lines;  // for each byte, its writer's `line`
  };
  struct Process {
    Life parent = -1;
    long pid = 0;
    std::map<int, Id> descriptors;
    std::optional<long> status;
    bool has_signal = false;
    size_t line = 0;                       // the last that is known to have been printed before now
    Id walked_to[2] = {kFolder, kFolder};  // by Kind::walk, for its next call
  };

  long open(Process& process, const Call& call);
  bool read(Process& process, Description& from, const Call& call);
  long write(const Process& process, Description& to, const Call& call);
  bool wait(Life life, const Call& call);
  void follow_walk(Id& walked_to, std::string& name) const;
  bool has_folder_for(const std::string& name) const;
  std::string listing(const std::string& folder) const;
  long change_name(const Call& call);
  bool signal(const Call& call);
  void release(Id description);

  std::map<std::string, Id> names_;
  std::map<Id, std::string> files_;
  std::map<Id, Pipe> pipes_;  // by the Id of its description for reading
  std::map<Id, Description> descriptions_;
  std::map<Life, Process> processes_;
  std::set<Life> born_;
  Id lock_ = kNobody;
  long folder_time_ = 0;
};

}  // namespace ahead::sim
