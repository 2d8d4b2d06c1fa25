#include "server/sequencer/change_turns.h"

#include <algorithm>

#include "base/limits.h"

namespace ahead::server {

Time ChangeTurns::first_arrival(const Batch& batch, Time now) const {
  const auto own = places_.find(batch.stream);
  const bool is_known =
      own != places_.end() && own->second.batch == std::pair(batch.id, batch.attempt());
  return is_known ? own->second.since : now;
}

ChangeTurns::Place& ChangeTurns::place_of(const Batch& batch, Time now) {
  const Time since = first_arrival(batch, now);
  if (const auto old = places_.find(batch.stream); old != places_.end() && old->second.until < now)
    leave(batch.stream);
  Place& place = places_.try_emplace(batch.stream, Place{++last_number_}).first->second;
  place.batch = {batch.id, batch.attempt()};
  place.since = since;
  return place;
}

bool ChangeTurns::line_up(uint32_t uid, const Batch& batch, std::span<const Ino> files, Time now) {
  Place& place = place_of(batch, now);
  if (!place.files.empty()) return true;
  if (!room_.may_take(uid, files.size())) return false;
  place.until =
      now + std::clamp<Time>(2 * (now - place.since), kLongWritePatienceNanoseconds, kLongestTurn);
  // One that is past its date lives on for as long as its file has the version that it expects.
  if (batch.expires && batch.expires->date.time >= now)
    place.until = std::min(place.until, batch.expires->date.time);
  for (const Ino file : files) {
    if (lines_[file].emplace(place.number, place.until).second) place.files.push_back(file);
  }
  room_.take(place.uid = uid, place.files.size());
  return true;
}

bool ChangeTurns::admit(const Batch& batch, std::span<const Ino> files, Time now) {
  if (lines_.empty()) return true;
  const auto own = places_.find(batch.stream);
  const uint64_t number =
      own != places_.end() && own->second.until >= now ? own->second.number : UINT64_MAX;
  const bool must_wait = std::ranges::any_of(files, [&](Ino file) {
    const auto line = lines_.find(file);
    return line != lines_.end() &&
           std::any_of(line->second.begin(), line->second.lower_bound(number),
                       [&](const auto& earlier) { return earlier.second >= now; });
  });
  if (!must_wait) return true;
  if (Place& place = place_of(batch, now); place.files.empty())
    place.until = now + kLongWritePatienceNanoseconds;
  return false;
}

void ChangeTurns::end_turn(Place& place) {
  room_.give_back(place.uid, place.files.size());
  for (const Ino file : std::exchange(place.files, {})) {
    lines_.at(file).erase(place.number);
    if (lines_.at(file).empty()) lines_.erase(file);
  }
}

void ChangeTurns::leave(StreamId stream) {
  if (const auto left = places_.extract(stream)) end_turn(left.mapped());
}

void ChangeTurns::sweep(Time now) {
  for (auto next = places_.begin(); next != places_.end();) {
    auto& [stream, place] = *next++;
    if (place.until < now) end_turn(place);
    if (place.until + kLongestTurn < now) leave(stream);
  }
}

}  // namespace ahead::server
