#include "sim/volumes/client.h"

#include <fcntl.h>

namespace ahead::sim {
namespace {

constexpr std::string_view kNames[] = {"a", "b", "c", "d", "e"};
constexpr Time kPatience = 400 * kMillisecond;

// The handle that a fetch would have brought, which a colleague's removed file needs.
std::vector<SignedHandle> handles_for(Ino ino) {
  Handles signer;
  signer.set_secret(kShareSecret);
  Inode inode{.ino = ino};
  signer.sign({&inode, 1});
  return {{ino, inode.version, inode.signature}};
}

}  // namespace

Client::Link::Link()
    : session([this](std::string message,
                     Lane lane) { wires.back().up.send(std::move(message), lane); },
              {}, handles_for) {}

Client::Client(SessionId id, uint32_t volumes, Network& network, Judge& judge)
    : id_(id), network_(network), judge_(judge), links_(volumes) {
  for (uint32_t volume = 0; volume < volumes; volume++)
    keep_doing(150 * kMillisecond, [this, volume] { keep_alive(VolumeId{volume}); });
  keep_doing(one_of({20 * kMillisecond, 80 * kMillisecond}), [this] { work(); });
}

BatchRouter::Volumes Client::sessions() {
  return {
      .submit =
          [this](VolumeId volume, Batch batch, Session::OnJudgement done,
                 Deduplication deduplication) {
            if (batch.attempt() > 0) count("batches of a later attempt");
            if (batch.crossing && batch.crossing->follows)
              count("batches that follow another volume's");
            if (batch.crossing && !batch.crossing->guards.empty())
              count("batches with a lock elsewhere");
            if (batch.crossing && is_planted("no-predecessor")) batch.crossing->follows = 0;
            trace("batch ", uint64_t(batch.stream), ".", batch.id, " goes to volume ",
                  uint32_t(volume), " in attempt ", batch.attempt());
            return links_.at(uint32_t(volume))
                .session.submit(std::move(batch), std::move(done), std::move(deduplication));
          },
      .end_stream =
          [this](VolumeId volume, StreamId stream) {
            links_.at(uint32_t(volume)).session.end_stream(stream);
          },
      .await =
          [this](VolumeId volume, const std::function<void(Status)>& done) {
            count("batches sent back for a silent volume");
            links_.at(uint32_t(volume))
                .session.ask({.question = TestLock{root_of(volume)}}, [done](const Reply& reply) {
                  done(reply.error == EIO ? Status(Error{EIO, "out of patience"}) : Status());
                });
          }};
}

bool Client::finished() const {
  return streams_.empty() &&
         std::ranges::none_of(links_, [](const Link& link) { return link.session.waiting(); });
}

void Client::keep_alive(VolumeId volume) {
  Link& link = links_[uint32_t(volume)];
  if (now() - link.heard > kPatience + 40 * latency_) hang_up(link);
  if (link.welcomed) link.wires.back().up.send(encode(ToServer{Ping{}}));
  if (link.connected || now() < link.away_until) return;
  Wire& wire = link.wires.emplace_back(latency_);
  network_.find_sequencer(volume).accept(wire);
  wire.down.on_message = [this, &link, &wire](const std::string& bytes) {
    if (link.connected && &wire == &link.wires.back())
      receive(link, decode<ToClient>(bytes).value());
  };
  wire.up.send(encode(ToServer{Hello{.session = id_, .connection = link.wires.size()}}));
  link.connected = true;
  link.heard = now();
}

// What it has sent may still arrive, and the server may never learn that it has gone.
void Client::hang_up(Link& link) {
  if (!std::exchange(link.connected, false)) return;
  if (percent(50)) link.wires.back().up.close();
  link.welcomed = false;
  link.session.disconnected();
  if (!winding_down_ && percent(3)) link.session.give_up({EIO, "out of patience"});
}

void Client::receive(Link& link, ToClient message) {
  link.heard = now();
  if (const auto* refusal = std::get_if<Refusal>(&message)) {
    expect(refusal->reason == "deposed" || refusal->reason == "not the sequencer",
           "a client was refused: ", refusal->reason);
    hang_up(link);
  } else if (std::holds_alternative<Welcome>(message)) {
    link.welcomed = true;
    link.session.connected();
  } else if (auto* judgement = std::get_if<Judgement>(&message)) {
    link.session.receive(std::move(*judgement));
  } else if (auto* reply = std::get_if<Reply>(&message)) {
    link.session.receive(std::move(*reply));
  }
}

void Client::suffer() {
  Link& link = one_of(links_);
  if (!link.connected) return;
  count("faults of a connection");
  Wire& wire = link.wires.back();
  switch (below(5)) {
    case 0:
      return wire.up.cut();
    case 1:
      return wire.down.cut();
    case 2:
      wire.up.stall(up_to(3 * kSecond));
      return;
    case 3:
      link.away_until = now() + up_to(3 * kLockLease);
      return hang_up(link);
    default:
      return hang_up(link);
  }
}

void Client::work() {
  std::erase_if(streams_, [](const Stream& it) { return it.batches_left == 0 && it.open == 0; });
  if (streams_.size() < 3 && !winding_down_ && percent(30))
    streams_.push_back({.id = StreamId{next_number_++}, .batches_left = 1 + below(20)});
  if (streams_.empty()) return;
  Stream& stream = one_of(streams_);
  for (int burst = 1 + below(4); burst > 0 && stream.open < 6; burst--) submit(stream);
}

void Client::submit(Stream& stream) {
  if (stream.batches_left == 0) return;
  if (stream.unanswered_id == 0) stream.view = judge_.recent();
  Batch batch{stream.id, ++stream.last_id, stream.unanswered_id, invent_steps(stream)};
  stream.unanswered_id = batch.id;
  stream.open++;
  const bool last = --stream.batches_left == 0;
  judge_.submitted(batch);
  router_.submit(
      std::move(batch), [this, &stream](const Batch& sent, const Result<Judgement>& answer) {
        judge_.answered(stream.id, sent.id, answer);
        stream.open--;
        // As a job does, it starts afresh after a failure, without waiting for the batches behind.
        const bool failed = answer && answer->verdict.outcome == Verdict::Outcome::failed;
        if (failed || stream.unanswered_id == sent.id) stream.unanswered_id = 0;
        if (failed && percent(50)) submit(stream);
      });
  if (last) router_.end_stream(stream.id);
}

std::string Client::invent_steps(Stream& stream) {
  StepWriter steps;
  const bool mutates = percent(65);
  const VolumeId changed{uint32_t(below(links_.size()))};
  for (int left = 1 + below(4); left > 0; left--) {
    if (mutates && percent(50)) {
      std::string data;
      const Mutation mutation = invent_mutation(changed, stream.view[changed], data);
      steps.add(mutation);
      stream.view[changed].make(stream.id, mutation);
      continue;
    }
    const VolumeId volume{uint32_t(below(links_.size()))};
    const Model& view = stream.view[volume];
    const std::string_view name = one_of(kNames);
    const Ino ino = view.find(name);
    if (volume != VolumeId::root && percent(10)) {
      steps.add(Guess{Aspect::name, Ino::root, junction_of(volume), uint64_t(root_of(volume))});
    } else if (percent(5)) {
      steps.add(Guess{Aspect::content, root_of(volume), {}, view.names_version});
    } else if (ino != Ino::none && percent(50)) {
      steps.add(Guess{Aspect::content, ino, {}, view.files.at(ino).version});
    } else {
      steps.add(Guess{Aspect::name, root_of(volume), name, uint64_t(ino)});
    }
  }
  return std::move(steps).finish();
}

Mutation Client::invent_mutation(VolumeId volume, const Model& view, std::string& data) {
  const std::string_view name = one_of(kNames);
  const Ino ino = view.find(name), root = root_of(volume);
  if (ino == Ino::none)
    return {.verb = Verb::create,
            .ino = in_volume(volume, next_number_++),
            .folder = root,
            .name = name,
            .mode = S_IFREG | 0666};
  data = concat("<", below(1'000'000), ">");
  switch (below(8)) {
    case 0:
      return {.verb = Verb::remove, .folder = root, .name = name};
    case 1:
      return {.verb = Verb::rename,
              .folder = root,
              .name = name,
              .to_folder = root,
              .to_name = one_of(kNames)};
    case 2:
      return {.verb = Verb::lock,
              .flags = Mutation::kFlock,
              .ino = ino,
              .mode = uint32_t(percent(60) ? F_WRLCK : F_UNLCK)};
    case 3:
      return {.verb = Verb::write, .ino = ino, .data = data};
    default:
      return {.verb = Verb::write, .flags = Mutation::kAppend, .ino = ino, .data = data};
  }
}

}  // namespace ahead::sim
