#include "client/cache/index.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <thread>

namespace ahead::client {
namespace {

using NameMap = std::map<std::string, Ino>;
constexpr Ino kFolder{7};

Inode folder_at(Version version, uint64_t size = 1, Ino ino = kFolder) {
  return {.ino = ino,
          .mode = S_IFDIR | 0755,
          .links = 2,
          .size = size,
          .version = version,
          .content_version = version};
}

// Every field follows from the version, so that a torn one shows.
Inode file_at(Ino ino, Version version) {
  Inode inode{.ino = ino, .mode = S_IFREG, .links = 1, .size = version * 3, .version = version};
  inode.content.bytes.fill(version);
  return inode;
}

std::vector<NameFact> facts(const NameMap& names) {
  std::vector<NameFact> all;
  for (const auto& [name, ino] : names) all.push_back({name, ino});
  return all;
}

std::optional<std::pair<Version, NameMap>> listed(CacheView view, Ino folder = kFolder) {
  std::vector<uint64_t> buffer(4096);
  char* const bytes = reinterpret_cast<char*>(buffer.data());
  const auto listing = view.list(folder, {bytes, buffer.size() * 8});
  if (!listing) return std::nullopt;
  NameMap names;
  for (size_t at = 0; at < listing->bytes;) {
    const auto& entry = *reinterpret_cast<const ListedName*>(bytes + at);
    names[std::string(entry.name())] = entry.ino;
    at += entry.bytes();
  }
  return std::pair(listing->version, names);
}

class IndexTest : public testing::Test {
 protected:
  std::unique_ptr<Index> index = std::move(*Index::create(1 * kMiB));
  CacheView view = index->view();
  Inode found;
};

TEST_F(IndexTest, AnInodeNeverGoesBack) {
  index->put_inode(file_at(Ino{9}, 5));
  index->forget_inode(Ino{9});
  index->put_inode(file_at(Ino{9}, 4));
  EXPECT_FALSE(view.find_inode(Ino{9}, found));
  index->put_inode(file_at(Ino{9}, 5));
  index->put_inode(file_at(Ino{9}, 3));
  ASSERT_TRUE(view.find_inode(Ino{9}, found));
  EXPECT_EQ(found, file_at(Ino{9}, 5));
}

TEST_F(IndexTest, APartialFolderKnowsOnlyWhatItWasTold) {
  index->put_inode(folder_at(3));
  index->put_name(kFolder, 3, {"here", Ino{9}});
  index->put_name(kFolder, 3, {"gone", Ino::none});
  EXPECT_EQ(view.find_name(kFolder, "here"), Ino{9});
  EXPECT_EQ(view.find_name(kFolder, "gone"), Ino::none);
  EXPECT_EQ(view.find_name(kFolder, "other"), std::nullopt);
  EXPECT_EQ(listed(view), std::nullopt);
}

TEST_F(IndexTest, AGapInTheChangesEndsTheListingButNotTheGuesses) {
  index->put_inode(folder_at(1));
  index->put_listing(kFolder, 1, facts({{"a", Ino{9}}}));
  index->change_names(kFolder, 2, 3, facts({{"c", Ino{11}}}));
  EXPECT_EQ(listed(view), std::nullopt);
  EXPECT_EQ(view.find_name(kFolder, "c"), Ino{11});
  EXPECT_EQ(view.find_name(kFolder, "b"), Ino::none);
  index->forget_name(kFolder, "b");
  EXPECT_EQ(view.find_name(kFolder, "b"), std::nullopt);
}

TEST_F(IndexTest, ALateListingKeepsNewerNames) {
  index->put_inode(folder_at(3));
  index->change_names(kFolder, 1, 3, facts({{"a", Ino::none}, {"c", Ino{11}}}));
  index->put_listing(kFolder, 1, facts({{"a", Ino{9}}, {"b", Ino{10}}}));
  EXPECT_EQ(view.find_name(kFolder, "a"), Ino::none);
  EXPECT_EQ(view.find_name(kFolder, "b"), Ino{10});
  EXPECT_EQ(view.find_name(kFolder, "c"), Ino{11});
  EXPECT_EQ(listed(view), std::nullopt);
}

TEST_F(IndexTest, ListingsAreExactAndNamesNeverGoBackHoweverFactsArrive) {
  std::mt19937 random(1);
  std::vector<NameMap> history{{}};
  std::vector<std::string> touched{""};
  size_t shown = 0;
  std::map<std::string, Version> told;  // the latest version at which each name was
  const auto at_version = [&](Version version, const std::string& name) {
    return history[version].contains(name) ? history[version][name] : Ino::none;
  };
  for (int round = 0; round < 30'000; round++) {
    if (random() % 4 == 0) {
      NameMap& next = history.emplace_back(NameMap(history.back()));
      const std::string& name = touched.emplace_back("name" + std::to_string(random() % 40));
      if (!next.erase(name)) next[name] = Ino{history.size() + 100};
    }
    const Version to = history.size() - 1 - random() % std::min<size_t>(history.size(), 3);
    const Version from = to - random() % std::min<size_t>(to + 1, 4);
    NameMap changes;
    for (Version at = from + 1; at <= to; at++) {
      changes[touched[at]] = history[to].contains(touched[at]) ? history[to][touched[at]] : Ino{};
    }
    const int choice = random() % 20;
    if (choice < 4) index->put_inode(folder_at(to, history[to].size()));
    if (choice == 4) index->put_listing(kFolder, to, facts(history[to]));
    if (choice == 5 && from < to) index->put_name(kFolder, to, facts(changes)[0]);
    if (choice == 6 && random() % 10 == 0) index->forget_name(kFolder, touched[to]);
    if (choice > 6 && from < to) index->change_names(kFolder, from, to, facts(changes));
    if (choice == 7) index->put_name(kFolder, to, {touched[from], at_version(to, touched[from])});
    if (choice == 7 && index->last_known(kFolder))
      told[touched[from]] = std::max(told[touched[from]], to);
    if (const std::string& name = touched[from]; const auto ino = view.find_name(kFolder, name)) {
      Version version = told[name];
      while (version < history.size() && at_version(version, name) != ino) version++;
      ASSERT_LT(version, history.size()) << name << " went back";
    }
    if (const auto listing = listed(view)) {
      ASSERT_EQ(listing->second, history[listing->first]);
      shown++;
    }
  }
  EXPECT_GT(shown, 10'000u);
}

TEST_F(IndexTest, StaysBoundedAndKeepsWhatIsUsed) {
  index->put_inode(file_at(Ino{5}, 1));
  for (uint64_t number = 100; number < 100'000; number++) {
    index->mark_used(Ino{5});
    index->put_inode(file_at(Ino{number}, 1));
    ASSERT_LT(index->bytes(), 2 * kMiB);
  }
  EXPECT_TRUE(view.find_inode(Ino{5}, found));
  EXPECT_FALSE(view.find_inode(Ino{100}, found));
  EXPECT_TRUE(view.find_inode(Ino{99'999}, found));
}

TEST_F(IndexTest, ReadersSeeNothingTornWhileMemoryIsReused) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "readers race with reuse by design, and throw away what they saw";
#endif
  const auto names_at = [](Version version) {
    NameMap names{{"always", Ino{9}}};
    for (Version at = version; at < version + 8; at++) names["n" + std::to_string(at)] = Ino{at};
    return names;
  };
  index->put_inode(folder_at(1));
  index->put_listing(kFolder, 1, facts(names_at(1)));
  index->put_inode(file_at(Ino{9}, 1));
  std::atomic<bool> done = false;
  std::jthread reader([&] {
    while (!done) {
      Inode inode;
      ASSERT_TRUE(view.find_inode(Ino{9}, inode));
      ASSERT_EQ(inode, file_at(Ino{9}, inode.version));
      ASSERT_EQ(view.find_name(kFolder, "always"), Ino{9});
      const auto listing = listed(view);
      ASSERT_TRUE(!listing || listing->second == names_at(listing->first));
    }
  });
  for (Version version = 2; version < 200'000; version++) {
    index->put_inode(file_at(Ino{9}, version));
    index->change_names(kFolder, version - 1, version,
                        facts({{"n" + std::to_string(version - 1), Ino::none},
                               {"n" + std::to_string(version + 7), Ino{version + 7}}}));
    if (version % 50 == 0) index->compact();
  }
  done = true;
}

}  // namespace
}  // namespace ahead::client
