#include "client/mount_state/claims.h"

#include <set>

#include "wire/protocol/steps.h"

namespace ahead::client {

Claims::Claims(LeaseTable& table, const std::string& index_path, bool grants_any,
               std::function<void()> tell_jobs)
    : lists_(new Lists{.opened = {table.opened},
                       .opened_to_write = {table.opened_to_write},
                       .recalled = {table.recalled}}),
      index_(open_file(index_path, O_RDONLY)),
      grants_any_(grants_any && index_),
      tell_jobs_(std::move(tell_jobs)) {
  // The index may be a copy of an earlier daemon's.
  for (Filter* filter : {&table.opened, &table.opened_to_write, &table.recalled}) {
    for (auto& word : filter->words) word = 0;
  }
  table.grants_claims = grants_any_;
}

Claims::Held Claims::add(List Lists::*list, Ino file) {
  const auto count = [list, file](Lists& lists, int change) {
    const std::lock_guard lock(lists.mutex);
    (lists.*list).filter.count(file, change, (lists.*list).counts);
  };
  count(*lists_, 1);
  return {nullptr, [count, weak = std::weak_ptr(lists_)](void*) {
            if (const auto lists = weak.lock()) count(*lists, -1);
          }};
}

Claims::Held Claims::note_use(Ino file, bool writes) {
  if (!grants_any_ || in_snapshot(file)) return {};
  const Held any = add(&Lists::opened, file);
  return writes ? Held(nullptr, [any, also = add(&Lists::opened_to_write, file)](void*) {}) : any;
}

// An error is no proof that there is no claim.
bool Claims::is_locked(struct flock range) const {
  return ::fcntl(index_->get(), F_OFD_GETLK, &range) < 0 || range.l_type != F_UNLCK;
}

// A job lets go of these two in this order.
bool Claims::is_in_way(Ino file, bool writes) const {
  if (!grants_any_ || in_snapshot(file)) return false;
  return (writes && is_locked(claim_lock(ClaimLock::any, file, F_WRLCK))) ||
         is_locked(claim_lock(ClaimLock::sole, file, F_WRLCK));
}

Claims::Held Claims::recall(Ino file) {
  Held listed = add(&Lists::recalled, file);
  tell_jobs_();
  return listed;
}

std::vector<Ino> Claims::in_way_of(const Batch& batch) const {
  if (!grants_any_) return {};
  std::set<Ino> changed;
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const auto* change = std::get_if<Mutation>(step);
    if (change && change->changes_bytes() && !in_snapshot(change->ino)) changed.insert(change->ino);
  }
  std::vector<Ino> files;
  for (const Ino file : changed) {
    if (is_locked(claim_lock(ClaimLock::sole, file, F_WRLCK)) &&
        is_locked(claim_lock(ClaimLock::any, file, F_WRLCK)) &&
        !is_locked(claimant_lock(file, static_cast<uint64_t>(batch.stream), F_WRLCK)))
      files.push_back(file);
  }
  return files;
}

}  // namespace ahead::client
