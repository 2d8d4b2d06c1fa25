#include "wire/local/redo_replay.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>
#include <map>
#include <set>

#include "base/durable.h"
#include "base/limits.h"
#include "wire/local/local_attributes.h"
#include "wire/protocol/codec.h"

namespace ahead::inline wire {
namespace {

Status check(long result) { return result < 0 ? system_error("a change to $TMPDIR") : Status(); }
std::string link_to(const Fd& file) { return "/proc/self/fd/" + std::to_string(file.get()); }

// Adds to its owner's rights to a file for as long as it lives. `cp` makes a read-only file first
// and writes it afterwards.
class MoreRights {
 public:
  MoreRights(const Fd& file, mode_t rights) : path_(link_to(file)) {
    struct stat status;
    if (::fstat(file.get(), &status) < 0 || (status.st_mode & rights) == rights) return;
    if (::chmod(path_.c_str(), status.st_mode | rights) == 0) mode_ = status.st_mode;
  }
  MoreRights(const MoreRights&) = delete;
  ~MoreRights() {
    if (mode_) ::chmod(path_.c_str(), *mode_);
  }

 private:
  std::string path_;
  std::optional<mode_t> mode_;
};

// Makes changes again. The first may have been made already, wholly or in part.
class Replay {
 public:
  // A file that is made here gets another number than it had in the job. The log's next frame says
  // so, in case this is cut short as well.
  using NoteNumber = std::function<Status(uint64_t in_job, uint64_t real)>;

  explicit Replay(NoteNumber note_number) : note_number_(std::move(note_number)) {}

  // Comes first, for each file that a change names.
  void want(uint64_t in_job, uint64_t real) { wanted_[real] = in_job; }

  Status find_files(Fd file, int depth = 0) {
    struct stat status;
    AHEAD_TRY(check(::fstat(file.get(), &status)));
    if (S_ISDIR(status.st_mode) && depth < kMaxRedoDepth) {
      const MoreRights rights(file, S_IRUSR | S_IXUSR);
      const auto names = list_folder(link_to(file));
      AHEAD_TRY(names);
      for (const std::string& name : *names) {
        auto below = open_in(file, name);
        AHEAD_TRY(below);
        AHEAD_TRY(find_files(std::move(*below), depth + 1));
      }
    }
    if (const auto wanted = wanted_.find(status.st_ino); wanted != wanted_.end())
      files_[wanted->second] = std::move(file);
    return {};
  }

  // A file that was not found has no name, so nobody can tell what becomes of it.
  Status make(const RedoChange& change) {
    const bool changes_names = change.verb <= Verb::rename;
    if (changes_names && !files_.contains(change.folder)) return {};
    if (change.verb == Verb::create) return create(change);
    if (!files_.contains(change.file)) return {};
    const Fd& file = files_[change.file];
    if (changes_names) return change_names(file, change);
    if (change.verb == Verb::set_attributes) {
      const Mutation wanted{.flags = change.flags,
                            .time = change.time,
                            .mode = change.mode,
                            .uid = change.uid,
                            .gid = change.gid,
                            .atime = change.atime,
                            .mtime = change.mtime};
      return check(set_local_attributes(file.get(), wanted));
    }
    return change_bytes(file, change);
  }

 private:
  static Result<Fd> open_in(const Fd& folder, const std::string& name) {
    return open_file(link_to(folder) + "/" + name, O_PATH | O_NOFOLLOW);
  }

  static bool leads_to(const Fd& folder, const std::string& name, const Fd& file) {
    struct stat named, wanted;
    return ::fstatat(folder.get(), name.c_str(), &named, AT_SYMLINK_NOFOLLOW) == 0 &&
           ::fstat(file.get(), &wanted) == 0 && named.st_ino == wanted.st_ino;
  }

