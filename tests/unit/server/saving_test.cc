// Answers that leave when the log has an entry, before the store does.
#include "server/rig.h"

namespace ahead::server {
namespace {

using SavingTest = Rig;

TEST_F(SavingTest, AVerdictWaitsForTheLogAndNotForTheStore) {
  const Ino file = ann.new_ino();
  send(ann, batch(ann, {create(Ino::root, "f", file), append(file, "one")}));
  sequencer->close_entry();
  sequencer->saved(store->applied());
  EXPECT_TRUE(ann.heard.empty());
  sequencer->saved(sequencer->last_closed());
  EXPECT_EQ(ann.heard.size(), 1);

  // The store still lacks the rows and the chunk, so the sequencer must have kept them.
  for (int i = 0; i < 10; i++) sequencer->close_entry();
  send(bob, batch(bob, {name_is(Ino::root, "f", file)}));
  ASSERT_EQ(bob.heard.size(), 1);
  EXPECT_EQ(std::get<Judgement>(bob.heard[0]).verdict.outcome, Outcome::passed);
  EXPECT_TRUE(passes(ann, {append(file, "two")}));
  EXPECT_EQ(row(file)->inode.content, hash_chunk("onetwo"));
}

TEST_F(SavingTest, ARevocationIsAnsweredOnlyOnceItIsInForce) {
  ann.caller->is_server = true;
  send(ann, Request{1, Revoke{77}});
  sequencer->close_entry();
  sequencer->saved(sequencer->last_closed());
  EXPECT_TRUE(ann.heard.empty());
  commit();
  EXPECT_EQ(ann.heard.size(), 1);
}

}  // namespace
}  // namespace ahead::server
