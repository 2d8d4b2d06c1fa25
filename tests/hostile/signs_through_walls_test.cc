// Neither an expiry nor a warning tells a user of what happens behind a wall.
#include <gmock/gmock.h>

#include <thread>

#include "hostile/lab.h"

namespace ahead::hostile {
namespace {

struct ShutOut : testing::TestWithParam<bool> {
  bool triggers() const { return GetParam(); }
};
INSTANTIATE_TEST_SUITE_P(, ShutOut, testing::Bool(),
                         [](const auto& run) { return run.param ? "trigger" : "control"; });

Mutation write_to(Ino file, std::string_view data) {
  return {.verb = Verb::write, .time = wall_time().count(), .ino = file, .data = data};
}

Mutation new_file(RawClient& user, Ino folder, std::string_view name) {
  return {.verb = Verb::create,
          .ino = user.new_ino(),
          .folder = folder,
          .name = name,
          .mode = S_IFREG | 0644};
}

// Eve polls a file that she once wrote. In the control she has never written it with an expiry.
TEST_P(ShutOut, AnExpiryTellsNothingOfAFileBehindAWall) {
  Lab lab;
  const auto ann = lab.session("ann", "1001:1001"), eve = lab.session("eve", "1003:1003");
  const Ino folder = ann->create(Ino::root, "folder", S_IFDIR | 0755);
  const Ino file = ann->create(folder, "file", S_IFREG | 0666, "text");
  const auto run_expired = [&](const std::vector<Step>& steps, Version version) {
    Batch batch = eve->next_batch(steps);
    batch.expires = Expiry{.file = file, .content_version = version};
    eve->send(batch);
    return eve->outcome();
  };
  std::this_thread::sleep_for(2s);  // until the sequencer trusts its clock
  const Version version = eve->look_up("folder/file").content_version;
  ASSERT_EQ(triggers() ? run_expired({write_to(file, "eve")}, version)
                       : eve->run({write_to(file, "eve")}),
            0);
  ASSERT_EQ(
      ann->run({Mutation{
          .verb = Verb::set_attributes, .flags = Mutation::kSetMode, .ino = folder, .mode = 0700}}),
      0);
  ASSERT_EQ(eve->ask(FetchInodes{{file}}).error, ESTALE);

  const int while_unchanged = run_expired({}, 0);
  ASSERT_EQ(ann->run({write_to(file, "secret")}), 0);
  EXPECT_EQ(run_expired({}, 0), while_unchanged);
}

// A job sends `chmod 700 folder; touch folder/fire` as one batch. In the control they are two.
TEST_P(ShutOut, AWarningNamesNothingThatIsMadeBehindAWall) {
  Lab lab;
  const auto ann = lab.session("ann", "1001:1001"), eve = lab.session("eve", "1003:1003");
  const Ino folder = ann->create(Ino::root, "folder", S_IFDIR | 0755);
  eve->send(
      AskWarnings{eve->stream(), {{Aspect::name, folder, "hire"}, {Aspect::name, folder, "fire"}}});
  ASSERT_EQ(eve->run({}), 0);
  const Mutation shut{
      .verb = Verb::set_attributes, .flags = Mutation::kSetMode, .ino = folder, .mode = 0700};
  const Mutation creation = new_file(*ann, folder, "fire");
  ASSERT_EQ(triggers() ? ann->run({shut, creation}) : ann->run({shut}) ?: ann->run({creation}), 0);
  while (eve->receive(500ms)) continue;
  EXPECT_EQ(eve->has_heard("fire"), eve->has_heard("hire"));
}

}  // namespace
}  // namespace ahead::hostile
