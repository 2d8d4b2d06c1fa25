#include "tools/cli/job_options.h"

#include <charconv>
#include <filesystem>

#include "base/units.h"

namespace ahead::tools {
using run::JobOptions;
namespace {

template <bool JobOptions::*kFlag>
Status set_flag(std::string_view, JobOptions& options) {
  options.*kFlag = true;
  return {};
}

template <std::string JobOptions::*kFile>
Status set_file(std::string_view value, JobOptions& options) {
  std::error_code ignored;
  options.*kFile = std::filesystem::absolute(value, ignored);
  return {};
}

Status add_private_folder(std::string_view value, JobOptions& options) {
  options.private_folders.emplace_back(value);
  return {};
}

Status set_patience(std::string_view value, JobOptions& options) {
  const auto time = parse_duration(value);
  if (!time || time->count() <= 0) return Error{EINVAL, "--patience takes a time, such as 90s"};
  options.patience_nanoseconds = time->count();
  return {};
}

Status set_max_undo(std::string_view value, JobOptions& options) {
  const auto size = parse_size(value);
  if (!size) return Error{EINVAL, "--max-undo: " + size.error().message};
  if (*size < kLeastMaxUndo)
    return Error{EINVAL, "--max-undo must be at least " + format_size(kLeastMaxUndo)};
  options.max_undo = *size;
  return {};
}

Status set_chaos(std::string_view value, JobOptions& options) {
  double percent = -1;
  const auto [end, error] = std::from_chars(value.begin(), value.end(), percent);
  if (end != value.end() || !(percent >= 0 && percent < 100))
    return Error{EINVAL, "--chaos takes a percentage below 100"};
  options.chaos = percent / 100;
  return {};
}

}  // namespace

std::vector<JobOption> job_options() {
  return {
      {"--wait", "Turn speculation off: every call waits for the server",
       set_flag<&JobOptions::wait>},
      {"--relay-output", "Let output lag behind the share, so that printing costs no round trips",
       set_flag<&JobOptions::relays_output>},
      {"--max-undo SIZE", "Cap the job's unconfirmed state", set_max_undo,
       format_size(kDefaultMaxUndo)},
      {"--patience TIME", "End the job once it has waited so long for the servers or the daemon",
       set_patience},
      {"--private FOLDER...",
       "Declare that only jobs use this local folder, such as a tool's cache", add_private_folder},
      {"--private-tmp", "Give the job a /tmp of its own, where scratch files cost no round trips",
       set_flag<&JobOptions::private_tmp>},
      {"--stats FILE", "Write the job's figures as JSON when it ends",
       set_file<&JobOptions::stats_file>},
      {"--explain", "End by saying where the time went, and what caused each rollback",
       set_flag<&JobOptions::explain>},
      {"--trace FILE", "Write a timeline that Perfetto opens", set_file<&JobOptions::trace_file>},
      {"--chaos PERCENT", "For tests: fail this share of guesses on purpose", set_chaos},
  };
}

}  // namespace ahead::tools
