#include "run/state/store_log.h"

#include <gtest/gtest.h>

#include <memory>
#include <random>
#include <vector>

namespace ahead::run {
namespace {

class StoreLogTest : public testing::Test {
 protected:
  StoreLogTest() { log_->set_far_part(far_.get()); }

  void store(size_t at, size_t size, char value) {
    log_->add(&memory_[at], size);
    std::fill_n(&memory_[at], size, value);
  }
  bool put_back() {
    return log_->put_back([](const void*) { return false; });
  }

  std::unique_ptr<StoreLog> log_ = std::make_unique<StoreLog>();
  std::unique_ptr<char[]> far_{new char[StoreLog::kFarBytes]};
  std::vector<char> memory_ = std::vector<char>(kMiB);
};

TEST_F(StoreLogTest, PutsBackOverlappingStoresOfAnySizeAndNumber) {
  std::mt19937 random(1);
  for (int section = 0; section < 300; section++) {
    const std::vector<char> before = memory_;
    for (int stores = random() % 1000; stores > 0; stores--)
      store(random() % 100, random() % (random() % 200 ? 17 : 40'000), random());
    if (section % 2) {
      log_->clear();
      continue;
    }
    ASSERT_TRUE(put_back());
    ASSERT_EQ(memory_, before);
  }
}

TEST_F(StoreLogTest, PutsBackWhatFillsTheNearPartExactly) {
  for (const int more : {0, 1}) {
    for (int i = 0; i < 512 + more; i++) store(i, 16, 1);
    ASSERT_TRUE(put_back());
    EXPECT_EQ(memory_, std::vector<char>(kMiB));
  }
}

TEST_F(StoreLogTest, LeavesWhatIsToStay) {
  store(0, 1, 1), store(1, 1, 1);
  ASSERT_TRUE(log_->put_back([&](const void* place) { return place == &memory_[1]; }));
  EXPECT_EQ(memory_[0], 0);
  EXPECT_EQ(memory_[1], 1);
}

TEST_F(StoreLogTest, PutsNothingBackIfItCouldNotHoldEverything) {
  for (size_t i = 0; i <= StoreLog::kFarBytes / kMiB; i++) store(0, kMiB, 1);
  store(0, 1, 2);
  EXPECT_FALSE(put_back());
  EXPECT_EQ(memory_[0], 2);
}

}  // namespace
}  // namespace ahead::run
