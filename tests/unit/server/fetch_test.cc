#include <unistd.h>

#include "fs/blocks.h"
#include "server/frontend/reading/notification.h"
#include "server/rig.h"

namespace ahead::server {
namespace {

constexpr Ino kRoot = Ino::root;

struct FetchTest : Rig {
  FetchTest() {
    run(ann, {create(kRoot, "top", top, S_IFDIR | 0755), create(top, "sub", sub, S_IFDIR | 0755),
              create(sub, "file", file), append(file, "secret")});
  }

  // Whether bob can learn the file's content or its hash in any way.
  bool leaks() {
    const Hash hash = hash_chunk("secret");
    std::string told =
        encode(run(bob, {Guess{Aspect::content, file, {}, 99}, name_is(sub, "file", Ino::none)}));
    for (const Request::Question& question : std::vector<Request::Question>{
             FetchInodes{{file}, 99}, FetchPath{sub, {"file"}, 99}, FetchListing{sub, 99},
             FetchTree{{kRoot, sub}, 99, kMiB}, FetchContent{file, hash, {{0, 99}}}}) {
      told += encode(fetch(bob, question));
    }
    Notification notification(store->latest(), sub);
    if (notification.may_hear(bob.identity, *bob.caller->handles)) {
      notification.fill({}, {{file, true}}, kMiB);
      told += notification.for_user(bob.identity, *bob.caller->handles)->payload();
    }
    return told.find("secret") != told.npos || told.find(bytes_of(hash)) != told.npos;
  }

  Ino top = ann.new_ino(), sub = ann.new_ino(), file = ann.new_ino();
};

TEST_F(FetchTest, AFolderThatLacksANameIsNotListed) {
  fetch(ann, FetchListing{sub});
  EXPECT_TRUE(store->latest().sound());
  EntryWriter entry;
  entry.add({name_key(sub, "file"), std::nullopt});
  ASSERT_TRUE(store->apply(store->applied() + 1, std::array{entry.finish()}));
  fetch(ann, FetchListing{sub});
  EXPECT_FALSE(store->latest().sound());
}

TEST_F(FetchTest, ManyRangesOfAFileReadItsIndexOnce) {
  struct Counting final : State {
    explicit Counting(const State& real) : real(real) {}
    std::optional<std::string> read(std::string_view key) const override {
      chunks += table_of(key) == Table::chunks;
      return real.read(key);
    }
    void scan(std::string_view prefix, std::string_view from, const Visitor& visit) const override {
      real.scan(prefix, from, visit);
    }
    bool sound() const override { return real.sound(); }
    void report_damage(const Error& error) const override { real.report_damage(error); }

    const State& real;
    mutable size_t chunks = 0;
  } state(store->latest());
  FetchContent question{file, {}, {}, FetchContent::Parts::leaves};
  for (char letter = 'a'; letter <= 'z'; letter++) {
    ASSERT_TRUE(passes(ann, {append(file, std::string(kBlockBytes, letter))}));
    question.ranges.push_back({question.ranges.size() * kBlockBytes, kBlockBytes});
  }
  question.root = row(file)->inode.content;
  Fetch fetch(state, ann.identity, *ann.caller->handles, question);
  std::string got;
  for (bool more = true; more;) {
    const Reply reply = fetch.next();
    for (const Chunk& chunk : reply.facts.chunks) got += chunk.bytes;
    more = reply.more;
  }
  EXPECT_TRUE(got == content(file).substr(0, question.ranges.size() * kBlockBytes));
  EXPECT_EQ(state.chunks, question.ranges.size() + 1);
}

TEST_F(FetchTest, NumbersAndHashesGrantNothing) {
  EXPECT_TRUE(leaks());
  run(ann, {chmod(file, 0600)});
  EXPECT_FALSE(leaks());
  run(ann, {chmod(file, 0666), chmod(top, 0700)});
  EXPECT_FALSE(leaks());
  EXPECT_FALSE(passes(bob, {name_is(sub, "file", file)}));
  EXPECT_EQ(error_of(bob, append(file, "x")), ESTALE);

  run(ann, {Mutation{.verb = Verb::link, .ino = file, .folder = kRoot, .name = "open"}});
  EXPECT_TRUE(leaks());
  run(ann, {Mutation{.verb = Verb::rename,
                     .folder = kRoot,
                     .name = "open",
                     .to_folder = top,
                     .to_name = "closed"}});
  EXPECT_FALSE(leaks());
}

TEST_F(FetchTest, APathComesInOneAnswer) {
  const Reply found = fetch(bob, FetchPath{kRoot, {"top", "sub", "file"}, 99});
  EXPECT_EQ(found.facts.inodes.size(), 4u);
  EXPECT_EQ(found.facts.chunks.at(0).bytes, "secret");
  const Reply absent = fetch(bob, FetchPath{kRoot, {"top", "no", "file"}});
  EXPECT_EQ(absent.error, 0);
  EXPECT_EQ(absent.facts.names.at(1).names.at(0).ino, Ino::none);
}

TEST_F(FetchTest, ALongListingComesInPagesAndATreeStopsAtItsBudget) {
  std::deque<std::string> names;
  std::vector<Step> steps;
  for (int i = 0; i < 9000; i++) {
    steps.push_back(create(top, names.emplace_back(std::to_string(i)), ann.new_ino()));
  }
  ASSERT_TRUE(passes(ann, steps));
  const std::vector<Names> pages = fetch(bob, FetchListing{top}).facts.names;
  ASSERT_GT(pages.size(), 1u);
  size_t count = 0;
  for (const Names& page : pages) {
    count += page.names.size();
    EXPECT_EQ(page.first_page, &page == &pages.front());
    EXPECT_EQ(page.last_page, &page == &pages.back());
  }
  EXPECT_EQ(count, 9001u);

  EXPECT_EQ(fetch(bob, FetchTree{{kRoot}, 99, 1000}).unvisited, std::vector{top});
  EXPECT_EQ(fetch(bob, FetchTree{{top}, 99, 1000}).unvisited, std::vector{sub});
  const Reply rest = fetch(bob, FetchTree{{sub}, 99, 1000});
  EXPECT_EQ(rest.facts.names.at(0).folder, sub);
  EXPECT_EQ(rest.facts.chunks.size(), 1u);
}

TEST_F(FetchTest, ASupersededRootGetsTheNewContent) {
  run(ann, {append(file, std::string(2 * kBlockBytes, 'x'))});
  const Reply reply = fetch(
      bob, FetchContent{
               file, hash_chunk("secret"), {{2 * kBlockBytes, 1}}, FetchContent::Parts::leaves});
  ASSERT_EQ(reply.facts.chunks.size(), 2u);
  EXPECT_EQ(hash_chunk(reply.facts.chunks[0].bytes), reply.facts.inodes.at(0).content);
  EXPECT_EQ(reply.facts.chunks[1].bytes, "xxxxxx");
}

}  // namespace
}  // namespace ahead::server
