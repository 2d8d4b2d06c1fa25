#include "sim/job/kernel.h"

#include <linux/futex.h>
#include <poll.h>
#include <sys/socket.h>

#include <bit>
#include <csignal>

#include "sim/job/memory.h"

namespace ahead::sim {
namespace {

template <class T>
T* pointer(long word) {
  return reinterpret_cast<T*>(word);
}

}  // namespace

Kernel::Kernel(Outside& outside) : outside_(outside) { instance_ = this; }

pid_t Kernel::start(void (*main)()) {
  in_place_ = ++last_pid_;
  tasks_[in_place_].stack_pointer = make_fresh_memory(main);
  wake(in_place_, 0);
  return in_place_;
}

void Kernel::wake(pid_t pid, Time delay) {
  after(delay, [this, pid] {
    if (tasks_.contains(pid)) run(pid);
  });
}

void Kernel::run(pid_t pid) {
  if (in_place_ != pid) {
    const auto other = tasks_.find(std::exchange(in_place_, pid));
    if (other != tasks_.end()) other->second.memory = save_memory(other->second.stack_pointer);
    restore_memory(tasks_.at(pid).stack_pointer, tasks_.at(pid).memory);
  }
  running_ = pid;
  switch_stacks(&own_stack_pointer_, current().stack_pointer);
  running_ = 0;
  expect(job().lock.holder() == 0, "a process blocked while it held the job's lock");
  if (then_) std::exchange(then_, {})();
}

void Kernel::leave(std::function<void()> then) {
  then_ = std::exchange(then, {});
  switch_stacks(&current().stack_pointer, own_stack_pointer_);
}

void Kernel::sleep(Time time) {
  wake(running_, time);
  leave();
}

void Kernel::maybe_preempt() {
  const bool may = running_ && job().lock.holder() == 0 && job().waking == 0;
  if (may && percent(preemption_percent_)) sleep(delay_of(500 * kMicrosecond));
}

long Kernel::clone(pid_t* parent_tid) {
  if (percent(clone_failure_percent_)) return count("clones refused"), -EAGAIN;
  leave([this, parent = running_, parent_tid] {
    Task& original = tasks_.at(parent);
    Task& copy = tasks_[*parent_tid = ++last_pid_] = original;
    copy.memory = save_memory(original.stack_pointer);
    copy.has_wake_signal = false;
    copy.result = 0;
    original.result = last_pid_;
    wake(last_pid_, delay_of(200 * kMicrosecond));
    wake(parent, delay_of(200 * kMicrosecond));
  });
  return current().result;
}

// Programs ignore every signal but these two.
long Kernel::send_signal(pid_t pid, int signal) {
  const auto found = tasks_.find(pid);
  if (found == tasks_.end()) return -ESRCH;
  if (signal == SIGKILL) {
    tasks_.erase(found);
  } else if (signal == kWakeSignal) {
    found->second.has_wake_signal = true;
    if (std::exchange(found->second.parked, false)) wake(pid, delay_of(200 * kMicrosecond));
  }
  return 0;
}

// It never times out, so that a lost wake-up shows as a job that hangs.
long Kernel::futex(const uint32_t* word, int operation, uint32_t value) {
  if ((operation & FUTEX_CMD_MASK) == FUTEX_WAIT) {
    if (*word != value) return -EAGAIN;
    current().futex = word;
    return leave(), 0;
  }
  for (auto& [pid, task] : tasks_) {
    if (task.futex == word) task.futex = nullptr, wake(pid, delay_of(100 * kMicrosecond));
  }
  return 0;
}

long Kernel::allocate_descriptor() {
  const int fd = std::countr_one(current().open_descriptors);
  expect(fd < kFewDescriptors, "a process has too many descriptors");
  current().open_descriptors |= uint64_t{1} << fd;
  return fd;
}

// The runtime reads only /proc/self/statm so.
long Kernel::read(int, char* bytes, size_t size) {
  return static_cast<long>(concat("0 ", below(most_pages_), " 0 ").copy(bytes, size));
}

long Kernel::change_on_mount(Verb verb, std::string_view path, std::string_view to_path) {
  count("calls that waited on the mount");
  const auto name_in = [](std::string_view whole) { return whole.substr(whole.rfind('/') + 1); };
  outside_.change_on_mount({.verb = verb,
                            .folder = Ino::root,
                            .name = name_in(path),
                            .to_folder = Ino::root,
                            .to_name = name_in(to_path)},
                           [this, pid = running_](int error) {
                             expect(tasks_.contains(pid),
                                    "a process with nothing left to undo was killed");
                             tasks_.at(pid).result = -error;
                             wake(pid, 0);
                           });
  leave();
  note_place(2 * job().journal.confirmed + 1);
  return current().result;
}

long Kernel::call(long number, std::span<const long, 6> arguments) {
  const auto [a, b, c, d] = std::array{arguments[0], arguments[1], arguments[2], arguments[3]};
  maybe_preempt();
  switch (number) {
    case SYS_clone:
      return clone(pointer<pid_t>(c));
    case SYS_exit_group:
      leave([this, pid = running_] { tasks_.erase(pid); });
      return 0;
    case SYS_kill:
      return send_signal(static_cast<pid_t>(a), static_cast<int>(b));
    case SYS_tgkill:
      return send_signal(static_cast<pid_t>(a), static_cast<int>(c));
    case SYS_rt_sigtimedwait:
      if (!current().has_wake_signal) current().parked = true, leave();
      return current().has_wake_signal = false, kWakeSignal;
    case SYS_futex:
      return futex(pointer<uint32_t>(a), static_cast<int>(b), static_cast<uint32_t>(c));
    case SYS_sched_yield:
      return sleep(50 * kMicrosecond), 0;
    case SYS_poll:  // only whether the witness takes output
      return pointer<pollfd>(a)->revents = POLLOUT, 1;
    case SYS_nanosleep:
      return sleep(to_time(*pointer<timespec>(a))), 0;
    case SYS_clock_gettime:
      return *pointer<timespec>(b) = to_span(now()), 0;
    case SYS_getpid:
    case SYS_set_tid_address:
      return running_;
    case SYS_getpgid:
    case SYS_getppid:
      return job().settings.supervisor;
    case SYS_sendto:
      return outside_.hear(*pointer<Note>(b)), 0;
    case SYS_sendmsg:
      return outside_.receive(**static_cast<Sink**>(pointer<msghdr>(b)->msg_iov->iov_base)), 0;

    case SYS_open:
      return allocate_descriptor();
    case SYS_fcntl:
      return b == F_DUPFD || b == F_DUPFD_CLOEXEC ? allocate_descriptor() : 0;
    case SYS_pipe2:
      for (int end : {0, 1}) pointer<int>(a)[end] = static_cast<int>(allocate_descriptor());
      return 0;
    case SYS_close:
      if (a < kFewDescriptors) current().open_descriptors &= ~(uint64_t{1} << a);
      return 0;
    case SYS_read:
      return read(static_cast<int>(a), pointer<char>(b), c);
    case SYS_pread64:
      return static_cast<long>(outside_.segment().copy(pointer<char>(b), c, d));
    case SYS_write:
      return outside_.show({pointer<char>(b), static_cast<size_t>(c)}), c;
    case SYS_fstat:
      return *pointer<struct stat>(b) = {.st_dev = 1, .st_ino = 1, .st_mode = S_IFCHR}, 0;
    case SYS_unlinkat:
      return change_on_mount(Verb::remove, pointer<char>(b), "");
    case SYS_renameat2:
      return change_on_mount(Verb::rename, pointer<char>(b), pointer<char>(d));
    case SYS_getrusage:
      return *pointer<rusage>(b) = {.ru_maxrss = INT32_MAX}, 0;

    case SYS_arch_prctl:
    case SYS_dup3:
    case SYS_get_robust_list:
    case SYS_madvise:
    case SYS_ioctl:
    case SYS_prctl:
    case SYS_rt_sigpending:
    case SYS_rt_sigprocmask:
      return 0;
    default:
      fail_with(concat("the simulated kernel lacks system call ", number));
  }
}

}  // namespace ahead::sim
