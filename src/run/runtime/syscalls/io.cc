#include "run/runtime/syscalls/io.h"

#include <dirent.h>
#include <linux/fs.h>
#include <sys/uio.h>

#include <cstring>

#include "run/runtime/kernel/guessed_bytes.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/syscalls/early_input.h"
#include "run/runtime/syscalls/file_ops.h"
#include "run/runtime/syscalls/hand_over.h"
#include "run/runtime/syscalls/limits.h"
#include "run/runtime/syscalls/mount_calls.h"
#include "run/runtime/syscalls/names.h"
#include "run/runtime/syscalls/offsets.h"
#include "run/runtime/syscalls/own_sockets.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/syscalls/signals.h"
#include "run/runtime/syscalls/splice.h"
#include "run/runtime/syscalls/status.h"
#include "run/runtime/syscalls/transfers.h"
#include "run/runtime/syscalls/unseen_descriptions.h"
#include "run/runtime/vfs/copied_output.h"
#include "run/runtime/vfs/effects.h"
#include "run/runtime/vfs/held.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/mutate.h"
#include "run/runtime/vfs/streams.h"
#include "wire/local/listing_order.h"

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;
using Offset = std::optional<uint64_t>;

bool has_rare_flags(const SyscallArgs& call) {
  return (call.number == SYS_preadv2 || call.number == SYS_pwritev2) &&
         static_cast<int>(call.arguments[5]) & ~(RWF_HIPRI | RWF_DSYNC | RWF_SYNC);
}

// Only the kernel knows which of those it has, and for what.
long transfer_in_kernel(SyscallArgs call) {
  constexpr long kNoAppend = 0x20;  // RWF_NOAPPEND, of Linux 6.9
  const int fd = static_cast<int>(call.arguments[0]);
  if (own_pipe(fd)) return make_pipe_real(fd) ?: kRestart;
  if (call.number == SYS_pwritev2) {
    if (!descriptor(fd).may_write()) return -EBADF;
    if (appends_unknown_to_kernel(fd) && !(call.arguments[5] & kNoAppend))
      call.arguments[5] |= RWF_APPEND;
  }
  if (call.arguments[3] == -1) AHEAD_PASS(give_offset_to_kernel(fd));
  return pass(call, "f", "a read or write with rare flags");
}

// The arguments of any call of the read or write families.
struct Transfer {
  long decode(const SyscallArgs& call) {
    const long* arguments = call.arguments;
    const long n = call.number;
    const bool plain = n == SYS_read || n == SYS_write || n == SYS_pread64 || n == SYS_pwrite64;
    const bool with_flags = n == SYS_preadv2 || n == SYS_pwritev2;
    const bool sequential = n == SYS_read || n == SYS_write || n == SYS_readv || n == SYS_writev ||
                            (with_flags && arguments[3] == -1);
    if (has_rare_flags(call)) return -EOPNOTSUPP;
    syncs = with_flags && arguments[5] & (RWF_DSYNC | RWF_SYNC);
    if (!sequential) offset = arguments[3];
    single = {reinterpret_cast<void*>(arguments[1]), static_cast<size_t>(arguments[2])};
    parts = plain ? std::span(&single, 1)
                  : std::span(static_cast<iovec*>(single.iov_base), single.iov_len);
    return 0;
  }

  iovec single;
  std::span<iovec> parts;
  Offset offset;
  bool syncs = false;
};

// Something that has been moved counts for more than the error that came after.
long partly(size_t done, long error) { return done > 0 ? static_cast<long>(done) : error; }

