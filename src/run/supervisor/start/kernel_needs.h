// What the runtime needs of the kernel beyond Linux 4.18. Vendors backport some of it, and
// sandboxes withhold some, so each is tried. See journal/client-for-rhel.md.
#pragma once

#include <string>

namespace ahead::run {

// As in "this kernel lacks openat2 and epoll_pwait2". Empty if jobs can run ahead on it.
std::string what_the_kernel_lacks();

}  // namespace ahead::run
