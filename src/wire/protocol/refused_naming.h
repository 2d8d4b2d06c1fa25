// A `rename` or `link` on the mount gives EIO if its file has lost writes, and also if the servers
// never answered. A job must end after the second, so its runtime asks which it was.
#pragma once

#include <cerrno>

namespace ahead::inline wire {

// A look-up of this name in kByInodeFolder fails with that error if the mount refused its thread's
// last `rename` or `link` with EIO before it had sent anything. It does so only once.
inline constexpr char kWasNamingRefused[] = "was-naming-refused";
inline constexpr int kNamingWasRefused = EALREADY;

}  // namespace ahead::inline wire