  Status create(const RedoChange& change) {
    const Fd& folder = files_[change.folder];
    const char* const name = change.name.c_str();
    const int made = S_ISDIR(change.mode)   ? ::mkdirat(folder.get(), name, S_IRWXU)
                     : S_ISLNK(change.mode) ? ::symlinkat(change.data.c_str(), folder.get(), name)
                                            : ::mknodat(folder.get(), name, change.mode, 0);
    if (made < 0 && errno != EEXIST) return check(made);
    auto file = open_in(folder, change.name);
    AHEAD_TRY(file);
    // The mode has been through the job's umask, and ours must not count.
    if (!S_ISLNK(change.mode)) AHEAD_TRY(check(::chmod(link_to(*file).c_str(), change.mode)));
    struct stat status;
    AHEAD_TRY(check(::fstat(file->get(), &status)));
    files_[change.file] = std::move(*file);
    return note_number_(change.file, status.st_ino);
  }

  Status change_names(const Fd& file, const RedoChange& change) {
    const Fd& folder = files_[change.folder];
    const char* const name = change.name.c_str();
    const bool is_there = leads_to(folder, change.name, file);
    if (change.verb == Verb::link) {
      return is_there ? Status()
                      : check(::linkat(AT_FDCWD, link_to(file).c_str(), folder.get(), name,
                                       AT_SYMLINK_FOLLOW));
    }
    if (!is_there) return {};
    if (change.verb == Verb::remove)
      return check(
          ::unlinkat(folder.get(), name, change.flags & Mutation::kFolder ? AT_REMOVEDIR : 0));
    return check(::renameat2(folder.get(), name, files_[change.to_folder].get(),
                             change.to_name.c_str(),
                             change.flags & Mutation::kExchange ? RENAME_EXCHANGE : 0));
  }

  static Status change_bytes(const Fd& file, const RedoChange& change) {
    const MoreRights rights(file, S_IWUSR);
    const auto writer = open_file(link_to(file), O_WRONLY | O_NONBLOCK);
    AHEAD_TRY(writer);
    auto offset = static_cast<off_t>(change.offset);
    if (change.verb == Verb::resize) {
      AHEAD_TRY(check(::ftruncate(writer->get(), offset)));
    } else {
      // Another process's append before this one may be among the changes that are left out.
      if (change.flags & Mutation::kAppend)
        offset = std::min(offset, ::lseek(writer->get(), 0, SEEK_END));
      AHEAD_TRY(check(::lseek(writer->get(), offset, SEEK_SET)));
      AHEAD_TRY(write_all(writer->get(), change.data));
    }
    return check(
        set_local_attributes(file.get(), {.flags = Mutation::kSetMtime, .mtime = change.time}));
  }

  NoteNumber note_number_;
  std::map<uint64_t, uint64_t> wanted_;  // by the real number
  std::map<uint64_t, Fd> files_;         // by the number in the job
};

// Unlike the supervisor, this does not map the header. On a shared host the file is a user's, who
// could cut it short and so end everybody's daemon.
class Recovery {
 public:
  explicit Recovery(int log) : log_(log) {}

  Status run(const TempPlace& place, const FenceStreamIn& fence) {
    AHEAD_TRY(read_frames());
    uint64_t applied = header_.applied;
    for (const VolumeId volume : volumes_in_doubt()) {
      const auto last = fence(header_.stream, volume);
      AHEAD_TRY(last);
      applied = std::max(applied, *last);
    }
    const std::map<uint64_t, const RedoChange*> changes = changes_through(applied);
    if (changes.empty()) return {};

    Replay replay([this](uint64_t in_job, uint64_t real) { return note_number(in_job, real); });
    for (const auto& [at, change] : changes) {
      for (const uint64_t file : {change->file, change->folder, change->to_folder})
        if (!renumbered_.contains(file)) replay.want(file, file);
    }
    for (const RedoFrame& frame : frames_) {
      if (frame.batch == kRenumbering) replay.want(frame.from, frame.released);
    }
    auto top = open_file(place.hidden(), O_PATH | O_DIRECTORY | O_NOFOLLOW);
    AHEAD_TRY(top);
    AHEAD_TRY(replay.find_files(std::move(*top)));
    for (const auto& [at, change] : changes) {
      AHEAD_TRY(replay.make(*change));
      header_.made = at;
      AHEAD_TRY(save_header());
    }
    return {};
  }

