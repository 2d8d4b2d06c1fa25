#include <fcntl.h>
#include <sys/file.h>

#include "client/fuse/caller/system_call.h"
#include "client/fuse/ops/operations.h"
#include "client/fuse/state/lock_notes.h"
#include "client/fuse/threads/workers.h"
#include "wire/protocol/by_inode.h"
#include "wire/protocol/lmdb_locks.h"
#include "wire/protocol/silent_keeper.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;

// The kernel names an owner by its address. That of an open file is used again as soon as it is
// closed, which may be before we have released its locks. So we name it by its handle.
uint64_t range_owner(const Request& request, Handle& handle, const fuse_file_info& file) {
  const std::lock_guard lock(handle.mutex);
  const auto [owner, added] = handle.lock_owners.try_emplace(file.lock_owner, file.lock_owner);
  const auto call = added ? Caller(request.thread).system_call() : std::nullopt;
  if (call && call->locks_for_open_file) owner->second = file.fh;
  return owner->second;
}

// A drop of the pages breaks an F_SETLEASE, whose holder is the file's only opener on this machine.
// It is spared that if nothing but its own saved writes has changed the file.
bool would_break_lease_needlessly(MountState& mount, const Inode& file, pid_t taker) {
  const auto open = taker != 0 ? mount.handles.open_inode(file.ino) : nullptr;
  return open && !open->has_unsaved() && open->losses() == 0 &&
         !open->kernel->may_pages_lack(file.content_version) &&
         locks_under_write_lease(taker, uint64_t(file.ino));
}

// The holder of a lock must see what the one before it wrote, even through a mapping. `taker` is
// given if the lock is on this very file.
Status show_latest(MountState& mount, Ino ino, pid_t taker = 0) {
  Result<Inode> file = mount.share.inode(ino);
  AHEAD_TRY(file);
  // That takes a thread and a request, which is most of what a lock costs under a kept one.
  if (const auto open = mount.handles.open_inode(ino);
      !open || open->size_told_at != file->content_version) {
    tell_size(mount, ino);
    if (open) open->size_told_at = file->content_version;
    AHEAD_TRY(file = mount.share.inode(ino));
  }
  const std::optional<PageDrop> drop = mount.kernel_files.check_pages(*file);
  if (!drop || would_break_lease_needlessly(mount, *file, taker)) return {};
  if (!mount.self_access.drop_pages(ino)) return Error{EIO};
  mount.kernel_files.note_dropped(*drop);
  return {};
}

// A lock on part of a mapped file stands for all that is open. And a program that has been refused
// one may go by the mapping under another lock, as SQLite does when it closes a database.
// But a tool that somebody else runs from a volume which is down must not stop every database.
Status show_others_latest(MountState& mount, pid_t taker, Ino locked, bool is_mapped) {
  auto stale = mount.handles.open_inodes();
  std::erase_if(stale, [](const auto& open) { return !open->mapping_may_be_stale; });
  const auto is_needed = [&](Ino ino) {
    return volume_of(ino) == volume_of(locked) ||
           std::ranges::any_of(
               stale, [&](const auto& open) { return volume_of(open->ino()) == volume_of(ino); }) ||
           mount.share.client().held_locks().is_open_in_family(taker, ino);
  };
  if (is_mapped || !stale.empty()) AHEAD_TRY(mount.handles.refresh_each(is_needed));
  for (const auto& open : stale) AHEAD_TRY(show_latest(mount, open->ino()));
  return {};
}

Status try_to_take(Request& request, Handle& handle, const Mutation& lock) {
  OpenInode& inode = *handle.inode;
  MountState& mount = request.mount;
  const LockOwner owner{lock.owner, lock.has(Mutation::kFlock)};
  const bool is_mapped = lock.has(Mutation::kMapped), takes = lock.mode != F_UNLCK;
  if (!takes && !inode.holds_locks(owner)) return {};
  // A fenced process takes no further lock. SQLite would remove its log on the strength of one.
  const Guards guards =
      takes ? mount.share.client().held_locks().guards_of(request.thread, lock.ino) : Guards{};

  const OpenInode::LockTurn turn(inode, owner, handle.id);
  // An owner's first lock can be taken back. What else a dead one has asked for ends with its
  // close.
  const bool is_first = !inode.holds_locks(owner);
  AHEAD_TRY(request.set_interruptible(is_first ? Interruptible::yes : Interruptible::if_killed));
  if (!takes && !is_first) stop_guarding_if_last(mount, turn, inode, lock);
  Status saved;
  if (!is_first && lock.mode != F_WRLCK)
    saved = save_guarded(mount, &turn, handle, owner, request.thread, is_mapped && !takes);
  // An unlock is made even so, since its caller will hardly try again.
  if (takes) AHEAD_TRY(saved);
  Status taken = inode.lock(turn, lock, handle.id, guards);
  if (taken) taken = saved;
  if (takes && is_mapped) inode.mapping_may_be_stale = !taken;
  if (taken && takes) taken = note_lock(request, handle, handle.writes && !handle.keeps_locks);
  if (taken && takes && mount.share.client().has_jobs())
    mount.share.client().held_locks().note_ancestors(lock.ino, request.thread);
  if (taken && takes) taken = show_latest(mount, lock.ino, request.thread);
  if (taken && takes) taken = show_others_latest(mount, request.thread, lock.ino, is_mapped);
  if (taken) taken = request.set_interruptible(Interruptible::if_killed);
  // If this fails too, the stream has ended, and the lock with it.
  if (!taken && is_first)
    std::ignore = release_all_of(mount, turn, handle, owner, request.thread, false);
  return taken;
}

