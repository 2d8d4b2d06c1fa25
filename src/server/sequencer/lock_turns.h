// Who has been refused a lock lately, and whose lock may be about to end. Neither is stored, and
// neither ever grants a lock: they only make somebody wait longer.
//
// A waiter asks again now and then. A holder that unlocks and locks again at once would keep it out
// for ever. So once it has waited a while and could have the lock, later waiters are refused until
// it has come back. One who does not wait is never refused for that, since the waiter may have
// gone.
//
// A flock ends with its file's last close, of which the kernel tells the mount only after `close`
// has returned. But it waits for the mount at every close, and the mount then says that the lock
// may be ending. For a moment, one who would be refused it for good is deferred instead.
//
// One who meets a kept lock is deferred likewise. That recalls the lock: its keeper has to renew it
// several times a second, and is refused for as long as others have lately wanted the file.
//
// A file here is charged to the `uid` that brought it. One who has too many gets no turns or kept
// locks on further files. A recall needs no room, since it decides an answer.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "wire/protocol/locks.h"

namespace ahead::server {

class LockTurns {
 public:
  // `held` is in the way of `wanted`. Returns EAGAIN or LongWrites::kDeferred.
  int refuse(uint32_t uid, const Mutation& request, const Lock& wanted, const Lock& held);
  // A kept lock is in the way. False once its keeper should long have given it back.
  bool recall(uint32_t uid, Ino file);
  bool may_be_kept(uint32_t uid, Ino file) const;
  // Nothing in `locks` is in the way. If this is true, the request is refused all the same.
  bool is_anothers_turn(const Mutation& request, const Lock& wanted,
                        const std::vector<Lock>& locks);
  // One who has waited long enough for a turn, and whom `held` keeps out.
  std::optional<Lock> find_waiter(Ino file, const Lock& held) const;
  void note_closing(uint32_t uid, Ino file, StreamId holder, Time within);
  void note_unlock(Ino file, const Lock& range);
  void tick(Time now);

 private:
  struct Waiter {
    Lock wanted;
    Time since = 0, last_asked = 0;
  };
  struct Turns {
    std::vector<Waiter> waiters;  // the first has waited longest
    absl::flat_hash_map<StreamId, Time> closing_until;
    absl::flat_hash_map<StreamId, Time> deferred_until;  // however many closes follow
    Time recalled_at = 0, contended_until = 0;
    uint32_t payer = 0;
  };

  size_t files_of(uint32_t uid) const;
  bool has_room(uint32_t uid, Ino file) const;
  Turns& turns_for(uint32_t uid, Ino file);
  void note_waiter(Turns& turns, const Lock& wanted) const;

  Time now_ = 0, next_sweep_ = 0;
  absl::flat_hash_map<Ino, Turns> files_;
  absl::flat_hash_map<uint32_t, size_t> counts_;  // of those, by payer
};

}  // namespace ahead::server
