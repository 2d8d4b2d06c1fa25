// Processes that have a locked file open, but only by their own opens, through which nobody has a
// lock. They are named in the lock's note, so that the next daemon need not fence their reads.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace ahead::client {

struct Bystander {
  bool operator==(const Bystander&) const = default;

  pid_t process = 0;
  uint64_t started = 0;  // in clock ticks
  size_t opens = 0;
};

std::string describe(const std::vector<Bystander>& bystanders);
// Reads the first such list in the text.
std::vector<Bystander> bystanders_in(const std::string& note);

struct ProcessDescriptor {
  pid_t process = 0;
  int number = 0;
};
// Whether each of these descriptors of one file is a bystander's, or shares its description.
bool are_all_of(const std::vector<Bystander>& bystanders,
                const std::vector<ProcessDescriptor>& descriptors);

}  // namespace ahead::client
