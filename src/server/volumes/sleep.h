// Which of a server's volumes are open. An open volume has some 70 threads and a RocksDB, so one
// that nobody uses is closed, and leaves a note of how it was. See docs/internals/volumes.md.
//
// To a volume's log, falling asleep is the same as a restart of its servers, so no saved write
// rests on anything here. What does is the group's word that a server has every volume:
//
//  - A server without a note of this founding opens the volume, and catches up with its log.
//  - One with a note counts as having caught up only once it has compared that with a majority's,
//    and it opens the volume if any of them has more.
//
// A log needs a majority, so a volume that is open on one server is opened on the others. Its
// sequencer says when all may close it.
//
// It has no thread, socket, disk or clock of its own, and is safe on any thread.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "base/clock.h"
#include "server/cluster/peers/messages.h"

namespace ahead::server::volumes {

struct SleepNote {
  FoundingId founding{};
  VolumeStatus status;
  // Times of day, or 0 for never: when a snapshot is due or expires, and when to sweep and scrub.
  Time due_at = 0, chores_at = 0;

  AHEAD_FIELDS(founding, status, due_at, chores_at)
};

class Sleep {
 public:
  struct Settings {
    Clock::duration after{};
    size_t awake_volumes = 0;
  };
  // What the server knows of a volume at each turn.
  struct Facts {
    VolumeId id{};
    uint32_t generation = 0;
    bool must_stay_awake = false;
    bool is_doubted = false;  // it must be opened some time, and then stay open: see inquiry.h
    bool is_deleted = false;
  };
  // What an open volume says of itself.
  struct Signs {
    uint64_t applied = 0;
    bool is_sequencer = false;
    bool is_needed = true;        // it has clients, locks or work in hand, or has yet to catch up
    Clock::time_point last_used;  // zero if it has not been since it was opened
  };
  struct Slept {
    uint64_t at = 0;  // its last entry
    Clock::duration time{};
  };

  explicit Sleep(Settings settings) : settings_(settings) {}

  // For any thread that has work for the volume. Returns whether that is news. A server that asks
  // for thousands at once, as for a chmod above them, gets only so many: each would stay open for
  // it.
  enum class Asker : uint8_t { client, server };
  bool ask_for(VolumeId id, Clock::time_point now, Asker asker = Asker::client);

  // These are for the thread that opens and closes volumes. It gives each of its group's volumes to
  // add() once, with the note that its disk has.
  bool knows(const Facts& volume) const;
  void add(const Facts& volume, std::optional<SleepNote> note, Clock::time_point now);
  // Forgets the volumes that are not among these, and returns those that are to be open.
  std::set<VolumeId> plan(const std::vector<Facts>& volumes, FoundingId founding,
                          Clock::time_point now, Time time_of_day);
  Slept slept(VolumeId id) const;
  // `do_chores` begins them, and returns whether they are done.
  void observe(VolumeId id, const Signs& signs, const std::function<bool()>& do_chores,
               Clock::time_point now);
  // Empty unless the volume has been told to sleep. Otherwise whether its chores are done.
  std::optional<bool> is_dozing(VolumeId id) const;
  // For the note of one that is closed with its chores put off until `soon`.
  Time put_off_chores(const VolumeStatus& status, Time soon) const;
  // Once it has been closed. Without a note it is opened again.
  void fall_asleep(VolumeId id, std::optional<SleepNote> note, Clock::time_point now);
  // Whether its disk is known to hold the whole volume, or did a moment ago when it was woken.
  bool is_current(VolumeId id) const;

  // These are for the thread that talks to the peers.
  bool has_reason_to_ask() const;
  Hash digest() const;
  // Takes the answers of all the peers that are up. `are_whole` if they were asked with digest(),
  // and make a majority with this server. Returns the volumes that all are to put to bed.
  std::vector<cluster::Slumber> hear(const std::vector<cluster::Slumbers>& peers, bool are_whole,
                                     Clock::time_point now);
  cluster::Slumbers answer(const cluster::AskSlumbers& question);

  // Of those that are closed.
  std::vector<VolumeStatus> statuses() const;

 private:
  enum class Stage : uint8_t { closed, open, dozing };
  // Why it was opened, if nobody has used it since.
  enum class Purpose : uint8_t { use, errand, chores };

  struct Volume {
    Facts facts;
    std::optional<SleepNote> note;  // kept while it is open
    Stage stage{};
    Purpose purpose{};
    Clock::time_point since, asked_at;
    Clock::duration slept{};
    bool is_wanted = false;    // by a client or a peer, while it is closed
    bool is_compared = false;  // its note, with a majority's
    bool is_behind = false;
    Signs signs;
    bool is_ready = false, has_done_chores = false;
  };

  // These need `mutex_`.
  std::vector<cluster::Slumber> sleepers() const;
  bool may_open_another(size_t open, Clock::time_point now);
  bool is_crowded() const { return open_ >= settings_.awake_volumes; }

  const Settings settings_;
  mutable std::mutex mutex_;
  std::map<VolumeId, Volume> volumes_;
  size_t open_ = 0;
  Clock::time_point next_in_crowd_;
};

}  // namespace ahead::server::volumes
