#include "sim/job/kernel.h"

#include <asm/prctl.h>
#include <linux/futex.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <ucontext.h>

#include <bit>
#include <csignal>

#include "run/state/job.h"

// switch_stacks(void** save, void* stack_pointer), and the one place from which a system call is
// never trapped: the return from the trap's own handler.
asm(R"(
  .text
switch_stacks:
  .irp register, rbx, rbp, r12, r13, r14, r15
  push %\register
  .endr
  mov %rsp, (%rdi)
  mov %rsi, %rsp
  .irp register, r15, r14, r13, r12, rbp, rbx
  pop %\register
  .endr
  ret
return_from_trap:
  mov $15, %eax
  syscall
  nop
)");

namespace ahead::sim {

using run::job;

extern "C" {
void switch_stacks(void** save, void* stack_pointer);
void return_from_trap();
}

namespace {

constexpr long kFileGetAttr = 468;

// Returns a stack pointer at which switch_stacks() starts `main`.
void* prepare_stack(char* top, void (*main)()) {
  constexpr int kSavedRegisters = 6;
  auto** words = reinterpret_cast<void**>(top);
  words[-2] = reinterpret_cast<void*>(main);
  return words - 2 - kSavedRegisters;
}

// These come from the middle of malloc, which the simulated kernel uses too.
bool manages_own_heap(long number, const Arguments& arguments) {
  return number == SYS_brk || number == SYS_munmap || number == SYS_mprotect ||
         number == SYS_mremap || (number == SYS_madvise && arguments[2] == MADV_DONTNEED) ||
         (number == SYS_mmap && arguments[3] & MAP_ANONYMOUS);
}

void on_trap(int, siginfo_t*, void* context) {
  greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  const long number = registers[REG_RAX];
  const Arguments arguments{registers[REG_RDI], registers[REG_RSI], registers[REG_RDX],
                            registers[REG_R10], registers[REG_R8],  registers[REG_R9]};
  const OnHost on_host;
  registers[REG_RAX] = manages_own_heap(number, arguments)
                           ? call_host(number, arguments)
                           : Kernel::instance().call(number, arguments);
}

// The runtime and the job's shared state make their calls through sys(), which the simulator
// defines. The supervisor mostly uses libc, so the real kernel is asked to hand us those calls as
// signals. None can then reach this machine unnoticed.
void trap_system_calls() {
  constexpr unsigned long kHasRestorer = 0x04000000;
  constexpr long kReturnBytes = 8;
  const struct {
    void (*handler)(int, siginfo_t*, void*) = on_trap;
    unsigned long flags = SA_SIGINFO | SA_NODEFER | kHasRestorer;
    void (*restorer)() = return_from_trap;
    uint64_t mask = 0;
  } action;
  expect(::syscall(SYS_rt_sigaction, SIGSYS, &action, nullptr, sizeof action.mask) == 0 &&
             ::prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, return_from_trap,
                     kReturnBytes, &traps_system_calls) == 0,
         "this kernel cannot dispatch system calls to user space; that needs Linux 5.11");
  ::signal(SIGPIPE, SIG_IGN);
}

}  // namespace

Kernel::Kernel(Files& files) : files_(files) { instance_ = this; }

void Kernel::start(void* (*main)(void*), DescriptorTable descriptors) {
  ::prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);  // or one touch would make 2 MiB to clear and copy
  trap_system_calls();
  processes_[kSupervisor].descriptors = std::move(descriptors);
  create_thread(main, nullptr);
}

