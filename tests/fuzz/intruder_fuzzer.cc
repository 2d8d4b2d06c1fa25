// A user with valid credentials, who knows every inode number and hash, sends what they like to a
// real sequencer. They once had access to most of the share, and have kept all that they were told
// then: handles, read leases, pins and files of their own. Now they have lost it, in each way that
// there is: they have left a group, a folder has been closed, and another has been moved under a
// name that cannot be listed. A snapshot from the days when all was open is still there.
//
// To show that they learn nothing more, there are two shares, which differ only in what the owner
// goes on to do behind those walls. The intruder sends the same to both, and every answer must be
// the same, byte for byte. They must also change nothing behind a wall, and leave shares that pass
// `ahead fsck`.
#include <map>
#include <random>

#include "base/log.h"
#include "fs/blocks.h"
#include "inventor.h"
#include "server/frontend/duplicates.h"
#include "server/frontend/reading/fetch.h"
#include "server/frontend/reading/notification.h"
#include "server/sequencer/corrections.h"
#include "server/sequencer/sequencer.h"
#include "server/store/fsck.h"
#include "share_in_memory.h"
#include "wire/content/deduplicate.h"
#include "wire/protocol/xattrs.h"

namespace ahead::server {
namespace {

constexpr uint32_t kOwner = 1000, kIntruder = 1001, kProject = 500;

struct User {
  Ino ino(uint64_t index) const { return Ino{lease + index}; }

  std::shared_ptr<Caller> caller;
  uint64_t lease = 0, batches = 0;
};

Mutation create(Ino folder, std::string_view name, Ino ino, uint32_t mode) {
  return {.verb = Verb::create, .ino = ino, .folder = folder, .name = name, .mode = mode};
}
Mutation write(Ino ino, std::string_view data) {
  return {.verb = Verb::write, .ino = ino, .data = data};
}
Mutation change_mode(Ino ino, uint32_t mode) {
  return {.verb = Verb::set_attributes, .flags = Mutation::kSetMode, .ino = ino, .mode = mode};
}
Mutation move(Ino folder, std::string_view name, Ino to_folder, std::string_view to_name) {
  return {.verb = Verb::rename,
          .folder = folder,
          .name = name,
          .to_folder = to_folder,
          .to_name = to_name};
}

// The fuzzer learns any text that it sees compared, and would soon say a lasting secret itself.
std::string new_secret() {
  static std::mt19937_64 random;
  return concat("secret-", random() | uint64_t{1} << 63);
}

// Long enough to be left out of a batch.
std::string block_of(std::string_view text) {
  return std::string(kLeastOmittedBytes, '#').append(text);
}

// One share, with the two users' connections. Its functions return what the intruder is told.
class World {
 public:
  // A folder that the intruder could once use, and its one file, which is called "f".
  struct Area {
    Ino folder{}, file{};
  };

  // Only `secret` differs between the worlds.
  World(std::string secret, const std::string& unlisted_name, bool reconnects)
      : secret_(std::move(secret)) {
    build();
    take_a_snapshot();
    let_the_intruder_look_around();
    run(owner_, {change_mode(closed_, 0700), move(Ino::root, "public", drop_, unlisted_name)});
    // Groups will one day change on a live connection, so both ways are tried.
    if (reconnects) {
      intruder_.caller = std::make_shared<Caller>(Caller{{kIntruder, kIntruder}});
      send(intruder_, Hello{.connection = 1});
    } else {
      intruder_.caller->user.group_count = 0;
    }
    guard();
  }

  const User& owner() const { return owner_; }
  const User& intruder() const { return intruder_; }
  const std::vector<Ino>& inodes() const { return inodes_; }
  std::string private_content() const { return block_of(secret_); }

  // In the other world the owner does nothing, and as much time passes.
  void let_the_owner_work(size_t area, size_t action, bool really) {
    check_guarded();
    const auto [folder, file] = areas_[area];
    const std::string content = private_content();
    const Ino made = owner_.ino(next_made_++);
    const std::vector<std::vector<Step>> actions = {
        {write(file, content)},
        {create(folder, secret_, made, S_IFREG | 0666), write(made, content)},
        {Mutation{.verb = Verb::remove, .folder = folder, .name = "f"}},
        {move(folder, "f", folder, "x")},
        {create(folder, "y", made, S_IFDIR | 0777)},
        // Its number alone would show in the root, so this one has no name.
        {create(Ino::root, "", made, S_IFREG | 0666), write(made, content)}};
    run(owner_, really ? actions[action] : std::vector<Step>());
    guard();
  }
  static constexpr size_t kAreas = 3, kActions = 6;

