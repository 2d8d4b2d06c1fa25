#include "server/sequencer/sessions.h"

#include "server/sequencer/append_ends.h"
#include "server/sequencer/mapped_locks.h"
#include "server/sequencer/number_leases.h"

namespace ahead::server {
namespace {

constexpr Time kTimeToReconnect = 3 * kSecond;
// Of a user's sessions that have been gone for a lock's lease.
constexpr size_t kMostAbandonedStreams = kMaxStreamsPerUser / 4;

// Of rewriting a row with that many locks.
void spend(size_t& budget, size_t locks) {
  constexpr size_t kCostOfARow = 16;
  budget -= std::min(budget, kCostOfARow + locks);
}

}  // namespace

Sessions::Sessions(StateCache& state, Time lock_lease) : state_(state), lock_lease_(lock_lease) {
  const State& store = state.store();
  store.scan(prefix_of(Table::streams), {}, [&](std::string_view key, std::string_view value) {
    const auto row = store.parse<StreamRow>(value);
    if (!row) return false;
    const StreamId stream{number_of(key)};
    Session& session = sessions_[{row->uid, row->session}];
    session.streams.insert(stream);
    if (row->silent_for > 0) session.noted_silent.insert(stream);
    session.earlier_silence = std::max(session.earlier_silence, row->silent_for);
    live_.insert(stream);
    stream_counts_[row->uid]++;
    // The previous sequencer was half way through this one.
    if (row->fenced && !row->locked.empty())
      retiring_.try_emplace({row->uid, stream}, Fate::fenced);
    return true;
  });
}

bool Sessions::connect(const std::shared_ptr<Caller>& caller, Time now) {
  Session& session = sessions_[id_of(*caller)];
  if (const auto earlier = session.caller) {
    if (earlier->connection >= caller->connection) return false;
    earlier->current = false;
    earlier->dismiss(Refusal{.reason = "this client has made a newer connection"});
  }
  session.caller = caller;
  session.user = remember(caller->user);
  caller->current = true;
  caller->heard = now;
  forget_silence(session);
  return true;
}

const Identity* Sessions::remember(const Identity& user) {
  for (auto [known, end] = identities_.equal_range(user.uid); known != end; ++known) {
    if (known->second == user) return &known->second;
  }
  return &identities_.emplace(user.uid, user)->second;
}

void Sessions::disconnect(Caller& caller) {
  if (!std::exchange(caller.current, false)) return;
  const auto session = sessions_.find(id_of(caller));
  session->second.note(caller.heard);
  session->second.caller.reset();
  if (session->second.streams.empty()) sessions_.erase(session);
}

const Caller* Sessions::caller_of(uint32_t uid, SessionId session) const {
  const auto found = sessions_.find({uid, session});
  return found == sessions_.end() ? nullptr : found->second.caller.get();
}

size_t Sessions::streams_of(uint32_t uid) const {
  const auto count = stream_counts_.find(uid);
  return count == stream_counts_.end() ? 0 : count->second;
}

bool Sessions::may_add_stream(const Caller& caller) const {
  return streams_of(caller.user.uid) < kMaxStreamsPerUser;
}

// Those that were kept instead are younger, so the count stays high for as long as it would have
// been remembered, under any sequencer.
bool Sessions::may_be_forgotten_early(const Caller& caller, StreamId stream) const {
  return streams_of(caller.user.uid) >= kMostAbandonedStreams / 4 && has_ended(state_, stream);
}

void Sessions::add_stream(const Caller& caller, StreamId stream) {
  AHEAD_CHECK(sessions_.at(id_of(caller)).streams.insert(stream).second);
  live_.insert(stream);
  stream_counts_[caller.user.uid]++;
}

bool Sessions::end_stream(const Caller& caller, StreamId stream) {
  const StreamRow* const row = state_.find(stream_key(stream));
  size_t budget = kLocksReleasedAtOnce;
  return !row || row->uid != caller.user.uid || retire(stream, Fate::erased, budget);
}

std::optional<uint64_t> Sessions::fence(const Caller& caller, StreamId stream) {
  const StreamRow* const found = state_.find(stream_key(stream));
  if (found ? found->uid != caller.user.uid : may_be_forgotten_early(caller, stream))
    return std::nullopt;
  // Its first batch may still be on its way, over a connection that is dead by now.
  const bool is_new = !found && may_add_stream(caller) &&
                      is_leased_to(state_, static_cast<uint64_t>(stream), caller.user.uid);
  if (!is_new && !found) return 0;
  std::optional<StreamRow>& row = state_.change(stream_key(stream));
  if (is_new) row = StreamRow{caller.user.uid, caller.session}, add_stream(caller, stream);
  row->fenced = true;
  if (!row->locked.empty()) retiring_.try_emplace({row->uid, stream}, Fate::fenced);
  const uint64_t applied = row->applied;
  state_.keep();
  return applied;
}

void Sessions::fence_holder(Ino file, StreamId stream) {
  const StreamRow* const row = state_.find(stream_key(stream));
  if (!row || std::ranges::count(row->locked, file) == 0) return;
  retiring_.try_emplace({row->uid, stream}, Fate::fenced);
  state_.change(stream_key(stream))->fenced = true;
  state_.keep();
}

void Sessions::fence_if_shut_out(Ino file, StreamId stream) {
  const StreamRow* const row = state_.find(stream_key(stream));
  if (!row || row->fenced) return;
  // It need not be connected just now. If it never has been in this term, its locks will lapse.
  const Session& session = sessions_.at({row->uid, row->session});
  const Identity* const holder = session.caller ? &session.caller->user : session.user;
  const InodeRow* const locked = state_.find(file);
  if (!holder || !locked) return;
  // A row that the budget withheld would look like a wall.
  bool saw_every_folder = true;
  const Handles none;
  Reach reach(*holder, none, [&](Ino ino) {
    const InodeRow* const folder = state_.find_within_budget(ino);
    saw_every_folder &= folder != nullptr;
    return folder;
  });
  reach.assume_all_names_known();
  if (reach.reaches(*locked) || !saw_every_folder) return;
  fence_holder(file, stream);
}

void Sessions::expire(Time now) {
  // Looking at ten thousand sessions takes milliseconds, so it is not done at every tick.
  if (now >= next_expiry_) {
    next_expiry_ = now + lock_lease_ / 30;
    find_silent(now);
    forget_surplus();
  }
  for (size_t budget = kLocksReleasedAtOnce; budget > 0 && !retiring_.empty();) {
    const auto next = retiring_.lower_bound({next_to_retire_, {}});
    const auto [id, fate] = *(next == retiring_.end() ? retiring_.begin() : next);
    next_to_retire_ = id.first + 1;
    if (retire(id.second, fate, budget)) retiring_.erase(id);
  }
}

void Sessions::find_silent(Time now) {
  std::erase_if(sessions_, [](const auto& item) {
    return !item.second.caller && item.second.streams.empty();
  });
  size_t budget = kLocksReleasedAtOnce;
  for (auto& [id, session] : sessions_) {
    if (session.caller) session.note(session.caller->heard);
    // A term that is too short for a living client to find its sequencer does not count.
    const bool is_missed = !session.caller && now - session.heard > kTimeToReconnect;
    const Time silence = now - session.heard + (is_missed ? session.earlier_silence : 0);
    if (is_missed && silence <= lock_lease_) note_silence(session, silence, budget);
    const bool forgotten = !session.caller && silence > kStreamLifetimeNanoseconds;
    const bool lapses = silence > lock_lease_ && !std::exchange(session.lapsed, true);
    if (!forgotten && !lapses) continue;
    for (const StreamId stream : session.streams) {
      retiring_[{id.first, stream}] = forgotten ? Fate::erased : Fate::fenced;
    }
  }
}

void Sessions::forget_surplus() {
  std::map<uint32_t, std::vector<const Session*>> abandoned;
  for (const auto& [id, session] : sessions_) {
    if (!session.caller && session.lapsed && streams_of(id.first) > kMostAbandonedStreams)
      abandoned[id.first].push_back(&session);
  }
  for (auto& [uid, sessions] : abandoned) {
    // Of those that this sequencer has never heard, the later have the higher numbers.
    std::ranges::sort(sessions, std::greater(), [](const Session* session) {
      return std::pair(session->heard, *session->streams.rbegin());
    });
    size_t count = 0;
    for (const Session* session : sessions) {
      for (const StreamId stream : session->streams) {
        if (++count > kMostAbandonedStreams) retiring_[{uid, stream}] = Fate::erased;
      }
    }
  }
}

void Sessions::note_silence(Session& session, Time silence, size_t& budget) {
  for (const StreamId stream : session.streams) {
    if (budget == 0) return;
    const StreamRow* const row = state_.find(stream_key(stream));
    spend(budget, row ? row->locked.size() : 0);
    if (row && !row->locked.empty()) {
      state_.change(stream_key(stream))->silent_for = silence;
      session.noted_silent.insert(stream);
    }
    state_.keep();
  }
}

void Sessions::forget_silence(Session& session) {
  session.earlier_silence = 0;
  for (const StreamId stream : std::exchange(session.noted_silent, {})) {
    if (state_.find(stream_key(stream))) state_.change(stream_key(stream))->silent_for = 0;
    state_.keep();
    state_.find(stream_key(stream));  // so that the client is welcomed only once that is saved
  }
}

// A stream that loses an exclusive lock on part of a mapped file loses its stores to the mapping
// too, though not what it has synced to other files. SQLite rebuilds its index from its log only if
// nobody has the index locked. So whoever on another machine has been waiting with a shared lock
// must lose that and start again. SQLite itself is kept from that: see keeps_file_to_its_machine().
bool Sessions::fence_waiters_for_mapping(LocksRow& row, StreamId loser, size_t& budget) {
  const auto lost = std::ranges::find_if(row.locks, [&](const Lock& lock) {
    return lock.stream == loser && lock.exclusive && lock.mapped_on != SessionId{};
  });
  if (lost == row.locks.end()) return true;
  std::set<StreamId> waiters;
  bool has_all = true;
  for (const Lock& lock : row.locks) {
    const StreamRow* const other = lock.flock ? nullptr : state_.find(stream_key(lock.stream));
    if (!other || other->session == lost->mapped_on || lock.stream == loser) continue;
    // Each one's row lists all the files that it has locked, so they may not fit in one entry.
    if (budget == 0 && !waiters.empty() && !waiters.contains(lock.stream)) {
      has_all = false;
      break;
    }
    if (waiters.insert(lock.stream).second) spend(budget, other->locked.size());
  }
  for (const StreamId waiter : waiters) {
    StreamRow& other = *state_.change(stream_key(waiter));
    other.fenced = true;
    retiring_.try_emplace({other.uid, waiter}, Fate::fenced);
  }
  std::erase_if(row.locks, [&](const Lock& lock) { return waiters.contains(lock.stream); });
  return has_all;
}

bool Sessions::retire(StreamId stream, Fate fate, size_t& budget) {
  spend(budget, 0);
  const StreamRow* const found = state_.find(stream_key(stream));
  if (!found || (fate == Fate::fenced && found->locked.empty())) return true;
  const Id owner{found->uid, found->session};
  const Session& session = sessions_.at(owner);
  const bool is_back = session.caller && session.caller->heard > session.heard;
  if (fate == Fate::fenced && is_back && !found->fenced) return true;

  // It is fenced from the first step on, so that it writes nothing while it has only some locks.
  std::optional<StreamRow>& row = state_.change(stream_key(stream));
  row->fenced = true;
  for (; !row->locked.empty() && budget > 0; row->locked.pop_back()) {
    std::optional<LocksRow>& held = state_.change(locks_key(row->locked.back()));
    spend(budget, held ? held->locks.size() : 0);
    if (!held) continue;
    hear_of_lost_lock_(row->locked.back());
    const auto is_lost_mark = [&](const Lock& lock) {
      return lock.stream == stream && is_marked(lock);
    };
    if (std::ranges::any_of(held->locks, is_lost_mark))
      hear_of_lost_mapping_(row->locked.back(), *held);
    if (!fence_waiters_for_mapping(*held, stream, budget)) break;
    std::erase_if(held->locks, [&](const Lock& lock) { return lock.stream == stream; });
    if (held->is_empty()) held.reset();
  }
  const bool done = row->locked.empty();
  if (done && fate == Fate::erased) {
    spend(budget, row->next_ends - row->oldest_ends);
    forget_append_ends(state_, *row, stream);
    row.reset();
    note_ended(state_, stream);
    AHEAD_CHECK(sessions_.at(owner).streams.erase(stream) == 1);
    live_.erase(stream);
    retiring_.erase({owner.first, stream});
    stream_counts_[owner.first]--;
  }
  state_.keep();
  return done;
}

}  // namespace ahead::server
