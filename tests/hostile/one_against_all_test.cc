// What one ordinary user might do to a server and to other users: stop it, use up its numbers or
// its memory, or keep others waiting.
#include <fcntl.h>
#include <gmock/gmock.h>

#include <atomic>
#include <deque>
#include <fstream>
#include <list>
#include <random>
#include <thread>

#include "base/log.h"
#include "fs/blocks.h"
#include "hostile/lab.h"

namespace ahead::hostile {
namespace {

#ifdef __clang__  // which ./dev uses for the sanitizers
constexpr bool kIsSanitized = __has_feature(address_sanitizer) || __has_feature(thread_sanitizer);
#else
constexpr bool kIsSanitized = false;
#endif

constexpr Ino kRoot = Ino::root;
constexpr VolumeId kOther{1};
constexpr Ino kVolumeRoot = root_of(kOther);

void administer(const Lab& lab, const std::string& command, const std::string& words) {
  const Output done = shell(concat("ahead ", command, " ", lab.folder(), " ", words));
  ASSERT_EQ(done.status, 0) << done.text;
}

// "VmRSS:" now, or "VmHWM:" at most so far.
uint64_t server_bytes(const Lab& lab, const std::string& label) {
  uint64_t pid = 0, kilobytes = 0;
  std::ifstream(lab.folder() + "/server-1/pid") >> pid;
  std::ifstream status(concat("/proc/", pid, "/status"));
  for (std::string word; status >> word && word != label;) continue;
  status >> kilobytes;
  return kilobytes * kKiB;
}

// A sanitizer keeps freed memory, so under one the server's size says nothing.
void expect_small_growth(uint64_t before, uint64_t after, uint64_t limit = 256 * kMiB) {
  if (kIsSanitized) return;
  EXPECT_LT((after - std::min(before, after)) / kMiB, limit / kMiB);
}

double seconds_since(Clock::time_point then) {
  return std::chrono::duration<double>(Clock::now() - then).count();
}

Mutation chmod_of(Ino ino, uint32_t mode) {
  return {.verb = Verb::set_attributes,
          .flags = Mutation::kSetMode,
          .time = wall_time().count(),
          .ino = ino,
          .mode = mode};
}

// One user's session with the root volume and with volume 1.
class TwoVolumes {
 public:
  TwoVolumes(Lab& lab, const std::string& name, const std::string& ids)
      : root(lab.session(name, ids)),
        other(std::make_unique<RawClient>(lab.credentials(name), lab.address(1) + "/1")) {
    const Reply lease = root->ask(LeaseInos{});
    lease_ = {uint64_t(lease.lease.value()), lease.lease_signature};
    next_ = lease_.first;
    stream = StreamId{next_++};
    other->send(Hello{.session = root->session(), .connection = 1});
    EXPECT_TRUE(std::holds_alternative<Welcome>(other->receive().value()));
  }

  Ino new_ino() { return in_volume(kOther, next_++); }
  Batch next_batch(const std::vector<Step>& steps) {
    return {
        .stream = stream, .id = ++last_batch_, .steps = encode_steps(steps), .leases = {lease_}};
  }
  // In volume 1.
  int run(const std::vector<Step>& steps) {
    other->send(next_batch(steps));
    return other->outcome();
  }
  Ino create(Ino folder, std::string_view name, uint32_t mode) {
    const Ino ino = new_ino();
    EXPECT_EQ(run({Mutation{.verb = Verb::create,
                            .time = wall_time().count(),
                            .ino = ino,
                            .folder = folder,
                            .name = name,
                            .mode = mode}}),
              0);
    return ino;
  }

  const std::unique_ptr<RawClient> root, other;
  StreamId stream{};

