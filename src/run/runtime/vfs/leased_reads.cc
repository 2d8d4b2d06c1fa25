#include "run/runtime/vfs/leased_reads.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "run/runtime/vfs/streams.h"

namespace ahead::run {
namespace {

// The clock is rounded up to this, so that a walk can be remembered for a moment: see memo.h.
constexpr int kTickBits = 19;

bool only_reads(const SyscallArgs& call) {
  constexpr int kChanging = O_ACCMODE | O_CREAT | O_TRUNC;
  switch (call.number) {
    case SYS_open:
      return (call.arguments[1] & kChanging) == 0;
    case SYS_openat:
      return (call.arguments[2] & kChanging) == 0;
    case SYS_mmap:
      return (call.arguments[3] & MAP_TYPE) == MAP_PRIVATE;
    case SYS_stat:
    case SYS_lstat:
    case SYS_fstat:
    case SYS_newfstatat:
    case SYS_statx:
    case SYS_statfs:
    case SYS_access:
    case SYS_faccessat:
    case SYS_faccessat2:
    case SYS_readlink:
    case SYS_readlinkat:
    case SYS_getxattr:
    case SYS_lgetxattr:
    case SYS_fgetxattr:
    case SYS_listxattr:
    case SYS_llistxattr:
    case SYS_flistxattr:
    case SYS_getdents:
    case SYS_getdents64:
    case SYS_chdir:
    case SYS_fchdir:
    case SYS_getcwd:
    case SYS_read:
    case SYS_pread64:
    case SYS_readv:
    case SYS_preadv:
    case SYS_lseek:
    case SYS_copy_file_range:
    case SYS_sendfile:
    case SYS_execve:
    case SYS_execveat:
      return true;
    default:
      return false;
  }
}

// Most processes of a build never need it.
LeaseUses* uses() {
  const uintptr_t address = kIndexAddress + job().settings.index_bytes;
  if (!program().has_lease_uses) {
    if (sys(SYS_mmap, address, sizeof(LeaseUses), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED,
            kLeaseUsesFd, 0) < 0)
      return nullptr;
    program().has_lease_uses = true;
  }
  return reinterpret_cast<LeaseUses*>(address);
}

// Any moment of the call will do, unless the call has since waited for a verdict or been undone.
Time lease_clock() {
  auto& mine = thread().leases;
  const Position progress = job().journal.confirmed + job().journal.last_rollback;
  if (mine.now == 0 || std::exchange(mine.progress, progress) != progress) {
    mine.progress = progress;
    mine.now = read_clock(CLOCK_BOOTTIME) | ((Time{1} << kTickBits) - 1);
  }
  return mine.now;
}

// One more guess costs next to nothing while the process has some in the open batch. And only a
// verdict can tell a job that it has lost a lock, under which it believes that it is reading.
bool may_use_leases() {
  return thread().leases.are_allowed && !job().locks.may_hold_any() && !actor().guessing &&
         !has_unseen_steps() && actor().antecedents.doubtful_name <= job().journal.confirmed &&
         job().journal.overtaken_by_saved() <= job().journal.released &&
         lease_clock() >= job().leases_paused_until &&
         lease_table().groups_generation == job().settings.groups_generation;
}

}  // namespace

LeasedReads::LeasedReads(const SyscallArgs& call) : LeasedReads(only_reads(call)) {}

LeasedReads::LeasedReads(bool is_only_read) {
  thread().leases.now = 0;
  // What it has learned through memory that other processes store to is not among its antecedents.
  // But only committed processes store to a mapped local file, such as a JVM's counters.
  thread().leases.are_allowed =
      !program().maps_jobs_memory && job().settings.lease_reader != LeaseReader{} && is_only_read;
}

bool read_under_lease(const Guess& guess) {
  LeaseUses* const stamps = may_use_leases() ? uses() : nullptr;
  return stamps && LeaseView(lease_table(), program().cache)
                       .use(guess, lease_clock(), *stamps, job().settings.lease_reader);
}

bool casts_doubt(const Guess& guess) {
  const Process& me = actor();
  if (guess.aspect != Aspect::name || job().settings.lease_reader == LeaseReader{}) return false;
  if (me.guessing && me.antecedents.doubtful_name >= me.guessing_since) return false;
  // A build always has changes on their way, and should not pay for looking.
  return has_unseen_steps() ||
         !LeaseView(lease_table(), program().cache).covers(guess, lease_clock());
}

uint64_t lease_generation() {
  if (!may_use_leases()) return 0;
  // The sum only rises: a rollback lowers the horizon by less than it adds.
  return uint64_t{1} << 63 | ((lease_clock() >> kTickBits) + lease_table().withdrawals +
                              actor().horizon + job().journal.last_rollback);
}

}  // namespace ahead::run
