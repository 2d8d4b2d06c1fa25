// The kinds of open description. What they inherit is defined beside the handlers of the calls.
#include "run/runtime/syscalls/file_ops.h"

#include <asm/ioctls.h>
#include <dirent.h>
#include <linux/falloc.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/mm/access.h"
#include "run/runtime/mm/mappings.h"
#include "run/runtime/syscalls/hand_over.h"
#include "run/runtime/syscalls/local_locks.h"
#include "run/runtime/syscalls/locks.h"
#include "run/runtime/syscalls/mount_writes.h"
#include "run/runtime/syscalls/names.h"
#include "run/runtime/syscalls/offsets.h"
#include "run/runtime/syscalls/options.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/syscalls/terminals.h"
#include "run/runtime/syscalls/transfers.h"
#include "run/runtime/vfs/content.h"
#include "run/runtime/vfs/holes.h"
#include "run/runtime/vfs/listing.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/mutate.h"
#include "run/runtime/vfs/proc_texts.h"
#include "run/runtime/vfs/proc_view.h"

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;

class KernelOps final : public FileOps {
 public:
  long read(const SyscallArgs& call) const override {
    return follow_if_of_process(static_cast<int>(call.arguments[0])) ?: FileOps::read(call);
  }
  long write(const SyscallArgs& call) const override {
    return follow_if_of_process(static_cast<int>(call.arguments[0])) ?: FileOps::write(call);
  }
};

// How many bytes a call of the read family asks for.
size_t room_of(const SyscallArgs& call) {
  const auto count = static_cast<size_t>(call.arguments[2]);
  if (call.number == SYS_read || call.number == SYS_pread64) return count;
  size_t room = 0;
  for (const iovec& part : std::span(reinterpret_cast<const iovec*>(call.arguments[1]), count))
    room += part.iov_len;
  return room;
}

class HarmlessOps final : public FileOps {
 public:
  // These devices fill any buffer, unless a signal comes. One that freezes the thread does not
  // count.
  long read(const SyscallArgs& call) const override {
    const long got = sleep_in(call);
    if (got <= 0 || thread().interrupted || static_cast<size_t>(got) == room_of(call)) return got;
    // Nobody can tell that it is made again, with signals blocked.
    SyscallArgs again = call;
    again.arguments[0] = follow_descriptor(static_cast<int>(call.arguments[0]));
    return call_now(again);
  }
  long write(const SyscallArgs& call) const override { return call_now(call); }
  long seek(int fd, int64_t offset, int whence) const override {
    return note_look_through(fd) ?: sys(SYS_lseek, fd, offset, whence);
  }
  long truncate(int fd, int64_t size) const override { return sys(SYS_ftruncate, fd, size); }
  long sync(int fd) const override { return sys(SYS_fsync, fd); }
  long set_flags(int fd, int flags) const override { return sys(SYS_fcntl, fd, F_SETFL, flags); }
  long control(int fd, unsigned request, long argument) const override {
    return pass_by_option(syscall_args(SYS_ioctl, fd, request, argument));
  }
};

// But for a pipe's or a FIFO's, the kernel's descriptor is of the right kind, and gives the right
// errors.
class PipeOps final : public OwnOps {
 public:
  long read_piece(int fd, std::span<char> bytes, Offset offset) const override {
    // read() of nothing takes no message, and the rest of one that is too long is lost.
    if (offset || bytes.empty())
      return offset ? -ESPIPE : own_pipe(fd)->kind == Pipe::Kind::counter ? -EINVAL : 0;
    return std::min(read_pipe(fd, bytes), std::ssize(bytes));
  }
  long write_piece(int fd, std::span<const char> bytes, Offset offset) const override {
    return offset ? -ESPIPE : write_pipe(fd, bytes);
  }
  long seek(int fd, int64_t offset, int whence) const override {
    return is_fifo(fd) ? -ESPIPE : sys(SYS_lseek, fd, offset, whence);
  }
  long truncate(int fd, int64_t size) const override {
    return is_fifo(fd) ? -EINVAL : sys(SYS_ftruncate, fd, size);
  }
  long allocate(int, int, uint64_t, uint64_t) const override { return -ESPIPE; }
  long sync(int fd) const override { return is_fifo(fd) ? -EINVAL : sys(SYS_fsync, fd); }
  long list(int, std::span<char>) const override { return -ENOTDIR; }

