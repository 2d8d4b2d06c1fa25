#include "run/runtime/syscalls/io.h"

#include <dirent.h>
#include <linux/fs.h>
#include <sys/uio.h>

#include <cstring>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/syscalls/early_input.h"
#include "run/runtime/syscalls/file_ops.h"
#include "run/runtime/syscalls/hand_over.h"
#include "run/runtime/syscalls/limits.h"
#include "run/runtime/syscalls/names.h"
#include "run/runtime/syscalls/offsets.h"
#include "run/runtime/syscalls/own_sockets.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/syscalls/signals.h"
#include "run/runtime/syscalls/splice.h"
#include "run/runtime/syscalls/status.h"
#include "run/runtime/syscalls/transfers.h"
#include "run/runtime/vfs/copied_output.h"
#include "run/runtime/vfs/effects.h"
#include "run/runtime/vfs/held.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/mounts.h"
#include "run/runtime/vfs/mutate.h"
#include "run/runtime/vfs/streams.h"

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;
using Offset = std::optional<uint64_t>;

long save_on_mount(long fd) {
  const MayWaitOnMount waiting;
  return sys(SYS_fsync, fd);
}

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
    if (descriptor(fd).kind == Kind::share && is_read_only(descriptor(fd).mount)) return -EROFS;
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
  const long written = pass(call, "", "writing outside");
  // The mount saves in the background, and what the job does next does not pass through it.
  if (written > 0 && is_on_share) AHEAD_PASS(save_on_mount(call.arguments[0]));
  if (written <= 0 || !job().sinks.might_have(id)) return written;
  const bool appends = sys(SYS_fcntl, call.arguments[0], F_GETFL) & O_APPEND;
  // Others have output held for it, and stream_offset() counts from there.
  const JobLock lock;
  Sink* sink = job().sinks.find(id);
  if (sink && sink->kind == Sink::Kind::stream && (appends || sink->description == description))
    sink->saved_size += written;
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

long copy(int from, int64_t* from_offset, int to, int64_t* to_offset, size_t count,
          int pipe_flags = 0) {
  const Descriptor& source = descriptor(from);
  if (!source.may_read()) return -EBADF;
  if ((from_offset && !writable(from_offset)) || (to_offset && !writable(to_offset)))
    return -EFAULT;
  if ((from_offset && *from_offset < 0) || (to_offset && *to_offset < 0)) return -EINVAL;
  uint64_t offset = from_offset ? *from_offset : 0;
  if (!from_offset) AHEAD_PASS(current_offset(from, offset));
  const std::span<char> buffer = scratch<char>(std::min(count, kLargestWrite / 4));
  const long got = read_at(from, buffer, offset);
  if (got <= 0) return got;
  // A pipe takes as much as it has room for, and the call then returns.
  const bool is_to_pipe = own_pipe(to) && !own_pipe(to)->partner && !own_pipe(to)->socket;
  const long written =
      is_to_pipe ? write_pipe(to, buffer.first(got), pipe_flags | kWriteSome)
                 : sys_write(syscall_args(to_offset ? SYS_pwrite64 : SYS_write, to, buffer.data(),
                                          got, to_offset ? *to_offset : 0));
  AHEAD_PASS(written);
  AHEAD_PASS(await_verdict());
  if (to_offset) *to_offset += written;
  if (from_offset) *from_offset += written;
  if (!from_offset)
    retry_on_restart(
        [&] { return set_offset(descriptor(present_number_of(from)), offset + written); });
  return written;
}

// The ranges must not overlap, once the count has been cut at the file's end.
long copy_within_file(int from, int64_t* from_offset, int to, int64_t* to_offset, size_t count) {
  if ((from_offset && !writable(from_offset)) || (to_offset && !writable(to_offset)))
    return -EFAULT;
  uint64_t source = from_offset ? *from_offset : 0, target = to_offset ? *to_offset : 0;
  if (!from_offset) AHEAD_PASS(current_offset(from, source));
  if (!to_offset) AHEAD_PASS(current_offset(to, target));
  const uint64_t later = std::max(source, target);
  if (later + count < later) return -EOVERFLOW;
  if (later > INT64_MAX) return -EINVAL;
  const uint64_t gap = later - std::min(source, target);
  if (char byte; gap < count) {
    const long got = read_at(from, {&byte, 1}, source + gap);
    if (got != 0) return got > 0 ? -EINVAL : got;
  }
  return copy(from, from_offset, to, to_offset, count);
}