 private:
  // No batch has this id. Such a frame's `from` is a file's number in the job, and its `released`
  // the number that the file has now.
  static constexpr uint64_t kRenumbering = 0;

  Status read_frames() {
    const Error damaged{EIO, "the redo log of $TMPDIR is damaged"};
    // It is shorter only if the job never began.
    const ssize_t got = ::read(log_, static_cast<void*>(&header_), sizeof header_);
    AHEAD_TRY(check(got));
    const uint64_t start = header_.start, end = header_.end;
    if (got != sizeof header_ || start >= end) return {};
    if (end - start > kMaxRedoBytes) return damaged;
    AHEAD_TRY(check(::lseek(log_, static_cast<off_t>(start), SEEK_SET)));
    for (uint64_t left = end - start, size = 0; left > 0; left -= sizeof size + size) {
      AHEAD_TRY(read_exactly(log_, {reinterpret_cast<char*>(&size), sizeof size}));
      if (left < sizeof size || size > left - sizeof size) return damaged;
      std::string bytes(size, '\0');
      AHEAD_TRY(read_exactly(log_, bytes));
      std::optional<RedoFrame> frame = decode<RedoFrame>(bytes);
      if (!frame) return damaged;
      if (frame->batch == kRenumbering) renumbered_.insert(frame->from);
      frames_.push_back(std::move(*frame));
    }
    return {};
  }

  std::set<VolumeId> volumes_in_doubt() const {
    std::set<VolumeId> volumes;
    bool is_in_doubt = false;
    for (const RedoFrame& frame : frames_) {
      is_in_doubt |= !frame.changes.empty() && frame.changes.back().at > header_.made;
      if (is_in_doubt && frame.batch != kRenumbering) volumes.insert(frame.volume);
    }
    return volumes;
  }

  // Those that this batch may follow from, and that have yet to be made.
  std::map<uint64_t, const RedoChange*> changes_through(uint64_t batch) const {
    std::map<uint64_t, const RedoChange*> changes;
    for (const RedoFrame& frame : frames_) {
      if (frame.batch == kRenumbering) break;
      changes.erase(changes.upper_bound(frame.from), changes.end());
      for (const RedoChange& change : frame.changes) changes[change.at] = &change;
      if (frame.batch != batch) continue;
      std::erase_if(changes, [&](const auto& one) {
        return one.first <= header_.made || one.second->after > frame.released;
      });
      return changes;
    }
    return {};
  }

  Status note_number(uint64_t in_job, uint64_t real) {
    const auto end = write_redo_frame(log_, header_.end,
                                      {.batch = kRenumbering, .from = in_job, .released = real});
    AHEAD_TRY(end);
    header_.end = *end;
    return {};
  }

  Status save_header() const { return check(::pwrite(log_, &header_, sizeof header_, 0)); }

  int log_;
  RedoHeader header_;
  std::vector<RedoFrame> frames_;
  std::set<uint64_t> renumbered_;
};

}  // namespace

Status recover_temp_folder(const TempPlace& place, const FenceStreamIn& fence) {
  // The lock keeps a second recovery out.
  auto log = open_file(place.redo(), O_RDWR | O_NOFOLLOW | O_NONBLOCK);
  if (!log && log.error().code != ENOENT) return log.error();
  const struct flock whole_file { .l_type = F_WRLCK };
  if (log && ::fcntl(log->get(), F_OFD_SETLK, &whole_file) < 0)
    return Error{EBUSY, place.redo() + " is in use"};
  // Without a log the job never began, or somebody has just opened the folder.
  if (place.is_guarded()) {
    if (log) AHEAD_TRY(Recovery(log->get()).run(place, fence));
    AHEAD_TRY(place.open());
  }
  place.clean_up();
  return {};
}

}  // namespace ahead::inline wire
