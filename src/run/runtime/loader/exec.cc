#include "run/runtime/loader/exec.h"

#include <unistd.h>

#include "run/runtime/kernel/late_timers.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/shared_signals.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/loader/leak_checkers.h"
#include "run/runtime/loader/load.h"
#include "run/runtime/loader/plain_detection.h"
#include "run/runtime/mm/mappings.h"
#include "run/runtime/syscalls/epoll.h"
#include "run/runtime/syscalls/io.h"
#include "run/runtime/syscalls/mutexes.h"
#include "run/runtime/syscalls/open.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/vfs/file_names.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/running_programs.h"
#include "run/state/handoff.h"

namespace ahead::run {
namespace {

constexpr int kMaxInterpreters = 5;

// Calls `move(address, bytes)` for each thing that is handed over, so that sizing, writing and
// reading agree. A length comes before what it measures.
void handed_over(Program& mine, Launch& launch, auto move) {
  move(static_cast<ExecPersistentState*>(&mine), sizeof(ExecPersistentState));
  move(&launch.program_fd, sizeof launch.program_fd);
  move(&launch.plain, sizeof launch.plain);
  move(&launch.signal_mask, sizeof launch.signal_mask);
  move(&launch.again, sizeof launch.again);
  for (Path* path : {&launch.name, &mine.cwd_path, &mine.executable_path}) {
    move(&path->length, sizeof path->length);
    move(path->bytes, path->length + 1);
  }
  move(&mine.held_signal_count, sizeof mine.held_signal_count);
  if (mine.held_signal_count > 0)
    move(room_for_held_signals(), mine.held_signal_count * sizeof(siginfo_t));
  move(&mine.descriptor_end, sizeof mine.descriptor_end);
  move(mine.descriptors, mine.descriptor_end * sizeof(Descriptor));
}

long require_executable(Target& target) {
  const mode_t mode = target.in_share ? target.inode.mode : target.status.st_mode;
  if (!S_ISREG(mode)) return S_ISLNK(mode) ? -ELOOP : -EACCES;
  return target.in_share ? require(X_OK, target) : require_local(X_OK, target, AT_EACCESS);
}

// The program has it only until execve has closed others: see take_ordinary_number().
long open_at_borrowed_number(const Target& target) {
  if (!target.in_share) AHEAD_PASS(wait_until_files_committed("a process with no descriptor left"));
  AHEAD_PASS(await_verdict());
  if (target.in_share) {
    OwnedFd placeholder(open_own([] { return sys(SYS_dup, kPlaceholderFd); }));
    return install(placeholder, {.kind = Descriptor::Kind::share,
                                 .mount = target.mount,
                                 .ino = target.inode.ino,
                                 .folder = target.folder,
                                 .name = note_opened(target).name});
  }
  OwnedFd file(open_own([&] { return sys(SYS_openat, target.base, target.path, O_RDONLY); }));
  struct stat status;
  AHEAD_PASS(file.get() < 0 ? file.get() : sys(SYS_fstat, file.get(), &status));
  return install(file, {.kind = Descriptor::Kind::local,
                        .zone = target.zone,
                        .found_at = target.found_at,
                        .id = FileId::of(status)});
}

// After execve, when no number is borrowed any more. If none has come free, it keeps that one.
int take_ordinary_number(int fd) {
  const RaisedFileLimit limit;
  OwnedFd moved(sys(SYS_dup, fd));
  if (moved.get() < 0) return borrow_again(fd), fd;
  sys(SYS_dup3, kPlaceholderFd, fd, 0);
  return static_cast<int>(install(moved, std::exchange(descriptor(fd), {})));
}

long open_program(Target& target) {
  const auto open = [&] {
    return target.in_share ? open_shared(target, O_RDONLY) : open_local_file(target, O_RDONLY);
  };
  if (const long fd = open(); fd != -EMFILE) return fd;
  // Linux needs no number for it, and those that close at execve may leave the new program plenty.
  {
    const RaisedFileLimit limit;
    if (const long fd = open(); fd != -EMFILE) return fd;
  }
  return open_at_borrowed_number(target);
}

// The arguments, with room in front for the interpreters of scripts.
class Arguments {
 public:
  explicit Arguments(const char* const* given) : list_(given) {}

  const char* const* list() const { return list_; }

