#include "run/runtime/syscalls/locks.h"

#include <sys/file.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/mm/mappings.h"
#include "run/runtime/syscalls/file_ops.h"
#include "run/runtime/syscalls/hand_over.h"
#include "run/runtime/syscalls/io.h"
#include "run/runtime/syscalls/local_locks.h"
#include "run/runtime/syscalls/offsets.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/status.h"
#include "run/runtime/vfs/facts.h"
#include "run/runtime/vfs/file_names.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/listing.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/mutate.h"
#include "run/runtime/vfs/path.h"
#include "wire/local/folder_claims.h"
#include "wire/protocol/by_inode.h"
#include "wire/protocol/lmdb_locks.h"
#include "wire/protocol/silent_keeper.h"

namespace ahead::run {
namespace {

constexpr const char* kFolderLock = "a lock on a folder";

// Gives the supervisor the folder's descriptor, which it closes with the description. Only its path
// leads to the inode that plain programs lock. If it has none, they cannot open it either.
long lend_folder(int fd) {
  const Descriptor& folder = descriptor(fd);
  Path path;
  path.assign("");
  const long named = append_path_of({.ino = folder.ino, .mount = folder.mount}, path);
  if (named < 0) return named == kRestart ? named : 0;
  AHEAD_PASS(wait_until_files_committed(kFolderLock) ?: await_daemon());
  const OwnedFd real([&] {
    const MayWaitOnMount waiting;
    return folder.has_kernels_offset ? open_own([&] { return sys(SYS_fcntl, fd, F_DUPFD, 0); })
                                     : open_own(path.c_str(), O_RDONLY | O_DIRECTORY);
  }());
  if (real.get() == -ENOENT || real.get() == -ENOTDIR || real.get() == -EACCES) return 0;
  struct stat status;
  if (real.get() < 0 || stat_without_asking(static_cast<int>(real.get()), status) < 0)
    return -ENOLCK;
  if (Ino{status.st_ino} != folder.ino) return 0;
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Description& description = *folder.shared;
    if (description.frozen_after) return need_progress(kFolderLock);
    if (description.is_lent || description.is_kernel_file) return 0;
    if (send_to_supervisor({.kept_for = &description}, static_cast<int>(real.get())) < 0)
      return need_progress("too many local files with held changes");
    description.is_lent = description.has_public_lock = true;
    description.last_use = job().journal.tick();
    return 0;
  });
}

// The kernel keeps this machine's programs apart, and the servers keep out other machines'. A job
// therefore takes both locks. Once it is committed, a rollback can only repeat this call.
// `machine` is for the servers' lock, which the mount's claim on the folder then does not refuse.
long lock_folder_in_kernel(int fd, uint32_t mode, uint64_t& machine) {
  const Descriptor& folder = descriptor(fd);
  const auto is_in_kernel = [&] { return folder.shared->is_lent || folder.shared->is_kernel_file; };
  if (!is_in_kernel() && (mode != F_UNLCK || folder.has_kernels_offset))
    AHEAD_PASS(lend_folder(fd));
  if (!is_in_kernel()) return 0;
  AHEAD_PASS(wait_until_files_committed(kFolderLock));
  const OwnedFd real(fetch_description(*folder.shared));
  if (real.get() < 0) return real.get() == kRestart ? kRestart : -ENOLCK;
  // If this fails, the kernel's lock is on a dead mount, and the servers must keep out everybody.
  if (const MayWaitOnMount waiting;
      mode == F_UNLCK || sys(SYS_ioctl, real.get(), kGetMachineOfLocks, &machine) < 0)
    machine = 0;
  return sys(SYS_flock, real.get(),
             LOCK_NB | (mode == F_WRLCK   ? LOCK_EX
                        : mode == F_RDLCK ? LOCK_SH
                                          : LOCK_UN));
}

