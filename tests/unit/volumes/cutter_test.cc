// The real Cutter and real sequencers, on servers that lose and delay messages, hold elections and
// move volumes, all by a seed. Nothing here knows how a cut is taken: it notes when each write was
// judged and when it was saved, and checks each cut against that.
#include "server/volumes/cutter.h"

#include <deque>
#include <list>
#include <ranges>
#include <set>

#include "base/log.h"
#include "server/rig.h"
#include "server/store/history.h"

namespace ahead::server::volumes {
namespace {

using namespace std::chrono_literals;

constexpr int kServers = 4;

int seeds() {
  const char* const wanted = std::getenv("AHEAD_SEEDS");
  return wanted ? std::stoi(wanted) : 20;
}

struct Write {
  VolumeId volume{};
  LogPoint point;
  std::string name;
  uint64_t judged = 0, saved = 0;  // by World::events; never saved if 0
};

// One term of office. It goes on judging after it has been deposed, until it finds that out.
struct Office final : Log {
  void start(Position, LogListener&) override {}
  void stop() override {}
  void append(Epoch, std::string entry) override { unsaved.push_back(std::move(entry)); }
  void confirm(Epoch, std::function<void()> done) override {
    if (!is_deposed) confirmed.push_back(std::move(done));
  }
  void catch_up(std::function<void(bool)> done) override { done(true); }
  bool has_room() const override { return true; }
  void release(Position) override {}

  VolumeId volume{};
  TermId term{};
  std::string server;
  bool is_deposed = false;
  bool is_idle = false;  // and so may have nothing unsaved that would show it to be deposed
  std::deque<std::string> unsaved;
  std::vector<std::function<void()>> confirmed;
  std::optional<Sequencer> sequencer;
  std::shared_ptr<Caller> caller = std::make_shared<Caller>(Caller{.is_server = true});
};

struct Volume {
  ~Volume() {
    store.reset();
    std::ignore = remove_tree(folder);
  }

  std::string folder = mkdtemp((testing::TempDir() + "store-XXXXXX").data());
  std::unique_ptr<Store> store = std::move(*Store::open(folder));
  uint32_t generation = 0;
};

class World final : public CutServers {
 public:
  World(uint64_t seed, size_t volumes) : random_(seed), volumes_(volumes) {
    for (size_t volume = 0; volume < volumes; volume++) all.push_back(VolumeId(volume));
    for (const VolumeId volume : all) elect(volume);
  }

  ByServer<std::vector<VolumeStatus>> survey(const std::vector<VolumeId>&) override {
    ByServer<std::vector<VolumeStatus>> answers;
    for (const Office& office : offices_) {
      answers[office.server].push_back(
          {.id = office.volume, .is_sequencer = true, .newest_version = kNewestVersion});
    }
    std::erase_if(answers, [this](const auto& one) { return one.first == dead_server; });
    messages += kServers;
    rest(1ms);
    return answers;
  }
  ByServer<std::vector<VolumeAtCut>> pause(const ByServer<cluster::PauseVolumes>& orders,
                                           Clock::duration patience) override {
    return exchange(orders, patience, [](const auto& order, Office& office, const auto& done) {
      if (std::ranges::count(order.volumes, office.volume))
        done(office.sequencer->pause(order.pause));
    });
  }
  ByServer<std::vector<VolumeAtCut>> release(const ByServer<cluster::ReleaseVolumes>& orders,
                                             Clock::duration patience) override {
    if (dies_before_release) return {};
    return exchange(orders, patience, [](const auto& order, Office& office, const auto& done) {
      if (std::ranges::count(order.in_cut, office.volume))
        office.sequencer->release(order.pause, order.snapshots, done);
      if (std::ranges::count(order.others, office.volume))
        office.sequencer->release(order.pause, {}, nullptr);
    });
  }
  void rest(Clock::duration time) override {
    // A long wait has as many events as a short one.
    const int steps = std::clamp<int>(time / 1ms, 1, 30);
    for (int step = 0; step < steps; step++) advance(time / steps);
  }