 private:
  SignedLease lease_;
  uint64_t next_ = 0, last_batch_ = 0;
};

// A guess that volume 1 must check, and finds right.
constexpr Guess kAboutTheOtherVolume{Aspect::name, kVolumeRoot, "absent", 0};

// A batch just under the largest message holds guesses about another volume. Wrapped in a
// FromVolume, they would be over it.
TEST(OneAgainstAll, ALargeBatchOfForeignGuessesStopsNoServer) {
  Lab lab;
  administer(lab, "volume create", "tools --mode 1777");
  const auto eve = lab.session("eve", "1003:1003");
  ASSERT_EQ(eve->run({kAboutTheOtherVolume}), 0);
  const std::string name(kMaxMessageBytes - 40, 'x');
  eve->run({Guess{Aspect::name, kVolumeRoot, name, 0}});
  std::this_thread::sleep_for(1s);
  EXPECT_TRUE(lab.connect("eve", 1)->begin_session()) << "the server is gone";
}

// The sequencer looks up the source of each late rename before it has checked the folder. In a
// snapshot of a volume at depth two, a ghost's name is found but the ghost is not.
TEST(OneAgainstAll, ARenameOutOfAGhostInASnapshotStopsNoServer) {
  Lab lab;
  lab.session("root")->create(kRoot, "projects", S_IFDIR | 0755);
  administer(lab, "volume create", "projects/chip --mode 1777");
  administer(lab, "snapshot create", "projects/chip nightly");
  TwoVolumes eve(lab, "eve", "1003:1003");
  eve.create(kVolumeRoot, "mine", S_IFREG | 0644);
  EXPECT_NE(eve.run({Mutation{.verb = Verb::rename,
                              .time = 1,
                              .folder = in_slot(SnapshotSlot::first, kRoot),
                              .name = "projects",
                              .to_folder = kVolumeRoot,
                              .to_name = "x"}}),
            0);
  std::this_thread::sleep_for(1s);
  EXPECT_TRUE(lab.connect("eve", 1)->begin_session()) << "the server is gone";
}

// A share has 2^23 leases of numbers, each somebody's for ever. However many Eve asks for, Alice's
// client can start afterwards.
TEST(OneAgainstAll, OneUserCannotUseUpTheSharesNumbers) {
  Lab lab;
  lab.add_user("alice", "1001:1001");
  lab.add_user("eve", "1003:1003");
  const Clock::time_point began = Clock::now();
  {
    std::list<std::jthread> connections;
    for (int count = 0; count < 2; count++) {
      connections.emplace_back([eve = std::shared_ptr(lab.session("eve"))] {
        constexpr int kAtOnce = 3000;
        const Message request(encode(ToServer{Request{1, LeaseInos{}}}));
        for (uint64_t asked = 0; asked < uint64_t{1} << 23; asked += kAtOnce) {
          for (int i = 0; i < kAtOnce; i++) eve->connection().send(request);
          for (int i = 0; i < kAtOnce; i++) {
            const std::optional<ToClient> answer = eve->receive();
            const Reply* const reply = answer ? std::get_if<Reply>(&*answer) : nullptr;
            if (!reply || reply->error) return;
          }
        }
      });
    }
  }
  const double took = seconds_since(began);
  lab.command("server", "1 stop");
  lab.command("server", "1 start");
  EXPECT_TRUE(lab.connect("alice", 1)->begin_session())
      << "after " << took << " s of Eve's requests, Alice gets no numbers";
}

// Closing or moving a folder waits until the leases below it have been recalled. Eve answers no
// recall, and meanwhile asks for other folders there in turn.
TEST(OneAgainstAll, LeasesBelowAFolderCannotKeepItsOwnerFromClosingIt) {
  Lab lab;
  const auto ann = lab.session("ann", "1001:1001"), eve = lab.session("eve", "1003:1003");
  const Ino project = ann->create(kRoot, "project", S_IFDIR | 0755);
  std::vector<Ino> below;
  for (int n = 0; n < 20; n++) below.push_back(ann->create(project, concat(n), S_IFDIR | 0755));
  std::this_thread::sleep_for(1500ms);

  size_t next = 0;
  const auto take_the_next = [&] {
    eve->send(KeepLeases{.asked_at = 1, .wanted = {below[next++ % below.size()]}});
    while (eve->receive(20ms)) continue;
  };
  take_the_next();
  ann->send(ann->next_batch({chmod_of(project, 0700)}));
  bool is_closed = false;
  for (const auto end = Clock::now() + 30s; !is_closed && Clock::now() < end;) {
    take_the_next();
    is_closed = ann->receive(150ms).has_value();
  }
  EXPECT_TRUE(is_closed)
      << "Ann's chmod has waited for 30 s; docs/internals/leases.md says 0.6 s, once";
}

// A volume has one WallChange at a time, and anybody who may set an attribute of any folder above
// another volume can propose one and never make it. Eve does so again whenever the last has lapsed,
// and root must still be able to take her rights away.
TEST(OneAgainstAll, AProposalOfAWallCannotKeepTheOwnerFromClosingTheFolder) {
  Lab lab;
  lab.mount("admin", "0:0");
  ASSERT_EQ(lab.on_mount("admin", "mkdir -m 770 projects && chgrp 2000 projects").status, 0);
  administer(lab, "volume create", "projects/chip");
  const auto eve = lab.session("eve", "1003:1003:2000");
  const Ino projects = eve->look_up("projects").ino;
  const Mutation proposal{.verb = Verb::set_xattrs, .flags = Mutation::kOnlyTests, .ino = projects};
  eve->run({proposal});
  const std::jthread proposing([&](std::stop_token stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(200us)) eve->run({proposal});
  });
  const Output closing = lab.on_mount("admin", "chmod 700 projects");
  EXPECT_EQ(closing.status, 0) << closing.text;
}

// Ann's folders d, d/d and so on have a volume below them. For each, another member of her group
// proposes a change again and again. Returns their threads.
std::list<std::jthread> keep_proposing(Lab& lab, int members) {
  lab.mount("ann", "1001:2000");
  std::vector<std::string> paths = {"d"};
  while (std::ssize(paths) < members) paths.push_back(paths.back() + "/d");
  EXPECT_EQ(lab.on_mount("ann", "umask 007; mkdir -p " + paths.back()).status, 0);
  administer(lab, "volume create", paths.back() + "/chip");
  std::list<std::jthread> threads;
  for (int uid = 3000; const std::string& path : paths) {
    const std::shared_ptr eve = lab.session(concat("eve", uid), concat(uid, ":2000"));
    const Mutation proposal{
        .verb = Verb::set_xattrs, .flags = Mutation::kOnlyTests, .ino = eve->look_up(path).ino};
    EXPECT_EQ(eve->run({proposal}), 0);
    threads.emplace_back([=](std::stop_token stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(5ms)) eve->run({proposal});
    });
    uid++;
  }
  return threads;
}

