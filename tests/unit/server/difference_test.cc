#include <map>
#include <random>

#include "base/log.h"
#include "server/rig.h"
#include "server/store/fsck.h"
#include "server/store/sweep.h"
#include "wire/protocol/xattrs.h"

namespace ahead::server {
namespace {

// What a backup, or a standby site, knows of a snapshot.
struct Copy {
  void draw(Ino ino, const std::string& path, std::map<std::string, std::string>& picture) const {
    picture[path] = inodes.at(ino);
    if (!listings.contains(ino)) return;
    for (const Name& name : listings.at(ino))
      draw(live_of(name.ino), path + "/" + name.name, picture);
  }
  std::map<std::string, std::string> picture() const {
    std::map<std::string, std::string> all;
    draw(Ino::root, "", all);
    return all;
  }

  SnapshotMark mark;
  std::map<Ino, std::string> inodes;  // with their extended attributes
  std::map<Ino, std::vector<Name>> listings;
  // Of the last answer.
  bool was_difference = false;
  size_t inodes_told = 0;
};

struct DifferenceTest : Rig, testing::WithParamInterface<int> {
  DifferenceTest() { connect(root); }

  // As a release before version 10 took it, which left no mark.
  VolumeSnapshot take_unmarked() {
    const VolumeSnapshot taken = take();
    EntryWriter entry;
    entry.add({snapshot_mark_key(taken.id), std::nullopt});
    const std::vector entries{entry.finish()};
    EXPECT_TRUE(store->apply(store->applied() + 1, entries));
    take_over();
    connect(root);
    return taken;
  }

  std::vector<VolumeSnapshot> snapshots() { return list_snapshots(store->latest()).snapshots; }
  VolumeSnapshot take() {
    tokens++;
    EXPECT_EQ(ask<Reply>(root, Request{1, CreateSnapshot{Ino::root, concat(tokens), tokens}}).error,
              0);
    commit();
    return snapshots().back();
  }
  void drop(const VolumeSnapshot& snapshot) {
    ask<Reply>(root, Request{1, DeleteSnapshot{Ino::root, snapshot.id}});
  }
  void collect_garbage() {
    for (int periods = 0; periods < 3; periods++) pass_time(601 * kSecond);
    std::atomic<bool> stop = false;
    ASSERT_TRUE(sweep(*store, stop));
  }
  size_t rows_in(Table table) {
    size_t count = 0;
    store->latest().scan(prefix_of(table), {}, [&](auto, auto) { return ++count; });
    return count;
  }

  // From an empty copy, that is a walk of the whole snapshot.
  Copy bring_to(const VolumeSnapshot& snapshot, Copy copy = {}) {
    const FetchBackup question{in_slot(snapshot.slot, Ino::root), true, true, copy.mark};
    Fetch fetch(store->latest(), root.identity, *root.caller->handles, question);
    copy.mark = snapshot.mark();
    copy.inodes_told = 0;
    for (Reply reply{.more = true}; reply.more;) {
      reply = fetch.next();
      EXPECT_EQ(reply.error, 0);
      copy.was_difference = reply.is_difference;
      copy.inodes_told += reply.facts.inodes.size();
      for (Inode inode : reply.facts.inodes) {
        inode.ino = live_of(inode.ino), inode.parent = live_of(inode.parent);
        inode.version = uint32_t(inode.version),
        inode.access_version = uint32_t(inode.access_version);
        copy.inodes[inode.ino] = encode(inode);
      }
      for (const XattrsOf& of : reply.all_xattrs) {
        if (std::string& all = copy.inodes[live_of(of.ino)]; !all.ends_with(of.bytes))
          all += of.bytes;
      }
      for (const Names& page : reply.facts.names) {
        std::vector<Name>& names = copy.listings[live_of(page.folder)];
        if (page.first_page) names.clear();
        names.insert(names.end(), page.names.begin(), page.names.end());
      }
    }
    return copy;
  }

  auto any(const auto& from) { return from[random() % std::size(from)]; }

