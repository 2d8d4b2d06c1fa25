#pragma once

#include "run/runtime/loader/elf.h"
#include "run/runtime/loader/exec.h"

namespace ahead::run {

// What the kernel puts on a new program's stack.
struct InitialStack {
  explicit InitialStack(long* top);
  // The arguments and the environment, which the kernel lays end to end. Empty without arguments.
  std::string_view strings() const;
  std::string_view command_line() const;  // the first part of that

  long* top;
  const char** arguments;
  const char** environment;
  long* auxiliary;
};

// -ENOEXEC unless the runtime can load the program that `fd` has open, and that starts with `head`.
long read_image(int fd, std::string_view head, ElfImage& image);

// Maps the program and its dynamic linker as the kernel would have, and starts it.
[[noreturn]] void load_and_enter(const Launch& launch, const InitialStack& stack);

}  // namespace ahead::run
