// How long each stage of a batch's way through this process takes, for /metrics. A stage that takes
// very long is also logged, so that a stall can be traced afterwards.
#pragma once

#include <string>

#include "base/clock.h"

namespace ahead::server {

enum class Stage {
  confirm,  // a message waits for the log to confirm that this is the sequencer
  queue,    // it waits for its turn, and for its rows
  content,  // a content job waits for a thread, and hashes the batch's blocks
  pack,     // entries wait for the log to take them
  ship,     // they wait for their blobs to reach a majority's disks, and for earlier entries
  order,    // etcd commits them
  apply,    // they are written to the store
  answer,   // an answer waits for its connection's thread
  whole,    // from a message's arrival to its answer
};

// Safe on any thread.
void note_stage(Stage stage, Clock::time_point began, Clock::time_point ended = Clock::now());

// Histograms, in Prometheus's format.
std::string describe_stages();

}  // namespace ahead::server
