#include "server/cluster/etcd_log.h"

#include <gtest/gtest.h>

namespace ahead::server::cluster {
namespace {

LogRecord after(Head before, Position entries, size_t bytes) {
  return {.first = before.position + 1,
          .end = {before.position + entries, before.offset + bytes + kRecordOverheadBytes},
          .body = std::string(bytes, 'x')};
}

TEST(EtcdLog, ARecordUnderAWrongKeyIsNoticed) {
  const LogRecord a = after({}, 2, 10), b = after(a.end, 3, 20), c = after(b.end, 1, 30),
                  d = after(c.end, 2, 40), of_another_volume = after(a.end, 3, 21);
  const auto passes = [&](const std::vector<LogRecord>& records, Position applied) {
    return are_in_sequence(records, applied, d.end);
  };
  EXPECT_TRUE(passes({a, b, c, d}, 0));
  EXPECT_TRUE(passes({b, c}, 3));
  EXPECT_FALSE(passes({}, 0));
  EXPECT_FALSE(passes({b, c, d}, 0));
  EXPECT_FALSE(passes({a, c, b, c}, 0));
  EXPECT_FALSE(passes({b, a, b}, 2));
  EXPECT_FALSE(passes({a, b}, 2));
  EXPECT_FALSE(passes({a, of_another_volume, c}, 0));
  EXPECT_FALSE(passes({c, after(c.end, 2, 41)}, 5));
}

}  // namespace
}  // namespace ahead::server::cluster
