#pragma once

#include "run/runtime/loader/exec.h"

namespace ahead::run {

// What the kernel puts on a new program's stack.
struct InitialStack {
  explicit InitialStack(long* top);
  // The arguments and the environment, which the kernel lays end to end. Empty without arguments.
  std::string_view strings() const;

  long* top;
  const char** arguments;
  const char** environment;
  long* auxiliary;
};

// Maps the program and its dynamic linker as the kernel would have, and starts it.
[[noreturn]] void load_and_enter(const Launch& launch, const InitialStack& stack);

}  // namespace ahead::run
