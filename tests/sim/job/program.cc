#include "sim/job/program.h"

#include <dirent.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <csignal>
#include <set>

#include "run/runtime/checkpoint/checkpoint.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/syscalls/table.h"
#include "sim/job/history.h"
#include "sim/job/kernel.h"
#include "sim/job/workload.h"

namespace ahead::sim {
namespace {

using namespace run;
using Kind = Call::Kind;

// No two writes have the same bytes, so one that should have been undone is known wherever it ends
// up. It owns no memory; nor does anything else that a process keeps across a call.
struct Text {
  static Text unique(std::string_view suffix = {}) {
    Text text;
    text.size = concat("<", history().tick(), ">", suffix).copy(text.bytes, sizeof text.bytes);
    return text;
  }
  std::string str() const { return {bytes, size}; }

  char bytes[48];
  size_t size = 0;
};

struct PathFor {
  explicit PathFor(const char* name) { path_of(name).copy(text, sizeof text - 1); }
  explicit PathFor(Time time) { flag_for(time).copy(text, sizeof text - 1); }

  char text[64] = {};
};

std::string sorted_names(std::span<const char> entries) {
  std::multiset<std::string> names;
  while (!entries.empty()) {
    const auto& entry = *reinterpret_cast<const dirent64*>(entries.data());
    names.emplace(entry.d_name);
    entries = entries.subspan(entry.d_reclen);
  }
  std::string text;
  for (const std::string& name : names) text += name + " ";
  return text;
}

class Script {
 public:
  // Starts the bystanders, if any, before it has guessed anything.
  [[noreturn]] void run_first() {
    expect(!history().has_bystanders, "the bystanders' birth was undone");
    const uint64_t blocked = bit_of(SIGUSR1);
    invoke(SYS_rt_sigprocmask, SIG_BLOCK, &blocked, nullptr, sizeof blocked);
    // Their own lines may be wrong guesses.
    if (!workload().full_output && percent(50)) {
      const long pid = fork();
      bystander_ = pid == 0;
      history().has_bystanders |= pid >= 0;
      last_child_ = {};  // a signal would tie their fate to ours
    }
    run();
  }

 private:
  enum class Use : uint8_t { none, read, read_write, append, lock, pipe_in, pipe_out };
  enum class Place : uint8_t { share, private_folder, local_disk };
  struct Relative {
    Life life;
    pid_t pid;
  };

  static constexpr int kDeepest = 3;

  [[noreturn]] void run() {
    for (int left = 2 + below(depth_ == 0 ? 24 : 8); left > 0; left--) act();
    for (bool patient = percent(70); patient && wait(0) > 0;) {
    }
    print();
    const long status = below(256);
    begin_call();
    note({.kind = Kind::exit, .argument = status});
    history().calls.back().end = INT64_MAX;
    invoke(SYS_exit_group, status);
    fail_with("a process outlived its exit");
  }

  void act() {
    if (percent(30)) Kernel::instance().sleep(delay_of(2 * kMillisecond));
    while (workload().busy_log && !bystander_ && percent(50))
      visit_an_appended_file(kAppendedNames[0]);
    // Processes meet in a local file too seldom by chance.
    if (const Place place = some_place(); place != Place::share && percent(60)) {
      if (percent(50)) look_up(name_in(Place::share));
      visit_an_appended_file(place == Place::local_disk ? kLocalNames[0] : kPrivateNames[0]);
    }
    if (workload().warnings && !bystander_ && percent(40)) look_at_the_include_folder();
    if (workload().full_output && percent(30)) print();
    if (workload().full_output && percent(30)) look_at_next_beacon();
    if (!bystander_ && percent(25)) meet_the_outside();
    const uint64_t choice = below(100);
    if (choice < 12) return open(name_in(some_place()));
    if (choice < 52) return use_a_descriptor();
    if (choice < 60) return change_a_name();
    if (choice < 62 && !bystander_) return list();
    if (choice < 64) return look_up(name_in(some_place()));
    if (choice < 70) return print();
    if (choice < 74) return void(wait(percent(50) ? WNOHANG : 0));
    if (choice < 86)
      return bystander_ ? open(name_in(some_place()))
                        : visit_an_appended_file(one_of(kAppendedNames));
    if (choice < 89) return bystander_ ? print() : lock();
    if (depth_ == kDeepest || forks_ >= 4 - depth_) return;
    if (choice < 95) return start_pipeline();
    if (fork() == 0) run();
  }

