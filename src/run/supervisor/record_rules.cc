#include "run/supervisor/record_rules.h"

#include <utility>

#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

// The rule for an event that means nothing to a kind. There are no defaults: this must be said.
struct Nothing {
  void operator()(auto&...) const {}
};

template <class Rule>
constexpr bool kHasWork = !std::is_same_v<Rule, const Nothing>;

// Each kind's has add_history, undo, cancel, redo, confirm and retire.
template <class Kind>
struct Rules;

template <>
struct Rules<Boundary> {
  static constexpr Nothing add_history{}, undo{}, cancel{}, redo{}, confirm{}, retire{};
};

// The guesses in one record were made at different positions, so a rollback cancels them one by one
// and leaves the record standing.
template <>
struct Rules<Guesses> {
  static void add_history(Guesses& guesses, Dependents& dependents) {
    guesses.for_each([&](BufferedGuess& guess) {
      if (guess.from_overlay && !guess.undone())
        dependents.add_dependency(id_of(guesses.process), guess.after, key_of(guess.guess()));
    });
  }
  static constexpr Nothing undo{}, cancel{}, redo{}, confirm{}, retire{};
};

template <>
struct Rules<Edge> {
  static void add_history(Edge& edge, Dependents& dependents) {
    dependents.add_dependency(id_of(edge.process), edge.at, edge.key);
  }
  static constexpr Nothing undo{}, cancel{}, redo{}, confirm{}, retire{};
};

template <>
struct Rules<Remark> {
  static void confirm(Remark& remark, Confirmation& batch) {
    batch.awaits_clones |= remark.awaits_clones;
  }
  static void retire(Remark& remark, Retirement&) REQUIRES_JOB_LOCK {
    if (remark.calls_attention) call_attention(*remark.process);
  }
  static constexpr Nothing add_history{}, undo{}, cancel{}, redo{};
};

void restore_offset(const Writing& write) REQUIRES_JOB_LOCK {
  if (!write.description) return;
  write.description->state.offset = write.offset_before;
  write.description->appended.version = 0;
}

void publish_append_end(const Writing& write) REQUIRES_JOB_LOCK {
  if (write.appends && write.description) write.description->appended.end = write.append_end;
}

void take_append_end(Change& change, std::span<const uint64_t>& ends) {
  if (!change.mutation.is_append()) return;
  change.append_end = ends.empty() ? Description::kEndLost : ends.front();
  if (!ends.empty()) ends = ends.subspan(1);
}

template <>
struct Rules<Change> {
  static void add_history(Change& change, Dependents& dependents) {
    for_each_changed_fact(change.mutation, change.plan, [&](Key key) {
      dependents.add_effect(id_of(change.process), change.at, key);
    });
  }
  // The overlay is not taken back change by change. A rollback resets it, between undo and redo.
  static void undo(Change& change) REQUIRES_JOB_LOCK { restore_offset(change); }
  static void cancel(Change& change) REQUIRES_JOB_LOCK {
    AHEAD_CHECK(!change.is_saved);
    if (change.mutation.verb == Verb::lock) job().locks.forget_owner(change.mutation.owner);
  }
  // A rollback for an outside effect comes after the server has committed the batch's changes.
  static void redo(Change& change) REQUIRES_JOB_LOCK {
    change.is_saved ? change.begin() : job().overlay.apply(change);
  }
  static void confirm(Change& change, Confirmation& batch) REQUIRES_JOB_LOCK {
    if (std::exchange(change.is_saved, true)) return;
    job().has_changed_volume[static_cast<size_t>(volume_of(change.mutation))] = true;
    take_append_end(change, batch.append_ends);
    job().overlay.confirm(change);
  }
  static void retire(Change& change, Retirement&) REQUIRES_JOB_LOCK { publish_append_end(change); }
};

