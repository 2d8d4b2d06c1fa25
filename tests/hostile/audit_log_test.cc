// What the servers write in their logs about their users.
#include <gmock/gmock.h>

#include <thread>

#include "hostile/lab.h"

namespace ahead::hostile {
namespace {

using testing::ContainsRegex;

// Some lines are written just after the answer has left.
void expect_line(const Lab& lab, int server, const std::string& pattern) {
  const Clock::time_point deadline = Clock::now() + kPatience;
  while (!testing::Value(lab.log(server), ContainsRegex(pattern)) && Clock::now() < deadline) {
    std::this_thread::sleep_for(20ms);
  }
  EXPECT_THAT(lab.log(server), ContainsRegex(pattern));
}

TEST(AuditLog, NamesWhoConnectedWasRefusedOrAdministered) {
  Lab lab;
  const auto alice = lab.session("alice", "1001:1001"), eve = lab.session("eve", "1003:1003");
  const Ino file = alice->create(Ino::root, "secret-name", S_IFREG | 0600, "secret-content");
  eve->ask(FetchContent{file});
  eve->run({Mutation{.verb = Verb::write, .ino = file, .data = "secret-write"}});
  eve->ask(FetchInodes{{Ino{5}, Ino{6}}});
  eve->ask(FetchBackup{});
  eve->send(PresentHandles{{{file, 0, 1}}});
  eve->connection().send(std::string("no such message"));
  EXPECT_TRUE(eve->is_dropped());
  EXPECT_EQ(shell("ahead backup " + lab.folder() + " " + lab.scratch() + "/backup").status, 0);
  lab.revoke("eve");
  EXPECT_FALSE(lab.connect("eve", 1)->begin_session());

  const std::string by_eve = "audit: eve \\(uid 1003\\) at [0-9.:]+: ";
  const std::string by_administrator = "audit: administrator [^ ]+@[^ ]+ at [0-9.:]+: ";
  for (const std::string& pattern :
       {by_eve + "connected", by_eve + "was refused a request: Permission denied",
        by_eve + "was refused a change to inode " + std::to_string(static_cast<uint64_t>(file)),
        by_eve + "asked for 2 inodes that are missing or out of reach",
        by_eve + "asks for a backup", by_eve + "presented a forged file handle",
        by_eve + "was cut off: a message is malformed", by_eve + "disconnected",
        by_administrator + "asks for a backup", by_administrator + "asks to revoke eve",
        std::string("audit: refused eve at [0-9.:]+: .*revoked")}) {
    expect_line(lab, 1, pattern);
  }
  EXPECT_THAT(lab.log(1), testing::Not(testing::HasSubstr("secret")));
}

TEST(AuditLog, NamesWhoChangedTheCluster) {
  const Lab lab(3);
  const int leader = lab.leader(), follower = leader % 3 + 1;
  lab.command("server", std::to_string(follower) + " kill");
  shell("ahead cluster remove " + lab.folder() + " " + std::to_string(follower));
  EXPECT_THAT(lab.log(1) + lab.log(2) + lab.log(3),
              ContainsRegex("audit: administrator .*: asks to remove server"));
}

TEST(AuditLog, AFloodOfRefusalsWritesFewLines) {
  Lab lab;
  const auto eve = lab.session("eve", "1003:1003");
  const Clock::time_point start = Clock::now();
  for (int i = 0; i < 2000; i++) eve->ask(FetchBackup{});
  EXPECT_LT(std::ranges::count(lab.log(1), '\n'), 60 + (Clock::now() - start) / 1s);
  expect_line(lab, 1, "audit: eve \\(uid 1003\\): [0-9]+ more refusals not logged");
}

}  // namespace
}  // namespace ahead::hostile
