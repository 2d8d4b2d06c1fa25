#include "run/runtime/vfs/copies.h"

#include "fs/blocks.h"
#include "run/runtime/vfs/facts.h"

namespace ahead::run {
namespace {

// Nothing shows who has seen a change once it is confirmed, so anybody may know what its maker
// knew.
Copies known_copies() {
  const Journal& journal = job().journal;
  Copies known = actor().copies;
  known.learn({std::min<Position>(journal.announced.local, journal.confirmed),
               std::min<Position>(journal.announced.stream, journal.confirmed),
               std::min<Position>(journal.announced.temporary, journal.confirmed)});
  return known;
}

Position if_read_before(Ino file, Position output) {
  return job().readings.began_before(file, output) ? output : 0;
}

// What stands for the file among the job's readings, once a reader has passed something on.
Ino passed_on(Ino file) { return Ino{~static_cast<uint64_t>(file)}; }

Position local_copies_of(Ino file) {
  const Copies known = known_copies();
  const bool holds_temporary = known.temporary > job().journal.released;
  return std::max(known.local,
                  holds_temporary ? if_read_before(passed_on(file), known.temporary) : 0);
}

// 1 if it has raised a gate. Streams count only if they may hold a copy of `file`.
long put_behind(Position local, std::optional<Ino> file, bool is_firm = true) REQUIRES_JOB_LOCK {
  Journal& journal = job().journal;
  const Position streamed = known_copies().stream;
  const bool may_be_lost = streamed > std::min<Position>(journal.released, journal.lost_after());
  const Position stream = may_be_lost && file ? if_read_before(*file, streamed) : 0;
  const Position last = std::max(local, stream);
  if (stream == 0 && last <= journal.released) return 0;
  if (journal.has_too_many_gates()) return need_progress("saving a copy first");
  if (last > journal.last_boundary()) {
    journal.close_batch();
    journal.ask_to_close_batch(Journal::Urgency::due);  // which wakes the supervisor to send it
    return need_nothing();
  }
  journal.raise_gate({last, stream}, is_firm);
  return 1;
}

// Whether the job has made the file, which has not been saved yet and is no larger than this.
bool is_young(const Overlay::Node* file, uint64_t bytes) {
  return file && file->created_at > job().journal.confirmed && file->now.size <= bytes;
}

// Such a file is no loss, unless it took the place of another that has gone since.
bool is_scratch(Ino file) REQUIRES_JOB_LOCK {
  const Overlay::Node* node = job().overlay.find(file);
  return is_young(node, kBlockBytes) && node->created_at > job().journal.last_destruction;
}

// Scripts make, read and discard small files between any two lines of their output, and would pay a
// round trip for each. A tiny one's copy could lie unread in a pipe even if each call waited.
long put_destruction_behind(Ino file, Verb verb, Position also = 0) REQUIRES_JOB_LOCK {
  if (is_scratch(file)) return put_behind(std::max(known_copies().local, also), std::nullopt);
  Journal& journal = job().journal;
  const bool is_superseded = verb == Verb::rename && journal.last_at_risk <= journal.released &&
                             is_young(job().overlay.find(file), kAtomicWrite);
  journal.last_destruction = journal.tail();
  return put_behind(std::max(local_copies_of(file), also),
                    is_superseded ? std::nullopt : std::optional(file));
}

}  // namespace

void note_reading(Ino file) {
  job().readings.note(file, job().journal.published());
  program().readings[program().reading_count++ % kMaxRecentReadings] = file;
}

void pass_on_readings() {
  const size_t count = std::min(std::exchange(program().reading_count, 0), kMaxRecentReadings);
  for (const Ino file : std::span(program().readings, count))
    job().readings.note(passed_on(file), job().journal.published());
}

long put_behind_copies(const Mutation& mutation, const Plan& plan,
                       std::optional<Version>& empties) {
  if (Inode saved; mutation.verb == Verb::resize && mutation.offset == 0 &&
                   !job().overlay.find(mutation.ino) &&
                   program().cache.find_inode(mutation.ino, saved) && saved.size <= kBlockBytes) {
    job().journal.last_destruction = job().journal.tail();
    const long raised = put_behind(local_copies_of(mutation.ino), mutation.ino, false);
    if (raised > 0) empties = saved.content_version;
    return raised;
  }
  if (mutation.verb == Verb::resize || mutation.verb == Verb::zero)
    return put_destruction_behind(mutation.ino, mutation.verb);
  for (const Touch& touch : std::span(plan.touches, plan.touch_count)) {
    if (touch.role == Touch::Role::named && touch.links == -1)
      AHEAD_PASS(put_destruction_behind(touch.ino, mutation.verb, program().temp_horizon));
  }
  return 0;
}

long put_behind_copies(const Mutation& write) {
  if (write.is_append()) return 0;
  Inode inode;
  AHEAD_PASS(read_unguessed_locked(write.ino, inode));
  if (write.offset >= inode.size) return 0;
  if (!is_scratch(write.ino)) job().journal.last_destruction = job().journal.tail();
  const Copies known = known_copies();
  return put_behind(if_read_before(write.ino, known.local), write.ino);
}

}  // namespace ahead::run
