// Snapshots, for the commands that take and use them.
#pragma once

#include "client/link/direct_link.h"

namespace ahead::tools {

Ino root_at(const client::DirectLink& servers);
// Puts a refusal to take or schedule a snapshot into words, if the errno does not say enough.
Error explain_snapshot_error(const Error& error);

Result<SnapshotReport> list_snapshots(client::DirectLink& servers, bool measures = false);
// EPERM, with the date, if it is locked.
Status check_is_unlocked(const VolumeSnapshot& snapshot);
// From "2031-12-31", which means that day's start, or as format_moment() gives it. Both are UTC.
Result<Time> parse_moment(const std::string& text);
Result<VolumeSnapshot> find_snapshot(client::DirectLink& servers, const std::string& name);
// Returns once it can be read. With a `lifetime`, the servers delete it after that long.
Result<VolumeSnapshot> take_snapshot(client::DirectLink& servers, const std::string& name,
                                     Time lifetime);
// For one that has been taken: waits until it can be read.
Result<VolumeSnapshot> await_snapshot(client::DirectLink& servers, const std::string& name);

// As in "2027-01-05T13:00:00Z".
std::string format_moment(Time time);

}  // namespace ahead::tools
