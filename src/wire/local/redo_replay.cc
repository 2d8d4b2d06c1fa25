#include "wire/local/redo_replay.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>
#include <map>
#include <set>

#include "base/durable.h"
#include "base/limits.h"
#include "fs/rules.h"
#include "wire/local/local_attributes.h"
#include "wire/protocol/codec.h"

namespace ahead::inline wire {
namespace {

Status check(long result) { return result < 0 ? system_error("a change to $TMPDIR") : Status(); }
Error damaged() { return {kRedoLogUnusable, "its redo log is damaged"}; }
std::string link_to(const Fd& file) { return "/proc/self/fd/" + std::to_string(file.get()); }

bool is_well_formed(const RedoChange& change) {
  if (change.verb > Verb::rename) return change.verb <= Verb::write;
  return check_name(change.name) == 0 &&
         (change.verb != Verb::rename || check_name(change.to_name) == 0);
}

Result<struct stat> status_of_own(const Fd& file, mode_t type) {
  struct stat status;
  AHEAD_TRY(check(::fstat(file.get(), &status)));
  if ((status.st_mode ^ type) & S_IFMT || status.st_uid != ::geteuid()) return damaged();
  return status;
}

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

  // Empty unless a change names that file.
  using NumberInJob = std::function<std::optional<uint64_t>(uint64_t real)>;

  Replay(NoteNumber note_number, NumberInJob number_in_job)
      : note_number_(std::move(note_number)), number_in_job_(std::move(number_in_job)) {}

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
    if (const auto number = number_in_job_(status.st_ino)) files_[*number] = std::move(file);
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
    const auto status = status_of_own(*file, change.mode);
    AHEAD_TRY(status);
    // The mode has been through the job's umask, and ours must not count.
    if (!S_ISLNK(change.mode)) AHEAD_TRY(check(::chmod(link_to(*file).c_str(), change.mode)));
    files_[change.file] = std::move(*file);
    return note_number_(change.file, status->st_ino);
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
    struct stat status;
    AHEAD_TRY(check(::fstat(file.get(), &status)));
    if (!S_ISREG(status.st_mode)) return damaged();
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
  NumberInJob number_in_job_;
  std::map<uint64_t, Fd> files_;  // by the number in the job
};

// The log may be far larger than is fair to hold, so this keeps only where each change is.
class Recovery {
 public:
  explicit Recovery(const Fd& log) : file_(log), log_(log.get()) {}

  Status run(const TempPlace& place, const FenceStreamIn& fence) {
    AHEAD_TRY(read_header());
    if (header_.start >= header_.end) return {};
    const Status outcome = catch_up(place, fence);
    // The next try may come after a reboot, as when a laptop is shut down out of the servers'
    // reach.
    if (!outcome && outcome.error().code != kRedoLogUnusable && header_.boot != 0) {
      AHEAD_TRY(check(::fdatasync(log_)));
      header_.boot = 0;
      AHEAD_TRY(save_header());
    }
    return outcome;
  }

 private:
  // No batch has this id. Such a frame's `from` is a file's number in the job, and its `released`
  // the number that the file has now.
  static constexpr uint64_t kRenumbering = 0;

  struct Entry {
    uint64_t at, after;     // as in its RedoChange
    uint64_t offset, size;  // in the log
  };
  // The frame comes without its changes.
  using VisitFrame = std::function<void(const RedoFrame&, const std::vector<Entry>&)>;

  Status read_header() {
    const auto status = status_of_own(file_, S_IFREG);
    AHEAD_TRY(status);
    // It is shorter only if the job never began.
    const ssize_t got = ::read(log_, static_cast<void*>(&header_), sizeof header_);
    AHEAD_TRY(check(got));
    if (got != sizeof header_) header_.end = 0;
    if (header_.start >= header_.end) return {};
    const Result<uint64_t> boot = boot_number();
    AHEAD_TRY(boot);
    if (header_.boot != 0 && header_.boot != *boot)
      return Error{kRedoLogUnusable, "its redo log is from before the machine last started"};
    const bool fits = header_.end <= static_cast<uint64_t>(status->st_size) &&
                      header_.end - header_.start <= kMaxRedoBytes;
    return fits ? Status() : damaged();
  }

  Result<std::string> read_at(uint64_t offset, uint64_t size) const {
    if (size > std::min(kMaxJournalBytes, header_.end - offset)) return damaged();
    std::string bytes(size, '\0');
    AHEAD_TRY(check(::lseek(log_, static_cast<off_t>(offset), SEEK_SET)));
    AHEAD_TRY(read_exactly(log_, bytes));
    return bytes;
  }

  Result<RedoChange> read_change(const Entry& entry) const {
    const auto bytes = read_at(entry.offset, entry.size);
    AHEAD_TRY(bytes);
    std::optional<RedoChange> change = decode<RedoChange>(*bytes);
    if (!change || !is_well_formed(*change)) return damaged();
    return std::move(*change);
  }