  std::string attack(const std::vector<Step>& steps) { return encode(run(intruder_, steps)); }

  std::string attack(const ToServer& message) {
    const auto* request = std::get_if<Request>(&message);
    if (const auto* presented = std::get_if<PresentHandles>(&message)) {
      return intruder_.caller->handles->present(presented->handles) ? "taken" : "forged";
    }
    if (!request || Sequencer::answers(*request)) return encode(send(intruder_, message));
    std::string told;
    Fetch fetch(share_, intruder_.caller->user, *intruder_.caller->handles, request->question,
                true);
    for (Reply reply{.more = true}; reply.more;) {
      told += encode(reply = fetch.next());
      keep_handles(reply.facts);
    }
    return told;
  }

  // An answer that waits for what a tick has changed takes longer, which is not defended against.
  void pass_time() {
    sequencer_.tick(1, false);
    sequencer_.close_entry();
    sequencer_.committed(share_.last);
  }
  std::string present_kept_handles() { return attack(PresentHandles{kept_}); }

  // Writes `bytes` to a file of the intruder's without sending them.
  std::string claim(Ino origin, std::string_view bytes, std::vector<Ino> pins) {
    BlockHashes hashes;
    DeduplicatedBatch message =
        deduplicate(next_batch(intruder_, {write(intruder_.ino(1), bytes)}), hashes,
                    [&](const Hash&) { return ChunkOrigin{origin}; })
            .value();
    message.pins = std::move(pins);
    const Batch whole = duplicates_.restore(message, std::make_shared<Snapshot>(share_),
                                            intruder_.caller->user, *intruder_.caller->handles, {});
    return encode(whole);
  }

  // As if everything had just changed.
  std::string listen_to(Ino folder) {
    const Caller& caller = *intruder_.caller;
    Notification notification(share_, folder);
    if (!notification.may_hear(caller.user, *caller.handles)) return "";
    absl::btree_map<Ino, bool> changed;
    for (const Ino ino : inodes_) {
      if (ino < owner_.ino(kFirstMade) || ino >= intruder_.ino(0)) changed[ino] = true;
    }
    notification.fill({}, changed, kMiB);
    return std::string(notification.for_user(caller.user, *caller.handles)->payload());
  }

  void check_guarded() const {
    for (const auto& [ino, inode] : guarded_) {
      AHEAD_CHECK(share_.get(inode_key(ino)).value().inode == inode);
    }
  }
  // The two worlds have the same snapshot, so comparing them would not show a hole in today's
  // walls.
  void check_snapshot_is_walled() {
    for (const Area& area : areas_) {
      const Ino then = in_slot(SnapshotSlot::first, area.file);
      AHEAD_CHECK(attack(Request{1, FetchInodes{{then}, kMiB}}).find("known") == std::string::npos);
    }
  }
  void check_soundness() const {
    for (Fsck fsck(share_); !fsck.done();) {
      for (const std::string& problem : fsck.next().problems) share_.report_damage({EIO, problem});
    }
  }

 private:
  static constexpr uint64_t kFirstMade = 20;

  void build() {
    const Ino root = Ino::root, project = owner_.ino(1), never_open = owner_.ino(4);
    const Ino inside = owner_.ino(5), own = owner_.ino(6), readable = owner_.ino(7);
    areas_ = {{intruder_.ino(4), intruder_.ino(5)},
              {owner_.ino(8), owner_.ino(9)},
              {owner_.ino(10), owner_.ino(11)}};
    const std::string content = private_content(), known = block_of("known");
    const std::string xattrs = encode_xattrs({{"user.a", secret_}});
    must_run(owner_, {create(root, "project", project, S_IFDIR | 02770),
                      Mutation{.verb = Verb::set_attributes,
                               .flags = Mutation::kSetGid,
                               .ino = project,
                               .gid = kProject},
                      create(root, "closed", closed_, S_IFDIR | 0755),
                      create(closed_, "a", areas_[1].folder, S_IFDIR | 0777),
                      create(root, "drop", drop_, S_IFDIR | 0711),
                      create(root, "public", areas_[2].folder, S_IFDIR | 0777),
                      create(root, "a", never_open, S_IFDIR | 0700),
                      create(never_open, secret_, inside, S_IFREG | 0666), write(inside, content),
                      create(root, "b", own, S_IFREG | 0600), write(own, content),
                      Mutation{.verb = Verb::set_xattrs, .ino = own, .data = xattrs},
                      create(root, "c", readable, S_IFREG | 0644), write(readable, known)});
    must_run(intruder_, {create(project, "a", areas_[0].folder, S_IFDIR | 0777)});
    for (const Area& area : areas_) {
      must_run(&area == areas_.data() ? intruder_ : owner_,
               {create(area.folder, "f", area.file, S_IFREG | 0666), write(area.file, known)});
    }
    inodes_ = {root,      intruder_.ino(1), intruder_.ino(2), intruder_.ino(3),
               Ino::none, areas_[0].folder, areas_[0].file};
    for (uint64_t index = 1; index <= 11; index++) inodes_.push_back(owner_.ino(index));
    for (uint64_t index = 0; index < 3; index++) inodes_.push_back(owner_.ino(kFirstMade + index));
  }

