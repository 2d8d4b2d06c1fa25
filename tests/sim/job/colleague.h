#pragma once

#include "sim/job/daemon.h"

namespace ahead::sim {

// Another client, who changes the share under the job and so makes its guesses wrong.
class Colleague {
 public:
  Colleague(Share& share, Daemon& daemon);

 private:
  void act();
  void act_after_warning();
  void add_header(Share& share, Time time);
  Ino create(const std::string& path);
  int lock(uint32_t mode);

  Share& share_;
  Daemon& daemon_;
  const uint64_t hint_percent_ = one_of({0, 50, 100});
  uint64_t acts_left_ = one_of({3, 10, 30});
  uint64_t last_ino_ = 1;
  bool holds_lock_ = false;
  bool is_set_aside_ = false;
};

}  // namespace ahead::sim