// The bytes are taken first and the offset moved after. If somebody seeks in between, they have
// seen that the read has not happened yet, so it starts again, and asks them to leave it time.
long read_sequentially(int fd, std::span<char> bytes) {
  for (uint32_t tries = 1;; tries++) {
    Descriptor& file = descriptor(fd);
    std::optional<uint32_t> seeks;
    if (file.shared) seeks = file.shared->seeks;
    uint64_t offset;
    AHEAD_PASS(current_offset(fd, offset));
    // Who reads again at the end is waiting for the file to grow, and wants a new answer.
    if (file.met_end) file.validated = {};
    const long got = read_at(fd, bytes, offset);
    if (got > 0 && !file.shared && file.own.offset != offset) continue;  // another thread has read
    file.met_end = got == 0;
    if (got <= 0) return got;
    const long moved =
        set_offset(file, offset + got, file.shared ? Offset(offset) : std::nullopt, seeks);
    if (moved != -EBUSY) return moved < 0 ? moved : got;
    file.shared->spoiled_reads = tries;
  }
}

// Calls `move(bytes, offset, done)` for one piece after another, until one falls short.
long in_pieces(int fd, std::span<const iovec> parts, Offset offset, size_t largest, auto move) {
  size_t done = 0;
  for (const iovec& part : parts) {
    for (std::span rest(static_cast<char*>(part.iov_base), part.iov_len); !rest.empty();) {
      const std::span<char> piece = rest.first(std::min(rest.size(), largest));
      const auto attempt = [&]() -> long {
        // The kernel has been given the offset meanwhile, so the transfer ends short.
        const Description* shared = descriptor(fd).shared;
        if (done > 0 && !offset && shared && has_become_kernels(*shared)) return 0;
        return move(piece, offset ? Offset(*offset + done) : offset, done);
      };
      // Once part of it is done, the call can no longer start over.
      const bool insists = done > 0 && descriptor(fd).kind != Kind::pipe;
      long moved = insists ? retry_on_restart(attempt) : attempt();
      if (moved >= 0 && await_verdict() < 0) moved = kRestart;
      thread().was_cut_short |= done > 0 && moved == kRestart;
      if (moved < 0) return partly(done, moved);
      done += moved;
      if (static_cast<size_t>(moved) < piece.size()) return done;
      rest = rest.subspan(moved);
    }
  }
  return done;
}

long write_ours(int fd, std::span<const iovec> parts, const Transfer& transfer) {
  if (!descriptor(fd).may_write()) return -EBADF;
  size_t size = 0;
  for (const iovec& part : parts) size += part.iov_len;
  // Nobody else's write may come between the pieces. On local disk only the kernel can see to that,
  // and so it is for a file of the share that is written through the mount.
  const bool is_shared = descriptor(fd).kind == Kind::share;
  const bool is_long = is_file(fd) && (size > kLargestWrite || (is_shared && parts.size() > 1));
  const bool is_for_kernel = is_long && (!is_shared || is_written_on_mount(descriptor(fd)));
  LongWrite long_write;
  const OwnOps& ops = own_ops_of(fd);
  const auto write = [&](std::span<const char> piece, Offset at, size_t done) -> long {
    // Between two pieces a pipe or file may have become the kernel's, which then gets the rest.
    if (!descriptor(fd).is_ours()) return thread().was_cut_short = true, 0;
    const size_t good = readable_bytes(piece.data(), piece.size());
    const bool is_last = good < piece.size() || done + good == size;
    piece = piece.first(good);
    // A pipe makes its own copy, of as much as it may take.
    if (is_file(fd) && good <= kLargestWrite) AHEAD_PASS(make_steady(piece));
    if (is_long && !is_for_kernel)
      AHEAD_PASS(long_write.claim(descriptor(fd).ino, done == 0, is_last));
    return good > 0 ? ops.write_piece(fd, piece, at) : -EFAULT;
  };
  const bool appends_parts_on_mount = is_for_kernel && is_shared && parts.size() > 1 &&
                                      !transfer.offset && descriptor(fd).flags() & O_APPEND;
  const long written =
      appends_parts_on_mount
          ? pass(syscall_args(SYS_writev, fd, parts.data(), parts.size()), "f", "a mapped file")
          : in_pieces(fd, parts, transfer.offset, is_for_kernel ? kLargestTransfer : kLargestWrite,
                      write);
  // The supervisor may have a local file open through another, ordinary descriptor.
  const bool syncs =
      transfer.syncs || (descriptor(fd).kind == Kind::local && descriptor(fd).flags() & O_DSYNC);
  if (written > 0 && syncs && is_file(fd))
    AHEAD_PASS(retry_on_restart([&] { return sys_fsync(fd); }));
  return written;
}

