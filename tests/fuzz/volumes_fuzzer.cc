// Two users send what they like to the real sequencers of two volumes, while the fuzzer decides
// when time passes and when the volumes hear each other. The second volume is /above/inner, so it
// has ghosts. Each has a snapshot, and a folder that is closed to both users.
//
// Nothing may crash, every message must be handled in the end, nobody may be told what is in those
// folders, and both stores must pass `ahead fsck`. intruder_fuzzer.cc is far stricter about what a
// user may learn, but only in one volume, where no batch waits.
#include <list>
#include <random>
#include <set>

#include "base/log.h"
#include "fs/blocks.h"
#include "inventor.h"
#include "server/frontend/reading/fetch.h"
#include "server/sequencer/corrections.h"
#include "server/sequencer/sequencer.h"
#include "server/store/fsck.h"
#include "share_in_memory.h"
#include "wire/protocol/locks.h"

namespace ahead::server {
namespace {

constexpr VolumeId kInner{1};
constexpr Time kTick = 100 * kMillisecond;
constexpr size_t kRoot = 0, kUsers = 3;  // each one's uid is its index

std::string steps_of(const std::vector<Step>& steps) {
  StepWriter writer;
  for (const Step& step : steps) std::visit([&](const auto& one) { writer.add(one); }, step);
  return std::move(writer).finish();
}

Mutation create(Ino folder, std::string_view name, Ino ino, uint32_t mode) {
  return {.verb = Verb::create, .ino = ino, .folder = folder, .name = name, .mode = mode};
}

// A sequencer, and what its thread and its connections would do for it.
struct Volume {
  struct Pending {
    std::shared_ptr<Caller> caller;
    ToServer message;
    Respond respond;
    std::shared_ptr<ContentJob> job;
  };

  explicit Volume(VolumeId id)
      : sequencer(
            {.cache_bytes = 0,
             .lock_lease = 2 * kSecond,
             .orphan_grace = kSecond,
             .volume = id,
             .root = {.ino = Ino::root, .parent = Ino::root, .mode = S_IFDIR | 0777, .links = 2},
             .secret = hash_chunk("the secret of the share"),
             .send_to_volume =
                 [this](VolumeId to, FromVolume message) {
                   if (to <= kInner) questions.push_back(std::move(message));
                 }},
            share, share, counters) {}

  // Trying a batch again too early does no harm, so this ignores what it waits for.
  void work() {
    std::set<WaiterId> waiting;
    for (auto next = pending.begin(); next != pending.end();) {
      const auto one = next++;
      const auto* const batch = std::get_if<Batch>(&one->message);
      const auto* const end = std::get_if<EndStream>(&one->message);
      const WaiterId id{batch ? batch->stream : end ? end->stream : StreamId{}, one->caller.get()};
      if ((batch || end) && waiting.contains(id)) continue;
      if (one->job && !one->job->status()) one->job->run();
      const auto progress = sequencer.try_handle(one->caller, one->message, one->respond, one->job);
      progress.kind == Sequencer::Progress::Kind::done ? void(pending.erase(one))
                                                       : void(waiting.insert(id));
    }
    sequencer.take_woken();
    sequencer.close_entry();
    sequencer.committed(share.last);
  }

  Share share;
  Counters counters;
  std::vector<FromVolume> questions;  // to the other volume
  std::vector<ToClient> answers;      // likewise
  Sequencer sequencer;
  std::shared_ptr<Asker> asker;  // the other volume's connection
  std::shared_ptr<Caller> callers[kUsers];
  std::list<Pending> pending;
};

class Site {
 public:
  explicit Site(Inventor& inventor) : inventor_(inventor) {
    volumes_[0].sequencer.raise_version(kNewestVersion);
    for (size_t user = 0; user < kUsers; user++) {
      connect(volumes_[0], user);
      const Reply reply = ask(volumes_[0], user, LeaseInos{});
      leases_[user] = {uint64_t(reply.lease.value()), reply.lease_signature};
    }
    make_inner_volume();
    for (const VolumeId id : {VolumeId::root, kInner}) fill(id);
    for (Volume& volume : volumes_) {
      volume.sequencer.take_office(now_);
      reset_link_to(volume);
    }
    for (int tick = 0; tick < 5; tick++) pass_time();

    inventor.inos.insert(inventor.inos.end(), {Ino::none, in_volume(VolumeId{2}, 1)});
    inventor.names = {"a",
                      "b",
                      "f",
                      "",
                      "above",
                      "inner",
                      "open",
                      "closed",
                      ".snapshot",
                      "..",
                      "/",
                      std::string(300, 'z'),
                      std::string(kInlineContentBytes + 1, 'y')};
    inventor.hashes = {Hash{}};
    inventor.numbers = {0,
                        1,
                        2,
                        3,
                        S_IFREG | 0666,
                        S_IFDIR | 0777,
                        S_IFDIR | 0700,
                        kBlockBytes - 1,
                        kTick,
                        kSecond,
                        leases_[1].first,
                        leases_[1].first + 1,
                        leases_[2].first,
                        leases_[2].first + 1};
  }