TEST(OneAgainstAll, ProposalsOfManyMembersCannotKeepAnOrdinaryOwnerFromClosingTheFolder) {
  Lab lab;
  const auto proposing = keep_proposing(lab, 8);
  const Output closing = lab.on_mount("ann", "chmod 700 d");
  EXPECT_EQ(closing.status, 0) << closing.text;
}

TEST(OneAgainstAll, ProposalsOfAWallCannotKeepAVolumeFromBeingMadeBelowIt) {
  Lab lab;
  const auto proposing = keep_proposing(lab, 1);
  administer(lab, "volume create", "d/board");
}

// A check locks one fact for each locked file of each of its guards. This batch of 20 KB names a
// guard with 40,000 of them 3,000 times.
TEST(OneAgainstAll, RepeatedGuardsTakeNoGreatMemory) {
  Lab lab;
  administer(lab, "volume create", "tools --mode 1777");
  TwoVolumes eve(lab, "eve", "1003:1003");
  for (int round = 0; round < 8; round++) {
    std::vector<Step> steps;
    for (int n = 0; n < 5000; n++) {
      const Ino file = eve.new_ino();
      steps.emplace_back(Mutation{
          .verb = Verb::create, .ino = file, .folder = kVolumeRoot, .mode = S_IFREG | 0600});
      steps.emplace_back(Mutation{.verb = Verb::lock, .ino = file, .mode = F_RDLCK});
    }
    ASSERT_EQ(eve.run(steps), 0);
  }
  const uint64_t before = server_bytes(lab, "VmHWM:");
  Batch batch = eve.root->next_batch({});
  batch.crossing = Crossing{.guards = std::vector(3000, ForeignGuard{kOther, eve.stream})};
  eve.root->send(batch);
  eve.root->outcome();
  eve.run({kAboutTheOtherVolume});  // waits until that sequencer is through
  expect_small_growth(before, server_bytes(lab, "VmHWM:"));
}