bool is_too_long_to_join(std::span<const iovec> parts) {
  size_t size = 0;
  for (const iovec& part : parts) size += std::min(part.iov_len, Thread::kScratchBytes + 1);
  return parts.size() > 1 && size > Thread::kScratchBytes;
}

long write_stream_now(const SyscallArgs& call, const Descriptor& stream) {
  const FileId id = stream.id;
  const uint64_t description = stream.description;
  const bool is_on_share = is_inherited_from_share(stream);
  if (is_on_share) job().has_output_on_share = program().has_held_output = true;
  AHEAD_PASS(wait_until_committed("writing outside"));
  AHEAD_PASS(follow_copied_output(static_cast<int>(call.arguments[0])));
  AHEAD_PASS(await_backlog(static_cast<int>(call.arguments[0])));
  // The kernel sets the offset after an append by the size that it last heard of.
  if (struct stat status; is_on_share && sys(SYS_fcntl, call.arguments[0], F_GETFL) & O_APPEND)
    AHEAD_PASS(catch_up_inherited(static_cast<int>(call.arguments[0]), status));
  AHEAD_PASS(wait_until_committed("writing outside"));
  std::optional<MayWaitOnMount> waiting;
  if (is_on_share) waiting.emplace();
  const long written = call_on_inherited(call, "f", is_on_share ? call_at_offset : call_outside);
  // If the mount has failed in the middle, the rest follows.
  thread().was_cut_short |= is_on_share && written > 0 && !program().size_limit &&
                            !(sys(SYS_fcntl, call.arguments[0], F_GETFL) & O_APPEND);
  if (written <= 0 || !job().sinks.might_have(id)) return written;
  const bool appends = sys(SYS_fcntl, call.arguments[0], F_GETFL) & O_APPEND;
  // Others have output held for it, and stream_offset() counts from there.
  const JobLock lock;
  Sink* sink = job().sinks.find(id);
  if (sink && sink->kind == Sink::Kind::stream && (appends || sink->description == description))
    sink->saved_size += written;
  return written;
}

// To an inherited file of the share. Through the mount, nobody could tell whether one that had
// failed with the daemon was saved.
long append_and_wait(int fd, std::span<const iovec> parts) {
  size_t size = 0;
  for (const iovec& part : parts) size += part.iov_len;
  job().has_output_on_share = program().has_held_output = true;
  if (program().size_limit && size > 0) AHEAD_PASS(keep_to_size_limit(fd, size, {}));
  Descriptor log{.kind = Kind::share,
                 .own = {.flags = O_WRONLY | O_APPEND},
                 .ino = ino_on_share(descriptor(fd))};
  std::optional<LongWrite> long_write;
  if (size > kLargestWrite || parts.size() > 1) long_write.emplace();
  const auto append = [&](std::span<const char> piece, Offset, size_t done) -> long {
    if (done == size) return 0;
    const size_t good = readable_bytes(piece.data(), std::min(piece.size(), size - done));
    const bool is_last = good < piece.size() || done + good == size;
    piece = piece.first(good);
    AHEAD_PASS(make_steady(piece));
    if (long_write) AHEAD_PASS(long_write->claim(log.ino, done == 0, is_last));
    return good > 0 ? write_share(log, piece, 0) : -EFAULT;
  };
  const long written = in_pieces(fd, parts, 0, kLargestWrite, append);
  long_write.reset();
  if (written > 0) retry_on_restart([] { return wait_until_files_committed("writing outside"); });
  return written;
}

