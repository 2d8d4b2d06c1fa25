#include "client/link/batch_router.h"

#include <fcntl.h>

#include <algorithm>

#include "wire/protocol/steps.h"

namespace ahead::client {
namespace {

using Outcome = Verdict::Outcome;

// A sequencer can copy blocks only from its own volume's files.
Deduplication within(VolumeId volume, Deduplication deduplication) {
  if (!deduplication.find_origin) return deduplication;
  deduplication.find_origin = [volume,
                               find = std::move(deduplication.find_origin)](const Hash& hash) {
    const std::optional<ChunkOrigin> origin = find(hash);
    return origin && volume_of(origin->file) == volume ? origin : std::nullopt;
  };
  return deduplication;
}

}  // namespace

void BatchRouter::survey(const Batch& batch, OpenBatch& open) {
  for (StepReader reader(batch.steps); const Step* const step = reader.next();) {
    const auto* const mutation = std::get_if<Mutation>(step);
    if (!mutation) {
      if (!open.mutates) open.volume = volume_of(std::get<Guess>(*step));
      continue;
    }
    if (std::exchange(open.mutates, true) && open.volume != volume_of(*mutation)) {
      open.state = OpenBatch::State::answered;
      open.answer.emplace(Error{EXDEV, "a batch changes two volumes"});
    }
    open.volume = volume_of(*mutation);
    if (mutation->verb != Verb::lock || mutation->has(Mutation::kOnlyTests)) continue;
    const LockId lock{mutation->ino, mutation->owner, mutation->has(Mutation::kFlock)};
    const bool takes = mutation->mode != F_UNLCK;
    if (takes || (mutation->offset == 0 && mutation->length == 0))
      open.locks.emplace_back(lock, takes);
    if (mutation->mode == Mutation::kTakeOver) {
      open.taken_over.emplace_back(StreamId{mutation->offset},
                                   LockId{mutation->ino, mutation->length, std::get<bool>(lock)});
    }
  }
}

std::shared_ptr<const Batch> BatchRouter::submit(Batch batch, Session::OnJudgement done,
                                                 Deduplication deduplication) {
  const StreamId id = batch.stream;
  Stream& stream = streams_[id];
  OpenBatch& open = stream.open.emplace_back(
      OpenBatch{batch.id, batch.after, batch.guards, std::move(done), deduplication});
  open.volume = std::exchange(stream.aimed_at, {});
  survey(batch, open);
  // The hashes are kept by where the bytes lie, so they are of no use for a copy of the batch.
  open.deduplication.hashes = nullptr;
  // A verdict may come before send() returns, and must wait until the batch has been noted.
  const bool was_advancing = std::exchange(stream.is_advancing, true);
  const size_t index = stream.open.size() - 1;
  std::shared_ptr<const Batch> kept = open.batch =
      may_send(stream, index) ? send(stream, index, std::move(batch), std::move(deduplication))
                              : std::make_shared<const Batch>(std::move(batch));
  stream.is_advancing = was_advancing;
  advance(id);
  return kept;
}

void BatchRouter::skip_forgotten(StreamId id) {
  const auto found = streams_.find(id);
  if (found == streams_.end() || found->second.is_advancing) return;
  Stream& stream = found->second;
  size_t forgotten = 0;
  for (size_t next = 1; next < stream.open.size() && !stream.open[next - 1].mutates; next++) {
    if (stream.open[next].after == 0) forgotten = next;
  }
  if (forgotten > 0) skip_first(id, forgotten);
}

bool BatchRouter::may_give_back(StreamId id, const std::vector<VolumeId>& down) const {
  const auto found = streams_.find(id);
  if (found == streams_.end() || found->second.is_advancing) return false;
  const Stream& stream = found->second;
  const auto is_unsaved = [&](const OpenBatch& open) {
    if (open.state == OpenBatch::State::sent) return volumes_.has_sent_none(open.sent_to, id);
    return open.state == OpenBatch::State::unsent || open.has(Outcome::skipped);
  };
  return std::ranges::any_of(stream.open, &OpenBatch::mutates) &&
         std::ranges::count(down, stream.awaits_volume.value_or(stream.open.front().sent_to)) > 0 &&
         std::ranges::all_of(stream.open, is_unsaved);
}

void BatchRouter::give_back(StreamId id, const std::vector<VolumeId>& down) {
  if (!may_give_back(id, down)) return;
  Stream& stream = streams_.at(id);
  for (const OpenBatch& open : stream.open) {
    if (open.state == OpenBatch::State::sent) volumes_.withdraw(open.sent_to, id);
  }
  skip_first(id, stream.open.size());
}

void BatchRouter::skip_first(StreamId id, size_t count) {
  Stream& stream = streams_.at(id);
  stream.awaits_volume.reset();
  stream.is_advancing = true;
  for (; count > 0; count--)
    deliver_first(stream, Judgement{{id, stream.open.front().id, Outcome::skipped}});
  stream.is_advancing = false;
  advance(id);
}

void BatchRouter::end_stream(StreamId id) {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return;
  found->second.ended = true;
  advance(id);
}

void BatchRouter::hear(StreamId id, uint64_t batch, Result<Judgement> answer) {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return;
  // One behind a batch that failed has been answered already.
  const auto open = std::ranges::find(found->second.open, batch, &OpenBatch::id);
  if (open == found->second.open.end()) return;
  AHEAD_CHECK(open->state == OpenBatch::State::sent);
  open->state = OpenBatch::State::answered;
  open->answer.emplace(std::move(answer));
  advance(id);
}

void BatchRouter::advance(StreamId id) {
  Stream& stream = streams_.at(id);
  if (std::exchange(stream.is_advancing, true)) return;
  while (!stream.open.empty() && (settle_first(id, stream) || send_next(stream))) continue;
  stream.is_advancing = false;
  if (!stream.ended || !stream.open.empty()) return;
  const std::vector<VolumeId> used = std::move(stream.used);
  streams_.erase(id);
  for (const VolumeId volume : used) volumes_.end_stream(volume, id);
}

bool BatchRouter::settle_first(StreamId id, Stream& stream) {
  OpenBatch& first = stream.open.front();
  if (stream.broken) return deliver_first(stream, *stream.broken);
  if (first.after != 0 && first.after != stream.last_passed)
    return deliver_first(stream, Judgement{{id, first.id, Outcome::skipped}});
  if (first.state != OpenBatch::State::answered) return false;

  const Result<Judgement>& answer = *first.answer;
  const bool is_skipped = first.has(Outcome::skipped);
  const bool may_have_passed = !first.mutates && !first.has(Outcome::passed) &&
                               (!answer || answer->was_sent_again || is_skipped);
  if (may_have_passed && std::ranges::any_of(stream.open, [](const OpenBatch& later) {
        return later.has(Outcome::passed);
      }))
    return deliver_first(stream, Judgement{{id, first.id, Outcome::passed}});
  if ((may_have_passed || is_skipped) &&
      std::ranges::count(stream.open, OpenBatch::State::sent, &OpenBatch::state) > 0)
    return false;
  // A successor that was given up on may have been saved.
  for (const OpenBatch& later : stream.open) {
    if (may_have_passed && later.answer && !*later.answer)
      return deliver_first(stream, later.answer->error());
  }
  if (!is_skipped) return deliver_first(stream, std::move(*first.answer));
  try_again(id, stream);
  return true;
}

bool BatchRouter::deliver_first(Stream& stream, Result<Judgement> answer) {
  const OpenBatch first = std::move(stream.open.front());
  stream.open.pop_front();
  std::ignore = volumes_.note_unreachable(first.batch->stream, std::nullopt);
  if (!answer) {
    stream.broken = answer.error();
  } else if (answer->verdict.outcome == Outcome::passed) {
    stream.last_passed = first.id;
    if (first.mutates)
      std::tie(stream.floor, stream.floor_from) = std::tie(answer->floor, first.sent_to);
    for (const auto& [lock, is_taken] : first.locks) {
      if (!is_taken) {
        stream.locks.erase(lock);
        continue;
      }
      stream.locks.insert(lock);
    }
    for (const auto& [giver, lock] : first.taken_over) {
      if (streams_.contains(giver)) streams_.at(giver).locks.erase(lock);
    }
  }
  first.done(*first.batch, std::move(answer));
  return true;
}

void BatchRouter::try_again(StreamId id, Stream& stream) {
  const std::optional<VolumeId> unreachable = (*stream.open.front().answer)->unreachable;
  stream.attempt++;
  for (OpenBatch& open : stream.open) {
    if (open.state != OpenBatch::State::answered || !*open.answer || open.has(Outcome::passed))
      continue;
    open.state = OpenBatch::State::unsent;
    open.answer.reset();
  }
  if (!unreachable) return;
  if (const Status patient = volumes_.note_unreachable(id, unreachable); !patient) {
    stream.broken = patient.error();
    return;
  }
  // Its own link to that volume tells the user what the job is waiting for, and knows when to stop.
  stream.awaits_volume = unreachable;
  volumes_.await(*unreachable, [this, id, attempt = stream.attempt](const Status& answered) {
    if (!streams_.contains(id)) return;
    Stream& waiting = streams_.at(id);
    if (!waiting.awaits_volume || waiting.attempt != attempt) return;
    waiting.awaits_volume.reset();
    if (!answered) waiting.broken = answered.error();
    advance(id);
  });
}

bool BatchRouter::may_send(const Stream& stream, size_t index) {
  const OpenBatch& open = stream.open[index];
  if (open.state != OpenBatch::State::unsent || stream.broken || stream.awaits_volume) return false;
  if (index == 0) return open.after == 0 || open.after == stream.last_passed;
  // One that does not follow from the one before waits until it is the first.
  return open.after == stream.open[index - 1].id &&
         std::all_of(stream.open.begin(), stream.open.begin() + index,
                     [](const OpenBatch& earlier) {
                       return earlier.state == OpenBatch::State::sent ||
                              earlier.has(Outcome::passed);
                     }) &&
         (stream.open.front().after == 0 || stream.open.front().after == stream.last_passed);
}

bool BatchRouter::send_next(Stream& stream) {
  const auto next = std::ranges::find(stream.open, OpenBatch::State::unsent, &OpenBatch::state);
  const size_t index = next - stream.open.begin();
  if (next == stream.open.end() || !may_send(stream, index)) return false;
  send(stream, index, *next->batch, next->deduplication);
  return true;
}

std::shared_ptr<const Batch> BatchRouter::send(Stream& stream, size_t index, Batch batch,
                                               Deduplication deduplication) {
  OpenBatch& open = stream.open[index];
  const OpenBatch* previous = index > 0 ? &stream.open[index - 1] : nullptr;
  if (previous && previous->state != OpenBatch::State::sent) previous = nullptr;  // it has passed
  const VolumeId volume = open.sent_to = stream.last_volume =
      previous && !open.mutates ? previous->sent_to : open.volume.value_or(stream.last_volume);
  if (std::ranges::count(stream.used, volume) == 0) stream.used.push_back(volume);

  batch.after = 0;
  for (size_t earlier = index; earlier-- > 0 && batch.after == 0;) {
    const OpenBatch& other = stream.open[earlier];
    if (other.state == OpenBatch::State::sent && other.sent_to == volume) batch.after = other.id;
  }
  Crossing crossing{.attempt = stream.attempt};
  if (previous && previous->sent_to != volume) {
    crossing.follows = previous->id;
    crossing.follows_in = previous->sent_to;
  }
  if (open.mutates && stream.floor_from != volume) crossing.floor = stream.floor;
  add_guards(stream, index, batch, crossing);
  batch.crossing.reset();
  if (crossing.attempt != 0 || crossing.follows != 0 || crossing.floor || !crossing.guards.empty())
    batch.crossing = std::move(crossing);

  open.state = OpenBatch::State::sent;
  return volumes_.submit(
      volume, std::move(batch),
      [this](const Batch& sent, Result<Judgement> answer) {
        hear(sent.stream, sent.id, std::move(answer));
      },
      within(volume, std::move(deduplication)));
}

std::set<VolumeId> BatchRouter::volumes_awaited_by(StreamId id) const {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return {};
  const Stream& stream = found->second;
  if (stream.awaits_volume && !stream.open.empty())
    return {*stream.awaits_volume, stream.open.front().sent_to};
  std::set<VolumeId> volumes;
  for (const OpenBatch& open : stream.open) {
    if (open.state == OpenBatch::State::sent) volumes.insert(open.sent_to);
  }
  return volumes;
}

std::set<VolumeId> BatchRouter::volumes_locked_by(StreamId id) const {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return {};
  return volumes_locked_by(found->second, found->second.open.size());
}

bool BatchRouter::has_work_in(VolumeId volume) const {
  return std::ranges::any_of(streams_, [&](const auto& stream) {
    return volumes_locked_by(stream.first).contains(volume) ||
           volumes_awaited_by(stream.first).contains(volume);
  });
}

std::set<VolumeId> BatchRouter::volumes_locked_by(const Stream& holder, size_t batches) {
  std::set<VolumeId> volumes;
  for (auto at = holder.locks.begin(); at != holder.locks.end();) {
    const VolumeId volume = volume_of(std::get<Ino>(*at));
    volumes.insert(volume);
    // Numbers that differ only below kLaterVolumeShift are of one volume.
    const uint64_t last = static_cast<uint64_t>(std::get<Ino>(*at)) | (kShortLeaseInos - 1);
    at = holder.locks.lower_bound({Ino{last + 1}, 0, false});
  }
  for (size_t earlier = 0; earlier < batches; earlier++) {
    for (const auto& [lock, is_taken] : holder.open[earlier].locks) {
      if (is_taken) volumes.insert(volume_of(std::get<Ino>(lock)));
    }
  }
  return volumes;
}

// A stream is fenced in the volume where it has lost a lock, so that is where a guard is looked up.
// It is refused that lock's release too, so one whose releases have all passed has lost nothing.
// A stream that holds a lock in one volume is a guard of its own batches in the others.
void BatchRouter::add_guards(const Stream& stream, size_t index, Batch& batch,
                             Crossing& crossing) const {
  const VolumeId home = stream.open[index].sent_to;
  for (const VolumeId volume : volumes_locked_by(stream, index)) {
    if (volume != home) crossing.guards.push_back({volume, batch.stream});
  }

  batch.guards.clear();
  for (const StreamId guard : stream.open[index].guards) {
    const auto holder = streams_.find(guard);
    for (const VolumeId volume :
         holder == streams_.end() ? std::set{home} : volumes_locked_by(holder->second, 0))
      volume == home ? batch.guards.push_back(guard) : crossing.guards.push_back({volume, guard});
  }
}

}  // namespace ahead::client
