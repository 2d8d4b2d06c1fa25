#pragma once

#include <functional>
#include <optional>
#include <string>

namespace ahead::sim {

// Fails unless some run in which each call waited explains the history: what every call
// that stands was told, the order of the output, and what the files hold at the end.
using FinalContent = std::function<std::optional<std::string>(const char* name)>;
void demand_explanation(const FinalContent& final_content);

}  // namespace ahead::sim
