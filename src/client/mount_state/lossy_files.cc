#include "client/mount_state/lossy_files.h"

#include "client/mount_state/new_paths.h"

namespace ahead::client {

std::function<bool(const Step&)> LossyFiles::test_for(std::function<bool(Ino)> is_open_in_job,
                                                      const CacheView& cache) const {
  return [this, is_open_in_job = std::move(is_open_in_job), cache,
          files = std::set<Ino>(files_.begin(), files_.end())](const Step& step) mutable {
    const auto* mutation = std::get_if<Mutation>(&step);
    if (mutation && concerns_loss_ && concerns_loss_(*mutation, cache)) return true;
    for (auto file = files.begin(); mutation && file != files.end();) {
      if (!may_give_path(*mutation, *file, cache)) {
        ++file;
      } else if (is_open_in_job(*file)) {
        return true;
      } else {
        file = files.erase(file);
      }
    }
    return false;
  };
}

}  // namespace ahead::client
