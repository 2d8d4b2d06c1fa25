// A job's part in keeping the times of files in order when the sequencer gives a change a later
// time than the job has: see server/sequencer/timestamps.h.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Before a private file gets its time, in the same attempt. No sequencer moves that time along with
// a restamped change, so the process guesses that the last one in its past keeps its own.
long guess_no_restamp() REQUIRES_JOB_LOCK;

// Which of its names a change that is yet to be recorded sets, and a colleague may have built from.
// Nobody has built from a draft's own name, to which an exchange retires the last version.
struct PublishedNames {
  bool name, to_name;
};
PublishedNames names_published_by(const Mutation& mutation, const Plan& plan) REQUIRES_JOB_LOCK;

// Follows a rename, a link or a new symlink, which has set this
// name. If that turns out late, the files that it publishes must be newer than what colleagues
// have built meanwhile, though an earlier batch has saved their writes. So each gets a
// Mutation::kCarriesTime, as do the files that were written after them, in their order. A time that
// has been seen stays, and so do all before it. So does one in another volume, whose sequencer does
// not know that the name was late. Needs Process::may_guess().
void carry_published_times(Ino folder, std::string_view name) REQUIRES_JOB_LOCK;
// Whether a stat by this process counts as seeing the file's time.
bool may_use_times_shown();

}  // namespace ahead::run
