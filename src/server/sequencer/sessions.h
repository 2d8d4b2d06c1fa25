#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "server/sequencer/state/state_cache.h"
#include "server/store/access.h"
#include "wire/trust/credentials.h"

namespace ahead::server {

using Respond = std::function<void(ToClient)>;

struct Asker;

// One connection, as the sequencer knows it. Its owner sets the first four, and touches nothing
// else.
struct Caller {
  // The ids of a stream's last batches on this connection to pass, and not to.
  struct Latest {
    uint64_t passed = 0, refused = 0;
    Position waits_for = 0;  // the entry that its latest verdict depends on
    uint32_t passed_attempt = 0;
    std::pair<uint32_t, uint64_t> judged;  // the attempt and id of the very last
    std::pair<Ino, Version> left;  // a file's content, as its latest batch with an Expiry left it
  };

  Identity user;
  bool is_server = false;
  bool backs_up = false;                  // see Principal
  std::shared_ptr<const Principal> host;  // if a shared host vouches for the user
  std::shared_ptr<Handles> handles = std::make_shared<Handles>();
  SessionId session{};
  uint64_t connection = 0;
  // The newest that it understands, and the newest that the whole cluster does too.
  FormatVersion own_version = 0;
  Time setback = 0, share_clock_ahead = 0;  // as in its Hello
  bool current = false;  // it has been welcomed, and has been neither replaced nor refused
  Time heard = 0;
  Respond dismiss;
  Respond tell;  // for a message that answers nothing; the sequencer must post it
  absl::flat_hash_map<StreamId, Latest> streams;
  uint64_t endings = 0;           // EndStreams that have been carried out
  Position waits_for = 0;         // the entry that all its later answers wait for
  uint64_t busy_nanoseconds = 0;  // spent on its messages; only through std::atomic_ref
  // For the Scheduler: it had better wait until this time, and until this entry is saved.
  Clock::time_point rests_until;
  Position rests_through = 0;
  // Set if it is no connection, but stands for a user in one CheckGuesses from another volume.
  struct {
    std::shared_ptr<Asker> asker;
    uint64_t question = 0;
    Time waiting_since = 0;
    bool has_waited = false;  // for its batch's predecessor
  } check;
};

// What the caller can reach, going by every change so far, even a tentative one.
inline Reach reach_of(const Caller& caller, StateCache& state) {
  return {caller.user, *caller.handles,
          [&state](Ino ino) { return state.find_within_budget(ino); }};
}

// Which connection speaks for each session, and what becomes of a silent session's streams.
class Sessions {
 public:
  Sessions(StateCache& state, Time lock_lease);

  // Of each file whose locks a stream loses by ending or being fenced.
  void hear_of_lost_locks(std::function<void(Ino)> hear) { hear_of_lost_lock_ = std::move(hear); }
  // Likewise, with the stream's uid, if one of those locks was marked as mapped.
  void hear_of_lost_mappings(std::function<void(Ino, LocksRow&)> hear) {
    hear_of_lost_mapping_ = std::move(hear);
  }

  // False if the session has a later connection.
  bool connect(const std::shared_ptr<Caller>& caller, Time now);
  void disconnect(Caller& caller);
  // Null unless the session has a connection.
  const Caller* caller_of(uint32_t uid, SessionId session) const;

  // Whether the stream has changed anything, and has not ended.
  bool is_live(StreamId stream) const { return live_.contains(stream); }
  size_t streams() const { return live_.size(); }
  bool may_add_stream(const Caller& caller) const;
  // Of a stream without a row. Its client may yet come back, and send a saved batch again.
  bool may_be_forgotten_early(const Caller& caller, StreamId stream) const;
  // Notes that the stream has a row.
  void add_stream(const Caller& caller, StreamId stream);
  // Frees the stream's locks and erases its row. The rows of its locks may be more than one log
  // entry can hold, so this does a bounded part, and returns false if it must be called again.
  [[nodiscard]] bool end_stream(const Caller& caller, StreamId stream);
  // Gives StreamRow::applied, which is final from now on. Nothing if the row is another user's
  // or forgotten early, since 0 would say that the stream has saved nothing.
  std::optional<uint64_t> fence(const Caller& caller, StreamId stream);
  void fence_holder(Ino file, StreamId stream);  // see FenceHolder
  // Fences a stream that holds a lock on the file, if a folder above it now shuts its user out. Or
  // somebody who has left a project could keep its database locked for as long as they liked.
  void fence_if_shut_out(Ino file, StreamId stream);
  // Fences or erases the streams of silent sessions, likewise a bounded part at a time.
  void expire(Time now);

 private:
  using Id = std::pair<uint32_t, SessionId>;  // with the uid, so that nobody can take another's

  struct Session {
    void note(Time time) { lapsed &= std::exchange(heard, time) == time; }

    std::shared_ptr<Caller> caller;
    const Identity* user = nullptr;  // on its latest connection in this term
    Time heard = 0;                  // lags behind its caller's
    bool lapsed = false;
    std::set<StreamId> streams;
    std::set<StreamId> noted_silent;  // those that have a StreamRow::silent_for
    Time earlier_silence = 0;         // in earlier terms, if it has not been heard in this one
  };

  enum class Fate : uint8_t { fenced, erased };

  static Id id_of(const Caller& caller) { return {caller.user.uid, caller.session}; }
  const Identity* remember(const Identity& user);
  size_t streams_of(uint32_t uid) const;
  void find_silent(Time now);
  // A daemon that ends leaves its streams behind, and they must not use up its user's share.
  void forget_surplus();
  // Otherwise a dead holder would keep its locks for as long as elections follow each other.
  void note_silence(Session& session, Time silence, size_t& budget);
  void forget_silence(Session& session);
  // These return whether they are done. They count the locks that they look at off `budget`.
  bool fence_waiters_for_mapping(LocksRow& row, StreamId loser, size_t& budget);
  bool retire(StreamId stream, Fate fate, size_t& budget);

  StateCache& state_;
  const Time lock_lease_;
  std::function<void(Ino)> hear_of_lost_lock_ = [](Ino) {};
  std::function<void(Ino, LocksRow&)> hear_of_lost_mapping_ = [](Ino, LocksRow&) {};
  Time next_expiry_ = 0;
  // Invariant: a stream has a row exactly if it is in its session's set.
  std::map<Id, Session> sessions_;
  absl::flat_hash_set<StreamId> live_;                      // all of those
  absl::flat_hash_map<uint32_t, size_t> stream_counts_;     // by uid
  std::map<std::pair<uint32_t, StreamId>, Fate> retiring_;  // with the uid: users take turns
  uint32_t next_to_retire_ = 0;
  // By uid. They are large, and few: only an administrator can give a user other groups.
  std::multimap<uint32_t, Identity> identities_;
};

}  // namespace ahead::server
