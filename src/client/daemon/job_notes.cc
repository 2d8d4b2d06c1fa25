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
// daemon's and its stream's.
std::string name_of(pid_t process) {
  return concat(process, "-", start_of_living(process).value_or(0));
}

bool is_alive(const std::string& name) {
  return !name.ends_with("-0") && name_of(std::atoi(name.c_str())) == name;
}

std::string target_of(const std::string& note) {
  std::error_code error;
  return std::filesystem::read_symlink(note, error);
}

}  // namespace

void JobNotes::add(pid_t supervisor, StreamId stream, std::optional<StreamId> former) {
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
  std::filesystem::create_symlink(concat(daemon, " ", uint64_t(stream)), note, error);
  if (error) return log_warning("cannot note a job for the next daemon: ", error.message());
  if (!former) return;
  const auto names = list_folder(folder_);
  for (const std::string& name : names ? *names : std::vector<std::string>()) {
    const std::string earlier = concat(folder_, "/", name);
    if (target_of(earlier).ends_with(concat(" ", uint64_t(*former)))) ::unlink(earlier.c_str());
  }
}

bool JobNotes::awaits_any() const {
  const auto names = list_folder(folder_);
  return names && std::ranges::any_of(*names, [&](const std::string& name) {
           return is_alive(name) &&
                  !target_of(concat(folder_, "/", name)).starts_with(name_of(::getpid()) + " ");
         });
}

}  // namespace ahead::client
