#include "sim/job/colleague.h"

#include <fcntl.h>

#include "run/state/job.h"
#include "sim/job/program.h"
#include "sim/job/witness.h"

namespace ahead::sim {

using Kind = Call::Kind;

Colleague::Colleague(Share& share, Daemon& daemon) : share_(share), daemon_(daemon) {
  expect(create(kLockName) == kLockIno, "the lock file has another number");
  if (percent(80)) {
    for (const char* name : {"a", "b", "c", "s", "t", "x", "y", kLockName}) daemon_.hint(name);
  }
  keep_doing(one_of({4 * kMillisecond, 20 * kMillisecond}) + daemon.round_trip(), [this] {
    if (acts_left_ > 0) acts_left_--, act();
  });
}

Ino Colleague::create(const std::string& name) {
  const Ino ino{++last_ino_};
  share_.make(kOtherStream, {.verb = Verb::remove, .folder = Ino::root, .name = name});
  share_.make(kOtherStream, {.verb = Verb::create,
                             .ino = ino,
                             .folder = Ino::root,
                             .name = name,
                             .mode = S_IFREG | 0666});
  return ino;
}

int Colleague::lock(uint32_t mode) {
  return share_.make(kOtherStream,
                     {.verb = Verb::lock, .ino = share_.find(kLockName), .mode = mode});
}

void Colleague::act() {
  Call call{.kind = one_of({Kind::replace, Kind::replace, Kind::append, Kind::append, Kind::unlink,
                            holds_lock_ ? Kind::drop_lock : Kind::take_lock})};
  if (has_busy_log()) call.kind = Kind::append;
  call.start = call.end = witness().tick();
  call.likely_place = UINT64_MAX;
  if (call.kind == Kind::take_lock || call.kind == Kind::drop_lock) {
    if (lock(holds_lock_ ? F_UNLCK : F_WRLCK) != 0) return;
    holds_lock_ = !holds_lock_;
  } else if (call.kind == Kind::unlink) {
    call.name = one_of(kReplacedNames);
    if (share_.make(kOtherStream, {.verb = Verb::remove, .folder = Ino::root, .name = call.name})) {
      return;
    }
  } else {
    call.name = call.kind == Kind::replace ? one_of(kReplacedNames) : one_of(kAppendedNames);
    if (has_busy_log()) call.name = kAppendedNames[0];
    call.bytes = concat("(", call.start, ")");
    Ino& ino = call.ino = share_.find(call.name);
    if (call.kind == Kind::replace || ino == Ino::none) ino = create(call.name);
    share_.make(kOtherStream,
                {.verb = Verb::write, .flags = Mutation::kAppend, .ino = ino, .data = call.bytes});
  }
  if (percent(hint_percent_)) daemon_.hint(call.name);
  daemon_.after_verdicts([index = witness().colleague.size()] {
    witness().colleague[index].likely_place = 2 * job().journal.confirmed;
  });
  trace("colleague: ", describe(call));
  count("changes by the colleague");
  witness().colleague.push_back(std::move(call));
}

}  // namespace ahead::sim
