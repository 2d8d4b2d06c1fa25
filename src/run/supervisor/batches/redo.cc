#include "run/supervisor/batches/redo.h"

#include <sys/resource.h>

#include <unordered_map>

#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

std::vector<const LocalChange*> overtaken_changes(const BatchRange& range, Position after) {
  std::vector<const LocalChange*> changes;
  for_each_record(*range.after, *range.boundary, [&](Record& record) {
    Output* const output = record.at > after ? record.as<Output>() : nullptr;
    const LocalChange* const change = output ? as_local_change(*output) : nullptr;
    if (change && change->is_overtaken) changes.push_back(change);
  });
  return changes;
}

// Of a file that comes and goes among these changes only the removal matters, in case the
// supervisor dies between making the two.
void drop_short_lives(std::vector<const LocalChange*>& changes, Position released) {
  enum class Life : uint8_t { begun, over, mixed_up };
  std::unordered_map<uint64_t, Life> lives;
  for (const LocalChange* change : changes) {
    const uint64_t file = change->sink->id.inode;
    const Verb verb = change->mutation.verb;
    if (verb == Verb::create && S_ISREG(change->mutation.mode)) lives[file] = Life::begun;
    if (verb == Verb::link || verb == Verb::rename)
      lives[file] = lives[change->replaced.inode] = Life::mixed_up;
    const auto life = lives.find(file);
    if (verb == Verb::remove && life != lives.end() && life->second == Life::begun &&
        change->follows <= released)
      life->second = Life::over;
  }
  std::erase_if(changes, [&](const LocalChange* change) {
    const auto life = lives.find(change->sink->id.inode);
    return life != lives.end() && life->second == Life::over &&
           change->mutation.verb != Verb::remove;
  });
}

RedoChange describe(const LocalChange& change) {
  const Mutation& mutation = change.mutation;
  return {.at = change.at,
          .after = change.follows,
          .verb = mutation.verb,
          .flags = mutation.flags,
          .mode = mutation.mode,
          .uid = mutation.uid,
          .gid = mutation.gid,
          .time = mutation.time,
          .atime = mutation.atime,
          .mtime = mutation.mtime,
          .file = change.sink->id.inode,
          .folder = change.folder ? change.folder->id.inode : 0,
          .to_folder = change.to_folder ? change.to_folder->id.inode : 0,
          .offset = mutation.verb == Verb::write ? change.patch.offset : mutation.offset,
          .name = std::string(mutation.name),
          .to_name = std::string(mutation.to_name),
          .data = std::string(mutation.data)};
}

}  // namespace

bool Redo::write(const BatchRange& unconfirmed, uint64_t batch, VolumeId volume, Position made) {
  if (!log_ || has_failed_) return !has_failed_;
  trim();
  // A late batch is sent again after those behind it have been written down. If it passes and they
  // do not, their changes must not be made: one may remove a file whose copy they were to save.
  written_through_ = std::min(written_through_, unconfirmed.boundary->at);
  RedoFrame frame{batch, volume, written_through_, made};
  std::vector<const LocalChange*> changes = overtaken_changes(unconfirmed, written_through_);
  written_through_ = unconfirmed.boundary->at;
  if (changes.empty() && log_->is_empty()) return true;
  drop_short_lives(changes, frame.released);
  for (const LocalChange* change : changes) frame.changes.push_back(describe(*change));
  if (log_->append(frame, written_through_)) return true;
  const JobLock lock;
  job().settings.has_redo_log = false;
  unwritten_through_ = std::max(unwritten_through_, job().journal.last_local);
  has_failed_ = true;
  return false;
}

// The log and the files themselves may each take a whole journal.
void Redo::measure_room() const {
  constexpr uint64_t kAmple = 2 * kMaxJournalBytes;
  struct statfs disk;
  rlimit size;
  job().settings.redo_log_has_room =
      log_ && ::fstatfs(log_->fd(), &disk) == 0 && disk.f_bavail * disk.f_bsize >= kAmple &&
      ::getrlimit(RLIMIT_FSIZE, &size) == 0 && size.rlim_cur >= kAmple;
}

// The log may have left out a confirmed file for the sake of a removal that is now undone.
void Redo::note_rollback() {
  const Position confirmed = job().journal.confirmed;
  if (written_through_ <= confirmed) return;
  written_through_ = confirmed;
  if (!log_->is_empty()) unwritten_through_ = std::max(unwritten_through_, confirmed);
}

void Redo::note_confirmed(const BatchRange& range) {
  if (log_ && range.boundary->at > written_through_ &&
      !overtaken_changes(range, written_through_).empty())
    unwritten_through_ = std::max(unwritten_through_, range.boundary->at);
}

}  // namespace ahead::run
