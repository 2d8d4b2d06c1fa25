// The options of `ahead run` and `ahead shell`. The parser, the help, the manual and the shells'
// completion all read this one table.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "run/supervisor/start/options.h"

namespace ahead::tools {

struct JobOption {
  std::string_view usage;  // as in "--wait", "--stats FILE", or "--private FOLDER..." to repeat it
  std::string_view help;
  Status (*set)(std::string_view value, run::JobOptions& options);
  std::string preset;  // for the help

  std::string_view name() const { return usage.substr(0, usage.find(' ')); }
  bool takes_value() const { return name() != usage; }
  bool is_repeatable() const { return usage.ends_with("..."); }
};

std::vector<JobOption> job_options();

}  // namespace ahead::tools