// Holds as much as can be held, and leaves the rest to the kernel.
long write_stream(const SyscallArgs& call, std::span<const char> bytes) {
  const int fd = static_cast<int>(call.arguments[0]);
  const long held = hold_stream_write(fd, descriptor(fd), bytes);
  if (held == kMustWait) return write_stream_now(call, descriptor(fd));
  AHEAD_PASS(held);
  AHEAD_PASS(await_verdict());
  size_t done = held;
  while (done < bytes.size()) {
    const std::span<const char> rest = bytes.subspan(done);
    long more = hold_stream_write(fd, descriptor(fd), rest);
    if (more == kMustWait) {
      more =
          write_stream_now(syscall_args(SYS_write, fd, rest.data(), rest.size()), descriptor(fd));
      return static_cast<long>(done) + std::max(more, 0L);
    }
    // Part of it is done, so after a rollback only the rest starts over.
    if (await_verdict() < 0 || more == kRestart) continue;
    if (more < 0) break;
    done += more;
  }
  return static_cast<long>(done);
}

}  // namespace

long join(std::span<iovec> parts, bool copy, std::span<char>& bytes) {
  if (parts.size() == 1) {
    bytes = {static_cast<char*>(parts[0].iov_base), parts[0].iov_len};
    return 0;
  }
  const std::span<char> room = scratch<char>(Thread::kScratchBytes);
  size_t size = 0;
  for (const iovec& part : parts) {
    const size_t wanted = std::min(part.iov_len, room.size() - size);
    const size_t taken =
        copy ? readable_bytes(part.iov_base, wanted) : writable_bytes(part.iov_base, wanted);
    const std::span from(static_cast<const char*>(part.iov_base), taken);
    if (copy && !try_using(from, [&] { memcpy(room.data() + size, from.data(), taken); }))
      return -EFAULT;
    size += taken;
    if (taken < wanted && size == 0) return -EFAULT;
    if (taken < wanted) break;
  }
  bytes = room.first(size);
  return 0;
}

long scatter(std::span<const char> bytes, std::span<const iovec> parts) {
  if (parts.size() == 1) return 0;
  for (const iovec& part : parts) {
    const std::span to(static_cast<char*>(part.iov_base), std::min(part.iov_len, bytes.size()));
    if (!try_using(to, [&] { memcpy(to.data(), bytes.data(), to.size()); })) return -EFAULT;
    bytes = bytes.subspan(to.size());
  }
  return 0;
}

long FileOps::read(const SyscallArgs& call) const {
  const int fd = static_cast<int>(call.arguments[0]);
  if (is_own_setting(fd)) return call_now(call);
  if (!descriptor(fd).reads_signals) return take_input(call, "reading from outside");
  Transfer transfer;
  AHEAD_PASS(transfer.decode(call));
  if (transfer.offset) return call_now(call);
  std::span<char> bytes;
  AHEAD_PASS(join(transfer.parts, false, bytes));
  if (bytes.empty()) return call_now(call);
  const long got = read_signals(fd, bytes);
  if (got > 0) scatter(bytes.first(got), transfer.parts);
  return got;
}

long FileOps::write(const SyscallArgs& call) const {
  const int fd = static_cast<int>(call.arguments[0]);
  if (is_own_setting(fd)) return call_now(call);
  AHEAD_PASS(spare_inherited_original(call));
  const Descriptor& to = descriptor(fd);
  const bool is_handed_over = is_inherited_from_share(to) && to.may_write() && !to.holds_output;
  const bool may_hold = !is_handed_over || may_hold_for_handed_over(fd);
  // If it wrote a log on the share itself, it would have to wait for the server.
  if (is_committed() && !is_inherited_from_share(to) && !has_relayed_output_held(to))
    return write_stream_now(call, to);
  if (has_rare_flags(call)) return write_stream_now(call, to);
  Transfer transfer;
  AHEAD_PASS(transfer.decode(call));
  std::span<char> bytes;
  AHEAD_PASS(join(transfer.parts, true, bytes));
  // node passes on what each child wrote to its standard error, which is usually nothing.
  if (bytes.empty() && to.holds_output && to.may_write() && !S_ISSOCK(to.stream_type) &&
      !transfer.offset)
    return 0;
  const long as_change = is_inherited_from_share(to) ? prepare_append(fd) : kMustWait;
  if (as_change != kMustWait) AHEAD_PASS(as_change);
  std::span<const char> steady = bytes;
  const bool holdable = may_hold && !transfer.offset && !transfer.syncs &&
                        bytes.size() <= kLargestWrite && !program().size_limit &&
                        make_steady(steady) >= 0;
  // If the daemon died with held output, its writer might have gone, and only the whole shell could
  // be ended for it. That is right only for the shell's own output.
  const bool must_have_writer =
      job().settings.is_shell && is_inherited_from_share(to) && !to.is_standard;
  if (as_change == kMustWait)
    return holdable && !must_have_writer ? write_stream(call, steady) : write_stream_now(call, to);
  if (const long held = holdable ? append_to_log(fd, steady) : kMustWait; held != kMustWait)
    return held;
  const long written = append_and_wait(fd, transfer.parts);
  if (struct stat status; written > 0 && !transfer.offset &&
                          retry_on_restart([&] { return catch_up_inherited(fd, status); }) == 0)
    sys(SYS_lseek, fd, status.st_size, SEEK_SET);
  return written;
}

