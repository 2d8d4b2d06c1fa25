#include "server/volumes/standby/open_cuts.h"

namespace ahead::server::volumes::standby {

using cluster::SiteCut;

void OpenCuts::add(SiteCut cut) {
  if (!cuts_.empty() && !cut.is_after(cuts_.back())) return;
  cuts_.push_back(std::move(cut));
  if (cuts_.size() <= kMost) return;
  const auto gap_for_its_age = [this](size_t at) {
    const Time age = cuts_.back().taken_at - cuts_[at].taken_at;
    return static_cast<double>(cuts_[at + 1].taken_at - cuts_[at - 1].taken_at) /
           static_cast<double>(std::max<Time>(age, 1));
  };
  size_t spare = 1;
  for (size_t at = 2; at + 1 < cuts_.size(); at++) {
    if (gap_for_its_age(at) < gap_for_its_age(spare)) spare = at;
  }
  cuts_.erase(cuts_.begin() + static_cast<ptrdiff_t>(spare));
}

void OpenCuts::drop_through(const SiteCut& complete) {
  std::erase_if(cuts_, [&](const SiteCut& cut) { return !cut.is_after(complete); });
}

bool is_sure_to_be_found(const SiteCut& complete, const Holdings& holdings) {
  const auto has_noted = [&](const std::string& server) {
    return holdings.contains(server) && holdings.at(server).has_noted;
  };
  return std::ranges::all_of(complete.standby, [&](const GroupEntry& group) {
    return std::ranges::count(complete.volumes, group.id, &cluster::PlacedVolume::group) == 0 ||
           std::ranges::count_if(group.servers, has_noted) > std::ssize(group.servers) / 2;
  });
}

const SiteCut* newest_complete(const std::vector<SiteCut>& cuts, const Holdings& holdings) {
  for (size_t at = cuts.size(); at-- > 0;) {
    const auto holds = [&](const std::string& server) {
      const auto answer = holdings.find(server);
      return answer != holdings.end() && at < answer->second.open.size() && answer->second.open[at];
    };
    const auto is_held = [&](const cluster::PlacedVolume& volume) {
      const auto group = std::ranges::find(cuts[at].standby, volume.group, &GroupEntry::id);
      return group != cuts[at].standby.end() &&
             std::ranges::count_if(group->servers, holds) > std::ssize(group->servers) / 2;
    };
    if (std::ranges::all_of(cuts[at].volumes, is_held)) return &cuts[at];
  }
  return nullptr;
}

}  // namespace ahead::server::volumes::standby
