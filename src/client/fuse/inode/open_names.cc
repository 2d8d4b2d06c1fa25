#include "client/fuse/inode/open_names.h"

#include <algorithm>

#include "base/durable.h"
#include "base/log.h"

namespace ahead::client::mount {
namespace {

// The mount gets no request for an O_PATH descriptor or an open FIFO, but a job's supervisor holds
// every descriptor that the job has inherited.
std::set<Ino> held_by(pid_t process, dev_t device) {
  const std::string folder = concat("/proc/", process, "/fd/");
  const auto descriptors = list_folder(folder);  // fails if the job has ended
  std::set<Ino> held;
  for (const std::string& number : descriptors ? *descriptors : std::vector<std::string>()) {
    if (const auto open = kernel_inode(folder + number); open && open->device == device)
      held.insert(open->ino);
  }
  return held;
}

}  // namespace

OpenNames::OpenNames(Share& share, SelfAccess& self_access, DentryTracker& dentries,
                     KernelFiles& files)
    : share_(share), self_access_(self_access), dentries_(dentries), files_(files) {
  share_.client().correct_names_by(std::bind_front(&OpenNames::begin, this));
}

OpenNames::~OpenNames() { share_.client().correct_names_by({}); }

bool OpenNames::begin(pid_t supervisor, const std::vector<VacatedName>& names,
                      std::function<void()> done) {
  std::vector<VacatedName> known;
  std::ranges::copy_if(names, std::back_inserter(known), [this](const VacatedName& name) {
    return files_.is_known(name.ino) || dentries_.knows(name.ino);
  });
  if (known.empty()) return false;
  corrections_.remove_if([](const std::future<void>& correction) {
    return correction.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  });
  auto work = [this, supervisor, known = std::move(known), done = std::move(done)] {
    correct(supervisor, known);
    done();
  };
  try {
    corrections_.push_back(std::async(std::launch::async, std::move(work)));
    return true;
  } catch (const std::system_error& failure) {
    log_warning("/proc may show old names of the files that a job has renamed: ", failure.what());
    return false;
  }
}

void OpenNames::correct(pid_t supervisor, const std::vector<VacatedName>& names) {
  // These come first, since getcwd fails in a directory whose old entry has been dropped.
  std::set<Ino> moved, stuck;
  for (const VacatedName& name : names) {
    Inode now;
    if (share_.cache().find_inode(name.ino, now) && now.is_folder() && now.links > 0)
      (move_folder(name.ino) ? moved : stuck).insert(name.ino);
  }
  const std::set<Ino> inherited = held_by(supervisor, self_access_.device());
  for (const VacatedName& name : names) {
    const bool is_shown =
        files_.find(name.ino) || inherited.contains(name.ino) || stuck.contains(name.ino);
    if (!is_shown || moved.contains(name.ino)) continue;
    // A directory that has been removed has no path, and neither has anything that was in it.
    if (const Result<std::string> folder = dentries_.path_of(name.folder))
      std::ignore = self_access_.look_up(*folder + "/" + name.name);
  }
}

bool OpenNames::move_folder(Ino folder) {
  const Result<std::string> path = dentries_.path_of(folder);
  if (!path) return false;
  const Result<Ino> found = self_access_.look_up(*path);
  return found && *found == folder;
}

}  // namespace ahead::client::mount
