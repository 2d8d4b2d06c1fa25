#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include "wire/net/tls.h"

namespace ahead::tools::lab {

// What `ahead-lab load` is asked to do. docs/scale.md describes the work.
struct LoadPlan {
  std::vector<std::string> servers;
  std::shared_ptr<Tls> owner;  // of the sources
  // Of the clients: not the owner, so permissions are checked in full.
  std::vector<std::shared_ptr<Tls>> users;
  std::vector<std::string> volumes;  // the paths of their roots; "" is the share's
  uint64_t spanning_percent = 0;     // of the clients, which use two volumes
  uint64_t clients = 0;
  uint64_t offices = 0;
  uint64_t threads = 0;
  uint64_t rate = 0;                  // operations a second, in all
  uint64_t operations_per_fetch = 0;  // 0: no fetches
  uint64_t batch_operations = 0;
  uint64_t write_bytes = 0;
  uint64_t files = 0;
  uint64_t stale_percent = 0;
  uint64_t stream_bytes = 0;
  uint64_t engineers = 0;  // besides the clients
  uint64_t builds = 0;     // at once, in place of the clients
  uint64_t blocks = 0;     // in each one's workspace
  uint64_t full_percent = 0, cold_percent = 0;
  std::chrono::nanoseconds build_time{};  // of a full build; 0: as fast as the servers confirm it
  bool takes_leases = true;
  bool stamps = true;
  bool holds = false;
  bool one_folder = false;
  bool dials_at_once = false;
  std::chrono::system_clock::time_point begin;  // at the earliest
  std::chrono::nanoseconds time{};
  std::chrono::nanoseconds round_trip{};  // to emulate; 0 connects directly
  std::chrono::nanoseconds report_every{};
};

}  // namespace ahead::tools::lab
