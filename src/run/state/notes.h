// What a process sends to its supervisor, on a socket that the whole job shares.
#pragma once

#include <sys/types.h>
#include <array>
#include <csignal>

#include "fs/inode.h"
#include "run/state/lock.h"

namespace ahead::run {

struct Description;
struct Sink;

// Something that the cache lacks. See Want in wire/protocol/local.h.
struct Miss {
  enum class Kind : uint8_t { inode, name, listing, content, xattrs };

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
    peek,          // a question: the bytes at `address` in the real process `child`

    start_launcher,  // on the socket that comes with this; see runtime/loader/plain_program.h
    account,         // the same, for the InnerAccount in `question`
    key,             // the parked clone `child` has got `signal` from the terminal; see
                     // supervisor/interrupts.h
    relayed,  // an outsider has sent `relayed` to the first pid of `asker`; see state/relay.h
  };

  Kind kind{};

  pid_t asker = 0;        // whose Process::answers get the reply
  uint32_t thread = 0;    // its Thread::number
  uint64_t question = 0;  // unique in the job
  pid_t child = 0;
  pid_t group = 0;
  int signal = 0;
  uintptr_t address = 0;
  siginfo_t relayed;
  LockRange lock;
  Miss miss;
};

using PeekedBytes = std::array<char, 256>;

// The supervisor's answers to one process. Only the thread that holds the Program's lock needs its
// answer whole. The others have missed the cache and yielded (runtime/kernel/stall.h), and need
// only be told when to look again. Threads whose numbers share a bit may be told too early.
class Answers {
 public:
  // By the holder of the Program's lock, before it asks.
  void expect(uint32_t thread, uint64_t question) {
    expected_ = question;
    come_ &= ~bit_for(thread);
    errors_ &= ~bit_for(thread);
  }
  void give(const Note& note, int error, const LockRange& conflict,
            const PeekedBytes& bytes) REQUIRES_JOB_LOCK {
    if (note.question == expected_) last = {note.question, error, conflict, bytes};
    if (error) errors_ |= bit_for(note.thread);
    come_ |= bit_for(note.thread);
    arrived.notify();
  }
  bool has_come(uint32_t thread) const { return come_ & bit_for(thread); }
  bool was_error(uint32_t thread) const { return errors_ & bit_for(thread); }

  struct {
    uint64_t question = 0;
    int error = 0;
    LockRange conflict;
    PeekedBytes bytes;
  } last;  // that was expected
  EventCount arrived;

 private:
  static uint64_t bit_for(uint32_t thread) { return uint64_t{1} << thread % 64; }

  std::atomic<uint64_t> expected_ = 0, come_ = 0, errors_ = 0;
};

// Never blocks: -EAGAIN if the socket is full.
long send_note(const Note& note);
// Waits for room, so it must not be called with the job's lock.
void deliver_note(const Note& note);

// What the supervisor is to do with a descriptor that a process sends it.
struct Delivery {
  int* slot = nullptr;  // keep it, and write its number here
  // Or answer on it, a socket, with the descriptor that it has opened for this description.
  Description* wanted = nullptr;
  Description* kept_for = nullptr;  // or make it this one's `kernel_fd`

  Description* handed_over = nullptr;  // or hand this one over: see supervisor/hand_overs.h
  uint64_t serial = 0;                 // given as it is sent
};
// Never blocks either, and uses a socket that wakes nobody, since this is done under the job's
// lock.
long send_to_supervisor(Delivery delivery, int fd) REQUIRES_JOB_LOCK;
// Sends a descriptor along with the note, and blocks while the socket is full.
long send_note_with(const Note& note, int fd);

// A message of a fixed size that carries one descriptor. The first returns 0 or an error. The
// second blocks, and returns the descriptor, -ENOMSG if the message came without one, or another
// error.
long send_descriptor(int socket, const void* bytes, size_t size, int fd, int flags);
long receive_descriptor(int socket, void* bytes, size_t size, int flags = 0);

// With this argument, the runtime's program is the launcher of a plain program.
inline constexpr char kLauncherOption[] = "--launch-plain-program";

}  // namespace ahead::run
