#include "run/runtime/syscalls/splice.h"

#include <asm/ioctls.h>
#include <poll.h>

#include <climits>

#include "run/runtime/kernel/guessed_bytes.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/mm/access.h"
#include "run/runtime/syscalls/io.h"
#include "run/runtime/syscalls/offsets.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/syscalls/transfers.h"
#include "run/runtime/vfs/direct_write.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/mounts.h"
#include "run/runtime/vfs/mutate.h"
#include "run/runtime/vfs/path.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

constexpr unsigned kKnownFlags = SPLICE_F_MOVE | SPLICE_F_NONBLOCK | SPLICE_F_MORE | SPLICE_F_GIFT;

bool is_own_pipe(int fd) {
  const Pipe* pipe = own_pipe(fd);
  return pipe && (pipe->kind == Pipe::Kind::pipe || pipe->kind == Pipe::Kind::fifo);
}

bool is_own_stream(int fd) { return own_pipe(fd) && own_pipe(fd)->kind == Pipe::Kind::stream; }

// GNU grep drains its input into /dev/null once it has a match, all through a configure script.
bool discards_writes(int fd) {
  struct stat status;
  if (descriptor(fd).kind != Descriptor::Kind::harmless || sys(SYS_fstat, fd, &status) < 0 ||
      status.st_rdev != device_number(1, 3))
    return false;
  // Linux refuses to splice to anything that appends.
  const long flags = sys(SYS_fcntl, fd, F_GETFL) & (O_ACCMODE | O_APPEND);
  return flags == O_WRONLY || flags == O_RDWR;
}

// As in Linux, one pipe that does not block is enough for neither to.
int flags_for_pipes(int from, int to, unsigned flags) {
  const auto never_blocks = [](int fd) {
    return is_own_pipe(fd) && descriptor(fd).flags() & O_NONBLOCK;
  };
  return flags & SPLICE_F_NONBLOCK || never_blocks(from) || never_blocks(to) ? MSG_DONTWAIT : 0;
}

// 0 once a write to the pipe would not block. Waiting for that with the source claimed would stop
// its other readers, which the kernel does not.
long await_room(int fd, int flags) {
  return with_pipe(fd, [&](Pipe& pipe, Description&) REQUIRES_JOB_LOCK -> long {
    if (pipe.room() > 0 || pipe.is_broken() || flags & MSG_DONTWAIT) return 0;
    return pipe.await_room(1), need_event(pipe.event_count);
  });
}

// The source is at its end. Between two pipes, Linux still minds a target that has no reader.
long end_of_source(int from, int to) {
  if (!is_own_pipe(from) || !is_own_pipe(to)) return 0;
  const long is_broken = with_pipe(to, [](Pipe& pipe, Description&) REQUIRES_JOB_LOCK -> long {
    return pipe.observe_readers(actor()) ? pipe.is_broken() : need_checkpoint();
  });
  return is_broken > 0 ? write_pipe(to, {}) : is_broken;
}

// Ends the claim that read_pipe() has made. A rollback may have ended it already.
void finish_splice(int from, Description& end, long written) {
  const JobLock lock;
  if (descriptor(from).shared != &end) return;  // another thread has closed it
  Pipe& pipe = *end.pipe;
  if (pipe.splicer.thread == thread().real_tid) pipe.splicer = {};
  const uint64_t taken = std::min<uint64_t>(std::max(written, 0L), pipe.unread());
  if (taken > 0 && pipe.nature == Pipe::Nature::ours) pipe.consume(actor(), end, taken);
  pipe.announce();
}

// The bytes stay in the pipe until it is known how many of them have been written.
long splice_from_pipe(int from, int to, int64_t* to_offset, size_t count, int flags) {
  if (is_own_pipe(to)) AHEAD_PASS(await_room(to, flags));
  const std::span<char> buffer = scratch<char>(std::min(count, kMiB));
  const long got = read_pipe(from, buffer, MSG_PEEK | kClaim | (is_own_pipe(from) ? flags : 0));
  if (got <= 0) return got ?: end_of_source(from, to);
  Description& end = *descriptor(from).shared;
  long written = await_verdict();
  if (written == 0 && is_own_pipe(to)) {
    written = write_pipe(to, buffer.first(got), flags | kWriteSome);
  } else if (written == 0) {
    written = sys_write(syscall_args(to_offset ? SYS_pwrite64 : SYS_write, to, buffer.data(), got,
                                     to_offset ? *to_offset : 0));
  }
  if (await_verdict() < 0) written = kRestart;
  finish_splice(follow_descriptor(from), end, written);
  if (written > 0 && to_offset) *to_offset += written;
  return written;
}

bool is_regular(int fd) { return is_file(fd) || is_inherited_from_share(descriptor(fd)); }

