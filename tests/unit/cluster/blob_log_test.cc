#include "server/cluster/blob_log.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/syscall.h>

#include <filesystem>

#include "base/durable.h"
#include "base/log.h"
#include "server/cluster/records.h"

namespace {
std::atomic<int> syncs = 0;
std::atomic<bool> sync_fails = false, read_fails = false;
}  // namespace

// These stand in for the C library's.
extern "C" int fdatasync(int fd) {
  syncs++;
  return sync_fails ? (errno = EIO, -1) : ::syscall(SYS_fdatasync, fd);
}
extern "C" ssize_t pread(int fd, void* bytes, size_t size, off_t at) {
  return read_fails ? (errno = EIO, -1) : ::syscall(SYS_pread64, fd, bytes, size, at);
}

namespace ahead::server::cluster {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

Blob blob_of(Position last, std::string bytes) {
  const BlobName name = name_for(last, bytes);
  return Blob::own(name, std::move(bytes));
}

// The parameter is the size of the blobs, and so their lane.
class BlobLogTest : public testing::TestWithParam<size_t> {
 protected:
  BlobLogTest() {
    AHEAD_CHECK(::mkdtemp(folder.data()));
    restart();
  }
  ~BlobLogTest() override {
    sync_fails = read_fails = false;
    std::filesystem::remove_all(folder);
  }

  void restart() { log.emplace(folder); }
  static Blob blob(Position last) {
    return blob_of(last, concat("blob ", last, " ", std::string(GetParam(), 'x')));
  }
  void append(const Blob& one) {
    log->append(one, [this](const Status& status) { (status ? saved : failed)++; });
  }
  void save() { log->save(BlobLog::Kind::small), log->save(BlobLog::Kind::large); }
  void put(const Blob& one) { append(one), save(); }
  // 0 if it has the right bytes.
  int error_of(const Blob& one) {
    const Result<Blob> got = log->get(one.name);
    return !got ? got.error().code : got->bytes == one.bytes ? 0 : -1;
  }
  std::vector<std::string> files() const { return *list_folder(folder); }
  // At so many bytes from `text`, in the only file.
  void flip(std::string_view text, int distance) const {
    const std::string path = folder + "/" + files().at(0), bytes = *read_file(path);
    const auto at = static_cast<off_t>(bytes.find(text)) + distance;
    const char flipped = static_cast<char>(bytes.at(at) ^ 1);
    ASSERT_EQ(::pwrite(open_file(path, O_WRONLY)->get(), &flipped, 1, at), 1);
  }

