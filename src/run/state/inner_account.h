#pragma once

#include <cstdint>

namespace ahead::run {

// A system call that only the runtime knows. It takes one of these, waits until the caller's past
// is confirmed, and returns a descriptor of the text: see run/supervisor/inner_accounts.h.
inline constexpr long kInnerAccountCall = 0xa4eae;
enum class InnerAccount : uint8_t { begin, explanation, stats, trace };
inline constexpr char kFinalWait[] = "the server to confirm";

}  // namespace ahead::run
