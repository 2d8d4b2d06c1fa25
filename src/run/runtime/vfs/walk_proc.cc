#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/proc_view.h"
#include "run/runtime/vfs/running_programs.h"
#include "run/runtime/vfs/walk.h"

namespace ahead::run {
namespace {

// Of a name in the folder of one of the job's processes.
bool is_set_by_outsiders(std::string_view name) {
  return name == "net" || name == "cgroup" || name.starts_with("mount");
}

// Of a path in /proc that is not a process's.
Zone zone_in_proc(std::string_view path) {
  for (const char* setting : {"/proc/filesystems", "/proc/sys/crypto/fips_enabled",
                              "/proc/sys/kernel/ngroups_max", "/proc/sys/vm/overcommit_memory"}) {
    if (path == setting) return Zone::setting;
  }
  path.remove_prefix(sizeof "/proc");
  const std::string_view name = next_name(path);
  for (const char* live : {"cgroups", "devices", "keys", "locks", "modules", "mounts", "net",
                           "partitions", "swaps", "sys", "sysvipc"}) {
    if (name == live) return Zone::live;
  }
  for (const char* measurement : {"buddyinfo", "diskstats", "loadavg", "meminfo", "pressure",
                                  "schedstat", "slabinfo", "stat", "vmstat", "zoneinfo"}) {
    if (name == measurement) return Zone::live;
  }
  return Zone::kernel;
}

// A program may be removed while it runs, and its link must still lead somewhere.
bool is_at_local_path(const RunningProgram& runs) {
  if (const JobLock lock; job().overlay.find(local_ino(runs.id))) return false;
  struct stat status;
  return sys(SYS_stat, runs.local_path, &status) == 0 && FileId::of(status) == runs.id;
}

}  // namespace

long Walk::leave_to_kernel() {
  AHEAD_PASS(await_live_look(target_.zone));
  target_.base = AT_FDCWD;
  target_.given = target_.path = rest_.data();
  target_.kernel_follows = follow_;
  const long result =
      sys(SYS_newfstatat, AT_FDCWD, rest_.data(), &target_.status, target_.at_flags());
  target_.present = result == 0;
  return result;
}

// `path` follows /proc/self.
long Walk::in_own_proc(std::string_view path) {
  using OwnLink = Target::OwnLink;
  const Program& mine = program();
  const std::string_view name = next_name(path);
  const int64_t number = name == "fd" ? parse_decimal(next_name(path)).value_or(-1) : -1;
  const int fd = static_cast<int>(std::clamp<int64_t>(number, -1, kMaxDescriptors));
  if (fd == kMaxDescriptors || is_hidden(fd)) return -ENOENT;

  if (is_set_by_outsiders(name)) target_.zone = Zone::live;
  if (path.empty() && !follow_) {
    if (name == "cwd") target_.own_link = OwnLink::cwd;
    if (name == "exe") target_.own_link = OwnLink::executable;
    if (is_file(fd) || (own_pipe(fd) && own_pipe(fd)->kind == Pipe::Kind::fifo)) {
      target_.own_link = OwnLink::descriptor;
      target_.fd = fd;
    }
  } else if (name == "task") {
    // After a rollback a thread has another id than the one that it knows.
    const Thread* named =
        find_thread(static_cast<pid_t>(parse_decimal(next_name(path)).value_or(0)));
    if (named) AHEAD_PASS(go_on({"/proc/self/task/", Decimal(named->real_tid), path}));
  } else if (name == "root") {
    return go_on({"/.", path});
  } else if (name == "cwd" || (fd >= 0 && !path.empty())) {
    start_at(fd >= 0 ? fd : AT_FDCWD);
    return go_on({".", path});
  } else if (name == "exe" && mine.executable.ino == Ino::none) {
    return go_on({mine.executable_path.text(), path});
  } else if (name == "exe") {
    target_.in_share = target_.present = true;
    target_.folder = mine.executable.folder;
    return read_unguessed(mine.executable.ino, target_.inode);
  } else if (descriptor(fd).kind == Descriptor::Kind::inherited &&
             descriptor(fd).id.device ==
                 job().settings.device) {  // inherited, and read through the mount
    target_.in_share = target_.present = true;
    target_.inherited_fd = fd;
    return read_unguessed(Ino{descriptor(fd).id.inode}, target_.inode);
  } else if (fd >= 0) {
    const long result = find_descriptor(fd, target_);
    return result == -EBADF ? -ENOENT : result;
  }
  return leave_to_kernel();
}

long Walk::in_proc() {
  target_.in_share = false;
  target_.start_looking();
  target_.name = {};
  target_.proc = {};
  std::string_view path = rest_.substr(sizeof "/proc");
  const std::string_view who = next_name(path);
  if (who == "self" && path.empty() && !follow_) target_.own_link = Target::OwnLink::self;
  if (who == "self" || who == "thread-self") {
    target_.proc = name_in_own_folder(path, who != "self");
    return in_own_proc(path);
  }
  const uint64_t pid = parse_decimal(who).value_or(0);
  if (pid == 0 || pid > INT32_MAX) return target_.zone = zone_in_proc(rest_), leave_to_kernel();
  if (std::string_view inside = path; is_set_by_outsiders(next_name(inside)))
    target_.zone = Zone::live;
  Path real;
  if (const JobLock lock; !job().processes.find(static_cast<pid_t>(pid)) &&
                          !job().processes.find_real(static_cast<pid_t>(pid)))
    target_.zone = Zone::live;
  bool is_own;
  AHEAD_PASS(locate_process(static_cast<pid_t>(pid), path, real, target_.proc, is_own));
  // To the kernel, every process of the job runs the runtime.
  const auto runs = !is_own && path == "/exe" ? program_of(target_.proc.pid) : std::nullopt;
  if (runs && !follow_) {
    target_.own_link = Target::OwnLink::anothers_executable;
  } else if (runs && is_at_local_path(*runs)) {
    target_.proc = {};
    return go_on({runs->local_path});
  } else if (runs && runs->ino != Ino::none) {
    target_.in_share = target_.present = true;
    target_.folder = runs->folder;
    return read_unguessed(runs->ino, target_.inode);
  }
  AHEAD_PASS(go_on({real.text()}));
  return is_own ? in_own_proc(rest_.substr(rest_.size() - path.size())) : leave_to_kernel();
}

[[gnu::noinline]] long Walk::start_in_proc(const ProcName& folder) {
  Path start;
  path_of(folder, start);
  return go_on({start.text(), rest_});
}

}  // namespace ahead::run