  long interpose(const Shebang& line, const char* script) {
    if (depth_ == kMaxInterpreters) return -ELOOP;
    if (depth_ == 0) {
      size_t count = 0;
      for (; list_; count++) {
        if (!readable(&list_[count])) return -EFAULT;
        if (!list_[count]) break;
      }
      const std::span<const char*> room = scratch<const char*>(count + 2 * kMaxInterpreters + 2);
      if (room.empty()) return -E2BIG;
      first_ = &room[2 * kMaxInterpreters];
      std::copy_n(list_, count, first_);
      first_[std::max<size_t>(count, 1)] = nullptr;
    }
    char* text = lines_[depth_++];
    *first_ = script;
    for (const std::string_view word : {line.argument, line.interpreter}) {
      if (word.empty()) continue;
      *--first_ = text;
      text += word.copy(text, word.size());
      *text++ = '\0';
    }
    list_ = first_;
    return 0;
  }

 private:
  const char* const* list_;
  const char** first_ = nullptr;
  int depth_ = 0;
  char lines_[kMaxInterpreters][260];
};

long start(const Target& target, Launch& launch, const char* const* arguments,
           const char* const* environment) {
  AHEAD_PASS(await_verdict());
  SignalsOfOtherThreads signals;
  AHEAD_PASS(signals.keep());
  Program& mine = program();
  const SharedFile old_file = mine.executable;
  Path old_path;
  old_path.assign(mine.executable_path.text());
  mine.executable = target.in_share ? note_started(target) : SharedFile{};
  if (target.in_share) set_path_by_inode(mine.executable_path, target.inode.ino);
  if (!target.in_share) absolute_local_path(target.base, target.path, mine.executable_path);
  launch.signal_mask = apparent_mask();
  job().bulk.touch_next(kKiB + sizeof(Handoff));
  {
    const JobLock lock;
    discard(process().handoff);
    process().handoff = &reserve_handoff(launch);
    process().handoffs_made++;
    process().named_pid = 0;
    job().processes.let_batch_close(process());
  }
  fill_handoff(*process().handoff, launch);
  release_all_robust_mutexes();
  const long error = sys(SYS_execveat, kRuntimeFd, "", arguments, environment, AT_EMPTY_PATH);
  keep_all_robust_mutexes();
  process().named_pid = mine.real_pid;
  mine.executable = old_file;
  mine.executable_path.assign(old_path.text());
  const JobLock lock;
  discard(process().handoff);  // or it would seem to be in execve still
  return error;
}

// The kernel will look the program up again, in another process. There /proc/self/exe and the
// descriptor that fexecve was given would mean something else.
long start_plain(PlainKind listed, Target& target, const char* name, int fd,
                 const char* const* arguments, const char* const* environment) {
  Launch launch;
  launch.program_fd = fd;
  launch.plain = std::max(listed, PlainKind::ordinary);
  Path& path = launch.name;
  path.assign(name);
  const bool is_own = path.text().starts_with("/proc/") || path.text().starts_with("/dev/fd/");
  if (is_own && target.in_share) set_path_by_inode(path, target.inode.ino);
  if (is_own && !target.in_share && target.base != AT_FDCWD && *target.path != '/') {
    AHEAD_PASS(kernel_path_of(target.base, path));
    if (!path.append("/") || !path.append(target.path)) return -ENAMETOOLONG;
  } else if (is_own && !target.in_share) {
    path.assign(target.path);
    const long length = sys(SYS_readlink, target.path, path.bytes, kMaxPath - 1);
    if (length > 0) path.cut_to(length);
  }
  return start(target, launch, arguments, environment);
}

}  // namespace

void close_program(int fd) {
  if (!is_hidden(fd)) return void(sys_close(fd));
  descriptor(fd) = {};
  close_own(fd);
}

long sys_execveat(int base, const char* path, const char* const* given,
                  const char* const* environment, int flags) {
  Target target;
  AHEAD_PASS(find(base, path, flags, target));
  AHEAD_PASS(await_saving_before_exit());  // since it closes descriptors too
  AHEAD_PASS(await_late_timers() ?: hand_over_inherited_epolls());
  Launch launch;
  if (!path) return -EFAULT;
  launch.name.assign(path);
  if (base != AT_FDCWD && *path != '/') {
    launch.name.assign("/dev/fd/");
    launch.name.append(Decimal(base));
    if (*path) {
      launch.name.append("/");
      launch.name.append(path);
    }
  }
  Arguments arguments(given);
  // A listed script, such as valgrind's, takes its interpreter out of the job.
  PlainKind plain = program().leaves_at_exec ? PlainKind::sandbox : PlainKind::none;
  for (const char* name = launch.name.c_str();; name = arguments.list()[0]) {
    AHEAD_PASS(require_executable(target) ?: refuse_if_being_written(target));
    plain = std::max(plain, listed_kind_of(name, target));
    const long fd = open_program(target);
    // Only the kernel can load a program that may be run but not read.
    if (fd == -EACCES) return start_plain(plain, target, name, -1, arguments.list(), environment);
    AHEAD_PASS(fd);
    launch.program_fd = static_cast<int>(fd);
    char buffer[kHeadBytes];
    long result = read_at(launch.program_fd, buffer, 0);
    const std::string_view head(buffer, std::max(result, 0L));
    if (const std::optional<Shebang> script = parse_shebang(head)) {
      result = arguments.interpose(*script, name);
    } else if (ElfImage image;
               result >= 0 && (result = read_image(launch.program_fd, head, image)) == 0) {
      const long traces = checks_for_leaks(image, launch.program_fd, environment);
      result =
          traces < 0 ? traces
          : traces || plain != PlainKind::none || carries_privileges(target, launch.program_fd)
              ? start_plain(plain, target, name, launch.program_fd, arguments.list(), environment)
              : start(target, launch, arguments.list(), environment);
    } else if (result == -ENOEXEC && is_foreign_program(name, head)) {
      result = start_plain(plain, target, name, launch.program_fd, arguments.list(), environment);
    }
    close_program(launch.program_fd);
    AHEAD_PASS(result);
    target.~Target();
    new (&target) Target;
    AHEAD_PASS(find(AT_FDCWD, arguments.list()[0], 0, target));
  }
}

Handoff& reserve_handoff(Launch& launch, std::string_view strings) {
  size_t total = 0;
  handed_over(program(), launch, [&](void*, size_t bytes) { total += bytes; });
  return make_handoff(strings.size(), total);
}

void fill_handoff(Handoff& handoff, Launch& launch, std::string_view strings) {
  memcpy(handoff.strings(), strings.data(), strings.size());
  char* next = handoff.data();
  handed_over(program(), launch,
              [&](void* from, size_t bytes) { memcpy(next, from, bytes), next += bytes; });
  __atomic_store_n(&handoff.is_filled, true, __ATOMIC_RELEASE);
}

bool receive_handoff(Launch& launch) {
  Program& mine = program();
  map_job_memory();
  job().processes.touch_real(mine.real_pid);
  {
    const JobLock lock;
    mine.process = mine.actor = job().processes.find_real(mine.real_pid);
  }
  Process& me = process();
  if (!me.handoff) return false;
  const char* next = me.handoff->data();
  handed_over(mine, launch,
              [&](void* to, size_t bytes) { memcpy(to, next, bytes), next += bytes; });
  // None of the job's memory is mapped in a new address space.
  touch(me.parent);
  for (const Hold& hold : me.holds) touch(hold.description);
  job().heap.touch_next(sizeof(Checkpoint));
  touch(job().checkpoints.last());
  const RunningProgram runs =
      launch.plain != PlainKind::none ? RunningProgram{} : identify_program(launch.program_fd);
  {
    const JobLock lock;
    job().processes.note_program(me, runs);
    discard(me.handoff);
    job().processes.end_vfork(me);
    me.is_copy_of_parent = false;
    me.calls_on_mount = 0;  // another thread may have ended in one
    me.reaps_automatically = mine.ignored & bit_of(SIGCHLD);  // SA_NOCLDWAIT ends here
    release_mappings_at_exec();
  }
  for (int fd = 0; fd < mine.descriptor_end; fd++) {
    if (mine.descriptors[fd].cloexec) forget(fd);
  }
  stop_writing_mounts();  // its mappings have gone
  if (is_hidden(launch.program_fd)) launch.program_fd = take_ordinary_number(launch.program_fd);
  return true;
}

}  // namespace ahead::run
