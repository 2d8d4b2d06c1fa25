#pragma once

#include <cstddef>
#include <functional>
#include <string_view>

namespace ahead::sim {

// Held output leaves through this.
inline std::function<void(std::string_view)> show_output;

// How many blocks of the job's heap are in use.
size_t blocks_in_use();

}  // namespace ahead::sim
