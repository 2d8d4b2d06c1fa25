#include <gtest/gtest.h>

#include <map>
#include <random>
#include <thread>

#include "base/durable.h"
#include "server/store/database.h"

namespace ahead::server {
namespace {

using Rows = std::map<std::string, std::string>;

struct MemTable : testing::Test {
  ~MemTable() override {
    database.reset();
    EXPECT_TRUE(remove_tree(folder));
  }

  void put(const Rows& rows) {
    rocksdb::WriteBatch batch;
    for (const auto& [key, value] : rows)
      value.empty() ? batch.Delete(database->rows(), key) : batch.Put(database->rows(), key, value);
    ASSERT_TRUE(database->write(batch));
  }

  std::string folder = mkdtemp((testing::TempDir() + "store-XXXXXX").data());
  std::unique_ptr<Database> database = std::move(*Database::open(folder, kMiB));
};

std::string name_in(uint64_t folder, std::string_view name) {
  return std::string(std::string_view(name_key(Ino{folder}, name)));
}

Rows scan(const State& state, std::string_view prefix, std::string_view from = {}) {
  Rows rows;
  state.scan(prefix, from, [&](std::string_view key, std::string_view value) {
    EXPECT_TRUE(rows.empty() || rows.rbegin()->first < key);
    rows.emplace(key, value);
    return true;
  });
  return rows;
}

// Keys differ in their last zeros, only beyond their 16th byte, or are too long for a length of one
// byte. A few have thousands of versions.
TEST_F(MemTable, ShowsEachSnapshotWhatAMapWould) {
  std::mt19937_64 random(1);
  const auto some_key = [&] {
    if (random() % 4 == 0) return name_in(1, std::string(random() % 10, '\0'));
    const std::string stem(std::array{0, 7, 200}[random() % 3], '\xff');
    return name_in(2 + random() % 100, stem + std::to_string(random() % 400));
  };
  Rows now;
  std::vector<std::pair<std::unique_ptr<State>, Rows>> views;
  const auto check = [&](const State& state, const Rows& rows) {
    const std::string key = some_key(), prefix = key.substr(0, KeyBytes::kHeadBytes);
    const auto row = rows.find(key);
    ASSERT_EQ(state.read(key), row == rows.end() ? std::nullopt : std::optional(row->second));
    const auto end = rows.lower_bound(name_in(number_of(key) + 1, ""));
    ASSERT_EQ(scan(state, prefix, key), Rows(rows.lower_bound(key), end));
  };
  for (int round = 0; round < 3000; round++) {
    Rows changes;
    while (changes.size() < 50) changes[some_key()] = random() % 5 ? std::to_string(round) : "";
    put(changes);
    for (const auto& [key, value] : changes)
      value.empty() ? void(now.erase(key)) : void(now[key] = value);
    if (round % 600 == 5) views.emplace_back(database->state(true), now);
    if (round % 1000 > 200) continue;  // so that the writer has whole runs to sort
    check(*database->state(false), now);
    for (const auto& [view, then] : views) check(*view, then);
  }
  for (int flushes = 0; flushes < 2; flushes++) {
    EXPECT_EQ(scan(*database->state(false), "n"), now);
    for (const auto& [view, then] : views) EXPECT_EQ(scan(*view, "n"), then);
    ASSERT_TRUE(database->flush());
  }
}

TEST_F(MemTable, ReadersSeeWholeWritesWhileMoreArrive) {
  constexpr int kWrites = 4000;
  std::atomic<int> written = 0;
  const auto read = [&] {
    for (int least = 0; least < kWrites;) {
      least = written;
      const auto view = database->state(true);
      const int count = std::stoi(view->read(name_in(0, "count")).value_or("0"));
      ASSERT_GE(count, least);
      ASSERT_EQ(scan(*view, name_in(count, "")).size(), count > 0 ? 20 : 0);
      ASSERT_EQ(view->read(name_in(count, "7")).has_value(), count > 0);
      ASSERT_TRUE(scan(*view, name_in(count + 1, "")).empty());
    }
  };
  const std::jthread one(read), two(read);
  for (int count = 1; count <= kWrites; count++) {
    Rows rows = {{name_in(0, "count"), std::to_string(count)}};
    for (int name = 0; name < 20; name++) rows[name_in(count, std::to_string(name))] = "x";
    put(rows);
    written = count;
    if (count == kWrites - 100) {
      EXPECT_TRUE(database->flush());
    }
  }
}

}  // namespace
}  // namespace ahead::server
