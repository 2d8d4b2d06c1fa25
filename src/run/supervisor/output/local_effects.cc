#include "run/supervisor/output/local_effects.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <cstdio>

#include "base/durable.h"
#include "run/supervisor/hand_overs.h"
#include "run/supervisor/start/region.h"
#include "wire/local/local_attributes.h"

namespace ahead::run {
namespace {

using Action = Output::Action;

int error_of(long result) { return result < 0 ? errno : 0; }

// Reaches a file whatever it is called by now, and through an O_PATH descriptor too.
std::string link_to(int fd) { return "/proc/self/fd/" + std::to_string(fd); }

std::string path_of(const Sink::Staged& staged) {
  return std::string(staged.folder->path) + "/" + std::to_string(staged.number);
}

bool is_write(const Output& output) {
  return output.action == Action::change_local && output.patch.verb == Verb::write;
}

// A writable descriptor, if the change has one.
int descriptor_for(const LocalChange& change) {
  if (change.opened && change.opened->kernel_fd >= 0) return change.opened->kernel_fd;
  return change.sink->writer_fd >= 0 ? change.sink->writer_fd : change.sink->fd;
}

// 0 if the name still leads to the file that the job saw there. The error is never shown: the
// process makes its call again.
int expect(const Sink& folder, const std::string& name, FileId id) {
  struct stat status;
  if (::fstatat(folder.fd, name.c_str(), &status, AT_SYMLINK_NOFOLLOW) < 0) return errno;
  return FileId::of(status) == id ? 0 : ESTALE;
}

int write_bytes(int fd, LocalChange& change) {
  const Patch& patch = change.patch;
  const bool tells_end = change.appends && change.description;
  for (uint64_t done = 0; done < patch.length;) {
    const iovec rest{const_cast<char*>(patch.data + done), patch.length - done};
    const off_t offset = tells_end ? -1 : static_cast<off_t>(patch.offset + done);
    const ssize_t written = ::pwritev2(fd, &rest, 1, offset, change.appends ? RWF_APPEND : 0);
    if (written < 0) return errno;
    done += written;
  }
  if (tells_end) change.append_end = ::lseek(fd, 0, SEEK_CUR);
  return 0;
}

int stamp_now(const Sink& file, const Mutation& touch) {
  const auto time = [&](Mutation::Flag flag) {
    return timespec{.tv_nsec = touch.has(flag) ? UTIME_NOW : UTIME_OMIT};
  };
  const timespec times[2] = {time(Mutation::kSetAtime), time(Mutation::kSetMtime)};
  return ::utimensat(AT_FDCWD, link_to(file.fd).c_str(), times, 0);
}

// Both ways fail if the name has been taken.
int give_name(const LocalChange& change, const std::string& name) {
  Sink& file = *change.sink;
  // A FIFO is moved too, so that those who have it open find its name in /proc.
  const bool is_moved = S_ISDIR(change.mutation.mode) || S_ISFIFO(change.mutation.mode);
  if (change.mutation.verb == Verb::create && is_moved) {
    const int error = error_of(::renameat2(AT_FDCWD, path_of(file.staged).c_str(),
                                           change.folder->fd, name.c_str(), RENAME_NOREPLACE));
    if (error == 0) file.staged = {};
    return error;
  }
  const int error = error_of(::linkat(AT_FDCWD, link_to(file.fd).c_str(), change.folder->fd,
                                      name.c_str(), AT_SYMLINK_FOLLOW));
  if (error == 0) remove_staged(std::exchange(file.staged, {}));
  return error;
}

int rename(const LocalChange& change, const std::string& name) {
  const std::string to_name(change.mutation.to_name);
  const bool replaces = change.replaced != FileId{};
  if (change.risk != Risk::none) {
    if (const int error = expect(*change.folder, name, change.sink->id)) return error;
    if (const int error = replaces ? expect(*change.to_folder, to_name, change.replaced) : 0)
      return error;
  }
  const unsigned flags = change.mutation.has(Mutation::kExchange) ? RENAME_EXCHANGE
                         : replaces || change.risk == Risk::none  ? 0
                                                                  : RENAME_NOREPLACE;
  return error_of(
      ::renameat2(change.folder->fd, name.c_str(), change.to_folder->fd, to_name.c_str(), flags));
}

int remove(const LocalChange& change, const std::string& name) {
  const int flags = change.mutation.has(Mutation::kFolder) ? AT_REMOVEDIR : 0;
  if (change.risk != Risk::none) {
    return expect(*change.folder, name, change.sink->id)
               ?: error_of(::unlinkat(change.folder->fd, name.c_str(), flags));
  }
  // Somebody may have cleaned out the temporary folder, which does the job no harm.
  const int error = error_of(::unlinkat(change.folder->fd, name.c_str(), flags));
  return error == ENOENT ? 0 : error;
}

// By name, since that is what inotify reports. It must not block on somebody's lease.
int open_description(const LocalChange& change) {
  if (change.opened->kernel_fd >= 0) return 0;
  const std::string name(change.mutation.name);
  if (const int error = expect(*change.folder, name, change.sink->id)) return error;
  Fd opened(::openat(change.folder->fd, name.c_str(),
                     change.open_flags | O_NONBLOCK | O_NOFOLLOW | O_NOCTTY | O_CLOEXEC));
  struct stat status;
  if (!opened || ::fstat(opened.get(), &status) < 0) return errno;
  if (FileId::of(status) != change.sink->id) return ESTALE;
  change.opened->kernel_fd = opened.release();
  return 0;
}

// git makes its objects read-only, which does not bind their creator. Nobody else can see the mode
// of a private file.
int open_new_file(const LocalChange& creation) {
  const int error = open_description(creation);
  if (error != EACCES || creation.risk != Risk::none) return error;
  const std::string file = link_to(creation.sink->fd);
  ::chmod(file.c_str(), S_IRUSR | S_IWUSR);
  const int second = open_description(creation);
  ::chmod(file.c_str(), creation.mutation.mode & ALLPERMS);
  return second;
}

// Before a new file has its name, or if an outsider has moved it since.
Fd open_without_name(const LocalChange& creation) {
  return Fd(
      ::open(link_to(creation.sink->fd).c_str(), (creation.open_flags & ~O_NOFOLLOW) | O_CLOEXEC));
}

// In the job's own folders an open cannot be taken back, and somebody may have cleaned them out.
int make_open(const LocalChange& change) {
  const int error = open_description(change);
  if (error == 0 || change.risk != Risk::none || (change.open_flags & O_ACCMODE) == O_RDONLY)
    return error;
  change.opened->kernel_fd = open_without_name(change).release();
  return change.opened->kernel_fd < 0 ? errno : 0;
}

int check_names(const LocalChange& check) {
  auto names = list_folder(link_to(check.sink->fd));
  if (!names) return names.error().code;
  std::vector<std::string> seen;
  for (std::string_view rest = check.mutation.data; !rest.empty();
       rest.remove_prefix(seen.back().size() + 1))
    seen.emplace_back(rest.substr(0, rest.find('\0')));
  std::ranges::sort(*names), std::ranges::sort(seen);
  return *names == seen ? 0 : ESTALE;
}

void close_description(Description& description) {
  const Fd closing(description.kernel_fd.exchange(-1));
}

}  // namespace

int allocate_blocks(int fd, uint64_t offset, uint64_t length) {
  const int error = error_of(
      ::fallocate(fd, FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset), static_cast<off_t>(length)));
  if (error != EOPNOTSUPP && error != ENODEV) return error;
  // Where blocks cannot be had beforehand, as on NFS 3, only a wide margin will do.
  struct statfs disk;
  if (::fstatfs(fd, &disk) < 0) return errno;
  return disk.f_blocks == 0 || disk.f_bavail * disk.f_bsize >= length + kGiB ? 0 : ENOSPC;
}

