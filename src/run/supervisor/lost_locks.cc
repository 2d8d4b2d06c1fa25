#include "run/supervisor/lost_locks.h"

#include <set>

namespace ahead::run {
namespace {

// It may have given that lock up since.
bool has_taken_lock(const Description& description) {
  return std::ranges::any_of(description.locks, [](const auto& lock) { return lock.taken; });
}

}  // namespace

LockHolders LockHolders::find() {
  const Journal& journal = job().journal;
  if (!job().locks.may_hold_any() && journal.last_lock <= journal.confirmed) return {};
  std::set<const Process*> owners, writers;
  for (Record* record = &journal.oldest(); record; record = record->next) {
    if (record->undone || record->at <= journal.confirmed) continue;
    if (const Change* change = record->as<Change>())
      (change->mutation.verb == Verb::lock ? owners : writers).insert(change->process);
    if (const Release* release = record->as<Release>();
        release && has_taken_lock(*release->description))
      owners.insert(release->holder);
  }
  job().processes.for_each([&](const Process& process) {
    for (const Hold& hold : process.holds) {
      if (has_taken_lock(*hold.description)) owners.insert(&process);
    }
  });

  LockHolders holders;
  job().processes.for_each([&](Process& process) {
    const Process* owner = &process;
    while (owner && !owners.contains(owner)) owner = owner->parent;
    if (!owner) return;
    holders.processes.push_back(&process);
    // A plain program's children are out of our reach, and so is a child that has no pid yet.
    for (const Process& child : process.children) holders.can_end_alone &= !child.being_born;
    if (&process == job().first_process || process.is_outside || writers.contains(&process))
      holders.can_end_alone = false;
  });
  // Stores to a mapping are saved as their process dies, and output to the mount once it is
  // released.
  if (job().overlay.has_mappings() || journal.last_on_mount > journal.released)
    holders.can_end_alone = false;
  return holders;
}

}  // namespace ahead::run
