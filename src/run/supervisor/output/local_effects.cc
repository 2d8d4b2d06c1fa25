#include "run/supervisor/output/local_effects.h"

#include <fcntl.h>
#include <sys/uio.h>

#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

using Action = Output::Action;

int error_of(long result) { return result < 0 ? errno : 0; }

int patch_file(int fd, Output& output) {
  const Patch& patch = output.patch;
  if (patch.verb == Verb::resize)
    return error_of(::ftruncate(fd, static_cast<off_t>(patch.offset)));
  const bool tells_end = output.appends && output.description;
  for (uint64_t done = 0; done < patch.length;) {
    const iovec rest{const_cast<char*>(patch.data + done), patch.length - done};
    const off_t offset = tells_end ? -1 : static_cast<off_t>(patch.offset + done);
    const ssize_t written = ::pwritev2(fd, &rest, 1, offset, output.appends ? RWF_APPEND : 0);
    if (written < 0) return errno;
    done += written;
  }
  if (tells_end) output.append_end = ::lseek(fd, 0, SEEK_CUR);
  return 0;
}

int set_attributes(int fd, const AttributeChange& change) {
  const auto span = [](std::optional<Time> time) {
    return time ? to_span(*time) : timespec{.tv_nsec = UTIME_OMIT};
  };
  const timespec times[2] = {span(change.atime), span(change.mtime)};
  return (change.mode ? error_of(::fchmod(fd, *change.mode)) : 0)
             ?: error_of(::futimens(fd, times));
}

int link_into_place(int unnamed, const char* path) {
  const std::string source = "/proc/self/fd/" + std::to_string(unnamed);
  return error_of(::linkat(AT_FDCWD, source.c_str(), AT_FDCWD, path, AT_SYMLINK_FOLLOW));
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

int LocalEffects::test(std::span<Output* const> group) {
  // Writes that follow on from each other are tested as one.
  int fd = -1;
  uint64_t start = 0, end = 0;
  for (const Output* output : group) {
    const Patch& patch = output->patch;
    if (output->action != Action::patch || patch.verb != Verb::write) continue;
    if (output->sink->fd != fd || patch.offset < start || patch.offset > end) {
      if (const int error = end > start ? allocate_blocks(fd, start, end - start) : 0) return error;
      fd = output->sink->fd;
      start = end = patch.offset;
    }
    end = std::max(end, patch.end());
  }
  return end > start ? allocate_blocks(fd, start, end - start) : 0;
}

int LocalEffects::make(Output& output) {
  const int fd = output.sink ? output.sink->fd : -1;
  // A writer has got a borrowed file without these stores, which could now only damage it.
  switch (output.action) {
    case Action::patch:
      if (const int error = patch_file(fd, output)) return error;
      times_[fd] = output.time;
      return 0;
    case Action::sync:
      return ::fsync(fd) == 0 ? 0 : errno ?: EIO;
    case Action::set_attributes:
      if (output.change().mtime) times_.erase(fd);
      return set_attributes(fd, output.change());
    case Action::create:
      return link_into_place(fd, output.data());
    case Action::remove: {
      const int error = error_of(::unlink(output.data()));
      return error == ENOENT && output.risk == Risk::none ? 0 : error;
    }
    case Action::rename:
      return error_of(std::rename(output.data(), output.data() + std::strlen(output.data()) + 1));
    case Action::vacate:
    case Action::append_from_now:
      break;
  }
  return 0;
}

// A file keeps the time that the job has seen it have.
void LocalEffects::flush() {
  for (const auto& [fd, time] : std::exchange(times_, {})) {
    const timespec times[2] = {{.tv_nsec = UTIME_OMIT}, to_span(time)};
    ::futimens(fd, times);
  }
}

}  // namespace ahead::run
