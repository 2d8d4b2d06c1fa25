// The sequencer's side of read leases (docs/internals/leases.md), after Yin, Alvisi, Dahlin and
// Lin's volume leases. A connection holds leases on many folders, and one short term that covers
// them all.
//
// A batch that would pass, and would change something that is leased, is undone and set aside. The
// holders are told to give those leases back. When each has done so, or its term has run out, the
// batch is judged again. Only its own stream waits meanwhile. A holder whose term is over, as that
// of any idle client is, is told too, but nobody waits for it.
//
// Invariants:
//  - No change to a leased fact is kept while a holder may still rely on it. The writer's own
//    session is an exception: it stops relying on what its batch names before it sends that.
//  - A holder passes through every folder above one that it leases, and loses the lease if one of
//    those is moved or closed to its user. So recalls tell nobody of work behind a wall.
//  - Before any term is granted, the share's row says so. A new sequencer that finds that mark
//    changes nothing that could be leased for the length of one term.
//  - A folder is not leased to others until it has been quiet for a while, and for longer each time
//    that its leases have held up a writer. Nor is anything below one that a batch waits to close
//    or move, or a reader could keep that waiting by taking other folders there in turn. But a
//    reader who is going through the files of a busy folder gets a *turn* now and then, which holds
//    up the writer for one term at most.
//
// It has no thread or clock of its own.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include "base/clock.h"
#include "server/sequencer/counters.h"
#include "server/sequencer/reservations.h"
#include "server/sequencer/shared_room.h"
#include "server/sequencer/submitter.h"

namespace ahead::server {

// What one batch changes, in the terms in which it may be leased.
class LeasedChanges {
 public:
  // Before each change to an inode that exists. `is_private` says that it is the batch's own
  // (timestamps.h), so that no other session can have it leased.
  void add(const InodeRow& row, const Mutation& mutation, bool is_private, bool is_renamed);
  // A folder's place, mode or owner has changed.
  void add_wall(Ino folder, bool is_renamed) { folders_[folder].wall |= is_renamed ? 2 : 1; }
  bool empty() const { return folders_.empty(); }

 private:
  friend class ReadLeases;

  struct Change {
    Cover survives = Cover::files;
    bool binds_writer =
        false;         // its client cannot tell which folder or linked file a name leads to
    uint8_t wall = 0;  // 1 if its rights have changed; more if it has moved
  };

  absl::btree_map<Ino, Change> folders_;
};

class ReadLeases {
 public:
  // Sends a message once the log has saved that entry; at once for 0.
  using Send = std::function<void(Position after, const Respond& to, ToClient message)>;

  ReadLeases(StateCache& state, const Sessions& sessions, Reservations& reservations,
             Counters& counters, Send send)
      : state_(state),
        sessions_(sessions),
        reservations_(reservations),
        counters_(counters),
        send_(std::move(send)) {}
  ~ReadLeases();

  // For a new sequencer, whose predecessors renewed no lease that was asked for after `last_asked`.
  // Returns the time until which their leases may be in use, or the present.
  Clock::time_point inherit(Clock::time_point last_asked);
  // Just before the reservations are given the time.
  void set_clock(Clock::time_point now) { now_ = now; }
  // Forgets what can no longer matter. It is called often, and seldom does any work.
  void expire();

  void handle(const std::shared_ptr<Caller>& caller, const KeepLeases& request,
              const Respond& respond);
  void disconnect(const Caller& caller);

  // Unless both members are empty, the batch must be undone and judged again.
  struct Way {
    std::vector<FactKey> recalled;  // reserved until they have been given back
    // Leases whose term was over have ended just now. What was read under them has yet to be
    // compared with the batch's times and date.
    bool has_new_reads = false;
  };
  // For a batch that would pass, while its changes are tentative.
  Way clear_way(const Caller& writer, const LeasedChanges& changes);
  // For a change to a folder that an administrator makes outside any batch, before it is kept. This
  // holds up the whole log until the folder's leases have ended.
  void hold_log_for(Ino folder);
  // Likewise, once the copy of a folder above the volume has been given a new mode or owner.
  void hold_log_for_wall(Ino folder);

