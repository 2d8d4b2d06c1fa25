// Hears what the logs commit and what jobs and an outsider have seen, and nothing from inside a
// sequencer.
#pragma once

#include "sim/dates/office.h"

namespace ahead::sim {

inline constexpr std::string_view kHeader = "common.h";

class Judge {
 public:
  Judge();

  LogWitness& witness_of(VolumeId volume) { return witnesses_[uint32_t(volume)]; }
  // The folders that everybody uses are the volumes' roots.
  const Inode& latest(Ino folder) const { return versions_.at(folder).rbegin()->second; }
  Ino header_in(Ino folder) const;
  bool was_committed(const Inode& folder) const;

  // The outsider has set the counter on local disk to `count`, and then found the folder so.
  void outsider_saw(uint64_t count, const Inode& folder);
  // A job has found the folder so, and then the counter at `count`. That has been confirmed.
  void job_saw(const Inode& folder, uint64_t count);
  void check_the_order() const;

  std::array<Committed, kVolumes> committed;
  uint64_t local_counter = 0;

 private:
  struct Witness final : LogWitness {
    Witness(Judge& its_judge, VolumeId its_volume) : judge(its_judge), volume(its_volume) {}
    void committed(std::string_view entry) override;

    Judge& judge;
    const VolumeId volume;
  };
  struct Sighting {
    Ino folder{};
    Version version = 0;
    uint64_t count = 0;
  };

  std::deque<Witness> witnesses_;
  std::map<Ino, std::map<Version, Inode>> versions_;
  std::vector<Sighting> by_outsider_, by_jobs_;
};

}  // namespace ahead::sim
