#pragma once

#include <string>
#include <string_view>

namespace ahead {

// The path of another of our programs: they are all installed side by side.
std::string sibling_program(std::string_view name);

}  // namespace ahead
