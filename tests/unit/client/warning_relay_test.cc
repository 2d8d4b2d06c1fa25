#include "client/daemon/warning_relay.h"

#include <gtest/gtest.h>

namespace ahead::client {
namespace {

struct WarningRelayTest : testing::Test {
  StreamId begin(const std::string& command) {
    const StreamId stream{++last_stream};
    relay.begin(stream, {.command = command},
                [this](const ToJob& message) { heard.push_back(message); });
    return stream;
  }
  void run_out_the_timers() {
    for (const auto& ring : std::exchange(timers, {})) ring();
  }

  const Subject header{Aspect::name, Ino::root, "common.h"}, status{Aspect::attributes, Ino::root};
  uint64_t last_stream = 0;
  std::map<StreamId, std::vector<Subject>> asked;
  std::vector<ToJob> heard;
  std::vector<std::function<void()>> timers;
  WarningRelay relay{
      {.tell =
           [this](VolumeId, const ToServer& message) {
             if (const auto* wish = std::get_if<AskWarnings>(&message))
               asked[wish->stream] = wish->facts;
           },
       .after = [this](Time, const std::function<void()>& ring) { timers.push_back(ring); }}};
};

TEST_F(WarningRelayTest, AWarningEndsOnceThoughItsTrueEndComesTooLate) {
  const StreamId job = begin("make");
  relay.ask({job, {status}});
  relay.receive(VolumeId::root, Warning{job, 7});
  run_out_the_timers();
  relay.receive(VolumeId::root, WarningEnd{job, 7, true});
  relay.welcomed(VolumeId::root);
  ASSERT_EQ(heard.size(), 2);
  EXPECT_EQ(std::get<WarningEnd>(heard[1]).warning, std::get<Warning>(heard[0]).id);
  EXPECT_FALSE(std::get<WarningEnd>(heard[1]).came_true);
}

TEST_F(WarningRelayTest, TheNextRunsOfAWarnedCommandInheritItsFactsForAWhile) {
  const StreamId first = begin("make");
  relay.ask({first, {header}});
  relay.receive(VolumeId::root, Warning{first, 1});
  relay.forget(first);
  EXPECT_TRUE(asked[first].empty());
  EXPECT_FALSE(asked.contains(begin("ls")));

  const StreamId heir = begin("make");
  EXPECT_EQ(asked[heir], std::vector{header});
  relay.ask({heir, {status}});
  EXPECT_EQ(asked[heir], (std::vector{header, status}));
  run_out_the_timers();
  EXPECT_EQ(asked[heir], std::vector{status});

  for (int quiet_run = 0; quiet_run < 10; quiet_run++) relay.forget(begin("make"));
  EXPECT_FALSE(asked.contains(begin("make")));
}

}  // namespace
}  // namespace ahead::client