template <>
struct Rules<Output> {
  static void add_history(Output& output, Dependents& dependents) {
    const LocalChange* change = as_local_change(output);
    if (!change) return;
    for_each_changed_fact(change->mutation, change->plan, [&](Key key) {
      dependents.add_effect(id_of(output.process), output.at, key);
    });
  }
  // A local change is in the overlay, which a rollback resets.
  static void undo(Output& output) REQUIRES_JOB_LOCK {
    if (!as_local_change(output)) job().sinks.take_back(output);
    restore_offset(output);
  }
  static void cancel(Output& output) { AHEAD_CHECK(!output.is_made || output.risk == Risk::check); }
  static void redo(Output& output) REQUIRES_JOB_LOCK {
    LocalChange* change = as_local_change(output);
    change ? job().overlay.apply(*change) : job().sinks.apply(output);
  }
  static void retire(Output& output, Retirement&) REQUIRES_JOB_LOCK {
    LocalChange* change = as_local_change(output);
    change ? job().overlay.retire(*change) : job().sinks.retire(output);
    if (change && change->mutation.verb == Verb::lock &&
        !change->mutation.has(Mutation::kOnlyTests))
      job().local_locks.retire(*change);
    publish_append_end(output);
  }
  static constexpr Nothing confirm{};
};

template <>
struct Rules<Move> {
  static void undo(Move& move) { move.description->state = move.before; }
  static void redo(Move& move) { move.description->state = move.after; }
  static constexpr Nothing add_history{}, cancel{}, confirm{}, retire{};
};

// Whoever has edited the setting since depends on this, and has been cancelled first.
template <>
struct Rules<Edit> {
  static void cancel(Edit& edit) REQUIRES_JOB_LOCK {
    *edit.setting = edit.before;
    // A connection is back in its queue.
    if (edit.setting == &edit.description->is_queued) wake_pollers(~uint64_t{0});
  }
  static constexpr Nothing add_history{}, undo{}, redo{}, confirm{}, retire{};
};

// A description that nobody holds is freed by sweep_descriptions(), not by its records.
template <>
struct Rules<Holding> {
  static void cancel(Holding& hold) REQUIRES_JOB_LOCK {
    hold.description->remove_holder(*hold.holder);
  }
  static constexpr Nothing add_history{}, undo{}, redo{}, confirm{}, retire{};
};

template <>
struct Rules<Release> {
  static void cancel(Release& release) REQUIRES_JOB_LOCK {
    release.description->add_holder(*release.holder);
  }
  static constexpr Nothing add_history{}, undo{}, redo{}, confirm{}, retire{};
};

template <>
struct Rules<PipeWrite> {
  static void cancel(PipeWrite& write) REQUIRES_JOB_LOCK { write.pipe->undo_write(*write.piece); }
  static constexpr Nothing add_history{}, undo{}, redo{}, confirm{}, retire{};
};

template <>
struct Rules<PipeRead> {
  static void cancel(PipeRead& read) REQUIRES_JOB_LOCK {
    read.pipe->undo_read(read.from, read.bytes);
  }
  // The bytes were kept only so that they could be read again.
  static void confirm(PipeRead& read, Confirmation&) REQUIRES_JOB_LOCK {
    read.pipe->confirm_read(read.reached);
  }
  static void retire(PipeRead& read, Retirement&) REQUIRES_JOB_LOCK {
    read.pipe->retire_read(read.bytes);
  }
  static constexpr Nothing add_history{}, undo{}, redo{};
};

template <>
struct Rules<RegionStep> {
  static void cancel(RegionStep& step) REQUIRES_JOB_LOCK { step.cancel(); }
  static void confirm(RegionStep& step, Confirmation&) REQUIRES_JOB_LOCK { step.confirm(); }
  static constexpr Nothing add_history{}, undo{}, redo{}, retire{};
};

template <>
struct Rules<Birth> {
  static void add_history(Birth& birth, Dependents& dependents) {
    dependents.add_birth(id_of(birth.process), birth.at, id_of(birth.child));
  }
  static void cancel(Birth& birth) REQUIRES_JOB_LOCK { job().processes.undo_birth(*birth.child); }
  // The only kind that is retired even if cancelled: until then, records name the child.
  static void retire(Birth& birth, Retirement& batch) {
    if (birth.undone) batch.unborn.push_back(birth.child);
  }
  static constexpr Nothing undo{}, redo{}, confirm{};
};

// Returns what they were.
ChildNews set_parents_news(const Exit& exit, ChildNews news) {
  Process* parent = exit.process->parent;
  if (exit.undone || !parent || parent != exit.process->told_of_exit.parent) return {};
  return std::exchange(parent->last_exit, news);
}

