#pragma once

#include <atomic>
#include <deque>

#include "tools/lab/load/builds/script.h"
#include "tools/lab/load/sources.h"

namespace ahead::tools::lab {

// What all the builds of a run share. Safe on any thread.
struct Project {
  // A shared header's versions, by which a client knows what verdict a guess about it may get.
  struct Header {
    std::atomic<Version> saved = 0;  // Inode::version, as of the last verdict that its editor had
    std::atomic<int> edits_on_their_way = 0;
  };
  struct Volume {
    SavedTree original;  // of the workspaces
    SavedTree shared;
    mutable std::deque<Header> headers;  // by node
  };

  static Result<std::unique_ptr<Project>> create(client::DirectLink& link, const LoadPlan& plan,
                                                 std::span<const Sources> volumes);
  const BuildScript& script(BuildScript::Kind kind) const { return scripts[size_t(kind)]; }

  TreeShape workspace, shared;
  std::vector<BuildScript> scripts;
  std::map<VolumeId, Volume> volumes;
  std::string text;  // outputs are cut from this
};

}  // namespace ahead::tools::lab
