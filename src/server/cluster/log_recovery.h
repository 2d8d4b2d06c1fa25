// A store is flushed only every few seconds, so after a power cut the last saved writes are only in
// the log. A new founding begins a new log. So before a server takes part in one, it plays what its
// own disk has of the old log onto each of its stores. See docs/operate/recovery.md.
#pragma once

#include "server/cluster/peers/config.h"
#include "server/cluster/peers/messages.h"
#include "server/store/store.h"

namespace ahead::server::cluster {

// Call it before the Node starts. With kFoundAgainFile in `data`, it recovers the old log, empties
// `data`/cluster, and leaves kFoundFile. It fails, and removes nothing, if that log is missing or
// damaged. With kFoundFile and no `data`/cluster, it recovers what the log's hard links have.
Status prepare_new_founding(const std::string& data, const ClusterConfig& config);

// As Log::read(), for a log that has stopped.
using ReadOldLog = std::function<Result<std::vector<std::string>>(Position after)>;
// Is shown a store that has been given all of its log.
using VisitOldLog = std::function<void(const Store&, const ReadOldLog&)>;
// Only the playing, for a server that will found nothing. It removes no log.
Status play_old_logs(const std::string& data, const ClusterConfig& config,
                     const VisitOldLog& visit);

// Leaves the folder, and any within it on which an operator has mounted a disk.
Status empty_folder(const std::string& folder);

// What a recovery did to this store, unless the store has been through a founding since.
std::optional<Recovery> recovery_of(const Store& store);

}  // namespace ahead::server::cluster
