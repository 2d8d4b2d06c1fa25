#include "run/state/records.h"

#include <fcntl.h>

#include <algorithm>

#include "run/state/job.h"

namespace ahead::run {
namespace {

// Whoever gives a temporary file another name or mode means to keep it.
bool is_kept(Ino file, const Change& change) {
  if (change.mutation.changes_bytes() || change.mutation.verb == Verb::remove) return false;
  const std::span touches(change.plan.touches, change.plan.touch_count);
  return std::ranges::find(touches, file, &Touch::ino) != touches.end();
}

// Once the overlay has the change.
BatchCost::Context cost_context(const Change& change) REQUIRES_JOB_LOCK {
  BatchCost::Context context{.offset = change.patch.offset, .ancestors = change.plan.ancestors};
  for (const Touch& touch : std::span(change.plan.touches, change.plan.touch_count)) {
    if (touch.role == Touch::Role::folder) continue;
    const Inode& inode = job().overlay.find(touch.ino)->now;
    context.listed += inode.has_list() || inode.lists.has_defaults;
    if (inode.is_folder()) continue;
    context.size = inode.size;
    if (inode.links > 1) context.links += inode.links;
  }
  return context;
}

// Journals a record with a copy of the mutation, and the patch that stands for its bytes.
template <class R>
R& append_with(Process& actor, const Mutation& mutation) REQUIRES_JOB_LOCK {
  const size_t strings = mutation.name.size() + mutation.to_name.size() + mutation.data.size();
  R& change = job().journal.append<R>(&actor, strings);
  change.mutation = mutation;
  char* copy = reinterpret_cast<char*>(&change + 1);
  for (auto* text : {&change.mutation.name, &change.mutation.to_name, &change.mutation.data}) {
    std::copy(text->begin(), text->end(), copy);
    *text = {copy, text->size()};
    copy += text->size();
  }

  const std::string_view data = change.mutation.data;
  if (mutation.verb == Verb::write || (mutation.verb == Verb::create && !data.empty())) {
    change.patch = {
        .verb = Verb::write, .offset = mutation.offset, .length = data.size(), .data = data.data()};
  } else if (mutation.changes_bytes()) {
    change.patch = {.verb = mutation.verb, .offset = mutation.offset, .length = mutation.length};
  }
  change.patch.record = &change;
  change.appends = mutation.is_append();
  return change;
}

}  // namespace

void Writing::write_through(Description& through) {
  description = &through;
  through.last_use = at;
  through.written.affect(*this);
}

void Writing::begin() {
  if (!description) return;
  offset_before = description->state.offset;
  if (!appends) patch.offset = offset_before;
  description->state.offset = appends ? Description::kAtEnd : offset_before + patch.length;
}

bool may_destroy_original(const Mutation& mutation, const Plan& plan, Position output) {
  const auto is_older = [&](Ino ino) REQUIRES_JOB_LOCK {
    const Overlay::Node* node = job().overlay.find(ino);
    return !node || node->created_at < output;
  };
  // Sizes are not always guessed, so they count only for a write.
  if (mutation.verb == Verb::write) {
    const Overlay::Node* node = job().overlay.find(mutation.ino);
    if (mutation.is_append() || (node && mutation.offset >= node->now.size)) return false;
  }
  if (mutation.changes_bytes() || mutation.verb == Verb::set_xattrs) return is_older(mutation.ino);
  for (const Touch& touch : std::span(plan.touches, plan.touch_count)) {
    if (touch.role == Touch::Role::named && touch.links == -1 && is_older(touch.ino)) return true;
  }
  return false;
}

Position effect_before(const Process& actor, const Mutation& mutation, const Plan& plan) {
  const Antecedents& past = actor.antecedents;
  const Position in_flight = std::max(past.in_flight, job().journal.overtaken_by_saved());
  const bool awaits_all = in_flight > std::max(past.effect, job().journal.released.load()) &&
                          may_destroy_original(mutation, plan, in_flight);
  return awaits_all ? in_flight : past.effect;
}

void order_after(const Process& actor, Position effect) {
  Journal& journal = job().journal;
  // If the redo log finds its disk full, a change that overtakes one to $TMPDIR in its own batch is
  // rolled back. A large simulator's write cannot be, so it needs a batch that can be held back.
  if (!actor.may_guess() && !job().settings.redo_log_has_room)
    journal.close_batch_that_holds(actor.antecedents.overtaken);
  if (effect <= journal.released) return;
  journal.close_batch_that_holds(effect);
  journal.raise_barrier(effect);
}

Change& record_change(Process& actor, const Mutation& mutation, const Plan& plan,
                      Description* through) {
  Journal& journal = job().journal;
  // A process has closed the batch already if need be, unless this is the release of a lock as it
  // closes.
  journal.close_batch_unless_it_may_change(volume_of(mutation));
  journal.last_changed_volume = volume_of(mutation);
  Mutation placed = mutation;
  if (through) placed.offset = through->state.offset;
  order_after(actor, effect_before(actor, placed, plan));
  Change& change = append_with<Change>(actor, mutation);
  change.mutation.flags |= Mutation::kHasAuthor;
  if (mutation.verb == Verb::rename || mutation.verb == Verb::link)
    change.mutation.flags |= Mutation::kCarriesTime;
  if (mutation.sets_mtime_to_now() ||
      (mutation.verb == Verb::set_attributes && mutation.has(Mutation::kSetMtime)))
    change.timed_before = std::exchange(actor.antecedents.timed, {change.at, &change});
  change.mutation.author = actor.pid;
  change.mutation.heard = actor.heard;
  actor.changed = std::max(actor.changed, mutation.time);
  change.plan = plan;
  for (int i = 0; i < plan.touch_count; i++) {
    const Touch& touch = plan.touches[i];
    const Overlay::Node* node =
        touch.role == Touch::Role::folder ? nullptr : job().overlay.find(touch.ino);
    change.versions_before[i] = node ? node->now.version : 0;
  }
  change.streamed = actor.antecedents.streamed;
  change.overtakes = actor.antecedents.overtaken;
  if (actor.antecedents.in_flight > journal.last_overtaken)
    journal.last_overtaken = actor.antecedents.in_flight;
  if (through) change.write_through(*through);

  actor.note_effect(change);
  actor.horizon = actor.last_irreversible = journal.last_change = change.at;
  if (mutation.verb == Verb::lock) journal.last_lock = change.at;
  actor.antecedents.change = change.at;
  change.is_undated = !actor.may_guess();
  if (!change.is_undated) {
    actor.depend_through(change.at);
  } else {
    Antecedents& past = actor.antecedents;
    (mutation.changes_bytes() ? past.undated_write : past.undated) = change.at;
  }
  job().overlay.apply(change);
  journal.cost.add(mutation, cost_context(change));
  if (mutation.verb == Verb::lock) job().locks.apply(change);
  journal.is_awaited |= mutation.verb == Verb::lock;
  if (is_kept(journal.scratch_file, change)) journal.scratch_file = Ino::none;
  return change;
}

LocalChange& append_local_change(Process& actor, Output::Action action, const Mutation& mutation,
                                 Risk risk) {
  LocalChange& change = append_with<LocalChange>(actor, mutation);
  change.action = action;
  // The kernel has a new link's text already, and the other actions change no bytes.
  if (action != Output::Action::change_local || !mutation.changes_bytes()) change.patch = {};
  actor.note_outside_effect(change, risk);
  if (risk == Risk::testable || risk == Risk::decisive) actor.antecedents.local = change.at;
  if (action != Output::Action::check_local) job().journal.last_local = change.at;
  return change;
}

void record_visible_close(Process& actor) {
  Remark& remark = job().journal.append<Remark>(&actor);
  remark.awaits_clones = true;
  actor.horizon = actor.antecedents.effect = job().journal.last_sent = remark.at;
  job().journal.last_close = remark.at;
}

}  // namespace ahead::run
