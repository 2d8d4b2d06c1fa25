#include "sim/job/workload.h"

#include <cstring>

#include "sim/world.h"

namespace ahead::sim {

const Workload& workload() {
  static const Workload drawn = [] {
    const char* wanted = std::getenv("SIMULATE");
    const auto has = [&](const char* name, uint64_t usual_percent) {
      return wanted ? std::strstr(wanted, name) != nullptr : percent(usual_percent);
    };
    return Workload{.busy_log = has("busy_log", 25),
                    .subfolders = has("subfolders", 40),
                    .renamed_folders = has("renamed_folders", 30),
                    .private_files = has("private_files", 30),
                    .local_files = has("local_files", 40),
                    .signals = has("signals", 30),
                    .full_disk = has("full_disk", 15),
                    .refused_writes = has("refused_writes", 15),
                    .broken_pipe = has("broken_pipe", 15),
                    .relayed_output = has("relayed_output", 25),
                    .full_output = has("full_output", 35),
                    .warnings = has("warnings", 35)};
  }();
  return drawn;
}

std::string path_of(std::string_view name) {
  constexpr std::string_view kPrivate = "/private";
  if (!name.starts_with(kPrivate)) return std::string(name);
  return concat(std::getenv("TMPDIR"), name.substr(kPrivate.size()));
}

}  // namespace ahead::sim