  void meet_the_outside() {
    const Workload& has = workload();
    if ((has.subfolders || has.renamed_folders) && percent(50)) change_a_folder();
    if (has.renamed_folders && percent(50)) rename_a_folder();
    if (has.signals) percent(50) ? signal_a_relative() : take_a_signal();
    if (has.full_disk && percent(30)) fill(kFullOnDisk);
    if (has.refused_writes && percent(30)) fill(kFullOnShare);
    if (has.broken_pipe && percent(50)) send();
  }

  Place some_place() const {
    if (!bystander_ && workload().local_files && percent(40)) return Place::local_disk;
    if (!bystander_ && workload().private_files && percent(40)) return Place::private_folder;
    return Place::share;
  }

  // The last two names of each place are in its subfolders.
  const char* name_in(Place place) const {
    if (bystander_) return one_of(kBystanderNames);
    const auto draw = [](auto& names) {
      const size_t subfolders = workload().renamed_folders ? 2 : workload().subfolders;
      return names[below(names.size() - 2 + subfolders)];
    };
    if (place == Place::share) return draw(kReplacedNames);
    return draw(place == Place::local_disk ? kLocalNames : kPrivateNames);
  }

  void open(const char* name) {
    const int flags =
        one_of({O_RDONLY, O_RDWR | O_CREAT, O_RDWR | O_CREAT, O_RDWR | O_CREAT | O_EXCL,
                O_RDWR | O_CREAT | O_TRUNC, O_WRONLY | O_CREAT | O_APPEND});
    open(name, flags, flags & O_APPEND ? Use::append : flags ? Use::read_write : Use::read);
  }

  int open(const char* name, int flags, Use use) {
    const int fd = static_cast<int>(invoke(SYS_openat, AT_FDCWD, PathFor(name).text, flags, 0666));
    note({.kind = Kind::open,
          .name = name,
          .argument = flags,
          .result = fd,
          .ino = fd >= 0 && is_on_share(name) ? descriptor(fd).ino : Ino::none});
    if (fd >= 0 && flags & O_TRUNC) note({.kind = Kind::truncate, .fd = fd});
    if (fd >= 0) uses_[fd] = use, is_on_share_[fd] = is_on_share(name);
    return fd;
  }

  void use_a_descriptor() {
    int open_ones[kFewDescriptors], count = 0;
    for (int fd = 0; fd < kFewDescriptors; fd++) {
      if (uses_[fd] != Use::none) open_ones[count++] = fd;
    }
    if (count == 0) return open(name_in(some_place()));
    const int fd = open_ones[below(count)];
    const Use use = uses_[fd];
    if (use == Use::lock || percent(10)) return close(fd);
    if (percent(4)) return duplicate(fd);
    if (use == Use::pipe_in) return read(fd, 1 + below(8));
    if (use == Use::pipe_out || use == Use::append) return write(fd);
    if (use == Use::read_write && percent(45)) return write(fd);
    if (percent(55)) return read(fd, 1 + below(20));
    if (percent(25)) return size(fd);
    const long to = percent(40) ? -1 : static_cast<long>(below(8));
    const long result = invoke(SYS_lseek, fd, std::max(to, 0L), to < 0 ? SEEK_CUR : SEEK_SET);
    note({.kind = Kind::seek, .fd = fd, .argument = to, .result = result});
  }

  void visit_an_appended_file(const char* name) {
    const bool appends = percent(50);
    const int flags = appends ? O_WRONLY | O_CREAT | O_APPEND : O_RDONLY;
    const int fd = open(name, flags, Use::append);
    if (fd < 0) return;
    if (appends) {
      write(fd);
    } else {
      read_whole(fd);
    }
    if (!appends || workload().busy_log || percent(70)) close(fd);
  }

  // As stdio does. The read need be no fresher than the fstat.
  void read_whole(int fd) {
    if (percent(50)) size(fd);
    const Time start = start_;
    if (percent(50)) Kernel::instance().sleep(delay_of(2 * kMillisecond));
    read(fd, kWholeFile);
    history().calls.back().start = start;
  }

  void change_a_name() {
    const Place place = some_place();
    const char *name = name_in(place), *to_name = name_in(place);
    if (percent(50)) {
      const long result = invoke(SYS_unlinkat, AT_FDCWD, PathFor(name).text, 0);
      return note({.kind = Kind::unlink, .name = name, .result = result});
    }
    rename(name, to_name);
  }

