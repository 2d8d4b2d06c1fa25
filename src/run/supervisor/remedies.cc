#include "run/supervisor/remedies.h"

#include <algorithm>
#include <array>

namespace ahead::run {
namespace {

struct Remedy {
  std::array<std::string_view, 8> words;  // any of which the reason has
  std::string_view text;
};

// The first that fits is given.
constexpr Remedy kRemedies[] = {
    {{"fetching"}, "the cache lacked it: `ahead warm FOLDER` fetches a tree beforehand"},
    {{"--wait"}, "leave out --wait"},
    {{"the cap on"}, "raise the cap with --max-undo"},
    {{"the limit on processes"}, "raise `ulimit -u`, or the cgroup's pids.max"},
    {{"keeps changing", "others watch"},
     "a colleague is busy with it: work on a copy, or in a snapshot"},
    {{"$TMPDIR"}, "keep programs outside the job away from its $TMPDIR"},
    {{"plain mount", "outside the job"}, "it cannot run ahead: start it as seldom as you can"},
    {{"checkpointed"},
     "the process cannot be copied, so it gains only by reading files that stay unchanged"},
    {{"other processes of the job", "between spawns", "reserving local room", "a new local file"},
     "this is the job's own bookkeeping: it shrinks on a less busy machine"},
    {{"output", "writing outside", "local effects"},
     "use `ahead shell` or --relay-output, and declare local folders with --private"},
    {{"a mapped file"}, "have the program do without mapping it, or keep it in $TMPDIR"},
    {{"local", "shared memory"},
     "keep it on the share or in $TMPDIR, or declare its local folder with --private"},
    {{"the client daemon"}, "`ahead status` tells what is wrong"},
};

}  // namespace

std::string_view remedy_for(std::string_view reason) {
  const auto has = [&](std::string_view word) {
    return !word.empty() && reason.find(word) != reason.npos;
  };
  for (const Remedy& remedy : kRemedies) {
    if (std::ranges::any_of(remedy.words, has)) return remedy.text;
  }
  return "each such call can take a round trip: have the program make fewer";
}

}  // namespace ahead::run
