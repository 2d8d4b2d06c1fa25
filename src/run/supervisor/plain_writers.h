#pragma once

namespace ahead::run {

// Just after the daemon has gone: whether one of the job's plain programs, or a descendant, may
// have been writing to a file of the dead mount. It may never look at what `close` says.
bool may_plain_programs_lose_writes();

}  // namespace ahead::run
