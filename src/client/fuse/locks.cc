#include <fcntl.h>
#include <sys/file.h>

#include "client/fuse/operations.h"
#include "client/fuse/system_call.h"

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

Mutation lock_request(fuse_ino_t node, uint64_t owner, const struct flock& range) {
  return {.verb = Verb::lock,
          .ino = ino_of(node),
          .mode = static_cast<uint32_t>(range.l_type),
          .offset = static_cast<uint64_t>(range.l_start),
          .length = static_cast<uint64_t>(range.l_len),
          .owner = owner};
}

// The holder of a lock must see what the one before it wrote, even through a mapping.
Status show_latest(MountState& mount, Ino ino) {
  tell_size(mount, ino);
  const Result<Inode> file = mount.share.inode(ino);
  AHEAD_TRY(file);
  const std::optional<PageDrop> drop = mount.handles.check_pages(*file);
  if (!drop) return {};
  if (!mount.self_access.drop_pages(ino)) return Error{EIO};
  mount.handles.note_dropped(*drop);
  return {};
}

// A mapping that is shared under locks on its parts is an index of other files, as a rule. So such
// a lock stands for all that is open: the pages and the writes are saved before it is released.
void save_everything(MountState& mount, Ino mapped) {
  mount.handles.drain_each();
  fuse_lowlevel_notify_inval_inode(mount.session, number_of(own_node(mount, mapped)), 0, 0);
}

Status take(Request& request, const fuse_file_info& file, const Mutation& lock, bool waits) {
  const auto handle = request.mount.handles.find(file.fh);
  AHEAD_TRY(handle);
  OpenInode& inode = *(*handle)->inode;
  // The kernel does not wait for us to hear of a last close, so a lock of this client that stands
  // in the way may be about to go.
  bool second_chance = inode.has_locks();
  for (auto pause = 2ms;; pause = std::min(2 * pause, 100ms)) {
    const Status taken = inode.lock(lock, (*handle)->id);
    if (taken) return lock.mode == F_UNLCK ? Status{} : show_latest(request.mount, lock.ino);
    if (taken.error().code != EAGAIN) return taken;
    if (!waits && !std::exchange(second_chance, false)) return taken;
    if (waits && request.interrupted()) return Error{EINTR};
    inode.wait_for_unlock(pause);
  }
}

Status set_range_lock(Request& request, fuse_ino_t node, fuse_file_info* file, struct flock* range,
                      int waits) {
  const auto handle = request.mount.handles.find(file->fh);
  AHEAD_TRY(handle);
  Mutation lock = lock_request(node, range_owner(request, **handle, *file), *range);
  const bool partial = lock.offset != 0 || lock.length != 0;
  const bool is_mapped =
      partial && (*handle)->writes && maps_for_writing(request.thread, uint64_t(lock.ino));
  if (is_mapped) {
    lock.flags = Mutation::kMapped;
    (*handle)->inode->locked_while_mapped = true;
    if (lock.mode == F_UNLCK) save_everything(request.mount, lock.ino);
  }
  AHEAD_TRY(take(request, *file, lock, waits));
  if (lock.mode == F_UNLCK) return {};
  // A lock of an open file belongs to no process.
  if (lock.owner != file->fh) (*handle)->inode->note_process(lock.owner, range->l_pid);
  return is_mapped ? request.mount.handles.refresh_each() : Status{};
}

Status set_whole_lock(Request& request, fuse_ino_t node, fuse_file_info* file, int operation) {
  Mutation lock = lock_request(node, file->fh, {.l_type = F_UNLCK});
  lock.flags = Mutation::kFlock;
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

Status test_range_lock(Request& request, fuse_ino_t node, fuse_file_info* file,
                       struct flock* range) {
  const auto handle = request.mount.handles.find(file->fh);
  AHEAD_TRY(handle);
  const auto held = (*handle)->inode->test_lock(
      lock_request(node, range_owner(request, **handle, *file), *range));
  AHEAD_TRY(held);
  const HeldLock lock = held->value_or(HeldLock{.type = F_UNLCK});
  const struct flock answer = {.l_type = static_cast<short>(lock.type),
                               .l_start = static_cast<off_t>(lock.offset),
                               .l_len = static_cast<off_t>(lock.length),
                               .l_pid = lock.owner ? (*handle)->inode->process_of(*lock.owner) : 0};
  request.reply(fuse_reply_lock, &answer);
  return {};
}

}  // namespace

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.setlk = serve<set_range_lock>;
  operations.getlk = serve<test_range_lock>;
  operations.flock = serve<set_whole_lock>;
}

}  // namespace ahead::client::mount