// A batch may bring a floor of times with 1,024 authors, which takes the sequencer 10 KB.
TEST(OneAgainstAll, FloorsOfEndedStreamsTakeNoGreatMemory) {
  Lab lab;
  lab.add_user("eve", "1003:1003");
  const uint64_t before = server_bytes(lab, "VmRSS:");
  TimeFloor floor{wall_time().count(), wall_time().count()};
  for (uint32_t author = 0; author < 1024; author++) floor.authors.push_back(author);
  for (int session = 0; session < 10; session++) {
    const auto eve = lab.session("eve");
    for (int round = 0; round < 100; round++) {
      for (int n = 0; n < 100; n++) {
        eve->begin_stream();
        Batch batch = eve->next_batch({});
        batch.crossing = Crossing{.floor = floor};
        eve->send(batch);
        eve->send(EndStream{batch.stream});
      }
      for (int n = 0; n < 100; n++) eve->outcome();
    }
  }
  std::this_thread::sleep_for(2s);
  expect_small_growth(before, server_bytes(lab, "VmRSS:"));  // and Eve has disconnected
}

// Each check of foreign guesses carries all the connection's handles for that volume, up to 32,768.
// So a batch of 30 bytes costs the servers over a megabyte.
TEST(OneAgainstAll, HandlesPassedOnTakeNoGreatMemory) {
  Lab lab;
  administer(lab, "volume create", "tools --mode 1777");
  TwoVolumes eve(lab, "eve", "1003:1003");
  for (int round = 0; round < 4; round++) {
    std::vector<Step> steps;
    for (int n = 0; n < 8000; n++) {
      steps.emplace_back(Mutation{.verb = Verb::create,
                                  .ino = eve.new_ino(),
                                  .folder = kVolumeRoot,
                                  .mode = S_IFREG | 0600});
    }
    ASSERT_EQ(eve.run(steps), 0);
    PresentHandles presented;
    for (const Inode& inode : eve.other->judgement().verdict.inodes)
      presented.handles.push_back({inode.ino, inode.version, inode.signature});
    eve.root->send(presented);
  }
  ASSERT_EQ(eve.root->run({kAboutTheOtherVolume}), 0);
  const uint64_t before = server_bytes(lab, "VmHWM:");
  constexpr int kBatches = 1500;
  for (int n = 0; n < kBatches; n++) {
    eve.root->begin_stream();
    eve.root->send(eve.root->next_batch({kAboutTheOtherVolume}));
  }
  for (int n = 0; n < kBatches && eve.root->outcome() != kNoAnswer; n++) continue;
  expect_small_growth(before, server_bytes(lab, "VmHWM:"));
}

// A user's content jobs run two at a time. Eve queues many slow ones that guess the attributes of
// Ann's file, which she cannot even read. They must hold no read lock on it while they wait.
TEST(OneAgainstAll, QueuedContentJobsHoldUpNoWriterInAnotherVolume) {
  Lab lab;
  administer(lab, "volume create", "tools --mode 1777");
  TwoVolumes ann(lab, "ann", "1001:1001");
  const Ino diary = ann.create(kVolumeRoot, "diary", S_IFREG | 0600);
  const Guess unchanged{
      Aspect::attributes, diary, {}, ann.other->judgement().verdict.inodes[1].version};
  ASSERT_EQ(ann.other->judgement().verdict.inodes[1].ino, diary);

  const auto eve = lab.session("eve", "1003:1003");
  constexpr int kBatches = 150, kBlocks = 3500;
  std::vector<Ino> files;
  for (int n = 0; n < kBatches; n++) files.push_back(eve->create(kRoot, concat(n), S_IFREG | 0600));
  for (const Ino file : files) {
    std::vector<Step> steps = {unchanged};
    for (uint64_t block = 1; block <= kBlocks; block++) {
      steps.emplace_back(Mutation{
          .verb = Verb::write, .ino = file, .offset = block * kBlockBytes - 1, .data = "x"});
    }
    eve->begin_stream();
    eve->send(eve->next_batch(steps));
  }
  std::atomic<int> answered = 0;
  const std::jthread hearing([&] {
    while (answered < kBatches && eve->outcome() != kNoAnswer) answered++;
  });
  while (answered < 4) std::this_thread::sleep_for(10ms);
  const int before = answered;
  const Clock::time_point began = Clock::now();
  EXPECT_EQ(ann.run({Mutation{.verb = Verb::write, .ino = diary, .data = "dear diary"}}), 0);
  EXPECT_FALSE(answered - before > kBatches / 2 && seconds_since(began) > 5)
      << "Ann's write waited " << seconds_since(began) << " s, for " << answered - before
      << " of Eve's batches";
}

