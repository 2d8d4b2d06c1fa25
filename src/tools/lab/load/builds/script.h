// The batches of a build, worked out once for all clients. They follow a recording of `make` in
// the chip workspace: journal/load-of-builds.md compares the two.
#pragma once

#include "tools/lab/load/builds/tree.h"

namespace ahead::tools::lab {

// A file or directory: a node of the client's workspace or of the shared headers, or an output.
struct Subject {
  enum class Tree : uint8_t { own, shared, made };

  Tree tree{};
  uint32_t number = 0;
};

struct ScriptStep {
  enum class Kind : uint8_t {
    name,    // the subject has its name
    absent,  // `other`'s name is not in the subject
    access,
    content,
    attributes,
    create,
    write,    // `bytes` at `offset`, of an output
    rewrite,  // an engineer's edit
  };

  Kind kind{};
  Subject subject, other;
  uint32_t offset = 0, bytes = 0;
};

struct BuildScript {
  enum class Kind : uint8_t { full, incremental, empty, checkout };
  // Output 0 is the build's own directory, at the top of the workspace's parent.
  struct Output {
    uint32_t folder = 0;
    std::string name;
    uint32_t bytes = 0;  // 0 for a directory
    uint32_t writes = 0;
  };

  static BuildScript of(Kind kind, const TreeShape& own, const TreeShape& shared);
  uint64_t operations() const;

  std::vector<Output> outputs;
  std::vector<std::vector<ScriptStep>> batches;
};

}  // namespace ahead::tools::lab
