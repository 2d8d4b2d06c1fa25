#include "run/supervisor/start/inherited_streams.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/durable.h"
#include "base/fd.h"

namespace ahead::run {

std::vector<InheritedStream> list_inherited_streams() {
  std::vector<InheritedStream> streams;
  const auto names = list_folder("/proc/self/fd");
  if (!names) return streams;
  for (const std::string& name : *names) {
    const int fd = std::stoi(name);
    if (struct stat status; fd != STDERR_FILENO && ::fcntl(fd, F_GETFD) == 0 &&
                            stat_without_asking(fd, status) == 0 &&
                            (S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode)))
      streams.push_back({fd, FileId::of(status)});
  }
  return streams;
}

void let_go_of_stream(int fd) {
  if (const Result<Fd> null = open_file("/dev/null", O_RDWR)) ::dup2(null->get(), fd);
}

}  // namespace ahead::run
