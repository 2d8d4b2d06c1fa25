#include "client/daemon/bystanders.h"

#include <linux/kcmp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "base/log.h"
#include "client/daemon/held_locks.h"

namespace ahead::client {
namespace {

constexpr std::string_view kLabel = " bystanders";

bool share_description(const ProcessDescriptor& one, const ProcessDescriptor& other) {
  return (one.process == other.process && one.number == other.number) ||
         ::syscall(SYS_kcmp, one.process, other.process, KCMP_FILE, one.number, other.number) == 0;
}

}  // namespace

std::string describe(const std::vector<Bystander>& bystanders) {
  std::string text(kLabel);
  for (const Bystander& one : bystanders)
    text += concat(" ", one.process, " ", one.started, " ", one.opens);
  return text + ";";
}

std::vector<Bystander> bystanders_in(const std::string& note) {
  std::vector<Bystander> bystanders;
  const size_t label = note.find(kLabel);
  if (label == std::string::npos) return bystanders;
  std::istringstream words(note.substr(label + kLabel.size()));
  for (Bystander one; words >> one.process >> one.started >> one.opens;) bystanders.push_back(one);
  return bystanders;
}

bool are_all_of(const std::vector<Bystander>& bystanders,
                const std::vector<ProcessDescriptor>& descriptors) {
  std::vector<ProcessDescriptor> unexplained = descriptors;
  for (const Bystander& one : bystanders) {
    const size_t count = std::ranges::count(descriptors, one.process, &ProcessDescriptor::process);
    if (count == 0 || count > one.opens || start_of_living(one.process) != one.started) continue;
    for (const ProcessDescriptor& its : descriptors) {
      if (its.process == one.process)
        std::erase_if(unexplained, [&](const auto& any) { return share_description(any, its); });
    }
  }
  return unexplained.empty();
}

}  // namespace ahead::client