  std::string folder = testing::TempDir() + "blobs-XXXXXX";
  std::optional<BlobLog> log;
  int saved = 0, failed = 0;
};
INSTANTIATE_TEST_SUITE_P(Sizes, BlobLogTest, testing::Values(3000, kLeastPackedPieceBytes));

TEST_P(BlobLogTest, AllThatHaveGatheredShareOneFileAndOneSync) {
  syncs = 0;
  for (Position last = 1; last <= 20; last++) append(blob(last));
  append(blob(7));
  EXPECT_EQ(saved, 0);
  EXPECT_EQ(error_of(blob(7)), EAGAIN);
  EXPECT_EQ(log->get(blob(7).name, true)->bytes, blob(7).bytes);
  save();
  EXPECT_EQ(std::tuple(saved, syncs.load(), log->unsaved_bytes()), std::tuple(21, 1, 0));
  EXPECT_THAT(files(), SizeIs(1));
  restart();
  for (Position last = 1; last <= 20; last++) EXPECT_EQ(error_of(blob(last)), 0);
  EXPECT_EQ(error_of(blob(21)), ENOENT);
}

TEST_P(BlobLogTest, AFileWhoseSyncHasFailedIsNeverSyncedAgain) {
  put(blob(1));
  sync_fails = true;
  put(blob(2));
  sync_fails = false;
  EXPECT_EQ(std::pair(saved, failed), std::pair(1, 1));
  EXPECT_EQ(error_of(blob(2)), ENOENT);
  put(blob(2));
  EXPECT_THAT(files(), SizeIs(2));
  EXPECT_EQ(std::pair(error_of(blob(1)), error_of(blob(2))), std::pair(0, 0));
}

TEST_P(BlobLogTest, OneThatAnEarlierProcessWroteIsWrittenAgainBeforeItCountsAsSaved) {
  put(blob(1));
  restart();
  EXPECT_EQ(error_of(blob(1)), 0);
  put(blob(1));
  EXPECT_THAT(files(), SizeIs(2));
}

TEST_P(BlobLogTest, ACopyForVersion12IsSavedFirstAndRemovedWithTheBlob) {
  const auto put_twice = [&](const Blob& one) {
    append(one);
    log->save(BlobLog::Kind::small, true), log->save(BlobLog::Kind::large, true);
  };
  log->sweep(0);
  syncs = 0;
  put_twice(blob(1));
  const BlobName name = blob(1).name;
  EXPECT_EQ(std::pair(saved, syncs.load()), std::pair(1, 2));
  const auto copy = read_file(concat(folder, "/1-", std::hex, name.hash[0], name.hash[1]));
  ASSERT_TRUE(copy);
  EXPECT_EQ(*copy, blob(1).bytes);
  log->sweep(1);
  EXPECT_THAT(files(), IsEmpty());

  put_twice(blob(2));
  restart();
  log->sweep(1);
  EXPECT_EQ(error_of(blob(2)), 0);
  log->sweep(2);
  EXPECT_THAT(files(), IsEmpty());
}

TEST_P(BlobLogTest, DamageCostsOnlyTheBlobThatItHits) {
  for (Position last = 1; last <= 5; last++) append(blob(last));
  save();
  flip("blob 2 ", -12), flip("blob 4 ", 100);  // its length, and its bytes
  restart();
  for (Position last = 1; last <= 5; last++) EXPECT_EQ(error_of(blob(last)), last % 2 ? 0 : ENOENT);
}

TEST_P(BlobLogTest, ADamagedOneIsWrittenAgain) {
  put(blob(1));
  flip("blob 1 ", 100);
  EXPECT_EQ(error_of(blob(1)), 0);  // from memory, once
  EXPECT_EQ(error_of(blob(1)), ENOENT);
  put(blob(1));
  EXPECT_EQ(error_of(blob(1)), 0);
  EXPECT_EQ(error_of(blob(1)), 0);
}

TEST_P(BlobLogTest, FramesWithinAUsersBytesCountForNothing) {
  // Its length would skip the next frame.
  const std::string forged = frame_header("small-1", blob(9).name, kBlobBytes);
  append(blob_of(1, concat("blob 1 ", forged, blob(1).bytes))), put(blob(2));
  flip("blob 1 ", -12);
  restart();
  EXPECT_EQ(error_of(blob(2)), 0);
}

TEST_P(BlobLogTest, AFileGoesOnceAllItsBlobsAreTrimmed) {
  put(blob(1)), put(blob(3));
  restart();
  put(blob(4)), put(blob(6));
  for (const auto& [trimmed, left] : {std::pair(2, 2), {3, 1}, {5, 1}}) {
    log->sweep(trimmed);
    EXPECT_THAT(files(), SizeIs(left)) << trimmed;
  }
  EXPECT_EQ(error_of(blob(6)), 0);
  log->sweep(6);
  EXPECT_THAT(files(), IsEmpty());
  put(blob(7));
  EXPECT_EQ(error_of(blob(7)), 0);
}

TEST_P(BlobLogTest, AFileThatCannotBeReadIsNeitherRemovedNorTakenToLackABlob) {
  put(blob(5));
  restart();
  read_fails = true;
  log->sweep(1);
  EXPECT_EQ(error_of(blob(5)), EIO);
  read_fails = false;
  log->sweep(1), log->sweep(1);
  EXPECT_EQ(error_of(blob(5)), 0);
}

TEST_P(BlobLogTest, ReadsAndSweepsTheFilesOfVersion12) {
  const auto stem = [](const BlobName& name) {
    return concat(name.last, "-", std::hex, name.hash[0], name.hash[1]);
  };
  const Blob loose = blob(1), packed = blob(2);
  ASSERT_TRUE(replace_file(folder + "/" + stem(loose.name), loose.bytes));
  ASSERT_TRUE(replace_file(folder + "/77.pack", concat("first", packed.bytes, "last")));
  ASSERT_TRUE(
      replace_file(concat(folder, "/", stem(packed.name), ".77.5.", packed.bytes.size()), ""));
  EXPECT_EQ(std::pair(error_of(loose), error_of(packed)), std::pair(0, 0));
  log->sweep(1);
  EXPECT_EQ(std::pair(error_of(loose), error_of(packed)), std::pair(ENOENT, 0));
  log->sweep(2);
  EXPECT_THAT(files(), IsEmpty());
}

TEST(Records, GiveTheirEntriesWhereverTheBlobsAreCut) {
  const std::vector<std::string> entries{"one", "", std::string(300, 'x')};
  const std::string body = body_of(entries);
  EXPECT_EQ(body, encode(entries));
  for (size_t cut = 1; cut < body.size(); cut++) {
    const std::array blobs{blob_of(0, body.substr(0, cut)), blob_of(1, body.substr(cut))};
    const auto find = [&](const BlobName& name) { return Result(blobs.at(name.last)); };
    LogRecord record{.first = 5, .end = {7}, .blobs = {blobs[0].name, blobs[1].name}};
    EXPECT_EQ(*entries_of(record, find), entries);
    record.blobs.pop_back();
    EXPECT_EQ(entries_of(record, find).error().code, EIO);
  }
}

TEST(Records, AreToldOnlyToThoseOfTheSameFoundingAndEpoch) {
  RecentRecords recent;
  recent.begin(FoundingId{1}, Epoch{2});
  recent.add(std::vector<LogRecord>{{.first = 5, .end = {7}}, {.first = 8, .end = {8}}});
  EXPECT_THAT(recent.get({FoundingId{1}, Epoch{2}, 4}), SizeIs(2));
  EXPECT_THAT(recent.get({FoundingId{1}, Epoch{2}, 7}), SizeIs(1));
  for (const Position after : {3, 5, 8})
    EXPECT_THAT(recent.get({FoundingId{1}, Epoch{2}, after}), IsEmpty());
  EXPECT_THAT(recent.get({FoundingId{9}, Epoch{2}, 4}), IsEmpty());
  EXPECT_THAT(recent.get({FoundingId{1}, Epoch{3}, 4}), IsEmpty());
}

}  // namespace
}  // namespace ahead::server::cluster
