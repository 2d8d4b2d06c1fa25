#pragma once

#include <span>
#include <string_view>

namespace ahead::tools {

// `ahead run` and `ahead shell`. Returns the exit status.
int run_command(std::string_view command, std::span<char*> words);

}  // namespace ahead::tools
