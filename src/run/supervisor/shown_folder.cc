#include "run/supervisor/shown_folder.h"

#include <sys/socket.h>
#include <sys/uio.h>

#include "run/supervisor/output/worker.h"
#include "run/supervisor/start/region.h"
#include "run/supervisor/terminal/own_terminal.h"
#include "run/supervisor/threads.h"

namespace ahead::run {
namespace {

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

}  // namespace

void tell_folder_to(int front) {
  static std::pair<std::string, uint32_t> told;  // a new daemon has a new mount
  ShownFolder folder{};
  if (!find_folder(folder)) return;
  const std::pair<std::string, uint32_t> now(folder.path, job().daemon.restarts);
  if (now != told && ::send(front, &folder, sizeof folder, MSG_DONTWAIT | MSG_NOSIGNAL) > 0)
    told = now;
}

void enter_in_background(const ShownFolder& folder) {
  static Worker& worker = *new Worker(Worker::Start::later);
  if (worker.try_to_start())
    worker.post([path = std::string(folder.path)] { std::ignore = ::chdir(path.c_str()); });
}

}  // namespace ahead::run
