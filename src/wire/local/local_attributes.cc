#include "wire/local/local_attributes.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <string>

#include "base/limits.h"

namespace ahead::inline wire {

int set_local_attributes(int file, const Mutation& mutation) {
  const std::string path = "/proc/self/fd/" + std::to_string(file);
  if (mutation.has(Mutation::kSetMode)) return ::chmod(path.c_str(), mutation.mode);
  if (mutation.has(Mutation::kSetUid))
    return ::fchownat(file, "", mutation.uid, mutation.gid, AT_EMPTY_PATH);
  const auto time = [&](Mutation::Flag flag, Time given) {
    if (!mutation.has(flag)) return timespec{.tv_nsec = UTIME_OMIT};
    const Time wanted = mutation.has(Mutation::kTimesAreNow) ? mutation.time : given;
    const Time fraction = (wanted % kSecond + kSecond) % kSecond;
    return timespec{(wanted - fraction) / kSecond, fraction};
  };
  const timespec times[2] = {time(Mutation::kSetAtime, mutation.atime),
                             time(Mutation::kSetMtime, mutation.mtime)};
  return ::utimensat(AT_FDCWD, path.c_str(), times, 0);
}

}  // namespace ahead::inline wire
