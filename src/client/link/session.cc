#include "client/link/session.h"

#include <algorithm>

#include "wire/protocol/steps.h"

namespace ahead::client {
namespace {

// All that was sent behind a batch that fails is sent again, which a busy server cannot afford.
constexpr size_t kBusyWindow = 3;

// Encodes `message` as a ToServer without copying it into one.
template <class T>
std::string to_server(const T& message) {
  std::string bytes;
  // Or the fields after the steps would have them copied again.
  if constexpr (std::is_same_v<T, Batch>) bytes.reserve(message.steps.size() + kKiB);
  append_encoded(bytes, ToServer(std::in_place_type<T>).index(), message);
  return bytes;
}

// A verdict that a new sequencer repeats has no floor, but its files show if they were restamped.
// A process was not if each file that it changed has ended up with the time of its own last change.
// Times of change do not go back, so none of its earlier ones can have been given a later time.
std::optional<TimeFloor> floor_shown_by(const Verdict& verdict, const Batch& batch) {
  TimeFloor floor{.first_proposed = INT64_MAX};
  Time last_proposed = 0;
  std::map<std::pair<uint32_t, Ino>, Time> last_changes;  // by author; Ino::none stands for names
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const auto* change = std::get_if<Mutation>(step);
    if (!change || change->verb == Verb::lock || !change->has(Mutation::kHasAuthor)) continue;
    floor.first_proposed = std::min(floor.first_proposed, change->time);
    last_proposed = std::max(last_proposed, change->time);
    last_changes[{change->author, change->name.empty() ? change->ino : Ino::none}] = change->time;
  }
  std::unordered_map<Ino, Time> saved;
  for (const Inode& inode : verdict.inodes) {
    saved[inode.ino] = inode.ctime;
    if (!inode.is_folder()) floor.last_given = std::max(floor.last_given, inode.ctime);
  }
  for (const auto& [change, time] : last_changes) {
    const auto [author, ino] = change;
    const auto found = saved.find(ino);
    const bool has_kept_time = found != saved.end() && found->second == time;
    if (!has_kept_time && (floor.authors.empty() || floor.authors.back() != author))
      floor.authors.push_back(author);
  }
  if (floor.authors.empty() || floor.last_given <= last_proposed) return std::nullopt;
  return floor;
}

}  // namespace

void Session::Envelope::address(Batch& batch) const {
  batch.after = after;
  batch.doubted_groups = doubted_groups;
  batch.expires = expires;
  batch.alive_at = alive_at;
  batch.waits_for_turn = waits_for_turn;
  if (!floor) return;
  if (!batch.crossing) batch.crossing.emplace();
  if (!batch.crossing->floor) batch.crossing->floor = floor;
}

std::string Session::Content::message(const Envelope& envelope, bool deduplicates) {
  if (const auto& [find_origin, pins, hashes] = deduplication; deduplicates && find_origin) {
    BlockHashes own;
    std::optional<DeduplicatedBatch> shorter =
        deduplicate(batch, hashes ? *hashes : own, find_origin);
    deduplicated = shorter.has_value();
    if (!shorter && !pins.empty()) shorter = {batch};
    if (shorter) {
      envelope.address(shorter->batch);
      shorter->pins = pins;
      return to_server(*shorter);
    }
  }
  if (envelope.after == batch.after && envelope.doubted_groups.empty() && !batch.expires &&
      !envelope.floor)
    return to_server(batch);
  Batch changed = batch;
  envelope.address(changed);
  return to_server(changed);
}

std::shared_ptr<const Batch> Session::submit(Batch batch, OnJudgement done,
                                             Deduplication deduplication) {
  const StreamId id = batch.stream;
  const auto content = std::make_shared<Content>(std::move(batch), std::move(deduplication));
  streams_[id].open.push_back({content, content->batch.id, content->batch.after, std::move(done)});
  open_batches_++;
  advance(id);
  return {content, &content->batch};
}

void Session::end_stream(StreamId id) {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return;  // the server never heard of it
  found->second.ended = true;
  advance(id);
}

bool Session::has_sent_none(StreamId id) const {
  return std::ranges::none_of(streams_.at(id).open, &OpenBatch::sendings);
}

void Session::withdraw(StreamId id) {
  AHEAD_CHECK(has_sent_none(id));
  open_batches_ -= std::exchange(streams_.at(id).open, {}).size();
}

void Session::finish_first(Stream& stream, Result<Judgement> outcome) {
  const OpenBatch first = std::move(stream.open.front());
  stream.open.pop_front();
  stream.sent -= stream.sent > 0;
  open_batches_--;
  first.done(first.content->batch, std::move(outcome));
}