long OwnOps::read(const SyscallArgs& call) const {
  const int fd = call.arguments[0];
  if (!descriptor(fd).may_read()) return -EBADF;
  if (has_rare_flags(call)) return transfer_in_kernel(call);
  Transfer transfer;
  AHEAD_PASS(transfer.decode(call));
  const auto fill = [&](std::span<char> piece, Offset at) {
    return fill_buffer(piece, [&] { return read_piece(fd, piece, at); });
  };
  if (is_too_long_to_join(transfer.parts) && is_file(fd)) {
    return in_pieces(fd, transfer.parts, transfer.offset, kLargestWrite,
                     [&](std::span<char> piece, Offset at, size_t) { return fill(piece, at); });
  }
  std::span<char> bytes;
  AHEAD_PASS(join(transfer.parts, false, bytes));
  const long got = fill(bytes, transfer.offset);
  if (got > 0) AHEAD_PASS(scatter(bytes.first(got), transfer.parts));
  return got;
}

long OwnOps::write(const SyscallArgs& call) const {
  const int fd = call.arguments[0];
  if (has_rare_flags(call)) return transfer_in_kernel(call);
  Transfer transfer;
  AHEAD_PASS(transfer.decode(call));
  const bool is_counter = own_pipe(fd) && own_pipe(fd)->kind == Pipe::Kind::counter;
  // An eventfd takes each part as a write of its own.
  if (is_counter && transfer.parts.size() > 1) return make_pipe_real(fd) ?: kRestart;
  if (is_too_long_to_join(transfer.parts)) return write_ours(fd, transfer.parts, transfer);
  std::span<char> bytes;
  AHEAD_PASS(join(transfer.parts, true, bytes));
  if (bytes.empty() && call.number == SYS_write && (own_socket(fd) || is_counter))
    return write_pipe(fd, bytes);
  const iovec whole{bytes.data(), bytes.size()};
  return write_ours(fd, {&whole, 1}, transfer);
}

long SeekableOps::read_piece(int fd, std::span<char> bytes, Offset offset) const {
  return offset ? read_at(fd, bytes, *offset) : read_sequentially(fd, bytes);
}

long keep_to_size_limit(int fd, size_t& size, Offset offset) {
  uint64_t start = offset.value_or(0);
  if (descriptor(fd).flags() & O_APPEND) {
    struct stat status;
    AHEAD_PASS(sys_fstat(fd, &status));
    start = status.st_size;
  } else if (!offset) {
    AHEAD_PASS(current_offset(fd, start));
  }
  const uint64_t limit = *program().size_limit;
  size = std::min(size, limit - std::min(limit, start));
  return size == 0 ? refuse_oversize() : 0;
}

long SeekableOps::write_piece(int fd, std::span<const char> bytes, Offset offset) const {
  size_t size = bytes.size();
  if (program().size_limit) AHEAD_PASS(keep_to_size_limit(fd, size, offset));
  if (!offset) AHEAD_PASS(prepare_offset_for_write(fd));
  return store(fd, bytes.first(size), offset);
}

