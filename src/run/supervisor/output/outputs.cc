#include "run/supervisor/output/outputs.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <map>
#include <set>

#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

using Action = Output::Action;

std::string path_of(int fd) { return "/proc/self/fd/" + std::to_string(fd); }

Error failure(const Sink& sink, Error cause) {
  char path[kMaxPath];
  const ssize_t length = ::readlink(path_of(sink.fd).c_str(), path, sizeof path);
  return {cause.code, "cannot write held output to " +
                          std::string(path, std::max<ssize_t>(length, 0)) + ": " +
                          std::strerror(cause.code)};
}

Status patch_file(int fd, Output& output) {
  const Patch& patch = output.patch;
  if (patch.verb == Verb::resize)
    return ::ftruncate(fd, static_cast<off_t>(patch.offset)) == 0 ? Status() : system_error("");
  const bool tells_end = output.appends && output.description;
  for (uint64_t done = 0; done < patch.length;) {
    const iovec rest{const_cast<char*>(patch.data + done), patch.length - done};
    const off_t offset = tells_end ? -1 : static_cast<off_t>(patch.offset + done);
    const ssize_t written = ::pwritev2(fd, &rest, 1, offset, output.appends ? RWF_APPEND : 0);
    if (written < 0) return system_error("");
    done += written;
  }
  if (tells_end) output.append_end = ::lseek(fd, 0, SEEK_CUR);
  return {};
}

// The kernel lets an outsider in after `lease-break-time`, and then lists the lease no more.
bool has_lost_lease(int fd) {
  if (::fcntl(fd, F_GETLEASE) != F_UNLCK) return false;
  const auto locks = read_file("/proc/self/fdinfo/" + std::to_string(fd));
  return locks && locks->find("LEASE") == std::string::npos;
}

Status change_file(int fd, Output& output) {
  if (output.action == Action::patch) return patch_file(fd, output);
  if (output.action == Action::sync) return ::fsync(fd) == 0 ? Status() : system_error("");
  const AttributeChange& change = output.change();
  const auto span = [](std::optional<Time> time) {
    return time ? to_span(*time) : timespec{.tv_nsec = UTIME_OMIT};
  };
  const timespec times[2] = {span(change.atime), span(change.mtime)};
  const bool done = (!change.mode || ::fchmod(fd, *change.mode) == 0) && ::futimens(fd, times) == 0;
  return done ? Status() : system_error("");
}

Status rename(const char* from) {
  const char* to = from + std::strlen(from) + 1;
  return std::rename(from, to) == 0 ? Status() : system_error(std::string("cannot rename ") + from);
}

Status create(Output& output) {
  Sink& file = *output.sink;
  if (::linkat(AT_FDCWD, path_of(file.fd).c_str(), AT_FDCWD, output.data(), AT_SYMLINK_FOLLOW) == 0)
    return {};
  if (errno != EEXIST) return system_error(std::string("cannot create ") + output.data());
  auto theirs = open_file(output.data(), O_WRONLY | (output.open_flags & (O_TRUNC | O_NOFOLLOW)));
  AHEAD_TRY(theirs);
  file.diverted_to = theirs->release();
  return {};
}

class Carrier {
 public:
  Status add(Output& output) {
    Sink* sink = output.sink;
    // Sockets keep the boundaries of their writes.
    if (sink != stream_ || text_.size() > kMiB || (sink && S_ISSOCK(sink->status.st_mode)))
      AHEAD_TRY(flush());
    if (output.action == Action::append_from_now) {
      AHEAD_TRY(flush());
      ::fcntl(sink->fd, F_SETFL, ::fcntl(sink->fd, F_GETFL) | O_APPEND);
      return {};
    }
    if (output.action == Action::create) return create(output);
    if (output.action == Action::vacate) return {};
    if (output.action == Action::rename) return rename(output.data());
    if (output.action == Action::remove) {
      return ::unlink(output.data()) == 0 || errno == ENOENT
                 ? Status()
                 : system_error(std::string("cannot remove ") + output.data());
    }
    if (sink->kind == Sink::Kind::stream) {
      if (!std::exchange(stream_, sink)) text_at_ = output.at;
      text_.append(output.patch.data, output.patch.length);
      return {};
    }
    // A writer has got a borrowed file without these stores, which could now only damage it.
    if (sink->loan && has_lost_lease(sink->fd)) return failure(*sink, Error{ETIMEDOUT});
    for (const int fd : {sink->fd, sink->diverted_to}) {
      if (fd < 0) continue;
      const Status done = change_file(fd, output);
      if (!done) return failure(*sink, done.error());
    }
    if (output.action == Action::patch) times_[sink->fd] = output.time;
    if (output.action == Action::set_attributes && output.change().mtime) times_.erase(sink->fd);
    return {};
  }

  Status finish() {
    // A file keeps the time that the job has seen it have.
    for (const auto& [fd, time] : times_) {
      const timespec times[2] = {{.tv_nsec = UTIME_OMIT}, to_span(time)};
      ::futimens(fd, times);
    }
    return flush();
  }

 private:
  Status flush() {
    Sink* stream = std::exchange(stream_, nullptr);
    const Status written = stream ? write_all(stream->fd, std::exchange(text_, {})) : Status();
    if (written) return {};
    // A reader that goes away loses what was on its way, and the next write finds out.
    if (S_ISREG(stream->status.st_mode)) return failure(*stream, written.error());
    const JobLock lock;
    job().sinks.set_broken(stream->id);
    if (stream->is_inherited && !S_ISCHR(stream->status.st_mode)) job().journal.note_lost(text_at_);
    return {};
  }

  Sink* stream_ = nullptr;
  std::string text_;
  Position text_at_ = 0;
  std::map<int, Time> times_;
};

}  // namespace

Status carry_out(std::span<Output* const> outputs) {
  Carrier carrier;
  for (Output* output : outputs) AHEAD_TRY(carrier.add(*output));
  return carrier.finish();
}

}  // namespace ahead::run
