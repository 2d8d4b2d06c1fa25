#include "run/runtime/syscalls/pass.h"

#include <asm/ioctls.h>
#include <asm/termbits.h>
#include <poll.h>
#include <sys/socket.h>

#include <linux/magic.h>
#include "run/runtime/kernel/originals.h"
#include "run/runtime/kernel/relay.h"
#include "run/runtime/kernel/signal_log.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/kernel/stall.h"
#include "run/runtime/mm/access.h"
#include "run/runtime/syscalls/early_input.h"
#include "run/runtime/syscalls/io.h"
#include "run/runtime/syscalls/mount_calls.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/syscalls/poll.h"
#include "run/runtime/syscalls/process_ids.h"
#include "run/runtime/syscalls/signals.h"
#include "run/runtime/vfs/held.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/other_processes.h"
#include "run/runtime/vfs/path.h"
#include "run/runtime/vfs/releases.h"
#include "run/runtime/vfs/streams.h"

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;

constexpr char kVisibleClose[] = "a close that outsiders can see";

// Whether it only asks for something that a process may have set for itself on a guess.
bool reads_settings(const SyscallArgs& call) {
  constexpr long kCalls[] = {
      SYS_getpriority,        SYS_ioprio_get,    SYS_sched_getaffinity,     SYS_sched_getparam,
      SYS_sched_getscheduler, SYS_sched_getattr, SYS_sched_rr_get_interval, SYS_get_robust_list};
  return std::ranges::count(kCalls, call.number) > 0 ||
         (call.number == SYS_prlimit64 && call.arguments[2] == 0);
}

bool is_other_process_of_job(pid_t pid) {
  if (pid <= 0 || find_thread(pid)) return false;
  const JobLock lock;
  return job().processes.find(pid) != nullptr;
}

// The arguments of a call, as the kernel needs them.
class Translation {
 public:
  Translation(const SyscallArgs& call, std::string_view roles) : call_(call), roles_(roles) {}

  const SyscallArgs& call() const { return call_; }

  // This may guess.
  long prepare() {
    AHEAD_PASS(on_mount_.prepare());
    for (size_t i = 0, paths = 0; i < roles_.size(); i++) {
      long& argument = call_.arguments[i];
      if (roles_[i] == 'i') AHEAD_PASS(translate_process(argument));
      if (roles_[i] == 'p' || roles_[i] == 'l') AHEAD_PASS(translate_path(i, targets_[paths++]));
    }
    return 0;
  }

  bool uses_mount() const { return on_mount_.uses_mount(); }

  long run(MakeCall make_call) {
    const long result = on_mount_.run(make_call);
    if (shown_pid_) AHEAD_PASS(depend_on_process(shown_pid_, shown_real_pid_));
    return result;
  }

 private:
  long translate_process(long& argument) {
    const auto pid = static_cast<pid_t>(argument);
    AHEAD_PASS(translate_pid(argument));
    if (reads_settings(call_) && is_other_process_of_job(pid)) {
      shown_pid_ = pid;
      shown_real_pid_ = static_cast<pid_t>(argument);
    }
    return 0;
  }

  long translate_path(size_t i, Target& target) {
    long* base = i > 0 && roles_[i - 1] == 'd' ? &call_.arguments[i - 1] : nullptr;
    const auto* path = reinterpret_cast<const char*>(call_.arguments[i]);
    if (!path) return 0;
    const int from = base ? static_cast<int>(*base) : AT_FDCWD;
    AHEAD_PASS(
        resolve(from, path, follow_unless(roles_[i] == 'l'), target, base ? AT_EMPTY_PATH : 0));
    if (target.in_share) on_mount_.note_path(target.present ? target.inode.ino : target.folder);
    target.use_mount();
    if (base) *base = target.base;
    if (!base) AHEAD_PASS(target.drop_base());
    call_.arguments[i] = as_word(target.path);
    return 0;
  }

  SyscallArgs call_;
  std::string_view roles_;
  MountCall on_mount_{call_, roles_};
  Target targets_[2];
  pid_t shown_pid_ = 0;  // another process of the job, whose settings the call tells
  pid_t shown_real_pid_ = 0;
};

