#include "run/runtime/vfs/proc_view.h"

#include <dirent.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/vfs/other_processes.h"

namespace ahead::run {
namespace {

using Kind = ProcName::Kind;
using State = Process::State;

// A listing gives the job's own processes after the kernel's entries, whose offsets are about as
// large as their pids. The offset of one of ours is its pid plus this.
constexpr uint64_t kOwnEntries = uint64_t{1} << 30;

void set_path(Path& path, std::initializer_list<std::string_view> parts) {
  path.cut_to(0);
  for (const std::string_view part : parts) path.append(part);
}

// Kind::none is for a link, and for what tells of the machine rather than of the process.
Kind kind_in_process(std::string_view name, bool is_last) {
  constexpr std::pair<std::string_view, Kind> kKinds[] = {{"", Kind::process},
                                                          {"fd", Kind::descriptors},
                                                          {"stat", Kind::stat},
                                                          {"status", Kind::status},
                                                          {"children", Kind::children},
                                                          {"limits", Kind::limits},
                                                          {"comm", Kind::comm},
                                                          {"statm", Kind::statm},
                                                          {"maps", Kind::maps},
                                                          {"smaps", Kind::smaps},
                                                          {"io", Kind::io}};
  if (name == "fdinfo" && is_last) return Kind::offsets;
  for (const auto& [known, kind] : kKinds) {
    if (name == known) return is_last ? kind : Kind::none;
  }
  for (const char* other : {"..", "cwd", "exe", "root", "ns", "map_files", "net", "cgroup"}) {
    if (name == other) return Kind::none;
  }
  return name.starts_with("mount") ? Kind::none : Kind::kernels;
}

ProcName name_below(pid_t pid, pid_t tid, std::string_view rest) {
  std::string_view name = next_name(rest);
  while (name == ".") name = next_name(rest);
  if (name == "task" && tid == 0) {
    const std::string_view thread = next_name(rest);
    if (thread.empty()) return {.kind = Kind::threads, .pid = pid};
    if ((tid = to_pid(thread)) == 0) return {};
    name = next_name(rest);
  }
  const std::string_view below = next_name(rest);
  static_assert(kMaxDescriptors - 1 <= UINT16_MAX);
  if (const uint64_t fd = parse_decimal(below).value_or(kMaxDescriptors);
      name == "fdinfo" && fd < kMaxDescriptors)
    return {.kind = Kind::open_file, .fd = static_cast<uint16_t>(fd), .pid = pid, .tid = tid};
  return {.kind = kind_in_process(name, below.empty()), .pid = pid, .tid = tid};
}

// Only a process itself knows which of its threads is which. Of another's, we know only the first.
pid_t real_tid(pid_t tid, pid_t pid, pid_t real_pid) {
  if (pid != process().pid) return tid == pid ? real_pid : tid;
  const Thread* named = find_thread(tid);
  return named ? named->real_tid : tid;
}

pid_t known_tid(pid_t real, pid_t pid, pid_t real_pid) {
  if (pid != process().pid) return real == real_pid ? pid : real;
  for (const Thread& ours : program().threads) {
    if (ours.real_tid == real) return ours.tid;
  }
  return real;
}

// Fills the caller's buffer, and keeps the offset from which its next call is to go on.
class Entries {
 public:
  Entries(std::span<char> buffer, uint64_t& offset) : buffer_(buffer), offset_(offset) {}

  // False if there is no room.
  bool add(std::string_view name, uint64_t ino, uint8_t type, uint64_t next) {
    constexpr size_t kNameAt = offsetof(dirent64, d_name);
    const size_t size = (kNameAt + name.size() + 8) & ~size_t{7};
    if (size > buffer_.size() - used_) return error_ = -EINVAL, false;
    if (!writable(&buffer_[used_], size)) return error_ = -EFAULT, false;
    auto* entry = reinterpret_cast<dirent64*>(&buffer_[used_]);
    entry->d_ino = ino;
    entry->d_off = static_cast<off_t>(offset_ = next);
    entry->d_reclen = size;
    entry->d_type = type;
    buffer_[used_ + kNameAt + name.copy(&buffer_[used_ + kNameAt], name.size())] = '\0';
    used_ += size;
    return true;
  }
  bool is_full() const { return error_ != 0; }
  long result() const { return used_ > 0 ? static_cast<long>(used_) : error_; }

