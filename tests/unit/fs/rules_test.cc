#include "fs/rules.h"

#include <gtest/gtest.h>

#include <map>
#include <span>

namespace ahead {
namespace {

constexpr Identity kRoot{}, kAnn{.uid = 1, .gid = 1}, kBob{.uid = 2, .gid = 2};

class RulesTest : public testing::Test, private View {
 protected:
  RulesTest() { inodes_[top] = {.ino = top, .parent = top, .mode = S_IFDIR | 0777, .links = 2}; }

  int make(const Mutation& mutation, const Identity& user = kAnn) {
    Plan planned;
    relied_on.clear();
    if (const int error = plan(*this, user, mutation, planned)) return error;
    for (const Touch& touch : std::span(planned.touches, planned.touch_count)) {
      edit(inodes_[touch.ino], touch, mutation);
    }
    if (planned.sets_name) at(mutation.folder, mutation.name) = planned.name_leads_to;
    if (planned.sets_to_name) at(mutation.to_folder, mutation.to_name) = planned.to_name_leads_to;
    return 0;
  }

  Mutation creation(Ino folder, std::string_view name, uint32_t mode = S_IFREG | 0644) {
    return {
        .verb = Verb::create, .ino = Ino{++last_}, .folder = folder, .name = name, .mode = mode};
  }
  Ino add(Ino folder, std::string_view name, uint32_t mode = S_IFREG | 0644,
          const Identity& user = kAnn) {
    EXPECT_EQ(make(creation(folder, name, mode), user), 0);
    return Ino{last_};
  }
  Ino add_folder(Ino folder, std::string_view name) { return add(folder, name, S_IFDIR | 0755); }
  int rename(Ino folder, std::string_view name, Ino to_folder, std::string_view to_name,
             uint32_t flags = 0) {
    return make({.verb = Verb::rename,
                 .flags = flags,
                 .folder = folder,
                 .name = name,
                 .to_folder = to_folder,
                 .to_name = to_name});
  }
  static Mutation removal(Ino folder, std::string_view name, uint32_t flags = 0) {
    return {.verb = Verb::remove, .flags = flags, .folder = folder, .name = name};
  }

  Ino& at(Ino folder, std::string_view name) { return names_[{folder, std::string(name)}]; }
  const Inode& inode(Ino ino) const { return inodes_.at(ino); }

  const Ino top = Ino::root;
  std::vector<std::pair<Ino, Aspect>> relied_on;

 private:
  int get(Ino ino, Aspect aspect, Inode& found) override {
    relied_on.emplace_back(ino, aspect);
    return inodes_.contains(ino) ? found = inode(ino), 0 : ESTALE;
  }
  int find(Ino folder, std::string_view name, Ino& found) override {
    return found = at(folder, name), 0;
  }
  int parent_of(Ino folder, Ino& parent) override { return parent = inode(folder).parent, 0; }

