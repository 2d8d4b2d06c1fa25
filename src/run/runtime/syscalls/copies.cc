// sendfile and copy_file_range, and what splice shares with them.
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/syscalls/early_input.h"
#include "run/runtime/syscalls/hand_over.h"
#include "run/runtime/syscalls/io.h"
#include "run/runtime/syscalls/mount_calls.h"
#include "run/runtime/syscalls/offsets.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/syscalls/splice.h"
#include "run/runtime/syscalls/transfers.h"
#include "run/runtime/vfs/copied_output.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/mutate.h"
#include "run/runtime/vfs/streams.h"

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;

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
  if (file.kind == Kind::share) return job().settings.id_on_share(file.ino);
  if (file.kind == Kind::local || S_ISREG(file.stream_type)) return file.id;
  struct stat status;
  return file.kind == Kind::outside && stat_without_asking(fd, status) == 0 &&
                 S_ISREG(status.st_mode)
             ? FileId::of(status)
             : FileId{};
}

bool takes_copies_as_writes(int fd) {
  const Descriptor& file = descriptor(fd);
  return has_shared_offset(fd) ||
         (is_inherited_from_share(file) && file.may_write() && is_appending_file(fd) == 0);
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
      return call_on_inherited(
          syscall_args(SYS_pread64, from, buffer.data(), buffer.size(), start + done), "f",
          call_now);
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

long prepare_copy_to(int fd, bool may_block) {
  if (is_inherited_from_share(descriptor(fd)))
    job().has_output_on_share = program().has_held_output = true;
  // The kernel may wait for its source, and would then write whatever has been held meanwhile.
  if (may_block) AHEAD_PASS(stop_relaying_if_handed_over(fd));
  return follow_copied_output(fd) ?: await_backlog(fd);
}

long copy_in_kernel(const SyscallArgs& call, int to, std::string_view roles, const char* reason) {
  if (call.number == SYS_sendfile || !call.arguments[3]) AHEAD_PASS(give_offset_to_kernel(to));
  AHEAD_PASS(prepare_to_splice_from(static_cast<int>(call.arguments[call.number == SYS_sendfile])));
  AHEAD_PASS(prepare_copy_to(to, call.number != SYS_copy_file_range));
  return pass(call, roles, reason);
}

long sys_sendfile(int to, int from, int64_t* offset, size_t count) {
  if (own_pipe(from) && own_pipe(to) && own_pipe(from)->socket && !offset)
    return sys_splice(from, nullptr, to, nullptr, count, 0);
  if (appends_unknown_to_kernel(to) && descriptor(from).may_read()) return -EINVAL;
  if (!is_file(from) && takes_copies_as_writes(to) && id_of_regular_file(from) != FileId{})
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
  // As one of the job's own changes, the write outlasts the daemon's end.
  const bool is_within_share = is_inherited_from_share(source) && target.kind == Kind::share;
  if (!is_file(from) && (takes_copies_as_writes(to) || is_within_share) && !to_offset &&
      from_id != to_id)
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

}  // namespace ahead::run
