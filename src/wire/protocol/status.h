// What `ahead status`, `top` and `warm` exchange with the client daemon, on the socket of
// wire/protocol/local.h. They send no JobHello.
#pragma once

#include <string>
#include <vector>

#include "wire/protocol/codec.h"

namespace ahead::inline wire {

struct WaitingProcesses {
  std::string reason;  // as in `waits` of --stats
  uint32_t count = 0;

  AHEAD_FIELDS(reason, count)
};

// A job sends one about twice a second. Unanswered.
struct JobReport {
  uint32_t processes = 0;
  uint64_t guesses = 0;
  uint64_t open_guesses = 0;
  uint64_t wrong_guesses = 0;
  uint64_t processes_rolled_back = 0;
  uint64_t held_output_bytes = 0;
  uint64_t undo_bytes = 0;
  uint64_t max_undo_bytes = 0;
  std::vector<WaitingProcesses> waiting;  // now

  AHEAD_FIELDS(processes, guesses, open_guesses, wrong_guesses, processes_rolled_back,
               held_output_bytes, undo_bytes, max_undo_bytes, waiting)
};

struct JobStatus {
  uint32_t pid = 0;
  std::string folder;
  std::string command;
  Time age = 0;
  uint64_t open_batches = 0;
  uint64_t misses = 0;
  JobReport report;

  AHEAD_FIELDS(pid, folder, command, age, open_batches, misses, report)
};

// One program's slow calls of one kind on the plain mount.
struct MountWait {
  enum class Kind : uint8_t { look, read, change, lock };

  std::string program;
  Kind kind{};
  bool is_over = false;  // otherwise they are all still waiting
  uint64_t calls = 0;
  Time time = 0;     // in all
  std::string file;  // of the longest, from the share's root

  AHEAD_FIELDS(program, kind, is_over, calls, time, file)
};

struct AskStatus {
  AHEAD_FIELDS()
};

// Positions in one volume's log.
struct StandbyProgress {
  uint32_t volume = 0;
  uint64_t seen = 0;                   // by this client, its own changes included
  std::optional<uint64_t> at_standby;  // as in a Pong

  AHEAD_FIELDS(volume, seen, at_standby)
};

// The counts are since the client started.
struct ClientStatus {
  uint32_t uid = 0;
  std::string sequencer;  // empty if there is no connection
  std::string trouble;
  Time round_trip = 0;
  Time clock_offset = 0;
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  std::string office_cache;  // empty unless one is in use
  uint64_t office_bytes = 0;
  uint64_t open_batches = 0;
  uint64_t open_requests = 0;
  uint64_t cached_inodes = 0;
  uint64_t index_bytes = 0;
  uint64_t content_bytes = 0;
  uint64_t content_capacity = 0;
  uint64_t misses = 0;
  uint64_t open_misses = 0;
  std::vector<JobStatus> jobs;
  std::vector<MountWait> mount_waits;
  bool distrusts_clock = false;  // and so takes no leases
  uint32_t site = 0;
  std::vector<StandbyProgress> standby;  // for each volume that has welcomed it

  AHEAD_FIELDS(uid, sequencer, trouble, round_trip, clock_offset, bytes_sent, bytes_received,
               office_cache, office_bytes, open_batches, open_requests, cached_inodes, index_bytes,
               content_bytes, content_capacity, misses, open_misses, jobs)
  AHEAD_ADDED_FIELDS(mount_waits, distrusts_clock, site, standby)
};

// Caches a file, or all below a folder. Closing the socket stops it.
struct Warm {
  Ino ino{};

  AHEAD_FIELDS(ino)
};

struct WarmProgress {
  enum class Stage : uint8_t { names, content, done, failed };

  Stage stage{};
  uint64_t files = 0;  // found so far
  uint64_t bytes = 0;
  uint64_t missing_bytes = 0;  // of those, still to be fetched
  std::string failure;

  AHEAD_FIELDS(stage, files, bytes, missing_bytes, failure)
};

}  // namespace ahead::inline wire
