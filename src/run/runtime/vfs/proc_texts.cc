#include "run/runtime/vfs/proc_texts.h"

#include <sys/mman.h>

#include <bit>

#include "run/runtime/kernel/kept_limits.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/vfs/other_processes.h"
#include "run/runtime/vfs/proc_maps.h"
#include "run/runtime/vfs/proc_open_files.h"
#include "run/runtime/vfs/proc_view.h"

namespace ahead::run {
namespace {

using Kind = ProcName::Kind;

class Text {
 public:
  Text() {}  // leaves the room untouched

  std::string_view view() const { return {bytes_, size_}; }
  void add(const auto&... parts) { (append(parts), ...); }
  void replace(std::string_view part, std::string_view with) {
    const size_t at = part.data() - bytes_;
    const size_t rest = std::min(size_ - at - part.size(), sizeof bytes_ - at - with.size());
    memmove(bytes_ + at + with.size(), part.end(), rest);
    size_ = at + with.copy(bytes_ + at, with.size()) + rest;
  }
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
  char bytes_[ProcText::kLongest];
};

// Takes the text up to the next `separator` off the front.
std::string_view next_word(std::string_view& text, char separator) {
  const std::string_view word = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(word.size() + 1, text.size()));
  return word;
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

// What to add to the kernel's figures. Only a process itself knows how its threads have shared the
// time, and nobody how they have shared the rest, which counts as the first thread's.
PastUsage past_usage_of(const ProcName& name) {
  PastUsage past;
  if (const JobLock lock; const Process* named = job().processes.find(name.pid))
    past = named->past_usage;
  if (name.tid && name.tid != name.pid)
    past = {.resources = {.ru_maxrss = past.resources.ru_maxrss}, .peak_size = past.peak_size};
  if (name.tid && name.pid == process().pid && program().is_threaded()) {
    const Thread* named = find_thread(name.tid);
    const timespec used = to_span(named ? named->used_before : 0);
    past.resources.ru_utime = {used.tv_sec, used.tv_nsec / kMicrosecond};
    past.resources.ru_stime = {};
  }
  return past;
}

uint64_t past_part_of_field(int field, const rusage& past) {
  const auto ticks = [](timeval time) { return time.tv_sec * 100 + time.tv_usec / 10'000; };
  return field == 10   ? past.ru_minflt
         : field == 12 ? past.ru_majflt
         : field == 14 ? ticks(past.ru_utime)
         : field == 15 ? ticks(past.ru_stime)
                       : 0;
}

// False if the line of the status file is no measure of usage.
bool add_usage_line(std::string_view label, std::string_view value, const PastUsage& past,
                    Text& text) {
  value.remove_prefix(std::min(value.find_first_not_of(' '), value.size()));
  const uint64_t real = parse_decimal(next_word(value, ' ')).value_or(0);
  if (label == "VmHWM:" || label == "VmPeak:") {
    const uint64_t before = label == "VmHWM:" ? past.resources.ru_maxrss : past.peak_size;
    const Decimal peak(std::max(real, before));
    constexpr std::string_view kWidth = "        ";
    const size_t digits = std::min(std::string_view(peak).size(), kWidth.size());
    return text.add(label, "\t", kWidth.substr(digits), peak, " kB\n"), true;
  }
  if (!label.ends_with("voluntary_ctxt_switches:")) return false;
  const long before = label.starts_with("non") ? past.resources.ru_nivcsw : past.resources.ru_nvcsw;
  return text.add(label, "\t", Decimal(real + before), "\n"), true;
}

void translate_io(std::string_view real, const ProcName& name, const Standing&, Text& text) {
  for (const uint64_t before : past_usage_of(name).io) {
    const std::string_view label = next_word(real, ' ');
    if (const std::optional<uint64_t> count = parse_decimal(next_word(real, '\n')))
      text.add(label, " ", Decimal(*count + before), "\n");
  }
  text.add(real);
}

// The fields are numbered as in proc(5).
void translate_stat(std::string_view real, const ProcName& name, const Standing& who, Text& text) {
  const PastUsage past = past_usage_of(name);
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
    } else if ((field == 33 || field == 34) && !who.is_outside) {
      text.add(" ", Decimal((field == 33 ? who.signals.ignored : who.signals.caught) & INT32_MAX));
    } else if (field == 22 && name.tid == 0) {
      text.add(" ", Decimal(steady_start_time(name.pid, value)));
    } else if (const uint64_t before = past_part_of_field(field, past.resources)) {
      text.add(" ", Decimal(parse_decimal(value).value_or(0) + before));
    } else {
      text.add(" ", value);
    }
  }
}

void translate_status(std::string_view real, const ProcName& name, const Standing& who,
                      Text& text) {
  const PastUsage past = past_usage_of(name);
  while (!real.empty()) {
    const std::string_view line = next_word(real, '\n');
    std::string_view value = line;
    const std::string_view label = next_word(value, '\t');
    if (add_usage_line(label, value, past, text)) continue;
    const pid_t id = label == "Tgid:" || label == "NStgid:"    ? name.pid
                     : label == "Pid:" || label == "NSpid:"    ? name.tid ?: name.pid
                     : label == "PPid:"                        ? who.parent
                     : label == "NSpgid:" || label == "NSsid:" ? known_group(value)
                                                               : 0;
    if ((label == "SigIgn:" || label == "SigCgt:") && !who.is_outside) {
      const uint64_t signals = label == "SigIgn:" ? who.signals.ignored : who.signals.caught;
      text.add(label, "\t");
      for (int shift = 60; shift >= 0; shift -= 4)
        text.add(std::string_view("0123456789abcdef").substr(signals >> shift & 15, 1));
      text.add("\n");
    } else if (id == 0) {
      text.add(line, "\n");
    } else {
      text.add(label, "\t", Decimal(id), "\n");
    }
  }
}

// After its heading, the file has a line for each resource, in the order of their numbers.
void translate_limits(std::string_view real, const ProcName& name, const Standing& who,
                      Text& text) {
  constexpr size_t kLabelWidth = 26, kValueWidth = 21;
  constexpr std::string_view kSpaces = "                     ";
  text.add(next_word(real, '\n'), "\n");
  for (int resource = 0; !real.empty(); resource++) {
    const std::string_view line = next_word(real, '\n');
    const auto value_at = [&](size_t column) {
      std::string_view rest = line.substr(std::min(column, line.size()));
      return parse_decimal(next_word(rest, ' ')).value_or(RLIM_INFINITY);
    };
    rlimit limit{value_at(kLabelWidth), value_at(kLabelWidth + kValueWidth)};
    if (const JobLock lock; const Process* owner = job().processes.find(name.pid)) {
      if (!who.real_pid && resource < RLIM_NLIMITS) limit = owner->last_settings.limits[resource];
      if (!who.is_outside) limit = limit_for_program(resource, limit, owner->limits);
    }
    text.add(line.substr(0, kLabelWidth));
    for (const rlim_t value : {limit.rlim_cur, limit.rlim_max}) {
      const Decimal number(value);
      const std::string_view word = value == RLIM_INFINITY ? "unlimited" : std::string_view(number);
      text.add(word, kSpaces.substr(word.size()));
    }
    text.add(line.substr(std::min(kLabelWidth + 2 * kValueWidth, line.size())), "\n");
  }
}

// The supervisor has reaped the real process long ago, so this is all that is known of it.
void describe_zombie(const ProcName& name, const Standing& who, Text& text) {
  const std::string_view comm = who.name;
  const Decimal pid(name.pid), parent(who.parent);
  if (name.kind == Kind::comm) text.add(comm, "\n");
  if (name.kind == Kind::statm) text.add("0 0 0 0 0 0 0\n");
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

// How often the process has begun an execve. Empty while its name is not its program's.
std::optional<uint32_t> execs_if_named(pid_t pid, pid_t real_pid) {
  const JobLock lock;
  const Process* one = job().processes.find(pid);
  if (!one || !real_pid || one->real_pid != real_pid) return 0;
  return one->is_outside || one->named_pid == real_pid ? std::optional(one->handoffs_made)
                                                       : std::nullopt;
}

std::string_view name_in(std::string_view text, Kind kind) {
  const size_t start = kind == Kind::comm ? 0 : text.find(kind == Kind::stat ? '(' : '\t') + 1;
  return text.substr(start, (kind == Kind::stat ? text.rfind(')') : text.find('\n')) - start);
}

// Just after a rollback or an execve, a process has yet to give itself its program's name, and the
// kernel shows a mixture of two names while it changes. A plain program's launcher is the runtime
// too. One that has been stopped there is shown with the name of its last program.
long read_once_named(const char* path, const ProcName& name, const Standing& who, Text& text) {
  constexpr int kMostPauses = 1000;
  constexpr timespec kPause = to_span(kMillisecond);
  for (int pauses = 0;; pauses++) {
    const std::optional<uint32_t> before = execs_if_named(name.pid, who.real_pid);
    const long got = text.read(path);
    if (got <= 0 || name.kind == Kind::limits || name.kind == Kind::io) return got;
    const std::string_view shown = name_in(text.view(), name.kind);
    const bool is_launcher = who.is_outside && (shown == "ahead-runtime" ||
                                                shown == std::string_view(Decimal(kRuntimeFd)));
    if (before && before == execs_if_named(name.pid, who.real_pid) && !is_launcher) return got;
    if (pauses == kMostPauses) return text.replace(shown, who.name), got;
    sys(SYS_nanosleep, &kPause, 0);
  }
}

void add_octal(uint64_t number, Text& text) {
  for (int digit = (static_cast<int>(std::bit_width(number | 1)) + 2) / 3; digit >= 0; digit--)
    text.add(Decimal(number >> 3 * digit & 7));
}

long describe_open_file(ProcName name, pid_t real_pid, Text& text) {
  name.real_pid = real_pid;
  Path path;
  OpenFileFacts facts;
  AHEAD_PASS(find_open_file_facts(name, path, facts));
  Text real;
  AHEAD_PASS(real.read(path.c_str()));
  for (std::string_view rest = real.view(); !rest.empty(); text.add("\n")) {
    const std::string_view line = next_word(rest, '\n');
    const std::string_view label = line.substr(0, line.find('\t'));
    const std::optional<uint64_t> value = label == "pos:"      ? facts.offset
                                          : label == "flags:"  ? facts.flags
                                          : label == "mnt_id:" ? facts.mount
                                          : label == "ino:"    ? facts.inode
                                                               : std::nullopt;
    if (!value) {
      text.add(line);
    } else if (label == "flags:") {
      text.add(label, "\t"), add_octal(*value, text);
    } else {
      text.add(label, "\t", Decimal(*value));
    }
  }
  return 0;
}

long generate(const ProcName& name, Text& text) {
  if (name.kind == Kind::children) return list_children(name, text);
  Standing who;
  AHEAD_PASS(find_standing(name.pid, who));
  if (who.real_pid == 0 && name.kind != Kind::limits) return describe_zombie(name, who, text), 0;
  if (name.kind == Kind::open_file) {
    const long result = describe_open_file(name, who.real_pid, text);
    return result == kRestart ? result : depend_on_process(name.pid, who.real_pid) ?: result;
  }
  Path path;
  path.assign("/proc/self");  // for a zombie, only the labels are taken from it
  if (who.real_pid) real_folder_of(name, who.real_pid, path);
  path.append(name.kind == Kind::stat     ? "/stat"
              : name.kind == Kind::limits ? "/limits"
              : name.kind == Kind::comm   ? "/comm"
              : name.kind == Kind::io     ? "/io"
                                          : "/status");
  Text real;
  const bool is_read = read_once_named(path.c_str(), name, who, real) > 0;
  const auto translate = name.kind == Kind::stat     ? translate_stat
                         : name.kind == Kind::limits ? translate_limits
                         : name.kind == Kind::io     ? translate_io
                                                     : translate_status;
  name.kind == Kind::comm ? text.add(real.view()) : translate(real.view(), name, who, text);
  if (who.real_pid) AHEAD_PASS(depend_on_process(name.pid, who.real_pid));
  return is_read ? 0 : -ESRCH;
}

ProcText& take_oldest_text() {
  ProcText& oldest = *std::ranges::min_element(program().proc_texts, {}, &ProcText::serial);
  if (!oldest.mapped.empty()) sys(SYS_munmap, oldest.mapped.data(), oldest.mapped.size());
  oldest.serial = 0, oldest.mapped = {};
  return oldest;
}

// Like the kernel, it writes the text anew for a reader who has lost its place.
long find_text(int fd, uint64_t offset, const ProcText*& found) {
  ProcName& name = descriptor(fd).proc;
  const std::span<ProcText> kept = program().proc_texts;
  const auto same = std::ranges::find(kept, name.text, &ProcText::serial);
  if (offset > 0 && name.text != 0 && same != kept.end()) return found = &*same, 0;
  // Not later, or the list of mappings would have one that has gone.
  take_oldest_text();
  Text text;
  LongText maps;
  const bool is_long = name.kind == Kind::maps || name.kind == Kind::smaps;
  AHEAD_PASS(is_long ? describe_mappings(name, maps) : generate(name, text));
  AHEAD_PASS(await_verdict());
  name.text = static_cast<uint32_t>(++job().questions);
  ProcText& fresh = take_oldest_text();
  fresh.serial = name.text;
  fresh.size = is_long ? maps.view().size() : text.view().copy(fresh.bytes, sizeof fresh.bytes);
  fresh.mapped = maps.release();
  found = &fresh;
  return 0;
}

}  // namespace

long follow_if_of_process(int fd) {
  if (!descriptor(fd).proc.is_text()) return 0;
  Standing who;
  if (find_standing(descriptor(fd).proc.pid, who) == kRestart) return kRestart;
  return who.real_pid ? follow_real_process(fd, who.real_pid) : 0;
}

long read_proc_text(int fd, std::span<char> bytes, uint64_t offset) {
  const ProcName name = descriptor(fd).proc;
  if (name.kind == Kind::kernels || name.kind == Kind::statm) {
    Standing who;
    AHEAD_PASS(find_standing(name.pid, who));
    if (who.real_pid != 0) {
      AHEAD_PASS(follow_real_process(fd, who.real_pid));
      const long got = sys(SYS_pread64, fd, bytes.data(), bytes.size(), offset);
      return depend_on_process(name.pid, who.real_pid) ?: got;
    }
  }
  const ProcText* text;
  AHEAD_PASS(find_text(fd, offset, text));
  const std::string_view rest = std::string_view(text->mapped.data() ?: text->bytes, text->size)
                                    .substr(std::min(offset, text->size));
  const long size = UserBuffer(bytes).fit(rest.size());
  AHEAD_PASS(size);
  return try_using(bytes, [&] { rest.copy(bytes.data(), size); }) ? size : -EFAULT;
}

}  // namespace ahead::run
