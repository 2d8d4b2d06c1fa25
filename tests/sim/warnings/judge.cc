#include "sim/warnings/judge.h"

namespace ahead::sim {

Judge::Judge() {
  for (uint32_t volume = 0; volume < kVolumes; volume++)
    witnesses_.emplace_back(*this, VolumeId{volume});
}

// Row by row, since one entry may hold several batches' versions of a folder.
void Judge::Witness::committed(std::string_view entry) {
  judge.committed[uint32_t(volume)].committed(entry);
  const auto key = inode_key(root_of(volume));
  for (const Entry parsed = *Entry::parse(entry); const Row& row : parsed.rows) {
    if (row.key != std::string_view(key)) continue;
    const Inode folder = decode<InodeRow>(*row.value).value().inode;
    judge.versions_[folder.ino][folder.version] = folder;
  }
}

Ino Judge::header_in(Ino folder) const {
  const auto name = committed[uint32_t(volume_of(folder))].store.get(name_key(folder, kHeader));
  return name ? name->ino : Ino::none;
}

bool Judge::was_committed(const Inode& folder) const {
  const auto& versions = versions_.at(folder.ino);
  return versions.contains(folder.version) && versions.at(folder.version) == folder;
}

void Judge::outsider_saw(uint64_t count, const Inode& folder) {
  by_outsider_.push_back({folder.ino, folder.version, count});
}

void Judge::job_saw(const Inode& folder, uint64_t count) {
  expect(was_committed(folder), "a job has seen times that its folder never had");
  by_jobs_.push_back({folder.ino, folder.version, count});
}

void Judge::check_the_order() const {
  for (const Sighting& outsider : by_outsider_) {
    for (const Sighting& job : by_jobs_) {
      expect(job.folder != outsider.folder || job.version <= outsider.version ||
                 job.count >= outsider.count,
             "no order explains a new folder beside an old local file");
    }
  }
}

}  // namespace ahead::sim