  void change_at_random() {
    const std::string name = concat("n", random() % 6), other = concat("n", random() % 6);
    const std::string xattrs = random() % 3 == 0 ? "" : encode_xattrs({{"user.a", name}});
    const Ino folder = any(folders), file = any(files), made = ann.new_ino();
    Mutation clone = create(folder, name, made);
    clone.flags = Mutation::kCopies;
    clone.to_folder =
        random() % 2 || snapshots().empty() ? file : in_slot(any(snapshots()).slot, file);
    const Mutation changes[] = {
        create(folder, name, made),
        create(folder, name, made, random() % 4 ? S_IFREG | 0644 : S_IFDIR | 0755),
        create(folder, "", made),
        clone,
        append(file, other),
        chmod(random() % 2 ? file : folder, 0700 | random() % 0100),
        remove(folder, name),
        {.verb = Verb::remove, .flags = Mutation::kFolder, .folder = folder, .name = name},
        {.verb = Verb::link, .ino = file, .folder = folder, .name = name},
        {.verb = Verb::set_xattrs, .ino = file, .data = xattrs},
        {.verb = Verb::rename,
         .flags = random() % 3 ? 0U : Mutation::kExchange,
         .folder = folder,
         .name = name,
         .to_folder = any(folders),
         .to_name = other}};
    const Mutation change = any(changes);
    if (!passes(ann, {change}) || change.verb != Verb::create) return;
    (S_ISDIR(change.mode) ? folders : files).push_back(made);
    if (files.size() > 30) files.erase(files.begin() + random() % files.size());
  }

  User root{{.uid = 0}};
  uint64_t tokens = 0;
  std::mt19937 random;
  std::vector<Ino> folders = {Ino::root}, files = {Ino::root};
};

TEST_P(DifferenceTest, GivesWhatAFullWalkDoesAfterAnyHistory) {
  constexpr int kUpgradeRound = 200;
  random.seed(GetParam());
  std::vector<Copy> copies = {bring_to(take_unmarked())};
  SnapshotId last_of_old_format = UINT32_MAX;
  for (int round = 0; round < 1500; round++) {
    if (round == kUpgradeRound)
      sequencer->raise_version(kNewestVersion), commit(), last_of_old_format = tokens;
    const unsigned kind = random() % 100;
    if (kind < 83) {
      change_at_random();
    } else if (kind < 87 || snapshots().empty()) {
      copies.push_back(bring_to(round < kUpgradeRound ? take_unmarked() : take(), copies.back()));
    } else if (kind < 91) {
      drop(random() % 2 ? any(snapshots()) : snapshots().back());
    } else if (kind < 92) {
      take_over();
      connect(root);
    } else if (kind < 93) {
      collect_garbage();
    } else {
      const VolumeSnapshot to = any(snapshots());
      const Copy from = any(copies), brought = bring_to(to, from);
      ASSERT_EQ(brought.picture(), bring_to(to).picture());
      ASSERT_EQ(brought.was_difference, from.mark.id > last_of_old_format && from.mark.id <= to.id);
    }
  }
  for (Fsck fsck(store->latest()); !fsck.done();)
    EXPECT_EQ(fsck.next().problems, std::vector<std::string>());
  for (const VolumeSnapshot& snapshot : snapshots()) drop(snapshot);
  collect_garbage();
  EXPECT_LE(rows_in(Table::changed_inodes), rows_in(Table::inodes));
}
INSTANTIATE_TEST_SUITE_P(Seeds, DifferenceTest, testing::Range(0, 4));

TEST_F(DifferenceTest, HasOnlyWhatHasChangedThoughTheEarlierSnapshotIsGone) {
  sequencer->raise_version(kNewestVersion);
  drop(take());
  const Ino folder = ann.new_ino(), file = Ino{ann.next + 1};
  ASSERT_TRUE(passes(ann, {create(Ino::root, "folder", folder, S_IFDIR | 0755)}));
  for (int number = 0; number < 200; number++)
    ASSERT_TRUE(passes(ann, {create(folder, concat(number), ann.new_ino())}));
  const Copy first = bring_to(take());
  drop(snapshots().back());
  collect_garbage();
  EXPECT_EQ(bring_to(take(), first).inodes_told, 0u);
  for (int times = 0; times < 3; times++) {
    ASSERT_TRUE(passes(ann, {append(file, "more")}));
    EXPECT_EQ(bring_to(take(), first).inodes_told, 1u);
  }
  Copy of_another_history = first;
  of_another_history.mark.term = TermId{77};
  EXPECT_FALSE(bring_to(take(), of_another_history).was_difference);
}

}  // namespace
}  // namespace ahead::server
