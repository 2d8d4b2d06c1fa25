// The sequencer's side of RenewLeases (wire/protocol/requests.h): who has been promised what, and
// until when.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include "base/clock.h"
#include "server/sequencer/sessions.h"

namespace ahead::server {

class ReadLeases {
 public:
  explicit ReadLeases(StateCache& state) : state_(state) {}

  // `now` is no earlier than the question's arrival.
  LeaseRenewal renew(const Caller& caller, const RenewLeases& question, Clock::time_point now);
  // Holds back the open entry until no promise about the inode is in force.
  void changed(Ino ino);
  // Ends every promise to those who reached something through this folder. Or a user whom it now
  // shuts out would go on hearing which files behind it have changed.
  void wall_changed(Ino folder);
  // Forgets callers that have long stopped asking.
  void expire(Clock::time_point now);
  void disconnect(const Caller& caller);

 private:
  struct Holder {
    Clock::time_point until;
    absl::flat_hash_set<Ino> inos;
    std::vector<Ino> broken;  // since its last question
    absl::flat_hash_set<Ino> folders_above;
    Identity user;          // as they were when those folders were checked
    bool forgotten = true;  // and it has yet to be told so
  };

  void release(Holder& holder);

  StateCache& state_;
  absl::node_hash_map<const Caller*, Holder> holders_;
  absl::btree_set<std::pair<Ino, Holder*>> promises_;
  absl::btree_set<std::pair<Ino, Holder*>> walls_;  // each holder's `folders_above`
};

}  // namespace ahead::server
