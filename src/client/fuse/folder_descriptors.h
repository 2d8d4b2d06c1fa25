// The descriptors that programs have of one folder, and the flock that /proc shows on each.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <set>
#include <string>

#include "fs/inode.h"

namespace ahead::client::mount {

enum class Flock : uint8_t { none, shared, exclusive };

class FolderDescriptors {
 public:
  FolderDescriptors(dev_t device, Ino folder) : device_(device), folder_(folder) {}

  void note_open(pid_t process);
  void note_close(pid_t opener) { openers_.erase(openers_.find(opener)); }
  bool is_open() const { return !openers_.empty(); }

  // Reads /proc again. Descriptors that their openers no longer have are sought in the family of
  // `caller`, which may be 0, and one that had a lock in every process.
  void refresh(pid_t caller);
  // These are as of that.
  Flock strongest() const;
  Flock held_in_family_of(pid_t thread) const;
  std::set<pid_t> holders() const;

 private:
  struct Descriptor {
    auto operator<=>(const Descriptor&) const = default;

    pid_t process = 0;
    std::string number;
  };

  // Nothing if it does not lead to the folder.
  std::optional<Flock> lock_on(const Descriptor& descriptor) const;
  void search(pid_t process);

  const dev_t device_;
  const Ino folder_;
  std::multiset<pid_t> openers_;  // once for each open description
  std::map<Descriptor, Flock> known_;
  std::set<pid_t> searched_callers_;  // since a descriptor last came or went
};

}  // namespace ahead::client::mount
