// Hard links to the files of the group's log, outside <data>/cluster. Operators' scripts delete
// that folder to found a group again, and with it would go the only copy of the last saved writes.
//
//   <data>/log-links/etcd/     the files of cluster/etcd
//                    parcels/  those of cluster/parcels
//
// They take no room. There are none where the log has a disk of its own.
#pragma once

#include <string>

namespace ahead::server::cluster {

inline std::string log_links(const std::string& data) { return data + "/log-links"; }
inline std::string linked_member(const std::string& data) { return log_links(data) + "/etcd"; }
inline std::string linked_blobs(const std::string& data) { return log_links(data) + "/parcels"; }

// Makes them match. While the server has no etcd member, the last one's links stay.
void refresh_log_links(const std::string& data);

}  // namespace ahead::server::cluster
