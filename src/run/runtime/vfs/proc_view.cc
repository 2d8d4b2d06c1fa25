#include "run/runtime/vfs/proc_view.h"

#include <dirent.h>
#include <sys/mman.h>

#include "run/runtime/kernel/core_limit.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/spare_descriptors.h"

namespace ahead::run {
namespace {

using Kind = ProcName::Kind;
using State = Process::State;

// A status file is about 1.5 KiB, but grows with the user's groups and the machine's processors.
constexpr size_t kLongestText = 16 * kKiB;
// A listing gives the job's own processes after the kernel's entries, whose offsets are about as
// large as their pids. The offset of one of ours is its pid plus this.
constexpr uint64_t kOwnEntries = uint64_t{1} << 30;

class Text {
 public:
  Text() {}  // leaves the room untouched

  std::string_view view() const { return {bytes_, size_}; }
  void add(const auto&... parts) { (append(parts), ...); }
  long read(const char* path) {
    const OwnedFd file(open_own(path, O_RDONLY));
    AHEAD_PASS(file.get());
    const long got = sys(SYS_read, file.get(), bytes_, sizeof bytes_);
    size_ = std::max(got, 0L);
    return got;
  }

 private:
  void append(std::string_view part) { size_ += part.copy(bytes_ + size_, sizeof bytes_ - size_); }

  size_t size_ = 0;
  char bytes_[kLongestText];
};

// Takes the text up to the next `separator` off the front.
std::string_view next_word(std::string_view& text, char separator) {
  const std::string_view word = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(word.size() + 1, text.size()));
  return word;
}

pid_t to_pid(std::string_view text) {
  const uint64_t number = parse_decimal(text).value_or(0);
  return number > INT32_MAX ? 0 : static_cast<pid_t>(number);
}

void set_path(Path& path, std::initializer_list<std::string_view> parts) {
  path.cut_to(0);
  for (const std::string_view part : parts) path.append(part);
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
  const Kind kind = !next_name(rest).empty()                   ? Kind::none
                    : name.empty()                             ? Kind::process
                    : name == "stat"                           ? Kind::stat
                    : name == "status"                         ? Kind::status
                    : name == "children"                       ? Kind::children
                    : name == "limits" && pid == process().pid ? Kind::limits
                                                               : Kind::none;
  return {.kind = kind, .pid = pid, .tid = tid};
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

// What the kernel has wrong about a process of the job, or no longer has at all.
struct Standing {
  pid_t real_pid = 0;  // 0 for a zombie
  pid_t parent = 0;
  pid_t group = 0;
  int status = 0;
  char name[sizeof Process::name] = {};
};

// -ESRCH if it has been waited for, or is no process of the job.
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
    if (named == job().first_process) standing.parent = job().settings.supervisor;
    memcpy(standing.name, named->name, sizeof standing.name);
    return 0;
  });
}

pid_t known_group(std::string_view real) {
  const JobLock lock;
  return job().processes.groups.known(to_pid(real));
}

// psutil tells a process from a later one with the same pid by the time at which it started.
uint64_t steady_start_time(pid_t pid, std::string_view real) {
  const JobLock lock;
  Process* named = job().processes.find(pid);
  const uint64_t ticks = parse_decimal(real).value_or(0);
  return named ? named->start_ticks = named->start_ticks ?: ticks : ticks;
}

// The fields are numbered as in proc(5).
void translate_stat(std::string_view real, const ProcName& name, const Standing& who, Text& text) {
  const size_t open = real.find(" ("), close = real.rfind(") ");
  if (open == real.npos || close == real.npos) return;
  text.add(Decimal(name.tid ?: name.pid), real.substr(open, close + 1 - open));
  real.remove_prefix(close + 2);
  for (int field = 3; !real.empty(); field++) {
    const std::string_view value = next_word(real, ' ');
    if (field == 4) {
      text.add(" ", Decimal(who.parent));
    } else if ((field == 5 || field == 6 || field == 8) && to_pid(value) > 0) {
      text.add(" ", Decimal(known_group(value)));
    } else if (field == 22 && name.tid == 0) {
      text.add(" ", Decimal(steady_start_time(name.pid, value)));
    } else {
      text.add(" ", value);
    }
  }
}

