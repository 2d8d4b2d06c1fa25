// `ahead run` itself: starts the supervisor, passes signals on, and ends as the command did.
#pragma once

#include "base/result.h"
#include "run/supervisor/start/options.h"

namespace ahead::run {

// Returns the command's exit status, or dies of the signal that killed it.
Result<int> run_job(const JobOptions& options);

// False unless this process is in a job. Its next program then runs outside it.
bool leave_job_at_exec();

}  // namespace ahead::run
