#include "server/sequencer/sessions.h"

namespace ahead::server {

Sessions::Sessions(StateCache& state, Time lock_lease) : state_(state), lock_lease_(lock_lease) {
  const State& store = state.store();
  store.scan(prefix_of(Table::streams), {}, [&](std::string_view key, std::string_view value) {
    const auto row = store.parse<StreamRow>(value);
    if (row) sessions_[{row->uid, row->session}].streams.insert(StreamId{number_of(key)});
    return row.has_value();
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
  caller->current = true;
  caller->heard = now;
  return true;
}

void Sessions::disconnect(Caller& caller) {
  if (!std::exchange(caller.current, false)) return;
  const auto session = sessions_.find(id_of(caller));
  session->second.note(caller.heard);
  session->second.caller.reset();
  if (session->second.streams.empty()) sessions_.erase(session);
}

void Sessions::add_stream(const Caller& caller, StreamId stream) {
  sessions_.at(id_of(caller)).streams.insert(stream);
}

void Sessions::end_stream(const Caller& caller, StreamId stream) {
  const StreamRow* const row = state_.find(stream_key(stream));
  if (!row || row->uid != caller.user.uid) return;
  sessions_.at({row->uid, row->session}).streams.erase(stream);
  erase(stream);
}

void Sessions::expire(Time now) {
  // Looking at ten thousand takes milliseconds.
  if (now < next_expiry_) return;
  next_expiry_ = now + lock_lease_ / 30;
  for (auto& [id, session] : sessions_) {
    if (session.caller) session.note(session.caller->heard);
    const Time silence = now - session.heard;
    if (silence > lock_lease_ && !std::exchange(session.lapsed, true)) {
      for (const StreamId stream : session.streams) fence(stream);
    }
    if (!session.caller && silence > kStreamLifetimeNanoseconds) {
      for (const StreamId stream : std::exchange(session.streams, {})) erase(stream);
    }
  }
  std::erase_if(sessions_, [](const auto& item) {
    return !item.second.caller && item.second.streams.empty();
  });
}

void Sessions::release_locks(StreamId stream, StreamRow& row) {
  for (const Ino ino : std::exchange(row.locked, {})) {
    auto& held = state_.change(locks_key(ino));
    if (!held) continue;
    std::erase_if(held->locks, [&](const Lock& lock) { return lock.stream == stream; });
    if (held->locks.empty()) held.reset();
  }
}

void Sessions::fence(StreamId stream) {
  const StreamRow* const found = state_.find(stream_key(stream));
  if (!found || found->locked.empty()) return;
  StreamRow& row = *state_.change(stream_key(stream));
  release_locks(stream, row);
  row.fenced = true;
  state_.keep();
}

void Sessions::erase(StreamId stream) {
  auto& row = state_.change(stream_key(stream));
  if (row) release_locks(stream, *row);
  row.reset();
  state_.keep();
}

}  // namespace ahead::server