// Empty if it is anything else. It must not be a folder.
FileId id_of_regular_file(int fd) {
  const Descriptor& file = descriptor(fd);
  if (file.kind == Kind::share) return {job().settings.device, static_cast<uint64_t>(file.ino)};
  if (file.kind == Kind::local || S_ISREG(file.stream_type)) return file.id;
  struct stat status;
  return file.kind == Kind::outside && stat_without_asking(fd, status) == 0 &&
                 S_ISREG(status.st_mode)
             ? FileId::of(status)
             : FileId{};
}

// For a source that is the kernel's. Its own copy would take the target's offset at the start and
// set it at the end, over whatever those who share it have written meanwhile.
long copy_from_outside(int from, int64_t* from_offset, int to, size_t count) {
  constexpr size_t kMostAtOnce = 16 * kMiB;
  if (from_offset && !writable(from_offset)) return -EFAULT;
  if (from_offset && *from_offset < 0) return -EINVAL;
  AHEAD_PASS(wait_until_files_committed("a copy from outside"));
  const long start = from_offset ? *from_offset : sys(SYS_lseek, from, 0, SEEK_CUR);
  AHEAD_PASS(start);
  size_t done = 0;
  for (count = std::min(count, kMostAtOnce); done < count;) {
    const std::span<char> buffer = scratch<char>(std::min(count - done, kLargestWrite / 4));
    const long got = [&] {
      const MayWaitOnMount waiting;
      return sys(SYS_pread64, from, buffer.data(), buffer.size(), start + done);
    }();
    const long written =
        got <= 0 ? got : retry_on_restart([&] { return write_bytes(to, buffer.first(got)); });
    if (written < 0 && done == 0) return written;
    done += std::max(written, 0L);
    if (written < std::ssize(buffer)) break;
  }
  if (from_offset) {
    *from_offset += static_cast<int64_t>(done);
  } else {
    retry_on_restart([&] { return wait_until_committed("a copy from outside"); });
    sys(SYS_lseek, from, start + done, SEEK_SET);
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
  AHEAD_PASS(spare_inherited_original(call));
  const Descriptor& to = descriptor(fd);
  const bool is_handed_over = is_inherited_from_share(to) && to.may_write() && !to.holds_output;
  if (is_handed_over && !may_hold_for_handed_over(fd)) return write_stream_now(call, to);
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
  const bool holdable =
      !transfer.offset && !transfer.syncs && bytes.size() <= kLargestWrite && !program().size_limit;
  std::span<const char> steady = bytes;
  if (!holdable || make_steady(steady) < 0) return write_stream_now(call, to);
  if (is_inherited_from_share(to)) {
    if (const long appended = append_to_log(fd, steady); appended != kMustWait) return appended;
  }
  return write_stream(call, steady);
}

long OwnOps::read(const SyscallArgs& call) const {
  const int fd = call.arguments[0];
  if (!descriptor(fd).may_read()) return -EBADF;
  if (has_rare_flags(call)) return transfer_in_kernel(call);
  Transfer transfer;
  AHEAD_PASS(transfer.decode(call));
  if (is_too_long_to_join(transfer.parts) && is_file(fd)) {
    return in_pieces(
        fd, transfer.parts, transfer.offset, kLargestWrite,
        [&](std::span<char> piece, Offset at, size_t) { return read_piece(fd, piece, at); });
  }
  std::span<char> bytes;
  AHEAD_PASS(join(transfer.parts, false, bytes));
  const long got = read_piece(fd, bytes, transfer.offset);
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

long prepare_copy_to(int fd, bool may_block) {
  if (is_inherited_from_share(descriptor(fd)))
    job().has_output_on_share = program().has_held_output = true;
  // The kernel may wait for its source, and would then write whatever has been held meanwhile.
  if (may_block) AHEAD_PASS(stop_relaying_if_handed_over(fd));
  return follow_copied_output(fd) ?: await_backlog(fd);
}

long copy_in_kernel(const SyscallArgs& call, int to, std::string_view roles, const char* reason) {
  if (const Descriptor& file = descriptor(to);
      file.kind == Kind::share && file.may_write() && is_read_only(file.mount))
    return -EROFS;
  const bool is_on_share = is_inherited_from_share(descriptor(to));
  if (call.number == SYS_sendfile || !call.arguments[3]) AHEAD_PASS(give_offset_to_kernel(to));
  AHEAD_PASS(prepare_to_splice_from(static_cast<int>(call.arguments[call.number == SYS_sendfile])));
  AHEAD_PASS(prepare_copy_to(to, call.number != SYS_copy_file_range));
  const long copied = pass(call, roles, reason);
  // See write_stream_now().
  if (copied > 0 && is_on_share) AHEAD_PASS(save_on_mount(to));
  return copied;
}

long sys_sendfile(int to, int from, int64_t* offset, size_t count) {
  if (own_pipe(from) && own_pipe(to) && own_pipe(from)->socket && !offset)
    return sys_splice(from, nullptr, to, nullptr, count, 0);
  if (appends_unknown_to_kernel(to) && descriptor(from).may_read()) return -EINVAL;
  if (!is_file(from) && has_shared_offset(to) && id_of_regular_file(from) != FileId{})
    return copy_from_outside(from, offset, to, count);
  if (!is_file(from))
    return copy_in_kernel(syscall_args(SYS_sendfile, to, from, offset, count), to, "ff",
                          "sendfile");
  const Descriptor &source = descriptor(from), &target = descriptor(to);
  if (!source.may_read() || (target.is_ours() && !target.may_write())) return -EBADF;
  const long appends = is_appending_file(to);
  AHEAD_PASS(appends);
  if (source.is_folder || appends) return -EINVAL;
  return copy(from, offset, to, nullptr, count);
}

long splice_from_file(int from, int64_t* offset, int pipe, size_t count, int pipe_flags) {
  return descriptor(from).is_folder ? -EINVAL
                                    : copy(from, offset, pipe, nullptr, count, pipe_flags);
}

long sys_copy_file_range(int from, int64_t* from_offset, int to, int64_t* to_offset, size_t count,
                         unsigned flags) {
  if (flags != 0) return -EINVAL;
  const Descriptor &source = descriptor(from), &target = descriptor(to);
  if (source.is_folder || target.is_folder) return -EISDIR;
  const FileId from_id = id_of_regular_file(from), to_id = id_of_regular_file(to);
  if (from_id == FileId{} || to_id == FileId{}) return -EINVAL;
  const long appends = is_appending_file(to);
  AHEAD_PASS(appends);
  if (!source.may_read() || (target.kind != Kind::outside && !target.may_write()) || appends)
    return -EBADF;
  if ((!is_file(from) || !is_file(to)) && from_id.device != to_id.device) return -EXDEV;
  if (!is_file(from) && has_shared_offset(to) && !to_offset && from_id != to_id)
    return copy_from_outside(from, from_offset, to, count);
  if (from_id == to_id && source.kind == Kind::share && target.kind == Kind::share)
    return copy_within_file(from, from_offset, to, to_offset, count);
  // The kernel knows whether the ranges overlap.
  if (from_id == to_id || !is_file(from) || target.kind == Kind::outside)
    return copy_in_kernel(
        syscall_args(SYS_copy_file_range, from, from_offset, to, to_offset, count, 0), to, "f-f",
        from_id == to_id ? "a copy within one file" : "copy_file_range");
  return copy(from, from_offset, to, to_offset, count);
}

long SeekableOps::list(int fd, std::span<char> buffer) const {
  Descriptor& folder = descriptor(fd);
  if (folder.flags() & O_PATH) return -EBADF;
  if (!folder.is_folder) return -ENOTDIR;
  if (folder.has_kernels_offset)
    return wait_until_files_committed("reading outside") ?: FileOps::list(fd, buffer);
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