long read_at(int fd, std::span<char> bytes, uint64_t offset) {
  const Descriptor& file = descriptor(fd);
  return file.is_folder ? -EISDIR : seekable_ops_of(file).load(fd, bytes, offset);
}

long sys_read(const SyscallArgs& call) {
  const int fd = call.arguments[0];
  return is_hidden(fd) ? -EBADF : ops_of(fd).read(call);
}

long sys_write(const SyscallArgs& call) {
  const int fd = call.arguments[0];
  return is_hidden(fd) ? -EBADF : ops_of(fd).write(call);
}

long write_bytes(int fd, std::span<const char> bytes) {
  notice_handed_over_files();
  return sys_write(syscall_args(SYS_write, fd, bytes.data(), bytes.size()));
}

bool appends_unknown_to_kernel(int fd) {
  const Descriptor& file = descriptor(fd);
  return file.kind == Kind::local && file.may_write() && file.flags() & O_APPEND;
}

bool has_shared_offset(int fd) {
  const Descriptor& file = descriptor(fd);
  return is_file(fd) && file.shared && file.may_write() && !(file.flags() & O_APPEND);
}

long is_appending_file(int fd) {
  const Descriptor& file = descriptor(fd);
  if (is_file(fd)) return (file.flags() & O_APPEND) != 0;
  if (!S_ISREG(file.stream_type)) return 0;
  const long flags = stream_flags(fd);
  return flags < 0 ? flags : (flags & O_APPEND) != 0;
}

// The kernel still keeps the offset of a folder whose mount has gone, for all who share it. The
// mount's own offsets were small numbers, which counted the names of a listing that went with it.
static long list_dead_folder(int fd, std::span<char> buffer) {
  uint64_t offset = sys(SYS_lseek, fd, 0, SEEK_CUR);
  if (offset > cookie_of("..", kCookieSeed) && offset <= UINT32_MAX) return -ESTALE;
  const long used = seekable_ops_of(descriptor(fd)).read_names(fd, buffer, offset);
  AHEAD_PASS(used);
  AHEAD_PASS(await_verdict() ?: wait_until_committed("reading outside"));
  if (used > 0) sys(SYS_lseek, fd, offset, SEEK_SET);
  return used;
}

long SeekableOps::list(int fd, std::span<char> buffer) const {
  Descriptor& folder = descriptor(fd);
  if (folder.flags() & O_PATH) return -EBADF;
  if (!folder.is_folder) return -ENOTDIR;
  if (folder.has_kernels_offset) {
    AHEAD_PASS(wait_until_files_committed("reading outside"));
    if (folder.kind != Kind::share) return FileOps::list(fd, buffer);
    return outlast_outage(folder.ino, [&]() -> long {
      AHEAD_PASS(await_daemon());
      return is_on_former_mount(fd) ? list_dead_folder(fd, buffer) : FileOps::list(fd, buffer);
    });
  }
  uint64_t offset;
  AHEAD_PASS(get_offset(folder, offset));
  const long used = read_names(fd, buffer, offset);
  if (used > 0) AHEAD_PASS(set_offset(folder, offset));
  return used;
}

long sys_getdents64(int fd, char* buffer, unsigned size) {
  return ops_of(fd).list(fd, {buffer, size});
}

// Programs that were linked statically against glibc before 2.28 use this. Its records are as long
// as those of getdents64, but have the type in their last byte, and not before the name.
long sys_getdents(int fd, char* buffer, unsigned size) {
  constexpr size_t kTypeAt = offsetof(dirent64, d_type);
  const long used = sys_getdents64(fd, buffer, size);
  for (long at = 0; at < used;) {
    const size_t length = reinterpret_cast<const dirent64*>(buffer + at)->d_reclen;
    if (length <= kTypeAt || at + static_cast<long>(length) > used)
      break;  // another thread's doing
    const char type = buffer[at + kTypeAt];
    std::memmove(buffer + at + kTypeAt, buffer + at + kTypeAt + 1, length - kTypeAt - 1);
    at += static_cast<long>(length);
    buffer[at - 1] = type;
  }
  return used;
}

}  // namespace ahead::run
