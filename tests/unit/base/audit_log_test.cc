#include "base/audit_log.h"

#include <gmock/gmock.h>

namespace ahead {
namespace {

using namespace std::chrono_literals;
using testing::Contains;

struct AuditLogTest : testing::Test {
  std::vector<std::string> lines;
  AuditLog log{[this](const std::string& line) { lines.push_back(line); }};
  Clock::time_point now = Clock::time_point() + 24h;
};

TEST_F(AuditLogTest, OneUsersFloodIsCountedAndHidesNobodyElse) {
  for (int i = 0; i < 100'000; i++) log.record(AuditEvent::refusal, "eve", "eve refused", now);
  log.record(AuditEvent::refusal, "bob", "bob refused", now);
  log.record(AuditEvent::connection, "eve", "eve connected", now);
  log.report_omissions(now);
  EXPECT_EQ(lines.size(), 23u);
  EXPECT_THAT(lines, Contains("bob refused"));
  EXPECT_THAT(lines, Contains("eve connected"));
  EXPECT_EQ(lines.back(), "eve: 99980 more refusals not logged");

  log.record(AuditEvent::refusal, "eve", "later", now + 3s);
  EXPECT_EQ(lines.back(), "later");
}

TEST_F(AuditLogTest, ACrowdOfAddressesWritesAFewLinesASecondAndHidesNoUser) {
  constexpr int kSeconds = 100;
  for (int second = 0, address = 0; second < kSeconds; second++, now += 1s) {
    for (int i = 0; i < 3000; i++) {
      log.record(AuditEvent::handshake, std::to_string(address++), "stranger", now);
    }
    log.report_omissions(now);
  }
  EXPECT_LT(lines.size(), 500u + 8 * kSeconds);
  log.record(AuditEvent::refusal, "bob", "bob refused", now);
  EXPECT_EQ(lines.back(), "bob refused");
}

}  // namespace
}  // namespace ahead
