// One table classifies every system call. One that is not in it waits.
#pragma once

#include <sys/mman.h>

#include "run/runtime/kernel/waiting.h"

// Newer than Debian 12's headers.
#define SYS_cachestat 451
#define SYS_fchmodat2 452
#define SYS_futex_wake 454
#define SYS_futex_wait 455
#define SYS_futex_requeue 456
#define SYS_mseal 462
#define SYS_setxattrat 463
#define SYS_getxattrat 464
#define SYS_listxattrat 465
#define SYS_removexattrat 466
#define SYS_file_getattr 468
#define SYS_file_setattr 469

namespace ahead::run {

inline constexpr size_t kCallLimit = 512;  // above the number of every system call

// What must be done around a call, whoever handles it. A row of the table gets one with `|`.
enum CallTrait : uint8_t {
  kFinishesWrites =
      1,        // others may count on seeing the process's writes afterwards, as after close
  kWrites = 2,  // to its first argument, so it finishes them if that has O_DSYNC
  kChangesOpenFiles = 4,  // see run/state/open_files.h
};

struct Rule {
  enum class Treatment : uint8_t {
    untrapped,  // harmless, and needs nothing of us
    harmless,   // needs a translation, but changes nothing that a checkpoint does not restore
    undoable,   // runs ahead where it can; docs/internals/system-calls.md says where it cannot
    waits,
    refused,  // ENOSYS, as on a kernel without it
  };

  long number;
  const char* name;
  Treatment treatment;
  long (*handle)(const SyscallArgs&) = nullptr;
  const char* roles = "";  // without a handler; see syscalls/pass.h
  bool stores = false;     // so it is trapped after all if it points into the arena of mappings
  uint8_t traits = 0;

  friend constexpr Rule operator|(Rule rule, CallTrait trait) { return rule.traits |= trait, rule; }
};

std::span<const Rule> all_rules();
const Rule* rule_for(long number);

long dispatch(const SyscallArgs& call);
// The same, but it may leave a transfer unfinished: see syscalls/transfers.h.
long dispatch_once(const SyscallArgs& call);
long install_filter();
// Adds a filter that traps munmap and its like at any address: see mm/table.h.
long trap_all_memory_calls();
// Traps for the wide arena whatever the first filter traps for the other.
long trap_wide_arena();
// These are trapped at any address.
inline constexpr int kAdviceAboutFork[] = {MADV_DONTFORK, MADV_DOFORK, MADV_WIPEONFORK,
                                           MADV_KEEPONFORK};
// As the rows of a Markdown table.
void print_table();

}  // namespace ahead::run
