// System calls of a process whose mappings are guarded: which of them pin it. See access.h.
#include <sched.h>
#include <sys/socket.h>

#include <climits>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/shared_signals.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/mm/access.h"
#include "run/runtime/mm/claimed_calls.h"
#include "run/runtime/mm/dead_mount.h"
#include "run/runtime/mm/pointer_arguments.h"

namespace ahead::run {
namespace {

// Copies between the program's shared memory and a buffer, a page at a time as faults would. Under
// the job's lock the supervisor cannot take the grant away, as it does from a stopped process.
long copy_guarded(char* shared, char* buffer, size_t size, bool to_store) {
  constexpr size_t kStep = 64 * kKiB;  // no piece is smaller: see open_piece()
  for (size_t done = 0, step = 0; done < size; done += step) {
    AHEAD_PASS(retry_on_restart([&]() -> long {
      char* const at = shared + done;
      if (guarded_at(at)) AHEAD_PASS(gain_access(at, to_store));
      const std::span<Mapping> found = mappings_in(at, 1);
      if (found.empty()) return -EFAULT;
      step = std::min(size - done, kStep - (at - found[0].start) % kStep);
      if ((to_store ? writable_bytes(at, step) : readable_bytes(at, step)) < step) return -EFAULT;
      const JobLock lock;
      if (found[0].region && !found[0].region->grant_of(actor())) return kRestart;
      to_store ? memcpy(at, buffer + done, step) : memcpy(buffer + done, at, step);
      return 0;
    }));
  }
  return 0;
}

// For `read` and `write`, which would otherwise wait: `cp` writes from a mapping, and a pool's
// workers read into one. Gives kMustPin if the call is not of that kind.
long call_through_buffer(SyscallArgs call, long (*run)(const SyscallArgs&)) {
  const bool reads = call.number == SYS_read || call.number == SYS_pread64;
  auto* const shared = reinterpret_cast<char*>(call.arguments[1]);
  const auto size = static_cast<size_t>(call.arguments[2]);
  const Mapping* const mapping = guarded_at(shared);
  if ((!reads && call.number != SYS_write && call.number != SYS_pwrite64) || !mapping ||
      !(mapping->protection & (reads ? PROT_WRITE : PROT_READ)) || program().borrows_memory ||
      size > static_cast<size_t>(mapping->end() - shared) || size > kMaxBufferedTransfer)
    return kMustPin;
  const long room =
      sys(SYS_mmap, 0, size + 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room < 0) return kMustPin;
  auto* const buffer = reinterpret_cast<char*>(call.arguments[1] = room);
  long result = reads ? 0 : copy_guarded(shared, buffer, size, false);
  if (result == 0) result = run(call);
  if (reads && await_verdict() < 0) result = kRestart;
  if (reads && result > 0) result = copy_guarded(shared, buffer, result, true) ?: result;
  sys(SYS_munmap, buffer, size + 1);
  return result;
}

bool parts_are_guarded(const iovec* parts, size_t count) {
  if (count > IOV_MAX || !readable(parts, count)) return true;
  return std::any_of(parts, parts + count,
                     [](const iovec& part) { return guarded_at(part.iov_base); });
}

bool touches_guarded(const SyscallArgs& call) {
  // These take addresses that they do not touch, or see to that themselves.
  constexpr long kOnMappings[] = {SYS_mmap,  SYS_munmap,  SYS_mprotect, SYS_pkey_mprotect,
                                  SYS_msync, SYS_mincore, SYS_futex};
  constexpr long kWithParts[] = {SYS_readv,   SYS_writev,   SYS_preadv,  SYS_pwritev,
                                 SYS_preadv2, SYS_pwritev2, SYS_vmsplice};
  constexpr long kWithMessages[] = {SYS_sendmmsg, SYS_recvmmsg, SYS_process_vm_readv,
                                    SYS_process_vm_writev, SYS_io_submit};
  const auto is_one_of = [&](auto& numbers) {
    return std::ranges::count(numbers, call.number) > 0;
  };
  const auto is_guarded = [](long word) { return guarded_at(reinterpret_cast<void*>(word)); };
  const auto advice = static_cast<unsigned>(call.arguments[2]);
  const bool is_hint =
      call.number == SYS_madvise &&
      (advice <= MADV_WILLNEED || advice == MADV_HUGEPAGE || advice == MADV_NOHUGEPAGE ||
       advice == MADV_DONTDUMP || advice == MADV_DODUMP);
  if (is_one_of(kOnMappings) || is_hint) return false;
  if (std::any_of(call.arguments, call.arguments + arguments_up_to_last_pointer(call.number),
                  is_guarded) ||
      is_one_of(kWithMessages))
    return true;
  if (is_one_of(kWithParts))
    return parts_are_guarded(reinterpret_cast<iovec*>(call.arguments[1]), call.arguments[2]);
  if (call.number != SYS_sendmsg && call.number != SYS_recvmsg) return false;
  const auto* message = reinterpret_cast<const msghdr*>(call.arguments[1]);
  return !readable(message) || guarded_at(message->msg_name) || guarded_at(message->msg_control) ||
         parts_are_guarded(message->msg_iov, message->msg_iovlen);
}

// The fast path pushes on the program's stack as it leaves, with faults blocked.
void keep_stack_open(long pointer) {
  Mapping* const stack = guarded_at(reinterpret_cast<char*>(pointer) - 1);
  if (!stack || std::exchange(stack->must_stay_open, true)) return;
  program().mappings->summarise();
}

long call_with_guarded_memory(const SyscallArgs& call, long (*run)(const SyscallArgs&)) {
  Thread& me = thread();
  bool is_touched;
  {
    const ParentsTable table;
    // It may have blocked SIGSEGV before it shared memory.
    if (me.masked) set_program_mask(apparent_mask());
    keep_stack_open((*me.frame)[REG_RSP]);
    if (call.number == SYS_clone && !(call.arguments[0] & CLONE_VFORK))
      keep_stack_open(call.arguments[1]);
    is_touched = mapping_summary().is_guarded && touches_guarded(call);
  }
  long result = is_touched ? call_through_buffer(call, run) : run(call);
  if (result == -EFAULT && follow_mount_after_fault(nullptr)) return kRestart;
  // These may find their buffers through other memory, and do nothing if they cannot.
  constexpr long kIndirect[] = {SYS_execve,   SYS_execveat, SYS_ioctl,
                                SYS_pselect6, SYS_prctl,    SYS_setsockopt};
  const bool may_have_missed = result == -EFAULT && std::ranges::count(kIndirect, call.number) > 0;
  if (is_touched ? result != kMustPin : !may_have_missed) return result;
  AHEAD_PASS(await_verdict());
  return call_pinned(call, run);
}

bool has_claimed_files() {
  const ParentsTable table;
  return mapping_summary().has_claimed_files;
}

}  // namespace

long call_with_shared_memory(const SyscallArgs& call, long (*run)(const SyscallArgs&)) {
  if (!has_claimed_files()) return call_with_guarded_memory(call, run);
  ClaimedArguments arguments(call, arguments_up_to_last_pointer(call.number));
  AHEAD_PASS(arguments.prepare());
  return arguments.finish(call_with_guarded_memory(arguments.call(), run));
}

long call_pinned(const SyscallArgs& call, long (*run)(const SyscallArgs&)) {
  const Pin pin;
  open_guarded_memory();
  return run(call);
}

}  // namespace ahead::run