  void settle() {
    while (!in_flight_.empty()) advance(50ms);
    for (Office& office : offices_) save(office, SIZE_MAX);
  }
  bool is_any_paused() const {
    return std::ranges::any_of(offices_,
                               [](const Office& one) { return one.sequencer->is_paused(); });
  }
  const State& state_of(VolumeId volume) { return volumes_[size_t(volume)].store->latest(); }
  Position end_of(VolumeId volume) { return volumes_[size_t(volume)].store->applied(); }

  std::vector<VolumeId> all;
  std::deque<Write> writes;
  std::map<uint64_t, std::map<VolumeId, Position>> snapshots;  // all there have been, by token
  bool has_faults = false, dies_before_release = false;
  std::string dead_server, slow_server;
  size_t messages = 0;

 private:
  bool one_in(uint64_t times) { return random_() % times == 0; }
  Clock::duration delay(const std::string& server) {
    if (server == slow_server) return 400ms;  // it pauses after the others have gone on
    if (has_faults && one_in(8)) return random_() % 900 * 1ms;  // often beyond a pause's end
    if (has_faults && one_in(8)) return random_() % 60 * 1ms;   // or just beyond the wait for it
    return random_() % 4000 * 1us;
  }

  template <class Order>
  ByServer<std::vector<VolumeAtCut>> exchange(const ByServer<Order>& orders,
                                              Clock::duration patience, const auto& deliver) {
    const auto answers = std::make_shared<ByServer<std::vector<VolumeAtCut>>>();
    for (const auto& [server, order] : orders) {
      messages++;
      if (has_faults && one_in(20)) continue;
      const std::function<void(VolumeAtCut)> done = [=, this, from = server](VolumeAtCut answer) {
        in_flight_.emplace(now_ + delay(from), [=] { (*answers)[from].push_back(answer); });
      };
      in_flight_.emplace(now_ + delay(server), [=, this, to = server, order = order] {
        for (Office& office : offices_) {
          if (office.server == to) deliver(order, office, done);
        }
      });
    }
    rest(std::min<Clock::duration>(patience, 12ms));
    if (patience > 12ms && (has_faults || !slow_server.empty()))
      rest(std::min<Clock::duration>(patience - 12ms, 2s));
    if (patience > 1s) rest(30ms);
    return *answers;
  }

  void advance(Clock::duration time) {
    now_ += time;
    for (Office& office : offices_) office.sequencer->set_clock(now_);
    while (!in_flight_.empty() && in_flight_.begin()->first <= now_)
      in_flight_.extract(in_flight_.begin()).mapped()();
    for (Office& office : offices_) {
      // A cut must hold even if the driver lets something through.
      if (!office.is_idle && one_in(4) &&
          (!office.sequencer->congested() || (has_faults && one_in(60))))
        write(office);
      if (has_faults && one_in(30)) office.is_idle = !office.is_idle;
      save(office, has_faults ? random_() % 3 : SIZE_MAX);
    }
    if (!has_faults) return;
    if (one_in(70)) elect(all[random_() % all.size()]);
    if (one_in(150)) move(all[random_() % all.size()]);
    offices_.remove_if([this](const Office& one) { return one.is_deposed && one_in(60); });
  }

  void write(Office& office) {
    // Any row will do, and this one needs no client.
    const std::string name = concat("user", ++events_);
    writes.push_back({.volume = office.volume, .name = name, .judged = events_});
    office.sequencer->handle(office.caller, Request{1, Revoke{.name = name, .generation = 1}},
                             [](const ToClient&) {});
    writes.back().point = {office.term, office.sequencer->last_written()};
    if (one_in(2)) office.sequencer->close_entry();
  }

  void save(Office& office, size_t most) {
    if (office.is_deposed) return;
    if (most == SIZE_MAX || one_in(3)) office.sequencer->close_entry();
    Store& store = *volumes_[size_t(office.volume)].store;
    for (; most > 0 && !office.unsaved.empty(); most--, office.unsaved.pop_front()) {
      ASSERT_TRUE(store.apply(store.applied() + 1, std::vector{office.unsaved.front()}));
      for (const VolumeSnapshot& one : list_snapshots(store.latest()).snapshots)
        snapshots[one.token].try_emplace(office.volume, store.applied());
    }
    events_++;
    for (Write& write : writes | std::views::reverse | std::views::take(200)) {
      if (!write.saved && write.point.term == office.term &&
          write.point.position <= store.applied())
        write.saved = events_;
    }
    office.sequencer->committed(store.applied());
    for (const auto& done : std::exchange(office.confirmed, {})) done();
  }