// A copy to a file can wait only for a pipe, and so can a splice from one.
bool is_copy_that_cannot_block(const SyscallArgs& call) {
  const auto is_regular = [&](size_t which) {
    const auto fd = static_cast<int>(call.arguments[which]);
    return is_file(fd) || is_inherited_from_share(descriptor(fd));
  };
  if (call.number == SYS_splice)
    return call.arguments[5] & SPLICE_F_NONBLOCK && (is_regular(0) || is_regular(2));
  return (call.number == SYS_sendfile && is_regular(0)) ||
         (call.number == SYS_copy_file_range && is_regular(2));
}

// Whether it concerns files, and nothing that could keep it waiting, such as a pipe or a lock.
bool is_only_on_files(const SyscallArgs& call, std::string_view roles) {
  if (call.number == SYS_fcntl || call.number == SYS_flock || call.number == SYS_ioctl)
    return false;
  if (is_copy_that_cannot_block(call)) return true;
  for (size_t i = 0; i < roles.size(); i++) {
    if (roles[i] != 'f') continue;
    const auto fd = static_cast<int>(call.arguments[i]);
    if (!is_file(fd) && !S_ISREG(descriptor(fd).stream_type)) return false;
  }
  return roles.find_first_of("fpl") != roles.npos;
}

bool may_move_offset(long number) {
  constexpr long kCalls[] = {SYS_write,    SYS_preadv2, SYS_pwritev2,
                             SYS_sendfile, SYS_splice,  SYS_copy_file_range};
  return std::ranges::count(kCalls, number) > 0;
}

// Whether a read of it may end without its becoming readable.
bool times_out(int fd) {
  timeval timeout{};
  socklen_t size = sizeof timeout;
  sys(SYS_getsockopt, fd, SOL_SOCKET, SO_RCVTIMEO, &timeout, &size);
  termios terminal{};
  const bool raw = sys(SYS_ioctl, fd, TCGETS, &terminal) == 0 && !(terminal.c_lflag & ICANON);
  return timeout.tv_sec || timeout.tv_usec || (raw && terminal.c_cc[VMIN] == 0);
}

// tee takes no bytes.
bool has_no_writer(int fifo) {
  int spare[2];
  if (sys(SYS_pipe2, spare, O_CLOEXEC) < 0) return true;
  const OwnedFd reader(spare[0]), writer(spare[1]);
  return sys(SYS_tee, fifo, spare[1], 1, SPLICE_F_NONBLOCK) == 0;
}

// Whether the call may return at once although a poll finds no input.
bool may_not_need_input(const SyscallArgs& call) {
  const long fd = call.arguments[0], size = call.arguments[2];
  struct statfs system;
  if (sys(SYS_fstatfs, fd, &system) < 0) return true;
  const bool is_socket = system.f_type == SOCKFS_MAGIC;
  if (call.number != SYS_read && call.number != SYS_readv) return !is_socket;
  if (size == 0) return true;
  // An eventfd and its like refuse a short read before they look for input.
  if (system.f_type == ANON_INODE_FS_MAGIC)
    return call.number != SYS_read || size < static_cast<long>(sizeof(uint64_t));
  // A FIFO that has never had a writer is at its end, but has not been hung up.
  struct stat status;
  return !is_socket && system.f_type != PIPEFS_MAGIC && stat_without_asking(fd, status) == 0 &&
         S_ISFIFO(status.st_mode) && has_no_writer(static_cast<int>(fd));
}

// 0 once there is something to read.
long await_input(const SyscallArgs& call, bool nonblocking) {
  const int fd = static_cast<int>(call.arguments[0]);
  AHEAD_PASS(await_held_streams());
  pollfd input{.fd = fd, .events = POLLIN};
  if (sys(SYS_poll, &input, 1, 0) != 0 || may_not_need_input(call)) return 0;
  const long flags = sys(SYS_fcntl, fd, F_GETFL);
  if (flags < 0 || (flags & O_ACCMODE) == O_WRONLY) return 0;
  if (nonblocking || flags & O_NONBLOCK) {
    if (!has_unseen_steps() || !is_fed_by_outsiders(fd)) return -EAGAIN;
    AHEAD_PASS(order_look_for_news());
    return sys(SYS_poll, &input, 1, 0) != 0 ? 0 : -EAGAIN;
  }
  // While one thread is in the call itself, the others cannot run ahead.
  if (!program().is_threaded() || times_out(fd)) return 0;
  return sleep_until_ready(input);
}

