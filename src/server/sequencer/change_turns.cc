#include "server/sequencer/change_turns.h"

#include "base/limits.h"

namespace ahead::server {

bool ChangeTurns::may_wait(const Batch& batch, const Date& now) {
  if (!batch.waits_for_turn || !batch.expires) return false;
  const Date& end = batch.expires->date;
  return end.volume == now.volume && end.epoch == now.epoch && end.time >= now.time &&
         end.time <= now.time + kLongWritePatienceNanoseconds;
}

ChangeTurns::Place& ChangeTurns::place_of(StreamId stream, Time now) {
  if (const auto old = places_.find(stream); old != places_.end() && old->second.until < now)
    leave(stream);
  return places_.try_emplace(stream, Place{++last_number_}).first->second;
}

bool ChangeTurns::line_up(uint32_t uid, const Batch& batch, std::span<const Ino> files, Time now) {
  Place& place = place_of(batch.stream, now);
  if (!place.files.empty()) return true;
  if (!room_.may_take(uid, files.size())) return false;
  place.until = batch.expires->date.time;
  for (const Ino file : files) {
    if (lines_[file].emplace(place.number, place.until).second) place.files.push_back(file);
  }
  room_.take(place.uid = uid, place.files.size());
  return true;
}

bool ChangeTurns::admit(StreamId stream, std::span<const Ino> files, Time now) {
  if (lines_.empty()) return true;
  const auto own = places_.find(stream);
  const uint64_t number =
      own != places_.end() && own->second.until >= now ? own->second.number : UINT64_MAX;
  const bool must_wait = std::ranges::any_of(files, [&](Ino file) {
    const auto line = lines_.find(file);
    return line != lines_.end() &&
           std::any_of(line->second.begin(), line->second.lower_bound(number),
                       [&](const auto& earlier) { return earlier.second >= now; });
  });
  if (!must_wait) return true;
  if (Place& place = place_of(stream, now); place.files.empty())
    place.until = now + kLongWritePatienceNanoseconds;
  return false;
}

void ChangeTurns::leave(StreamId stream) {
  const auto left = places_.extract(stream);
  if (!left) return;
  room_.give_back(left.mapped().uid, left.mapped().files.size());
  for (const Ino file : left.mapped().files) {
    lines_.at(file).erase(left.mapped().number);
    if (lines_.at(file).empty()) lines_.erase(file);
  }
}

void ChangeTurns::sweep(Time now) {
  for (auto next = places_.begin(); next != places_.end();) {
    if (const auto& [stream, place] = *next++; place.until < now) leave(stream);
  }
}

}  // namespace ahead::server
