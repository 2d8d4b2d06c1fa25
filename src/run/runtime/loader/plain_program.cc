#include "run/runtime/loader/plain_program.h"

#include <asm/ioctls.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include "run/runtime/kernel/folder_reader.h"
#include "run/runtime/kernel/relay.h"
#include "run/runtime/kernel/signal_log.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/loader/attributes.h"
#include "run/runtime/mm/mappings.h"
#include "run/runtime/syscalls/hand_over.h"
#include "run/runtime/syscalls/open.h"
#include "run/runtime/syscalls/sessions.h"
#include "run/runtime/vfs/copied_output.h"
#include "run/runtime/vfs/cwd.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/private_tmp.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

constexpr char kReason[] = "a program that runs on the plain mount";

// The launcher enters a folder of the share itself, since each look-up there is a round trip. For
// one on local disk it is sent a descriptor.
struct WorkingFolder {
  Ino ino;
  Path name;
};

// The first thing that the launcher is sent. The arguments and the environment follow, end to end,
// then the descriptors, each with its number, and then the LockedFiles.
struct Request {
  ProcessAttributes attributes;
  pid_t session;
  pid_t group;
  size_t argument_count;
  size_t variable_count;
  size_t string_bytes;
  Path program;
  WorkingFolder cwd;
};

// A file of the share on which the process has fcntl locks, which outlast an execve.
struct LockedFile {
  long fd;
  JobsLocks locks;
};

// Numbers for what is sent as a descriptor but does not become one.
constexpr int kWorkingFolder = -1, kTerminal = -2, kNoMore = -3;

// Calls read or sendto until all the bytes have been moved.
bool move_all(long call, int socket, const void* start, size_t size) {
  for (const char* next = static_cast<const char*>(start); size > 0;) {
    const long moved = sys(call, socket, next, size, MSG_NOSIGNAL, 0, 0);
    if (moved <= 0) return false;
    next += moved;
    size -= moved;
  }
  return true;
}

bool send_all(int socket, const void* start, size_t size) {
  return move_all(SYS_sendto, socket, start, size);
}
bool receive_all(int socket, void* start, size_t size) {
  return move_all(SYS_read, socket, start, size);
}

// ---- In the process that leaves ----

[[noreturn]] void give_up(const Launch& launch, std::string_view why) {
  complain(launch.name.text(), " cannot be started on the plain mount: ", why);
  sys(SYS_exit_group, 126);
  __builtin_unreachable();
}

bool is_named_in(const char* const* arguments, std::string_view path) {
  for (; *arguments; arguments++) {
    if (std::string_view(*arguments).find(path) != path.npos) return true;
  }
  return false;
}

// The kernel would show a plain program the machine's /tmp, and so another file or none.
bool is_given_private_tmp(const Launch& launch, const char* const* arguments) {
  for (; *arguments; arguments++) {
    const std::string_view text = *arguments;
    for (size_t at = 0; (at = text.find(kTmp, at)) != text.npos; at++) {
      const bool begins_path =
          at == 0 || std::string_view("= :<>'\"").find(text[at - 1]) != text.npos;
      if (begins_path && names_private_tmp(text.substr(at))) return true;
    }
  }
  return names_private_tmp(launch.name.text());
}

// A plain program is an outsider in $TMPDIR. Most never go there, and builds are slower once the
// folder has been opened. A descriptor there opens it as it is handed over.
long clear_way_to_temp_folder(PlainKind kind, const char* const* arguments,
                              const WorkingFolder& cwd) {
  const std::string_view shown = job().settings.shown_folder.text();
  const bool starts_inside =
      cwd.ino == Ino::none &&
      (cwd.name.length == 0 || is_below(cwd.name.text(), job().settings.hidden_folder.text()));
  const bool opens = kind == PlainKind::sandbox || starts_inside || is_named_in(arguments, shown);
  return opens ? open_temp_folder() : 0;
}

