#include "sim/servers/client.h"

#include <fcntl.h>

#include "sim/servers/saved_folders.h"

namespace ahead::sim {
namespace {

constexpr std::string_view kNames[] = {"a", "b", "c", "d", "e", "f"};
constexpr Time kPatience = 400 * kMillisecond;

// These clients read their view from the history and fetch nothing, so they get here the handles
// that a fetch would have brought. They need them for colleagues' files that have been removed.
std::vector<SignedHandle> handles_for(Ino ino) {
  Handles signer;
  signer.set_secret(kShareSecret);
  Inode inode{.ino = ino};
  signer.sign({&inode, 1});
  return {{ino, inode.version, inode.signature}};
}

}  // namespace

Client::Client(SessionId id, std::deque<Server>& servers, History& history)
    : id_(id),
      servers_(servers),
      history_(history),
      session_(
          [this](std::string message, Lane lane) {
            if (lane == Lane::bulk) count("batches in the bulk lane");
            wires_.back().up.send(std::move(message), lane);
          },
          {}, handles_for) {
  keep_doing(150 * kMillisecond, [this] { keep_alive(); });
  const Time pace = with_leases() ? 40 : 1;
  keep_doing(pace * one_of({20 * kMillisecond, 80 * kMillisecond}), [this] { work(); });
  if (!with_leases()) return;
  reader_.emplace(Identity{.uid = uint32_t(id), .gid = 100}, history,
                  [this](const ToServer& message) {
                    if (welcomed_) wires_.back().up.send(encode(message));
                  });
}

void Client::connect() {
  Server* server = &one_of(servers_);
  for (int tries = 0; tries < 4 && !server->leads(); tries++) server = &one_of(servers_);
  Wire& wire = wires_.emplace_back(latency_);
  server->accept(wire);
  wire.down.on_message = [this, &wire](const std::string& bytes) {
    if (connected_ && &wire == &wires_.back()) receive(decode<ToClient>(bytes).value());
  };
  wire.up.send(encode(ToServer{Hello{.session = id_, .connection = wires_.size()}}));
  connected_ = true;
  heard_ = now();
}

// What it has sent may still arrive, and the server may never learn that it has gone.
void Client::hang_up() {
  if (!std::exchange(connected_, false)) return;
  trace("client ", uint64_t(id_), " hangs up");
  if (percent(50)) wires_.back().up.close();
  welcomed_ = false;
  session_.disconnected();
  if (!winding_down_ && percent(5)) session_.give_up({EIO, "out of patience"});
}

void Client::receive(ToClient message) {
  heard_ = now();
  if (const auto* refusal = std::get_if<Refusal>(&message)) {
    expect(refusal->reason == "deposed" || refusal->reason == "not the sequencer",
           "a client was refused: ", refusal->reason);
    hang_up();
  } else if (const auto* news = std::get_if<LeaseNews>(&message)) {
    reader_->holder.receive(*news);
  } else if (const auto* welcome = std::get_if<Welcome>(&message)) {
    trace("client ", uint64_t(id_), " is welcomed");
    count("connections welcomed");
    welcomed_ = true;
    if (reader_) reader_->holder.welcomed(id_, *welcome);
    session_.connected();
  } else if (auto* judgement = std::get_if<Judgement>(&message)) {
    session_.receive(std::move(*judgement));
  } else if (auto* reply = std::get_if<Reply>(&message)) {
    session_.receive(std::move(*reply));
  }
}

void Client::keep_alive() {
  if (now() - heard_ > kPatience + 40 * latency_) hang_up();
  if (!connected_ && now() >= away_until_) connect();
  if (welcomed_) wires_.back().up.send(encode(ToServer{Ping{}}));
}

void Client::suffer() {
  if (!connected_) return;
  count("faults of a connection");
  Wire& wire = wires_.back();
  switch (below(5)) {
    case 0:
      return wire.up.cut();
    case 1:
      return wire.down.cut();
    case 2:
      wire.up.stall(up_to(2 * kSecond));
      return after(up_to(kPatience), [this] { hang_up(); });
    case 3:
      away_until_ = now() + up_to(3 * kLockLease);
      return hang_up();
    default:
      hang_up();
      connect();
  }
}

void Client::work() {
  if (next_number_ == 0) {
    if (std::exchange(asked_for_lease_, true)) return;
    return session_.ask({.question = LeaseInos{}}, [this](const Reply& reply) {
      if (!reply.lease) return void(asked_for_lease_ = false);
      history_.leased(*reply.lease);
      next_number_ = uint64_t(*reply.lease);
    });
  }
  std::erase_if(streams_, [](const Stream& it) { return it.batches_left == 0 && it.open == 0; });
  if (streams_.size() < 3 && !winding_down_ && percent(30)) {
    streams_.push_back({.id = StreamId{next_number_++}, .batches_left = 1 + below(20)});
  }
  if (streams_.empty()) return;
  if (winding_down_ && reader_) after(20 * kMillisecond, [this] { work(); });
  Stream& stream = one_of(streams_);
  for (int burst = 1 + below(3); burst > 0 && stream.open < 5; burst--) submit(stream);
}

void Client::submit(Stream& stream) {
  if (stream.batches_left == 0) return;
  if (stream.unanswered_id == 0) stream.view = history_.recent();
  Batch batch{stream.id, ++stream.last_id, stream.unanswered_id, invent_steps(stream)};
  if (with_stamps()) stamp(batch);
  trace("batch ", uint64_t(batch.stream), ".", batch.id, " is submitted after ", batch.after);
  stream.unanswered_id = batch.id;
  stream.open++;
  const bool last = --stream.batches_left == 0;
  history_.submitted(batch);
  const auto withheld = reader_ ? reader_->holder.withhold(batch.steps) : LeaseHolder::Withheld{};
  session_.submit(std::move(batch),
                  [this, &stream, withheld](const Batch& sent, Result<Judgement> answer) {
                    if (reader_) reader_->holder.judged(withheld, answer ? &*answer : nullptr);
                    hear(stream, sent, answer);
                  },
                  {.find_origin = [this](const Hash& hash) { return guess_origin(hash); }});
  if (!last) return;
  history_.ending(stream.id);
  session_.end_stream(stream.id);
}

void Client::stamp(Batch& batch) const {
  batch.stamps = stamps_for(batch, SavedFolders(history_.recent_stores(), {}));
  // As if the servers had not kept the sum up.
  const auto sum = history_.store().get(folder_sum_key(Ino::root));
  if (with_stamps("stale-sums") && batch.stamps && batch.stamps->folders[0].files && sum)
    batch.stamps->folders[0].files = sum->versions;
}

// Often a file that held the block a while ago, and otherwise one that never did.
std::optional<ChunkOrigin> Client::guess_origin(const Hash& hash) {
  if (!percent(70)) return std::nullopt;
  for (const Model view = history_.recent(); const auto& [ino, file] : view.files) {
    if (hash_chunk(file.bytes) == hash) return ChunkOrigin{ino};
  }
  return ChunkOrigin{Ino::root};
}

void Client::hear(Stream& stream, const Batch& batch, const Result<Judgement>& answer) {
  history_.answered(batch, answer);
  stream.open--;
  // As a job does, it starts afresh after a failure, without waiting for the batches behind.
  const bool failed = answer && answer->verdict.outcome == Verdict::Outcome::failed;
  if (failed || stream.unanswered_id == batch.id) stream.unanswered_id = 0;
  if (failed && percent(50)) submit(stream);
}

std::string Client::invent_steps(Stream& stream) {
  StepWriter steps;
  Model& view = stream.view;
  const bool mutates = percent(60);
  if (with_stamps() && percent(50)) {
    for (const std::string_view name : kNames) {
      const Ino ino = view.find(name);
      steps.add(Guess{Aspect::name, Ino::root, name, uint64_t(ino)});
      if (ino != Ino::none) steps.add(Guess{Aspect::content, ino, {}, view.files.at(ino).version});
    }
  }
  for (int left = 1 + below(4); left > 0; left--) {
    const std::string_view name = one_of(kNames);
    const Ino ino = view.find(name);
    if (mutates && percent(60)) {
      std::string data;
      const Mutation mutation = invent_mutation(view, name, data);
      steps.add(mutation);
      view.make(stream.id, mutation);
    } else if (percent(5)) {
      steps.add(Guess{Aspect::content, Ino::root, {}, view.names_version});
    } else if (ino != Ino::none && percent(50)) {
      steps.add(Guess{Aspect::content, ino, {}, view.files.at(ino).version});
    } else {
      steps.add(Guess{Aspect::name, Ino::root, name, uint64_t(ino)});
    }
  }
  // Large enough for the bulk lane.
  for (const bool large = below(150) == 0; large && steps.size() <= 128 * kKiB;) {
    steps.add(Guess{Aspect::name, Ino::root, std::string(kMaxName, 'z')});
  }
  return std::move(steps).finish();
}

Mutation Client::invent_mutation(const Model& view, std::string_view name, std::string& data) {
  const Ino ino = view.find(name);
  if (ino == Ino::none) {
    return {.verb = Verb::create,
            .ino = Ino{next_number_++},
            .folder = Ino::root,
            .name = name,
            .mode = S_IFREG | 0666};
  }
  data = concat("<", below(1'000'000), ">");
  switch (below(10)) {
    case 0:
      return {.verb = Verb::remove, .folder = Ino::root, .name = name};
    case 1:
      return {.verb = Verb::rename,
              .folder = Ino::root,
              .name = name,
              .to_folder = Ino::root,
              .to_name = one_of(kNames)};
    case 2:
    case 3:
      return {.verb = Verb::lock,
              .flags = Mutation::kFlock,
              .ino = ino,
              .mode = uint32_t(percent(60) ? F_WRLCK : F_UNLCK)};
    case 4:
      return {.verb = Verb::resize, .ino = ino, .offset = below(20)};
    case 5:
      // Long enough to be left out, and perhaps on the server already.
      if (percent(40)) data.assign(2 * kKiB, one_of({'x', 'y'}));
      return {.verb = Verb::write, .ino = ino, .data = data};
    default:
      return {.verb = Verb::write, .flags = Mutation::kAppend, .ino = ino, .data = data};
  }
}

}  // namespace ahead::sim