  long set_flags(int fd, int flags) const override {
    // Only the kernel sends SIGIO, or knows of packets.
    if (flags & (O_ASYNC | O_DIRECT)) AHEAD_PASS(make_pipe_real(fd));
    return descriptor(fd).is_ours() ? OwnOps::set_flags(fd, flags)
                                    : ops_of(fd).set_flags(fd, flags);
  }

  long control(int fd, unsigned request, long argument) const override {
    const Pipe& pipe = *own_pipe(fd);
    if (pipe.terminal) {
      const long own = control_terminal(fd, request, argument);
      return own == kUseMount ? FileOps::control(fd, request, argument) : own;
    }
    const bool is_for_terminals =
        (request >> 8 & 0xff) == 'T' && request != FIONREAD && request != TIOCOUTQ;
    const bool holds_bytes = is_fifo(fd) || pipe.kind == Pipe::Kind::stream;
    if (request == FIONREAD && holds_bytes) {
      const long unread = unread_in_pipe(fd);
      return unread < 0 ? unread : give(reinterpret_cast<int*>(argument), static_cast<int>(unread));
    }
    if (request == FIOASYNC || (pipe.socket && !is_for_terminals))
      return make_pipe_real(fd) ?: kRestart;
    return -ENOTTY;
  }

 private:
  static bool is_fifo(int fd) { return own_pipe(fd)->is_pipe_or_fifo(); }
};

// The cache may never hear of a colleague's change, so a file in use is guessed anew now and then.
// An answer that the server has given expires by itself.
void expire_validation(Descriptor& file) {
  const Time now = read_clock(CLOCK_MONOTONIC_COARSE);
  if (now < file.validated_until || file.validated.asked_at != 0) return;
  if (std::exchange(file.validated_until, now + kOpenFileRefreshSeconds * kSecond) != 0)
    file.validated = {};
}

// A file that some process has mapped through the mount is read and written through it by all.
class ShareOps final : public SeekableOps {
 public:
  long load(int fd, std::span<char> bytes, uint64_t offset) const override {
    Descriptor& file = descriptor(fd);
    expire_validation(file);
    if (!job().overlay.is_paged(file.ino))
      return read_share(file.ino, file.validated, bytes, offset);
    return pass(syscall_args(SYS_pread64, fd, bytes.data(), bytes.size(), offset), "f",
                "a mapped file");
  }

  long store(int fd, std::span<const char> bytes, Offset offset) const override {
    Descriptor& file = descriptor(fd);
    if (!is_written_on_mount(file) && !holds_local_locks())
      return write_share(file, bytes.first(std::min(bytes.size(), kLargestWrite)), offset);
    return write_on_mount(fd, bytes, offset);
  }

  long resize(int fd, uint64_t size) const override {
    return change_bytes(syscall_args(SYS_ftruncate, fd, size),
                        {.verb = Verb::resize, .ino = descriptor(fd).ino, .offset = size});
  }

  long allocate(int fd, int mode, uint64_t offset, uint64_t length) const override {
    const SyscallArgs call = syscall_args(SYS_fallocate, fd, mode, offset, length);
    const Descriptor& file = descriptor(fd);
    const uint64_t start = offset, end = start + length;
    if (mode == (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE)) {
      return change_bytes(
          call, {.verb = Verb::zero, .ino = file.ino, .offset = start, .length = end - start});
    }
    const auto ask_mount = [&] { return pass(call, "f", "fallocate"); };
    if (mode != 0 || exceeds_size_limit(end)) return ask_mount();
    Inode inode;
    AHEAD_PASS(read_and_guess(file.ino, Aspect::content, inode));
    // Only the mount can tell whether there is room to fill them.
    if (inode.hole_blocks > 0 && start < inode.size) return ask_mount();
    if (end <= inode.size) return 0;
    // Unlike a resize, an empty write cannot cut off what somebody else has added meanwhile.
    return change_bytes(call, {.verb = Verb::write, .ino = file.ino, .offset = end});
  }

