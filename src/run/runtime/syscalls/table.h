// One table classifies every system call. One that is not in it waits.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

struct Rule {
  enum class Treatment : uint8_t {
    untrapped,  // harmless, and needs nothing of us
    harmless,   // needs a translation, but changes nothing that a checkpoint does not restore
    undoable,   // runs ahead where it can; docs/system-calls.md says where it cannot
    waits,
    refused,  // ENOSYS, as on a kernel without it
  };

  long number;
  const char* name;
  Treatment treatment;
  long (*handle)(const SyscallArgs&) = nullptr;
  const char* roles = "";  // without a handler; see calls/pass.h
  bool stores = false;     // so it is trapped after all if it points into guarded memory
};

std::span<const Rule> all_rules();
const Rule* rule_for(long number);

long dispatch(const SyscallArgs& call);
long install_filter();
// As the rows of a Markdown table.
void print_table();

}  // namespace ahead::run