// Whether it is a pipe of the kernel's that can be read (`O_RDONLY`) or written (`O_WRONLY`).
bool is_real_pipe(int fd, int access) {
  struct stat status;
  if (descriptor(fd).is_ours() || is_hidden(fd) || stat_without_asking(fd, status) < 0 ||
      !S_ISFIFO(status.st_mode))
    return false;
  const long flags = sys(SYS_fcntl, fd, F_GETFL);
  return !(flags & O_PATH) && ((flags & O_ACCMODE) == access || (flags & O_ACCMODE) == O_RDWR);
}

// A splice from a pipe of the kernel's to a file of the share. Bytes that have left the pipe cannot
// go back, so the kernel writes through a descriptor on which the mount saves before it answers.
// What a quota refuses then stays in the pipe.
long splice_and_save(int pipe, int fd, int64_t* offset, size_t count) {
  AHEAD_PASS(wait_until_files_committed("splice"));
  Descriptor& file = descriptor(fd);
  Path path;
  set_path_by_inode(path, file.ino);
  const MayWaitOnMount waiting;
  const OwnedFd real(open_own(path.c_str(), O_WRONLY | O_DSYNC | kKeepsLocks));
  AHEAD_PASS(as_of_former_mount(real.get()));
  int unread = 0;
  AHEAD_PASS(sys(SYS_ioctl, pipe, FIONREAD, &unread));
  count = std::min<size_t>(count, std::max(unread, 1));
  const auto splice_at = [&](int64_t at) {
    const long moved = call_at_offset(
        syscall_args(SYS_splice, pipe, 0, real.get(), &at, count, SPLICE_F_NONBLOCK));
    return job().unseen_writes++, moved;
  };
  if (!offset) return write_at_offset(file, count, splice_at);
  const long moved = splice_at(*offset);
  if (moved > 0) *offset += moved;
  return moved;
}

long splice_to_inherited(int pipe, int fd, int64_t* offset, size_t count) {
  AHEAD_PASS(prepare_copy_to(fd));
  return pass(syscall_args(SYS_splice, pipe, 0, fd, offset, count, SPLICE_F_NONBLOCK), "f-f",
              "splice");
}

long splice_to_share(int pipe, int fd, int64_t* offset, size_t count) {
  if (offset && !writable(offset)) return -EFAULT;
  if (!is_file(fd)) return splice_to_inherited(pipe, fd, offset, count);
  AHEAD_PASS(before_kernel_uses(descriptor(fd)));
  Description* const shared = descriptor(fd).shared;
  if (offset || !shared) return splice_and_save(pipe, fd, offset, count);
  // Siblings are kept from the offset while their writes are saved, or that might never end.
  AHEAD_PASS(prepare_offset_for_write(fd) ?: wait_until_committed("splice"));
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    AHEAD_PASS(require_offset(*shared) ?: await_long_write(descriptor(fd).ino));
    if (shared->state.offset == Description::kAtEnd) return kRestart;
    return shared->writer = process().pid, 0;
  }));
  const long moved = splice_and_save(pipe, fd, nullptr, count);
  return end_direct_write(*shared), moved;
}

// Between a file and a pipe of the kernel's, the wait for the pipe comes first and by itself. What
// is left cannot block, so it can let signal handlers wait.
long splice_in_kernel(int from, int64_t* from_offset, int to, int64_t* to_offset, size_t count,
                      unsigned flags) {
  const auto splice = [&](unsigned with) {
    return copy_in_kernel(syscall_args(SYS_splice, from, from_offset, to, to_offset, count, with),
                          to, "f-f", "splice");
  };
  if (!is_regular(from) && !is_regular(to)) return splice(flags);
  const bool reads_pipe = is_regular(to);
  const int pipe = reads_pipe ? from : to;
  if (own_pipe(pipe)) return make_pipe_real(pipe) ?: kRestart;
  const bool is_pipe = is_real_pipe(pipe, reads_pipe ? O_RDONLY : O_WRONLY);
  const bool blocks =
      is_pipe && !(flags & SPLICE_F_NONBLOCK) && !(sys(SYS_fcntl, pipe, F_GETFL) & O_NONBLOCK);
  // The kernel gives its errors before it waits.
  const Descriptor& file = descriptor(reads_pipe ? to : from);
  const int64_t* const offset = reads_pipe ? to_offset : from_offset;
  const long appends = reads_pipe ? is_appending_file(to) : 0;
  AHEAD_PASS(appends);
  const bool is_valid = count > 0 && count <= SSIZE_MAX && !(flags & ~kKnownFlags) &&
                        !(reads_pipe ? from_offset : to_offset) && !file.is_folder && !appends &&
                        (reads_pipe ? file.may_write() : file.may_read()) &&
                        (!offset || (readable(offset) && *offset >= 0));
  if (blocks && is_valid) {
    AHEAD_PASS(wait_until_committed("splice"));
    AHEAD_PASS(await_real_pipe(pipe, reads_pipe ? POLLIN : POLLOUT));
  }
  const bool is_to_share = is_pipe && is_valid && reads_pipe && ino_on_share(file) != Ino::none;
  const long moved =
      is_to_share ? splice_to_share(from, to, to_offset, count) : splice(flags | SPLICE_F_NONBLOCK);
  return moved == -EAGAIN && blocks ? kRestart : moved;
}

}  // namespace