  // It returns at once: nobody can learn that it has returned until the write is saved.
  long sync(int fd) const override {
    const Descriptor& file = descriptor(fd);
    // Only the mount knows what becomes of the writes that it has taken.
    if (job().overlay.is_paged(file.ino) || lease_table().unsaved.might_have(file.ino)) {
      const bool is_ours = !(file.flags() & O_PATH) && [&] {
        const JobLock lock;
        return job().overlay.has_mappers(file.ino);
      }();
      AHEAD_PASS(is_ours ? save_mapped_file(file.ino) : FileOps::sync(fd));
    }
    // If it were killed, the kernel would free its locks at once.
    if (program().took_local_locks) AHEAD_PASS(await_saving_before_exit());
    return file.flags() & O_PATH ? -EBADF : lost_stores_of(file);
  }

  long read_names(int fd, std::span<char> buffer, uint64_t& offset) const override {
    const Ino folder = descriptor(fd).ino;
    if (offset == kLastCookie) return 0;
    Inode inode;
    AHEAD_PASS(read_unguessed(folder, inode));
    if (inode.links == 0) {
      AHEAD_PASS(read_and_guess(folder, Aspect::access, inode));
      if (inode.links == 0) return -ENOENT;
    }
    std::span<const FolderEntry> entries;
    AHEAD_PASS(list_folder(folder, offset == 0, entries));
    return copy_entries(entries, buffer, offset);
  }

  long find_edge(int fd, uint64_t offset, int whence) const override {
    const long edge = find_edge_in_share(descriptor(fd), offset, whence);
    if (edge != kUseMount) return edge;
    return pass(syscall_args(SYS_lseek, fd, offset, whence), "f", "looking for holes");
  }

  long size_after_append(const Descriptor& file, Offset& size) const REQUIRES_JOB_LOCK override {
    Inode inode;
    AHEAD_PASS(read_unguessed_locked(file.ino, inode));
    if (inode.content_version != file.shared->appended.version) return 0;
    // A predicted version is never above the true one, so if it is right nobody has come between.
    AHEAD_PASS(read_and_guess_locked(file.ino, Aspect::content, inode));
    size = inode.size;
    return 0;
  }

  long lock_whole(int fd, int operation) const override { return lock_whole_file(fd, operation); }
  long lock_range(int fd, int command, struct flock* range) const override {
    return lock_range_of_file(fd, command, range);
  }
  // As with inotify, the kernel would hear nothing of what the job does on the share.
  long watch(const SyscallArgs&) const override { return -EINVAL; }
};

class LocalOps final : public SeekableOps {
 public:
  long load(int fd, std::span<char> bytes, uint64_t offset) const override {
    if (descriptor(fd).proc.is_text()) return read_proc_text(fd, bytes, offset);
    AHEAD_PASS(expose(descriptor(fd).id));
    return read_local(fd, descriptor(fd), bytes, offset);
  }
  long store(int fd, std::span<const char> bytes, Offset offset) const override {
    AHEAD_PASS(expose(descriptor(fd).id));
    return write_local(fd, descriptor(fd), bytes, offset);
  }
  long resize(int fd, uint64_t size) const override {
    AHEAD_PASS(expose(descriptor(fd).id));
    return resize_local(fd, descriptor(fd), size);
  }
  long sync(int fd) const override { return sync_local(fd, descriptor(fd)); }

