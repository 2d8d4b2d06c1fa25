// What a job keeps of the System V queues and semaphores that it has made: see
// runtime/syscalls/messages.h and semaphores.h. All of it is guarded by the job's lock.
#pragma once

#include "run/state/containers.h"
#include "run/state/lock.h"

namespace ahead::run {

struct Description;
struct Process;

struct SystemVObject {
  enum class Kind : uint8_t { none, queue, semaphores };

  Kind kind{};
  int id = 0;
  // Every call on it is the kernel's from now on. No rollback takes that back.
  bool is_left_to_kernel = false;
  uint32_t wasted_offers = 0;
  Time receiver_slept_at = 0;
  // Of the job's calls that the kernel has made. Any other pid that it tells of is an outsider's.
  pid_t last_caller = 0;
  uint64_t real_calls = 0;
  EventCount changes;
  // The last send and receive, or semop, that the kernel has not heard of. No pid if it has since.
  struct Use {
    pid_t pid = 0;
    Time at = 0;  // of day
  } uses[2];
  Time really_used_at[2] = {};  // by the job
};

// A message on offer, or an elided lock. It stands while somebody holds its Description, and so
// ends with its process, and is undone as an open file is. A message follows it.
struct SystemVStep {
  // For `state`, which Description::edit() changes.
  static constexpr uint64_t kUndone = 0, kBegun = 1, kTaken = 2;

  bool is_open() const;
  // As msgsnd takes it: the type, and then the text.
  char* message() { return reinterpret_cast<char*>(this + 1); }
  long type() const { return *reinterpret_cast<const long*>(this + 1); }
  size_t text_size() const { return size - sizeof(long); }
  // Once it can no longer be undone.
  void note_use() const;

  Link<SystemVStep> link;
  Description* description = nullptr;
  SystemVObject* object = nullptr;
  uint64_t state = kUndone;
  bool needs_kernel = false;  // another process cannot go on with it as it is
  pid_t maker = 0;
  Time used_at = 0;  // of day

  // Of a message.
  size_t size = 0;
  Position section = 0;  // the lock that its sender is in, by its Description::opened_at
  bool sender_has_talked = false;
  pid_t taker = 0;
  // Its taking is undone only if its sending is: the taker has no doubts that the sender lacks.
  bool is_taken_for_good = false;

  // Of a lock: whether a message has ever passed under it, and its semaphore as it was.
  bool has_talked = false;
  pid_t last_pid = 0;
  uint64_t real_calls = 0;
};

// Who has heard from a process since it last came to depend on anybody else. It is in the process's
// own memory, and holds while the rest is the same.
struct LastHearer {
  bool operator==(const LastHearer&) const = default;

  pid_t pid = 0;
  Position horizon = 0, last_rollback = 0;
  uint64_t guesses = 0;
};

// A process's part in an elided lock. It is in the process's own memory.
struct ElidedSection {
  Position id = 0;          // the lock's Description::opened_at, or 0
  bool is_holder = false;   // or else it has taken a message from within the section
  bool has_talked = false;  // since it came in
  Position request = 0;     // the holder's last offer, whose taking may yet be undone
};

struct SystemV {
  // Null unless the job has made it.
  SystemVObject* find_any(SystemVObject::Kind kind, int id) REQUIRES_JOB_LOCK;
  // Also if it is left to the kernel.
  SystemVObject* find(SystemVObject::Kind kind, int id) REQUIRES_JOB_LOCK;
  SystemVStep& begin_step(Process& actor, SystemVObject& object, size_t size) REQUIRES_JOB_LOCK;
  // Null once its end has been released.
  SystemVStep* find_step(Position id) REQUIRES_JOB_LOCK;
  void destroy(SystemVStep& step) REQUIRES_JOB_LOCK;

  SystemVObject objects[32];
  List<SystemVStep> steps;  // oldest first
};

}  // namespace ahead::run