void Session::advance(StreamId id) {
  // Found again each time, since a handler may have ended it.
  for (auto found = streams_.find(id); found != streams_.end(); found = streams_.find(id)) {
    Stream& stream = found->second;
    if (stream.open.empty()) {
      stream.was_overtaken = false;
      if (!stream.ended) return;
      streams_.erase(found);
      return send_ending(endings_.emplace_back(Ending{id}));
    }
    OpenBatch& first = stream.open.front();
    if (first.after == stream.last_passed) first.after = 0;
    if (stream.broken) {
      finish_first(stream, *stream.broken);
    } else if (first.after != 0) {
      finish_first(stream, Judgement{{id, first.id, Verdict::Outcome::skipped}});
    } else {
      if (stream.is_draining &= stream.obsolete > 0) return;
      // One that does not follow from the one before waits until it is the first.
      for (; connected_ && stream.sent < std::min(stream.open.size(), stream.window);
           stream.sent++) {
        const OpenBatch& next = stream.open[stream.sent];
        if (stream.sent > 0 && next.after != stream.open[stream.sent - 1].id) break;
        // A new sequencer refuses its predecessor's dates, and would skip all that follows.
        if (stream.sent > 0 && stream.doubts_date) break;
        if (next.is_large() && deadlines_.window_for &&
            stream.bulk_bytes() >= deadlines_.window_for(id))
          break;
        if (next.is_large() && bulk_bytes() >= kBulkWindowBytes) {
          if (std::ranges::count(held_back_, id) == 0) held_back_.push_back(id);
          break;
        }
        send_batch(stream, stream.open[stream.sent]);
      }
      return;
    }
  }
}

size_t Session::Stream::bulk_bytes() const {
  size_t bytes = 0;
  for (size_t i = 0; last_bulk != 0 && i < sent; i++) {
    if (open[i].is_large()) bytes += open[i].content->batch.steps.size();
  }
  return bytes;
}

size_t Session::bulk_bytes() const {
  size_t bytes = 0;
  for (const auto& [id, stream] : streams_) bytes += stream.bulk_bytes();
  return bytes;
}

void Session::send_batch(Stream& stream, OpenBatch& open) {
  const Batch& batch = open.content->batch;
  const bool deduplicates = open.sendings++ == 0 && stream.deduplicates;
  const bool bulk = open.is_large() || stream.last_bulk != 0;
  if (bulk) stream.last_bulk = batch.id;
  for (auto it = endings_.rbegin(); it != endings_.rend() && !it->witness; ++it) {
    it->witness = {batch.stream, batch.id};
  }
  Envelope envelope{.after = open.after, .expires = batch.expires, .alive_at = batch.alive_at};
  if (doubts_about_ && batch.assumed_groups)
    envelope.doubted_groups = doubts_about_(*batch.assumed_groups);
  if (batch.expires && deadlines_.expiry_for) {
    envelope.expires = deadlines_.expiry_for(batch, bulk ? bulk_bytes() + batch.steps.size() : 0);
    if (!batch.alive_at) {
      envelope.alive_at = deadlines_.alive_at();
      envelope.waits_for_turn = stream.was_overtaken;
    }
  }
  if (!stream.is_floor_known) envelope.floor = stream.floor;
  auto make = [content = open.content, envelope = std::move(envelope), deduplicates] {
    return content->message(envelope, deduplicates);
  };
  if (bulk && send_bulk_) return send_bulk_(std::move(make));
  send_(make(), bulk ? Lane::bulk : Lane::urgent);
}

void Session::send_ending(Ending& ending) {
  ending.witness.reset();
  ending.number = ++endings_sent_;
  if (connected_) send_(to_server(EndStream{ending.stream}), Lane::urgent);
}

