#include "client/fuse/state/lock_release.h"

#include <fcntl.h>

namespace ahead::client::mount {
namespace {

// Whoever takes a lock of an open file may be a helper, as in `flock 3`. So its opener counts.
Releaser releaser_of(MountState& mount, OpenInode& inode, LockOwner released, pid_t thread) {
  Releaser releaser{.own = {process_of(thread)}};
  for (const auto& [owner, through] : inode.lock_owners()) {
    pid_t process = owner.flock ? 0 : inode.process_of(owner.id);
    if (const auto handle = mount.handles.find(uint64_t(through)); handle && process == 0)
      process = process_of((*handle)->opener);
    (owner.id == released.id ? releaser.own : releaser.others).insert(process);
  }
  return releaser;
}

}  // namespace

Status save_guarded(MountState& mount, const OpenInode::LockTurn* turn, Handle& handle,
                    LockOwner owner, pid_t releaser, bool is_mapped, uint64_t last_jobs_batch) {
  OpenInode& inode = *handle.inode;
  Status saved;
  if (const std::optional<StreamId> guard = inode.guard()) {
    saved = mount.handles.drain_for_release(
        inode.ino(), *guard, releaser, [&] { return releaser_of(mount, inode, owner, releaser); });
    HeldLocks& held = mount.share.client().held_locks();
    const uint64_t last = std::min(last_jobs_batch, held.last_batch());
    // Such a batch may itself be waiting for the kept lock, which only this turn can give back.
    if (turn && held.must_await_jobs_batches(*guard, last)) inode.stop_keeping_lock(*turn);
    held.await_jobs_batches(*guard, last);
  }
  if (!is_mapped) return saved;
  drain_for_mapping(mount, handle);
  if (!mount.page_keeper.write_back(inode.ino()) || !mount.self_access.drop_pages(inode.ino()) ||
      !handle.report_loss())
    inode.lose_locks();
  return saved;
}

// Other threads go on writing while a release waits. If those writes counted on the lock, they
// would still do so once it had gone.
void stop_guarding_if_last(MountState& mount, const OpenInode::LockTurn& turn, OpenInode& inode,
                           const Mutation& request) {
  if (inode.ends_last_lock(turn, request))
    mount.share.client().held_locks().stop_guarding(inode.ino());
}

Status release_all_of(MountState& mount, const OpenInode::LockTurn& turn, Handle& handle,
                      LockOwner owner, pid_t releaser, bool is_mapped, uint64_t last_jobs_batch) {
  OpenInode& inode = *handle.inode;
  if (!inode.holds_locks(owner)) return {};
  const Mutation unlock = whole_unlock(inode.ino(), owner);
  stop_guarding_if_last(mount, turn, inode, unlock);
  Status saved = save_guarded(mount, &turn, handle, owner, releaser, is_mapped, last_jobs_batch);
  AHEAD_TRY(inode.lock(turn, unlock, handle.id, {}));
  return saved;
}

// A volume that is down must not stop every database for a stranger's writes to it. Those that were
// made under the lock are waited for in any case: see save_guarded().
void drain_for_mapping(MountState& mount, const Handle& handle) {
  mount.handles.drain_each([&](Ino ino) {
    return volume_of(ino) == volume_of(handle.inode->ino()) ||
           mount.share.client().held_locks().is_open_in_family(handle.opener, ino);
  });
}

Status release_locks(MountState& mount, Handle& handle, std::optional<LockOwner> owner) {
  OpenInode& inode = *handle.inode;
  const OpenInode::LockTurn turn(inode);
  Status released;
  for (const LockOwner one : owner ? std::vector{*owner} : inode.lock_owners(handle.id)) {
    // A job's batch that came after the last close may be waiting for this very lock.
    const Status outcome = release_all_of(mount, turn, handle, one, handle.last_closer,
                                          inode.locked_while_mapped && !one.flock,
                                          owner ? UINT64_MAX : handle.jobs_batch_at_close.load());
    if (!outcome) released = outcome;
  }
  return released;
}

}  // namespace ahead::client::mount
