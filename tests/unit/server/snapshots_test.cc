#include <map>
#include <random>

#include "base/log.h"
#include "server/rig.h"
#include "server/store/fsck.h"
#include "server/store/sweep.h"
#include "wire/protocol/xattrs.h"

namespace ahead::server {
namespace {

struct SnapshotsTest : Rig {
  using Picture = std::map<std::string, std::string>;  // by path

  SnapshotsTest() {
    sequencer->raise_version(kNewestVersion);
    connect(root);
  }

  int order(User& user, const Request::Question& question) {
    const int error = ask<Reply>(user, Request{1, question}).error;
    commit();
    return error;
  }
  // Returns its root.
  Ino take(const std::string& name) {
    EXPECT_EQ(order(root, CreateSnapshot{Ino::root, name, ++tokens}), 0);
    return top_of(name);
  }
  Ino top_of(const std::string& name) {
    return store->latest()
        .get(name_key(snapshots_folder_of(Ino::root), name))
        .value_or(NameRow{})
        .ino;
  }
  void drop(const std::string& name) {
    for (const VolumeSnapshot& one : list_snapshots(store->latest()).snapshots) {
      if (one.name == name) order(root, DeleteSnapshot{Ino::root, one.id});
    }
  }
  void fail_over() {
    take_over();
    connect(root);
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
  void expect_sound() {
    for (Fsck fsck(store->latest()); !fsck.done();)
      EXPECT_EQ(fsck.next().problems, std::vector<std::string>());
    EXPECT_TRUE(store->latest().sound());
  }

  // What its versions have been raised by. That is nothing for a live file.
  Version raise_of(Ino ino) {
    for (const VolumeSnapshot& one : list_snapshots(store->latest()).snapshots) {
      if (slot_of(top_of(one.name)) == slot_of(ino)) return Version{one.id} << kSnapshotIdShift;
    }
    return 0;
  }
  // Through fetches, as a client would see it.
  void draw(Ino folder, const std::string& path, Picture& picture) {
    for (const Names& page : fetch(root, FetchListing{folder}).facts.names) {
      for (const Name& name : page.names) {
        if (is_snapshots_folder(name.ino)) continue;
        const Inode inode = row(name.ino).value().inode;
        const std::string below = path + "/" + name.name;
        EXPECT_FALSE(picture.contains(below));
        picture[below] = concat(uint64_t(live_of(inode.ino)), " ", inode.mode, " ", inode.links,
                                " ", inode.version - raise_of(inode.ino), " ",
                                fetch(root, FetchXattrs{name.ino}).xattrs, " ",
                                inode.is_file() ? content(name.ino) : "");
        if (inode.is_folder()) draw(name.ino, below, picture);
      }
    }
  }
  Picture picture_of(Ino top) {
    Picture picture;
    draw(top, "", picture);
    return picture;
  }
  // By both ways in: a fetch, and a guess.
  bool reads(User& user, Ino ino) {
    const bool fetched = fetch(user, FetchContent{ino, {}, {{0, 100}}}).error == 0;
    const Guess guess{
        Aspect::content, ino, {}, row(ino).value_or(InodeRow{}).inode.content_version};
    EXPECT_EQ(passes(user, {guess}), fetched);
    return fetched;
  }

  User root{{.uid = 0}};
  uint64_t tokens = 0;
};

Mutation move(Ino folder, std::string_view name, Ino to_folder, std::string_view to_name) {
  return {.verb = Verb::rename,
          .folder = folder,
          .name = name,
          .to_folder = to_folder,
          .to_name = to_name};
}
Mutation remove_folder(Ino folder, std::string_view name) {
  return {.verb = Verb::remove, .flags = Mutation::kFolder, .folder = folder, .name = name};
}

TEST_F(SnapshotsTest, ALockHoldsAgainstAServersCredentialsAFailoverAndAClockThatIsSetForward) {
  constexpr Time kNow = 1'800'000'000 * kSecond, kHour = 3600 * kSecond;
  sequencer->set_time_of_day(kNow);
  take("kept");
  const DeleteSnapshot deletion{Ino::root, 1};
  EXPECT_EQ(order(ann, LockSnapshot{Ino::root, 1, kNow + kHour}), EACCES);
  EXPECT_EQ(order(root, LockSnapshot{Ino::root, 2, kNow + kHour}), ENOENT);
  EXPECT_EQ(order(root, LockSnapshot{Ino::root, 1, INT64_MAX}), EINVAL);
  EXPECT_EQ(order(root, LockSnapshot{Ino::root, 1, kNow + kHour}), 0);
  EXPECT_EQ(order(root, LockSnapshot{Ino::root, 1, kNow + kSecond}), EPERM);
  fail_over();
  root.caller->is_server = true;
  sequencer->set_time_of_day(kNow + 1000 * kHour);
  pass_time(kHour - kSecond);
  EXPECT_EQ(order(root, deletion), EPERM);
  EXPECT_EQ(order(root, ManageVolumes{NameGhost{1, Ino::root, "chip", Ino::none}}), EPERM);
  pass_time(kSecond);
  EXPECT_EQ(order(root, deletion), 0);
  EXPECT_EQ(top_of("kept"), Ino::none);
}

TEST_F(SnapshotsTest, EachShowsItsMomentWhateverHappensAfterwards) {
  std::mt19937 random(17);
  std::vector<Ino> folders = {Ino::root}, files;
  std::map<std::string, Picture> pictures;
  const std::string xattrs[] = {"", encode_xattrs({{"user.a", "1"}}),
                                encode_xattrs({{"user.b", "2"}})};
  for (int round = 0; round < 1500; round++) {
    const auto any = [&](const auto& from) { return from[random() % std::size(from)]; };
    const std::string name = concat("n", random() % 12), other = concat("n", random() % 12);
    const std::string bytes(random() % 300, static_cast<char>('a' + round % 26));
    const unsigned kind = random() % 100;
    if (kind < 20 || files.empty()) {
      const bool is_folder = kind < 3;
      const Ino ino = ann.new_ino();
      if (passes(ann, {create(any(folders), name, ino, (is_folder ? S_IFDIR : S_IFREG) | 0755)}))
        (is_folder ? folders : files).push_back(ino);
    } else if (kind < 50) {
      run(ann,
          {append(files[files.size() - 1 - random() % std::min<size_t>(files.size(), 3)], bytes)});
    } else if (kind < 62) {
      run(ann, {kind < 59 ? remove(any(folders), name) : remove_folder(any(folders), name)});
    } else if (kind < 76) {
      run(ann, {move(any(folders), name, any(folders), other)});
    } else if (kind < 82) {
      run(ann,
          {Mutation{.verb = Verb::link, .ino = any(files), .folder = any(folders), .name = name}});
    } else if (kind < 92) {
      const std::string value = any(xattrs);
      run(ann, {Mutation{.verb = Verb::set_xattrs, .ino = any(files), .data = value}});
    } else if (kind < 96) {
      drop(name);
      if (pictures.erase(name) > 0) continue;
      pictures[name] = picture_of(Ino::root);
      take(name);
    } else if (kind < 98) {
      fail_over();
    } else {
      collect_garbage();
      for (const auto& [taken, picture] : pictures) ASSERT_EQ(picture_of(top_of(taken)), picture);
    }
  }
  expect_sound();
  EXPECT_GT(rows_in(Table::old_names), 0u);
  for (const auto& [name, picture] : pictures) drop(name);
  collect_garbage();
  EXPECT_EQ(rows_in(Table::old_inodes) + rows_in(Table::old_names) + rows_in(Table::old_xattrs),
            0u);
  expect_sound();
}

TEST_F(SnapshotsTest, ALargeFolderIsListedFromLiveAndOldNames) {
  std::deque<std::string> names;
  std::vector<Step> made, changed;
  for (int number = 0; number < 1000; number++) {
    made.push_back(create(Ino::root, names.emplace_back(concat("f", number)), ann.new_ino()));
    if (number % 3 != 0) changed.push_back(remove(Ino::root, names.back()));
    if (number % 5 == 0)
      changed.push_back(
          create(Ino::root, names.emplace_back(concat("f", number, "+")), ann.new_ino()));
  }
  ASSERT_TRUE(passes(ann, made));
  const Picture then = picture_of(Ino::root);
  const Ino top = take("then");
  ASSERT_TRUE(passes(ann, changed));
  EXPECT_EQ(picture_of(top), then);
}

TEST_F(SnapshotsTest, SmallWritesDoNotFreeWhatOneShows) {
  const Ino log = ann.new_ino();
  std::string written(5000, 'x');
  ASSERT_TRUE(passes(ann, {create(Ino::root, "log", log), append(log, written)}));
  for (const char* line : {"one", "two", "three"}) {
    ASSERT_TRUE(passes(ann, {append(log, line)}));
    written += line;
  }
  const Ino top = take("then");
  for (int line = 0; line < 100; line++) ASSERT_TRUE(passes(ann, {append(log, concat(line))}));
  expect_sound();
  if (!HasFailure()) EXPECT_EQ(content(in_slot(slot_of(top), log)), written);
}

TEST_F(SnapshotsTest, NobodyChangesOne) {
  const Ino file = ann.new_ino();
  ASSERT_TRUE(passes(ann, {create(Ino::root, "file", file)}));
  const Ino top = take("then"), old = in_slot(slot_of(top), file),
            all = snapshots_folder_of(Ino::root);
  for (const Mutation& change :
       {append(old, "x"), chmod(old, 0777), chmod(all, 0777), remove(top, "file"),
        create(top, "new", ann.new_ino()), create(all, "new", ann.new_ino()),
        remove_folder(all, "then"), remove_folder(Ino::root, ".snapshot"),
        move(Ino::root, ".snapshot", Ino::root, "other"), move(top, "file", Ino::root, "back"),
        move(Ino::root, "file", top, "file")}) {
    EXPECT_EQ(error_of(ann, change), EROFS);
  }
  EXPECT_EQ(error_of(ann, {.verb = Verb::link, .ino = old, .folder = Ino::root, .name = "twin"}),
            EXDEV);
  EXPECT_EQ(error_of(ann, create(Ino::root, "new", in_slot(slot_of(top), ann.new_ino()))), EINVAL);
  EXPECT_EQ(order(ann, CreateSnapshot{Ino::root, "mine", 1}), EACCES);
  EXPECT_EQ(order(ann, DeleteSnapshot{Ino::root, 1}), EACCES);
  EXPECT_EQ(order(ann, ScheduleSnapshots{Ino::root, {"mine", kSecond, 1}}), EACCES);
}

TEST_F(SnapshotsTest, TodaysWallsCountAndSoDoThoseOfThen) {
  const Ino project = ann.new_ino(), vault = ann.new_ino();
  std::map<std::string, Ino> files;
  ASSERT_TRUE(passes(ann, {create(Ino::root, "project", project, S_IFDIR | 0755),
                           create(Ino::root, "vault", vault, S_IFDIR | 0700),
                           create(vault, "opened", files["opened"] = ann.new_ino()),
                           create(project, "inside", files["inside"] = ann.new_ino())}));
  for (const char* name : {"same", "deleted", "closed", "hidden", "hidden and deleted"})
    ASSERT_TRUE(passes(ann, {create(Ino::root, name, files[name] = ann.new_ino())}));
  const SnapshotSlot slot = slot_of(take("then"));
  const auto readable = [&] {
    std::string names;
    for (const auto& [name, ino] : files) {
      names += reads(bob, in_slot(slot, ino)) ? name + "," : "";
      EXPECT_TRUE(reads(ann, in_slot(slot, ino))) << name;
    }
    return names;
  };
  ASSERT_EQ(readable(), "closed,deleted,hidden,hidden and deleted,inside,same,");

  const Ino bin = ann.new_ino();
  ASSERT_TRUE(passes(
      ann, {chmod(project, 0700), chmod(files["closed"], 0600), remove(Ino::root, "deleted"),
            move(vault, "opened", Ino::root, "opened"), move(Ino::root, "hidden", vault, "hidden"),
            create(vault, "bin", bin, S_IFDIR | 0755),
            move(Ino::root, "hidden and deleted", bin, "x")}));
  EXPECT_EQ(readable(), "deleted,same,");
  for (const Inode& told :
       fetch(bob, FetchTree{{in_slot(slot, Ino::root)}, 100, UINT64_MAX}).facts.inodes)
    EXPECT_TRUE(told.is_folder() || reads(bob, told.ino));
  EXPECT_EQ(fetch(bob, FetchPath{Ino::root, {".snapshot", "then", "project", "inside"}}).error,
            EACCES);

  // Removing what was closed does not open it, not even once the servers have collected it.
  ASSERT_TRUE(
      passes(ann, {remove(project, "inside"), remove_folder(Ino::root, "project"),
                   remove(Ino::root, "closed"), remove(bin, "x"), remove_folder(vault, "bin")}));
  collect_garbage();
  ASSERT_FALSE(row(project));
  fail_over();
  EXPECT_EQ(readable(), "deleted,same,");
  EXPECT_EQ(fetch(root, FetchInodes{{in_slot(SnapshotSlot::remains, project)}}).error, ESTALE);
  ASSERT_TRUE(passes(ann, {chmod(vault, 0755)}));
  EXPECT_EQ(readable(), "deleted,hidden,hidden and deleted,same,");
  expect_sound();
}

TEST_F(SnapshotsTest, ANewNameInAFolderThatCannotBeListedIsAWall) {
  const Ino box = ann.new_ino(), file = ann.new_ino();
  ASSERT_TRUE(
      passes(ann, {create(Ino::root, "box", box, S_IFDIR | 0711), create(box, "secret", file)}));
  take("then");
  const FetchPath path{Ino::root, {".snapshot", "then", "box", "secret"}};
  EXPECT_EQ(fetch(bob, path).error, 0);
  ASSERT_TRUE(passes(ann, {move(box, "secret", box, "another")}));
  EXPECT_EQ(fetch(bob, path).error, EACCES);
}

TEST_F(SnapshotsTest, ASuccessorNamesOneThatWasHalfTaken) {
  const Request order{1, CreateSnapshot{Ino::root, "half", 5}};
  ask<Reply>(root, order);
  ASSERT_EQ(top_of("half"), Ino::none);
  fail_over();
  EXPECT_EQ(ask<Reply>(root, order).error, 0);
  EXPECT_NE(top_of("half"), Ino::none);
  EXPECT_EQ(ask<Reply>(root, Request{1, CreateSnapshot{Ino::root, "half", 6}}).error, EEXIST);
  expect_sound();
}

TEST_F(SnapshotsTest, AScheduleKeepsItsNewestAndUsesSlotsAgain) {
  constexpr Time kHour = 3600 * kSecond;
  Time now = 1'800'000'000 * kSecond;
  const Ino file = ann.new_ino();
  ASSERT_TRUE(passes(ann, {create(Ino::root, "file", file)}));
  sequencer->set_time_of_day(now);
  take("by hand");
  ASSERT_EQ(order(root, CreateSnapshot{Ino::root, "brief", 9, kHour}), 0);
  pass_time(kHour);  // from here on only the time of day moves
  ASSERT_NE(top_of("brief"), Ino::none);
  ASSERT_EQ(order(root, ScheduleSnapshots{Ino::root, {"hourly", kHour, 2}}), 0);
  for (int hour = 0; hour < 130; hour++, now += kHour) {
    ASSERT_TRUE(passes(ann, {append(file, "x")}));
    sequencer->set_time_of_day(now);
    for (int ticks = 0; ticks < 2; ticks++) pass_time(1);
    const Ino newest = in_slot(list_snapshots(store->latest()).snapshots.back().slot, file);
    ASSERT_TRUE(passes(ann, {Guess{Aspect::content, newest, {}, Version(hour + 1)}}));
  }
  std::vector<std::string> names;
  for (const VolumeSnapshot& one : list_snapshots(store->latest()).snapshots)
    names.push_back(one.name);
  EXPECT_EQ(names, (std::vector<std::string>{"by hand", "hourly.2027-01-20_1600",
                                             "hourly.2027-01-20_1700"}));
  EXPECT_EQ(order(root, ScheduleSnapshots{Ino::root, {"daily", 24 * kHour, 99}}), EMLINK);
}

TEST_F(SnapshotsTest, OneLastsItsLifetimeWhateverTheTimeOfDayAndThroughAFailover) {
  constexpr Time kMinute = 60 * kSecond, kNow = 1'800'000'000 * kSecond;
  sequencer->set_time_of_day(kNow);
  ASSERT_EQ(order(root, CreateSnapshot{Ino::root, "brief", 9, 10 * kMinute}), 0);
  for (int turn = 0; turn < 3; turn++) {
    sequencer->set_time_of_day(kNow + 1000 * kMinute);
    pass_time(3 * kMinute);
    EXPECT_NE(top_of("brief"), Ino::none);
    fail_over();
  }
  sequencer->set_time_of_day(kNow + 10 * kMinute);
  pass_time(kMinute);
  EXPECT_EQ(top_of("brief"), Ino::none);
}

}  // namespace
}  // namespace ahead::server