long sys_splice(int from, int64_t* from_offset, int to, int64_t* to_offset, size_t count,
                unsigned flags) {
  const Descriptor &source = descriptor(from), &target = descriptor(to);
  const bool discards = !to_offset && is_own_pipe(from) && discards_writes(to);
  // Of what is outside, only the job's own output is known to take a splice as it takes a write.
  const bool takes_it = is_own_pipe(to) || is_own_stream(to) || is_file(to) || discards ||
                        (target.holds_output && !S_ISCHR(target.stream_type) && !to_offset &&
                         !(flags & SPLICE_F_NONBLOCK) && !from_offset);
  const bool gives_it = is_own_pipe(from) || is_own_stream(from) || is_file(from);
  if (appends_unknown_to_kernel(to) && count > 0 && source.may_read()) return -EINVAL;
  if (!(is_own_pipe(from) && takes_it) && !(is_own_pipe(to) && gives_it))
    return splice_in_kernel(from, from_offset, to, to_offset, count, flags);

  if (count == 0) return 0;
  if (flags & ~kKnownFlags) return -EINVAL;
  if ((from_offset && is_own_pipe(from)) || (to_offset && is_own_pipe(to))) return -ESPIPE;
  if ((from_offset && !writable(from_offset)) || (to_offset && !writable(to_offset)))
    return -EFAULT;
  if (!source.may_read() || !(discards || target.may_write())) return -EBADF;
  if ((from_offset && !is_file(from)) || (to_offset && (!is_file(to) || *to_offset < 0)))
    return -EINVAL;
  if (own_pipe(from) == own_pipe(to)) return -EINVAL;
  if (const long appends = is_appending_file(to)) return appends < 0 ? appends : -EINVAL;
  const int pipe_flags = flags_for_pipes(from, to, flags);
  if (is_file(from)) return splice_from_file(from, from_offset, to, count, pipe_flags);
  return splice_from_pipe(from, to, to_offset, count, pipe_flags);
}

long sys_tee(int from, int to, size_t count, unsigned flags) {
  if (!is_own_pipe(from) || !is_own_pipe(to))
    return pass(syscall_args(SYS_tee, from, to, count, flags), "ff", "tee");
  if (flags & ~kKnownFlags) return -EINVAL;
  if (count == 0) return 0;
  if (!descriptor(from).may_read() || !descriptor(to).may_write()) return -EBADF;
  if (own_pipe(from) == own_pipe(to)) return -EINVAL;
  const int pipe_flags = flags_for_pipes(from, to, flags);
  const std::span<char> buffer = scratch<char>(std::min(count, kMiB));
  const long got = read_pipe(from, buffer, MSG_PEEK | pipe_flags);
  if (got <= 0) return got ?: end_of_source(from, to);
  return write_pipe(to, buffer.first(got), pipe_flags | kWriteSome);
}

// The kernel lends the pipe the caller's pages. A program must not change them until they have been
// read, so a copy will do.
long sys_vmsplice(int fd, iovec* parts, size_t count, unsigned flags) {
  if (!is_own_pipe(fd))
    return pass(syscall_args(SYS_vmsplice, fd, parts, count, flags), "f", "vmsplice");
  if (flags & ~kKnownFlags || count > IOV_MAX) return -EINVAL;
  if (!readable(parts, count)) return -EFAULT;
  const bool writes = descriptor(fd).may_write();
  const int pipe_flags = flags & SPLICE_F_NONBLOCK ? MSG_DONTWAIT : 0;
  std::span<char> bytes;
  AHEAD_PASS(join({parts, count}, writes, bytes));
  if (bytes.empty()) return 0;
  if (writes) {
    const size_t good = readable_bytes(bytes.data(), std::min(bytes.size(), kMiB));
    return good > 0 ? write_pipe(fd, bytes.first(good), pipe_flags | kWriteSome) : -EFAULT;
  }
  const long got = fill_buffer(bytes, [&] { return read_pipe(fd, bytes, pipe_flags); });
  if (got > 0) AHEAD_PASS(scatter(bytes.first(got), {parts, count}));
  return got;
}

}  // namespace ahead::run
