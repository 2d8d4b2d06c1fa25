// A copy of the output that is in flight, for as long as changes to the share may overtake it.
//
// `tar --remove-files -cf - dir > backup` sends its removals in the same batch as the archive that
// replaces them, and the archive leaves only when the verdict is back. If the job is killed in
// between, the files are gone and the archive was never written. So before a batch that changes the
// share is sent, the output in flight before those changes is written to a folder beside the
// client's cache. Each file is removed once its bytes have left, and what is there after a job has
// died is the user's to take. Like a pipe or the page cache, it is not proof against a power cut.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "run/supervisor/batches/draft.h"
#include "wire/protocol/local.h"

namespace ahead::run {

std::string spool_folder_of(const JobWelcome& welcome);
// Tells the user where it is, if a job that has died left anything there.
void mention_spool(const std::string& folder);

class Spool {
 public:
  explicit Spool(std::string folder) : folder_(std::move(folder)) {}

  // Before each batch is sent, or sent again after a rollback.
  void add(const BatchRange& batch);
  // The output up to here has left. On any thread.
  void forget_through(Position position);

 private:
  // What one batch has for one stream.
  struct Part {
    Position first = 0;
    std::string bytes;  // until they have been written
    std::string path;   // from then on
  };
  using Parts = std::map<std::pair<Position, uint64_t>, Part>;  // by boundary, and stream's inode

  void write(Parts::value_type& part);
  void erase(Parts::iterator from, Parts::iterator to);

  const std::string folder_;
  std::mutex mutex_;
  Parts parts_;
  size_t files_ = 0;
};

}  // namespace ahead::run
