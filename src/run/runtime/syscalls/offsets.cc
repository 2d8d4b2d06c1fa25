#include "run/runtime/syscalls/offsets.h"

#include "run/runtime/syscalls/file_ops.h"
#include "run/runtime/syscalls/mount_calls.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/status.h"
#include "run/runtime/syscalls/unseen_descriptions.h"
#include "run/runtime/vfs/facts.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/streams.h"

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;
using Offset = std::optional<uint64_t>;

long end_of_append(const Descriptor& file) REQUIRES_JOB_LOCK {
  const uint64_t end = file.shared->appended.end;
  const bool released = file.shared->written.at() <= job().journal.released;
  if (released && end != Description::kEndLost) return end;
  const bool contended = !released && job().contended.has(key_of(file.ino, Aspect::content));
  Offset size;
  if (!contended) AHEAD_PASS(seekable_ops_of(file).size_after_append(file, size));
  if (size) return static_cast<long>(*size);
  return released ? -EIO : need_progress("where an append ended");
}

void begin_seek(Description& description) {
  constexpr Time kPauseForEachTry = 20'000;
  if (const uint32_t tries = description.spoiled_reads.exchange(0); tries > 1) {
    const timespec pause = to_span(tries * kPauseForEachTry);
    sys(SYS_nanosleep, &pause, 0);
  }
  description.seeks++;
}

}  // namespace

long current_offset(int fd, uint64_t& offset) {
  const Descriptor& file = descriptor(fd);
  offset = file.own.offset;
  if (!file.shared || file.has_kernels_offset) return 0;
  if (file.kind == Kind::local && file.shared->state.offset == Description::kAtEnd)
    AHEAD_PASS(note_look_through(fd));
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Description& description = *file.shared;
    AHEAD_PASS(observe_state(description));
    if (description.state.offset == Description::kAtEnd) {
      const long end = end_of_append(file);
      AHEAD_PASS(end);
      description.move(actor(), {static_cast<uint64_t>(end), description.state.flags});
    }
    offset = description.state.offset;
    return 0;
  });
}

long prepare_offset_for_write(int fd) {
  Descriptor& file = descriptor(fd);
  if (file.flags() & O_APPEND && !file.shared) {
    // The supervisor needs somewhere to note where the append ended.
    AHEAD_PASS(await_verdict());
    const JobLock lock;
    share_description(file);
  }
  const bool unknown = file.shared && file.shared->state.offset == Description::kAtEnd;
  uint64_t offset;
  return unknown && !(file.flags() & O_APPEND) ? current_offset(fd, offset) : 0;
}

long FileOps::seek(int fd, int64_t offset, int whence) const {
  const SyscallArgs call = syscall_args(SYS_lseek, fd, offset, whence);
  const Descriptor& file = descriptor(fd);
  if (file.kind == Kind::inherited && offset == 0 && whence == SEEK_CUR)
    return stream_offset(fd, file);
  if (is_own_setting(fd)) return call_now(call);
  AHEAD_PASS(sys(SYS_lseek, fd, 0, SEEK_CUR));
  if (whence >= SEEK_END && is_inherited_from_share(file))
    return wait_until_committed("seeking outside") ?: call_on_inherited(call, "f", call_outside);
  return pass(call, "", "seeking outside");
}

long SeekableOps::seek(int fd, int64_t offset, int whence) const {
  const SyscallArgs call = syscall_args(SYS_lseek, fd, offset, whence);
  Descriptor& file = descriptor(fd);
  if (file.flags() & O_PATH) return -EBADF;
  if (file.has_kernels_offset) return pass(call, "", "seeking outside");
  if (whence < 0 || whence > SEEK_HOLE) return -EINVAL;
  if (whence >= SEEK_DATA) {
    const long edge = file.is_folder ? kUseMount : find_edge(fd, offset, whence);
    if (edge == kUseMount) return pass(call, "f", "looking for holes");
    AHEAD_PASS(edge);
    return seek(fd, edge, SEEK_SET);
  }
  for (;;) {
    if (file.shared) begin_seek(*file.shared);
    uint64_t from = 0;
    if (whence == SEEK_CUR) AHEAD_PASS(current_offset(fd, from));
    if (whence == SEEK_END) {
      struct stat status;
      AHEAD_PASS(sys_fstat(fd, &status));
      from = status.st_size;
    }
    int64_t to;
    if (__builtin_add_overflow(from, offset, &to) || to < 0) return -EINVAL;
    const long moved =
        set_offset(file, to, whence == SEEK_CUR && file.shared ? Offset(from) : std::nullopt);
    file.met_end &= whence == SEEK_CUR;
    if (moved != -EBUSY) return moved < 0 ? moved : to;
  }
}

long sys_lseek(int fd, int64_t offset, int whence) { return ops_of(fd).seek(fd, offset, whence); }

}  // namespace ahead::run
