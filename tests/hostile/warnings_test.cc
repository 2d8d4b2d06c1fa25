// Asking for warnings must tell a user no more than reading would, and cost others little.
#include <gmock/gmock.h>

#include <future>
#include <random>

#include "base/log.h"
#include "hostile/lab.h"

namespace ahead::hostile {
namespace {

// Returns once the sequencer has taken note.
void ask_for(RawClient& user, std::vector<Subject> facts) {
  user.send(AskWarnings{user.stream(), std::move(facts)});
  ASSERT_EQ(user.run({}), 0);
}

// The listener must be warned of these steps. Returns their outcome.
int run_after_warning(RawClient& writer, RawClient& listener, const std::vector<Step>& steps) {
  auto outcome = std::async(std::launch::async, [&] { return writer.run(steps); });
  const ToClient warning = listener.receive().value_or(Pong{});
  listener.send(Mark{listener.stream(), std::get<Warning>(warning).id});
  EXPECT_TRUE(std::holds_alternative<WarningEnd>(listener.receive().value_or(Pong{})));
  return outcome.get();
}

Mutation write_to(Ino ino, std::string_view data) {
  return {.verb = Verb::write, .ino = ino, .data = data};
}

struct Warned : testing::Test {
  Mutation new_file(Ino folder, std::string_view name) const {
    return {.verb = Verb::create,
            .ino = ann->new_ino(),
            .folder = folder,
            .name = name,
            .mode = S_IFREG | 0644};
  }

  Lab lab;
  const std::unique_ptr<RawClient> ann = lab.session("ann", "1001:1001"),
                                   bob = lab.session("bob", "1002:1002");
};

TEST_F(Warned, AUserHearsOnlyContentThatHeMayRead) {
  const Ino closed = ann->create(Ino::root, "closed", S_IFREG | 0600);
  const Ino open = ann->create(Ino::root, "open", S_IFREG | 0644);
  ask_for(*bob, {{Aspect::content, closed}, {Aspect::content, open}});
  EXPECT_EQ(run_after_warning(*ann, *bob, {write_to(closed, "secret"), write_to(open, "public")}),
            0);
  EXPECT_TRUE(bob->has_heard("public"));
  EXPECT_FALSE(bob->has_heard("secret"));
}

TEST_F(Warned, AUserHearsNoNamesInAFolderThatHeMayNotList) {
  for (const uint32_t mode : {0700, 0711}) {
    const Ino folder = ann->create(Ino::root, concat(mode), S_IFDIR | mode);
    ask_for(*bob, {{Aspect::attributes, folder}, {Aspect::content, folder}});
    EXPECT_EQ(run_after_warning(*ann, *bob, {new_file(folder, "secret")}), 0);
  }
  EXPECT_FALSE(bob->has_heard("secret"));
}

TEST_F(Warned, AUserHearsNothingOfTheBatchThatShutsHimOut) {
  const Ino top = ann->create(Ino::root, "top", S_IFDIR | 0755);
  const Ino folder = ann->create(top, "folder", S_IFDIR | 0755);
  const Ino file = ann->create(folder, "file", S_IFREG | 0644);
  ask_for(*bob,
          {{Aspect::attributes, folder}, {Aspect::name, folder, "file"}, {Aspect::content, file}});
  const Mutation shut{
      .verb = Verb::set_attributes, .flags = Mutation::kSetMode, .ino = top, .mode = 0700};
  EXPECT_EQ(ann->run({shut, new_file(folder, "secret"), write_to(file, "secret")}), 0);
  EXPECT_FALSE(bob->receive(500ms));
  EXPECT_FALSE(bob->has_heard("secret"));
}

TEST_F(Warned, NonsenseStopsNoWriter) {
  const Ino folder = ann->create(Ino::root, "folder", S_IFDIR | 0755);
  const std::vector<uint64_t> numbers = {0, 1, 2, uint64_t(folder), 1ull << 40, 1ull << 63, ~0ull};
  const std::vector<std::string> names = {"", ".", "..", "a/b", {"\0", 1}, std::string(300, 'x')};
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  const auto any = [&](const auto& choices) { return choices[random() % choices.size()]; };
  for (int round = 0; round < 200; round++) {
    AskWarnings wish{StreamId{any(numbers)}, {{Aspect::attributes, folder}}};
    while (wish.facts.size() < 2 * kMaxWarnedFacts)
      wish.facts.push_back({static_cast<Aspect>(random() % 6), Ino{any(numbers)}, any(names)});
    bob->send(wish);
    bob->send(Mark{StreamId{any(numbers)}, any(numbers), any(numbers)});
    bob->send(Ping{});
    for (ToClient heard = Warning{}; !std::holds_alternative<Pong>(heard);) {
      heard = bob->receive().value_or(Refusal{});
      ASSERT_FALSE(std::holds_alternative<Refusal>(heard));
    }
    ASSERT_EQ(ann->run({new_file(folder, concat(round))}), 0);
  }
}

}  // namespace
}  // namespace ahead::hostile