void translate_status(std::string_view real, const ProcName& name, const Standing& who,
                      Text& text) {
  while (!real.empty()) {
    const std::string_view line = next_word(real, '\n');
    std::string_view value = line;
    const std::string_view label = next_word(value, '\t');
    const pid_t id = label == "Tgid:" || label == "NStgid:"    ? name.pid
                     : label == "Pid:" || label == "NSpid:"    ? name.tid ?: name.pid
                     : label == "PPid:"                        ? who.parent
                     : label == "NSpgid:" || label == "NSsid:" ? known_group(value)
                                                               : 0;
    if (id == 0) {
      text.add(line, "\n");
    } else {
      text.add(label, "\t", Decimal(id), "\n");
    }
  }
}

// The kernel has the limits that the runtime needs. Only a process itself knows those it has set.
void translate_limits(std::string_view real, const ProcName& name, const Standing&, Text& text) {
  constexpr size_t kLabelWidth = 26, kValueWidth = 21;
  constexpr std::string_view kSpaces = "                     ";
  while (!real.empty()) {
    std::string_view line = next_word(real, '\n');
    const auto get = line.starts_with("Max core file size") ? change_core_limit
                     : line.starts_with("Max open files")   ? change_file_limit
                                                            : nullptr;
    if (rlimit limit; get && name.pid == process().pid &&
                      line.size() > kLabelWidth + 2 * kValueWidth && get(nullptr, &limit) == 0) {
      text.add(line.substr(0, kLabelWidth));
      for (const rlim_t value : {limit.rlim_cur, limit.rlim_max}) {
        const Decimal number(value);
        const std::string_view word =
            value == RLIM_INFINITY ? "unlimited" : std::string_view(number);
        text.add(word, kSpaces.substr(word.size()));
      }
      line.remove_prefix(kLabelWidth + 2 * kValueWidth);
    }
    text.add(line, "\n");
  }
}

// The supervisor has reaped the real process long ago, so this is all that is known of it.
void describe_zombie(const ProcName& name, const Standing& who, Text& text) {
  const std::string_view comm = who.name;
  const Decimal pid(name.pid), parent(who.parent);
  if (name.kind == Kind::comm) text.add(comm, "\n");
  if (name.kind == Kind::stat) {
    text.add(pid, " (", comm, ") Z ", parent, " ", Decimal(who.group));
    for (int field = 6; field < 52; field++) {
      const uint64_t value = field == 22 ? steady_start_time(name.pid, "0") : field == 20;
      text.add(" ", Decimal(value));
    }
    text.add(" ", Decimal(who.status), "\n");
  }
  if (name.kind == Kind::status) {
    text.add("Name:\t", comm, "\nState:\tZ (zombie)\nTgid:\t", pid, "\nPid:\t", pid, "\nPPid:\t",
             parent, "\n");
    const Decimal user(sys(SYS_getuid)), group(sys(SYS_getgid));
    text.add("Uid:\t", user, "\t", user, "\t", user, "\t", user, "\n");
    text.add("Gid:\t", group, "\t", group, "\t", group, "\t", group, "\nThreads:\t1\n");
  }
}

bool may_never_have_been(const Process& process) {
  return process.horizon_at_birth > job().journal.confirmed;
}

// All of a process's children are listed as its first thread's.
long list_children(const ProcName& name, Text& text) {
  if (name.tid != name.pid) return 0;
  AHEAD_PASS(wait_until_committed("listing processes"));
  const JobLock lock;
  const Process* parent = job().processes.find(name.pid);
  if (!parent) return 0;
  for (const List<Process>* children : {&parent->children, &parent->zombies}) {
    for (const Process& child : *children) {
      if (child.pid && !may_never_have_been(child)) text.add(Decimal(child.pid), " ");
    }
  }
  return 0;
}

