#include "wire/protocol/steps.h"

#include <gtest/gtest.h>

namespace ahead {
namespace {

auto fields(const Guess& g) { return std::tie(g.aspect, g.ino, g.name, g.value); }
auto fields(const Mutation& m) {
  return std::tie(m.verb, m.flags, m.time, m.ino, m.folder, m.name, m.to_folder, m.to_name, m.mode,
                  m.uid, m.gid, m.atime, m.mtime, m.offset, m.length, m.owner, m.data);
}

// Numbers jump both ways, since they are sent as differences.
const Step kSteps[] = {
    Guess{Aspect::name, Ino{9}, "present", UINT64_MAX},
    Guess{Aspect::name, Ino{3}, "absent", 0},
    Guess{Aspect::access, Ino{5}, {}, 1},
    Guess{Aspect::content, Ino{uint64_t{1} << 63}, {}, 2},
    Guess{Aspect::attributes, Ino{4}, {}, 3},
    Mutation{.verb = Verb::create,
             .time = INT64_MAX,
             .ino = Ino{8},
             .folder = Ino{1},
             .name = "n",
             .mode = 7,
             .data = "to"},
    Mutation{.verb = Verb::link, .time = -5, .ino = Ino{8}, .folder = Ino{2}, .name = "l"},
    Mutation{.verb = Verb::remove, .flags = Mutation::kFolder, .folder = Ino{7}, .name = "r"},
    Mutation{
        .verb = Verb::rename, .folder = Ino{2}, .name = "a", .to_folder = Ino{6}, .to_name = "b"},
    Mutation{.verb = Verb::set_attributes,
             .ino = Ino{2},
             .mode = 1,
             .uid = 2,
             .gid = 3,
             .atime = -4,
             .mtime = 5},
    Mutation{.verb = Verb::resize, .ino = Ino{2}, .offset = 10},
    Mutation{.verb = Verb::write, .ino = Ino{2}, .offset = 11, .data = "data"},
    Mutation{.verb = Verb::zero, .ino = Ino{2}, .offset = 12, .length = 13},
    Mutation{.verb = Verb::set_xattrs, .ino = Ino{2}, .data = "x"},
    Mutation{.verb = Verb::lock, .ino = Ino{2}, .mode = 1, .offset = 2, .length = 3, .owner = 4},
};

TEST(Steps, EveryKindComesBack) {
  StepWriter writer;
  for (const Step& step : kSteps) std::visit([&](const auto& one) { writer.add(one); }, step);
  EXPECT_EQ(writer.count(), std::size(kSteps));
  const std::string bytes = std::move(writer).finish();
  StepReader reader(bytes);
  for (const Step& sent : kSteps) {
    const Step* const step = reader.next();
    ASSERT_TRUE(step);
    const Step& got = *step;
    std::visit([&]<class T>(const T& one) { EXPECT_EQ(fields(std::get<T>(got)), fields(one)); },
               sent);
  }
  EXPECT_FALSE(reader.next());
  EXPECT_FALSE(reader.malformed());
}

TEST(Steps, PartOfAStepIsMalformed) {
  for (const Step& step : kSteps) {
    StepWriter writer;
    std::visit([&](const auto& one) { writer.add(one); }, step);
    const std::string bytes = std::move(writer).finish();
    for (size_t size = 1; size < bytes.size(); size++) {
      StepReader reader(std::string_view(bytes).substr(0, size));
      EXPECT_FALSE(reader.next());
      EXPECT_TRUE(reader.malformed());
    }
  }
}

TEST(Steps, AnUnknownKindIsMalformed) {
  for (const char tag : {7, 100}) {
    const std::string bytes = tag + std::string(20, '\0');
    StepReader reader(bytes);
    EXPECT_FALSE(reader.next());
    EXPECT_TRUE(reader.malformed());
  }
}

TEST(Steps, AGuessAboutANeighbourTakesThreeBytes) {
  StepWriter writer;
  writer.add(Guess{Aspect::content, Ino{uint64_t{1} << 40}, {}, 1});
  const size_t before = writer.size();
  writer.add(Guess{Aspect::content, Ino{(uint64_t{1} << 40) - 20}, {}, 1});
  EXPECT_EQ(writer.size() - before, 3u);
}

}  // namespace
}  // namespace ahead
