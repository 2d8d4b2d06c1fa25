// What a sequencer holds against a user, or has promised to one, on three servers and under its
// successor.
#include <gmock/gmock.h>

#include <thread>

#include "base/log.h"
#include "hostile/lab.h"

namespace ahead::hostile {
namespace {

constexpr Ino kRoot = Ino::root;

// Returns the user's session with the next sequencer.
std::unique_ptr<RawClient> fail_over(Lab& lab, const std::string& name) {
  const int old = lab.leader();
  lab.command("server", concat(old, " kill"));
  for (int server = old;; std::this_thread::sleep_for(50ms)) {
    if ((server = server % 3 + 1) == old) continue;
    if (auto client = lab.connect(name, server); client->begin_session()) return client;
  }
}

// Whether a write may be dated before `meanwhile`, which comes first at the server.
bool is_backdated_past(RawClient& writer, Ino file, const std::function<void()>& meanwhile) {
  EXPECT_EQ(writer.run({}), 0);
  Batch batch = writer.next_batch(
      {Mutation{.verb = Verb::write, .time = wall_time().count(), .ino = file, .data = "up"}});
  batch.date = writer.judgement().verdict.clock;
  batch.dated_steps = 1;
  meanwhile();
  writer.send(batch);
  return writer.outcome() == 0;
}

TEST(Failover, TheNumberOfACollectedFileStaysUsed) {
  Lab lab(3, "--set 'orphan_grace = \"1s\"'");
  auto eve = lab.session("eve", "1003:1003");
  while (eve->welcome().version < kNewestVersion) eve = lab.session("eve");
  const Ino file = eve->create(kRoot, "notes", S_IFREG | 0644, "first");
  ASSERT_EQ(eve->run({Mutation{.verb = Verb::remove, .folder = kRoot, .name = "notes"}}), 0);
  while (eve->ask(FetchInodes{{file}}).error == 0) std::this_thread::sleep_for(100ms);
  eve = fail_over(lab, "eve");
  const Mutation again{
      .verb = Verb::create, .ino = file, .folder = kRoot, .name = "new", .mode = S_IFREG | 0644};
  EXPECT_EQ(eve->run({again}), EINVAL);
}

TEST(LiveBackup, IsAReadThatNoWriteIsBackdatedPast) {
  Lab lab;
  auto ann = lab.session("ann", "1001:1001");
  const Ino file = ann->create(kRoot, "flag", S_IFREG | 0600, "down");
  const std::string out = lab.scratch() + "/tape";
  ASSERT_EQ(shell(concat("ahead user add ", lab.folder(), " tape --backup --out ", out)).status, 0);
  RawClient tape(out + "/credentials", lab.address(1));
  tape.send(Hello{.session = SessionId{1}});
  ASSERT_TRUE(std::holds_alternative<Welcome>(tape.receive().value()));
  const auto root = lab.session("root");
  const Mutation closing{
      .verb = Verb::set_attributes, .flags = Mutation::kSetMode, .ino = kRoot, .mode = 0711};
  ASSERT_EQ(root->run({closing}), 0);
  ASSERT_EQ(ann->look_up("flag").ino, file);

  for (RawClient* reader : {root.get(), &tape}) {
    // A new sequencer takes no dates at first.
    while (!is_backdated_past(*ann, file, [] {})) std::this_thread::sleep_for(100ms);
    EXPECT_FALSE(
        is_backdated_past(*ann, file, [&] { EXPECT_EQ(reader->ask(FetchBackup{}).error, 0); }));
  }
}

}  // namespace
}  // namespace ahead::hostile
