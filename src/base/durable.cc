#include "base/durable.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/fd.h"

namespace ahead::inline base {
namespace {

namespace stdfs = std::filesystem;

std::string parent_of(const std::string& path) {
  const std::string parent = stdfs::path(path).parent_path();
  return parent.empty() ? "." : parent;
}

}  // namespace

Status sync_path(const std::string& path) {
  const auto file = open_file(path, O_RDONLY);
  AHEAD_TRY(file);
  if (::fsync(file->get()) != 0) return system_error("fsync of " + path);
  return {};
}

Status make_folder(const std::string& path) {
  if (::access(path.c_str(), F_OK) == 0) return {};
  if (errno == ENOENT) AHEAD_TRY(make_folder(parent_of(path)));
  if (::mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) return system_error(path);
  return sync_path(parent_of(path));
}

Status replace_file(const std::string& path, std::string_view bytes) {
  const std::string draft = path + ".new";
  const auto file = open_file(draft, O_WRONLY | O_CREAT | O_TRUNC);
  AHEAD_TRY(file);
  Status written = write_all(file->get(), bytes);
  if (written && ::fdatasync(file->get()) != 0) written = system_error("fsync");
  if (written) return rename_path(draft, path);
  ::unlink(draft.c_str());
  return Error{written.error().code, path + ": " + written.error().message};
}

Status write_again(const std::string& path, uint64_t most_bytes) {
  constexpr size_t kLargestPage = 64 << 10;
  const auto file = open_file(path, O_RDWR);
  AHEAD_TRY(file);
  struct stat facts {};
  if (::fstat(file->get(), &facts) != 0) return system_error(path);
  std::string bytes(std::min<uint64_t>(facts.st_size, most_bytes), '\0');
  Status done = read_exactly(file->get(), bytes);
  bytes.resize(std::min(bytes.size(), bytes.find_last_not_of('\0') + 1 + kLargestPage));
  if (done && ::lseek(file->get(), 0, SEEK_SET) != 0) done = system_error("lseek");
  if (done) done = write_all(file->get(), bytes);
  if (done && ::fsync(file->get()) != 0) done = system_error("fsync");
  if (!done) return Error{done.error().code, path + ": " + done.error().message};
  return sync_path(parent_of(path));
}

Status make_whole_folder(const std::string& path,
                         const std::function<Status(const std::string&)>& fill) {
  std::error_code why;
  stdfs::path target = stdfs::weakly_canonical(stdfs::absolute(path, why), why);
  if (why) return system_error(path, why);
  if (!target.has_filename()) target = target.parent_path();
  if (stdfs::exists(target, why) &&
      !(stdfs::is_directory(target, why) && stdfs::is_empty(target, why))) {
    return Error{EEXIST, path + " exists, and is not empty"};
  }
  AHEAD_TRY(make_folder(target.parent_path()));
  std::string draft = target.string() + ".unfinished-XXXXXX";
  if (!::mkdtemp(draft.data())) return system_error(draft);
  Status made = fill(draft);
  if (made) made = rename_path(draft, target);
  if (!made) std::ignore = remove_tree(draft);
  return made;
}

Status rename_path(const std::string& from, const std::string& to) {
  if (::rename(from.c_str(), to.c_str()) != 0) return system_error(to);
  return sync_path(parent_of(to));
}

Status remove_tree(const std::string& path) {
  std::error_code why;
  auto removed = stdfs::remove_all(path, why);
  while (why && has_waited_for_descriptor(why.value())) removed = stdfs::remove_all(path, why);
  if (why) return system_error(path, why);
  return removed ? sync_path(parent_of(path)) : Status{};
}

Result<std::vector<std::string>> list_folder(const std::string& path) {
  std::vector<std::string> names;
  std::error_code why;
  stdfs::directory_iterator at(path, why);
  while (why && has_waited_for_descriptor(why.value())) at = stdfs::directory_iterator(path, why);
  for (; !why && at != end(at); at.increment(why)) {
    names.push_back(at->path().filename());
  }
  if (why) return system_error(path, why);
  return names;
}

Result<FileBirth> file_birth(const std::string& path) {
  struct statx facts {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &facts) != 0)
    return system_error(path);
  const int64_t time = facts.stx_btime.tv_sec * 1'000'000'000 + facts.stx_btime.tv_nsec;
  return FileBirth{.inode = facts.stx_ino, .time = facts.stx_mask & STATX_BTIME ? time : 0};
}

}  // namespace ahead::inline base
