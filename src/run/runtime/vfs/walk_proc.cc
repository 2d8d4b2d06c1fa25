#include "run/runtime/vfs/inherited_names.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/other_processes.h"
#include "run/runtime/vfs/pipe_placeholders.h"
#include "run/runtime/vfs/proc_view.h"
#include "run/runtime/vfs/running_programs.h"
#include "run/runtime/vfs/walk.h"

namespace ahead::run {
namespace {

// `path` follows a folder `net`. A JVM reads of interfaces and routes as it starts. Most other
// files list sockets, which a checkpoint may keep open after the job has closed them.
Zone zone_of_network(std::string_view path) {
  const std::string_view name = next_name(path);
  return name == "if_inet6" || name == "ipv6_route" || name == "route" || name == "dev"
             ? Zone::live
             : Zone::awaited;
}

// Of a path in the folder of one of the job's processes.
Zone zone_for_own_process(std::string_view name, std::string_view rest) {
  if (name == "net") return zone_of_network(rest);
  return name == "cgroup" || name.starts_with("mount") ? Zone::live : Zone::kernel;
}

// The kernel follows an outsider's links by itself, perhaps to a file that the job has changed.
Zone zone_for_outsider(std::string_view path) {
  for (std::string_view name; !(name = next_name(path)).empty();) {
    if (name == "net") return zone_of_network(path);
    for (const char* link : {"..", "cwd", "exe", "fd", "map_files", "root"}) {
      if (name == link) return Zone::awaited;
    }
  }
  return Zone::live;
}

bool is_shared_by_threads(std::string_view name) {
  return name == "fd" || name == "cwd" || name == "exe";
}

// Of a path in /proc that is not a process's.
Zone zone_in_proc(std::string_view path) {
  for (const char* setting :
       {"/proc/filesystems", "/proc/sys/crypto/fips_enabled", "/proc/sys/kernel/ngroups_max",
        "/proc/sys/kernel/ostype", "/proc/sys/kernel/osrelease", "/proc/mounts",
        "/proc/sys/vm/overcommit_memory"}) {
    if (path == setting) return Zone::setting;
  }
  path.remove_prefix(sizeof "/proc");
  const std::string_view name = next_name(path);
  if (name == "net") return zone_of_network(path);
  if (name == "locks" || name == "sysvipc") return Zone::awaited;
  for (const char* live :
       {"cgroups", "devices", "keys", "modules", "mounts", "partitions", "swaps", "sys"}) {
    if (name == live) return Zone::live;
  }
  for (const char* measurement : {"buddyinfo", "diskstats", "loadavg", "meminfo", "pressure",
                                  "schedstat", "slabinfo", "stat", "vmstat", "zoneinfo"}) {
    if (name == measurement) return Zone::live;
  }
  return Zone::kernel;
}

bool is_at(const char* path, FileId id) {
  struct stat status;
  return sys(SYS_stat, path, &status) == 0 && FileId::of(status) == id;
}

}  // namespace

long Walk::leave_to_kernel() {
  AHEAD_PASS(order_live_look(target_.zone));
  target_.base = AT_FDCWD;
  target_.given = target_.path = rest_.data();
  target_.kernel_follows = follow_;
  const long result =
      sys(SYS_newfstatat, AT_FDCWD, rest_.data(), &target_.status, target_.at_flags());
  target_.present = result == 0;
  return result;
}

long Walk::at_borrowed_end() {
  AHEAD_PASS(go_on({"/proc/thread-self/fd/", Decimal(target_.anchor.get())}));
  return leave_to_kernel();
}

// `path` follows /proc/self.
long Walk::in_own_proc(std::string_view path) {
  using OwnLink = Target::OwnLink;
  const Program& mine = program();
  const std::string_view name = next_name(path);
  const int64_t number = name == "fd" ? parse_decimal(next_name(path)).value_or(-1) : -1;
  const int fd = static_cast<int>(std::clamp<int64_t>(number, -1, kMaxDescriptors));
  if (fd == kMaxDescriptors || is_hidden(fd)) return -ENOENT;

  if (const Zone zone = zone_for_own_process(name, path); zone != Zone::kernel) target_.zone = zone;
  if (!target_.proc.tid && (name == "cgroup" || name == "mountinfo" || name == "mounts"))
    target_.zone = Zone::setting;
  if (path.empty() && !follow_) {
    if (name == "cwd") target_.own_link = OwnLink::cwd;
    if (name == "exe") target_.own_link = OwnLink::executable;
    if (is_file(fd) || (own_pipe(fd) && own_pipe(fd)->kind == Pipe::Kind::fifo)) {
      target_.own_link = OwnLink::descriptor;
      target_.fd = fd;
    }
    note_if_inherited_from_share(descriptor(fd), target_);
    if (stands_in_for_pipe(fd)) {
      target_.fd = fd;
      return borrow_real_end(process().pid, descriptor(fd), target_) ?: at_borrowed_end();
    }
  } else if (name == "task") {
    // After a rollback a thread has another id than the one that it knows.
    const Thread* named =
        find_thread(static_cast<pid_t>(parse_decimal(next_name(path)).value_or(0)));
    if (named) AHEAD_PASS(go_on({"/proc/self/task/", Decimal(named->real_tid), path}));
    if (std::string_view inside = path; named && is_shared_by_threads(next_name(inside)))
      return in_own_proc(rest_.substr(rest_.size() - path.size()));
  } else if (name == "root") {
    return go_on({"/.", path});
  } else if (name == "cwd" || (fd >= 0 && !path.empty())) {
    start_at(fd >= 0 ? fd : AT_FDCWD);
    return go_on({".", path});
  } else if (name == "exe" && mine.executable.ino == Ino::none) {
    // Unless it has been moved, it is found by the path that it was started from.
    if (Path text; path.empty() && read_program_link(target_.proc, text) == 0 &&
                   is_at(text.c_str(), process().runs.id))
      return go_on({text.text()});
    return go_on({mine.executable_path.text(), path});
  } else if (name == "exe") {
    target_.in_share = target_.present = true;
    target_.folder = mine.executable.folder;
    target_.linked = mine.executable;
    return read_unguessed(mine.executable.ino, target_.inode);
  } else if (descriptor(fd).kind == Descriptor::Kind::inherited &&
             job().settings.is_on_share(descriptor(fd).id)) {  // it is read through the mount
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
  std::string_view inside = path;
  const std::string_view name = next_name(inside);
  if (const Zone zone = zone_for_own_process(name, inside); zone != Zone::kernel)
    target_.zone = zone;
  Path real;
  if (const JobLock lock; !job().processes.find(static_cast<pid_t>(pid)) &&
                          !job().processes.find_real(static_cast<pid_t>(pid)))
    target_.zone = zone_for_outsider(path);
  bool is_own;
  AHEAD_PASS(locate_process(static_cast<pid_t>(pid), path, real, target_.proc, is_own));
  AHEAD_PASS(go_on({real.text()}));
  if (is_own) return in_own_proc(rest_.substr(rest_.size() - path.size()));
  if (!target_.proc.real_pid) return leave_to_kernel();
  const ProcName owner = target_.proc;
  const long result =
      in_anothers_proc(rest_.substr(std::min(rest_.find('/', sizeof "/proc"), rest_.size())));
  return result == kRestart ? result : depend_on_process(owner.pid, owner.real_pid) ?: result;
}

// `rest` follows the link, and lies in the current path.
long Walk::at_shared_file(SharedFile file, std::string_view rest) {
  target_.proc = {};
  target_.mount = file.mount;
  if (!rest.empty()) return folder_ = file.ino, go_on({".", rest});
  target_.in_share = target_.present = true;
  target_.folder = file.folder;
  target_.linked = file;
  return read_unguessed(file.ino, target_.inode);
}

// To the kernel, every process of the job runs the runtime. A program that has been removed while
// it runs cannot be reached any more, but its link must still lead somewhere.
[[gnu::noinline]] long Walk::at_program() {
  const std::optional<RunningProgram> runs = program_of(target_.proc.pid);
  if (!runs) return leave_to_kernel();
  if (runs->ino != Ino::none) return at_shared_file(SharedFile::of(*runs), {});
  Path path;
  AHEAD_PASS(read_program_link(target_.proc, path));
  if (is_at(path.c_str(), runs->id)) return target_.proc = {}, go_on({path.text()});
  target_.proc.kind = ProcName::Kind::withheld;
  return leave_to_kernel();
}

// `path` follows the process's folder.
long Walk::in_anothers_proc(std::string_view path) {
  std::string_view name = next_name(path);
  if (name == "task" && !next_name(path).empty()) name = next_name(path);
  const bool has_runtime = program_of(target_.proc.pid).has_value();
  const uint64_t fd =
      name == "fd" ? parse_decimal(next_name(path)).value_or(kMaxDescriptors) : kMaxDescriptors;
  const bool is_descriptor = fd < kMaxDescriptors, stops = path.empty() && !follow_;
  if (has_runtime && is_descriptor && is_hidden(static_cast<int>(fd))) return -ENOENT;
  if (has_runtime && name == "exe" && path.empty()) {
    if (!stops) return at_program();
    target_.own_link = Target::OwnLink::executable;
  } else if (name == "cwd" || is_descriptor) {
    SharedFile file;
    Descriptor
        entry{};  // it may be changing: its inode is one word, and the rest only finds a name
    const long found = !has_runtime ? 0
                       : is_descriptor
                           ? find_descriptor_of(target_.proc, static_cast<int>(fd), entry)
                           : find_cwd_of(target_.proc, file);
    // The kernel's descriptor is right, or else is a placeholder that cannot be opened.
    if (found != -EACCES || !is_descriptor) AHEAD_PASS(found);
    if (has_runtime && is_descriptor && found == 0) {
      file = SharedFile::of(entry);
      if (path.empty()) AHEAD_PASS(borrow_real_end(target_.proc.pid, entry, target_));
      if (target_.pipe_behind_placeholder) return at_borrowed_end();
    }
    if (!stops && file.ino != Ino::none) return at_shared_file(file, path);
    if (stops) target_.own_link = Target::OwnLink::anothers_file, target_.linked = file;
    if (stops) note_if_inherited_from_share(entry, target_);
  }
  return leave_to_kernel();
}

[[gnu::noinline]] long Walk::start_in_proc(const ProcName& folder) {
  Path start;
  path_of(folder, start);
  return go_on({start.text(), rest_});
}

}  // namespace ahead::run