  void run() {
    while (!inventor_.exhausted()) take_a_turn();
    const auto is_idle = [](const Volume& volume) { return volume.pending.empty(); };
    size_t ticks_left = 100 * (1 + volumes_[0].pending.size() + volumes_[1].pending.size());
    while (!std::ranges::all_of(volumes_, is_idle)) {
      AHEAD_CHECK(ticks_left-- > 0);
      pass_time();
      for (int round = 0; round < 6; round++) exchange();
    }
    for (Volume& volume : volumes_) {
      pass_time();
      for (Fsck fsck(volume.share); !fsck.done();) {
        for (const std::string& problem : fsck.next().problems)
          volume.share.report_damage({EIO, problem});
      }
    }
  }

 private:
  Time time() const { return std::chrono::nanoseconds(now_.time_since_epoch()).count(); }
  Ino number(VolumeId volume, size_t user, uint64_t index) const {
    return in_volume(volume, leases_[user].first + index);
  }
  Volume& other_than(const Volume& volume) { return volumes_[&volume == volumes_]; }

  void make_inner_volume() {
    const Ino above = number(VolumeId::root, 1, 2), top = root_of(kInner);
    must_run(volumes_[0], 1, {create(Ino::root, "above", above, S_IFDIR | 0777)});
    const VolumeTable table{.version = 1, .volumes = {{VolumeId::root}, {kInner}}};
    ask(volumes_[0], kRoot, ManageVolumes{WriteVolumeTable{table}});
    Inheritance inheritance =
        ask(volumes_[0], kRoot, ManageVolumes{PinFolders{above, kInner}}).inheritance.value();
    inheritance.above[0].name_below = "inner";
    inheritance.above[1].name_below = "above";
    connect(volumes_[1], kRoot);
    const Inode root{.ino = top, .parent = above, .mode = S_IFDIR | 0777, .links = 2};
    ask(volumes_[1], kRoot, ManageVolumes{AnchorVolume{inheritance, root}});
    must_run(volumes_[0], kRoot, {create(above, "inner", top, S_IFDIR)});
    volumes_[1].sequencer.raise_version(kNewestVersion);
    for (size_t user = 0; user < kUsers; user++) connect(volumes_[1], user);
    inventor_.inos = {above, in_slot(SnapshotSlot::first, above)};
  }

  void fill(VolumeId id) {
    Volume& volume = volumes_[size_t(id)];
    const Ino top = root_of(id), open = number(id, 1, 3), file = number(id, 1, 4);
    const Ino closed = number(id, kRoot, 2), hidden = number(id, kRoot, 3);
    must_run(volume, 1,
             {create(top, "open", open, S_IFDIR | 0777), create(open, "f", file, S_IFREG | 0666)});
    must_run(volume, kRoot,
             {create(top, "closed", closed, S_IFDIR | 0700),
              create(closed, secret_, hidden, S_IFREG | 0666),
              Mutation{.verb = Verb::write, .ino = hidden, .data = secret_}});
    ask(volume, kRoot, CreateSnapshot{top, "a", 1});
    for (const Ino ino : {top, open, file, closed, hidden})
      inventor_.inos.insert(inventor_.inos.end(), {ino, in_slot(SnapshotSlot::first, ino)});
    inventor_.inos.insert(inventor_.inos.end(),
                          {top, open, file, snapshots_folder_of(top), number(id, 1, 5),
                           number(id, 1, 6), number(id, 2, 5), number(id, 2, 6)});
  }

  void submit(Volume& volume, size_t user, ToServer message) {
    volume.pending.push_back(
        {volume.callers[user], std::move(message), [this, &volume, user](ToClient answer) {
           if (auto* judged = std::get_if<Judgement>(&answer))
             add_small_contents(volume.share, judged->facts);
           if (user != kRoot) AHEAD_CHECK(encode(answer).find(secret_) == std::string::npos);
           heard_ = std::move(answer);
         }});
    volume.work();
  }
  void connect(Volume& volume, size_t user) {
    const auto uid = static_cast<uint32_t>(user);
    if (volume.callers[user]) volume.sequencer.disconnect(*volume.callers[user]);
    volume.callers[user] = std::make_shared<Caller>(Caller{{uid, uid}, user == kRoot});
    submit(volume, user, Hello{.session = SessionId{user}, .connection = ++connections_});
  }
  Reply ask(Volume& volume, size_t user, Request::Question question) {
    submit(volume, user, Request{1, std::move(question)});
    AHEAD_CHECK(std::get<Reply>(heard_).error == 0);
    return std::get<Reply>(heard_);
  }
  Batch next_batch(size_t user, const std::vector<Step>& steps) {
    return {.stream = StreamId{leases_[user].first},
            .id = ++batches_,
            .steps = steps_of(steps),
            .leases = {leases_[user]}};
  }
  void must_run(Volume& volume, size_t user, const std::vector<Step>& steps) {
    submit(volume, user, next_batch(user, steps));
    AHEAD_CHECK(std::get<Judgement>(heard_).verdict.outcome == Verdict::Outcome::passed);
  }