// Gives the kernel all that the runtime has kept for the process. It may be run more than once.
long become_real(PlainKind kind, const char* const* arguments, WorkingFolder& cwd) {
  cwd.ino = program().cwd;
  const long found = get_cwd(cwd.name);
  if (found == kRestart) return found;
  if (found < 0) cwd.name.cut_to(0);  // it has been removed
  AHEAD_PASS(clear_way_to_temp_folder(kind, arguments, cwd));
  for (int fd = 0; fd < program().descriptor_end; fd++)
    AHEAD_PASS(hand_over_descriptor(fd, Recipient::plain_program));
  // The supervisor's copy must not keep a lock or a pipe that the program means to end by a close.
  for (int fd = 0; fd < program().descriptor_end; fd++) {
    Descriptor uncounted = descriptor(fd);
    if (!uncounted.shared) continue;
    const Pipe* pipe = uncounted.shared->pipe;
    if (!is_inherited_from_share(uncounted) && !(pipe && pipe->is_pipe_or_fifo())) continue;
    uncounted.shared = nullptr;
    forget(fd, uncounted);
  }
  AHEAD_PASS(stop_relaying_copies());
  AHEAD_PASS(wait_until_files_committed(kReason));
  if (job().copied.first_lost != 0) die(kRelayedOutputLost);
  AHEAD_PASS(save_all_stores());
  if (cwd.ino != Ino::none) AHEAD_PASS(await_daemon());
  return redeliver_all_signals();
}

bool send_locked_files(int socket) {
  for (int fd = 0; fd < program().descriptor_end; fd++) {
    const Descriptor& file = descriptor(fd);
    if (!is_inherited_from_share(file) || file.flags() & O_PATH) continue;
    const Description* const owner = find_process_locks(ino_on_share(file));
    if (!owner) continue;
    const LockedFile locked{fd,
                            {job().settings.stream, owner->opened_at, JobsLocks::Kind::process}};
    if (!send_all(socket, &locked, sizeof locked)) return false;
    const JobLock lock;
    job().locks.forget_owner(owner->opened_at);
  }
  const LockedFile last{.fd = kNoMore};
  return send_all(socket, &last, sizeof last);
}

bool send_numbered(int socket, int number, long fd) {
  return fd >= 0 && send_descriptor(socket, &number, sizeof number, static_cast<int>(fd), 0) == 0;
}

// Only the kernel knows them all: some calls that make descriptors are not trapped.
bool send_descriptors(int socket) {
  FolderReader list("/proc/self/fd");
  while (const char* name = list.next()) {
    const int fd = static_cast<int>(parse_decimal(name).value_or(socket));
    if (fd != socket && fd != list.fd() && !is_hidden(fd) && !send_numbered(socket, fd, fd))
      return false;
  }
  return true;
}

bool send_local_cwd(int socket) {
  if (program().cwd != Ino::none) return true;
  const OwnedFd folder(sys(SYS_open, "/proc/self/cwd", O_PATH));
  return send_numbered(socket, kWorkingFolder, folder.get());
}

