#include "run/supervisor/lost_locks.h"

#include <set>

#include "run/state/mount_errors.h"
#include "wire/protocol/steps.h"

namespace ahead::run {

void GrantedLocks::note_passed(const Batch& batch) {
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const auto* change = std::get_if<Mutation>(step);
    if (!change || change->verb != Verb::lock || change->has(Mutation::kOnlyTests)) continue;
    std::vector<Lock>& held = by_owner_[change->owner];
    const Lock lock = lock_of({}, {}, *change);
    change->mode == F_UNLCK ? unlock(held, lock) : add_lock(held, lock);
    if (held.empty()) by_owner_.erase(change->owner);
  }
}

LockHolders LockHolders::find(const GrantedLocks& granted) {
  if (granted.empty()) return {};
  // The mount has taken over the locks of one that has been handed over.
  const auto has_taken_lock = [&](const Description& description) {
    return description.locked != Ino::none && granted.has_any_of(description.opened_at);
  };
  const Journal& journal = job().journal;
  std::set<const Process*> owners, writers;
  for (Record* record = &journal.oldest(); record; record = record->next) {
    if (record->undone || record->at <= journal.confirmed) continue;
    if (const Change* change = record->as<Change>()) {
      if (change->mutation.verb != Verb::lock) {
        writers.insert(change->process);
      } else if (granted.has_any_of(change->mutation.owner)) {
        owners.insert(change->process);
      }
    }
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
  // Stores to a mapping are saved as their process dies, unless the daemon has gone, and output to
  // the mount once it is released.
  job().processes.for_each([&](const Process& process) {
    holders.can_end_alone &=
        process.mount_of_stores == Process::kNoMount || has_ended(process.mount_of_stores);
  });
  if (journal.last_on_mount > journal.released) holders.can_end_alone = false;
  return holders;
}

}  // namespace ahead::run
