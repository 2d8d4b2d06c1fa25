#include "run/supervisor/remedies.h"

#include <algorithm>
#include <array>

#include "base/log.h"
#include "base/units.h"
#include "run/state/job.h"

namespace ahead::run {
namespace {

using Place = Waits::Place;

constexpr std::string_view kNoRemedy = "no option avoids this: each such call costs a round trip";

constexpr std::string_view kRelayOutput =
    "output is kept in step with the share: use `ahead shell`, or --relay-output";

struct Remedy {
  std::array<std::string_view, 8> words;  // any of which the reason has
  std::string_view text;
};

// These hold whatever the file is. The first that fits is given.
constexpr Remedy kRemedies[] = {
    {{"fetching"}, "the cache lacked it: `ahead warm FOLDER` fetches a tree beforehand"},
    {{"--wait"}, "leave out --wait"},
    {{"the cap on"}, "raise the cap with --max-undo"},
    {{"the limit on processes", "room for another process"},
     "the job is near `ulimit -u` or its cgroup's pids.max"},
    {{"keeps changing", "others watch"},
     "another job or client keeps changing it: read a copy, or a snapshot"},
    {{"$TMPDIR"}, "a program outside the job has used its $TMPDIR, which is slower from then on"},
    {{"plain mount", "outside the job"},
     "the job saves everything before it starts a plain program or hands it a file"},
    {{"other processes of the job", "between spawns", "reserving local room", "a new local file"},
     "this is the job's own bookkeeping, and no round trip"},
    {{"the client daemon"},
     "each request to it takes a moment; if this is long, `ahead status` says why"},
};

std::string_view text_of(CloneObstacle obstacle) {
  using enum CloneObstacle;
  switch (obstacle) {
    case none:
    case fork_failed:
      return "the kernel or one of its threads did not allow a fork just then";
    case system_v_memory:
      return "it has attached System V shared memory";
    case asynchronous_io:
      return "it uses the kernel's asynchronous I/O";
    case not_dumpable:
      return "it has made itself not dumpable";
    case inheriting_mutex:
      return "its threads have waited at a priority-inheriting mutex";
    case timer:
      return "it has a timer of processor time, or one that repeats a real-time signal";
    case locked_memory:
      return "it has locked more than a megabyte of memory";
    case semaphore_to_undo:
      return "it has changed a System V semaphore with SEM_UNDO";
    case message_notice:
      return "it has called mq_notify";
    case signal_owner:
      return "it has asked for SIGIO with F_SETOWN, for a pipe or for several descriptors";
    case real_time_signal:
      return "it has been sent a real-time signal by kill";
    case lock_in_kernel:
      return "it holds an fcntl lock on a local file that the job inherited";
    case vfork_child:
      return "it is the child of a vfork, and has not started its program yet";
    case thread_in_outside_call:
      return "another of its threads is in a call that outsiders can see";
    case contended_call:
      return "its call was on a lock or a file that others contend for, or near a quota";
    case controlling_terminal:
      return "it leads a session that has a terminal";
    case scarce_pids:
      return "the machine is short of process ids";
    case many_rollbacks:
      return "it has been rolled back too often";
    case mapped_share_file:
      return "it has this file of the share mapped through the mount";
    case pinned_memory:
      return "it has shared memory that cannot be write-protected just now";
    case over_the_cap:
    case fork_is_dearer:
      break;
  }
  return {};
}

std::string explain_obstacle(const Waits::Reason& subject) {
  const std::string size = format_size(subject.process_bytes);
  if (subject.obstacle == CloneObstacle::over_the_cap)
    return concat("its ", size, " of memory are too much for the cap: raise that with --max-undo");
  if (subject.obstacle == CloneObstacle::fork_is_dearer)
    return concat("copying its ", size, " of memory would have taken longer than waiting");
  return concat(text_of(subject.obstacle), ", so each of its guesses costs a round trip");
}

std::string_view remedy_for_place(std::string_view reason, const Waits::Reason& subject) {
  const auto has = [&](std::string_view word) { return reason.find(word) != reason.npos; };
  // The call is on the share, and what it waits for came before it.
  if (has("local effects") || has("output before")) {
    if (job().copied.batches_in_step > job().journal.turns() / 2) return kRelayOutput;
    if (job().copied.last_relayed != 0)
      return "overwriting or removing a file waits even for relayed output, unless that goes to a "
             "terminal: remove old results first; any local folders at fault are named below";
    return "the job alternates between the share and local disk or sockets; any folders that it "
           "could keep to itself are named below";
  }
  if (subject.place == Place::local_file) {
    if (has("fsync")) return "that waits in private folders too: keep the file on the share";
    return std::string_view(subject.file).starts_with("/tmp/")
               ? "outsiders can see /tmp: pass --private-tmp, or keep it in $TMPDIR"
               : "outsiders can see it: keep it on the share or in $TMPDIR";
  }
  // The call that waits may be on the share, and the local file an earlier call's.
  if (has("local"))
    return "keep the job's local files in $TMPDIR or on the share, or see --private and "
           "--private-tmp";
  if (subject.place == Place::standard_stream && (has("output") || has("writing outside")))
    return kRelayOutput;
  if (subject.place == Place::share && has("mapped"))
    return "the file is mapped through the mount, so each call on it costs a round trip";
  return kNoRemedy;
}

}  // namespace

std::string remedy_for(std::string_view reason) {
  // A job that does not run ahead has no job(). Its one reason is among kRemedies.
  const auto subject = [&]() -> const Waits::Reason& { return job().statistics.waits[reason]; };
  if (reason == kWithoutCheckpoint) return explain_obstacle(subject());
  const auto has = [&](std::string_view word) {
    return !word.empty() && reason.find(word) != reason.npos;
  };
  for (const Remedy& remedy : kRemedies) {
    if (std::ranges::any_of(remedy.words, has)) return std::string(remedy.text);
  }
  return std::string(remedy_for_place(reason, subject()));
}

}  // namespace ahead::run
