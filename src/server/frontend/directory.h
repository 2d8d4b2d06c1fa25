// What the server of one volume knows of the others.
#pragma once

#include <memory>

#include "wire/protocol/volumes.h"

namespace ahead::server {

// By itself it knows of no other volume. Safe on any thread.
class Directory {
 public:
  virtual ~Directory() = default;

  // The newest that this server has heard of, which may be a moment out of date. Never null.
  virtual std::shared_ptr<const VolumeTable> table() const {
    return std::make_shared<VolumeTable>();
  }
  // The volumes in this process.
  virtual std::vector<VolumeStatus> hosted() const { return {}; }

  // False while it asks the other groups what this one may have lost: see volumes/inquiry.h.
  virtual bool may_serve() const { return true; }
  // Empty unless only servers may use the volume just now. It is cheap enough for each message.
  virtual std::string_view why_closed(VolumeId) const { return {}; }
  virtual bool has_heard_every_group() const { return true; }
  // Of those that the other volumes had seen when they were asked.
  virtual uint64_t highest_lease() const { return 0; }
  // True while some volume has yet to say that to a single server, whose disk may be an old one.
  virtual bool may_have_lost_leases() const { return false; }
  // Whether this server counts towards its group's majority. A single server does.
  virtual bool votes() const { return true; }
  virtual bool has_hung_disk() const { return false; }
  // "host:port" of this group's servers that answer. Empty for a single server.
  virtual std::vector<std::string> members() const { return {}; }

  // Only while there is a standby. Its newest complete cut has the volume's log up to there, and
  // all that was saved before that time of day. Both are 0 until the standby has said.
  struct AtStandby {
    uint64_t position = 0;
    Time time = 0;
    std::optional<uint64_t> noted;  // an earlier such position, which this server's disk has
  };
  virtual std::optional<AtStandby> at_standby(VolumeId) const { return std::nullopt; }
  // A client says that a later site serves the share. If that is so, this server ends.
  virtual void hear_of_later_site(const std::string& /*writ*/) const {}

  // Addresses to dial, of which one is the volume's sequencer. They change when it moves.
  std::vector<std::string> servers_of(VolumeId volume) const {
    std::vector<std::string> servers = table()->servers_of(volume);
    for (std::string& server : servers) server = address_of(volume, server);
    return servers;
  }
};

}  // namespace ahead::server
