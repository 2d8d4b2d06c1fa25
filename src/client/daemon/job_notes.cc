#include "client/daemon/job_notes.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/durable.h"
#include "base/log.h"
#include "client/daemon/held_locks.h"

namespace ahead::client {
namespace {

// A note is a symlink, which needs no block of the disk, from its supervisor's name to its
// daemon's.
std::string name_of(pid_t process) {
  return concat(process, "-", start_of_living(process).value_or(0));
}

bool is_alive(const std::string& name) {
  return !name.ends_with("-0") && name_of(std::atoi(name.c_str())) == name;
}

}  // namespace

void JobNotes::add(pid_t supervisor) {
  constexpr size_t kFewestBetweenSweeps = 16;
  if (adds_until_sweep_-- == 0) {
    adds_until_sweep_ = kFewestBetweenSweeps;
    if (const auto names = list_folder(folder_)) {
      for (const std::string& name : *names) {
        if (is_alive(name)) {
          adds_until_sweep_++;
        } else {
          ::unlink(concat(folder_, "/", name).c_str());
        }
      }
    }
  }
  static const std::string daemon = name_of(::getpid());
  const std::string note = concat(folder_, "/", name_of(supervisor));
  std::error_code error;
  std::filesystem::create_directory(folder_, error);
  ::unlink(note.c_str());
  std::filesystem::create_symlink(daemon, note, error);
  if (error) log_warning("cannot note a job for the next daemon: ", error.message());
}

bool JobNotes::awaits_any() const {
  const auto names = list_folder(folder_);
  return names && std::ranges::any_of(*names, [&](const std::string& name) {
           std::error_code error;
           return is_alive(name) && std::filesystem::read_symlink(concat(folder_, "/", name),
                                                                  error) != name_of(::getpid());
         });
}

}  // namespace ahead::client