  // Until when any session but the writer's own may have used a lease, now ended, on the inode.
  // Of a folder, its attributes and the names that it has count only `with_passes`.
  Clock::time_point last_use(Ino ino, const Submitter& writer, bool with_passes) const;

 private:
  using Moment = Clock::time_point;
  using Party = std::pair<uint32_t, SessionId>;  // with the uid, so that nobody can pose as another

  // The latest of some times, and the latest that any party but that one's has had.
  class LatestByParty {
   public:
    void note(const Party& party, Moment time);
    Moment except(const Party& party) const { return party == party_ ? others_ : latest_; }
    const Party& latest_party() const { return party_; }
    Moment latest() const { return latest_; }

   private:
    Party party_;
    Moment latest_, others_;
  };

  struct Lease {
    Ino parent{};
    uint32_t below = 0;  // how many of the holder's other records have this one as their parent
    Cover cover{};
    Cover keeps{};  // less than `cover` while a recall awaits its answer
  };
  struct Holder {
    std::shared_ptr<Caller> caller;
    Party party;
    Moment until;
    absl::flat_hash_map<Ino, Lease> leases;
    LeaseNews news;  // yet to be sent
  };
  // A folder's names, or its files.
  struct Part {
    absl::flat_hash_set<Holder*> holders;
    LatestByParty busy_until, used_until;
    // Of the names, the listing; of the files, all but those in `used_files`.
    LatestByParty widely_used_until;
  };
  struct Folder {
    Part& part(Cover cover) { return parts[cover == Cover::files]; }

    Part parts[2];
    absl::flat_hash_map<Ino, LatestByParty> used_files;
    absl::flat_hash_set<Holder*> passers;  // those with leases further down
    size_t unanswered = 0;                 // recalls
    Moment deadline;                       // for all of those
    Moment barred_until;  // nothing below it is leased, since a batch waits to close or move it
    Moment next_turn;
    int strikes = 0;  // how often it has held up a writer since it was last quiet for long
  };

  static Party party_of(const Caller& caller) { return {caller.user.uid, caller.session}; }
  static Clock::duration pause_of(const Folder& folder);

  Cover grant(Holder& holder, Ino ino, Reach& reach, bool wants_turn);
  bool is_private_to_own_job(const Holder& holder, const InodeRow& row);
  void end_privacy(const Holder& holder, const InodeRow& row);
  bool is_below_a_bar(const Holder& holder, Ino ino) const;
  void bar(Ino wall);
  bool add_way_to(Holder& holder, Ino ino);
  // `unused_for` and `use` are as in KeepLeases.
  void set_cover(Holder& holder, Ino ino, Cover cover, Time unused_for = 0,
                 const FolderUse* use = nullptr);
  void note_use(const Holder& holder, Folder& folder, Cover part, Time unused_for,
                const FolderUse* use);
  void forget_old_uses(Folder& folder);
  void give_back(Holder& holder, Ino ino, Cover keeps, Time unused_for = 0,
                 const FolderUse* use = nullptr);
  void give_back_all(Holder& holder);
  void prune(Holder& holder, Ino ino);

  void recall(Holder& holder, Ino ino, Cover keeps);
  void recall_for(const Party& writer, Ino ino, const LeasedChanges::Change& change);
  void recall_behind(Ino wall, bool has_moved, std::vector<Ino>& recalled);
  void recall_below(Holder& holder, Ino top, std::vector<Ino>& recalled);
  void send_recalls();
  void stop_waiting_for(Ino ino);

  StateCache& state_;
  const Sessions& sessions_;
  Reservations& reservations_;
  Counters& counters_;
  const Send send_;
  Moment now_;
  Moment inherited_until_;  // the predecessor's leases may be in use
  Moment latest_term_;      // of any holder
  Moment forgotten_use_;    // the latest in any Folder that has been erased
  Moment next_expiry_;
  Position marked_at_ = 0;                      // the entry that says that leases are in use
  uint64_t given_back_ = 0;                     // a running count
  SharedRoom records_{kMaxLeasedFoldersInAll};  // of all holders
  size_t used_files_ = 0;                       // of all folders

  absl::node_hash_map<const Caller*, Holder> holders_;
  absl::node_hash_map<Ino, Folder> folders_;
  std::vector<Holder*> to_tell_;
};

}  // namespace ahead::server