bool sends_signal(const SyscallArgs& call) {
  return call.number == SYS_rt_sigqueueinfo || call.number == SYS_rt_tgsigqueueinfo ||
         call.number == SYS_tgkill;
}

// Another process of the job, or null.
Process* find_other(pid_t pid) REQUIRES_JOB_LOCK {
  return pid > 0 && !find_thread(pid) && pid != process().pid ? job().processes.find(pid) : nullptr;
}

// The call names a process in its argument `which`. If that is another of the job's, a rollback may
// replace its real process while we wait, or later go back to a checkpoint that we have not
// reached.
long pass_to_process(const SyscallArgs& call, size_t which, Translation& translation) {
  const auto pid = static_cast<pid_t>(call.arguments[which]);
  const auto real_pid = static_cast<pid_t>(translation.call().arguments[which]);
  bool is_other;
  {
    const JobLock lock;
    Process* target = find_other(pid);
    is_other = target != nullptr;
    if (target && target->real_pid != real_pid) return kRestart;
    // A rollback keeps signals. Under the lock, the target does not die or stop while holding it.
    if (target && sends_signal(call)) {
      const auto signal =
          static_cast<int>(call.arguments[call.number == SYS_rt_sigqueueinfo ? 1 : 2]);
      if (target->is_ending() && signal > 0 && signal <= 64) return target->send(signal), 0;
      await_wakeups();
      return call_now(translation.call());
    }
  }
  const long result = translation.run(call_outside);
  if (!is_other || result == kRestart) return result;
  Position horizon = 0;
  if (const JobLock lock; Process* target = find_other(pid)) {
    target->expire_checkpoint();
    horizon = target->horizon;
  }
  retry_on_restart([&] { return wait_until_committed("another process's guesses", horizon); });
  const JobLock lock;
  const Process* target = find_other(pid);
  return target && target->real_pid && target->real_pid != real_pid ? kRestart : result;
}

long await_unguarded_writes() {
  // Output to an inherited file of the share is saved only after the checkpoints have gone.
  const Position unguarded =
      std::max(actor().antecedents.undated_write,
               std::min<Position>(job().journal.last_on_mount, actor().horizon));
  const bool must_wait =
      unguarded > job().journal.released || (program().took_local_locks && !is_committed());
  return must_wait ? wait_until_committed(kVisibleClose, unguarded) : 0;
}

bool may_follow_held_close() {
  return std::min(job().journal.last_close, actor().horizon) > job().journal.released;
}

// The kernel closes a socket when the last checkpoint that has it ends, so two closes of one batch
// could change places. Of a connection's two ends, the one that is closed first keeps its port.
long await_earlier_closes(int fd) {
  const Descriptor& file = descriptor(fd);
  if (!file.shared || !file.shared->has_outside_peer) return 0;
  // The supervisor has copies of both ends of such a one, and sees to their order.
  if (const Pipe* pipe = own_pipe(fd); pipe && pipe->is_connection()) {
    if (pipe->nature == Pipe::Nature::ours) return 0;
    AHEAD_PASS(make_pipe_real(fd));
  }
  struct stat status;
  return may_follow_held_close() && stat_without_asking(fd, status) == 0 && S_ISSOCK(status.st_mode)
             ? wait_until_committed(kVisibleClose)
             : 0;
}

}  // namespace

long call_at_offset(const SyscallArgs& call) {
  if (!program().is_threaded()) return call_on_files(call);
  AHEAD_PASS(spare_original(call));
  block_signals();
  return call_now(call);
}