  std::map<Ino, Inode> inodes_;
  std::map<std::pair<Ino, std::string>, Ino> names_;
  uint64_t last_ = 1;
};

TEST_F(RulesTest, BadCreationsAreRefused) {
  const Ino file = add(top, "file");
  for (const std::string_view name : {".", "..", "a/b"})
    EXPECT_EQ(make(creation(top, name)), EINVAL);
  EXPECT_EQ(make(creation(top, std::string(kMaxName + 1, 'n'))), ENAMETOOLONG);
  EXPECT_EQ(make(creation(top, "file")), EEXIST);
  EXPECT_EQ(make(creation(file, "below")), ENOTDIR);
  EXPECT_EQ(make(creation(Ino{99}, "lost")), ESTALE);
  EXPECT_EQ(make(creation(top, "device", S_IFBLK | 0666), kRoot), EPERM);
  EXPECT_EQ(make(creation(top, "link to nothing", S_IFLNK | 0777)), EINVAL);
  EXPECT_EQ(make(creation(add_folder(top, "anns"), "bobs"), kBob), EACCES);
}

TEST_F(RulesTest, AFolderCountsItsNamesAndFolders) {
  const Ino folder = add_folder(top, "folder");
  add(folder, "file");
  EXPECT_EQ(inode(top).links, 3u);
  EXPECT_EQ(inode(folder).size, 1u);
  EXPECT_EQ(make(removal(top, "folder")), EISDIR);
  EXPECT_EQ(make(removal(top, "folder", Mutation::kFolder)), ENOTEMPTY);
  EXPECT_EQ(make(removal(folder, "file", Mutation::kFolder)), ENOTDIR);
  EXPECT_EQ(make(removal(folder, "file")), 0);
  EXPECT_EQ(make(removal(top, "folder", Mutation::kFolder)), 0);
  EXPECT_EQ(inode(top).links, 2u);
  EXPECT_EQ(inode(folder).links, 0u);
  EXPECT_EQ(make(creation(folder, "too late")), ENOENT);
}

TEST_F(RulesTest, OnlyRemovingAFolderReliesOnItsNeighbours) {
  const Ino folder = add_folder(top, "folder");
  for (const auto& [ino, aspect] : relied_on) EXPECT_EQ(aspect, Aspect::access);
  ASSERT_EQ(make(removal(top, "folder", Mutation::kFolder)), 0);
  EXPECT_EQ(relied_on.back(), std::pair(folder, Aspect::content));
}

TEST_F(RulesTest, RenameReplacesAndMoves) {
  const Ino a = add_folder(top, "a"), b = add_folder(top, "b"), moved = add_folder(a, "x");
  const Ino replaced = add_folder(b, "y");
  EXPECT_EQ(rename(a, "x", b, "y", Mutation::kNoReplace), EEXIST);
  EXPECT_EQ(rename(a, "x", b, "y"), 0);
  EXPECT_EQ(at(a, "x"), Ino::none);
  EXPECT_EQ(at(b, "y"), moved);
  EXPECT_EQ(inode(moved).parent, b);
  EXPECT_EQ(inode(replaced).links, 0u);
  EXPECT_EQ(std::pair(inode(a).links, inode(b).links), std::pair(2u, 3u));
}

TEST_F(RulesTest, RenameMakesNoCycle) {
  const Ino b = add_folder(add_folder(top, "a"), "b");
  add_folder(b, "c");
  EXPECT_EQ(rename(top, "a", b, "a"), EINVAL);
  EXPECT_EQ(rename(b, "c", top, "a"), ENOTEMPTY);
  EXPECT_EQ(rename(b, "c", top, "a", Mutation::kExchange), EINVAL);
}

TEST_F(RulesTest, ExchangeSwapsAFileAndAFolder) {
  const Ino a = add_folder(top, "a"), folder = add_folder(a, "x"), file = add(top, "y");
  EXPECT_EQ(rename(a, "x", top, "absent", Mutation::kExchange), ENOENT);
  EXPECT_EQ(rename(a, "x", top, "y"), ENOTDIR);
  EXPECT_EQ(rename(a, "x", top, "y", Mutation::kExchange), 0);
  EXPECT_EQ(std::pair(at(a, "x"), at(top, "y")), std::pair(file, folder));
  EXPECT_EQ(std::pair(inode(a).links, inode(top).links), std::pair(2u, 4u));
}

TEST_F(RulesTest, RenamingOntoAnotherLinkChangesNothing) {
  const Ino file = add(top, "a");
  Mutation link{.verb = Verb::link, .ino = file, .folder = top, .name = "b"};
  EXPECT_EQ(make(link, kBob), EPERM);
  EXPECT_EQ(make(link), 0);
  const Inode before = inode(file);
  EXPECT_EQ(rename(top, "a", top, "b"), 0);
  EXPECT_EQ(at(top, "a"), file);
  EXPECT_EQ(inode(file), before);
  EXPECT_EQ(before.links, 2u);
}

TEST_F(RulesTest, StickyAndSetgidFolders) {
  const Ino folder = add(top, "shared", S_IFDIR | S_ISVTX | S_ISGID | 0777, kRoot);
  const Ino file = add(folder, "anns", S_IFREG | S_ISGID | 0755);
  EXPECT_EQ(inode(file).gid, 0u);
  EXPECT_FALSE(inode(file).mode & S_ISGID);
  EXPECT_TRUE(inode(add_folder(folder, "below")).mode & S_ISGID);
  EXPECT_EQ(make(removal(folder, "anns"), kBob), EPERM);
  EXPECT_EQ(make(removal(folder, "anns")), 0);
}

TEST_F(RulesTest, WhoMaySetAttributes) {
  const Ino file = add(top, "file", S_IFREG | 0666);
  const auto set = [&](uint32_t flags, const Identity& user) {
    return make({.verb = Verb::set_attributes, .flags = flags, .ino = file, .uid = 2, .gid = 2},
                user);
  };
  EXPECT_EQ(set(Mutation::kSetMtime | Mutation::kTimesAreNow, kBob), 0);
  EXPECT_EQ(set(Mutation::kSetMtime, kBob), EPERM);
  EXPECT_EQ(set(Mutation::kSetMode, kBob), EPERM);
  EXPECT_EQ(set(Mutation::kSetUid, kAnn), EPERM);
  EXPECT_EQ(set(Mutation::kSetGid, kAnn), EPERM);
  EXPECT_EQ(set(Mutation::kSetUid, kRoot), 0);
  EXPECT_EQ(inode(file).uid, 2u);
}

TEST_F(RulesTest, EachAspectCountsOnlyItsOwnChanges) {
  const Ino file = add(top, "file");
  const auto versions = [&] {
    const Inode& now = inode(file);
    return std::array{now.version, now.access_version, now.content_version};
  };
  make({.verb = Verb::write, .ino = file, .offset = 10, .data = "abc"});
  make({.verb = Verb::write, .flags = Mutation::kAppend, .ino = file, .data = "de"});
  EXPECT_EQ(inode(file).size, 15u);
  EXPECT_EQ(versions(), (std::array<Version, 3>{2, 0, 2}));
  make({.verb = Verb::set_attributes, .flags = Mutation::kSetMode, .ino = file, .mode = 0600});
  rename(top, "file", top, "renamed");
  EXPECT_EQ(versions(), (std::array<Version, 3>{4, 1, 2}));
}

TEST_F(RulesTest, WritesAreCheckedAndDropPrivilege) {
  const Ino file = add(top, "file", S_IFREG | S_ISUID | S_ISGID | 0755);
  Mutation write{.verb = Verb::write, .ino = file, .data = "x"};
  EXPECT_EQ(make(write, kBob), EACCES);
  EXPECT_EQ(make(write), 0);
  EXPECT_EQ(inode(file).mode, S_IFREG | 0755u);
  EXPECT_EQ(inode(file).access_version, 1u);
  for (const uint64_t offset : {kMaxFileSize, UINT64_MAX}) {
    write.offset = offset;
    EXPECT_EQ(make(write), EFBIG);
  }
  EXPECT_EQ(make({.verb = Verb::resize, .ino = top}), EISDIR);
}

}  // namespace
}  // namespace ahead