 private:
  std::span<char> buffer_;
  uint64_t& offset_;
  size_t used_ = 0;
  long error_ = 0;
};

// Copies the kernel's listing. A name that is a number becomes `rename` of it, or is left out if
// that is 0.
long copy_entries(long fd, uint64_t offset, Entries& entries, auto rename) {
  AHEAD_PASS(sys(SYS_lseek, fd, offset, SEEK_SET));
  alignas(dirent64) char bytes[4096];
  for (long got; (got = sys(SYS_getdents64, fd, bytes, sizeof bytes)) != 0;) {
    AHEAD_PASS(got);
    for (long at = 0; at < got;) {
      const auto& entry = *reinterpret_cast<const dirent64*>(bytes + at);
      at += entry.d_reclen;
      const pid_t real = to_pid(entry.d_name), known = real ? rename(real) : 0;
      const Decimal number(known);
      if (real && !known) continue;
      const std::string_view name = real ? number : std::string_view(entry.d_name);
      if (!entries.add(name, entry.d_ino, entry.d_type, entry.d_off)) return 0;
    }
  }
  return 0;
}

// In the order of their pids, so that a rollback in between two calls loses or repeats none. One
// whose exit may yet be undone is listed, and whoever looks at it finds out.
void add_own_processes(pid_t after, Entries& entries) {
  const std::span<pid_t> room = scratch<pid_t>(Thread::kScratchBytes / sizeof(pid_t));
  size_t count = 0;
  {
    const JobLock lock;
    job().processes.for_each([&](const Process& process) REQUIRES_JOB_LOCK {
      const bool has_parent = process.parent && process.parent->state == State::running;
      const bool exists = process.state == State::running ||
                          (process.state == State::exited && has_parent) ||
                          (process.life.maker() && process.life.maker()->speculative());
      if (exists && process.pid > after && !may_never_have_been(process) && count < room.size())
        room[count++] = process.pid;
    });
  }
  std::ranges::sort(room.first(count));
  for (const pid_t pid : room.first(count)) {
    if (!entries.add(Decimal(pid), pid, DT_DIR, kOwnEntries + pid)) return;
  }
}

long list_processes(int fd, uint64_t offset, Entries& entries) {
  AHEAD_PASS(wait_until_committed("listing processes"));
  if (offset < kOwnEntries) {
    AHEAD_PASS(copy_entries(fd, offset, entries, [](pid_t real) {
      if (is_hidden_process(real)) return 0;
      // The kernel may have given an outsider the first pid of a process that lives on here.
      const JobLock lock;
      return job().processes.find(real) ? 0 : real;
    }));
  }
  const uint64_t after = offset - std::min(offset, kOwnEntries);
  if (!entries.is_full()) add_own_processes(static_cast<pid_t>(after), entries);
  return 0;
}

long list_threads(pid_t pid, uint64_t offset, Entries& entries) {
  Standing who;
  AHEAD_PASS(find_standing(pid, who));
  if (who.real_pid == 0) return offset == 0 && entries.add(Decimal(pid), pid, DT_DIR, 1), 0;
  Path path;
  set_path(path, {"/proc/", Decimal(who.real_pid), "/task"});
  const OwnedFd folder(open_own(path.c_str(), O_RDONLY | O_DIRECTORY));
  const auto known = [&](pid_t real) { return known_tid(real, pid, who.real_pid); };
  const long result =
      folder.get() < 0 ? folder.get() : copy_entries(folder.get(), offset, entries, known);
  return depend_on_process(pid, who.real_pid) ?: std::min(result, 0L);
}

long list_descriptors(int fd, pid_t pid, uint64_t offset, Entries& entries) {
  Standing who;
  AHEAD_PASS(find_standing(pid, who));
  if (who.real_pid == 0) return 0;
  AHEAD_PASS(follow_real_process(fd, who.real_pid));
  const long result = copy_entries(
      fd, offset, entries, [&](int open) { return is_hidden(open) && !who.is_outside ? 0 : open; });
  return depend_on_process(pid, who.real_pid) ?: std::min(result, 0L);
}

// The kernel has nothing of a zombie's, so the caller's own file of that name stands in, and is not
// read. Linux gives most of a zombie's files to root.
long locate_zombie(std::string_view rest, Path& real, ProcName& name) {
  if (name.tid && name.tid != name.pid) return -ENOENT;
  if (name.tid) next_name(rest), next_name(rest);
  std::string_view below = rest;
  const std::string_view first = next_name(below);
  if (name.kind == Kind::none) return -ENOENT;
  const bool is_empty = first == "cmdline" || first.ends_with("maps");
  if (name.kind == Kind::descriptors || name.kind == Kind::offsets ||
      name.kind == Kind::open_file || name.kind == Kind::io ||
      (name.kind == Kind::kernels && !is_empty))
    name.kind = Kind::withheld;
  set_path(real, {name.tid ? "/proc/thread-self" : "/proc/self", rest});
  return 0;
}

}  // namespace

pid_t to_pid(std::string_view text) {
  const uint64_t number = parse_decimal(text).value_or(0);
  return number > INT32_MAX ? 0 : static_cast<pid_t>(number);
}

long find_standing(pid_t pid, Standing& standing) {
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Process* named = job().processes.find(pid);
    if (!named) return -ESRCH;
    if (!named->life.observe(actor())) return need_checkpoint();
    Process* parent = named->parent;
    const bool is_orphan = !parent || parent->state != State::running;
    if (parent && is_orphan && !parent->life.observe(actor())) return need_checkpoint();
    if (named->state == State::reaped || (is_orphan && named->state == State::exited))
      return -ESRCH;
    standing = {named->real_pid, is_orphan ? 1 : parent->pid, named->group, named->status};
    standing.is_outside = named->is_outside;
    standing.signals = named->dispositions;
    if (named == job().first_process) standing.parent = job().settings.supervisor;
    memcpy(standing.name, named->name, sizeof standing.name);
    return 0;
  });
}