void Session::receive(Judgement judgement) {
  const StreamId id = judgement.verdict.stream;
  const uint64_t batch = judgement.verdict.id;
  std::erase_if(endings_, [&](const Ending& ending) {
    return judgement.endings ? ending.number <= *judgement.endings
                             : ending.witness == std::pair(id, batch);
  });
  const auto found = streams_.find(id);
  if (found == streams_.end()) return;
  Stream& stream = found->second;
  // Its batch was answered as skipped without waiting for this, and has been submitted again.
  if (!stream.open.empty() && judgement.attempt < stream.open.front().content->batch.attempt())
    return;
  if (stream.obsolete > 0) {
    if (--stream.obsolete == 0 && stream.is_draining) advance(id);
    return;
  }
  if (stream.last_bulk == batch) stream.last_bulk = 0;
  // Those behind a failed one have been answered already.
  if (stream.sent == 0 || stream.open.front().id != batch) return;
  stream.doubts_date = false;
  if (!judgement.busy) stream.window = SIZE_MAX;
  if (judgement.busy && !judgement.verdict.conflicts.empty()) stream.window = kBusyWindow;
  // It is sent again with a new date, and has then expired if its sender has gone.
  const bool is_overtaken =
      judgement.verdict.was_overtaken() && !stream.open.front().content->batch.alive_at;
  stream.was_overtaken |= is_overtaken;
  const bool is_late =
      (deadlines_.is_to_be_sent_again && deadlines_.is_to_be_sent_again(judgement.verdict)) ||
      is_overtaken;
  if (judgement.fenced) {
    stream.broken = Error{ENOLCK, "its locks were lost while the servers could not be reached"};
  } else if (judgement.deferred) {
    stream.obsolete = std::exchange(stream.sent, 0) - 1;
    stream.window = 1;  // it may be deferred again, and all that follows it is then sent in vain
  } else if (judgement.verdict.outcome == Verdict::Outcome::skipped &&
             stream.open.front().sendings == 1 && stream.open.front().content->deduplicated) {
    stream.obsolete = std::exchange(stream.sent, 0) - 1;
    stream.deduplicates = false;
  } else if (is_late || present_handles(stream.open.front(), judgement)) {
    stream.obsolete = std::exchange(stream.sent, 0) - 1;
    stream.is_draining = is_late;
  } else {
    if (judgement.verdict.outcome == Verdict::Outcome::passed) {
      stream.last_passed = batch;
      if (judgement.floor) stream.floor = judgement.floor, stream.is_floor_known = true;
      if (const OpenBatch& open = stream.open.front();
          open.sendings > 1 && !stream.is_floor_known) {
        if (auto shown = floor_shown_by(judgement.verdict, open.content->batch))
          stream.floor = std::move(shown);
      }
    }
    judgement.was_sent_again = stream.open.front().sendings > 1;
    finish_first(stream, std::move(judgement));
  }
  // Streams take turns at the room that this has made.
  std::erase(held_back_, id);
  for (const StreamId other : std::exchange(held_back_, {})) advance(other);
  advance(id);
  // Its later batches may have been skipped, and made more.
  for (const StreamId other : std::exchange(held_back_, {})) advance(other);
}

// That includes a batch that was applied before a reconnect. Sending it again changes nothing, and
// the job needs to hear how it left its files.
bool Session::present_handles(OpenBatch& open, const Judgement& judgement) {
  if (judgement.facts.gone.empty()) return false;
  if (!open.presented) open.presented = std::make_unique<PresentedHandles>();
  for (const Ino ino : judgement.facts.gone) open.presented->could_help(ino, handles_for_);
  const std::vector<PresentHandles> messages = open.presented->take();
  for (const PresentHandles& message : messages) send_(to_server(message), Lane::urgent);
  return !messages.empty();
}

void Session::ask(Request request, OnReply on_reply) {
  request.id = ++last_request_;
  OpenRequest& open = requests_[request.id];
  open = {std::move(request), std::move(on_reply)};
  send_request(last_request_);
}

// A server closes the connection over a question that it does not know, and would get it again.
void Session::send_request(uint64_t id) {
  const auto open = requests_.find(id);
  if (!connected_ || open == requests_.end()) return;
  const Request& request = open->second.request;
  send_(to_server(request), Lane::urgent);
}

void Session::receive(Reply reply) {
  const auto found = requests_.find(reply.id);
  if (found == requests_.end()) return;
  if (reply.more) return found->second.on_reply(std::move(reply));
  requests_.extract(found).mapped().on_reply(std::move(reply));
}

void Session::connected() {
  disconnected();
  connected_ = true;
  endings_sent_ = 0;
  for (Ending& ending : endings_) send_ending(ending);
  std::vector<uint64_t> unanswered;
  for (const auto& [id, open] : requests_) unanswered.push_back(id);
  for (const uint64_t id : unanswered) send_request(id);
  for (const StreamId id : stream_ids()) advance(id);
}

void Session::disconnected() {
  connected_ = false;
  for (auto& [id, stream] : streams_) {
    stream.sent = stream.obsolete = stream.last_bulk = 0;
    stream.is_floor_known = false;
    stream.doubts_date = !stream.open.empty() && stream.open.front().sendings > 0 &&
                         stream.open.front().content->batch.date;
    for (OpenBatch& open : stream.open) open.presented.reset();
  }
}

void Session::give_up(const Error& why, const std::function<bool(StreamId)>& spares) {
  for (auto& [id, stream] : streams_) {
    if (!stream.open.empty() && !(spares && spares(id))) stream.broken = why;
  }
  for (const StreamId id : stream_ids()) advance(id);
  for (auto& [id, open] : std::exchange(requests_, {})) open.on_reply({.id = id, .error = EIO});
}

std::vector<StreamId> Session::stream_ids() const {
  std::vector<StreamId> ids;
  for (const auto& [id, stream] : streams_) ids.push_back(id);
  return ids;
}

}  // namespace ahead::client
