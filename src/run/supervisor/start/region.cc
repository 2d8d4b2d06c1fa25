#include "run/supervisor/start/region.h"
#include "run/supervisor/start/terminal.h"
#include "run/supervisor/threads.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <mutex>
#include <set>
#include <sstream>

#include "base/durable.h"
#include "run/supervisor/start/command_stop.h"
#include "run/supervisor/start/dead_holder.h"
#include "run/supervisor/start/notice.h"
#include "run/supervisor/stops.h"
#include "wire/local/temp_folder.h"

namespace ahead::run {

namespace {

bool has_news_of_stop(pid_t child) {
  siginfo_t info{};
  return ::waitid(P_PID, child, &info, WSTOPPED | WNOWAIT | WNOHANG) == 0 && info.si_pid != 0;
}

// A process that Ctrl-Z or SIGSTOP has caught with the job's lock goes on until it has let go.
// Whichever of our threads gets the lock next stops it again, or a rollback would miss the stop.
class WokenHolders {
 public:
  void wake_if_stopped(pid_t holder) {
    const std::lock_guard lock(mutex_);
    if (!has_news_of_stop(holder) || job().lock.holder() != holder) return;
    woken_.push_back(holder);
    has_any_ = true;
    ::kill(holder, SIGCONT);
  }

  void stop_again() {
    if (!has_any_) return;
    const std::lock_guard lock(mutex_);
    for (const pid_t holder : std::exchange(woken_, {})) ::kill(holder, SIGSTOP);
    has_any_ = false;
  }

 private:
  std::mutex mutex_;
  std::vector<pid_t> woken_;
  std::atomic<bool> has_any_ = false;
};

WokenHolders woken_holders;

void abandon_job_if_failed() {
  if (const std::string_view reason = job().failure.reason(); !reason.empty())
    abandon_job(std::string(reason));
}

// True if it has found any that were not among the `killed`.
bool kill_children_of(pid_t parent, std::set<pid_t>& killed) {
  bool has_found = false;
  for (const pid_t child : children_of(parent)) {
    // One that we may not kill, such as sudo's, could fork for ever.
    if (::kill(child, SIGKILL) < 0) continue;
    has_found |= killed.insert(child).second;
    has_found |= kill_children_of(child, killed);
  }
  return has_found;
}

// Our own end reaches only our children. Those of a plain program would go on writing, perhaps
// under a lock that the job has lost.
void kill_descendants() {
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  for (std::set<pid_t> killed; kill_children_of(::getpid(), killed);) continue;
}

// A process's use of the processor and of memory counts for its parent only once that has reaped
// it. What is left of the job would die with us in any case.
void reap_children() {
  constexpr Time kPatience = 3 * kSecond;  // one may be stuck in a call on some mount
  const timespec moment = to_span(kMillisecond);
  const sigset_t news = set_of({SIGCHLD});
  for (const pid_t child : children_of(::getpid())) {
    // The reaper's thread may have freed that pid since.
    if (!is_dead(child)) ::kill(child, SIGKILL);
  }
  for (const Time end = read_clock() + kPatience; read_clock() < end;) {
    const pid_t reaped = ::waitpid(-1, nullptr, WNOHANG);
    if (reaped < 0) return;
    if (reaped == 0) ::sigtimedwait(&news, nullptr, &moment);
  }
}

}  // namespace

std::vector<pid_t> children_of(pid_t parent) {
  std::vector<pid_t> all;
  const std::string tasks = "/proc/" + std::to_string(parent) + "/task/";
  const auto threads = list_folder(tasks);
  for (const std::string& thread : threads ? *threads : std::vector<std::string>()) {
    const Result<std::string> text = read_file(tasks + thread + "/children");
    std::istringstream children(text ? *text : "");
    for (pid_t child = 0; children >> child;) all.push_back(child);
  }
  return all;
}

static bool has_job_memory = false;

Result<Fd> create_job_memory() {
  Fd memory(::memfd_create(kJobMemoryName, MFD_CLOEXEC));
  if (!memory || ::ftruncate(memory.get(), kJobBytes) < 0 ||
      ::mmap(&job(), kJobBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED_NOREPLACE,
             memory.get(), 0) == MAP_FAILED) {
    return system_error(
        "cannot make the job's 2 GiB of shared memory (see `ulimit -f` and `ulimit -v`)");
  }
  // A page that exists is mapped along with its neighbours, which saves every process many faults.
  std::memset(static_cast<void*>(&job()), 0, sizeof(Job));
  job().stores.set_far_part(reinterpret_cast<char*>(&job()) + kHeapsEnd);
  has_job_memory = true;
  return memory;
}

bool take_job_lock_from(pid_t dead) NO_LOCK_ANALYSIS {
  if (!job().lock.take_over(dead, job().settings.supervisor)) return false;
  abandon_job_if_failed();
  if (take_back_unfinished_section()) return true;
  abandon_job("process " + std::to_string(dead) +
              " was killed while it was changing the job's records");
}

JobLock::JobLock() NO_LOCK_ANALYSIS {
  Mutex& lock = job().lock;
  const pid_t me = job().settings.supervisor;
  for (bool has_it = lock.spin_to_acquire(me); !has_it && !lock.acquire(me, 100 * kMillisecond);) {
    abandon_job_if_failed();
    const pid_t holder = lock.holder();
    if (holder == 0 || holder == me) continue;
    woken_holders.wake_if_stopped(holder);
    // The exit keeper may hold its death up until we have had the lock: see dying_processes.h.
    has_it = (is_dead(holder) || are_all_threads_exiting(holder)) && take_job_lock_from(holder);
  }
  woken_holders.stop_again();
  abandon_job_if_failed();
}

int await_death(pid_t child) {
  siginfo_t info{};
  ::waitid(P_PID, child, &info, WEXITED | WNOWAIT);
  return info.si_code == CLD_KILLED || info.si_code == CLD_DUMPED ? info.si_status : 0;
}

bool is_dead(pid_t child) {
  siginfo_t info{};
  return ::waitid(P_PID, child, &info, WEXITED | WNOWAIT | WNOHANG) < 0 || info.si_pid != 0;
}

void tell_user(const std::string& line) {
  std::ignore = write_all(STDERR_FILENO, "ahead: " + line + "\n");
}

void remove_staging_folder(const std::string& path) {
  if (::rmdir(path.c_str()) == 0 || errno != ENOTEMPTY) return;
  const auto names = list_folder(path);
  for (const std::string& name : names ? *names : std::vector<std::string>())
    std::remove((path + "/" + name).c_str());
  ::rmdir(path.c_str());
}

void end_supervisor(int status) {
  for (size_t i = 0; has_job_memory && i < LocalDisk::kStagingFolders; i++) {
    const StagingFolder& staging = job().local.staging[i];
    if (staging.mount_id != 0) remove_staging_folder(staging.path);
  }
  if (status == 0) reap_children();
  // In an outage the mount keeps a process that exits with unsaved output, but lets a killed one
  // go.
  if (status > 128) ::kill(::getpid(), SIGKILL);
  ::_exit(status);
}

void abandon_job(const std::string& why, int status) {
  restore_terminal(::getpid());  // first, or the message would go with an editor's screen
  tell_user_in_passing(why + ". The job has been ended; what it had not shown may not be saved.");
  kill_descendants();
  command_stop().note_running();  // `ahead run` may have stopped with the command
  end_supervisor(status);
}

}  // namespace ahead::run
