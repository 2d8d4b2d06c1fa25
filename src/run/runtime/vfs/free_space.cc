#include "run/runtime/vfs/free_space.h"

#include <linux/magic.h>

#include "fs/free_space.h"
#include "run/runtime/vfs/effects.h"
#include "run/runtime/vfs/facts.h"
#include "run/runtime/vfs/mount_rule.h"
#include "run/runtime/vfs/mounts.h"

namespace ahead::run {
namespace {

// kMustWait unless the daemon knows a figure that is likely to hold.
long guess_space(VolumeId volume, struct statfs& answer) {
  const SpaceFigure figure(lease_table().space[static_cast<uint32_t>(volume)]);
  const Guess guess{.aspect = kFreeSpace, .ino = root_of(volume), .value = figure.value()};
  if (!figure.is_worth_guessing() || must_ask(key_of(guess))) return kMustWait;
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    // Held output to an inherited file of the share is saved only after its batch has passed.
    if (job().journal.last_on_mount > job().journal.released) return kMustWait;
    return guess_locked(guess, nullptr);
  }));
  AHEAD_PASS(await_verdict());
  answer = {.f_type = FUSE_SUPER_MAGIC, .f_namelen = kMaxName};
  figure.describe(answer);
  return 0;
}

long ask_for_space(Ino file, struct statfs& answer) {
  const bool is_root_volume = volume_of(file) == VolumeId::root;
  // After `rm big`, df must show the room that this has made in a quota.
  // And another volume is asked about by the file itself, which may be new.
  AHEAD_PASS(wait_until_files_committed("free space"));
  const Time start = read_clock();
  AHEAD_PASS(outlast_outage(file, [&] {
    Path path;
    set_path_by_inode(path, is_root_volume ? Ino::root : file);
    const MayWaitOnMount waiting;
    return sys(SYS_statfs, path.c_str(), &answer);
  }));
  const JobLock lock;
  if (is_root_volume) job().space = answer;
  job().statistics.waits["free space"].total += read_clock() - start;
  return 0;
}

}  // namespace

long describe_share(const Target& file, struct statfs& answer) {
  const long guessed = guess_space(volume_of(file.inode.ino), answer);
  AHEAD_PASS(guessed == kMustWait ? ask_for_space(file.inode.ino, answer) : guessed);
  notice_mounts();
  answer.f_flags = job().mounts[file.mount].statfs_flags;
  return 0;
}

}  // namespace ahead::run
