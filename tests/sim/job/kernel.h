// The kernel under a simulated job. It is the simulator's seam: above the system call boundary run
// the real `ahead run`, supervisor and runtime, none of which knows of the simulation.
//
// This file has threads, processes, signals and time; files.h has descriptors and paths. All
// threads take turns on the simulator's one real thread, and any of them may be held up at a system
// call, a look at the cache, or the release of the job's lock. The supervisor's threads have stacks
// of their own. The job's processes all live at the same addresses, one at a time, so that fork and
// checkpoints are copies of memory, as they are in Linux.
#pragma once

#include <csignal>
#include <map>
#include <memory>
#include <optional>

#include "sim/job/files.h"
#include "sim/job/private_memory.h"

namespace ahead::sim {

class Kernel {
 public:
  static constexpr pid_t kSupervisor = 1 << 23;  // no real process has such a pid

  explicit Kernel(Files& files);
  static Kernel& instance() { return *instance_; }

  // Starts `ahead run`. From then on the system calls that it makes through libc come here too.
  void start(void* (*main)(void*), DescriptorTable descriptors);
  long call(long number, const Arguments& arguments);

  // In place of libc's, which cannot work on a simulated thread.
  void create_thread(void* (*main)(void*), void* argument);
  pid_t fork_from_supervisor();

  void maybe_preempt();
  void sleep(Time time);
  // Until wake_all() with the same key, or the timeout. False if that came first.
  bool sleep_on(const void* key, std::optional<Time> timeout = {});
  void wake_all(const void* key);

  pid_t running_pid() { return current().pid; }
  // Null if there is no such process.
  DescriptorTable* descriptors_of(pid_t pid);
  uint64_t pending_signals(pid_t pid) const;
  // Whether the job's memory exists yet.
  bool has_launched() const { return has_launched_; }
  bool supervisor_has_ended() const { return supervisor_has_ended_; }
  bool is_alive(pid_t pid) const { return threads_.contains(pid); }
  size_t living_processes() const;

  // Where the running process last added to the journal or looked at the share: see Call.
  void note_place(uint64_t place) { current().place = place; }
  uint64_t place() { return current().place; }

 private:
  struct Process {
    DescriptorTable descriptors;
    uint64_t pending = 0;              // signals
    std::map<int, siginfo_t> signals;  // what came with each
    std::optional<int> status;         // once it is a zombie
  };
  // A process of the job has one, whose id is its pid.
  struct Thread {
    pid_t pid = 0;
    void* stack_pointer = nullptr;
    SavedMemory memory;            // while another process's is in place
    const void* awaits = nullptr;  // see sleep_on()
    uint64_t turns = 0;            // tells a timeout that is out of date
    long result = 0;
    uint64_t place = 0;
    void* (*main)(void*) = nullptr;  // of one of the supervisor's
    void* argument = nullptr;
  };

  Thread& current() { return threads_.at(running_); }
  [[noreturn]] static void begin_thread();
  void wake(pid_t thread, Time delay);
  void run(pid_t thread);
  // Back to the queue of events, which first runs `then` with the process's memory still in place.
  void leave(std::function<void()> then = {});

  long dispatch(long number, const Arguments& arguments);
  long clone(pid_t* parent_tid);
  long exit(int status);
  void end_process(pid_t pid, int status);
  long wait(pid_t pid, int options, siginfo_t* info, int* status);
  long send_signal(pid_t pid, int signal, const siginfo_t* info = nullptr);
  long take_signal(uint64_t wanted, siginfo_t* info, const timespec* timeout);
  long futex(const uint32_t* word, int operation, uint32_t value, const timespec* timeout);
  long map(const Arguments& arguments);

  static inline Kernel* instance_;
  Files& files_;
  const uint64_t preemption_percent_ = one_of({0, 3, 30});
  const uint64_t clone_failure_percent_ = one_of({0, 0, 10});
  std::map<pid_t, Process> processes_;
  std::map<pid_t, Thread> threads_;
  std::optional<DescriptorTable> front_;  // see fork_from_supervisor()
  pid_t last_id_ = kSupervisor;
  pid_t running_ = 0;
  pid_t in_place_ = 0;
  bool has_launched_ = false;
  bool supervisor_has_ended_ = false;
  void* own_stack_pointer_ = nullptr;
  std::function<void()> then_;
};

}  // namespace ahead::sim