  Status for_each_frame(const VisitFrame& visit) const {
    for (uint64_t end = header_.start, size = 0, total = 0; end < header_.end;) {
      const auto length = read_at(end, sizeof size);
      AHEAD_TRY(length);
      std::memcpy(&size, length->data(), sizeof size);
      const auto bytes = read_at(end + sizeof size, size);
      AHEAD_TRY(bytes);
      end += sizeof size + size;
      Decoder decode(*bytes);
      RedoFrame frame;
      uint64_t count = 0;
      decode(frame.batch, frame.volume, frame.from, frame.released, count);
      decode.require(static_cast<uint32_t>(frame.volume) < kMaxVolumes);
      std::vector<Entry> entries;
      for (RedoChange change;
           ++total <= kMaxRedoEntries && entries.size() < count && decode.ok();) {
        const size_t left = decode.rest().size();
        decode(change);
        decode.require(is_well_formed(change));
        entries.push_back({change.at, change.after, end - left, left - decode.rest().size()});
      }
      if (!decode.ok() || total > kMaxRedoEntries) return damaged();
      visit(frame, entries);
    }
    return {};
  }

  Status catch_up(const TempPlace& place, const FenceStreamIn& fence) {
    std::set<VolumeId> volumes_in_doubt;
    bool is_in_doubt = false;
    AHEAD_TRY(for_each_frame([&](const RedoFrame& frame, const std::vector<Entry>& entries) {
      is_in_doubt |= !entries.empty() && entries.back().at > header_.made;
      if (frame.batch == kRenumbering) {
        renumbered_[frame.released] = frame.from;
      } else if (is_in_doubt) {
        volumes_in_doubt.insert(frame.volume);
      }
    }));
    uint64_t applied = header_.applied;
    for (const VolumeId volume : volumes_in_doubt) {
      const auto last = fence(header_.stream, volume);
      AHEAD_TRY(last);
      applied = std::max(applied, *last);
    }
    const auto changes = changes_through(applied);
    AHEAD_TRY(changes);
    return changes->empty() ? Status() : make(*changes, place);
  }

  // Those that this batch may follow from, and that have yet to be made.
  Result<std::deque<Entry>> changes_through(uint64_t batch) const {
    std::deque<Entry> changes;
    std::optional<uint64_t> released;
    AHEAD_TRY(for_each_frame([&](const RedoFrame& frame, const std::vector<Entry>& entries) {
      if (released || frame.batch == kRenumbering) return;
      while (!changes.empty() && changes.back().at > frame.from) changes.pop_back();
      changes.insert(changes.end(), entries.begin(), entries.end());
      if (frame.batch == batch) released = frame.released;
    }));
    std::erase_if(changes, [&](const Entry& one) {
      return !released || one.at <= header_.made || one.after > *released;
    });
    return changes;
  }

  Status make(const std::deque<Entry>& changes, const TempPlace& place) {
    std::set<uint64_t> unchanged_numbers;
    for (const Entry& entry : changes) {
      const auto change = read_change(entry);
      AHEAD_TRY(change);
      unchanged_numbers.insert({change->file, change->folder, change->to_folder});
      if (unchanged_numbers.size() > kMaxRedoEntries) return damaged();
    }
    for (const auto& [real, in_job] : renumbered_) unchanged_numbers.erase(in_job);
    Replay replay([this](uint64_t in_job, uint64_t real) { return note_number(in_job, real); },
                  [&](uint64_t real) -> std::optional<uint64_t> {
                    if (renumbered_.contains(real)) return renumbered_[real];
                    return unchanged_numbers.contains(real) ? std::optional(real) : std::nullopt;
                  });
    auto top = open_file(place.hidden(), O_PATH | O_DIRECTORY | O_NOFOLLOW);
    AHEAD_TRY(top);
    AHEAD_TRY(status_of_own(*top, S_IFDIR));
    AHEAD_TRY(replay.find_files(std::move(*top)));
    for (const Entry& entry : changes) {
      const auto change = read_change(entry);
      AHEAD_TRY(change);
      AHEAD_TRY(replay.make(*change));
      header_.made = entry.at;
      AHEAD_TRY(save_header());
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

  const Fd& file_;
  const int log_;
  RedoHeader header_;
  std::map<uint64_t, uint64_t> renumbered_;  // the number in the job, by the real one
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
  Status outcome;
  if (place.is_guarded()) {
    if (log) outcome = Recovery(*log).run(place, fence);
    if (!outcome && outcome.error().code != kRedoLogUnusable) return outcome;
    if (!outcome)
      AHEAD_TRY(check(::rename(place.redo().c_str(), (place.redo() + ".set-aside").c_str())));
    AHEAD_TRY(place.open());
  }
  place.clean_up();
  return outcome;
}

}  // namespace ahead::inline wire