// A process cannot join another session. So when this one leads a session, as after `script -c gdb`
// or `xterm -e gdb`, the launcher starts a new one and takes the terminal with it.
bool send_terminal(int socket) {
  if (!program().leads_session) return true;
  const OwnedFd terminal(sys(SYS_open, "/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (terminal.get() < 0 || sys(SYS_ioctl, terminal.get(), TIOCNOTTY) < 0) return true;
  end_kept_session();
  // Giving up a terminal hangs up its foreground group, which is ours.
  const uint64_t hang_up = bit_of(SIGHUP) | bit_of(SIGCONT);
  const timespec at_once{};
  while (sys(SYS_rt_sigtimedwait, &hang_up, 0, &at_once, sizeof hang_up) > 0) {
  }
  return send_numbered(socket, kTerminal, terminal.get());
}

bool send_request(int socket, Request& request, const Launch& launch, const InitialStack& stack) {
  const std::string_view strings = stack.strings();
  request.session = static_cast<pid_t>(sys(SYS_getsid, 0));
  request.group = static_cast<pid_t>(sys(SYS_getpgid, 0));
  request.argument_count = stack.top[0];
  request.string_bytes = strings.size();
  while (stack.environment[request.variable_count]) request.variable_count++;
  request.attributes.capture(launch.signal_mask);
  request.program.assign(launch.name.text());
  return send_all(socket, &request, sizeof request) &&
         send_all(socket, strings.data(), strings.size()) && send_descriptors(socket) &&
         send_local_cwd(socket) && send_terminal(socket) &&
         send_all(socket, &kNoMore, sizeof kNoMore) && send_locked_files(socket);
}

// Returns our end of a socket to a new launcher.
long ask_for_launcher() {
  int ends[2];
  AHEAD_PASS(sys(SYS_socketpair, AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends));
  OwnedFd ours(ends[0]), theirs(ends[1]);
  AHEAD_PASS(send_note_with({.kind = Note::Kind::start_launcher}, ends[1]));
  return ours.keep();
}

bool let_launcher_take_over(int socket, pid_t launcher) {
  const JobLock lock;
  // The reaper needs this lock, so it finds the Process if the launcher dies from here on.
  pollfd hung_up{.fd = socket};
  if (sys(SYS_poll, &hung_up, 1, 0) != 0) return false;
  AHEAD_CHECK(!process().speculative());
  job().processes.leave_job(process(), launcher);
  return true;
}

// Closing a file would end the process's fcntl locks on it, which outlast an execve.
void close_all_but_locked_files(int socket, long handle) {
  FolderReader list("/proc/self/fd");
  while (const char* name = list.next()) {
    const int fd = static_cast<int>(parse_decimal(name).value_or(list.fd()));
    const bool needed = fd == list.fd() || fd == socket || fd == handle;
    if (!needed && descriptor(fd).locked_below == 0) sys(SYS_close, fd);
  }
}

// ---- In the launcher ----

constexpr int kLauncherSocket = kNotesFd;  // no descriptor of the program's has this number

// Nobody has been told of the program yet, or the process that asked for it has been killed.
[[noreturn]] void abandon_launch() {
  sys(SYS_kill, sys(SYS_getpid), SIGKILL);
  __builtin_unreachable();
}

// Returns the arguments, a null, the environment and another null.
const char** receive_strings(const Request& request) {
  const size_t count = request.argument_count + request.variable_count + 2;
  const long memory = sys(SYS_mmap, 0, count * sizeof(char*) + request.string_bytes,
                          PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory < 0) abandon_launch();
  auto** words = reinterpret_cast<const char**>(memory);
  char* text = reinterpret_cast<char*>(words + count);
  if (!receive_all(kLauncherSocket, text, request.string_bytes)) abandon_launch();
  for (size_t i = 0; i + 1 < count; i++) {
    if (i != request.argument_count) text += strlen(words[i] = text) + 1;
  }
  return words;
}

// They come in ascending order, so the free number that each arrives at is never an earlier one's.
void receive_descriptors() {
  for (;;) {
    int number;
    const long fd = receive_descriptor(kLauncherSocket, &number, sizeof number);
    if (fd == -ENOMSG && number == kNoMore) return;
    if (fd < 0) abandon_launch();
    if (fd == number) continue;
    const long result = number == kWorkingFolder ? sys(SYS_fchdir, fd)
                        : number == kTerminal    ? sys(SYS_ioctl, fd, TIOCSCTTY, 0)
                                                 : sys(SYS_dup2, fd, number);
    if (result < 0 && number != kTerminal) abandon_launch();
    sys(SYS_close, fd);
  }
}

// With servers that are too old for this, the job keeps them until the program has ended.
void take_over_locks() {
  for (LockedFile file;;) {
    if (!receive_all(kLauncherSocket, &file, sizeof file)) abandon_launch();
    if (file.fd == kNoMore) return;
    struct flock any {};
    const long taken = sys(SYS_ioctl, file.fd, kTakeOverLocks, &file.locks)
                           ?: sys(SYS_fcntl, file.fd, F_GETLK, &any);
    if (taken < 0 && taken != -EINVAL) abandon_launch();
  }
}

// The old program is gone, so the error can only be told as a shell would tell it.
[[noreturn]] void report_failure(const Path& name, long error) {
  Path line;
  line.assign("ahead: cannot start ");
  line.append(name.text());
  line.append(error == -ENOENT    ? ": it, or its dynamic linker or interpreter, is missing\n"
              : error == -EACCES  ? ": permission denied\n"
              : error == -ENOEXEC ? ": this kernel cannot run it\n"
                                  : "\n");
  sys(SYS_write, 2, line.bytes, line.length);
  sys(SYS_exit_group, error == -ENOENT ? 127 : 126);
  __builtin_unreachable();
}

}  // namespace

void leave_job(const Launch& launch, const InitialStack& stack) {
  if (launch.program_fd >= 0) close_program(launch.program_fd);
  if (is_given_private_tmp(launch, stack.arguments))
    give_up(launch, "it would not see the job's private /tmp. Write $AHEAD_TMP in place of /tmp");
  Request request{};
  if (retry_on_restart([&] { return become_real(launch.plain, stack.arguments, request.cwd); }) < 0)
    give_up(launch, "one of its open files cannot be opened there");
  // Entered by its number, the folder would have another "..".
  if (request.cwd.ino != Ino::none && request.cwd.name.length == 0)
    give_up(launch, "its working folder cannot be reached by name");
  const long socket = ask_for_launcher();
  const int to_launcher = static_cast<int>(socket);
  pid_t launcher = 0;
  const bool ready = socket >= 0 && send_request(to_launcher, request, launch, stack) &&
                     receive_all(to_launcher, &launcher, sizeof launcher);
  // The handle keeps the pid from meaning another process once the program has ended.
  const OwnedFd handle(ready ? sys(SYS_pidfd_open, launcher, 0) : -ESRCH);
  if (handle.get() < 0 || !let_launcher_take_over(to_launcher, launcher))
    give_up(launch, "no process could be set up for it");

  // From here on this process is no part of the job, and must not take its lock.
  // The program's pipes must close when it closes them, and the relay must have left its group
  // before the program can signal that.
  const bool shares_group = sys(SYS_getsid, launcher) == sys(SYS_getsid, 0);
  if (shares_group) sys(SYS_setpgid, 0, program().supervisor);
  close_all_but_locked_files(to_launcher, handle.get());
  GroupStandIn group;
  if (!shares_group) group.stand_for(launcher);
  send_all(to_launcher, "", 1);
  relay_signals(static_cast<int>(handle.get()), group);
}

void launch_plain_program() {
  // If the supervisor has gone already, so has the process at the other end of the socket.
  sys(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  sys(SYS_dup3, 0, kLauncherSocket, O_CLOEXEC);
  sys(SYS_close_range, 0, kLauncherSocket - 1, 0);
  sys(SYS_close_range, kLauncherSocket + 1, ~0u, 0);

  Request request;
  if (!receive_all(kLauncherSocket, &request, sizeof request)) abandon_launch();
  const char** words = receive_strings(request);
  const bool joins_group = request.session == sys(SYS_getsid, 0);
  if ((joins_group ? sys(SYS_setpgid, 0, request.group) : sys(SYS_setsid)) < 0) abandon_launch();
  receive_descriptors();
  take_over_locks();
  if (request.cwd.ino != Ino::none && !enter_by_name(request.cwd.ino, request.cwd.name))
    abandon_launch();
  if (request.attributes.apply() < 0) abandon_launch();

  const auto pid = static_cast<pid_t>(sys(SYS_getpid));
  char go_ahead;
  if (!send_all(kLauncherSocket, &pid, sizeof pid) || !receive_all(kLauncherSocket, &go_ahead, 1))
    abandon_launch();
  request.attributes.allow_signals();
  report_failure(request.program, sys(SYS_execve, request.program.c_str(), words,
                                      words + request.argument_count + 1));
}

}  // namespace ahead::run
