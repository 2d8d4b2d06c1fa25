// How a job learns whether a watch on the mount would hear of its changes.
#pragma once

namespace ahead::inline wire {

// A name in kByInodeFolder. Its look-up gives EOPNOTSUPP if the mount tells watchers nothing.
inline constexpr char kWatchProbe[] = "watchers";

}  // namespace ahead::inline wire