void remove_staged(const Sink::Staged& staged) {
  if (staged.number) std::remove(path_of(staged).c_str());
}

int LocalEffects::test(std::span<Output* const> group) {
  // An open always begins its group, and the writes that follow cannot be tested without it.
  if (group.empty()) return 0;
  const LocalChange* first = as_local_change(*group.front());
  const bool opens = first && first->opens && first->mutation.verb != Verb::create;
  if (const int error = opens ? open_description(*first) : 0) return error;

  Fd unnamed;
  const bool creates = first && first->opens && first->mutation.verb == Verb::create;
  if (creates && group.size() > 1 && !(unnamed = open_without_name(*first))) return errno;

  // Writes that follow on from each other are tested as one.
  int fd = -1, error = 0;
  uint64_t start = 0, end = 0;
  for (Output* output : group) {
    const Patch& patch = output->patch;
    if (!is_write(*output)) continue;
    const int its_fd = creates && output->sink == first->sink
                           ? unnamed.get()
                           : descriptor_for(*as_local_change(*output));
    if (its_fd != fd || patch.offset < start || patch.offset > end) {
      if (end > start) error = error ?: allocate_blocks(fd, start, end - start);
      fd = its_fd;
      start = end = patch.offset;
    }
    end = std::max(end, patch.end());
  }
  if (end > start) error = error ?: allocate_blocks(fd, start, end - start);
  if (error != 0 && opens) close_description(*first->opened);
  return error;
}

