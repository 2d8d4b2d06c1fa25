// A debugger that attaches takes /proc/PID/exe, and so the runtime, for the program. It finds what
// else is loaded by the DT_DEBUG entry of that file. So the runtime has one: it lists the program
// as a library, and then the dynamic linker's list as a second namespace, which gdb 13 follows.
#pragma once

#include <elf.h>

#include <span>

namespace ahead::run {

// `path` must stay where it is. `dynamic` is the program's section, as it has been mapped.
void list_program_for_debuggers(const char* path, uint64_t bias, std::span<Elf64_Dyn> dynamic);
// Once the dynamic linker has begun its own list.
void list_libraries_for_debuggers();

}  // namespace ahead::run