void real_folder_of(const ProcName& name, pid_t real_pid, Path& path) {
  set_path(path, {"/proc/", Decimal(real_pid)});
  if (name.tid) path.append("/task/"), path.append(Decimal(real_tid(name.tid, name.pid, real_pid)));
}

bool is_hidden_process(pid_t real_pid, bool is_asked_for) {
  Path path;
  set_path(path, {"/proc/", Decimal(real_pid), "/stat"});
  const OwnedFd file(open_own(path.c_str(), O_RDONLY));
  char bytes[128];
  const std::string_view stat(bytes, std::max(0L, sys(SYS_read, file.get(), bytes, sizeof bytes)));
  const size_t open = stat.find('('), close = stat.rfind(") ");
  if (open == stat.npos || close == stat.npos) return false;
  const std::string_view name = stat.substr(open + 1, close - open - 1);
  const std::string_view after_state = stat.substr(std::min(close + 4, stat.size()));
  const pid_t parent = to_pid(after_state.substr(0, after_state.find(' ')));
  return name == kParkedName || (name == kRelayName && !is_asked_for) ||
         parent == job().settings.supervisor;
}

long locate_process(pid_t pid, std::string_view rest, Path& real, ProcName& name, bool& is_own) {
  bool is_known;
  if (const JobLock lock; !(is_known = job().processes.find(pid))) {
    // A path that the kernel has given, as for the working folder, has the real pid in it.
    const Process* running = job().processes.find_real(pid);
    if (running) pid = running->pid, is_known = true;
  }
  is_own = pid == process().pid;
  Standing who{.real_pid = pid};
  if (is_known) {
    const long found = find_standing(pid, who);
    if (found < 0) return found == -ESRCH ? -ENOENT : found;
    name = name_below(pid, 0, rest);
    name.real_pid = who.real_pid;
    if (who.real_pid == 0) return locate_zombie(rest, real, name);
  } else if (is_hidden_process(pid, true)) {
    return -ENOENT;
  }
  set_path(real, {"/proc/", Decimal(who.real_pid)});
  if (std::string_view below = rest;
      is_known && !is_own && next_name(below) == "task" && to_pid(next_name(below)) == pid) {
    real.append("/task/");
    real.append(Decimal(who.real_pid));
    rest = below;
  }
  return real.append(rest) ? 0 : -ENAMETOOLONG;
}

