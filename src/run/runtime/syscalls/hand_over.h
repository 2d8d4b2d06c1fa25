#pragma once

namespace ahead::run {

// Makes `fd` a descriptor of the kernel's, which can be given to a process outside the job.
long hand_over_descriptor(int fd);

}  // namespace ahead::run
