// Random programs, which make their system calls through the real runtime. They fork, wait, use
// pipes, and share descriptors and files with each other and with a colleague. None can deadlock.
#pragma once

namespace ahead::sim {

// The job's first process, once the runtime has started in it.
[[noreturn]] void run_first_program();

}  // namespace ahead::sim
