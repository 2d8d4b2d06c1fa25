#include "run/state/body.h"

#include <deque>
#include <random>

#include "mapped_job.h"

namespace ahead::run {
namespace {

void carry_out(const Patch& patch, std::string& file) {
  if (patch.verb == Verb::resize) {
    std::fill(file.begin() + patch.offset, file.end(), '\0');
  } else {
    file.replace(patch.offset, patch.length, patch.data, patch.length);
  }
}

// Patches start and end at multiples of the parameter.
class BodyTest : public MappedJob, public testing::WithParamInterface<size_t> {
 protected:
  size_t rounded(size_t bytes) const { return bytes - bytes % GetParam(); }
};

TEST_P(BodyTest, ReadsAsTheFileWouldWhilePatchesComeAndGoAtBothEnds) {
  constexpr size_t kSize = 400'000, kLongest = 9000;
  std::mt19937 random(1);
  std::string noise(kSize, '\0');
  for (char& byte : noise) byte = static_cast<char>(random());
  std::string saved(noise.rbegin(), noise.rend());
  std::deque<Patch> patches;
  Body body;
  size_t near = 0, holders = 0;
  for (int turn = 0; turn < 4000; turn++) {
    const unsigned choice = random() % 10;
    if (turn % 50 == 0) near = random() % (kSize - 4 * kLongest);
    if (choice < 7 || patches.empty()) {
      body.push(patches.emplace_back(Patch{.verb = random() % 500 ? Verb::write : Verb::resize,
                                           .offset = rounded(near + random() % kLongest),
                                           .length = rounded(random() % kLongest),
                                           .data = &noise[random() % kLongest]}));
      if (choice == 0 && patches.back().verb == Verb::write)
        body.extend_newest(rounded(random() % kLongest));
    } else if (choice < 9) {
      body.remove(patches.back());
      patches.pop_back();
    } else {
      carry_out(patches.front(), saved);
      body.remove(patches.front());
      patches.pop_front();
    }
    if (turn % 4 != 0) continue;
    std::string expected = saved;
    for (const Patch& patch : patches) carry_out(patch, expected);
    const size_t offset = random() % (kSize - 4 * kLongest), length = random() % (4 * kLongest);
    std::string read = saved.substr(offset, body.showing_through(offset, length, kSize));
    read.resize(length);
    body.lay_over(read, offset);
    ASSERT_TRUE(read == expected.substr(offset, length)) << "turn " << turn;
    const size_t start = rounded(near + random() % kLongest);
    if (const Patch* holder = body.holder_of(start, 100)) {
      ASSERT_EQ(std::string(holder->data + (start - holder->offset), 100),
                expected.substr(start, 100));
      holders++;
    }
  }
  EXPECT_GT(holders, 100);
}

INSTANTIATE_TEST_SUITE_P(Grain, BodyTest, testing::Values(1, 4096));

}  // namespace
}  // namespace ahead::run
