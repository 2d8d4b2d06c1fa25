#include "client/fuse/threads/reader_throttle.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <semaphore>
#include <thread>
#include <vector>

#include "base/fd.h"

namespace ahead::client::mount {
namespace {

// A socket stands for /dev/fuse. The handler of an UNLINK waits until a STATFS has been read.
class ReaderThrottleTest : public testing::TestWithParam<int> {
 protected:
  ReaderThrottleTest() {
    int ends[2];
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends), 0);
    kernel_ = Fd(ends[0]), device_ = Fd(ends[1]);
    for (int count = 0; count < GetParam(); count++) workers_.emplace_back([this] { work(); });
  }
  ~ReaderThrottleTest() override { shutdown(kernel_.get(), SHUT_WR); }

  void send(uint32_t opcode, uint32_t caller) {
    const fuse_in_header request{.opcode = opcode, .pid = caller};
    ASSERT_EQ(write(kernel_.get(), &request, sizeof request), ssize_t{sizeof request});
  }

  uint32_t next_answer() {
    uint32_t opcode = 0;
    EXPECT_EQ(read(kernel_.get(), &opcode, sizeof opcode), ssize_t{sizeof opcode});
    return opcode;
  }

 private:
  void work() {
    fuse_in_header request{};
    const auto take = [&] { return read(device_.get(), &request, sizeof request); };
    while (throttle_.read_request(device_.get(), request, take) > 0) {
      std::ignore = write(device_.get(), &request.opcode, sizeof request.opcode);
      if (request.opcode == FUSE_UNLINK) has_statfs_.acquire();
      if (request.opcode == FUSE_STATFS) has_statfs_.release();
    }
  }

  Fd kernel_, device_;
  ReaderThrottle throttle_;
  std::counting_semaphore<> has_statfs_{0};
  std::vector<std::jthread> workers_;
};

TEST_P(ReaderThrottleTest, ALoneCallersRequestThatWaitsHoldsUpNoOther) {
  for (int run = 0; run < 600; run += 7) {
    for (int count = 0; count < run; count++) {
      send(FUSE_LOOKUP, 1);
      ASSERT_EQ(next_answer(), FUSE_LOOKUP);
    }
    send(FUSE_UNLINK, 1);
    ASSERT_EQ(next_answer(), FUSE_UNLINK);
    send(FUSE_STATFS, run % 3);  // the kernel's, the same caller's, or another's
    ASSERT_EQ(next_answer(), FUSE_STATFS);
  }
}

INSTANTIATE_TEST_SUITE_P(Threads, ReaderThrottleTest, testing::Values(2, 3, 8));

}  // namespace
}  // namespace ahead::client::mount