  void take_a_snapshot() {
    sequencer_.raise_version(kNewestVersion);
    const User root = join(0);
    AHEAD_CHECK(std::get<Reply>(send(root, Request{1, CreateSnapshot{Ino::root, "x", 1}})).error ==
                0);
    send(root, Ping{});
    for (const Ino live : std::vector(inodes_)) {
      if (share_.get(inode_key(live))) inodes_.push_back(in_slot(SnapshotSlot::first, live));
    }
    inodes_.push_back(snapshots_folder_of(Ino::root));
    inodes_.push_back(in_slot(SnapshotSlot::remains, areas_[1].file));
  }

  void let_the_intruder_look_around() {
    attack(Request{1, FetchTree{{Ino::root, in_slot(SnapshotSlot::first, Ino::root)}, kMiB, kMiB}});
    KeepLeases leases{.asked_at = 1};
    for (const SignedHandle& handle : kept_) leases.wanted.push_back(handle.ino);
    attack(leases);
    present_kept_handles();
    claim(Ino::none, block_of("known"), {areas_[0].file, areas_[1].file, areas_[2].file});
  }

  void keep_handles(const Facts& facts) {
    for (const Inode& inode : facts.inodes) {
      if (kept_.size() < 100) kept_.push_back({inode.ino, inode.version, inode.signature});
    }
  }

  // Notes how the owner has left all that the intruder may not change.
  void guard() {
    guarded_.clear();
    for (const Ino ino : inodes_) {
      const bool is_free = ino == Ino::root || (ino > intruder_.ino(0) && ino < areas_[0].folder);
      const std::optional<InodeRow> row = is_free ? std::nullopt : share_.get(inode_key(ino));
      if (row && row->inode.links > 0) guarded_[ino] = row->inode;
    }
  }

  User join(uint32_t uid) {
    User user{std::make_shared<Caller>(Caller{{uid, uid, 1, {kProject}}})};
    send(user, Hello{});
    user.lease = uint64_t(*std::get<Reply>(send(user, Request{1, LeaseInos{}})).lease);
    return user;
  }

  static Batch next_batch(User& user, const std::vector<Step>& steps) {
    StepWriter writer;
    for (const Step& step : steps) std::visit([&](const auto& one) { writer.add(one); }, step);
    return {StreamId{user.lease}, ++user.batches, 0, std::move(writer).finish()};
  }
  ToClient run(User& user, const std::vector<Step>& steps) {
    return send(user, next_batch(user, steps));
  }
  void must_run(User& user, const std::vector<Step>& steps) {
    AHEAD_CHECK(std::get<Judgement>(run(user, steps)).verdict.outcome == Verdict::Outcome::passed);
  }

  // As the connection handler does, which passes on only what is the sequencer's to answer.
  ToClient send(const User& user, const ToServer& message) {
    if (user.caller->current && std::holds_alternative<Hello>(message)) return {};
    const Position start = share_.last;
    sequencer_.handle(user.caller, message,
                      [this](ToClient answer) { heard_ = std::move(answer); });
    sequencer_.set_clock(now_ += std::chrono::nanoseconds(kLeaseTermNanoseconds));
    sequencer_.close_entry();
    sequencer_.committed(share_.last);
    // The log's length, like the count of files in `df`, shows that somebody has worked: see
    // docs/operate/security.md. Counted from there, an answer's point must show nothing more.
    const auto count_from_start = [start](std::optional<LogPoint>& point) {
      if (point) point->position -= start;
    };
    if (auto* welcome = std::get_if<Welcome>(&heard_)) count_from_start(welcome->point);
    if (auto* reply = std::get_if<Reply>(&heard_)) count_from_start(reply->point);
    if (auto* judged = std::get_if<Judgement>(&heard_)) {
      count_from_start(judged->point);
      add_small_contents(share_, judged->facts);
      user.caller->handles->sign(judged->facts.inodes);
      user.caller->handles->sign(judged->verdict.inodes);
      if (&user == &intruder_) keep_handles(judged->facts);
    }
    return std::exchange(heard_, {});
  }

