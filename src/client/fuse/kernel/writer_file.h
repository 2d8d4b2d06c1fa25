// Serves the hidden file of wire/local/writer_file.h.
#pragma once

#include <span>

namespace ahead::client::mount {

// Answers this request of the kernel's on `device`, the mount's /dev/fuse, if it is about that file
// or its directory. It asks no server and takes no lock, so a job can open the file in an outage.
bool answer_for_writer_file(int device, std::span<const char> request);

}  // namespace ahead::client::mount