long generate(const ProcName& name, Text& text) {
  if (name.kind == Kind::children) return list_children(name, text);
  Standing who;
  Text real;
  // A rollback or an exit may take the real process away just after we have asked for it.
  for (pid_t tried = 0;; tried = who.real_pid) {
    AHEAD_PASS(find_standing(name.pid, who));
    if (who.real_pid == 0) return describe_zombie(name, who, text), 0;
    if (who.real_pid == tried) return -ESRCH;
    Path path;
    set_path(path, {"/proc/", Decimal(who.real_pid)});
    if (name.tid)
      path.append("/task/"), path.append(Decimal(real_tid(name.tid, name.pid, who.real_pid)));
    path.append(name.kind == Kind::stat     ? "/stat"
                : name.kind == Kind::limits ? "/limits"
                                            : "/status");
    if (real.read(path.c_str()) > 0) break;
  }
  const auto translate = name.kind == Kind::stat     ? translate_stat
                         : name.kind == Kind::limits ? translate_limits
                                                     : translate_status;
  translate(real.view(), name, who, text);
  return 0;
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
  Path path;
  set_path(path, {"/proc/", Decimal(who.real_pid), "/task"});
  const OwnedFd folder(open_own(path.c_str(), O_RDONLY | O_DIRECTORY));
  AHEAD_PASS(folder.get());
  return copy_entries(folder.get(), offset, entries,
                      [&](pid_t real) { return known_tid(real, pid, who.real_pid); });
}

// The kernel has nothing of a zombie's, so it opens something of the same type, which is not read.
long locate_zombie(std::string_view rest, Path& real, ProcName& name) {
  if (rest == "/comm") name.kind = Kind::comm;
  if (rest == "/cmdline") name.kind = Kind::cmdline;
  if (name.kind == Kind::none || name.kind == Kind::threads || name.tid) return -ENOENT;
  real.assign(name.is_folder() ? "/proc/self/attr" : "/proc/self/stat");
  return 0;
}

}  // namespace

bool is_hidden_process(pid_t real_pid, bool is_asked_for) {
  Path path;
  set_path(path, {"/proc/", Decimal(real_pid), "/stat"});
  const OwnedFd file(open_own(path.c_str(), O_RDONLY));
  char bytes[128];
  const std::string_view stat(bytes, std::max(0L, sys(SYS_read, file.get(), bytes, sizeof bytes)));
  const size_t open = stat.find('('), close = stat.rfind(") ");
  if (open == stat.npos || close == stat.npos) return false;
  const std::string_view name = stat.substr(open + 1, close - open - 1);
  std::string_view fields = stat.substr(close + 2);
  next_word(fields, ' ');
  const pid_t parent = to_pid(next_word(fields, ' '));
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
  return name_below(process().pid, of_thread ? thread().tid : 0, rest);
}

void path_of(const ProcName& folder, Path& path) {
  path.assign("/proc/");
  if (folder.pid) path.append(Decimal(folder.pid)), path.append("/");
  if (folder.tid || folder.kind == Kind::threads) path.append("task/");
  if (folder.tid) path.append(Decimal(folder.tid)), path.append("/");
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

void note_proc_file(int fd, const Target& target) {
  if (descriptor(fd).kind == Descriptor::Kind::local) descriptor(fd).proc = proc_name_of(target);
}

long generate_proc_text(int fd, uint64_t offset) {
  Descriptor& file = descriptor(fd);
  if (offset > 0 && file.proc.is_generated) return 0;
  // The limit on file size applies to our copy too, and it is after ulimit that this file is read.
  if (file.proc.kind == Kind::limits && program().size_limit.value_or(kLongestText) < kLongestText)
    return 0;
  Text text;
  AHEAD_PASS(generate(file.proc, text));
  AHEAD_PASS(await_verdict());
  const OwnedFd holder(open_own([] { return sys(SYS_memfd_create, "proc", MFD_CLOEXEC); }));
  AHEAD_PASS(holder.get());
  AHEAD_PASS(sys(SYS_write, holder.get(), text.view().data(), text.view().size()));
  AHEAD_PASS(replace_descriptor(fd, holder.get(), file.cloexec));
  file.proc.is_generated = true;
  return 0;
}

long list_proc_folder(int fd, std::span<char> buffer, uint64_t& offset) {
  const ProcName name = descriptor(fd).proc;
  Entries entries(buffer, offset);
  const long listed = name.kind == Kind::root ? list_processes(fd, offset, entries)
                                              : list_threads(name.pid, offset, entries);
  return listed == -ESRCH ? -ENOENT : listed ?: entries.result();
}

}  // namespace ahead::run
