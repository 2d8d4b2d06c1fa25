#include "run/supervisor/shown_folder.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include "run/supervisor/start/launch.h"
#include "run/supervisor/start/region.h"
#include "run/supervisor/terminal/own_terminal.h"
#include "run/supervisor/threads.h"

namespace ahead::run {
namespace {

int to_follower = -1;

bool find_folder(ShownFolder& folder) {
  const pid_t leader = ::tcgetpgrp(own_terminal().modes_fd());
  pid_t pid = 0;
  OpenFilePlaces places;
  {
    const JobLock lock;
    const Process* process = leader > 0 ? job().processes.find(leader) : nullptr;
    if (!process) process = job().first_process;
    if (process && !process->is_outside) pid = process->real_pid;
    places = job().open_file_places;
  }
  pid = living_thread_of(pid);
  Ino on_share{};
  const size_t most = sizeof folder.path - 1;
  const iovec here[] = {{&on_share, sizeof on_share}, {folder.path, most}};
  const iovec there[] = {{reinterpret_cast<void*>(places.cwd_at), sizeof on_share},
                         {reinterpret_cast<void*>(places.cwd_path_at), most}};
  if (pid == 0 || ::process_vm_readv(pid, here, 2, there, 2, 0) < 0) return false;
  if (on_share != Ino::none) return true;
  folder = {};
  return ::readlink(("/proc/" + std::to_string(pid) + "/cwd").c_str(), folder.path, most) > 0;
}

[[noreturn]] void follow_folders(pid_t front, int line) {
  end_with_parent(front);
  ::prctl(PR_SET_NAME, "ahead-terminal");
  ::setpgid(0, 0);
  ::dup2(line, STDIN_FILENO);
  ::close_range(STDIN_FILENO + 1, ~0U, 0);
  for (ShownFolder folder; ::recv(STDIN_FILENO, &folder, sizeof folder, 0) > 0;) {
    while (::recv(STDIN_FILENO, &folder, sizeof folder, MSG_DONTWAIT) > 0) continue;
    std::ignore = ::chdir(folder.path);
  }
  ::_exit(0);
}

}  // namespace

void tell_folder_to(int front) {
  static std::pair<std::string, uint32_t> told;  // a new daemon has a new mount
  ShownFolder folder{};
  if (!find_folder(folder)) return;
  const std::pair<std::string, uint32_t> now(folder.path, job().daemon.restarts);
  if (now != told && ::send(front, &folder, sizeof folder, MSG_DONTWAIT | MSG_NOSIGNAL) > 0)
    told = now;
}

void start_folder_follower() {
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) < 0) return;
  const Fd theirs(ends[1]);
  const pid_t front = ::getpid();
  if (sys(SYS_clone, CLONE_FS | SIGCHLD, 0) == 0) follow_folders(front, theirs.get());
  to_follower = ends[0];
}

void enter_in_background(const ShownFolder& folder) {
  ::send(to_follower, &folder, sizeof folder, MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace ahead::run