  const std::string secret_;
  Share share_;
  Counters counters_;
  Clock::time_point now_;
  Sequencer sequencer_{
      {.cache_bytes = 0,
       .lock_lease = 5,
       .orphan_grace = 2,
       .root = {.ino = Ino::root, .parent = Ino::root, .mode = S_IFDIR | 01777, .links = 2},
       .secret = hash_chunk("the secret of the share")},
      share_,
      share_,
      counters_};
  DuplicateRestorer duplicates_;
  ToClient heard_;
  std::vector<SignedHandle> kept_;
  User owner_ = join(kOwner), intruder_ = join(kIntruder);
  const Ino closed_ = owner_.ino(2), drop_ = owner_.ino(3);
  std::vector<Area> areas_;
  std::vector<Ino> inodes_;
  uint64_t next_made_ = kFirstMade;
  std::map<Ino, Inode> guarded_;
};

class Siege {
 public:
  explicit Siege(Inventor& inventor) : inventor_(inventor) {
    inventor.inos = busy_.inodes();
    inventor.hashes = {hash_chunk(busy_.private_content()), hash_chunk(block_of("known"))};
    inventor.names = {"x",
                      "",
                      "y",
                      "a",
                      "b",
                      "c",
                      "f",
                      "project",
                      "closed",
                      "drop",
                      "public",
                      ".snapshot",
                      ".",
                      "..",
                      "a/b",
                      std::string(1, '\0'),
                      std::string(5000, 'z'),
                      encode_xattrs({{"user.a", "x"}})};
    inventor.numbers = {0,
                        1,
                        2,
                        S_IFREG | 0644,
                        S_IFDIR | 0755,
                        S_IFDIR | 0311,
                        S_IFLNK | 0777,
                        S_IFREG | 06777,
                        kOwner,
                        kIntruder,
                        kProject,
                        kBlockBytes,
                        kBlockBytes + 1,
                        kMaxFileSize - 1,
                        kMaxFileSize,
                        INT64_MAX,
                        UINT64_MAX,
                        busy_.owner().lease,
                        busy_.intruder().lease};
  }

  void run() {
    while (!inventor_.exhausted()) take_a_turn();
    for (World* world : {&busy_, &quiet_}) {
      world->check_snapshot_is_walled();
      world->check_guarded();
      world->check_soundness();
    }
  }

 private:
  void in_both(const auto& attack) {
    const std::string told = attack(busy_);
    AHEAD_CHECK(told == attack(quiet_));
    AHEAD_CHECK(told.find(unlisted_name_) == told.npos);
  }

  void take_a_turn() {
    const size_t turn = inventor_.below(16);
    if (turn < 6) {
      const auto steps = inventor_.make<std::vector<Step>>();
      in_both([&](World& world) { return world.attack(steps); });
    } else if (turn < 10) {
      const ToServer message = turn < 9 ? inventor_.make<Request>() : inventor_.make<ToServer>();
      in_both([&](World& world) { return world.attack(message); });
    } else if (turn == 10) {
      const Ino origin = inventor_.make<Ino>();
      const auto pins = inventor_.make<std::vector<Ino>>();
      const std::string guess = inventor_.below(2) ? busy_.private_content() : block_of("known");
      in_both([&](World& world) { return world.claim(origin, guess, pins); });
    } else if (turn == 11) {
      const Ino folder = inventor_.make<Ino>();
      in_both([&](World& world) { return world.listen_to(folder); });
    } else if (turn == 12) {
      in_both([](World& world) { return world.present_kept_handles(); });
    } else if (turn == 13) {
      for (World* world : {&busy_, &quiet_}) world->pass_time();
    } else {
      const size_t area = inventor_.below(World::kAreas), action = inventor_.below(World::kActions);
      for (World* world : {&busy_, &quiet_})
        world->let_the_owner_work(area, action, world == &busy_);
    }
  }

  Inventor& inventor_;
  const std::string unlisted_name_ = new_secret();
  const bool reconnects_ = inventor_.below(2);
  // Two secrets of one length, since the size of a 0600 file is no secret.
  World busy_{new_secret().substr(0, 24), unlisted_name_, reconnects_};
  World quiet_{new_secret().substr(0, 24), unlisted_name_, reconnects_};
};

}  // namespace
}  // namespace ahead::server

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* bytes, size_t size) {
  ahead::Inventor inventor(bytes, size);
  ahead::server::Siege(inventor).run();
  return 0;
}