long try_on_share(int fd, Mutation& lock) {
  const bool is_in_kernel = descriptor(fd).is_folder && lock.has(Mutation::kFlock);
  if (is_in_kernel) AHEAD_PASS(lock_folder_in_kernel(fd, lock.mode, lock.offset));
  const long result = retry_on_restart([&] { return mutate(lock, true); });
  if (is_in_kernel && result < 0)
    retry_on_restart([&] { return lock_folder_in_kernel(fd, F_UNLCK, lock.offset); });
  return result;
}

// The holder of a lock must see what the one before it wrote, through the kernel too. The mount
// answers from the client's cache, which this guess checks.
long refresh_inherited(Ino file) {
  const auto is_that_file = [&](const Descriptor& one) {
    return is_inherited_from_share(one) && ino_on_share(one) == file;
  };
  if (std::ranges::none_of(std::span(program().descriptors, program().descriptor_end),
                           is_that_file))
    return 0;
  job().has_output_on_share = true;
  if (const Position held = job().journal.last_on_mount; held > job().journal.released)
    AHEAD_PASS(wait_until_committed("earlier output to a locked file", held));
  Inode inode;
  const long guessed = read_and_guess(file, Aspect::content, inode);
  return guessed == kRestart ? guessed : 0;
}

// A lock that is often taken is not worth running ahead of.
long be_cautious_if_contended(const Mutation& lock) {
  thread().cautious = lock.mode != F_UNLCK && job().contended.has(key_of_locks(lock.ino));
  return thread().cautious ? wait_until_committed("a lock that is taken") : 0;
}

long pause_between_tries(Time& pause) {
  timespec left = to_span(pause);
  pause = std::min(2 * pause, 500 * kMillisecond);
  const long slept = sleep_in(syscall_args(SYS_nanosleep, &left, &left));
  return slept < 0 && thread().restarts ? kRestart : slept;
}

long keep_trying_on_share(int fd, Mutation lock, bool waits) {
  if (lock.mode != F_WRLCK) AHEAD_PASS(save_real_mappings());
  if (lock.mode != F_UNLCK) lock.flags |= kAsksAgainForKeeper;
  for (Time pause = kMillisecond;;) {
    if (waits)
      AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK {
        return job().locks.in_way_of(lock) ? need_event(job().locks.freed) : 0;
      }));
    AHEAD_PASS(be_cautious_if_contended(lock));
    const long result = try_on_share(fd, lock);
    if (result == kLocksAreKernels) return kRestart;
    if (result == 0 && lock.mode != F_UNLCK)
      return retry_on_restart([&] { return refresh_mappings() ?: refresh_inherited(lock.ino); });
    if (result != -kKeeperIsSilent && (result != -EAGAIN || !waits)) return result;
    AHEAD_PASS(pause_between_tries(pause));
  }
}

long lock_on_share(int fd, Mutation lock, bool by_process, bool waits) {
  Descriptor& file = descriptor(fd);
  lock.ino = ino_on_share(file);
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    if (!by_process) share_description(file);
    Description& owner = by_process ? process_locks_on(lock.ino) : *file.shared;
    if (owner.frozen_after || (owner.has_given_up_locks() && !file.is_folder))
      return require_offset(owner);
    owner.locked = lock.ino;
    owner.locks[lock.has(Mutation::kFlock)].taken = true;
    lock.owner = owner.opened_at;
    return 0;
  }));
  return keep_trying_on_share(fd, lock, waits);
}

long take(int fd, const Mutation& lock, bool by_process, bool waits) {
  const bool on_share = ino_on_share(descriptor(fd)) != Ino::none;
  const long result = on_share ? lock_on_share(fd, lock, by_process, waits)
                               : lock_local(fd, lock, by_process, waits);
  if (result == 0 && lock.mode != F_UNLCK) note_lock_taken(on_share);
  return result;
}

[[gnu::noinline]] long mark_if_lmdbs(const Descriptor& file, Mutation& lock) {
  Path path;
  const long named = path_of(SharedFile::of(file), path);
  if (named == 0 && may_name_lmdbs_lock_file(path.text())) lock.flags |= Mutation::kMapped;
  return named == kRestart ? named : 0;
}

