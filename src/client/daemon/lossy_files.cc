#include "client/daemon/lossy_files.h"

#include "client/daemon/spoiled_steps.h"

namespace ahead::client {

std::function<bool(const Step&)> LossyFiles::test_for(pid_t supervisor, const CacheView& cache,
                                                      const HeldLocks& locks) const {
  return [this, supervisor, cache, &locks,
          files = std::set<Ino>(files_.begin(), files_.end())](const Step& step) mutable {
    const auto* mutation = std::get_if<Mutation>(&step);
    if (mutation && concerns_loss_ && concerns_loss_(*mutation, cache)) return true;
    for (auto file = files.begin(); mutation && file != files.end();) {
      if (!may_give_path(*mutation, *file, cache)) {
        ++file;
      } else if (locks.is_open_in_family(supervisor, *file)) {
        return true;
      } else {
        file = files.erase(file);
      }
    }
    return false;
  };
}

}  // namespace ahead::client