  void elect(VolumeId id) {
    for (Office& office : offices_) {
      if (office.volume != id) continue;
      if (one_in(2)) save(office, SIZE_MAX), office.is_idle = true;
      office.is_deposed = true;
    }
    Volume& volume = volumes_[size_t(id)];
    const bool is_first = volume.store->applied() == 0;
    Office& office = offices_.emplace_back();
    office.volume = id;
    office.term = TermId{++events_};
    office.server = concat("server", is_first ? size_t(id) % kServers : random_() % kServers);
    office.caller->current = true;
    const Inode root{.ino = root_of(id), .parent = Ino::root, .mode = S_IFDIR | 0777, .links = 2};
    Sequencer& sequencer =
        office.sequencer.emplace(Sequencer::Options{.last = volume.store->applied(),
                                                    .volume = id,
                                                    .generation = volume.generation,
                                                    .term = office.term,
                                                    .root = root},
                                 volume.store->latest(), office, counters_);
    sequencer.set_clock(now_);
    sequencer.set_time_of_day(kSecond);
    sequencer.raise_version(kNewestVersion);
    if (!is_first) return;
    const Inheritance above{
        .above = {{.inode = {.ino = Ino::root, .mode = S_IFDIR | 0777}, .name_below = "volume"}}};
    if (id != VolumeId::root) {
      sequencer.handle(office.caller, Request{1, ManageVolumes{AnchorVolume{above, root}}},
                       [](const ToClient&) {});
    }
    save(office, SIZE_MAX);
  }

  // A freeze ends the sequencer at once, and comes after all that it has appended.
  void move(VolumeId id) {
    offices_.remove_if([&](Office& one) {
      if (one.volume != id || one.is_deposed) return false;
      return save(one, SIZE_MAX), true;
    });
    volumes_[size_t(id)].generation++;
    elect(id);
  }