// The process that one of the job's lock owners is, or -1 if it is an open file.
pid_t process_owning(uint64_t owner) {
  pid_t found = -1;
  const JobLock lock;
  job().processes.for_each([&](const Process& holder) {
    for (const Hold& hold : holder.holds) {
      const Description& held = *hold.description;
      if (held.opened_at == owner && held.role == Description::Role::process_locks)
        found = holder.pid;
    }
  });
  return found;
}

long describe(const LockRange& conflict, bool by_process, struct flock& range) {
  if (conflict.type == F_UNLCK) {
    range.l_type = F_UNLCK;
    return 0;
  }
  range = {.l_type = static_cast<short>(conflict.type),
           .l_start = static_cast<off_t>(conflict.offset),
           .l_len = static_cast<off_t>(conflict.length),
           .l_pid = conflict.owner ? process_owning(conflict.owner)
                    : by_process   ? 0
                                   : -1};
  return 0;
}

// The servers know no pids, but the mount knows those of its own holders. Any other has none, as on
// NFS. The question is for that very range, in case the mount would find another lock first.
void add_pid_from_mount(Ino ino, struct flock& conflict) {
  Path path;
  set_path_by_inode(path, ino);
  const MayWaitOnMount waiting;
  const OwnedFd file(open_own(path.c_str(), O_RDONLY | O_NONBLOCK | kKeepsLocks));
  struct flock found {
    .l_type = F_WRLCK, .l_start = conflict.l_start, .l_len = conflict.l_len
  };
  if (sys(SYS_fcntl, file.get(), F_GETLK, &found) == 0 && found.l_type == conflict.l_type &&
      found.l_start == conflict.l_start && found.l_len == conflict.l_len && found.l_pid > 0)
    conflict.l_pid = found.l_pid;
}

// Only a whole lock will do: the server joins those that touch.
long find_own_conflict(const Mutation& lock, LockRange& conflict) REQUIRES_JOB_LOCK {
  OwnLocks::Held* held = job().locks.lowest_in_way_of(lock);
  if (!held) return conflict.type = F_UNLCK, 0;
  conflict = {.owner = held->owner,
              .type = static_cast<uint32_t>(held->claim.exclusive ? F_WRLCK : F_RDLCK),
              .offset = held->claim.bytes.start,
              .length = held->claim.bytes.length()};
  return held->stamp.observe(actor()) ? 0 : need_checkpoint();
}

long test(const Descriptor& file, Mutation lock, bool by_process, struct flock& range) {
  const Ino ino = ino_on_share(file);
  const Description* owner = by_process ? find_process_locks(ino) : file.shared;
  lock.flags = Mutation::kOnlyTests | kAsksAgainForKeeper;
  lock.ino = ino;
  lock.owner = owner ? owner->opened_at : 0;
  LockRange own{.type = F_UNLCK};
  const auto find_own = [&]() REQUIRES_JOB_LOCK { return find_own_conflict(lock, own); };
  AHEAD_PASS(with_job_lock(find_own));
  if (own.type != F_UNLCK) return await_verdict() ?: describe(own, by_process, range);
  for (Time pause = kMillisecond;;) {
    AHEAD_PASS(be_cautious_if_contended(lock));
    const long guessed = mutate(lock, true);
    if (guessed == 0) return await_verdict() ?: (range.l_type = F_UNLCK, 0);
    if (guessed == kRestart) return guessed;
    if (guessed != -kKeeperIsSilent) break;
    AHEAD_PASS(pause_between_tries(pause));
  }
  // A sibling may have locked it since the first look, as when two open one SQLite database.
  AHEAD_PASS(with_job_lock(find_own));
  if (own.type != F_UNLCK) return await_verdict() ?: describe(own, by_process, range);
  AHEAD_PASS(wait_until_files_committed("testing a lock"));
  const LockRange wanted{ino, owner ? owner->opened_at : 0, lock.mode, lock.offset, lock.length};
  AHEAD_PASS(ask_supervisor({.kind = Note::Kind::test_lock, .lock = wanted}, "testing a lock"));
  const LockRange conflict = process().answers.last.conflict;
  describe(conflict, by_process, range);
  if (by_process && conflict.type != F_UNLCK && !conflict.owner) add_pid_from_mount(ino, range);
  return 0;
}

