#include "run/supervisor/dead_watches.h"

#include <sys/inotify.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"

namespace ahead::run {

void end_watches_on(dev_t device, pid_t process) {
  constexpr long kPidfdOpen = 434, kPidfdGetFd = 438;
  constexpr std::string_view kWatch = "inotify wd:";
  std::ostringstream on_device;
  on_device << " sdev:" << std::hex << (major(device) << 20 | minor(device)) << " ";
  const Fd handle(static_cast<int>(::syscall(kPidfdOpen, process, 0)));
  const std::string folder = concat("/proc/", process, "/fd/");
  const auto numbers = list_folder(folder);
  if (!handle || !numbers) return;
  for (const std::string& number : *numbers) {
    std::error_code closed;
    if (std::filesystem::read_symlink(folder + number, closed) != "anon_inode:inotify") continue;
    const Fd events(static_cast<int>(::syscall(kPidfdGetFd, handle.get(), std::stoi(number), 0)));
    std::ifstream marks(concat("/proc/thread-self/fdinfo/", events.get()));
    std::vector<int> dead;
    for (std::string line; std::getline(marks, line);) {
      if (line.starts_with(kWatch) && line.find(on_device.view()) != line.npos)
        dead.push_back(std::stoi(line.substr(kWatch.size()), nullptr, 16));
    }
    for (const int watch : dead) ::inotify_rm_watch(events.get(), watch);
  }
}

}  // namespace ahead::run
