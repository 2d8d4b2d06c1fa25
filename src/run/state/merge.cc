#include "run/state/merge.h"

#include "run/state/job.h"
#include "run/state/probes.h"

namespace ahead::run {
namespace {

// Null unless it is a write that is sent, and undone, exactly when one made now would be.
Change* companion(Patch* patch, const Process& actor) {
  if (!patch) return nullptr;
  auto* change = static_cast<Change*>(patch->record);

  const bool fits = change->process == &actor && change->at > actor.merges_after() &&
                    change->mutation.verb == Verb::write;
  return fits ? change : nullptr;
}

bool extend(Change& last, Overlay::Node& node, const Mutation& write,
            Description* through) REQUIRES_JOB_LOCK {
  Patch& patch = last.patch;
  const size_t size = write.data.size();
  const bool follows = last.description == through && last.appends == write.is_append() &&
                       (last.appends || write.offset == patch.end());
  if (!follows || patch.length + size > kMaxRecordData) return false;
  char* const end = const_cast<char*>(patch.data) + patch.length;
  if (!job().journal.extend(last, end, size)) return false;
  probe::write_merging({patch.data, patch.length}, patch.length, write.data);
  write.data.copy(end, size);
  node.body.extend_newest(size);
  last.mutation.data = {patch.data, patch.length};
  node.now.size = std::max(node.now.size, patch.end());
  if (through && !last.appends) through->state.offset += size;
  return true;
}

// A rollback may move a write that appends or goes through a description, so neither may do that.
bool replace(const Process& actor, Overlay::Node& node, const Mutation& write) REQUIRES_JOB_LOCK {
  Patch* patch = write.is_append() ? nullptr : node.body.holder_of(write.offset, write.data.size());
  if (patch) job().journal.note_rewritten(write.data.size());
  const Change* holder = companion(patch, actor);
  if (!holder || holder->appends || holder->description) return false;
  char* const bytes = const_cast<char*>(holder->patch.data) + (write.offset - holder->patch.offset);
  probe::write_merging({patch->data, patch->length}, write.offset - patch->offset, write.data);
  write.data.copy(bytes, write.data.size());
  return true;
}

}  // namespace

// The file's version stays, so nobody may have learned it yet.
bool merge_write(Process& actor, const Mutation& write, Description* through) {
  Overlay::Node* node = job().overlay.find(write.ino);
  if (!node || node->version_seen) return false;
  order_after(actor, effect_before(actor, write, {}));
  Change* last = companion(node->body.newest(), actor);
  if (!last || last->at != node->stamp.at()) return false;
  // The sequencer moves times along in the batch's order, so the write must pass no other file's.
  if (last->at < actor.antecedents.timed.at) return false;
  if (!extend(*last, *node, write, through) && (through || !replace(actor, *node, write)))
    return false;
  actor.effects++;
  node->stamp.renew();
  if (through) through->written.renew();
  last->mutation.heard = actor.heard;
  last->streamed = actor.antecedents.streamed;
  last->overtakes = actor.antecedents.overtaken;
  actor.changed = std::max(actor.changed, write.time);
  if (write.time > node->now.ctime)
    node->now.mtime = node->now.ctime = last->mutation.time = write.time;
  return true;
}

}  // namespace ahead::run
