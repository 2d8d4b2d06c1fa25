#include "server/sequencer/state/slot_index.h"

#include <gtest/gtest.h>

#include <random>

namespace ahead::server {
namespace {

TEST(SlotIndex, FindsExactlyWhatIsThereThoughHashesCollide) {
  std::mt19937_64 random(1);
  SlotIndex index;
  std::vector<uint64_t> hashes(600);
  // Few shards, and long runs that wrap round their ends.
  for (uint64_t& hash : hashes) hash = (random() % 2) << 32 | uint32_t(random() % 200 - 100);
  std::vector<bool> present(hashes.size());
  for (int turn = 0; turn < 3000; turn++) {
    const uint32_t changed = random() % hashes.size();
    if (present[changed]) {
      index.erase(hashes[changed], changed);
    } else {
      index.insert(hashes[changed], changed);
    }
    present[changed].flip();
    for (uint32_t slot = turn % 10; slot < hashes.size(); slot += 10) {
      ASSERT_EQ(index.find(hashes[slot], [&](uint32_t found) { return found == slot; }),
                present[slot] ? slot : SlotIndex::kNone);
    }
  }
}

}  // namespace
}  // namespace ahead::server
