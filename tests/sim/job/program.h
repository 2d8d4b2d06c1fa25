// Random programs, which make their system calls through the real runtime. They fork, wait, use
// pipes, and share descriptors and files with each other and with a colleague. None can deadlock.
#pragma once

#include <array>

#include "fs/inode.h"

namespace ahead::sim {

// A colleague puts new files under the first kind of name, and writes in place under the second.
// Close-to-open consistency promises nothing about reading one of those twice, so nobody does.
inline constexpr std::array kReplacedNames{"a", "b", "c"};
inline constexpr std::array kAppendedNames{"s", "t"};
inline constexpr char kLockName[] = "lock";
inline constexpr Ino kLockIno{2};
// Only the bystanders use these, and they use no others. No guess of theirs is ever wrong.
inline constexpr std::array kBystanderNames{"x", "y"};

// In some seeds everybody is mostly busy with the first appended file.
bool has_busy_log();

// The job's first process.
[[noreturn]] void run_first_program();

}  // namespace ahead::sim