  std::mt19937_64 random_;
  uint64_t events_ = 0;
  Clock::time_point now_;
  Counters counters_;
  std::deque<Volume> volumes_;
  std::list<Office> offices_;
  std::multimap<Clock::time_point, std::function<void()>> in_flight_;
};

// Whoever saw the last write that it leaves out saved may have gone on to make any later one.
void expect_one_moment(const World& world, const std::set<VolumeId>& volumes,
                       const std::function<bool(const Write&)>& includes) {
  uint64_t last_judged = 0, first_left_out = UINT64_MAX;
  for (const Write& write : world.writes) {
    if (!write.saved || !volumes.contains(write.volume)) continue;
    if (includes(write)) {
      last_judged = std::max(last_judged, write.judged);
    } else {
      first_left_out = std::min(first_left_out, write.saved);
    }
  }
  EXPECT_LT(last_judged, first_left_out);
}

std::map<VolumeId, LogPoint> points_of(const Cut& cut) {
  std::map<VolumeId, LogPoint> points;
  for (const VolumeAtCut& one : cut) {
    if (one.error == 0) points[one.volume] = one.point;
  }
  return points;
}

void expect_exact(World& world, const Cut& cut) {
  const auto points = points_of(cut);
  std::set<VolumeId> volumes;
  for (const auto& [volume, point] : points) {
    volumes.insert(volume);
    EXPECT_LE(point.position, world.end_of(volume));
    EXPECT_EQ(world.state_of(volume).get(lineage_key())->point_at(point.position), point);
  }
  expect_one_moment(world, volumes, [&](const Write& write) {
    return write.point.position <= points.at(write.volume).position;
  });
}

TEST(Cutter, EveryCutIsOfOneMomentThroughElectionsMovesAndLateMessages) {
  size_t whole = 0, partial = 0;
  for (int seed = 0; seed < seeds() && !HasFailure(); seed++) {
    SCOPED_TRACE(concat("seed ", seed));
    World world(seed, 3);
    world.has_faults = true;
    Cutter cutter(world, seed);
    for (int round = 0; round < 12; round++) {
      const Cut cut = cutter.take({.volumes = world.all, .accepts_gaps = round % 2 == 0});
      ASSERT_EQ(cut.size(), world.all.size());
      expect_exact(world, cut);
      whole += points_of(cut).size() == world.all.size();
      partial += points_of(cut).size() == world.all.size() - 1;
    }
  }
  EXPECT_GT(whole, 0);
  EXPECT_GT(partial, 0);
}

// A sequencer may take its snapshot though its answer is lost, or long after the Cutter gave up.
TEST(Cutter, SnapshotsWithOneTokenAreOfOneMomentAndTheLastAttemptStands) {
  for (int seed = 0; seed < seeds() && !HasFailure(); seed++) {
    SCOPED_TRACE(concat("seed ", seed));
    World world(seed, 3);
    world.has_faults = true;
    Cutter cutter(world, seed);
    cluster::TakeCut wish{
        world.all, true, {.token = 1 << SnapshotsAtCut::kAttemptBits, .name = "s"}};
    Cut last;
    for (int attempt = 0; attempt < 6; attempt++) wish.snapshots.token++, last = cutter.take(wish);
    world.settle();
    for (const auto& [token, taken] : world.snapshots) {
      const auto volumes = taken | std::views::keys;
      expect_one_moment(world, {volumes.begin(), volumes.end()},
                        [&, at = taken](const Write& write) {
                          return write.point.position <= at.at(write.volume);
                        });
    }
    for (const VolumeAtCut& one : last) {
      EXPECT_NE(one.error, EEXIST);
      if (one.error != 0) continue;
      const auto kept = list_snapshots(world.state_of(one.volume)).snapshots;
      ASSERT_EQ(kept.size(), 1);
      EXPECT_EQ(kept[0].token, wish.snapshots.token);
    }
  }
}

TEST(Cutter, ItsMessagesDoNotGrowWithTheVolumes) {
  for (const size_t volumes : {4, 16}) {
    World world(1, volumes);
    EXPECT_EQ(points_of(Cutter(world, 1).take({.volumes = world.all})).size(), volumes);
    EXPECT_EQ(world.messages, 3 * kServers);
    EXPECT_FALSE(world.is_any_paused());
  }
}

TEST(Cutter, WithAServerDownItCoversTheOthersOrPausesNobody) {
  World world(1, 3);
  world.dead_server = "server1";
  Cutter cutter(world, 1);
  EXPECT_TRUE(points_of(cutter.take({.volumes = world.all})).empty());
  EXPECT_EQ(world.messages, kServers);
  const Cut cut = cutter.take({.volumes = world.all, .accepts_gaps = true});
  EXPECT_EQ(points_of(cut).size(), 2);
  EXPECT_EQ(cut[1].error, EHOSTDOWN);
  expect_exact(world, cut);
}

TEST(Cutter, OneMomentLeavesOutAServerThatPausesTooLate) {
  World world(1, 3);
  world.slow_server = "server1";
  const Cut cut = Cutter(world, 1).take({.volumes = world.all, .accepts_gaps = true});
  EXPECT_EQ(points_of(cut).size(), 2);
  EXPECT_EQ(cut[1].error, EAGAIN);
  expect_exact(world, cut);
}

TEST(Cutter, APauseThatNobodyReleasesEndsAndIsFollowedByAsLongARest) {
  World world(1, 3);
  world.dies_before_release = true;
  Cutter(world, 1).take({.volumes = world.all});
  EXPECT_TRUE(world.is_any_paused());
  world.rest(std::chrono::nanoseconds(kLongestPause));
  EXPECT_FALSE(world.is_any_paused());
  const Clock::time_point begin;
  CutPause pause;
  pause.set_clock(begin);
  EXPECT_EQ(pause.begin(PauseId{1}, 7), 0);
  EXPECT_EQ(pause.begin(PauseId{2}, 7), EBUSY);
  pause.set_clock(begin + 100ms);
  EXPECT_TRUE(pause.end(PauseId{1}, 7));
  pause.set_clock(begin + 199ms);
  EXPECT_EQ(pause.begin(PauseId{3}, 7), EBUSY);
  EXPECT_FALSE(pause.end(PauseId{4}, 7));
  pause.set_clock(begin + 200ms);
  EXPECT_EQ(pause.begin(PauseId{4}, 7), EAGAIN);
  EXPECT_EQ(pause.begin(PauseId{5}, 7), 0);
}

}  // namespace
}  // namespace ahead::server::volumes