Status take(Request& request, const fuse_file_info& file, const Mutation& lock, bool waits) {
  const auto handle = request.mount.handles.find(file.fh);
  AHEAD_TRY(handle);
  OpenInode& inode = *(*handle)->inode;
  // The kernel does not wait for us to hear of a last close, so a lock of this client that stands
  // in the way may be about to go.
  bool second_chance = inode.has_locks();
  const LockOwner asker{lock.owner, lock.has(Mutation::kFlock)};
  const auto may_yet_go = [&, at_first = inode.expects_release_until(asker)] {
    return Clock::now() < std::min(at_first, inode.expects_release_until(asker));
  };
  for (auto pause = 2ms;; pause = std::min(2 * pause, 100ms)) {
    const bool is_early = !waits && inode.has_locks() && !request.interrupted() &&
                          Workers::has_overtaken_release(
                              [&](uint64_t node) { return node_at(node).ino == inode.ino(); });
    const Status taken = try_to_take(request, **handle, lock);
    const bool awaits_keeper = !taken && taken.error().code == kKeeperIsSilent;
    if (taken || (taken.error().code != EAGAIN && !awaits_keeper)) return taken;
    // Between two tries nothing is on its way, even for an owner that has other locks.
    if (awaits_keeper) AHEAD_TRY(request.set_interruptible(Interruptible::yes));
    if (!waits && !awaits_keeper && !is_early && !std::exchange(second_chance, may_yet_go()))
      return taken;
    if (!waits || !request.interrupted()) inode.wait_for_unlock(pause);
    if (waits && request.interrupted()) return Error{EINTR};
    if (waits && pause == 100ms && request.give_way()) return Error{EINTR};
  }
}

Status set_range_lock(Request& request, fuse_ino_t node, fuse_file_info* file, struct flock* range,
                      int waits) {
  const auto handle = request.mount.handles.find(file->fh);
  AHEAD_TRY(handle);
  Mutation lock = lock_request(node, range_owner(request, **handle, *file), *range);
  const bool partial = lock.offset != 0 || lock.length != 0;
  if (waits) lock.flags |= Mutation::kWaits;
  const bool will_map =
      may_join_lmdb(lock) && may_name_lmdbs_lock_file((*handle)->inode->place().name);
  if (partial && (*handle)->writes &&
      (will_map || maps_for_writing(request.thread, uint64_t(lock.ino)))) {
    lock.flags |= Mutation::kMapped;
    (*handle)->inode->locked_while_mapped = true;
  }
  if (lock.mode != F_UNLCK) lock.flags |= kAsksAgainForKeeper;
  AHEAD_TRY(take(request, *file, lock, waits));
  if (lock.mode == F_UNLCK) return {};
  // A lock of an open file belongs to no process.
  if (lock.owner != file->fh) (*handle)->inode->note_process(lock.owner, range->l_pid);
  return {};
}

Status set_whole_lock(Request& request, fuse_ino_t node, fuse_file_info* file, int operation) {
  Mutation lock = lock_request(node, file->fh, {.l_type = F_UNLCK});
  lock.flags = Mutation::kFlock | (operation & LOCK_NB ? 0u : Mutation::kWaits);
  if (operation & LOCK_UN) return take(request, *file, lock, false);
  lock.mode = operation & LOCK_EX ? F_WRLCK : F_RDLCK;
  const Status taken = take(request, *file, lock, false);
  if (taken || taken.error().code != EAGAIN) return taken;
  // As on a local disk, a conversion gives up the old lock: two that upgrade must not deadlock.
  Mutation unlock = lock;
  unlock.mode = F_UNLCK;
  AHEAD_TRY(take(request, *file, unlock, false));
  return operation & LOCK_NB ? taken : take(request, *file, lock, true);
}

// Neither owner has changed the file meanwhile, but the kernel has not heard what the job wrote.
Status take_over(Request& request, Handle& handle, const JobsLocks& from, uint64_t heir) {
  OpenInode& inode = *handle.inode;
  HeldLocks& held = request.mount.share.client().held_locks();
  const Mutation lock{.verb = Verb::lock,
                      .flags = from.kind == JobsLocks::Kind::flock ? Mutation::kFlock : 0u,
                      .ino = inode.ino(),
                      .mode = Mutation::kTakeOver,
                      .offset = from.stream,
                      .length = from.owner,
                      .owner = heir};
  const OpenInode::LockTurn turn(inode, {heir, lock.has(Mutation::kFlock)}, handle.id);
  AHEAD_TRY(request.set_interruptible(Interruptible::if_killed));
  const Status taken = inode.lock(turn, lock, handle.id, {});
  if (!taken) return taken.error().code == ENOENT ? Status() : taken;
  AHEAD_TRY(note_lock(request, handle, false));
  held.note_ancestors(inode.ino(), request.thread);
  if (from.kind == JobsLocks::Kind::process) inode.note_process(heir, request.thread);
  return show_latest(request.mount, inode.ino());
}

