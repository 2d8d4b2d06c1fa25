#include "server/sequencer/spanning/neighbours.h"

#include "base/check.h"

namespace ahead::server {
namespace {

constexpr Time kClockReadingLifetime = 5 * kSecond;

// A span by one machine's clock, as the least that it can be by another's.
Time at_least(Time span) {
  constexpr Time kWorstDrift = 1000;  // one part in so many
  return span - std::abs(span) / kWorstDrift;
}

}  // namespace

size_t Neighbours::bytes_of(const CheckGuesses& check) {
  return sizeof check + check.batch.steps.size() + sizeof(StreamId) * check.batch.guards.size() +
         sizeof(SignedHandle) * check.handles.size() +
         sizeof(VolumePoint) * check.batch.seen.size() +
         sizeof(uint32_t) * check.batch.doubted_groups.size();
}

Neighbours::Neighbour& Neighbours::writing_to(VolumeId volume) {
  has_unsent_ = true;
  return neighbours_[volume];
}

uint64_t Neighbours::ask(VolumeId volume, VolumeQuestion::Body body, OnAnswer on_answer) {
  const auto* const check = std::get_if<CheckGuesses>(&body);
  const size_t bytes = check ? bytes_of(*check) : sizeof(AwaitBatch);
  if (neighbours_[volume].unsent_bytes + bytes > kBatchTargetBytes) flush();
  questions_[++last_question_] = {volume, check != nullptr, std::move(on_answer)};
  Neighbour& neighbour = writing_to(volume);
  neighbour.questions++;
  neighbour.unsent_bytes += bytes;
  neighbour.unsent.questions.push_back({last_question_, std::move(body)});
  return last_question_;
}

void Neighbours::forget(uint64_t& question) {
  const uint64_t id = std::exchange(question, 0);
  const auto found = questions_.find(id);
  if (found == questions_.end()) return;
  neighbours_.at(found->second.volume).questions--;
  if (found->second.locks) writing_to(found->second.volume).unsent.releases.push_back(id);
  questions_.erase(found);
}

void Neighbours::forget_after(uint64_t& question, Position position) {
  if (question == 0 || position <= saved_ || has_log_stalled()) return forget(question);
  if (log_awaited_since_ == 0) log_awaited_since_ = now_;
  questions_.at(question).on_answer = nullptr;
  until_saved_.emplace(position, std::exchange(question, 0));
}

void Neighbours::saved(Position position) {
  if (std::exchange(saved_, position) == position) return;
  while (!until_saved_.empty() && until_saved_.begin()->first <= position)
    forget(until_saved_.extract(until_saved_.begin()).mapped());
  log_awaited_since_ = until_saved_.empty() ? 0 : now_;
}

bool Neighbours::has_log_stalled() const {
  return log_awaited_since_ != 0 && now_ - log_awaited_since_ > kReadLockLapseNanoseconds * 3 / 4;
}

bool Neighbours::is_responsive(VolumeId volume) const {
  const auto found = neighbours_.find(volume);
  if (found == neighbours_.end() || found->second.acknowledged == 0) return false;
  return found->second.silent_since == 0 ||
         now_ - found->second.silent_since < kReadLockTrustNanoseconds;
}

bool Neighbours::keeps_our_locks(VolumeId volume) const {
  const Time acknowledged = neighbours_.at(volume).acknowledged;
  return acknowledged != 0 && now_ - acknowledged < kReadLockTrustNanoseconds;
}

bool Neighbours::knows_clock_of(VolumeId volume) const {
  const auto found = neighbours_.find(volume);
  return found != neighbours_.end() && found->second.reading.epoch != 0 &&
         now_ - found->second.read_before < kClockReadingLifetime;
}

std::optional<Time> Neighbours::to_own_clock(Date date) const {
  const Neighbour& neighbour = neighbours_.at(date.volume);
  constexpr Time kAbsurd = Time{1} << 62;
  if (date.epoch != neighbour.reading.epoch || date.time < 0 || date.time > kAbsurd)
    return std::nullopt;
  return neighbour.read_after + at_least(date.time - neighbour.reading.time);
}

Date Neighbours::to_clock_of(VolumeId volume, Time own) const {
  const Neighbour& neighbour = neighbours_.at(volume);
  const Time since = std::clamp<Time>(own, 0, now_) - neighbour.read_before;
  return {neighbour.reading.epoch, neighbour.reading.time + at_least(since), volume};
}

Time Neighbours::last_heard(VolumeId volume) const {
  const auto found = neighbours_.find(volume);
  return found == neighbours_.end() ? 0 : found->second.heard;
}

void Neighbours::hear(VolumeId volume, ToVolume answer) {
  Neighbour& neighbour = neighbours_[volume];
  neighbour.acknowledged = std::max(neighbour.acknowledged, answer.acknowledged);
  neighbour.heard = now_;
  neighbour.silent_since = 0;
  if (const std::optional<Date>& clock = answer.judgement.verdict.clock)
    std::tie(neighbour.reading, neighbour.read_after, neighbour.read_before) =
        std::tie(*clock, answer.acknowledged, now_);
  if (answer.question == 0) return;
  const auto found = questions_.find(answer.question);
  // A release can overtake a check that is waiting for its turn there, so it is sent again.
  if (found == questions_.end())
    return writing_to(volume).unsent.releases.push_back(answer.question);
  if (const OnAnswer on_answer = found->second.on_answer) on_answer(std::move(answer.judgement));
}

void Neighbours::reset(VolumeId volume) {
  neighbours_[volume].acknowledged = neighbours_[volume].silent_since = 0;
  neighbours_[volume].reading = {};
  make_void(volume, false);
}

void Neighbours::give_up_locks(VolumeId volume) { make_void(volume, true); }

void Neighbours::make_void(VolumeId volume, bool only_locks) {
  std::vector<uint64_t> ids;
  for (const auto& [id, question] : questions_) {
    if (question.volume == volume && question.on_answer && (question.locks || !only_locks))
      ids.push_back(id);
  }
  for (uint64_t id : ids) {
    const auto found = questions_.find(id);
    if (found == questions_.end()) continue;
    const OnAnswer on_answer = std::move(found->second.on_answer);
    forget(id);
    on_answer(std::nullopt);
  }
}

void Neighbours::tick() {
  while (!until_saved_.empty() && has_log_stalled())
    forget(until_saved_.extract(until_saved_.begin()).mapped());
  for (auto& [volume, neighbour] : neighbours_) {
    if (neighbour.questions == 0) continue;
    writing_to(volume).unsent.questions.push_back({0, Probe{}});
    if (neighbour.silent_since == 0) neighbour.silent_since = now_;
  }
}

void Neighbours::flush() {
  if (!std::exchange(has_unsent_, false)) return;
  for (auto& [volume, neighbour] : neighbours_) {
    if (neighbour.unsent.questions.empty() && neighbour.unsent.releases.empty()) continue;
    neighbour.unsent.volume = own_;
    neighbour.unsent.sent = now_;
    neighbour.unsent_bytes = 0;
    FromVolume message = std::exchange(neighbour.unsent, {});
    if (send_) send_(volume, std::move(message));
  }
}

}  // namespace ahead::server