int LocalEffects::make(Output& output) {
  LocalChange& change = *as_local_change(output);
  if (change.action == Action::check_local) return flush(), 0;  // see Releaser
  if (change.action == Action::check_names) return check_names(change);
  if (change.action == Action::lock_local) return flush(), lock(change);
  if (change.action == Action::close_local) {
    flush();
    if (change.mutation.verb == Verb::lock) locks_.unlock_all(*change.opened);
    close_output_copy(*change.opened);
    return close_description(*change.opened), 0;
  }
  if (change.action == Action::open_local) {
    const int error = make_open(change);
    return change.risk == Risk::none ? 0 : error;
  }
  const int error = names_.was_freed_by_outsider(change) ? ESTALE : mutate(change);
  if (error != 0) names_.note_failed(change);
  if (error != 0 && change.opens) close_description(*change.opened);
  return error;
}

int LocalEffects::lock(const LocalChange& change) {
  const LockAnswer answer = locks_.lock(change);
  if (change.awaits_answer) change.process->lock_answer = answer;
  // A lock on a private file is made only for the sake of a program that may leave the job later.
  return change.group ? answer.error : 0;
}

int LocalEffects::mutate(LocalChange& change) {
  const Mutation& mutation = change.mutation;
  const std::string name(mutation.name);
  const bool changes_names = mutation.verb <= Verb::rename;
  // Folders that others use are left with the kernel's times, which must never go back.
  if (changes_names && change.risk == Risk::none) {
    for (const Sink* folder : {change.folder, change.to_folder}) {
      if (folder && folder->id != job().settings.temp_folder_id) times_[folder] = mutation.time;
    }
  }
  switch (mutation.verb) {
    case Verb::create:
    case Verb::link: {
      // A new file was made at the call, but is new to outsiders only now.
      if (change.risk != Risk::none && change.stamps_file() && S_ISREG(mutation.mode))
        ::utimensat(AT_FDCWD, link_to(change.sink->fd).c_str(), nullptr, 0);
      if (const int error = give_name(change, name); error != 0 || !change.opens) return error;
      if (open_new_file(change) != 0)
        change.opened->kernel_fd = open_without_name(change).release();
      return 0;
    }
    case Verb::remove:
      return remove(change, name);
    case Verb::rename:
      return rename(change, name);
    case Verb::set_attributes:
      if (mutation.has(Mutation::kSetMtime)) times_.erase(change.sink);
      if (change.risk != Risk::none && mutation.has(Mutation::kTimesAreNow))
        return error_of(stamp_now(*change.sink, mutation));
      return error_of(set_local_attributes(change.sink->fd, mutation));
    case Verb::resize:
    case Verb::write: {
      if (const int error = change.opens ? make_open(change) : 0) return error;
      const int fd = descriptor_for(change);
      const int error = mutation.verb == Verb::write
                            ? write_bytes(fd, change)
                            : error_of(::ftruncate(fd, static_cast<off_t>(mutation.offset)));
      if (error == 0 && change.risk == Risk::none) times_[change.sink] = mutation.time;
      if (change.risk != Risk::none) times_.erase(change.sink);
      return error;
    }
    case Verb::zero:
    case Verb::set_xattrs:
    case Verb::lock:
      break;
  }
  check_failed("a local change has a verb that is never held", __FILE__, __LINE__);
}

void LocalEffects::flush() {
  for (const auto& [file, time] : std::exchange(times_, {})) {
    const timespec times[2] = {{.tv_nsec = UTIME_OMIT}, to_span(time)};
    ::utimensat(AT_FDCWD, link_to(file->fd).c_str(), times, 0);
  }
}

}  // namespace ahead::run
