// Somebody outside the job, who reads its output and keeps looking at local disk. With the daemon's
// record of what the servers saved, this is all that the world has seen of the job.
#pragma once

#include <set>

#include "sim/job/daemon.h"

namespace ahead::sim {

class Witness {
 public:
  Witness(Files& files, const Daemon& daemon);

  // What `ahead run` inherits.
  DescriptorTable descriptors();
  void look_at_disk();
  // At the end: fails if anything was seen that came of a wrong guess, twice, or out of order.
  void check() const;

 private:
  // Returns the end for writing.
  std::shared_ptr<Fd> listen(Fd& reader, std::function<void(std::string_view line)> heard);
  void make_beacon();
  void vary_room();
  void hear_output(std::string_view line);
  void check_nothing_strayed() const;
  void check_order(const std::vector<Call>& calls) const;

  Files& files_;
  const Daemon& daemon_;
  Fd output_, errors_, breaking_pipe_;
  Time broken_at_ = INT64_MAX;
  std::multiset<std::string> received_;         // through the pipe that breaks
  std::map<std::string, Time> writes_on_disk_;  // and when each was first seen
  std::set<std::string> names_on_disk_;
};

}  // namespace ahead::sim
