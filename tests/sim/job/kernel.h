// The kernel under a job's real runtime. Its processes take turns on one thread, all at the same
// addresses, so that fork and checkpoints are copies of memory, as they are in Linux. Any of them
// may be held up at a system call, a look at the cache, or the release of the job's lock.
#pragma once

#include <map>
#include <vector>

#include "run/runtime/kernel/program.h"
#include "run/state/notes.h"
#include "sim/world.h"

namespace ahead::sim {
using namespace run;

inline constexpr int kFewDescriptors = 64;

// What lies beyond the kernel.
class Outside {
 public:
  virtual void hear(const Note& note) = 0;
  virtual void receive(Sink& sink) = 0;
  virtual void show(std::string_view output) = 0;
  // The cache's one segment.
  virtual std::string_view segment() const = 0;
  // A call on the plain mount.
  virtual void change_on_mount(Mutation mutation, std::function<void(int error)> done) = 0;

 protected:
  ~Outside() = default;
};

class Kernel {
 public:
  explicit Kernel(Outside& outside);
  static Kernel& instance() { return *instance_; }

  // Starts the first process, which calls `main` with a Thread and a Program of zeros.
  pid_t start(void (*main)());
  long call(long number, std::span<const long, 6> arguments);
  void maybe_preempt();
  void sleep(Time time);
  // Where the running process last added to the journal or looked at the share: see Call.
  void note_place(uint64_t place) {
    if (running_) current().place = place;
  }
  uint64_t place() { return current().place; }
  size_t processes() const { return tasks_.size(); }

 private:
  struct Task {
    void* stack_pointer = nullptr;
    std::string memory;  // while another's is in place
    uint64_t open_descriptors = 0b111;
    const void* futex = nullptr;  // that it sleeps on
    bool parked = false;
    bool has_wake_signal = false;
    long result = 0;
    uint64_t place = 0;
  };

  Task& current() { return tasks_.at(running_); }
  void wake(pid_t pid, Time delay);
  void run(pid_t pid);
  // Back to the queue of events, which first runs `then` with the process's memory still in place.
  void leave(std::function<void()> then = {});

  long clone(pid_t* parent_tid);
  long send_signal(pid_t pid, int signal);
  long futex(const uint32_t* word, int operation, uint32_t value);
  long allocate_descriptor();
  long read(int fd, char* bytes, size_t size);
  long change_on_mount(Verb verb, std::string_view path, std::string_view to_path);

  static inline Kernel* instance_;
  Outside& outside_;
  const uint64_t preemption_percent_ = one_of({0, 3, 30});
  const uint64_t clone_failure_percent_ = one_of({0, 0, 10});
  const uint64_t most_pages_ = one_of({10, 300});
  std::map<pid_t, Task> tasks_;
  pid_t last_pid_ = 1 << 23;  // no real process has such a one
  pid_t running_ = 0;
  pid_t in_place_ = 0;
  void* own_stack_pointer_ = nullptr;
  std::function<void()> then_;
};

}  // namespace ahead::sim