template <>
struct Rules<Exit> {
  static void undo(Exit& exit) { set_parents_news(exit, exit.process->told_of_exit.before); }
  static void redo(Exit& exit) {
    auto& told = exit.process->told_of_exit;
    told.before = set_parents_news(exit, told.after);
  }
  static void cancel(Exit& exit) REQUIRES_JOB_LOCK { job().processes.undo_exit(*exit.process); }
  // What runs after `ahead run` must not find a file still open in a checkpoint.
  static void confirm(Exit& exit, Confirmation& batch) REQUIRES_JOB_LOCK {
    batch.awaits_clones |= exit.process == job().first_process;
  }
  static void retire(Exit& exit, Retirement& batch) { batch.exited.push_back(exit.process); }
  static constexpr Nothing add_history{};
};

template <>
struct Rules<Reap> {
  static void cancel(Reap& reap) REQUIRES_JOB_LOCK { job().processes.undo_reap(*reap.child); }
  static constexpr Nothing add_history{}, undo{}, redo{}, confirm{}, retire{};
};

template <>
struct Rules<SignalSend> {
  static void cancel(SignalSend& send) REQUIRES_JOB_LOCK {
    // Whoever took it depends on it, and has been undone first.
    AHEAD_CHECK(!send.sent->is_taken);
    send.sent->destroy();
  }
  static void retire(SignalSend& send, Retirement&) REQUIRES_JOB_LOCK {
    send.sent->deliver_unless_taken();
  }
  static constexpr Nothing add_history{}, undo{}, redo{}, confirm{};
};

template <>
struct Rules<SignalTake> {
  static void cancel(SignalTake& take) REQUIRES_JOB_LOCK { take.sent->undo_take(); }
  static void retire(SignalTake& take, Retirement&) REQUIRES_JOB_LOCK { take.sent->destroy(); }
  static constexpr Nothing add_history{}, undo{}, redo{}, confirm{};
};

std::vector<Record*> select(Record& after, const Record& last, auto is_wanted) {
  std::vector<Record*> records;
  for (Record* record = &after; record != &last;) {
    record = record->next;
    if (visit(*record, is_wanted)) records.push_back(record);
  }
  return records;
}

bool is_confirmed(const Record& record) { return record.at <= job().journal.confirmed; }

}  // namespace

void add_history(Record& record, Dependents& dependents) {
  for (const Key key : record.affects) {
    if (key) dependents.add_effect(id_of(record.process), record.at, key);
  }
  visit(record, [&]<class Kind>(Kind& typed)
                    REQUIRES_JOB_LOCK { Rules<Kind>::add_history(typed, dependents); });
}

void undo(Record& record) {
  AHEAD_CHECK(!is_confirmed(record));
  visit(record, []<class Kind>(Kind& typed) REQUIRES_JOB_LOCK { Rules<Kind>::undo(typed); });
}

void cancel(Record& record) {
  AHEAD_CHECK(!is_confirmed(record));
  record.undone = true;
  visit(record, []<class Kind>(Kind& typed) REQUIRES_JOB_LOCK { Rules<Kind>::cancel(typed); });
}

void redo(Record& record) {
  AHEAD_CHECK(!is_confirmed(record) && !record.undone);
  visit(record, []<class Kind>(Kind& typed) REQUIRES_JOB_LOCK { Rules<Kind>::redo(typed); });
}

void confirm(Record& record, Confirmation& batch) {
  AHEAD_CHECK(!is_confirmed(record) && !record.undone);
  visit(record,
        [&]<class Kind>(Kind& typed) REQUIRES_JOB_LOCK { Rules<Kind>::confirm(typed, batch); });
}

void retire(Record& record, Retirement& batch) {
  AHEAD_CHECK(is_confirmed(record) && record.at > job().journal.released);
  visit(record,
        [&]<class Kind>(Kind& typed) REQUIRES_JOB_LOCK { Rules<Kind>::retire(typed, batch); });
}

void note_append_ends(Record& after, const Record& last, std::span<const uint64_t> ends) {
  for_each_record(after, last, [&](Record& record) {
    if (Change* change = record.as<Change>(); change && !change->is_saved)
      take_append_end(*change, ends);
  });
}

std::vector<Record*> records_to_confirm(Record& after, const Record& last) {
  return select(after, last, []<class Kind>(Kind& record) {
    return kHasWork<decltype(Rules<Kind>::confirm)> && !record.undone;
  });
}

std::vector<Record*> records_to_retire(Record& after, const Record& last) {
  return select(after, last, []<class Kind>(Kind& record) {
    return kHasWork<decltype(Rules<Kind>::retire)> &&
           (!record.undone || std::is_same_v<Kind, Birth>);
  });
}

}  // namespace ahead::run