void Kernel::create_thread(void* (*main)(void*), void* argument) {
  constexpr size_t kStackBytes = kMiB;
  const OnHost on_host;
  char* stack = static_cast<char*>(::mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE,
                                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  threads_[++last_id_] = {.pid = kSupervisor,
                          .stack_pointer = prepare_stack(stack + kStackBytes, begin_thread),
                          .main = main,
                          .argument = argument};
  wake(last_id_, 0);
}

void Kernel::begin_thread() {
  Kernel& kernel = instance();
  const Thread& me = kernel.current();
  traps_system_calls = true;
  if (me.pid != kSupervisor) start_runtime();
  me.main(me.argument);
  traps_system_calls = false;
  kernel.leave([&kernel, id = kernel.running_] { kernel.threads_.erase(id); });
  fail_with("a thread ran after its end");
}

// `ahead run` forks the supervisor, and that forks a child which becomes the runtime. Neither
// fork needs a copy of memory. Of `ahead run`, which then only waits, the descriptors will do; and
// the runtime starts afresh.
pid_t Kernel::fork_from_supervisor() {
  const DescriptorTable& descriptors = processes_.at(kSupervisor).descriptors;
  if (!front_) return front_ = descriptors, 0;
  expect(!std::exchange(has_launched_, true), "the supervisor forked a second time");
  const OnHost on_host;
  const pid_t pid = in_place_ = ++last_id_;
  (processes_[pid].descriptors = descriptors).close_on_exec();
  threads_[pid] = {.pid = pid, .stack_pointer = prepare_stack(top_of_first_stack(), begin_thread)};
  wake(pid, delay_of(200 * kMicrosecond));
  return pid;
}

void Kernel::wake(pid_t id, Time delay) {
  after(delay, [this, id, turns = threads_.at(id).turns] {
    if (threads_.contains(id) && threads_.at(id).turns == turns) run(id);
  });
}

void Kernel::run(pid_t id) {
  Thread& thread = threads_.at(id);
  if (thread.pid != kSupervisor && in_place_ != id) {
    const auto other = threads_.find(std::exchange(in_place_, id));
    if (other != threads_.end()) other->second.memory = save_memory(other->second.stack_pointer);
    restore_memory(thread.stack_pointer, thread.memory);
  }
  thread.turns++;
  running_ = id;
  switch_stacks(&own_stack_pointer_, thread.stack_pointer);
  running_ = 0;
  expect(!has_launched_ || job().lock.holder() == 0, "somebody blocked with the job's lock held");
  if (then_) std::exchange(then_, {})();
}

void Kernel::leave(std::function<void()> then) {
  then_ = std::exchange(then, {});
  switch_stacks(&current().stack_pointer, own_stack_pointer_);
}

void Kernel::sleep(Time time) {
  const OnHost on_host;
  wake(running_, time);
  leave();
}

bool Kernel::sleep_on(const void* key, std::optional<Time> timeout) {
  current().awaits = key;
  // A real sleep takes some time however short it is asked to be, and some loops count on that.
  if (timeout) wake(running_, std::max(*timeout, kMicrosecond));
  leave();
  return !std::exchange(current().awaits, nullptr);
}

void Kernel::wake_all(const void* key) {
  for (auto& [id, thread] : threads_) {
    if (thread.awaits == key) thread.awaits = nullptr, wake(id, delay_of(100 * kMicrosecond));
  }
}

void Kernel::maybe_preempt() {
  const bool may = has_launched_ && job().lock.holder() == 0 && job().wakeups_under_way.is_empty();
  if (may && percent(preemption_percent_)) sleep(delay_of(500 * kMicrosecond));
}

DescriptorTable* Kernel::descriptors_of(pid_t pid) {
  return processes_.contains(pid) ? &processes_.at(pid).descriptors : nullptr;
}

uint64_t Kernel::pending_signals(pid_t pid) const {
  return processes_.contains(pid) ? processes_.at(pid).pending : 0;
}

size_t Kernel::living_processes() const {
  return std::ranges::count_if(threads_, [](auto& one) { return one.second.pid != kSupervisor; });
}

long Kernel::clone(pid_t* parent_tid) {
  if (percent(clone_failure_percent_)) return count("clones refused"), -EAGAIN;
  leave([this, parent = running_, parent_tid] {
    const pid_t pid = *parent_tid = ++last_id_;
    Thread& original = threads_.at(parent);
    threads_[pid] = {.pid = pid,
                     .stack_pointer = original.stack_pointer,
                     .memory = save_memory(original.stack_pointer),
                     .place = original.place};
    processes_[pid].descriptors = processes_.at(parent).descriptors;
    original.result = pid;
    wake(pid, delay_of(200 * kMicrosecond));
    wake(parent, delay_of(200 * kMicrosecond));
  });
  return current().result;
}

// The supervisor's other threads go on, and its children are not killed with it as they would be.
// So a checkpoint that it has forgotten shows.
long Kernel::exit(int status) {
  if (running_pid() == kSupervisor) {
    expect(status == 0, "the supervisor exited with status ", status);
    supervisor_has_ended_ = true;
    leave();
  }
  leave([this, pid = running_, status] { end_process(pid, W_EXITCODE(status & 0xff, 0)); });
  return 0;
}

void Kernel::end_process(pid_t pid, int status) {
  threads_.erase(pid);
  processes_.at(pid).status = status;
  processes_.at(pid).descriptors = {};
  files_.announce_change();
  wake_all(&processes_);
}

// Every process is the supervisor's child. `pid` is 0 for any.
long Kernel::wait(pid_t pid, int options, siginfo_t* info, int* status) {
  if (info) *info = {};
  for (;; sleep_on(&processes_)) {
    if (pid ? !processes_.contains(pid) : processes_.size() == 1) return -ECHILD;
    const auto zombie = std::ranges::find_if(processes_, [&](const auto& one) {
      return options & WEXITED && one.second.status && (!pid || one.first == pid);
    });
    if (zombie == processes_.end() && options & WNOHANG) return 0;
    if (zombie == processes_.end()) continue;
    const auto [found, ending] = std::pair(zombie->first, *zombie->second.status);
    if (!(options & WNOWAIT)) processes_.erase(zombie);
    if (status) *status = ending;
    if (!info) return found;
    info->si_pid = found;
    info->si_code = WIFEXITED(ending) ? CLD_EXITED : CLD_KILLED;
    info->si_status = WIFEXITED(ending) ? WEXITSTATUS(ending) : WTERMSIG(ending);
    return 0;
  }
}

// No handler ever runs. The programs ignore SIGCHLD and SIGPIPE, and block the rest.
long Kernel::send_signal(pid_t pid, int signal, const siginfo_t* info) {
  if (!processes_.contains(pid)) return -ESRCH;
  Process& target = processes_.at(pid);
  if (target.status || signal == 0 || signal == SIGCHLD || signal == SIGPIPE) return 0;
  if (signal == SIGKILL) {
    expect(pid != running_pid(), "a process killed itself");
    return end_process(pid, SIGKILL), 0;
  }
  if (target.pending & run::bit_of(signal)) return 0;
  target.pending |= run::bit_of(signal);
  target.signals[signal] = info ? *info : siginfo_t{.si_signo = signal, .si_code = SI_USER};
  if (!info) target.signals[signal].si_pid = running_pid();
  return wake_all(&target), 0;
}

long Kernel::take_signal(uint64_t wanted, siginfo_t* info, const timespec* timeout) {
  Process& me = processes_.at(running_pid());
  while (!(me.pending & wanted)) {
    if (timeout && run::to_time(*timeout) == 0) return -EAGAIN;
    if (!sleep_on(&me, timeout ? std::optional(run::to_time(*timeout)) : std::nullopt))
      return -EAGAIN;
  }
  const int signal = std::countr_zero(me.pending & wanted) + 1;
  me.pending &= ~run::bit_of(signal);
  if (info) *info = me.signals.at(signal);
  return signal;
}

// The runtime's long timeouts are only a safety net. They never end here, so that a lost wake-up
// shows as a job that hangs.
long Kernel::futex(const uint32_t* word, int operation, uint32_t value, const timespec* timeout) {
  const int command = operation & FUTEX_CMD_MASK;
  if (command != FUTEX_WAIT && command != FUTEX_WAIT_BITSET) return wake_all(word), 0;
  if (*word != value) return -EAGAIN;
  std::optional<Time> patience;
  if (timeout) patience = run::to_time(*timeout) - (command == FUTEX_WAIT_BITSET ? now() : 0);
  if (running_pid() != kSupervisor && patience >= kSecond) patience.reset();
  return sleep_on(word, patience) ? 0 : -ETIMEDOUT;
}

long Kernel::map(const Arguments& arguments) {
  if (running_pid() == kSupervisor) return files_.call(SYS_mmap, arguments);
  const auto [address, length, protection, flags, fd, offset] = arguments;
  // The supervisor has mapped these for everybody.
  if (address == run::kJobAddress || address == run::kIndexAddress) return address;
  expect(flags & MAP_ANONYMOUS && flags & MAP_PRIVATE && !(flags & MAP_FIXED),
         "the simulated kernel lacks this kind of mmap");
  return map_private_memory(length);
}

long Kernel::call(long number, const Arguments& arguments) {
  const OnHost on_host;
  maybe_preempt();
  return dispatch(number, arguments);
}

long Kernel::dispatch(long number, const Arguments& arguments) {
  const auto [a, b, c, d, e, f] = arguments;
  const auto pid = static_cast<pid_t>(a);
  switch (number) {
    case SYS_clone:
      expect(!(a & CLONE_VM), "the simulated kernel lacks threads and vfork");
      return clone(pointer<pid_t>(c));
    case SYS_exit_group:
      return exit(static_cast<int>(a));
    case SYS_wait4:
      if (d) *pointer<rusage>(d) = {};
      return wait(std::max(pid, 0), static_cast<int>(c) | WEXITED, nullptr, pointer<int>(b));
    case SYS_waitid:
      return wait(a == P_ALL ? 0 : pid_t(b), static_cast<int>(d), pointer<siginfo_t>(c), nullptr);
    case SYS_kill:
      return send_signal(pid, static_cast<int>(b));
    case SYS_tgkill:
      return send_signal(pid, static_cast<int>(c));
    case SYS_rt_sigqueueinfo:
      return send_signal(pid, static_cast<int>(b), pointer<siginfo_t>(c));
    case SYS_rt_tgsigqueueinfo:
      return send_signal(pid, static_cast<int>(c), pointer<siginfo_t>(d));
    case SYS_rt_sigtimedwait:
      return take_signal(*pointer<uint64_t>(a), pointer<siginfo_t>(b), pointer<timespec>(c));
    case SYS_rt_sigpending:
      return *pointer<uint64_t>(a) = pending_signals(running_pid()), 0;
    case SYS_rt_sigprocmask:
      // Its programs take this signal by waiting for it.
      if (c) *pointer<uint64_t>(c) = run::bit_of(SIGUSR1);
      return 0;
    case SYS_rt_sigaction:
      return c ? std::memset(pointer<char>(c), 0, 4 * sizeof(long)), 0 : 0;
    case SYS_futex:
      return futex(pointer<uint32_t>(a), int(b), uint32_t(c), pointer<timespec>(d));
    case SYS_sched_yield:
      return sleep(50 * kMicrosecond), 0;
    case SYS_nanosleep:
      return sleep(run::to_time(*pointer<timespec>(a))), 0;
    case SYS_clock_nanosleep:
      return sleep(run::to_time(*pointer<timespec>(c)) - (b & TIMER_ABSTIME ? now() : 0)), 0;
    case SYS_clock_gettime:
      return *pointer<timespec>(b) = run::to_span(now()), 0;
    case SYS_getrandom:
      return std::generate_n(pointer<char>(a), b, [] { return char(below(256)); }), b;
    case SYS_mmap:
      return map(arguments);
    case SYS_munmap:
      return unmap_private_memory(a), 0;
    case SYS_arch_prctl:
      return a == ARCH_SET_GS ? call_host(number, arguments) : 0;

    case SYS_getpid:
    case SYS_gettid:
    case SYS_set_tid_address:
      return running_pid();
    case SYS_getpgid:
    case SYS_getpgrp:
    case SYS_getppid:
    case SYS_getsid:
      return kSupervisor;
    case SYS_getuid:
    case SYS_geteuid:
    case SYS_getgid:
    case SYS_getegid:
    case SYS_setfsgid:
      return kUser.uid;
    case SYS_getrusage:  // so large that the runtime measures its memory at every checkpoint
      return *pointer<rusage>(b) = {.ru_maxrss = INT32_MAX}, 0;
    case SYS_getrlimit:
      return *pointer<rlimit>(b) = {RLIM_INFINITY, RLIM_INFINITY}, 0;
    case SYS_prlimit64:
      return d ? *pointer<rlimit>(d) = {RLIM_INFINITY, RLIM_INFINITY}, 0 : 0;
    case SYS_ptrace:  // as under Yama's strictest setting
      return -EPERM;
    case SYS_signalfd4:  // a parked clone does without one
      return running_pid() == kSupervisor ? files_.call(number, arguments) : -ENOMEM;
    case SYS_pidfd_open:
    case SYS_sched_getaffinity:
    case SYS_sched_getattr:
    case run::kInsideJobCall:
      return -ENOSYS;

    case SYS_get_robust_list:
    case SYS_getgroups:
    case SYS_madvise:
    case SYS_mprotect:
    case SYS_prctl:
    case SYS_seccomp:
    case SYS_set_robust_list:
    case SYS_setitimer:
    case SYS_setpgid:
    case SYS_setrlimit:
    case SYS_sigaltstack:
    case SYS_umask:
      return 0;
    case SYS_epoll_create1:  // for the table of mounts, which never changes
      return files_.call(SYS_eventfd2, {0, EFD_CLOEXEC});
    case SYS_epoll_ctl:
    case SYS_epoll_wait:
      return 0;
    case kFileGetAttr:
      return -ENOSYS;
    case SYS_socketpair: {
      const long made = files_.call(number, arguments);
      // `ahead run` does not run on after its fork, so its go-ahead to the supervisor is sent now.
      if (made == 0 && !front_) files_.call(SYS_write, {*pointer<int>(d), run::as_word(""), 1});
      return made;
    }
    case SYS_process_vm_readv:  // as under Yama; the simulated share collects no removed file
      return -EPERM;
    default:
      return files_.call(number, arguments);
  }
}

}  // namespace ahead::sim
