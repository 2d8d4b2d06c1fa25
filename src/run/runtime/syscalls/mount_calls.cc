#include "run/runtime/syscalls/mount_calls.h"

#include <linux/falloc.h>
#include <sys/uio.h>

#include "run/runtime/kernel/originals.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/mm/access.h"
#include "run/runtime/syscalls/offsets.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/vfs/held.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/path.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;

constexpr long kSyncFlags = RWF_DSYNC | RWF_SYNC;

// A file that is open on the mount for both reading and writing may be mapped there. One call's
// descriptor must not keep up that suspicion, and so send the next call to the mount too.
int narrowed(int flags, long call) {
  constexpr long kWrites[] = {SYS_write, SYS_pwrite64, SYS_writev, SYS_ftruncate, SYS_fallocate};
  constexpr long kReads[] = {SYS_pread64, SYS_lseek, SYS_fsync, SYS_fdatasync};
  // The close saves, and a synchronous write that fails may have been made all the same.
  flags &= ~O_SYNC;
  if ((flags & O_ACCMODE) != O_RDWR) return flags;
  if (std::ranges::count(kWrites, call) > 0) return (flags & ~O_ACCMODE) | O_WRONLY;
  return std::ranges::count(kReads, call) > 0 ? flags & ~O_ACCMODE : flags;
}

// A lock would end with a stand-in, and flags are the description's own.
bool concerns_description(long call) { return call == SYS_flock || call == SYS_fcntl; }

// The mount reserves nothing, so an fallocate that keeps the size only asks whether there is room.
bool changes_without_writing(const SyscallArgs& call) {
  constexpr long kCalls[] = {SYS_truncate,  SYS_ftruncate,   SYS_setxattr,     SYS_lsetxattr,
                             SYS_fsetxattr, SYS_removexattr, SYS_lremovexattr, SYS_fremovexattr};
  return call.number == SYS_fallocate ? call.arguments[1] != FALLOC_FL_KEEP_SIZE
                                      : std::ranges::count(kCalls, call.number) > 0;
}

}  // namespace

long StandIn::prepare(int fd) {
  if (is_hidden(fd)) return -EBADF;
  if (descriptor(fd).kind == Kind::pipe) AHEAD_PASS(make_pipe_real(fd));
  const Descriptor& file = descriptor(fd);
  has_kernels_offset_ = file.has_kernels_offset;
  if (!file.is_ours() || (has_kernels_offset_ && file.kind != Kind::share)) return 0;
  if (!has_kernels_offset_) AHEAD_PASS(replace_stand_in(fd) ?: before_kernel_uses(descriptor(fd)));
  ours_ = fd;
  file_ = file.kind == Kind::share ? file.ino : Ino::none;
  flags_ = file.flags();
  return flags_ & O_PATH || has_kernels_offset_ ? 0 : current_offset(fd, offset_);
}

long StandIn::open(long& argument, long call) {
  if (ours_ < 0) return 0;
  if (has_kernels_offset_ && (concerns_description(call) || !is_on_former_mount(ours_))) return 0;
  if (file_ != Ino::none) {
    Path path;
    set_path_by_inode(path, file_);
    opened_.reset(open_own(path.c_str(), narrowed(flags_, call) | kKeepsLocks));
    AHEAD_PASS(opened_.get());
    argument = opened_.get();
  }
  sys(SYS_lseek, argument, offset_, SEEK_SET);
  return 0;
}

long StandIn::close() {
  const long opened = opened_.keep();
  if (ours_ < 0 || (file_ != Ino::none && opened < 0)) return 0;
  if (opened >= 0) job().unseen_writes++;
  if (const Descriptor& file = descriptor(ours_); file.kind == Kind::local && file.may_write())
    note_direct_change(file.id);
  const long offset = sys(SYS_lseek, opened >= 0 ? opened : ours_, 0, SEEK_CUR);
  const long closed = opened >= 0 ? close_own(opened) : 0;
  // After the daemon's end, the write has either been saved or ends the process.
  if ((closed >= 0 || is_daemons_end(closed)) && !has_kernels_offset_ && offset >= 0 &&
      static_cast<uint64_t>(offset) != offset_)
    retry_on_restart([&] { return set_offset(descriptor(ours_), offset); });
  return closed;
}

