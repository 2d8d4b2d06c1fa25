#include "run/runtime/syscalls/inherited_calls.h"

#include <sys/ioctl.h>
#include <sys/uio.h>

#include "run/runtime/kernel/originals.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/transfers.h"
#include "run/runtime/syscalls/unanswered_change.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/path.h"
#include "run/runtime/vfs/streams.h"
#include "run/state/mount_errors.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

// What a call does with one of its descriptors.
struct Use {
  bool writes = false;
  uint64_t bytes_at_offset = 0;  // at most
};

Use use_of(const SyscallArgs& call, size_t which) {
  const long* const a = call.arguments;
  const auto size = [](long count) { return static_cast<uint64_t>(count); };
  const auto sum_of_parts = [&] {
    uint64_t sum = 0;
    for (const iovec& part : std::span(reinterpret_cast<const iovec*>(a[1]), size(a[2])))
      sum += part.iov_len;
    return sum;
  };
  switch (call.number) {
    case SYS_read:
    case SYS_write:
      return {call.number == SYS_write, size(a[2])};
    case SYS_readv:
    case SYS_writev:
      return {call.number == SYS_writev, sum_of_parts()};
    case SYS_preadv2:
    case SYS_pwritev2:
      return {call.number == SYS_pwritev2, a[3] == -1 ? sum_of_parts() : 0};
    case SYS_pwrite64:
    case SYS_pwritev:
      return {.writes = true};
    case SYS_sendfile:
      return {which == 0, which == 0 || !a[2] ? size(a[3]) : 0};
    case SYS_splice:
      if (int unread; which == 2 && !a[3] && sys(SYS_ioctl, a[0], FIONREAD, &unread) == 0)
        return {true, std::min(size(a[4]), size(std::max(unread, 1)))};
      [[fallthrough]];
    case SYS_copy_file_range:
      return {which == 2, a[which + 1] ? 0 : size(a[4])};
    default:
      return {};
  }
}

bool changes_file(const SyscallArgs& call, Use use) {
  constexpr long kCalls[] = {SYS_ftruncate, SYS_fallocate, SYS_fchmod,      SYS_fchown,
                             SYS_utimensat, SYS_fsetxattr, SYS_fremovexattr};
  return use.writes || std::ranges::count(kCalls, call.number) > 0;
}

bool is_copy(const SyscallArgs& call) {
  return call.number == SYS_sendfile || call.number == SYS_splice ||
         call.number == SYS_copy_file_range;
}

// What a write has been given, if that can be read. It may refer to `single`.
std::span<const iovec> parts_of(const SyscallArgs& write, iovec& single) {
  if (is_copy(write)) return {};
  single = {reinterpret_cast<void*>(write.arguments[1]), static_cast<size_t>(write.arguments[2])};
  std::span<const iovec> parts(&single, 1);
  if (write.number != SYS_write && write.number != SYS_pwrite64)
    parts = {static_cast<const iovec*>(single.iov_base), single.iov_len};
  const auto is_readable = [](const iovec& part) {
    return readable_bytes(part.iov_base, part.iov_len) == part.iov_len;
  };
  return std::ranges::all_of(parts, is_readable) ? parts : std::span<const iovec>();
}

long length_of(std::span<const iovec> parts) {
  size_t length = 0;
  for (const iovec& part : parts) length += part.iov_len;
  return static_cast<long>(length);
}

// So that it takes no more than it has claimed. A call with several buffers cannot be held to that.
void limit_count(SyscallArgs& call, long bytes) {
  if (call.number == SYS_read || call.number == SYS_write) call.arguments[2] = bytes;
  if (call.number == SYS_sendfile) call.arguments[3] = bytes;
  if (call.number == SYS_splice || call.number == SYS_copy_file_range) call.arguments[4] = bytes;
}

// The part of a dead description's file that is one call's to read or write.
class Claim {
 public:
  bool is_made() const { return start_ >= 0; }
  long start() const { return start_; }
  long bytes() const { return bytes_; }

