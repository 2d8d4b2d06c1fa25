#pragma once

#include "run/state/journal.h"

namespace ahead::run {

// False if nothing in the job can be undone, though sure output and temporary files may be held.
bool is_anything_in_doubt() REQUIRES_JOB_LOCK;

// A last-writer stamp: who last affected an object. It is enough to tell whether a process that
// looks at the object comes to depend on a guess; on which guess is worked out only if one fails.
class WriterStamp {
 public:
  // Needs the record to be an effect of its process.
  void affect(Record& record) REQUIRES_JOB_LOCK;
  // The same, by a process that has just observed the object and so stands for those before it.
  void supersede(Record& record) REQUIRES_JOB_LOCK;
  // Its maker has added to the last effect, which needed no new record.
  void renew() REQUIRES_JOB_LOCK;

  // `observer` learns the object's state. False if it must first take a checkpoint.
  // The overlay's stamps move in a rollback, so their objects are named by a `fact` instead.
  [[nodiscard]] bool observe(Process& observer, Key fact = 0) REQUIRES_JOB_LOCK;
  // The one way by which a process learns of another's past, and the last step of observe(). It
  // does by itself where a guess carries the dependency, as for a change to the share.
  void inform(Process& observer) const REQUIRES_JOB_LOCK;

  Position at() const { return at_; }
  // Null once the effect is confirmed.
  Process* maker() const;

 private:
  Key key() const { return reinterpret_cast<Key>(this); }
  // Those of all who have affected the object.
  Antecedents antecedents() const;
  // Somebody has seen the last effect, so its maker's next guess needs a new checkpoint.
  void expire_makers_checkpoint(const Process& observer) const REQUIRES_JOB_LOCK;

  Process* by_ = nullptr;
  Position at_ = 0;
  // Earlier effects of other processes that could still be undone: the last, and who made them all.
  Position others_at_ = 0;
  const Process* other_ = nullptr;  // null if there are several
  // Who last came to depend on the object, and when: it depends on all effects before that already.
  const Process* knower_ = nullptr;
  Position known_at_ = 0;
  // Of all its makers. They outlast the confirmation, since output is made and saved after that.
  Antecedents past_;
  Streamed last_streamed_;  // is kept apart, since a rollback of the last maker may lower it
};

}  // namespace ahead::run
