#include "run/runtime/syscalls/fifos.h"

#include "run/runtime/syscalls/open.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/vfs/local.h"

namespace ahead::run {
namespace {

constexpr char kReason[] = "opening a FIFO or device";
// The supervisor has a descriptor or three for each.
constexpr int kMostChannels = 200;

bool is_open(const Pipe& fifo) { return fifo.has_readers() || fifo.has_writers(); }

// What was unread is lost with the last close, so each time that a FIFO is opened anew it gets a
// new Pipe. The older ones stay until their closing is released.
long find_open(FileId id, Pipe*& found) REQUIRES_JOB_LOCK {
  found = nullptr;
  for (Pipe& pipe : job().channels) {
    if (pipe.kind != Pipe::Kind::fifo || pipe.fifo.id != id) continue;
    if (pipe.nature == Pipe::Nature::turning_real) return need_progress(kReason);
    if (pipe.nature == Pipe::Nature::real) return kUseMount;
    if (is_open(pipe)) found = &pipe;
  }
  for (Pipe& pipe : job().channels) {
    const bool counts =
        found ? &pipe == found : pipe.kind == Pipe::Kind::fifo && pipe.fifo.id == id;
    if (counts && !(pipe.observe_readers(actor()) && pipe.observe_writers(actor())))
      return need_checkpoint();
  }
  return 0;
}

bool may_be_own(const Target& target, FileId id) REQUIRES_JOB_LOCK {
  int count = 0;
  for ([[maybe_unused]] const Pipe& pipe : job().channels) count++;
  if (count >= kMostChannels || job().fifos.has_been_real(id) || job().processes.outside > 0)
    return false;
  // Only in $TMPDIR does an outsider wait until the job has heard of it.
  return target.zone != Zone::declared && is_private(target);
}

// The ends that stop waiting when one is opened in this way.
long for_each_waiting(Pipe& fifo, int flags, auto visit) REQUIRES_JOB_LOCK {
  for (Description* end = fifo.more_ends(); end; end = end->next_end) {
    const bool is_other_side = (end->state.flags & O_ACCMODE) != (flags & O_ACCMODE);
    if (end->holders > 0 && end->state.offset & Pipe::kAwaitsPartner && is_other_side)
      AHEAD_PASS(visit(*end));
  }
  return 0;
}

long add_end(const Target& target, FileId id, int path_fd, int flags,
             Description*& added) REQUIRES_JOB_LOCK {
  Pipe* fifo;
  AHEAD_PASS(find_open(id, fifo));
  if (!fifo && !may_be_own(target, id)) return kUseMount;
  const int access = flags & O_ACCMODE;
  const bool has_partner =
      access == O_RDWR ||
      (fifo && (access == O_RDONLY ? fifo->has_writers() : fifo->has_readers()));
  // Only the kernel knows whether an outsider is waiting to read.
  if (access == O_WRONLY && flags & O_NONBLOCK && !has_partner) {
    if (!fifo) return kUseMount;
    fifo->begin_turning_real();
    return need_progress(kReason);
  }

  if (fifo) {
    AHEAD_PASS(for_each_waiting(*fifo, flags, [](Description& end) REQUIRES_JOB_LOCK {
      return end.moved.observe(actor()) ? 0 : need_checkpoint();
    }));
  } else {
    if (!job().supervisor_files.has_room(SupervisorFiles::Claim::optional))
      return job().fifos.has_been_real(id) = true, kUseMount;
    fifo = &Pipe::make(Pipe::Kind::fifo);
    fifo->fifo.id = id;
    if (send_to_supervisor({.slot = &fifo->path_fd}, path_fd) < 0) {
      fifo->discard();
      return kUseMount;
    }
    job().wakeups.supervisor = true;
    job().supervisor_files.add(fifo->supervisor_files = 4);
    fifo->publish();
  }
  for_each_waiting(*fifo, flags, [](Description& end) REQUIRES_JOB_LOCK {
    return end.move(actor(), {0, end.state.flags}), 0L;
  });
  added = &Description::open(actor(), process(),
                             {.flags = (flags & (O_ACCMODE | O_NONBLOCK | O_APPEND)) | kLargeFile});
  added->move(actor(), {has_partner ? 0 : Pipe::kAwaitsPartner, added->state.flags});
  added->pipe = fifo;
  fifo->add_end(*added);
  if (access != O_RDONLY) added->edit(actor(), fifo->writers_opened, fifo->writers_opened + 1);
  fifo->announce();
  return 0;
}

// The call does not start over after a rollback, since its partner may have come and gone.
long await_partner(int fd, Description& end) {
  for (;;) {
    const long result = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
      if (descriptor(fd).shared != &end) return -EBADF;  // another thread has closed it
      Pipe& fifo = *end.pipe;
      if (!(end.state.offset & Pipe::kAwaitsPartner))
        return end.moved.observe(actor()) ? 0 : need_checkpoint();
      if (fifo.nature == Pipe::Nature::real) return fifo.fifo.has_outside_partner ? 0 : kUseMount;
      return need_event(fifo.event_count);
    });
    if (await_verdict() < 0) continue;
    if (result != kRestart && result != -EINTR) return result;
    if (thread().interrupted && end.state.offset & Pipe::kAwaitsPartner) return result;
  }
}

}  // namespace

long open_own_fifo(Target& target, int flags) {
  if (target.in_share || target.pipe_behind_placeholder) return kUseMount;
  const FileId id = FileId::of(target.status);
  const int access = flags & O_ACCMODE, path_flags = O_PATH | O_CLOEXEC;
  if (access == O_ACCMODE) return -EINVAL;
  if (target.fd >= 0 && own_pipe(target.fd) && own_pipe(target.fd)->kind != Pipe::Kind::fifo)
    return kUseMount;
  const int rights = (access == O_WRONLY ? 0 : R_OK) | (access == O_RDONLY ? 0 : W_OK);
  AHEAD_PASS(require_local(rights, target, AT_EACCESS));
  OwnedFd placeholder(target.held ? open_held(id, path_flags)
                                  : sys(SYS_openat, target.base, target.path, path_flags));
  AHEAD_PASS(placeholder.get());
  const int fd = static_cast<int>(placeholder.get());
  Description* end = nullptr;
  AHEAD_PASS(
      with_job_lock([&]() REQUIRES_JOB_LOCK { return add_end(target, id, fd, flags, end); }));
  // It is close-on-exec for now, or a child that another thread starts would count as an end.
  Descriptor opened{.kind = Descriptor::Kind::pipe, .cloexec = true, .shared = end};
  opened.zone = target.zone, opened.found_at = target.found_at, opened.id = id;
  AHEAD_PASS(install(placeholder, opened));

  const long met = flags & O_NONBLOCK || access == O_RDWR ? 0 : await_partner(fd, *end);
  if (met == -EBADF) return met;
  if (met < 0) return sys_close(fd), met;
  if (!(flags & O_CLOEXEC)) sys_fcntl(fd, F_SETFD, 0);
  return fd;
}

}  // namespace ahead::run
