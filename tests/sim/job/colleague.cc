#include "sim/job/colleague.h"

#include <fcntl.h>

#include "sim/job/history.h"

namespace ahead::sim {

using Kind = Call::Kind;

Colleague::Colleague(Share& share, Daemon& daemon) : share_(share), daemon_(daemon) {
  expect(create(kLockName) == kLockIno, "the lock file has another number");
  expect(create(kFullOnShare) == kFullIno, "the full file has another number");
  if (percent(80)) {
    for (const char* name : {"a", "b", "c", "s", "t", "x", "y", kLockName}) daemon_.hint(name);
  }
  if (workload().warnings) {
    share_.make(kOtherStream, {.verb = Verb::create,
                               .ino = Ino{++last_ino_},
                               .folder = Ino::root,
                               .name = kIncludeFolder,
                               .mode = S_IFDIR | 0777});
    put_file(flag_for(0), "");
    daemon_.hint(kIncludeFolder);
  }
  keep_doing(one_of({4 * kMillisecond, 20 * kMillisecond}) + daemon.round_trip(), [this] {
    if (acts_left_ == 0 || is_set_aside_ || daemon_.has_hold()) return;
    acts_left_--;
    workload().warnings&& percent(80) ? act_after_warning() : act();
  });
}

void Colleague::act_after_warning() {
  is_set_aside_ = true;
  if (percent(30)) return daemon_.warn({}, [this] { return is_set_aside_ = false, act(), true; });
  const Time time = history().tick();
  Share after = share_;
  add_header(after, time);
  daemon_.warn(after.inode(after.find(kIncludeFolder)), [this, time] {
    is_set_aside_ = false;
    // Now and then another change takes the foretold version.
    Call call{.kind = Kind::stamp_folder, .argument = percent(70) ? time : history().tick()};
    call.start = call.end = history().tick();
    call.likely_place = 2 * history().batch_ends[daemon_.last_passed()];
    put_file(flag_for(call.argument), "");
    add_header(share_, call.argument);
    history().colleague.push_back(call);
    return call.argument == time;
  });
  if (percent(70)) put_file(flag_for(time), "");
}

void Colleague::add_header(Share& share, Time time) {
  const std::string name = std::to_string(time);
  Mutation creation{.verb = Verb::create,
                    .ino = Ino{++last_ino_},
                    .folder = share.find(kIncludeFolder),
                    .name = name,
                    .mode = S_IFREG | 0666};
  creation.time = time;
  share.make(kOtherStream, creation);
}

Ino Colleague::create(const std::string& path) {
  const Ino ino{++last_ino_};
  const auto [folder, name] = share_.place_of(path);
  share_.make(kOtherStream, {.verb = Verb::remove, .folder = folder, .name = name});
  share_.make(
      kOtherStream,
      {.verb = Verb::create, .ino = ino, .folder = folder, .name = name, .mode = S_IFREG | 0666});
  return ino;
}

int Colleague::lock(uint32_t mode) {
  return share_.make(kOtherStream,
                     {.verb = Verb::lock, .ino = share_.find(kLockName), .mode = mode});
}

void Colleague::act() {
  Call call{.kind = one_of({Kind::replace, Kind::replace, Kind::append, Kind::append, Kind::unlink,
                            holds_lock_ ? Kind::drop_lock : Kind::take_lock})};
  if (workload().busy_log) call.kind = Kind::append;
  call.start = call.end = history().tick();
  call.likely_place = 2 * history().batch_ends[daemon_.last_passed()];
  if (call.kind == Kind::take_lock || call.kind == Kind::drop_lock) {
    if (lock(holds_lock_ ? F_UNLCK : F_WRLCK) != 0) return;
    holds_lock_ = !holds_lock_;
  } else if (call.kind == Kind::unlink) {
    call.name = one_of(kReplacedNames);
    const auto [folder, name] = share_.place_of(call.name);
    if (share_.make(kOtherStream, {.verb = Verb::remove, .folder = folder, .name = name})) return;
  } else {
    call.name = call.kind == Kind::replace ? one_of(kReplacedNames) : one_of(kAppendedNames);
    if (workload().busy_log) call.name = kAppendedNames[0];
    if (share_.place_of(call.name).first == Ino::none) return;
    call.bytes = concat("(", call.start, ")");
    Ino& ino = call.ino = share_.find(call.name);
    if (call.kind == Kind::replace || ino == Ino::none) ino = create(call.name);
    share_.make(kOtherStream,
                {.verb = Verb::write, .flags = Mutation::kAppend, .ino = ino, .data = call.bytes});
  }
  if (percent(hint_percent_)) daemon_.hint(call.name);
  trace("colleague: ", describe(call));
  count("changes by the colleague");
  history().colleague.push_back(std::move(call));
}

}  // namespace ahead::sim
