#include "client/mount_state/mapped_files.h"

#include "base/check.h"
#include "client/mount_state/new_paths.h"

namespace ahead::client {
namespace {

const Mutation* overwriting(const Step& step) {
  const auto* change = std::get_if<Mutation>(&step);
  return change && change->changes_bytes() && !change->is_append() ? change : nullptr;
}

}  // namespace

void MappedFiles::add(Ino file, SaveStores save_stores) {
  File& listed = files_[file];
  listed.count++;
  listed.save_stores = std::move(save_stores);
}

void MappedFiles::remove(Ino file) {
  const auto listed = files_.find(file);
  AHEAD_CHECK(listed != files_.end());
  if (--listed->second.count == 0) files_.erase(listed);
}

// A write that never ends is given up as the servers do. Any later part is refused.
void MappedFiles::forget_abandoned_writes() {
  std::erase_if(long_writes_, [this](const auto& write) {
    return !unjudged_.contains(write.first) &&
           Clock::now() > write.second + std::chrono::nanoseconds(kLongWritePatienceNanoseconds);
  });
}

bool MappedFiles::try_to_close(Ino file) {
  forget_abandoned_writes();
  if (unjudged_.contains(file) || long_writes_.contains(file)) return false;
  return files_.at(file).is_closed = true;
}

MappedFiles::Changes MappedFiles::note_sending(const Batch& batch) {
  Changes changes;
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    if (const Mutation* change = overwriting(*step))
      changes[change->ino] = change->has(Mutation::kUnfinished);
  }
  for (const auto& [file, is_unfinished] : changes) unjudged_.insert(file);
  return changes;
}

void MappedFiles::note_verdict(const Changes& changes, bool has_passed) {
  for (const auto& [file, is_unfinished] : changes) {
    unjudged_.erase(unjudged_.find(file));
    if (has_passed && !is_unfinished) {
      long_writes_.erase(file);
    } else if (has_passed || long_writes_.contains(file)) {
      long_writes_[file] = Clock::now();
    }
  }
  if (long_writes_.size() > kMaxLongWritesOfUser) forget_abandoned_writes();
}

bool MappedFiles::would_be_undone(const Step& step) const {
  const Mutation* change = overwriting(step);
  const auto listed = change ? files_.find(change->ino) : files_.end();
  return listed != files_.end() && listed->second.is_closed;
}

std::set<Ino> MappedFiles::stores_before(const Step& step, const CacheView& cache) const {
  std::set<Ino> found;
  const auto add_if_closed = [&](Ino file) {
    if (const auto listed = files_.find(file); listed != files_.end() && listed->second.is_closed)
      found.insert(file);
  };
  if (const auto* guess = std::get_if<Guess>(&step)) {
    if (guess->aspect == Aspect::content) add_if_closed(guess->ino);
    return found;
  }
  const auto& change = std::get<Mutation>(step);
  if (change.verb == Verb::set_attributes && change.has(Mutation::kSetMtime))
    add_if_closed(change.ino);
  if (change.verb != Verb::rename && change.verb != Verb::link) return found;
  // The batch may itself have given the file the name that it now moves, but has then got here
  // for that step already.
  for (const auto& [file, listed] : files_) {
    if (may_give_path(change, file, cache)) add_if_closed(file);
  }
  return found;
}

bool MappedFiles::save_stores_before(const Batch& batch, const CacheView& cache,
                                     std::function<void()> done) const {
  if (files_.empty()) return false;
  std::set<Ino> files;
  for (StepReader reader(batch.steps); const Step* step = reader.next();)
    files.merge(stores_before(*step, cache));
  if (files.empty()) return false;
  const std::shared_ptr<void> saving(nullptr, [done = std::move(done)](void*) { done(); });
  for (const Ino file : files) files_.at(file).save_stores(saving);
  return true;
}

}  // namespace ahead::client
