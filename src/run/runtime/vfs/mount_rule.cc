#include "run/runtime/vfs/mount_rule.h"

#include "run/runtime/vfs/facts.h"
#include "wire/protocol/by_inode.h"
#include "wire/protocol/refused_naming.h"

namespace ahead::run {
namespace {

[[gnu::noinline]] bool was_naming_refused() {
  Path path;
  path.assign(job().settings.mount.text());
  path.append("/"), path.append(kByInodeFolder), path.append("/"), path.append(kWasNamingRefused);
  struct stat status;
  return sys(SYS_stat, path.c_str(), &status) == -kNamingWasRefused;
}

}  // namespace

void end_in_doubt(MountLoss why) {
  if (!job().settings.is_shell || &process() == job().first_process) die(describe(why));
  process().ended_for = why;
  for (;;) sys(SYS_kill, sys(SYS_getpid), SIGKILL);
}

long await_servers_of(Ino file) {
  AHEAD_PASS(await_daemon());
  return fetch_fresh({.kind = Miss::Kind::inode, .ino = file}) == kRestart ? kRestart : 0;
}

long await_end_of_outage(Ino file) {
  return job().daemon.is_in_outage ? await_servers_of(file) : await_daemon();
}

long begin_change(Ino file, uint32_t& mount) {
  AHEAD_PASS(await_end_of_outage(file));
  return mount = present_mount(), 0;
}

long end_change(Ino file, uint32_t mount, long result) {
  if (result == -EIO && was_naming_refused()) return result;
  const MountFailure failure = diagnose(mount, result);
  if (failure == MountFailure::none) return result;
  if (!had_no_effect(failure, result)) end_in_doubt(MountLoss::change);
  return await_servers_of(file), kRestart;
}

}  // namespace ahead::run
