// The runtime's own memcpy and its like, against libc's. CMakeLists.txt gives them other names
// here.
#include <gtest/gtest.h>

#include <cstring>
#include <random>

extern "C" {
void* own_memcpy(void*, const void*, size_t);
void* own_memmove(void*, const void*, size_t);
void* own_memset(void*, int, size_t);
int own_memcmp(const void*, const void*, size_t);
void* own_memchr(const void*, int, size_t);
size_t own_strlen(const char*);
}

namespace {

// Beyond the size at which they change from words to string instructions.
constexpr size_t kLongest = 100, kFurthest = 20;

std::string random_bytes() {
  static std::mt19937 random;
  std::string bytes(kLongest + 2 * kFurthest, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

TEST(RuntimeLibc, CopiesAndFillsAtEverySizeAlignmentAndOverlap) {
  const std::string source = random_bytes();
  for (size_t size = 0; size <= kLongest; size++) {
    for (size_t to = 0; to <= 2 * kFurthest; to++) {
      std::string ours = random_bytes(), theirs = ours;
      ASSERT_EQ(own_memmove(&ours[to], &ours[kFurthest], size), &ours[to]);
      std::memmove(&theirs[to], &theirs[kFurthest], size);
      ASSERT_EQ(ours, theirs) << size << " bytes to " << to;
      ASSERT_EQ(own_memcpy(&ours[to], &source[1], size), &ours[to]);
      std::memcpy(&theirs[to], &source[1], size);
      ASSERT_EQ(ours, theirs) << size << " bytes to " << to;
      ASSERT_EQ(own_memset(&ours[to], 0x1ab, size), &ours[to]);
      std::memset(&theirs[to], 0xab, size);
      ASSERT_EQ(ours, theirs) << size << " bytes to " << to;
    }
  }
}

TEST(RuntimeLibc, ComparesBytesAsUnsigned) {
  for (size_t size = 1; size <= kLongest; size++) {
    for (size_t at = 0; at < size; at++) {
      std::string low = random_bytes(), high = low;
      low[at] = '\x7f', high[at] = '\x80';
      ASSERT_LT(own_memcmp(low.data(), high.data(), size), 0);
      ASSERT_GT(own_memcmp(high.data(), low.data(), size), 0);
      ASSERT_EQ(own_memcmp(high.data(), low.data(), at), 0);
    }
  }
}

TEST(RuntimeLibc, FindsTheFirstMatchAndNoneBeyondTheEnd) {
  for (size_t size = 0; size <= kLongest; size++) {
    const std::string bytes = random_bytes();
    for (int wanted = 0; wanted < 256; wanted++)
      ASSERT_EQ(own_memchr(&bytes[1], wanted, size), std::memchr(&bytes[1], wanted, size));
    ASSERT_EQ(own_strlen(std::string(size, '\xff').c_str()), size);
  }
}

}  // namespace
