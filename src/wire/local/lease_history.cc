#include "wire/local/lease_history.h"

#include <unordered_set>

#include "wire/protocol/steps.h"

namespace ahead::inline wire {
namespace {

constexpr size_t kMostNamedReads = 2000;  // in a batch; further ones stand for their whole folder

}  // namespace

std::vector<PastRead> LeaseHistory::reads_of_changes(std::string_view steps, LeaseReader except,
                                                     Time round_trip) const {
  const Time emptied_at = uses.emptied_at;
  std::vector<PastRead> reads;
  std::optional<Time> since;
  std::unordered_set<Ino> told;
  const auto add = [&](Ino ino, std::string_view name, bool even_passes) {
    Time last = emptied_at;
    if (const uint32_t slot = table.slot_of(ino); table.entries[slot].ino == ino) {
      const LeaseUses::Use& use = uses.uses[slot];
      last = std::max({last, use.read.last(except), even_passes ? use.passed.last(except) : 0});
    }
    if (ino == Ino::none || last == 0 || last + to_share_time < *since) return;
    if (reads.size() >= kMostNamedReads) name = {};
    if (name.empty() && !told.insert(ino).second) return;
    reads.push_back({ino, std::string(name), last + to_share_time});
  };
  std::unordered_set<Ino> changed_folders;
  const auto add_status = [&](Ino folder) {
    if (folder == Ino::none || !changed_folders.insert(folder).second) return;
    const uint32_t slot = table.slot_of(folder);
    const Time last = std::max(
        emptied_at, table.entries[slot].ino == folder ? uses.uses[slot].status.last(except) : 0);
    if (last != 0 && last + to_share_time >= *since)
      reads.push_back({folder, std::string(PastRead::kStatus), last + to_share_time});
  };
  for (StepReader reader(steps); const Step* step = reader.next();) {
    const auto* mutation = std::get_if<Mutation>(step);
    if (!mutation || mutation->verb == Verb::lock) continue;
    // A batch may be dated somewhat before its first change.
    if (!since) since = mutation->time - kSecond - 2 * round_trip;
    if (mutation->verb != Verb::create) add(mutation->ino, {}, true);
    add(mutation->folder, mutation->name, takes_a_name_away(*mutation));
    add(mutation->to_folder, mutation->to_name, true);
    add_status(mutation->folder);
    add_status(mutation->to_folder);
    if (!takes_a_name_away(*mutation)) continue;
    add(cache.find_name(mutation->folder, mutation->name).value_or(Ino::none), {}, true);
  }
  return reads;
}

}  // namespace ahead::inline wire