  long make(int fd, long stand_in, Use use) {
    constexpr uint64_t kMostInOneCall = 0x7ffff000;
    bytes_ = static_cast<long>(std::min(use.bytes_at_offset, kMostInOneCall));
    if (struct stat status; bytes_ > 0 && !use.writes) {
      AHEAD_PASS(sys(SYS_fstat, stand_in, &status));
      bytes_ = std::clamp(status.st_size - sys(SYS_lseek, fd, 0, SEEK_CUR), 0L, bytes_);
    }
    const long end = sys(SYS_lseek, fd, bytes_, SEEK_CUR);
    AHEAD_PASS(end);
    return start_ = end - bytes_, 0;
  }

  // The call has ended at `reached`. A writer gives nothing back once another has claimed more,
  // since the next would then overwrite that one.
  void settle(int fd, long reached, Use use) const {
    const long end = start_ + bytes_;
    if (!use.writes || sys(SYS_lseek, fd, 0, SEEK_CUR) == end)
      sys(SYS_lseek, fd, reached - end, SEEK_CUR);
  }

 private:
  long start_ = -1, bytes_ = 0;
};

// For the descriptor in one argument. Those before it in `roles` are seen to within.
class InheritedCall {
 public:
  InheritedCall(const SyscallArgs& call, std::string_view roles, MakeCall make_call)
      : call_(call), roles_(roles), make_call_(make_call), use_(use_of(call, roles.size())) {}

  long run() {
    const Ino file = ino_on_share(descriptor(fd()));
    const bool appends =
        use_.writes && (sys(SYS_fcntl, fd(), F_GETFL) & O_APPEND ||
                        (call_.number == SYS_pwritev2 && call_.arguments[5] & RWF_APPEND));
    if (appends) use_.bytes_at_offset = 0;
    for (MountRetries retries(!use_.writes);; await_mount(file)) {
      std::optional<UnansweredChange> change;
      if (!appends && changes_file(call_, use_)) change.emplace(call_, file);
      may_be_saved_ = false;
      long result = claim_.is_made() || is_on_former_mount(fd()) ? try_stand_in() : try_itself();
      // An append may have been saved, unless the mount was dead already.
      const bool may_retry = (!appends || result == -ENOTCONN) && retries.allow(result);
      if (change && may_be_saved_ && (may_retry || result > 0)) result = resolve(*change, result);
      if (!may_retry || is_resolved_) {
        if (claim_.is_made()) claim_.settle(fd(), reached_, use_);
        return result;
      }
    }
  }

 private:
  int fd() const { return present_number_of(static_cast<int>(call_.arguments[roles_.size()])); }

  // The daemon has ended during the call. If that has given a count, it was in the part that
  // follows.
  long resolve(const UnansweredChange& change, long result) {
    const long answered = std::max(result, 0L);
    const bool is_at_offset = use_.bytes_at_offset > 0;
    // Before the wait, or a sharer would take the place where its bytes may be.
    if (is_at_offset && result < 0 && !claim_.is_made()) {
      if (claim_.make(fd(), -1, use_) < 0) die(kOutputInDoubt);
      reached_ = claim_.start();
    }
    iovec single{};
    std::optional<UnansweredWrite> write;
    if (use_.writes) {
      write = {.offset = static_cast<uint64_t>(start_of_write(answered)),
               .parts = parts_of(call_, single),
               .answered = static_cast<uint64_t>(answered),
               .is_claimed = is_at_offset && claim_.is_made()};
    }
    const long length = write ? length_of(write->parts) : 0;
    if (result > 0 && result == length) return result;
    const long outcome = change.find_outcome(write);
    if (outcome == UnansweredWrite::kMayBeRepeated) return result;
    is_resolved_ = true;
    // After an error, the program's complaint would go to the very same place.
    if (outcome == UnansweredWrite::kUnknown && is_at_offset) die(kOutputInDoubt);
    if (outcome == UnansweredWrite::kUnknown) return -EIO;
    if (claim_.is_made()) {
      reached_ = claim_.start() + claim_.bytes();
    } else if (is_at_offset) {
      sys(SYS_lseek, fd(), length - answered, SEEK_CUR);
    }
    return length;
  }