  long read_names(int fd, std::span<char> buffer, uint64_t& offset) const override {
    if (descriptor(fd).proc.lists_ids()) return list_proc_folder(fd, buffer, offset);
    Descriptor& folder = descriptor(fd);
    // The kernel does not know the held names. Where there are none, it can do the listing.
    folder.is_listed_by_us |= offset == 0 && might_have_held_changes(folder.id);
    if (folder.is_listed_by_us ||
        (is_own_or_declared(folder.zone) && job().local.inos.assign(folder.id) != Ino::none)) {
      if (offset == kLastCookie) return 0;
      std::span<const FolderEntry> entries;
      AHEAD_PASS(list_local_folder(fd, offset == 0, entries));
      return copy_entries(entries, buffer, offset);
    }
    if (offset == 0) AHEAD_PASS(await_held_names(folder.id) ?: note_listing(fd));
    AHEAD_PASS(sys(SYS_lseek, fd, offset, SEEK_SET));
    const long used = sys(SYS_getdents64, fd, buffer.data(), buffer.size());
    for (long at = 0; at < used;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer.data() + at);
      offset = entry->d_off;
      at += entry->d_reclen;
    }
    return used;
  }

  long find_edge(int fd, uint64_t offset, int whence) const override {
    const Descriptor& file = descriptor(fd);
    // A pending append may have left its end in the real descriptor's offset.
    if (job().sinks.might_have(file.id) || file.may_write()) return kUseMount;
    return note_look_through(fd) ?: sys(SYS_lseek, fd, offset, whence);
  }

  long size_after_append(const Descriptor& file, Offset& size) const REQUIRES_JOB_LOCK override {
    return size_after_local_append(file, size);
  }

  long lock_whole(int fd, int operation) const override {
    return can_hold_locks(fd, false) ? lock_whole_file(fd, operation)
                                     : FileOps::lock_whole(fd, operation);
  }
  long lock_range(int fd, int command, struct flock* range) const override {
    const bool by_process = command == F_SETLK || command == F_SETLKW || command == F_GETLK;
    return can_hold_locks(fd, by_process) ? lock_range_of_file(fd, command, range)
                                          : FileOps::lock_range(fd, command, range);
  }

  // Every program asks whether its files are terminals, and must not wait to hear that they are
  // not.
  long control(int fd, unsigned request, long argument) const override {
    constexpr unsigned kTerminalRequests = 'T';
    if ((request >> 8 & 0xff) == kTerminalRequests && request != FIOQSIZE && request != FIOASYNC)
      return SeekableOps::control(fd, request, argument);
    return pass(syscall_args(SYS_ioctl, fd, request, argument), "f", "ioctl");
  }
};

constexpr KernelOps kKernelOps;
constexpr HarmlessOps kHarmlessOps;
constexpr PipeOps kPipeOps;
constexpr ShareOps kShareOps;
constexpr LocalOps kLocalOps;

}  // namespace

long FileOps::truncate(int fd, int64_t size) const {
  return pass(syscall_args(SYS_ftruncate, fd, size), "f", "ftruncate");
}

long FileOps::allocate(int fd, int mode, uint64_t offset, uint64_t length) const {
  return with_all_room([&] {
    return pass(syscall_args(SYS_fallocate, fd, mode, offset, length), "f", "fallocate");
  });
}

long FileOps::sync(int fd) const { return pass(syscall_args(SYS_fsync, fd), "f", "fsync"); }

long FileOps::list(int fd, std::span<char> buffer) const {
  const long refusal = sys(SYS_getdents64, fd, buffer.data(), 0);
  if (refusal == -EBADF || refusal == -ENOTDIR) return refusal;
  // It moves the kernel's offset, which checkpoints share.
  return pass(syscall_args(SYS_getdents64, fd, buffer.data(), buffer.size()), "",
              "reading outside");
}

long FileOps::watch(const SyscallArgs& call) const { return pass(call, "f", "fcntl"); }

const SeekableOps& seekable_ops_of(const Descriptor& file) {
  AHEAD_CHECK(file.kind == Kind::share || file.kind == Kind::local);
  if (file.kind == Kind::share) return kShareOps;
  return kLocalOps;
}

const OwnOps& own_ops_of(int fd) {
  if (descriptor(fd).kind == Kind::pipe) return kPipeOps;
  return seekable_ops_of(descriptor(fd));
}

const FileOps& ops_of(int fd) {
  if (descriptor(fd).is_ours()) return own_ops_of(fd);
  if (descriptor(fd).kind == Kind::harmless) return kHarmlessOps;
  return kKernelOps;
}

}  // namespace ahead::run