  void pass_time() {
    now_ += std::chrono::nanoseconds(kTick);
    for (Volume& volume : volumes_) {
      volume.sequencer.set_clock(now_);
      volume.sequencer.set_time_of_day(time());
      volume.sequencer.tick(kTick, false);
      volume.work();
    }
  }

  VolumeId id_of(const Volume& volume) const { return VolumeId(&volume - volumes_); }

  void reset_link_to(Volume& volume) {
    Volume& other = other_than(volume);
    if (volume.asker) volume.sequencer.disconnect(volume.asker);
    other.questions.clear();
    volume.answers.clear();
    volume.asker = std::make_shared<Asker>();
    volume.asker->respond = [&volume, own = std::weak_ptr(volume.asker)](ToClient answer) {
      if (own.lock() == volume.asker) volume.answers.push_back(std::move(answer));
    };
    other.sequencer.hear(id_of(volume), std::nullopt);
    other.sequencer.confirm_news();
  }

  void exchange() {
    for (Volume& volume : volumes_) {
      Volume& other = other_than(volume);
      for (const FromVolume& message : std::exchange(other.questions, {})) {
        volume.sequencer.hear(volume.asker, message);
        for (const auto& [id, body] : message.questions) {
          if (const auto* check = std::get_if<CheckGuesses>(&body))
            volume.pending.push_back(
                {Sequencer::caller_for(volume.asker, id, *check), check->batch});
        }
      }
      volume.work();
      for (ToClient& answer : std::exchange(volume.answers, {})) {
        // The link is everybody's, so no user's batch may be a reason to close it.
        if (const auto* refusal = std::get_if<Refusal>(&answer)) {
          AHEAD_CHECK(refusal->reason == "it fell silent");
          reset_link_to(volume);
          break;
        }
        other.sequencer.hear(id_of(volume), std::get<ToVolume>(std::move(answer)));
        other.sequencer.confirm_news();
      }
      other.work();
    }
  }

  // Left to chance, nearly every batch would fail at its first guess.
  Batch invent_batch(size_t user) {
    auto steps = inventor_.make<std::vector<Step>>();
    for (Step& step : steps) {
      if (auto* const mutation = std::get_if<Mutation>(&step); mutation && inventor_.below(2))
        mutation->flags &= Mutation::kSetMode;
      auto* const guess = std::get_if<Guess>(&step);
      if (!guess || inventor_.below(8) == 0) continue;
      guess->aspect = Aspect(inventor_.below(size_t(Aspect::attributes) + 1));
      const Share& share = volumes_[volume_of(*guess) == kInner].share;
      if (guess->aspect == Aspect::name && guess->name.size() <= kMaxName) {
        guess->value =
            uint64_t(share.get(name_key(guess->ino, guess->name)).value_or(NameRow{}).ino);
      } else if (const auto row = share.get(inode_key(guess->ino));
                 row && guess->aspect != Aspect::name) {
        guess->value = version_of(row->inode, guess->aspect);
      }
    }
    Batch batch = next_batch(user, steps);
    batch.stream = StreamId{leases_[user].first + inventor_.below(2)};
    if (inventor_.below(2)) return batch;
    inventor_(batch.guards, batch.date, batch.dated_steps, batch.crossing, batch.leased_reads,
              batch.hold);
    if (batch.date && inventor_.below(2)) batch.date->time = time() - inventor_.below(4) * kTick;
    if (batch.crossing && inventor_.below(2)) batch.crossing->follows = batch.id - 1;
    return batch;
  }

