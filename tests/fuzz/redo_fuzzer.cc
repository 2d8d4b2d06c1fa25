// Recovers a $TMPDIR from a redo log that a user has made up. The folder has links to a file and a
// folder beside it, and neither may change.
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "inventor.h"
#include "wire/local/redo_replay.h"

namespace ahead {
namespace {

namespace files = std::filesystem;

struct stat status_of(const std::string& path) {
  struct stat status {};
  AHEAD_CHECK(::lstat(path.c_str(), &status) == 0);
  return status;
}

std::string describe(const std::string& path) {
  const struct stat is = status_of(path);
  return encode(std::vector<uint64_t>{is.st_ino, is.st_mode, is.st_uid, is.st_gid, is.st_nlink,
                                      uint64_t(is.st_size), uint64_t(is.st_mtime)});
}

void remove_tree(const files::path& path) {
  if (files::is_directory(files::symlink_status(path))) {
    files::permissions(path, files::perms::owner_all);
    for (const auto& entry : files::directory_iterator(path)) remove_tree(entry);
  }
  files::remove(path);
}

RedoFrame invent_frame(Inventor& inventor, uint64_t batch, uint64_t& at,
                       const std::vector<uint64_t>& numbers) {
  RedoFrame frame{.batch = batch, .from = at - inventor.below(2), .released = at};
  frame.changes.resize(inventor.below(12));
  for (RedoChange& change : frame.changes) {
    change = inventor.make<RedoChange>();
    change.at = ++at;
    change.after = inventor.below(2) * at;
    change.verb = Verb(inventor.below(size_t(Verb::zero) + 1));
    for (uint64_t* file : {&change.file, &change.folder, &change.to_folder})
      *file = numbers[inventor.below(numbers.size())];
  }
  return frame;
}

void write_log(Inventor& inventor, const TempPlace& place, const std::vector<uint64_t>& numbers) {
  const auto log = open_file(place.redo(), O_RDWR | O_CREAT);
  RedoHeader header{.made = inventor.below(3), .start = sizeof header, .end = sizeof header};
  for (uint64_t batch = 1, at = 1; batch <= 3; batch++) {
    header.end =
        *write_redo_frame(log->get(), header.end, invent_frame(inventor, batch, at, numbers));
  }
  AHEAD_CHECK(::pwrite(log->get(), &header, sizeof header, 0) > 0);
  for (size_t damage = inventor.below(3); damage > 0; damage--) {
    const auto byte = inventor.make<uint8_t>();
    AHEAD_CHECK(::pwrite(log->get(), &byte, 1, off_t(inventor.below(header.end))) > 0);
  }
}

void recover_invented_log(Inventor& inventor, const std::string& top) {
  const TempPlace place{top + "/place"};
  const std::string beside = top + "/beside", victim = beside + "/file", hidden = place.hidden();
  files::create_directories(hidden + "/folder");
  files::create_directory(beside);
  for (const std::string& path : {victim, hidden + "/file"}) std::ofstream(path) << "text";
  for (const std::string& path : {victim, beside}) files::last_write_time(path, {});
  files::create_symlink(victim, hidden + "/link");
  files::create_symlink(beside, hidden + "/way");
  files::create_symlink("hidden", place.shown());

  std::vector<uint64_t> numbers{UINT64_MAX, UINT64_MAX - 1};
  for (const char* name : {"", "/folder", "/file", "/link", "/way", "/way/", "/way/file"})
    numbers.push_back(status_of(hidden + name).st_ino);
  inventor.names = {"new", "file", "folder", "link", "way", "way/file", "../../beside/file",
                    "",    ".."};
  inventor.numbers = {0,
                      1,
                      S_IFREG | 0666,
                      S_IFDIR | 0700,
                      S_IFLNK,
                      S_IFIFO | 0600,
                      Mutation::kExchange,
                      Mutation::kAppend,
                      Mutation::kSetMode,
                      Mutation::kSetUid,
                      Mutation::kSetMtime};
  write_log(inventor, place, numbers);

  const std::string before = describe(victim) + describe(beside);
  const Status outcome = recover_temp_folder(
      place, [&](StreamId, VolumeId) { return Result<uint64_t>(3 - inventor.below(4)); });
  AHEAD_CHECK(place.is_guarded() == (!outcome && outcome.error().code != kRedoLogUnusable));
  AHEAD_CHECK(describe(victim) + describe(beside) == before);
}

}  // namespace
}  // namespace ahead

// It has no more rights than a recovery has, so that what it finds can do no harm.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* bytes, size_t size) {
  const uid_t own = ::geteuid();
  AHEAD_CHECK(::seteuid(own ?: 65534) == 0);
  std::string top = "/tmp/ahead-fuzz-XXXXXX";
  AHEAD_CHECK(::mkdtemp(top.data()));
  ahead::Inventor inventor(bytes, size);
  ahead::recover_invented_log(inventor, top);
  ahead::remove_tree(top);
  AHEAD_CHECK(::seteuid(own) == 0);
  return 0;
}
