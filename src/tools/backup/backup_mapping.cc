#include "tools/backup/backup_mapping.h"

#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <list>

namespace ahead::tools {
namespace {

struct Mapping {
  uintptr_t start = 0;
  size_t size = 0;
  std::string complaint;
};

// One thread changes this, and only while no other reads a backup.
std::list<Mapping> mappings;

void on_bus_error(int number, siginfo_t* fault, void*) {
  for (const Mapping& mapping : mappings) {
    if (reinterpret_cast<uintptr_t>(fault->si_addr) - mapping.start >= mapping.size) continue;
    std::ignore = ::write(STDERR_FILENO, mapping.complaint.data(), mapping.complaint.size());
    ::_exit(1);
  }
  ::raise(number);
}

}  // namespace

Result<std::shared_ptr<void>> map_backup(const Fd& file, size_t size, const std::string& path) {
  void* const start = ::mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file.get(), 0);
  if (start == MAP_FAILED) return system_error("reading " + path);
  struct sigaction action {};
  action.sa_sigaction = on_bus_error;
  action.sa_flags = SA_SIGINFO | SA_RESETHAND;
  ::sigaction(SIGBUS, &action, nullptr);
  mappings.push_front({reinterpret_cast<uintptr_t>(start), size,
                       "\nahead: " + path + " is damaged: its disk cannot read all of it\n"});
  return std::shared_ptr<void>(start, [known = mappings.begin()](void* mapped) {
    ::munmap(mapped, known->size);
    mappings.erase(known);
  });
}

}  // namespace ahead::tools