  // Kept locks, take-overs, hints, parts of long writes, access lists and expiries.
  Batch invent_batch_for_file(VolumeId volume, size_t user) {
    constexpr Verb kVerbs[] = {Verb::lock, Verb::lock, Verb::write, Verb::set_xattrs};
    const Ino file = number(volume, 1, 4);
    std::vector<Step> steps;
    for (size_t count = 1 + inventor_.below(3); count > 0; count--) {
      Mutation step{.verb = kVerbs[inventor_.below(std::size(kVerbs))], .ino = file};
      for (size_t flags = inventor_.below(3); flags > 0; flags--)
        step.flags |= 1u << inventor_.below(32);
      step.mode = inventor_.below(Mutation::kTakeOver + 1);
      step.owner = inventor_.below(3) ?: kKeeper;
      inventor_(step.offset, step.length, step.data);
      steps.emplace_back(step);
    }
    Batch batch = next_batch(user, steps);
    batch.stream = StreamId{leases_[user].first + inventor_.below(2)};
    inventor_(batch.expires, batch.doubted_groups);
    return batch;
  }

  AskWarnings invent_wish() {
    auto wish = inventor_.make<AskWarnings>();
    for (Subject& fact : wish.facts) {
      if (inventor_.below(8) > 0)
        fact.aspect = Aspect(inventor_.below(size_t(Aspect::attributes) + 1));
      if (fact.aspect != Aspect::name) fact.name.clear();
    }
    return wish;
  }

  // Of any kind and with every field, so that nothing new is left out.
  void submit_any(Volume& volume, size_t user) {
    ToServer message = inventor_.below(2) ? inventor_.make<ToServer>() : inventor_.make<Batch>();
    // These two have turns of their own.
    if (std::holds_alternative<Hello>(message) || std::holds_alternative<Request>(message)) return;
    if (auto* const batch = std::get_if<Batch>(&message)) {
      const Batch sound = invent_batch_for_file(id_of(volume), user);
      std::tie(batch->stream, batch->id, batch->after, batch->steps, batch->leases) =
          std::tie(sound.stream, sound.id, sound.after, sound.steps, sound.leases);
      const auto near_now = [&] {
        return Date{.time = time() + (Time(inventor_.below(16)) - 8) * kTick,
                    .volume = id_of(volume)};
      };
      if (batch->alive_at) batch->alive_at = near_now();
      if (batch->expires) batch->expires->date = near_now();
    }
    submit(volume, user, std::move(message));
  }

  void fetch(Volume& volume, size_t user, const Request& request) {
    const Caller& caller = *volume.callers[user];
    Fetch fetch(volume.share, caller.user, *caller.handles, request.question, true);
    for (Reply reply{.more = true}; reply.more;)
      AHEAD_CHECK(encode(reply = fetch.next()).find(secret_) == std::string::npos);
  }

  void take_a_turn() {
    Volume& volume = volumes_[inventor_.below(2)];
    const size_t user = 1 + inventor_.below(2), turn = inventor_.below(32);
    if (!volume.callers[user]->current || turn == 0) return connect(volume, user);
    if (turn < 11) return submit(volume, user, invent_batch(user));
    if (turn < 14) return submit(volume, user, invent_batch_for_file(id_of(volume), user));
    if (turn == 14) return submit(volume, user, invent_wish());
    if (turn == 15) return submit(volume, user, inventor_.make<Mark>());
    if (turn < 17) return submit(volume, user, inventor_.make<KeepLeases>());
    if (turn == 17) return submit(volume, user, inventor_.make<EndStream>());
    if (turn == 18) return submit(volume, user, inventor_.make<KeepOpen>());
    if (turn == 19) return reset_link_to(volume);
    if (turn < 23) {
      const Request request = inventor_.make<Request>();
      return Sequencer::answers(request) ? submit(volume, user, request)
                                         : fetch(volume, user, request);
    }
    if (turn == 23) {
      const Ino top = root_of(id_of(volume));
      const auto id = static_cast<SnapshotId>(inventor_.below(4));
      return submit(volume, kRoot,
                    id == 0 ? Request{1, CreateSnapshot{top, concat(++batches_), 1}}
                            : Request{1, DeleteSnapshot{top, id}});
    }
    if (turn < 28) return exchange();
    if (turn == 28) return submit_any(volume, user);
    for (size_t ticks = 1 + inventor_.below(8); ticks > 0; ticks--) pass_time();
  }

  Inventor& inventor_;
  // The fuzzer learns any text that it sees compared, and would soon say a lasting secret itself.
  const std::string secret_ = concat("secret-", std::random_device()());
  Clock::time_point now_{std::chrono::hours(1)};
  ToClient heard_;
  Volume volumes_[2] = {Volume(VolumeId::root), Volume(kInner)};
  SignedLease leases_[kUsers];
  uint64_t connections_ = 0, batches_ = 0;
};

}  // namespace
}  // namespace ahead::server

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* bytes, size_t size) {
  ahead::Inventor inventor(bytes, size);
  ahead::server::Site(inventor).run();
  return 0;
}
