// A copy of the output that is in flight, for as long as the destruction of data may overtake it.
//
// `tar --remove-files -cf - dir > backup` sends its removals in the same batch as the archive that
// replaces them, and the archive leaves only when the verdict is back. If the job is killed in
// between, the files are gone and the archive was never written. The same goes
// for `mv dir/file $TMPDIR`. Hence the invariant: a batch that destroys data on the share is sent
// only when the output that raises no barrier, and that the destruction may follow from, has either
// been made or been written to a folder beside the client's cache. Only what went to a terminal, or
// to a temporary file that its own batch then removes, is exempt.
//
// Each file is removed once its bytes have left, and what is there after a job has died is the
// user's to take. Like a pipe or the page cache, it is not proof against a power cut. A job whose
// disk fails lives long enough to put the files back instead: see
// run/supervisor/batches/restorer.h.
#pragma once

#include <map>
#include <mutex>
#include <set>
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

  // Before each batch is sent, or sent again after a rollback. Returns 0, or the errno of a write
  // to the spool, and then the batch must not be sent while any output up to its end is unkept.
  [[nodiscard]] int add(const BatchRange& batch);
  // Whether output up to this boundary has neither left nor been written to the spool.
  bool has_unkept_through(Position boundary);
  // The output up to here has left. On any thread.
  void forget_through(Position position);

 private:
  // What one batch has for one stream or temporary file.
  struct Part {
    struct Extent {
      uint64_t offset;
      std::string bytes;
    };

    bool is_stream = false;
    uint64_t inode = 0;
    std::vector<Extent> extents;  // until they have been written
    std::string path;             // from then on
  };
  using Parts = std::map<std::pair<Position, Key>, Part>;  // by boundary, and FileId::key()

  int write(Position boundary, Part& part);
  void erase(Parts::iterator from, Parts::iterator to);

  const std::string folder_;
  std::mutex mutex_;
  Parts parts_;
  std::set<Key> linked_;  // temporary files that may outlive the removal of a name
  size_t files_ = 0;
};

}  // namespace ahead::run
