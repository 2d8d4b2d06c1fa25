// Which programs cannot run under the filter, and so leave the job (plain_program.h).
//
// Privileges and foreign formats can be told from the file. That a program will call ptrace or
// unshare cannot: Python and Perl import such functions and hardly ever use them. So tracers and
// sandboxes are known by their names, to which the client's configuration may add.
#pragma once

#include "run/runtime/loader/exec.h"
#include "run/runtime/vfs/path.h"

namespace ahead::run {

// By the name that execve was given, or by that of the file that this leads to.
PlainKind listed_kind_of(std::string_view path, const Target& file);

// Whether it is setuid or setgid, or has file capabilities. `fd` is open on it.
bool carries_privileges(const Target& file, int fd);

// Whether the kernel could run a file that the runtime cannot load: it is a 32-bit program, has
// very many headers, or binfmt_misc has an interpreter for it. `head` is its first bytes.
bool is_foreign_program(std::string_view path, std::string_view head);

}  // namespace ahead::run
