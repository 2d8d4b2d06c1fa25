#include "client/fuse/folder_descriptors.h"

#include <algorithm>

#include "base/durable.h"
#include "base/log.h"
#include "client/daemon/held_locks.h"
#include "client/fuse/system_call.h"

namespace ahead::client::mount {

void FolderDescriptors::note_open(pid_t process) {
  openers_.insert(process);
  searched_callers_.clear();
  // Duplicates must not pass for the new one.
  std::erase_if(known_, [](const auto& one) { return one.second == Flock::none; });
}

std::optional<Flock> FolderDescriptors::lock_on(const Descriptor& descriptor) const {
  const auto& [process, number] = descriptor;
  const auto file = kernel_inode(concat("/proc/", process, "/fd/", number));
  if (!file || file->device != device_ || file->ino != folder_) return std::nullopt;
  const Result<std::string> info = read_file(concat("/proc/", process, "/fdinfo/", number));
  if (!info) return std::nullopt;
  // A folder cannot be opened for writing, so its fcntl locks all say READ.
  const size_t line = info->find("FLOCK");
  if (line == std::string::npos) return Flock::none;
  return info->find("WRITE", line) == std::string::npos ? Flock::shared : Flock::exclusive;
}

void FolderDescriptors::search(pid_t process) {
  const auto numbers = list_folder(concat("/proc/", process, "/fd"));
  if (!numbers) return;
  for (const std::string& number : *numbers) {
    if (const auto lock = lock_on({process, number})) known_[{process, number}] = *lock;
  }
}

void FolderDescriptors::refresh(pid_t caller) {
  constexpr size_t kManyCallers = 1024;
  if (!is_open()) return known_.clear();
  bool has_lost_holder = false;
  for (const auto& [descriptor, before] : std::exchange(known_, {})) {
    if (const auto lock = lock_on(descriptor)) {
      known_[descriptor] = *lock;
    } else {
      has_lost_holder |= before != Flock::none;
      searched_callers_.clear();
    }
  }
  const auto lacks_some = [&](pid_t opener) {
    const auto is_its = [&](const auto& one) { return one.first.process == opener; };
    return std::cmp_less(std::ranges::count_if(known_, is_its), openers_.count(opener));
  };
  const std::set<pid_t> openers(openers_.begin(), openers_.end());
  for (const pid_t opener : openers) {
    if (lacks_some(opener)) search(opener);
  }
  if (has_lost_holder && strongest() == Flock::none) {
    // A program that detaches leaves its lock to a child.
    for (const pid_t process : all_processes()) search(process);
  } else if (caller != 0 && std::ranges::any_of(openers, lacks_some)) {
    if (searched_callers_.size() > kManyCallers) searched_callers_.clear();
    if (!searched_callers_.insert(caller).second) return;
    for (const pid_t process : process_and_ancestors(caller)) search(process);
  }
}

Flock FolderDescriptors::strongest() const {
  Flock held = Flock::none;
  for (const auto& [descriptor, lock] : known_) held = std::max(held, lock);
  return held;
}

Flock FolderDescriptors::held_in_family_of(pid_t thread) const {
  const Lineage family = process_and_ancestors(thread);
  Flock held = Flock::none;
  for (const auto& [descriptor, lock] : known_) {
    if (std::ranges::count(family, descriptor.process) > 0) held = std::max(held, lock);
  }
  return held;
}

std::set<pid_t> FolderDescriptors::holders() const {
  std::set<pid_t> processes;
  for (const auto& [descriptor, lock] : known_) {
    if (lock != Flock::none) processes.insert(descriptor.process);
  }
  return processes;
}

}  // namespace ahead::client::mount