Status set_saving(Request& request, uint64_t id, bool saves_each_write) {
  const auto handle = request.mount.handles.find(id);
  AHEAD_TRY(handle);
  if (const std::lock_guard lock((*handle)->mutex); saves_each_write) {
    (*handle)->waiting_writers.insert(request.thread);
  } else {
    (*handle)->waiting_writers.erase(request.thread);
  }
  request.reply(fuse_reply_ioctl, 0, nullptr, size_t{0});
  return {};
}

Status control(Request& request, fuse_ino_t, unsigned command, void*, fuse_file_info* file,
               unsigned flags, const void* bytes, size_t size, size_t) {
  if (flags & FUSE_IOCTL_DIR) return control_folder(request, command, file, bytes);
  if (command == kSaveEachWrite || command == kSaveInBackground)
    return set_saving(request, file->fh, command == kSaveEachWrite);
  JobsLocks from;
  if (command != kTakeOverLocks || size != sizeof from) return Error{ENOTTY};
  std::memcpy(&from, bytes, sizeof from);
  const auto handle = request.mount.handles.find(file->fh);
  AHEAD_TRY(handle);
  if (from.kind == JobsLocks::Kind::process) {
    const std::lock_guard lock((*handle)->mutex);
    (*handle)->locks_to_take_over[request.thread] = from;
  } else {
    AHEAD_TRY(take_over(request, **handle, from, file->fh));
  }
  request.reply(fuse_reply_ioctl, 0, nullptr, size_t{0});
  return {};
}

Status test_range_lock(Request& request, fuse_ino_t node, fuse_file_info* file,
                       struct flock* range) {
  const auto handle = request.mount.handles.find(file->fh);
  AHEAD_TRY(handle);
  std::unique_lock guard((*handle)->mutex);
  const auto from = (*handle)->locks_to_take_over.extract(request.thread);
  guard.unlock();
  if (from) {
    AHEAD_TRY(take_over(request, **handle, from.mapped(), range_owner(request, **handle, *file)));
    const struct flock none = {.l_type = F_UNLCK};
    return request.reply(fuse_reply_lock, &none), Status();
  }
  // From Linux 6.5 on, F_OFD_GETLK asks so for the open file's own locks. Earlier ones refuse it.
  if (range->l_type == F_UNLCK) return Error{EINVAL};
  const auto held = (*handle)->inode->test_lock(
      lock_request(node, range_owner(request, **handle, *file), *range));
  AHEAD_TRY(held);
  const HeldLock lock = held->value_or(HeldLock{.type = F_UNLCK});
  struct flock answer = range_of(lock);
  answer.l_pid = lock.owner ? (*handle)->inode->process_of(*lock.owner) : 0;
  request.reply(fuse_reply_lock, &answer);
  return {};
}

}  // namespace

Mutation lock_request(fuse_ino_t node, uint64_t owner, const struct flock& range) {
  return {.verb = Verb::lock,
          .ino = ino_of(node),
          .mode = static_cast<uint32_t>(range.l_type),
          .offset = static_cast<uint64_t>(range.l_start),
          .length = static_cast<uint64_t>(range.l_len),
          .owner = owner};
}

struct flock range_of(const HeldLock& lock) {
  return {.l_type = static_cast<short>(lock.type),
          .l_start = static_cast<off_t>(lock.offset),
          .l_len = static_cast<off_t>(lock.length)};
}

Status warn_of_last_close(Request& request, Handle& handle) {
  MountState& mount = request.mount;
  OpenInode& inode = *handle.inode;
  handle.jobs_batch_at_close = mount.share.client().held_locks().last_batch();
  const auto ends_with_file = [&](LockOwner owner) { return HandleId{owner.id} == handle.id; };
  if (std::ranges::none_of(inode.lock_owners(handle.id), ends_with_file)) return {};
  // Every program of `flock FILE make` closes it, and must not pay a round trip for that.
  if (mount.handles.is_only_handle(handle) &&
      mount.share.client().held_locks().is_open_in_family(request.thread, inode.ino()))
    return {};
  if (mount.share.client().is_cut_off(inode.ino())) return {};
  // Otherwise the release would come late.
  Status saved = save_guarded(mount, nullptr, handle, {uint64_t(handle.id)}, request.thread, false);
  inode.warn_of_release(handle.id, 2 * mount.share.client().round_trip() + kSecond / 2);
  return saved;
}

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.setlk = serve<set_range_lock>;
  operations.getlk = serve<test_range_lock>;
  operations.ioctl = serve<control>;
  operations.flock = serve<set_whole_lock>;
}

}  // namespace ahead::client::mount
