// What a user with a client of their own can do about quotas, snapshots and clones: nothing.
#include <gmock/gmock.h>

#include "base/log.h"
#include "hostile/lab.h"

namespace ahead::hostile {
namespace {

constexpr Ino kRoot = Ino::root;

void administer(const Lab& lab, const std::string& command, const std::string& words) {
  const Output done = shell(concat("ahead ", command, " ", lab.folder(), " / ", words));
  ASSERT_EQ(done.status, 0) << done.text;
}

Mutation copy_of(Ino original, Ino ino, std::string_view name) {
  return {.verb = Verb::create,
          .flags = Mutation::kCopies,
          .ino = ino,
          .folder = kRoot,
          .name = name,
          .to_folder = original,
          .mode = S_IFREG | 0600};
}

TEST(Snapshots, ShowNothingOfAFolderThatHasBeenClosedOnAnyServer) {
  Lab lab(3);
  const auto ann = lab.session("ann", "1001:1001"), eve = lab.session("eve", "1003:1003");
  const Ino project = ann->create(kRoot, "project", S_IFDIR | 0755);
  ann->create(project, "tapeout-plan", S_IFREG | 0644, "the secret design");
  administer(lab, "snapshot create", "then");
  const Inode folder = ann->look_up(".snapshot/then/project");
  const Inode file = ann->look_up(".snapshot/then/project/tapeout-plan");
  ASSERT_TRUE(is_frozen(file.ino));
  ASSERT_EQ(ann->run({Mutation{.verb = Verb::set_attributes,
                               .flags = Mutation::kSetMode,
                               .ino = project,
                               .mode = 0700}}),
            0);

  // She has the numbers, and a colleague's handles too.
  const PresentHandles handles{
      {{folder.ino, folder.version, folder.signature}, {file.ino, file.version, file.signature}}};
  const std::vector<Request::Question> questions = {
      FetchInodes{{file.ino, folder.ino, in_slot(SnapshotSlot::remains, file.ino)}, kMiB},
      FetchContent{file.ino, file.content, {{0, kMiB}}}, FetchListing{folder.ino, kMiB},
      FetchListing{folder.parent, kMiB},
      FetchTree{{kRoot, snapshots_folder_of(kRoot), folder.parent, folder.ino}, kMiB, kMiB}};
  for (int server = 1; server <= 3; server++) {
    const auto reader = lab.connect("eve", server);
    reader->send(handles);
    for (const Request::Question& question : questions) {
      for (const OfficeKey& key : reader->ask(question, true).office_keys)
        EXPECT_FALSE(in_snapshot(key.folder));
    }
    EXPECT_TRUE(reader->has_heard("project"));
    EXPECT_FALSE(reader->has_heard("secret design") || reader->has_heard("tapeout-plan"));
  }
  eve->send(handles);
  EXPECT_EQ(eve->run({Guess{Aspect::name, folder.ino, "tapeout-plan", uint64_t(file.ino)}}),
            kWrongGuess);
  EXPECT_EQ(eve->run({Guess{Aspect::content, file.ino, {}, file.content_version}}), kWrongGuess);
  EXPECT_EQ(eve->run({copy_of(file.ino, eve->new_ino(), "mine")}), ESTALE);
  EXPECT_EQ(eve->ask(FetchBackup{folder.parent}).error, EACCES);
  EXPECT_FALSE(eve->has_heard("secret design"));
}

TEST(Quotas, CannotBeRaisedOrGotRound) {
  Lab lab;
  administer(lab, "quota set", "1MiB --each-user");
  const auto ann = lab.session("ann", "1001:1001"), eve = lab.session("eve", "1003:1003");
  const Ino theirs = ann->create(kRoot, "theirs", S_IFREG | 0644, std::string(600 * kKiB, 'a'));
  const std::vector<Request::Question> orders = {
      SetQuota{kRoot, QuotaId{1003}, kGiB},
      CorrectUsage{kRoot, {1, {{QuotaId{1003}, -(1 << 30)}}}},
      CountUsage{kRoot},
      ListSnapshots{kRoot},
      CreateSnapshot{kRoot, "mine", 1},
      DeleteSnapshot{kRoot, 1},
      ScheduleSnapshots{kRoot, {"mine", kSecond, 1}}};
  for (const Request::Question& order : orders) EXPECT_EQ(eve->ask(order).error, EACCES);
  EXPECT_THAT(eve->ask(ListQuotas{kRoot}).quotas.value().quotas,
              testing::Each(testing::Field(&Quota::id, testing::Ne(QuotaId{1001}))));

  const Ino own = eve->new_ino(), unnamed = eve->new_ino();
  ASSERT_EQ(eve->run({copy_of(theirs, own, "own")}), 0);
  EXPECT_EQ(eve->run({copy_of(theirs, eve->new_ino(), "second")}), EDQUOT);
  EXPECT_EQ(eve->run({copy_of(theirs, eve->new_ino(), "")}), EDQUOT);
  EXPECT_EQ(
      eve->run({Mutation{
          .verb = Verb::set_attributes, .flags = Mutation::kSetUid, .ino = own, .uid = 1001}}),
      EPERM);
  // She fills a file while it has no name, makes room meanwhile, and names it once that is used.
  ASSERT_EQ(eve->run({Mutation{.verb = Verb::remove, .folder = kRoot, .name = "own"},
                      copy_of(theirs, unnamed, ""), copy_of(theirs, eve->new_ino(), "again")}),
            0);
  EXPECT_EQ(
      eve->run({Mutation{.verb = Verb::link, .ino = unnamed, .folder = kRoot, .name = "named"}}),
      EDQUOT);
  EXPECT_EQ(eve->run({Mutation{.verb = Verb::link, .ino = own, .folder = kRoot, .name = "back"}}),
            EDQUOT);
  EXPECT_EQ(shell("ahead fsck " + lab.folder()).status, 0);
}

TEST(BackupCredentials, ChangeNothing) {
  Lab lab;
  const auto ann = lab.session("ann", "1001:1001");
  ann->create(kRoot, "diary", S_IFREG | 0600, "dear diary");
  ASSERT_EQ(shell(concat("ahead user add ", lab.folder(), " tape --backup --out ", lab.scratch(),
                         "/tape"))
                .status,
            0);
  const Batch removal =
      ann->next_batch({Mutation{.verb = Verb::remove, .folder = kRoot, .name = "diary"}});
  const std::vector<ToServer> changes = {removal,
                                         DeduplicatedBatch{removal},
                                         EndStream{removal.stream},
                                         KeepOpen{{kRoot}},
                                         Request{1, LeaseInos{}},
                                         Request{1, Revoke{.name = "ann", .generation = 1}},
                                         Request{1, CreateSnapshot{kRoot, "mine", 1}},
                                         Request{1, SetQuota{kRoot, QuotaId::volume, 0}},
                                         Request{1, ManageVolumes{WriteVolumeTable{}}}};
  for (const ToServer& change : changes) {
    RawClient tape(lab.scratch() + "/tape/credentials", lab.address(1));
    tape.send(Hello{.session = SessionId{uint64_t(ann->new_ino())}});
    ASSERT_TRUE(std::holds_alternative<Welcome>(tape.receive().value()));
    tape.ask(FetchBackup{});
    EXPECT_TRUE(tape.has_heard("dear diary"));
    tape.send(change);
    EXPECT_TRUE(tape.is_dropped());
    EXPECT_TRUE(tape.has_heard("may only read"));
  }
  EXPECT_NE(ann->look_up("diary").ino, Ino::none);
}

}  // namespace
}  // namespace ahead::hostile