// A removed folder's last place keeps it closed in the snapshots. Eve tries to replace that place,
// with a new folder that has the same number.
TEST(OneAgainstAll, UsingANumberAgainReopensNothingInASnapshot) {
  Lab lab(1, "--set 'orphan_grace = \"1s\"'");
  const auto ann = lab.session("ann", "1001:1001"), eve = lab.session("eve", "1003:1003");
  eve->send(Unsubscribe{});  // or she would rightly be sent the plan while its folder is open
  const Ino team = ann->create(kRoot, "team", S_IFDIR | 0777);
  const Ino vault = ann->create(kRoot, "vault", S_IFDIR | 0700);
  const Ino work = eve->create(team, "work", S_IFDIR | 0777);
  const Ino plan = ann->create(work, "plan", S_IFREG | 0644, "the secret design");
  administer(lab, "snapshot create", "/ then");
  const FetchInodes look{{in_slot(SnapshotSlot::first, plan)}, kMiB};
  ASSERT_EQ(ann->run({Mutation{.verb = Verb::rename,
                               .folder = team,
                               .name = "work",
                               .to_folder = vault,
                               .to_name = "work"}}),
            0);
  ASSERT_EQ(
      ann->run(
          {Mutation{.verb = Verb::remove, .folder = work, .name = "plan"},
           Mutation{
               .verb = Verb::remove, .flags = Mutation::kFolder, .folder = vault, .name = "work"}}),
      0);
  std::this_thread::sleep_for(3s);
  eve->ask(look);
  ASSERT_FALSE(eve->has_heard("secret design"));

  eve->run({Mutation{
      .verb = Verb::create, .ino = work, .folder = team, .name = "new", .mode = S_IFDIR | 0777}});
  eve->ask(look);
  EXPECT_FALSE(eve->has_heard("secret design"));
}

// A client takes an inode with a number and version that it knows for the one that it has. So Ann
// would read the removed file's bytes under the new name.
TEST(OneAgainstAll, UsingANumberAgainGivesNoColleagueAWrongAnswer) {
  Lab lab(1, "--set 'orphan_grace = \"1s\"'");
  lab.mount("ann", "1001:1001");
  const auto eve = lab.session("eve", "1003:1003");
  const Ino team = eve->create(kRoot, "team", S_IFDIR | 0777);
  const Ino file = eve->create(team, "notes", S_IFREG | 0644, "first");
  ASSERT_EQ(lab.on_mount("ann", "cat team/notes").text, "first");
  ASSERT_EQ(eve->run({Mutation{.verb = Verb::remove, .folder = team, .name = "notes"}}), 0);
  std::this_thread::sleep_for(3s);
  const Mutation again{
      .verb = Verb::create, .ino = file, .folder = team, .name = "new", .mode = S_IFREG | 0644};
  if (eve->run({again, Mutation{.verb = Verb::write, .ino = file, .data = "other"}}) != 0) return;
  EXPECT_EQ(lab.on_mount("ann", "timeout -s KILL 20 cat team/new").text, "other");
}