ProcName name_in_own_folder(std::string_view rest, bool of_thread) {
  ProcName name = name_below(process().pid, of_thread ? thread().tid : 0, rest);
  name.real_pid = program().real_pid;
  return name;
}

void path_of(const ProcName& folder, Path& path) {
  path.assign("/proc/");
  if (folder.pid) path.append(Decimal(folder.pid)), path.append("/");
  if (folder.tid || folder.kind == Kind::threads) path.append("task/");
  if (folder.tid) path.append(Decimal(folder.tid)), path.append("/");
  if (folder.kind == Kind::descriptors) path.append("fd/");
  if (folder.kind == Kind::offsets) path.append("fdinfo/");
}

ProcName proc_name_of(const Target& target) {
  constexpr ino_t kRootOfProc = 1;
  if (target.in_share) return {};
  if (target.fd >= 0) return descriptor(target.fd).proc;
  struct stat proc;
  const bool is_root = target.present && target.status.st_ino == kRootOfProc &&
                       sys(SYS_stat, "/proc", &proc) == 0 && proc.st_dev == target.status.st_dev;
  return is_root ? ProcName{.kind = Kind::root} : target.proc;
}

long note_proc_file(int fd, const Target& target) {
  if (descriptor(fd).kind == Descriptor::Kind::local || target.proc.is_text())
    descriptor(fd).proc = proc_name_of(target);
  // The kernel has followed another process's link a second time.
  const ProcName& link = target.proc;
  if (link.kind != Kind::none || !link.real_pid || !target.kernel_follows) return 0;
  return retry_on_restart([&] { return depend_on_process(link.pid, link.real_pid) < 0; }) ? kRestart
                                                                                          : 0;
}

long follow_real_process(int fd, pid_t real_pid) {
  Descriptor& file = descriptor(fd);
  if (file.proc.real_pid == real_pid) return 0;
  Path old, path;
  set_path_by_descriptor(path, fd);
  const long length = sys(SYS_readlink, path.c_str(), old.bytes, kMaxPath - 1);
  AHEAD_PASS(length);
  // It reads "/proc/PID/NAME" or "/proc/PID/task/TID/NAME", perhaps with " (deleted)".
  std::string_view rest(old.bytes, length);
  for (int names = file.proc.tid ? 4 : 2; names > 0; names--) next_name(rest);
  real_folder_of(file.proc, real_pid, path);
  path.append(rest.substr(0, rest.find(' ')));
  const OwnedFd present(open_own(path.c_str(), sys(SYS_fcntl, fd, F_GETFL) & O_ACCMODE));
  if (present.get() < 0) return depend_on_process(file.proc.pid, real_pid) ?: -ESRCH;
  AHEAD_PASS(await_verdict());
  sys(SYS_lseek, present.get(), sys(SYS_lseek, fd, 0, SEEK_CUR), SEEK_SET);
  AHEAD_PASS(replace_descriptor(fd, present.get(), file.cloexec));
  file.proc.real_pid = real_pid;
  return 0;
}

long list_proc_folder(int fd, std::span<char> buffer, uint64_t& offset) {
  const ProcName name = descriptor(fd).proc;
  uint64_t next = offset;
  Entries entries(buffer, next);
  const long listed = name.kind == Kind::root ? list_processes(fd, offset, entries)
                      : name.kind == Kind::threads
                          ? list_threads(name.pid, offset, entries)
                          : list_descriptors(fd, name.pid, offset, entries);
  if (listed < 0) return listed == -ESRCH ? -ENOENT : listed;
  offset = next;
  return entries.result();
}

}  // namespace ahead::run
