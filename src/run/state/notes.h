// What a process sends to its supervisor, on a socket that the whole job shares.
#pragma once

#include <sys/types.h>

#include "fs/inode.h"

namespace ahead::run {

struct Sink;

// Something that the cache lacks. See Want in wire/protocol/local.h.
struct Miss {
  enum class Kind : uint8_t { inode, name, listing, content };

  Kind kind{};
  bool fresh = false;
  Ino ino{};
  Version version = 0;
  Hash root;
  uint64_t size = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  uint16_t path_length = 0;
  char path[2 * kMaxName];  // the name, and as much as fits of what follows it
};

struct LockRange {
  Ino ino{};
  uint64_t owner = 0;
  uint32_t type = 0;  // F_RDLCK, F_WRLCK or F_UNLCK
  uint64_t offset = 0;
  uint64_t length = 0;
};

struct Note {
  enum class Kind : uint8_t {
    wake,  // look at the journal

    miss,          // a question
    set_group,     // a question: only the real parent may move `child` to `group`
    signal_group,  // a question: the asker is in `group`, and must not die with the lock
    test_lock,     // a question: what stands in the way of `lock`
  };

  Kind kind{};

  pid_t asker = 0;        // whose Process::answer gets the reply
  uint64_t question = 0;  // unique in the job
  pid_t child = 0;
  pid_t group = 0;
  int signal = 0;
  LockRange lock;
  Miss miss;
};

// Never blocks: -EAGAIN if the socket is full.
long send_note(const Note& note);
// The same, on a socket that wakes nobody, since this is done under the job's lock.
long send_sink(Sink* sink, int fd);

}  // namespace ahead::run
