// The calls from a lower layer of the runtime into a higher one. Waiting, signals and closing a
// descriptor are at the bottom, yet each is a moment at which checkpoints and mappings must act.
// No file includes a higher layer's header, which tools/check-layout enforces.
// Think twice before adding to it.
#pragma once

#include <csignal>
#include <span>

#include "run/runtime/kernel/program.h"

namespace ahead::run {

// ---- Checkpoints: checkpoint/checkpoint.h.

// Makes may_guess() true. After a rollback this returns a second time, in the clone, with kRestart.
long take_checkpoint();
// At a reminder: a large process copies no more pages while the job is over its cap.
void keep_to_the_cap();
// Whether the process can be cloned, and often, without slowing it much.
bool checkpoint_is_cheap();
// Whether a clone could be had, and for less than a round trip.
bool checkpoint_beats_waiting();
// A process that takes in far more than it has will grow. If the next batch boundary would end its
// checkpoint, a new one is cheaper now than then.
void checkpoint_before_growing(uint64_t bytes);
// After a call that has had an effect: brings Process::next_checkpoint up to date.
void estimate_next_checkpoint();

// ---- Mappings: mm/mappings.h.

// Shared mappings catch up with the job's writes. It is called as a call returns or a signal comes,
// which is how a process hears of those.
bool has_writes_to_follow();
void follow_writes();
// For the supervisor's reminder, to a process that makes no calls.
void heed_reminder();
// A descriptor is being closed, which some mappings may have been made from.
void keep_description_for_mappings(int fd);
bool is_held_by_mapping(const Description& description);

// ---- Shared memory: mm/access.h.

// Gives up whatever other processes have asked for.
void heed_recalls();
// Before a stall, during which the process could heed none.
void give_up_regions();
// The same for the job's own pages of mapped files, which is always possible:
// mm/claimed_mappings.h.
void close_claimed_files();
// Lifts all protection, and waits if need be. It is for a thread that is about to be unable to
// fault.
void open_shared_memory();
// True if the signal is the fault of an access to protected memory, which can now be tried again.
bool handle_memory_fault(int signal, const siginfo_t& info);
// As the program is about to run again, after anything that may have changed what it depends on.
void settle_shared_memory();

// ---- What a process does as a signal or a refusal ends it.

// For the few things that only the kernel can do relative to it. It follows wait_until_committed().
long enter_real_cwd();
// Writes the kernel's id into the robust mutexes that any thread holds.
void release_all_robust_mutexes();
// Does not return. `status` is as wait() gives it. A rollback may bring the process back, so its
// pid and its pending signals are kept.
void end_process(int status);
// As the program's own write would.
long write_bytes(int fd, std::span<const char> bytes);

// ---- The one system call that the loader answers: loader/exec.h.

long sys_execveat(int base, const char* path, const char* const* arguments,
                  const char* const* environment, int flags);

// In syscalls/mount_writers.cc. The process may have closed or unmapped the last file that it had
// open for writing through some mount of the share.
void stop_writing_mounts();

// In syscalls/semaphores.cc. At a reminder, since the holder of an elided lock may make no calls.
void leave_section_if_wanted();

// In syscalls/filter.cc. For a process that a rollback has brought back, whose processor time the
// kernel starts at zero. No other needs the trap, and ABC, the logic optimiser, times every step.
void trap_processor_clocks();

// In mm/table.cc. Adds a process's MappedNames to an array, in which a later one hides an earlier.
class LongText;
long copy_mapped_names(const ProcName& owner, LongText& names);

}  // namespace ahead::run