  long start_of_write(long answered) const {
    if (use_.bytes_at_offset > 0)
      return claim_.is_made() ? claim_.start() : sys(SYS_lseek, fd(), 0, SEEK_CUR) - answered;
    if (!is_copy(call_)) return call_.arguments[3];
    const auto* const place = reinterpret_cast<const long*>(call_.arguments[3]);
    return call_.number != SYS_sendfile && place ? *place - answered : 0;
  }

  // A write moves the offset only by what has been saved.
  long try_itself() {
    if (use_.writes) sys(SYS_ioctl, fd(), kSaveEachWrite, 0);
    const long result = call_on_inherited(call_, roles_, make_call_);
    // A dead mount takes no call, but a synchronous write is two.
    may_be_saved_ = result < 0 && (result != -ENOTCONN || sys(SYS_fcntl, fd(), F_GETFL) & O_DSYNC);
    if (use_.writes) end_write(fd(), result);
    return result;
  }

  long try_stand_in() {
    const MayWaitOnMount waiting;
    AHEAD_PASS(spare_original(call_));
    const OwnedFd stand_in(open_again(fd(), O_DSYNC | kKeepsLocks));
    AHEAD_PASS(stand_in.get());
    if (!claim_.is_made()) AHEAD_PASS(claim_.make(fd(), stand_in.get(), use_));
    SyscallArgs call = call_;
    call.arguments[roles_.size()] = stand_in.get();
    if (use_.bytes_at_offset > 0) limit_count(call, claim_.bytes());
    sys(SYS_lseek, stand_in.get(), claim_.start(), SEEK_SET);
    // A write that was interrupted would leave a hole where it has claimed.
    const bool must_finish = use_.writes && claim_.bytes() > 0;
    if (must_finish) block_signals();
    const long result = call_on_inherited(call, roles_, must_finish ? call_now : make_call_);
    reached_ = sys(SYS_lseek, stand_in.get(), 0, SEEK_CUR);
    may_be_saved_ = result < 0;
    if (use_.writes) end_write(stand_in.get(), result);
    return result;
  }

  // A count hides the error of the part that has failed.
  void end_write(long written_to, long result) {
    const long told = sys(SYS_ioctl, written_to, kSaveInBackground, 0);
    if (result > 0) may_be_saved_ = is_daemons_end(told) || is_daemons_end(-EIO);
  }

  const SyscallArgs& call_;
  std::string_view roles_;
  MakeCall make_call_;
  Use use_;
  Claim claim_;
  long reached_ = 0;
  bool may_be_saved_ = false;  // the last try, or more of it than it has said
  bool is_resolved_ = false;
};

}  // namespace

long call_on_inherited(const SyscallArgs& call, std::string_view roles, MakeCall make_call) {
  // A lock would end with the stand-in, and flags are the description's own.
  if (call.number == SYS_flock || call.number == SYS_fcntl) return make_call(call);
  for (size_t i = roles.size(); i-- > 0;) {
    if (roles[i] == 'f' && is_inherited_from_share(descriptor(static_cast<int>(call.arguments[i]))))
      return InheritedCall(call, roles.substr(0, i), make_call).run();
  }
  return make_call(call);
}

long open_again(int fd, int extra_flags) {
  Path path;
  set_path_by_inode(path, ino_on_share(descriptor(fd)));
  const long flags = sys(SYS_fcntl, fd, F_GETFL) & (O_ACCMODE | O_APPEND | O_SYNC | O_PATH);
  const MayWaitOnMount waiting;
  return open_own(path.c_str(), static_cast<int>(flags) | extra_flags);
}

long revive_inherited_log(int fd) {
  const Descriptor& log = descriptor(fd);
  if (!is_inherited_from_share(log) || log.may_read()) return 0;
  const long flags = stream_flags(fd);
  if (flags < 0 || !(flags & O_APPEND)) return std::min(flags, 0L);
  AHEAD_PASS(await_daemon());
  if (!is_on_former_mount(fd)) return 0;
  if (const OwnedFd live(open_again(fd, O_APPEND)); live.get() >= 0)
    replace_descriptor(fd, live.get(), log.cloexec);
  return 0;
}

}  // namespace ahead::run
