// `mv share/a /tmp/a` must never lose both copies, and neither must `tar --remove-files > backup`.
// So a batch that destroys data stays behind a gate until the held output that may be its copy has
// left. The process carries on meanwhile.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/limits.h"
#include "fs/inode.h"
#include "run/state/keys.h"

namespace ahead::run {

// The last held output of each kind that somebody knows of.
struct Copies {
  void learn(const Copies& more) {
    local = std::max(local, more.local);
    stream = std::max(stream, more.stream);
    temporary = std::max(temporary, more.temporary);
  }

  Position local = 0;      // to a local file that the job opened, outside its temporary folder
  Position stream = 0;     // to a pipe, a socket or an inherited file
  Position temporary = 0;  // to a file in its temporary folder
};

// What must have left before a batch is sent.
struct Gate {
  void raise(const Gate& to) {
    released = std::max(released, to.released);
    delivered = std::max(delivered, to.delivered);
  }

  Position released = 0;
  Position delivered = 0;  // to a reader that was still there
};

struct Gates {
  Position last() const { return std::max(firm.released, unless_rewritten.released); }

  Gate firm;
  Gate unless_rewritten;  // see run/supervisor/batches/rewrites.h
};

// Which files of the share the job has opened for reading. A build's log follows every removal, but
// can hold no copy of a file that was not read before it. Mistakes are rare, and on the safe side.
// Needs no lock.
class Readings {
 public:
  void note(Ino file, Position now);
  bool began_before(Ino file, Position output) const;

 private:
  static constexpr size_t kWords = 32 * 1024, kRecent = 512;

  static size_t word_of(Ino file);
  static uint64_t bits_of(Ino file);
  static size_t slot_of(Ino file) { return static_cast<uint64_t>(file) % kRecent; }

  std::atomic<uint64_t> words_[kWords];    // a Bloom filter
  std::atomic<uint64_t> recent_[kRecent];  // first readings: half of a hash, half of a position
};

}  // namespace ahead::run