long pass(const SyscallArgs& call, std::string_view roles, const char* reason) {
  if (roles.empty()) {
    AHEAD_PASS(wait_until_committed(reason));
    return call_outside(call);
  }
  Translation translation(call, roles);
  AHEAD_PASS(translation.prepare());
  AHEAD_PASS(roles.find_first_of("fpl") == roles.npos ? wait_until_committed(reason)
                                                      : wait_until_files_committed(reason));
  if (is_only_on_files(call, roles)) {
    const MayWaitOnMount waiting;
    std::optional<TimeOnMount> counted;
    if (translation.uses_mount()) counted.emplace(reason);
    return translation.run(may_move_offset(call.number) ? call_at_offset : call_on_files);
  }
  const size_t which = roles.find('i');
  return which == roles.npos ? translation.run(call_outside)
                             : pass_to_process(call, which, translation);
}

long pass_at_once(const SyscallArgs& call, std::string_view roles) {
  Translation translation(call, roles);
  AHEAD_PASS(translation.prepare());
  return translation.run(call_now);
}

// A change that has no checkpoint has no date, so each look after it is checked, and the change
// after that takes a turn. That was one round trip for each `flock FILE COMMAND` of a script.
static long checkpoint_before_unlocking(auto is_closed) {
  if (program().borrows_memory || actor().may_guess()) return 0;
  for (const Hold& hold : process().holds) {
    const Description& held = *hold.description;
    if (held.holders == 1 && (held.locks[0].taken || held.locks[1].taken) && is_closed(held))
      return checkpoint_is_cheap() ? take_checkpoint() ?: await_verdict() : 0;  // if fork fails
  }
  return 0;
}

long await_saving_before_exit() {
  if (program().undoes_semaphores) AHEAD_PASS(wait_until_committed("a semaphore"));
  AHEAD_PASS(await_turn_to_release());
  AHEAD_PASS(checkpoint_before_unlocking([](const Description&) { return true; }));
  if (!touches_outside() || program().borrows_memory) return 0;
  for (int fd = 0; fd < program().descriptor_end; fd++) AHEAD_PASS(await_earlier_closes(fd));
  return await_unguarded_writes();
}

long await_saving_before_close(int fd) {
  AHEAD_PASS(await_turn_to_release());
  AHEAD_PASS(checkpoint_before_unlocking(
      [&](const Description& held) { return held.locked == descriptor(fd).ino; }));
  if (!touches_outside() || program().borrows_memory) return 0;
  AHEAD_PASS(await_earlier_closes(fd));
  const Descriptor& file = descriptor(fd);
  const auto is_locked_by_kernel = [&](const Descriptor& other) {
    return other.locked_below > 0 && other.id == file.id;
  };
  const bool is_seen =
      file.kind == Kind::outside || file.kind == Kind::inherited ||
      (file.kind == Kind::pipe && own_pipe(fd)->nature != Pipe::Nature::ours) ||
      (file.kind == Kind::local &&
       ((file.may_write() && !file.is_stand_in && !is_private(file)) ||
        (file.shared && file.shared->has_kernel_lock) ||
        (program().took_local_locks &&
         std::ranges::any_of(std::span(program().descriptors, program().descriptor_end),
                             is_locked_by_kernel))));
  return is_seen ? await_unguarded_writes() : 0;
}

long sleep_until_ready(pollfd polled) {
  const long result = sys_ppoll(&polled, 1, nullptr, nullptr);
  return result == -EINTR && thread().restarts ? kRestart : std::min(result, 0L);
}

long await_real_pipe(int fd, short events) {
  pollfd polled{.fd = fd, .events = events};
  if (sys(SYS_poll, &polled, 1, 0) != 0 ||
      (events == POLLIN && may_not_need_input(syscall_args(SYS_read, fd, 0, 1))))
    return 0;
  return sleep_until_ready(polled) ?: kRestart;
}

long take_input(const SyscallArgs& call, const char* reason, bool nonblocking) {
  AHEAD_PASS(redeliver_all_signals());
  long result = is_inherited_from_share(descriptor(static_cast<int>(call.arguments[0])))
                    ? wait_until_committed(reason) ?: call_on_inherited(call, "f", call_outside)
                    : read_early(call);
  if (result == kMustWait) {
    AHEAD_PASS(await_true_input(static_cast<int>(call.arguments[0])));
    if (!is_committed() || program().is_threaded()) AHEAD_PASS(await_input(call, nonblocking));
    result = read_in_kernel(call, reason);
  }
  if (result >= 0 && process().has_relay) await_relayed_signals();
  return result;
}

}  // namespace ahead::run