// To reach the bottom of a deep tree, a fetch reads every folder above it. Ann's look-up must not
// wait for all that Eve has asked for.
TEST(OneAgainstAll, CostlyFetchesHoldUpNoOtherUser) {
  Lab lab(1, "--set 'threads = 1'");
  const auto ann = lab.session("ann", "1001:1001"), eve = lab.session("eve", "1003:1003");
  Ino bottom = kRoot;
  for (int round = 0; round < 40; round++) {
    std::vector<Step> steps;
    while (steps.size() < 5000) {
      const Ino above = std::exchange(bottom, eve->new_ino());
      steps.emplace_back(Mutation{.verb = Verb::create,
                                  .ino = bottom,
                                  .folder = above,
                                  .name = "d",
                                  .mode = S_IFDIR | 0755});
    }
    if (eve->run(steps) != 0) return;  // a limit on depth would be a cure
  }
  constexpr int kConnections = 8, kEach = 2 * kMaxFetchesAtOnce;
  std::atomic<int> answered = 0;
  std::list<std::jthread> fetchers;
  for (int n = 0; n < kConnections; n++) {
    fetchers.emplace_back(
        [&, client = std::shared_ptr(lab.connect("eve", 1))](std::stop_token stop) {
          for (uint64_t id = 1; id <= kEach; id++)
            client->send(Request{id, FetchInodes{{bottom}}, id % 2 == 0});
          while (!stop.stop_requested()) answered += client->receive(10ms).has_value();
        });
  }
  for (int tries = 0; answered < 4 && tries < 3000; tries++) std::this_thread::sleep_for(10ms);
  const int before = answered;
  const Clock::time_point began = Clock::now();
  EXPECT_EQ(ann->ask(FetchInodes{{kRoot}}).error, 0);
  EXPECT_FALSE(answered - before > kConnections * kEach / 2 && seconds_since(began) > 5)
      << "Ann's fetch waited " << seconds_since(began) << " s, for " << answered - before
      << " of Eve's";
}

// A holder who has been shut out is fenced once somebody wants the lock, whether or not she is
// connected just then. A Hello now and then would keep the lock from lapsing.
TEST(OneAgainstAll, AUserWhoIsShutOutKeepsNoLockByStayingAway) {
  Lab lab(1, "--set 'lock_lease = \"3s\"'");
  const auto ann = lab.session("ann", "1001:1001");
  auto eve = lab.session("eve", "1003:1003");
  const Ino project = ann->create(kRoot, "project", S_IFDIR | 0755);
  const Ino database = ann->create(project, "database", S_IFREG | 0644);
  ASSERT_EQ(eve->run({Mutation{.verb = Verb::lock, .ino = database, .mode = F_RDLCK}}), 0);
  ASSERT_EQ(ann->run({chmod_of(project, 0700)}), 0);
  const SessionId session = std::exchange(eve, nullptr)->session();

  int outcome = EAGAIN;
  for (uint64_t connection = 2; connection < 30 && outcome != 0; connection++) {
    ASSERT_TRUE(
        lab.connect("eve", 1)->begin_session(Hello{.session = session, .connection = connection}));
    std::this_thread::sleep_for(400ms);
    outcome = ann->run({Mutation{.verb = Verb::lock, .ino = database, .mode = F_WRLCK}});
    std::this_thread::sleep_for(100ms);
  }
  EXPECT_EQ(outcome, 0) << "after 14 s, with a lock_lease of 3 s";
}

