#pragma once

#include <memory>

#include "base/fd.h"

namespace ahead::tools {

// A page can be dropped and read again at any time, so no check beforehand shows that a mapping is
// readable. If its disk fails a read, the program names `path`, and exits with 1.
Result<std::shared_ptr<void>> map_backup(const Fd& file, size_t size, const std::string& path);

}  // namespace ahead::tools
