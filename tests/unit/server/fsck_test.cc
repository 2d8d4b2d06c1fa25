#include "server/store/fsck.h"

#include <random>

#include "server/rig.h"
#include "wire/protocol/xattrs.h"

namespace ahead::server {
namespace {

struct FsckTest : Rig {
  std::vector<std::string> problems() {
    std::vector<std::string> all;
    for (Fsck fsck(store->latest()); !fsck.done();) {
      for (const std::string& problem : fsck.next().problems) all.push_back(problem);
    }
    return all;
  }

  void put(const Row& row) {
    EntryWriter entry;
    entry.add(row);
    ASSERT_TRUE(store->apply(store->applied() + 1, std::array{entry.finish()}));
  }
};

// Counts the rows that are read through it.
struct CountingState final : State {
  explicit CountingState(const State& state) : state(state) {}

  std::optional<std::string> read(std::string_view key) const override {
    reads++;
    return state.read(key);
  }
  void scan(std::string_view prefix, std::string_view from, const Visitor& visit) const override {
    state.scan(prefix, from, visit);
  }
  bool sound() const override { return state.sound(); }
  void report_damage(const Error& error) const override { state.report_damage(error); }

  const State& state;
  mutable size_t reads = 0;
};

TEST_F(FsckTest, ADeepTreeTakesAFewReadsForEachFolder) {
  constexpr size_t kDepth = 2000;
  std::vector<Step> steps;
  for (Ino at = Ino::root; steps.size() < kDepth; at = Ino{ann.next}) {
    steps.emplace_back(create(at, "d", ann.new_ino(), S_IFDIR | 0755));
  }
  ASSERT_TRUE(passes(ann, steps));
  const CountingState counting(store->latest());
  for (Fsck fsck(counting); !fsck.done();) EXPECT_TRUE(fsck.next().problems.empty());
  EXPECT_LT(counting.reads, 10 * kDepth);
}

TEST_F(FsckTest, ALargeFileIsCheckedAPartAtATime) {
  const Ino file = ann.new_ino();
  const std::string bytes(20 * kMiB, 'x');
  ASSERT_TRUE(passes(ann, {create(Ino::root, "f", file), append(file, bytes)}));
  ASSERT_TRUE(passes(ann, {append(file, bytes)}));
  uint64_t checked = 0;
  for (Fsck fsck(store->latest()); !fsck.done();) {
    const Findings findings = fsck.next();
    EXPECT_LT(findings.content_bytes, bytes.size());
    checked += findings.content_bytes;
  }
  EXPECT_GE(checked, 2 * bytes.size());
}

TEST_F(FsckTest, RandomBatchesLeaveASoundShare) {
  std::mt19937 random(1);
  std::vector<Ino> folders = {Ino::root}, files = {Ino::none};
  const auto any = [&](const auto& items) { return items[random() % std::size(items)]; };
  const std::string_view names[] = {"a", "b", "c", "d", ""};
  const std::string bytes(70'000, 'x');
  const std::string xattrs = encode_xattrs({{"user.a", "y"}});
  for (int round = 0; round < 6000; round++) {
    std::vector<Step> steps;
    for (int left = 1 + random() % 2; left > 0; left--) {
      Mutation mutation{.verb = Verb(random() % 9),
                        .ino = any(files),
                        .folder = any(folders),
                        .name = any(names),
                        .to_folder = any(folders),
                        .to_name = any(names)};
      if (mutation.verb == Verb::create) {
        mutation.ino = ann.new_ino();
        mutation.mode = (random() % 8 == 0 ? S_IFDIR : S_IFREG) | 0755;
      } else {
        mutation.flags = random() % 16 & random();
        mutation.offset = mutation.length = random() % bytes.size();
        mutation.data = std::string_view(bytes).substr(0, random() % 3000);
        if (mutation.verb == Verb::set_xattrs) mutation.data = xattrs;
      }
      steps.push_back(mutation);
    }
    for (const Inode& inode : run(ann, steps).verdict.inodes) {
      if (inode.version == 0) (inode.is_folder() ? folders : files).push_back(inode.ino);
    }
    if (round % 1000 == 999) pass_time(400 * kSecond);
    if (round % 2500 == 2499) take_over();
  }
  EXPECT_GT(counters.batches_passed, 1000u);
  EXPECT_EQ(problems(), std::vector<std::string>{});
}

TEST_F(FsckTest, AnyMissingRowIsFound) {
  const Ino top = ann.new_ino(), file = ann.new_ino();
  const std::string xattrs = encode_xattrs({{"user.a", "y"}});
  ASSERT_TRUE(passes(ann, {create(Ino::root, "top", top, S_IFDIR | 0755), create(top, "f", file),
                           append(file, "x"), create(top, "", ann.new_ino()),
                           Mutation{.verb = Verb::set_xattrs, .ino = file, .data = xattrs}}));
  int tried = 0;
  for (const Table table :
       {Table::chunks, Table::inodes, Table::names, Table::orphans, Table::xattrs}) {
    store->snapshot()->scan(prefix_of(table), {}, [&](auto key, auto value) {
      if (table == Table::inodes && decode<InodeRow>(value)->inode.links == 0) return true;
      put({key});
      EXPECT_FALSE(problems().empty()) << key;
      put({key, value});
      return ++tried > 0;
    });
  }
  EXPECT_EQ(tried, 8);
  EXPECT_TRUE(problems().empty());
}

// The servers of 0.1 accepted these.
TEST_F(FsckTest, ASymlinkThatHoldsANulIsFound) {
  using namespace std::string_literals;
  Mutation symlink = create(Ino::root, "link", ann.new_ino(), S_IFLNK | 0777);
  symlink.data = "target";
  ASSERT_TRUE(passes(ann, {symlink}));
  EXPECT_TRUE(problems().empty());
  for (const std::string& target : {"\0"s, "a\0"s, "a\0b"s}) {
    InodeRow poisoned = *row(symlink.ino);
    poisoned.inode.size = target.size();
    poisoned.inode.content = hash_chunk(target);
    put({chunk_key(poisoned.inode.content), without_trailing_zeros(target)});
    put({inode_key(symlink.ino), encode(poisoned)});
    EXPECT_EQ(problems().size(), 1u);
  }
}

TEST_F(FsckTest, AnAccessListThatIsLostOrMalformedIsFound) {
  const Ino file = ann.new_ino();
  ASSERT_TRUE(passes(ann, {create(Ino::root, "f", file)}));
  InodeRow spoilt = *row(file);
  spoilt.inode.granted = Inode::kUnjudged;
  put({inode_key(file), encode(spoilt)});
  EXPECT_EQ(problems().size(), 1U);
  spoilt.lists = std::optional(AccessLists{.access = "not a list"});
  put({inode_key(file), encode(spoilt)});
  EXPECT_EQ(problems().size(), 1U);
}

TEST_F(FsckTest, MalformedExtendedAttributesAreFound) {
  const Ino file = ann.new_ino();
  const std::string xattrs = encode_xattrs({{"user.a", "y"}});
  ASSERT_TRUE(passes(ann, {create(Ino::root, "f", file),
                           Mutation{.verb = Verb::set_xattrs, .ino = file, .data = xattrs}}));
  put({xattrs_key(file), encode(XattrsRow{"not a list"})});
  EXPECT_EQ(problems().size(), 1u);
}

}  // namespace
}  // namespace ahead::server