  void rename_a_folder() {
    const auto& names = kFolderNames[int(some_place())];
    const bool back = percent(50);
    if (rename(names[back], names[!back]) == 0) count("folders renamed");
  }

  long rename(const char* name, const char* to_name) {
    const long result =
        invoke(SYS_renameat2, AT_FDCWD, PathFor(name).text, AT_FDCWD, PathFor(to_name).text, 0);
    note({.kind = Kind::rename, .name = name, .to_name = to_name, .result = result});
    return result;
  }

  void change_a_folder() {
    const char* name = kFolderNames[int(some_place())][workload().renamed_folders && percent(50)];
    if (percent(65)) {
      const long result = invoke(SYS_mkdirat, AT_FDCWD, PathFor(name).text, 0777);
      return note({.kind = Kind::make_folder, .name = name, .result = result});
    }
    const long result = invoke(SYS_unlinkat, AT_FDCWD, PathFor(name).text, AT_REMOVEDIR);
    note({.kind = Kind::remove_folder, .name = name, .result = result});
  }

  // The second or third write finds no room.
  void fill(const char* name) {
    const int fd = open(name, O_RDWR, Use::read_write);
    for (int writes = 1 + below(3); writes > 0; writes--) write(fd);
    close(fd);
  }

  void send() {
    const Text text = Text::unique("\n");
    const long result = invoke(SYS_write, kBreakingPipeFd, text.bytes, text.size);
    note({.kind = Kind::send, .bytes = text.str(), .result = result});
  }

  void signal_a_relative() {
    const Relative target = percent(50) ? parent_ : last_child_;
    if (target.pid == 0) return;
    const long result = invoke(SYS_kill, target.pid, SIGUSR1);
    note({.kind = Kind::signal, .argument = target.life, .result = result});
  }

  void take_a_signal() {
    const uint64_t wanted = bit_of(SIGUSR1);
    const timespec at_once{};
    const long result = invoke(SYS_rt_sigtimedwait, &wanted, nullptr, &at_once, sizeof wanted);
    if (result > 0) count("signals taken");
    note({.kind = Kind::take_signal, .result = result});
  }

  void look_up(const char* name) {
    const long result = invoke(SYS_access, PathFor(name).text, F_OK);
    note({.kind = Kind::look_up, .name = name, .result = result});
  }

  void look_at_next_beacon() {
    const long number = std::ssize(history().beacons);
    PathFor path("");
    beacon(number).copy(path.text, sizeof path.text - 1);
    const long result = invoke(SYS_access, path.text, F_OK);
    note({.kind = Kind::look_at_beacon, .argument = number, .result = result});
  }

  void look_at_the_include_folder() {
    struct stat status {};
    invoke(SYS_newfstatat, AT_FDCWD, kIncludeFolder, &status, 0);
    const Time start = start_, time = status.st_mtim.tv_nsec;
    const long flag = invoke(SYS_access, PathFor(time).text, F_OK);
    start_ = start;
    note({.kind = Kind::folder_time, .argument = flag, .result = time});
  }

  void list() {
    alignas(dirent64) char entries[1024];
    const char* name = std::array{"", "/private", "/local"}[int(some_place())];
    const long fd =
        invoke(SYS_openat, AT_FDCWD, PathFor(*name ? name : ".").text, O_RDONLY | O_DIRECTORY, 0);
    const long size = invoke(SYS_getdents64, fd, entries, sizeof entries);
    note({.kind = Kind::list,
          .name = name,
          .bytes = sorted_names({entries, size_t(std::max(size, 0L))})});
    invoke(SYS_close, fd);
  }

  void lock() {
    const int fd = open(kLockName, O_RDONLY, Use::lock);
    const long result = invoke(SYS_flock, fd, LOCK_EX | LOCK_NB);
    note({.kind = Kind::lock, .fd = fd, .result = result});
  }

  // Its writers are the children made here and theirs, who never wait for a later process.
  void start_pipeline() {
    int ends[2];
    expect(invoke(SYS_pipe2, ends, percent(25) ? O_NONBLOCK : 0) == 0, "pipe2 failed");
    note({.kind = Kind::pipe, .fd = ends[0], .argument = ends[1]});
    for (int writers = 1 + below(2); writers > 0; writers--) {
      if (fork() != 0) continue;
      close(ends[0]);
      uses_[ends[1]] = Use::pipe_out;
      if (percent(50)) write(ends[1]);
      run();
    }
    close(ends[1]);
    uses_[ends[0]] = Use::pipe_in;
  }

