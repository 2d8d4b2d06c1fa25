// Keeps the room that run/state/reserves.h describes. Each reserve is an unnamed file with blocks
// allocated to it. It is made when a process first wants room, grows ahead of the need, and is
// dropped when the job has stopped writing there.
//
// Lock order: mutex_, then the job's lock.
#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "base/fd.h"
#include "run/state/job.h"
#include "run/supervisor/output/worker.h"

namespace ahead::run {

// A folder in which the reserve for its disk can be made.
struct ReservePlace {
  DiskReserve* reserve;
  std::string folder;
};

// Gives the job a reserve for each disk that its temporary folder, standard output, standard error
// and private folders are on. Comes before the first process starts.
std::vector<ReservePlace> find_reserve_places(int job_memory,
                                              const std::vector<std::string>& private_folders);

class Reserves {
 public:
  explicit Reserves(std::vector<ReservePlace> places);

  // On the main thread. Allocating can take a while, so it is done on another.
  void grow_as_wanted();
  void drop_idle();
  // Before a batch is released: gives up those that are unused, if a process has found a disk full.
  void make_way();
  // A write that had room reserved has found the disk full. False if there was nothing to give.
  bool give_up();

 private:
  struct Ballast {
    ReservePlace place;
    Fd file;
    uint64_t taken_before = 0;  // at the last drop_idle()
  };

  void grow(Ballast& ballast, uint64_t wanted);

  std::mutex mutex_;
  std::vector<Ballast> ballasts_;
  Worker worker_{Worker::Start::later};  // most jobs never need one
};

}  // namespace ahead::run
