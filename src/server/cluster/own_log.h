// Ties a single server's store to its log, which may lie on another disk. After a crash the store
// lacks saved writes that only this log has, and no other log may be played onto it.
//
//   log/id          random, and made with the log
//   store/own-log   that id, and whether the store has been left whole
#pragma once

#include "server/log/log.h"

namespace ahead::server::cluster {

// Before the log in `data` is opened for a store that has `applied` entries. Fails, and changes
// nothing, if that log is not the store's, or is missing and needed.
Status claim_log(const std::string& data, Position applied);

// The log has stopped, and the store holds all of it durably.
Status part_from_log(const std::string& data, Position applied);

// The store is a cluster's from now on.
Status forget_log(const std::string& data);

}  // namespace ahead::server::cluster
