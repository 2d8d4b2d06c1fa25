// Which sequencer a batch goes to. A stream's open batches are all with one, and it moves to
// another once they have been judged.
//
// A batch that spans volumes is sent in parts, one after the other. That is exact only if nothing
// of another volume follows a mutation, as with the mount's calls. Any other such batch is refused.
#include "client/link/router.h"
#include "wire/protocol/steps.h"

namespace ahead::client {
namespace {

VolumeId volume_of_step(const Step& step) {
  return std::visit([](const auto& one) { return volume_of(one); }, step);
}

// Nothing if it spans several.
std::optional<VolumeId> only_volume_of(const Batch& batch, VolumeId if_empty) {
  std::optional<VolumeId> volume;
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const VolumeId its = volume_of_step(*step);
    if (std::exchange(volume, its).value_or(its) != its) return std::nullopt;
  }
  return volume.value_or(if_empty);
}

}  // namespace

std::shared_ptr<const Batch> Router::submit(Batch batch, Session::OnJudgement done,
                                            Deduplication deduplication) {
  const StreamId id = batch.stream;
  Stream& stream = streams_[id];
  const auto volume = only_volume_of(batch, options_.volume);
  Waiting waiting{std::move(batch), std::move(done), std::move(deduplication)};
  if (volume && !stream.broken && stream.waiting.empty() &&
      (stream.open == 0 || volume == stream.volume)) {
    return send(*volume, std::move(waiting));
  }
  auto copy = std::make_shared<const Batch>(waiting.batch);
  stream.waiting.push_back(std::move(waiting));
  advance(id);
  return copy;
}

std::shared_ptr<const Batch> Router::send(VolumeId volume, Waiting waiting) {
  Batch& batch = waiting.batch;
  Stream& stream = streams_.at(batch.stream);
  stream.volume = volume;
  stream.open++;
  stream.used.insert(volume);
  if (batch.after == stream.last_passed) batch.after = 0;
  // A stream that has used only other volumes has no record in this one.
  std::erase_if(batch.guards, [&](StreamId guard) {
    const auto other = streams_.find(guard);
    return other != streams_.end() && !other->second.used.empty() &&
           !other->second.used.contains(volume);
  });
  const auto judged = [this, done = std::move(waiting.done)](const Batch& sent,
                                                             Result<Judgement> judgement) {
    Stream& own = streams_.at(sent.stream);
    if (!judgement) own.broken = judgement.error();
    if (judgement && judgement->verdict.outcome == Verdict::Outcome::passed)
      own.last_passed = sent.id;
    done(sent, std::move(judgement));
    own.open--;
    advance(sent.stream);
  };
  return submit_to(volume, std::move(batch), judged, std::move(waiting.deduplication));
}

// Sends the steps up to the first of another volume. If they pass, the rest take their place.
void Router::send_in_parts(Waiting waiting) {
  const auto whole = std::make_shared<Waiting>(std::move(waiting));
  StepWriter head, rest;
  std::optional<VolumeId> volume;
  bool mutates = false;
  for (StepReader reader(whole->batch.steps); const Step* step = reader.next();) {
    if (!volume) volume = volume_of_step(*step);
    const bool is_head = rest.count() == 0 && volume == volume_of_step(*step);
    mutates |= is_head && std::holds_alternative<Mutation>(*step);
    std::visit([&](const auto& one) { (is_head ? head : rest).add(one); }, *step);
  }
  Stream& stream = streams_.at(whole->batch.stream);
  if (mutates) {
    stream.broken = Error{EXDEV, "a job cannot yet change one volume while it uses another"};
    return whole->done(whole->batch, *stream.broken);
  }
  const Batch& batch = whole->batch;
  Waiting later{{batch.stream, batch.id, 0, std::move(rest).finish(), batch.guards},
                [whole, skipped = head.count()](const Batch&, Result<Judgement> judgement) {
                  if (judgement) {
                    for (Conflict& conflict : judgement->verdict.conflicts)
                      conflict.step += skipped;
                  }
                  whole->done(whole->batch, std::move(judgement));
                }};
  send(*volume, {{batch.stream, batch.id, batch.after, std::move(head).finish()},
                 [&stream, whole, later, before = stream.last_passed](const Batch&,
                                                                      Result<Judgement> judgement) {
                   if (!judgement || judgement->verdict.outcome != Verdict::Outcome::passed) {
                     return whole->done(whole->batch, std::move(judgement));
                   }
                   stream.last_passed = before;
                   stream.waiting.push_front(later);
                 }});
  stream.volume = VolumeId{kMaxVolumes};  // so that no later batch follows it there
}

void Router::advance(StreamId id) {
  // Found again each time, since a handler may have ended it.
  for (auto found = streams_.find(id); found != streams_.end(); found = streams_.find(id)) {
    Stream& stream = found->second;
    if (stream.waiting.empty()) {
      if (!stream.ended || stream.open > 0) return;
      const auto ended = streams_.extract(found);
      for (const VolumeId volume : ended.mapped().used) link(volume).end_stream(id);
      return;
    }
    const auto volume = only_volume_of(stream.waiting.front().batch, options_.volume);
    if (stream.open > 0 && (volume != stream.volume || stream.broken)) return;
    Waiting next = std::move(stream.waiting.front());
    stream.waiting.pop_front();
    if (stream.broken) {
      next.done(next.batch, *stream.broken);
    } else if (volume) {
      send(*volume, std::move(next));
    } else {
      send_in_parts(std::move(next));
    }
  }
}

void Router::end_stream(StreamId stream) {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return;
  found->second.ended = true;
  advance(stream);
}

}  // namespace ahead::client
