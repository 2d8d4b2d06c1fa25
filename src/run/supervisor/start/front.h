// `ahead run` itself: starts the supervisor, passes signals on, and ends as the command did.
#pragma once

#include "base/result.h"
#include "run/supervisor/start/options.h"

namespace ahead::run {

// Returns the command's exit status, or dies of the signal that killed it.
Result<int> run_job(const JobOptions& options);

}  // namespace ahead::run
