// What a job may say to the daemon. On a shared host it is any user's program and the daemon is
// root's, so nothing is passed on before it has been checked here.
#pragma once

#include "wire/protocol/local.h"

namespace ahead::client {

// Empty if it is malformed or beyond a limit. Texts that are only ever shown are cut short.
std::optional<ToDaemon> decode_job_message(std::string_view bytes);

// Taking a lock is no change.
bool changes_share(const Batch& batch);

}  // namespace ahead::client