long test_local(int fd, Mutation lock, bool by_process, struct flock& range) {
  lock.flags = Mutation::kOnlyTests;
  struct flock conflict;
  const long result = lock_local(fd, lock, by_process, false, &conflict);
  if (result != -EAGAIN) AHEAD_PASS(result);
  AHEAD_PASS(await_verdict());
  return result == 0 ? (range.l_type = F_UNLCK, 0) : (range = conflict, 0);
}

// What follows is for the locks that are left to the kernel: those on inherited descriptors, FIFOs
// and devices. A process can be checkpointed again once it has freed all that it locked.
void note_local_lock(Descriptor& file, const struct flock& range) {
  constexpr uint64_t kEndless = UINT32_MAX;
  const bool from_start = range.l_whence == SEEK_SET;
  const uint64_t end =
      from_start && range.l_len > 0 ? range.l_start + uint64_t(range.l_len) : kEndless;
  if (range.l_type != F_UNLCK) {
    file.locked_below = std::clamp<uint64_t>(end, file.locked_below, kEndless);
  } else if (from_start && range.l_start == 0) {
    if (range.l_len == 0 || (end >= file.locked_below && file.locked_below < kEndless))
      file.locked_below = 0;
  }
}

long lock_on_disk(const SyscallArgs& call) {
  // Replacing a stand-in later would end the process's fcntl locks on its file.
  const Descriptor& file = descriptor(static_cast<int>(call.arguments[0]));
  const FileId id = file.id;
  if (file.kind == Descriptor::Kind::local) job().local.has_kernel_locks = true;
  for (int fd = 0; fd < program().descriptor_end; fd++) {
    if (descriptor(fd).id == id) AHEAD_PASS(replace_stand_in(fd));
  }
  if (file.kind == Descriptor::Kind::local && file.shared) file.shared->has_kernel_lock = true;
  if (job().settings.is_on_share(id)) {
    AHEAD_PASS(save_real_mappings());  // the lock may stand for other files than its own
    const JobLock lock;
    job().locks.note_untracked();
  }
  program().touches_outside = true;
  const long result = pass(call, "f", "a lock on local disk");
  if (result == 0) note_lock_taken(false);
  return result;
}

// The job's caller may share this lock, so it is the mount's: see fuse/state/folder_locks.h.
long lock_inherited_folder(int fd, int operation) {
  if (const MayWaitOnMount waiting; !(operation & LOCK_UN))
    AHEAD_PASS(sys(SYS_ioctl, fd, kClaimFolder));
  return lock_on_disk(syscall_args(SYS_flock, fd, operation));
}

}  // namespace

long FileOps::lock_whole(int fd, int operation) const {
  return lock_on_disk(syscall_args(SYS_flock, fd, operation));
}

long FileOps::lock_range(int fd, int command, struct flock* range) const {
  const bool is_lock_of_process = command == F_SETLK || command == F_SETLKW;
  // A process is one owner, whichever descriptors it has of the file.
  if (is_inherited_from_share(descriptor(fd)) && (is_lock_of_process || command == F_GETLK))
    return lock_range_of_file(fd, command, range);
  // It has locked the file under another descriptor, or before this one became the kernel's.
  if (const Ino ino = local_ino(descriptor(fd).id);
      (is_lock_of_process || command == F_GETLK) && ino != Ino::none && find_process_locks(ino))
    return lock_range_of_file(fd, command, range);
  const long result = lock_on_disk(syscall_args(SYS_fcntl, fd, command, range));
  if (result < 0 || !is_lock_of_process) return result;
  if (fd < program().descriptor_end)
    note_local_lock(descriptor(fd), *range);
  else
    program().unclonable = CloneObstacle::lock_in_kernel;
  program().took_local_locks = true;
  return 0;
}

long sys_flock(int fd, int operation) { return ops_of(fd).lock_whole(fd, operation); }

