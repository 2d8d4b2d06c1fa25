// What becomes of each kind of journal record. This is the one place that tells the kinds apart for
// that, and record_rules.cc must give every kind a rule for each of the six events below.
//
// When a guess fails, every unconfirmed record goes through:
//
//   add_history   oldest first: says what it affected and what it depended on.
//   undo          newest first, whether or not it survives: takes back an effect whose outcome
//                 depends on the records before it, such as the offset at which a write began.
//   cancel        just after undo, if its process goes back to before it: takes back the rest.
//   redo          oldest first, if it survives: makes again what undo took back.
//
// When its batch passes, a record that was not cancelled goes through:
//
//   confirm       it can no longer be undone, so whatever was kept for that may go.
//   retire        its batch's held output has left, and the record is about to be freed.
#pragma once

#include <span>
#include <vector>

#include "run/state/dependents.h"
#include "run/state/job.h"

namespace ahead::run {

// What the records of one batch are told, and have to say, as they are confirmed.
struct Confirmation {
  std::span<const uint64_t> append_ends;  // from the verdict; each append takes the first
  bool awaits_clones = false;             // see Remark
};

// What the records of one batch have to say as they are retired.
struct Retirement {
  std::vector<Process*> exited;
  std::vector<Process*> unborn;  // whose birth was cancelled
};

inline ProcessId id_of(const Process* process) {
  return ProcessId{reinterpret_cast<uint64_t>(process)};
}
inline Process& process_of(ProcessId id) { return *reinterpret_cast<Process*>(id); }

void add_history(Record& record, Dependents& dependents) REQUIRES_JOB_LOCK;
void undo(Record& record) REQUIRES_JOB_LOCK;
void cancel(Record& record) REQUIRES_JOB_LOCK;
void redo(Record& record) REQUIRES_JOB_LOCK;
void confirm(Record& record, Confirmation& batch) REQUIRES_JOB_LOCK;
void retire(Record& record, Retirement& batch) REQUIRES_JOB_LOCK;

// For a batch whose output is made before it is confirmed. Some of that sets an offset to where an
// append has ended.
void note_append_ends(Record& after, const Record& last, std::span<const uint64_t> ends);

// The records after the boundary `after`, up to and including `last`, for which confirm() or
// retire() has work. Most have none, and this needs no lock, so the whole job does not wait while a
// large batch is gone through.
std::vector<Record*> records_to_confirm(Record& after, const Record& last);
std::vector<Record*> records_to_retire(Record& after, const Record& last);

}  // namespace ahead::run