// Each of a batch's `leased_reads` puts a row in the sequencer's cache, 40,000 at a time.
TEST(OneAgainstAll, TheRowCacheKeepsToItsSize) {
  Lab lab(1, "--set 'cache_size = \"16MiB\"'");
  const auto eve = lab.session("eve", "1003:1003");
  const uint64_t before = server_bytes(lab, "VmRSS:");
  uint64_t number = uint64_t{1} << 40;
  constexpr int kBatches = 120, kAhead = 4;
  for (int n = 0; n < kBatches + kAhead; n++) {
    Batch batch = eve->next_batch({});
    while (batch.leased_reads.size() < 42'000) batch.leased_reads.push_back({Ino{number++}});
    if (n < kBatches) eve->send(batch);
    if (n >= kAhead && eve->outcome() == kNoAnswer) break;
  }
  expect_small_growth(before, server_bytes(lab, "VmRSS:"));
}

TEST(OneAgainstAll, FloorsOfStreamsThatNeverEndTakeNoGreatMemory) {
  Lab lab;
  const auto eve = lab.session("eve", "1003:1003");
  const uint64_t before = server_bytes(lab, "VmRSS:");
  TimeFloor floor{wall_time().count(), wall_time().count()};
  for (uint32_t author = 0; author < 1024; author++) floor.authors.push_back(author);
  for (int round = 0; round < 500; round++) {
    for (int n = 0; n < 100; n++) {
      eve->begin_stream();
      Batch batch = eve->next_batch({});
      batch.crossing = Crossing{.floor = floor};
      eve->send(batch);
    }
    for (int n = 0; n < 100; n++) ASSERT_EQ(eve->outcome(), 0);
  }
  expect_small_growth(before, server_bytes(lab, "VmRSS:"));
}

// What `fallocate` makes is counted but takes no disk, and a volume can count only 2^62 bytes.
TEST(OneAgainstAll, SparseFilesLeaveOthersRoomWhereThereIsNoQuota) {
  Lab lab;
  const auto ann = lab.session("ann", "1001:1001"), eve = lab.session("eve", "1003:1003");
  administer(lab, "snapshot create", "/ counted");  // this waits for the version that counts usage
  for (uint64_t size = kMaxFileSize, at_once = 1024; size >= kQuotaUnitBytes;) {
    std::vector<Step> steps;
    std::deque<std::string> names;
    while (names.size() < at_once) {
      const Ino file = eve->new_ino();
      steps.emplace_back(Mutation{.verb = Verb::create,
                                  .ino = file,
                                  .folder = kRoot,
                                  .name = names.emplace_back(concat(uint64_t(file))),
                                  .mode = S_IFREG | 0600});
      steps.emplace_back(Mutation{.verb = Verb::write, .ino = file, .offset = size});
    }
    const int outcome = eve->run(steps);
    ASSERT_THAT(outcome, testing::AnyOf(0, EDQUOT));
    if (outcome != 0) (at_once > 1 ? at_once : size) /= 2;
  }
  ann->create(kRoot, "notes", S_IFREG | 0644, std::string(kMiB, 'x'));
}

// Eve asks for much on each of many connections, and reads nothing. Those of her connections that
// do read must still be served.
TEST(OneAgainstAll, UnreadAnswersTakeNoGreatMemory) {
  Lab lab;
  const auto eve = lab.session("eve", "1003:1003");
  std::mt19937 random;
  std::string noise(24 * kMiB, '\0');
  for (char& byte : noise) byte = static_cast<char>(random());
  const Ino file = eve->create(kRoot, "noise", S_IFREG | 0600, noise);
  const FetchInodes whole{{file}, noise.size()};
  const uint64_t before = server_bytes(lab, "VmRSS:");
  std::vector<std::unique_ptr<RawClient>> deaf;
  while (deaf.size() < 100) {
    RawClient& one = *deaf.emplace_back(lab.connect("eve", 1));
    ASSERT_EQ(one.ask(FetchInodes{{kRoot}}).error, 0);
    one.connection().pause_reading();
    one.send(Request{100, whole});
    one.receive(5ms);
  }
  for (int round = 0; round < 4; round++) {
    size_t bytes = 0;
    for (const Chunk& chunk : eve->ask(whole).facts.chunks) bytes += chunk.bytes.size();
    EXPECT_GE(bytes, noise.size() - kKiB);
  }
  expect_small_growth(before, server_bytes(lab, "VmRSS:"), 640 * kMiB);
}

// A wrong guess about a small file is answered with its content.
TEST(OneAgainstAll, UnreadVerdictsTakeNoGreatMemory) {
  Lab lab;
  const auto eve = lab.session("eve", "1003:1003");
  std::mt19937 random;
  std::vector<Step> wrong;
  for (std::string noise(kSmallContentBytes, '\0'); wrong.size() < 16;) {
    for (char& byte : noise) byte = static_cast<char>(random());
    const Ino file = eve->create(kRoot, concat(wrong.size()), S_IFREG | 0600, noise);
    wrong.emplace_back(Guess{Aspect::content, file, {}, 99});
  }
  const uint64_t before = server_bytes(lab, "VmHWM:");
  eve->connection().pause_reading();
  for (int n = 0; n < 2000; n++) eve->send(eve->next_batch(wrong));
  eve->receive(5s);
  expect_small_growth(before, server_bytes(lab, "VmHWM:"));
}

}  // namespace
}  // namespace ahead::hostile