long lock_whole_file(int fd, int operation) {
  if (descriptor(fd).flags() & O_PATH) return -EBADF;
  if (descriptor(fd).has_kernels_flock) return lock_inherited_folder(fd, operation);
  const int kind = operation & ~LOCK_NB;
  if (kind != LOCK_SH && kind != LOCK_EX && kind != LOCK_UN) return -EINVAL;
  const uint32_t mode = kind == LOCK_SH ? F_RDLCK : kind == LOCK_EX ? F_WRLCK : F_UNLCK;
  const auto set = [&](uint32_t to, bool waits) {
    const uint32_t flags = Mutation::kFlock | (operation & LOCK_NB ? 0u : Mutation::kWaits);
    return take(fd, {.verb = Verb::lock, .flags = flags, .mode = to}, false, waits);
  };
  // As on a local disk, a conversion gives up the old lock: two that upgrade must not deadlock.
  if (kind == LOCK_EX && owns_locks(descriptor(fd))) {
    const long taken = set(mode, false);
    if (taken != -EAGAIN) return taken;
    AHEAD_PASS(set(F_UNLCK, false));
    if (operation & LOCK_NB) return taken;
  }
  return set(mode, !(operation & LOCK_NB));
}

long lock_range_of_file(int fd, int command, struct flock* range) {
  const bool by_process = command == F_SETLK || command == F_SETLKW || command == F_GETLK;
  const bool tests = command == F_GETLK || command == F_OFD_GETLK;
  const Descriptor& file = descriptor(fd);
  if (file.flags() & O_PATH) return -EBADF;
  if (!(tests ? writable(range) : readable(range))) return -EFAULT;
  const short type = range->l_type;
  if (type != F_RDLCK && type != F_WRLCK && type != F_UNLCK) return -EINVAL;
  if (tests && type == F_UNLCK) return -EINVAL;
  if (!tests && ((type == F_RDLCK && !file.may_read()) || (type == F_WRLCK && !file.may_write())))
    return -EBADF;
  uint64_t from = 0;
  if (range->l_whence == SEEK_CUR) {
    const long offset = ops_of(fd).seek(fd, 0, SEEK_CUR);
    AHEAD_PASS(offset);
    from = offset;
  }
  if (range->l_whence == SEEK_END) {
    struct stat status;
    AHEAD_PASS(sys_fstat(fd, &status));
    from = status.st_size;
  }
  if (range->l_whence < SEEK_SET || range->l_whence > SEEK_END) return -EINVAL;
  int64_t start;
  if (__builtin_add_overflow(from, range->l_start, &start)) return -EOVERFLOW;
  if (start < 0 || start + std::min(range->l_len, off_t{0}) < 0) return -EINVAL;
  if (range->l_len > 0 && range->l_len - 1 > INT64_MAX - start) return -EOVERFLOW;
  start += std::min(range->l_len, off_t{0});
  const int64_t length = range->l_len < 0 ? -range->l_len : range->l_len;
  if (!by_process && range->l_pid != 0) return -EINVAL;
  const bool on_share = ino_on_share(file) != Ino::none;
  const bool mapped =
      on_share && is_mapped_for_writing(ino_on_share(file)) && (start != 0 || range->l_len != 0);
  const bool waits = command == F_SETLKW || command == F_OFD_SETLKW;
  Mutation lock{.verb = Verb::lock,
                .flags = (mapped ? Mutation::kMapped : 0u) | (waits ? Mutation::kWaits : 0u),
                .mode = static_cast<uint32_t>(type),
                .offset = static_cast<uint64_t>(start),
                .length = static_cast<uint64_t>(length - 1 == INT64_MAX - start ? 0 : length)};
  if (on_share && !mapped && file.may_write() && may_join_lmdb(lock))
    AHEAD_PASS(mark_if_lmdbs(file, lock));
  if (tests)
    return on_share ? test(file, lock, by_process, *range)
                    : test_local(fd, lock, by_process, *range);
  return take(fd, lock, by_process, waits);
}

}  // namespace ahead::run