MountCall::MountCall(const SyscallArgs& call, std::string_view roles) : call_(call) {
  for (size_t i = 0; i < roles.size(); i++) {
    if (roles[i] == 'f') arguments_[count_++].which = i;
  }
}

long MountCall::prepare() {
  is_prepared_ = true;
  for (Argument& one : arguments())
    AHEAD_PASS(one.stand_in.prepare(static_cast<int>(call_.arguments[one.which])));
  return 0;
}

long MountCall::run(MakeCall make_call) {
  if (!concerns_description(call_.number)) {
    for (Argument& one : arguments()) one.inherited.examine(call_, one.which);
  }
  if (!uses_mount() || concerns_description(call_.number)) {
    const Try tried = try_once(make_call);
    return tried.result < 0 ? tried.result : tried.saving ?: tried.result;
  }
  const long result = repeat(make_call);
  for (Argument& one : arguments()) one.inherited.settle();
  return result;
}

bool MountCall::writes_to_share() {
  return std::ranges::any_of(arguments(), [&](const Argument& one) {
    return one.file() != Ino::none && writes_to_argument(call_, one.which);
  });
}

long MountCall::repeat(MakeCall make_call) {
  const bool writes = writes_to_share(), changes = writes || changes_without_writing(call_);
  const bool may_be_foreign = !changes && count_ > 1;
  const auto has = [&](auto property) {
    return std::ranges::any_of(arguments(), property, &Argument::inherited);
  };
  AHEAD_PASS(changes ? await_end_of_outage(file()) : await_daemon());
  for (MountRetries retries;;) {
    const uint32_t mount = present_mount();
    const auto [result, was_made, saving] = try_once(make_call);
    if (!was_made && result == -EROFS) return as_of_former_mount(result);
    const MountFailure failure = diagnose(mount, result < 0 ? result : saving, may_be_foreign);
    if (failure == MountFailure::none) return result < 0 ? result : saving ?: result;
    if (result >= 0) {
      if (writes && failure != MountFailure::stopped) end_in_doubt(MountLoss::change);
      return result;
    }
    // A synchronous write is two requests, and its error may be that of the second.
    const bool may_have_synced = has(&InheritedFile::was_synchronous) ||
                                 (call_.number == SYS_pwritev2 && call_.arguments[5] & kSyncFlags);
    if (was_made && changes && (may_have_synced || !had_no_effect(failure, result)))
      end_in_doubt(MountLoss::change);
    if (!retries.allow(failure)) return result;
    // If the call started over, the bytes that it has claimed would stay a hole.
    if (has(&InheritedFile::has_claim)) {
      await_mount(file());
    } else {
      AHEAD_PASS(await_servers_of(file()));
    }
  }
}

MountCall::Try MountCall::try_once(MakeCall make_call) {
  SyscallArgs call = call_;
  Try tried;
  bool must_finish = false;
  for (Argument& one : arguments()) {
    if (tried.result < 0) break;
    long& argument = call.arguments[one.which];
    // So that the kernel knows the size that the job has given it.
    if (struct stat status; is_prepared_ && is_inherited_from_share(descriptor(argument)))
      sys(SYS_fstat, argument, &status);
    tried.result = one.stand_in.open(argument, call.number) ?: one.inherited.open(call);
    must_finish |= one.inherited.must_finish();
  }
  tried.was_made = tried.result == 0;
  if (tried.was_made && must_finish) block_signals();
  if (tried.was_made) tried.result = must_finish ? call_now(call) : make_call(call);
  for (Argument& one : arguments()) {
    for (const long error : {one.inherited.close(tried.result), one.stand_in.close()})
      tried.saving = tried.saving ?: error;
  }
  return tried;
}

}  // namespace ahead::run
