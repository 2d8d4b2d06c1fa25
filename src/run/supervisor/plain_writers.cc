#include "run/supervisor/plain_writers.h"

#include <fcntl.h>
#include <sys/sysmacros.h>

#include <sstream>

#include "base/durable.h"
#include "base/log.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

bool is_empty(const auto& filter) {
  return std::ranges::all_of(filter.words, [](const auto& word) { return word == 0; });
}

// Nothing if the process hides its files, as sudo does, or has changed them meanwhile.
std::optional<bool> writes_to_share(pid_t process) {
  const dev_t share = job().settings.device;
  const std::string folder = concat("/proc/", process, "/fd/");
  const auto numbers = list_folder(folder);
  const auto mappings = read_file(concat("/proc/", process, "/maps"));
  if (!numbers || !mappings || mappings->empty()) return std::nullopt;
  for (const std::string& number : *numbers) {
    const std::string path = folder + number;
    struct stat link;  // whose mode is that of the descriptor
    struct statx file;
    if (::lstat(path.c_str(), &link) < 0 ||
        ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &file) < 0)
      return std::nullopt;
    if (link.st_mode & S_IWUSR && S_ISREG(file.stx_mode) &&
        makedev(file.stx_dev_major, file.stx_dev_minor) == share)
      return true;
  }
  std::istringstream lines(*mappings);
  for (std::string line; std::getline(lines, line);) {
    char sharing = 0;
    unsigned high = 0, low = 0;
    unsigned long ino = 0;
    if (std::sscanf(line.c_str(), "%*s %*3c%c %*s %x:%x %lu", &sharing, &high, &low, &ino) == 4 &&
        sharing == 's' && makedev(high, low) == share && lease_table().mapped.might_have(Ino{ino}))
      return true;
  }
  return false;
}

}  // namespace

bool may_plain_programs_lose_writes() {
  std::vector<pid_t> left;
  {
    const JobLock lock;
    job().processes.for_each([&](const Process& process) {
      if (process.is_outside && process.state == Process::State::running)
        left.push_back(process.real_pid);
    });
  }
  if (left.empty()) return false;
  // A descendant that has been orphaned cannot be traced to its plain program either.
  if (!is_empty(lease_table().unsaved)) return true;
  while (!left.empty()) {
    const pid_t process = left.back();
    left.pop_back();
    if (writes_to_share(process).value_or(!is_empty(lease_table().mapped))) return true;
    std::ranges::copy(children_of(process), std::back_inserter(left));
  }
  return false;
}

}  // namespace ahead::run