  long fork() {
    forks_++;
    const Life life = history().tick();
    const long pid = invoke(SYS_clone, SIGCHLD, 0, 0, 0, 0);
    if (pid > 0) note({.kind = Kind::fork, .argument = life, .result = pid});
    if (pid > 0) last_child_ = {life, static_cast<pid_t>(pid)};
    if (pid != 0) return pid;
    parent_ = {life_, std::exchange(pid_, process().pid)}, last_child_ = {};
    life_ = life, last_call_ = -1, forks_ = 0, depth_++;
    // As a program that has just been loaded does.
    if (percent(50)) checkpoint_in_advance(true);
    return 0;
  }

  long wait(int options) {
    int status = 0;
    const long pid = invoke(SYS_wait4, -1, &status, options, 0);
    note({.kind = Kind::wait, .argument = status >> 8, .result = pid});
    return pid;
  }

  void read(int fd, long size) {
    char bytes[kWholeFile];
    const long got = invoke(SYS_read, fd, bytes, size);
    const size_t length = std::max(got, 0L);
    note({.kind = Kind::read, .fd = fd, .argument = size, .bytes{bytes, length}, .result = got});
  }

  void write(int fd) {
    const Text text = Text::unique();
    const long result = invoke(SYS_write, fd, text.bytes, text.size);
    note({.kind = Kind::write, .fd = fd, .bytes = text.str(), .result = result});
    if (uses_[fd] != Use::pipe_out && is_on_share_[fd] && result > 0) last_write_ = text;
  }

  void size(int fd) {
    struct stat status {};
    const long result = invoke(SYS_fstat, fd, &status);
    note({.kind = Kind::size, .fd = fd, .result = result < 0 ? result : status.st_size});
  }

  void duplicate(int fd) {
    const long copy = invoke(SYS_dup, fd);
    note({.kind = Kind::dup, .fd = fd, .result = copy});
    uses_[copy] = uses_[fd], is_on_share_[copy] = is_on_share_[fd];
  }

  void close(int fd) {
    const long result = invoke(SYS_close, fd);
    note({.kind = Kind::close, .fd = fd, .result = result});
    uses_[fd] = Use::none;
  }

  // The line names a write that must be saved before anybody sees it.
  void print() {
    const Text line = Text::unique(last_write_.str() + "\n");
    const long result = invoke(SYS_write, 1, line.bytes, line.size);
    note({.kind = Kind::print, .bytes = line.str(), .result = result});
  }

  void begin_call() {
    start_ = history().tick();
    Kernel::instance().note_place(2 * job().journal.tail() + 1);
  }

  long invoke(long number, auto... arguments) {
    begin_call();
    for (;;) {
      enter_runtime(*thread().frame);
      const long result = dispatch(syscall_args(number, arguments...));
      leave_runtime();
      const bool is_newborn = number == SYS_clone && result == 0;
      const bool is_clone = std::exchange(real_pid_, program().real_pid) != program().real_pid;
      // An open also starts again when another process has just made the file.
      if ((result == kRestart && number != SYS_openat) || (is_clone && !is_newborn)) {
        trace("process ", life_, " has been rolled back");
        expect(!bystander_, "a bystander was rolled back");
      }
      if (result != kRestart) return result;
    }
  }

  // As in Linux, a call finds its folders first, and they may be renamed before it acts in them.
  void note_walk(const std::string& name, bool is_second) {
    const std::string folder(folder_of(name));
    if (is_subfolder(folder)) note({.kind = Kind::walk, .name = folder, .argument = is_second});
  }

  void note(Call call) {
    if (workload().renamed_folders) note_walk(call.name, false), note_walk(call.to_name, true);
    call.start = start_, call.end = history().tick(), call.previous = last_call_;
    call.likely_place = Kernel::instance().place();
    trace("process ", life_, ": ", describe(call));
    history().last_calls[life_] = last_call_ = static_cast<int>(history().calls.size());
    history().calls.push_back(std::move(call));
  }

  Life life_ = 0;
  int last_call_ = -1;
  Time start_ = 0;  // of the current call
  pid_t real_pid_ = program().real_pid;
  pid_t pid_ = process().pid;
  Relative parent_{}, last_child_{};
  int depth_ = 0;
  int forks_ = 0;
  bool bystander_ = false;
  Text last_write_;
  Use uses_[kFewDescriptors] = {};
  bool is_on_share_[kFewDescriptors] = {};
};

}  // namespace

void run_first_program() {
  leave_runtime();
  Script().run_first();
}

}  // namespace ahead::sim
