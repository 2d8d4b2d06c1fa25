// How the daemon fails a job's batch: it alters a step so that the servers are sure to object to
// it. A true verdict keeps the stream's later batches in order, as one of our own would not.
#pragma once

#include <functional>
#include <vector>

#include "wire/protocol/messages.h"
#include "wire/protocol/steps.h"

namespace ahead::client {

// Returns the indexes of the steps that `is_bad` picks. A guess of a version becomes a wrong one.
std::vector<uint32_t> spoil(Batch& batch, const std::function<bool(const Step&)>& is_bad);
// Gives those that are changes the error on which a job makes its call again, through the mount.
void send_to_mount(Verdict& verdict, const std::vector<uint32_t>& spoiled);

}  // namespace ahead::client
