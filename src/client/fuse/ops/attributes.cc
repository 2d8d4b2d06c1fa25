#include <algorithm>

#include "client/fuse/ops/kernel_checks.h"
#include "client/fuse/ops/operations.h"
#include "client/fuse/state/other_users.h"
#include "client/fuse/state/shared_host.h"

#include "wire/protocol/space.h"

namespace ahead::client::mount {
namespace {

Time to_time(const timespec& time) {
  constexpr Time kLastSecond = INT64_MAX / kSecond - 1;
  return std::clamp<Time>(time.tv_sec, -kLastSecond, kLastSecond) * kSecond + time.tv_nsec;
}

constexpr int kTries = 20;

// The kernel ignores a reply if it has taken another meanwhile, even an older one.
void tell_size_of_at_least(MountState& mount, Ino file, uint64_t least) {
  const auto open = mount.kernel_files.find(file);
  const uint64_t pending = mount.common->pending_sizes.least_of(file);
  for (int tries = 0; tries < kTries; tries++) {
    const Result<uint64_t> size = mount.self_access.look_up(file);
    const Result<Inode> saved = mount.share.inode(file);
    if (!saved || !size) return;
    if (*size < std::min(least, saved->size)) continue;
    if (open) open->note_size_at_least(std::min(*size, pending));
    return mount.kernel_files.note_size_taken(file, *size);
  }
}

// Drops the pages and then tells the kernel, if the file has grown: see KernelSize. The
// caller must hold no folder's lock in the kernel, and must not be truncating the file.
bool tell_of_growth(MountState& mount, KernelFile& open, uint64_t size) {
  if (!open.is_growth(size)) return false;
  // This fails only once the mount has gone.
  std::ignore = mount.self_access.drop_pages(open.ino);
  open.grow_to(size, mount.session, [&]() -> Result<bool> {
    const uint64_t pending = mount.common->pending_sizes.least_of(open.ino);
    const Result<uint64_t> taken = mount.self_access.look_up(open.ino, SelfAccess::kToGrow);
    AHEAD_TRY(taken);
    if (*taken < std::min(size, open.allowed_size())) return false;
    mount.kernel_files.note_size_taken(open.ino, *taken);
    open.note_size_at_least(std::min(*taken, pending));
    return true;
  });
  return true;
}

// The kernel gives a reply to its caller, and keeps it too unless the inode has been invalidated
// since the request. It must not keep a narrow number, since the daemon finds a lock's holders and
// a file's mappers by the true one. False if it will so keep nothing, not even the size.
bool fit_to_caller(Request& request, struct stat& status) {
  if (status.st_ino <= INT32_MAX || !request.is_from_32_bit_program()) return true;
  if (fuse_lowlevel_notify_inval_inode(request.mount.session, request.node, -1, 0) != 0)
    return true;
  status.st_ino = request.mount.narrow_numbers.of(Ino{status.st_ino});
  return false;
}

// The file had a link when this call found it by name, but the cache may have heard of its removal
// since. Told of none, the kernel refuses a `link` by itself, though the name may have a new file.
bool was_found_by_name(Request& request, const Inode& file) {
  if (file.is_folder() || request.is_self_access()) return false;
  const Walk& walk = request.walk();
  return walk.call() && !walk.on_descriptor() && walk.has_reached(file.ino);
}

// `user` is the one whose cache and unsaved writes count.
Result<struct stat> status_as(Request& request, MountState& user, const Inode& inode) {
  MountState& mount = request.mount;
  const auto kernel = inode.is_file() ? mount.kernel_files.find(inode.ino) : nullptr;
  const auto open = kernel ? user.handles.open_inode(inode.ino) : nullptr;
  if (kernel) {
    kernel->drain_all_but(open.get());
    kernel->note_looker(request.thread);
  }
  // The cache never goes back, and may have gained this client's own writes since `inode`.
  Result<Inode> shown = open ? open->attributes() : user.share.inode(inode.ino);
  // It does forget what is out of reach, as when a folder above has been closed since `inode`.
  if (!shown && shown.error().code == ESTALE && !inode.is_file()) shown = inode;
  AHEAD_TRY(shown);
  if (newer_on_host(mount, *shown)) {
    if (open) open->drain();
    shown = newer_on_host(mount, *shown).value_or(*shown);
  }
  if (kernel) kernel->note_size_found(shown->size);
  if (inode.is_file()) mount.kernel_files.note_size_given(inode.ino, shown->size);
  mount.common->unlinks.await_counting(user.share, *shown, request.thread);
  if (shown->links == 0 && was_found_by_name(request, *shown)) shown->links = 1;
  return to_stat(*shown, 0);
}

// False if the kernel will keep nothing of the reply.
bool fit_to_reply(Request& request, struct stat& status, bool is_seen) {
  struct stat kept = status;
  const bool is_widened = widen_mode(request.mount, kept);
  if (!is_seen) return status = kept, true;
  if (is_widened) fuse_lowlevel_notify_inval_inode(request.mount.session, request.node, -1, 0);
  return fit_to_caller(request, status) && !is_widened;
}

// The kernel names a file when it asks only on behalf of a read or a seek.
Status show_attributes(Request& request, MountState& user, const Inode& inode,
                       fuse_file_info* file) {
  const auto open = inode.is_file() ? user.kernel_files.find(inode.ino) : nullptr;
  if (open && !file && spare_running_program(request, request.node)) {
    struct stat status = to_stat(inode, 0);
    fit_to_caller(request, status);
    return request.reply(fuse_reply_attr, &status, 0.0), Status();
  }
  if (open && file) open->note_reader(request.thread);
  if (open && !request.is_self_access()) drop_old_pages(user, *open, inode.content_version);
  const uint64_t changes = open ? open->size_changes() : 0;
  Result<struct stat> status = status_as(request, user, inode);
  AHEAD_TRY(status);
  const bool is_kept = fit_to_reply(request, *status, !file);
  if (open && !tell_of_growth(user, *open, status->st_size) && is_kept)
    open->note_size_known(status->st_size, changes);
  request.reply(fuse_reply_attr, &*status, 0.0);
  return {};
}

Status get_own_attributes(Request& request, Ino ino, fuse_file_info* file) {
  MountState& mount = request.mount;
  // The sequencer may yet give an unsaved write a later time, so `stat` waits for it, as on NFS.
  if (!request.is_self_access()) AHEAD_TRY(mount.share.await_earlier_writes(ino));
  if (file && mount.share.client().held_locks().has_lost_lock_on(ino, request.thread))
    return Error{EIO};
  // Each read through the page cache begins so, and no fault of a mapping does: see read_bytes().
  if (const auto handle = mount.handles.find(handle_in(file));
      handle && !(*handle)->direct && (*handle)->inode->has_lost_writes_of((*handle)->id))
    return Error{EIO};
  if (!file) mount.handles.drain(ino);
  if (mount.kernel_files.find(ino)) AHEAD_TRY(catch_up_with_other_users(mount, ino));
  const Result<Inode> inode = inode_to_show(request, ino, file != nullptr);
  AHEAD_TRY(inode);
  if (!file && !inode->is_folder() && !request.is_self_access()) request.walk().note_shown();
  return show_attributes(request, mount, *inode, file);
}

// A descriptor that one user of a shared host has handed to another, as by `sudo cat <in`, is read
// and written as its opener. But fstat names only the inode. So an opener answers if the file is
// out of the caller's reach.
Status get_openers_attributes(Request& request, Ino ino) {
  for (MountState* opener : request.mount.all_users()) {
    const auto open = opener->handles.open_inode(ino);
    if (!open) continue;
    open->drain();
    if (!open->keep_fresh()) continue;
    if (const Result<Inode> saved = opener->share.inode(ino))
      return show_attributes(request, *opener, *saved, nullptr);
  }
  return Error{ESTALE};
}

Status get_attributes(Request& request, fuse_ino_t node, fuse_file_info* file) {
  if (node == kByInodeNode) {
    const struct stat status = by_inode_status();
    return request.reply(fuse_reply_attr, &status, 0.0), Status();
  }
  if (SharedHost* host = request.mount.host;
      MountTraits::does_kernel_check && !file && !request.is_self_access()) {
    const Result<Inode> inode = request.mount.share.inode(ino_of(node));
    AHEAD_TRY(host->revoked_users().admit_listener(request, inode ? inode->mode : 0));
  }
  const Result<bool> is_check = file ? false : answer_if_check(request, node);
  AHEAD_TRY(is_check);
  if (*is_check) return {};
  const Ino ino = ino_of(node);
  Status own = get_own_attributes(request, ino, file);
  if (own || own.error().code != ESTALE || !request.mount.host || file ||
      request.mount.handles.open_inode(ino))
    return own;
  // A path that has led here is for the kernel to walk again.
  return request.walk().reached() == ino ? own : get_openers_attributes(request, ino);
}

Mutation attribute_change(Ino ino, const struct stat& wanted, int which, Time now) {
  constexpr int kBothNow = FUSE_SET_ATTR_ATIME_NOW | FUSE_SET_ATTR_MTIME_NOW;
  const auto flag_if = [&](int bit, Mutation::Flag flag) { return which & bit ? flag : 0u; };
  return {.verb = Verb::set_attributes,
          .flags = flag_if(FUSE_SET_ATTR_MODE, Mutation::kSetMode) |
                   flag_if(FUSE_SET_ATTR_UID, Mutation::kSetUid) |
                   flag_if(FUSE_SET_ATTR_GID, Mutation::kSetGid) |
                   flag_if(FUSE_SET_ATTR_ATIME, Mutation::kSetAtime) |
                   flag_if(FUSE_SET_ATTR_MTIME, Mutation::kSetMtime) |
                   flag_if(FUSE_SET_ATTR_MTIME_NOW, Mutation::kMtimeIsNow) |
                   ((which & kBothNow) == kBothNow ? Mutation::kTimesAreNow : 0u),
          .ino = ino,
          .mode = wanted.st_mode,
          .uid = wanted.st_uid,
          .gid = wanted.st_gid,
          .atime = which & FUSE_SET_ATTR_ATIME_NOW ? now : to_time(wanted.st_atim),
          .mtime = which & FUSE_SET_ATTR_MTIME_NOW ? now : to_time(wanted.st_mtim)};
}

bool changes_only_times(const Mutation& change, const Inode& file) {
  return !(file.mode & (S_ISUID | S_ISGID)) && !change.has(Mutation::kSetMode) &&
         (!change.has(Mutation::kSetUid) || change.uid == file.uid) &&
         (!change.has(Mutation::kSetGid) || change.gid == file.gid);
}

// `tar x` writes a file, sets its times, owner and mode, and closes it, which takes one round trip
// in all. Colleagues see the times by the `close`, as they do those of the writes. New rights must
// hold as soon as their call returns.
Status change_new_file(Request& request, Handle& handle, const Mutation& change) {
  MountState& mount = request.mount;
  const Guards guards = mount.share.client().held_locks().guards_of(request.thread, change.ino);
  const Result<Inode> file = mount.share.inode(change.ino);
  AHEAD_TRY(file);
  AHEAD_TRY(request.await_servers(change.ino));
  SyncBarriers& barriers = mount.all_users().front()->sync_barriers;
  if (guards.empty() && mount.share.user().owns(*file) && changes_only_times(change, *file) &&
      !barriers.must_writes_wait()) {
    AHEAD_TRY(request.set_interruptible(Interruptible::no));
    Mutation times = change;
    times.flags &= ~(Mutation::kSetUid | Mutation::kSetGid);
    auto barrier = barriers.barrier_for_a_write();
    const uint64_t barrier_node = barrier ? barrier->node : 0;
    if (handle.inode->add_to_unsaved(times, handle.id, std::move(barrier))) {
      std::unique_lock lock(handle.mutex);
      handle.unsaved_writers[request.thread] = ++handle.write_count;
      lock.unlock();
      return barrier_node && !barriers.await(barrier_node) ? handle.report_loss() : Status();
    }
  }
  return handle.inode->change(request, {change}, guards);
}

// Null unless the call is by descriptor, and so has no path to confirm.
std::shared_ptr<Handle> handle_of_new_file(Request& request, Ino ino) {
  std::shared_ptr<Handle> handle = request.mount.handles.makers_handle(ino, request.thread);
  if (!handle || !handle->inode->has_unsaved()) return nullptr;
  const std::optional<SystemCall>& call = request.walk().call();
  return call && call->on_descriptor ? handle : nullptr;
}

Status set_attributes(Request& request, fuse_ino_t node, struct stat* wanted, int which,
                      fuse_file_info* file) {
  const Ino ino = ino_of(node);
  Share& share = request.mount.share;
  if (!request.is_self_access()) AHEAD_TRY(share.await_earlier_writes(ino));
  // A resize itself sets the times and drops the privilege bits, which the kernel asks for too.
  const Mutation change =
      which & FUSE_SET_ATTR_SIZE
          ? Mutation{.verb = Verb::resize, .ino = ino, .offset = uint64_t(wanted->st_size)}
          : attribute_change(ino, *wanted, which, share.client().now());
  const auto echoed = request.is_self_access() ? request.mount.handles.open_inode(ino) : nullptr;
  const auto turn = echoed ? echoed->kernel->try_turn_to_grow() : std::unique_lock<std::mutex>();
  if (request.is_self_access()) {
    // An echo changes nothing. But the kernel takes the size in its answer whatever it has heard
    // since, which would cut short a mapping of a file that had grown meanwhile.
    if (echoed && !turn) return Error{EAGAIN};
  } else if (change.verb == Verb::resize) {
    if (!file) AHEAD_TRY(presume_access(request, ino, W_OK));
    AHEAD_TRY(change_bytes(request, ino, {change}));
  } else if (change.flags == 0) {
    AHEAD_TRY(request.walk().settle());
  } else {
    if (change.has(Mutation::kSetMtime)) AHEAD_TRY(take_stores(request, ino));
    if (const auto handle = handle_of_new_file(request, ino)) {
      AHEAD_TRY(change_new_file(request, *handle, change));
    } else {
      if (const auto open = request.mount.kernel_files.find(ino)) open->drain_all_but(nullptr);
      AHEAD_TRY(share.change_access(change, [&] { return request.change({change}); }));
    }
  }
  const Result<Inode> inode = share.inode(ino);
  AHEAD_TRY(inode);
  auto status = status_of(request, *inode);
  AHEAD_TRY(status);
  withhold_growth(request.mount, node, *status);
  if (inode->is_file())
    request.mount.common->pending_sizes.note(request.thread, ino, status->st_size);
  const auto reply = [&] { request.reply(fuse_reply_attr, &*status, 0.0); };
  turn ? request.mount.echoes.finish(request.thread, reply) : reply();
  return {};
}

Status check_access(Request& request, fuse_ino_t node, int wanted) {
  if (node == kByInodeNode) return Error{EACCES};
  const Result<Inode> inode = request.walk().confirmed(ino_of(node), Aspect::access);
  AHEAD_TRY(inode);
  // After `chdir` a program can watch "." without a word to us.
  if (inode->is_folder() && wanted == X_OK &&
      !request.mount.share.cache().listed_version(inode->ino))
    request.mount.share.client().follow(inode->ino);
  AHEAD_TRY(judge_access(request.mount, *inode, wanted));
  if (inode->is_folder() && wanted == X_OK) request.mount.echoes.note_entering(inode->ino);
  return {};
}

Status report_space(Request& request, fuse_ino_t node) {
  if (MountTraits::is_exported) AHEAD_TRY(request.note_repeatable());
  const Result<Space> space = request.mount.share.space(ino_of(node));
  AHEAD_TRY(space);
  struct statvfs report = {.f_namemax = kMaxName};
  describe_space(*space, report);
  if (report.f_blocks > UINT32_MAX && request.is_from_32_bit_program()) fit_to_32_bits(report);
  request.reply(fuse_reply_statfs, &report);
  return {};
}

}  // namespace

// What is open was confirmed by its open, which is all that close-to-open consistency asks of a
// call by descriptor. A path need not end with a look-up that confirms it: "." has none, nor has a
// bind mount of one file, or a link in /proc/PID/fd.
Result<Inode> inode_to_show(Request& request, Ino ino, bool names_handle) {
  const auto open = request.mount.handles.open_inode(ino);
  if (!open) return request.walk().confirmed(ino);
  const Result<Inode> inode = request.mount.share.inode(ino);
  AHEAD_TRY(inode);
  if (inode->is_folder() && !request.walk().on_descriptor()) return request.walk().confirmed(ino);
  if (!inode->is_folder() && !names_handle && !request.is_self_access() &&
      !MountTraits::is_exported && request.walk().may_be_by_path()) {
    // A file that no name leads to any more stays readable for those who have it open.
    const Result<Inode> confirmed = request.walk().confirmed(ino);
    if (!confirmed && (confirmed.error().code != ESTALE || request.walk().may_be_last()))
      return confirmed;
  }
  AHEAD_TRY(open->keep_fresh());
  return request.mount.share.inode(ino);
}

Result<struct stat> status_of(Request& request, const Inode& inode) {
  if (Inode known; !is_volume_root(inode.ino) || !inode.is_folder() ||
                   request.mount.share.cache().find_inode(inode.ino, known))
    return status_as(request, request.mount, inode);
  // See Walk::may_sketch. Another user's check may be about to go by its mode.
  struct stat sketch = to_stat(newer_on_host(request.mount, inode).value_or(inode), 0);
  if (MountTraits::does_kernel_check && sketch.st_mode == S_IFDIR) sketch.st_mode |= 0111;
  return sketch;
}

struct stat rough_status_of(Request& request, Inode inode) {
  if (const auto open = inode.is_file() ? request.mount.kernel_files.find(inode.ino) : nullptr) {
    open->note_size_found(inode.size);
    inode.size = std::min(inode.size, open->allowed_size());
    open->note_looker(request.thread);
  }
  if (inode.is_file()) request.mount.kernel_files.note_size_given(inode.ino, inode.size);
  return to_stat(inode, 0);
}

void withhold_growth(MountState& mount, fuse_ino_t number, struct stat& status) {
  widen_mode(mount, status);
  if (!S_ISREG(status.st_mode)) return;
  if (const auto open = mount.kernel_files.find(ino_of(number))) {
    status.st_size = static_cast<off_t>(open->size_to_give(status.st_size));
    mount.kernel_files.note_size_given(open->ino, status.st_size);
    // The kernel may not have that much yet. This has it ignore the attributes in the reply.
    if (open->is_growth(status.st_size))
      fuse_lowlevel_notify_inval_inode(mount.session, number, -1, 0);
  }
}

bool spare_running_program(Request& request, fuse_ino_t node) {
  MountState& mount = request.mount;
  const auto open = mount.kernel_files.find(ino_of(node));
  Inode file;
  if (!open || !mount.share.cache().find_inode(open->ino, file) ||
      !open->may_pages_lack(file.content_version))
    return false;
  const bool is_look = request.is_self_access()
                           ? mount.echoes.is_playing(request.thread)
                           : request.walk().call() && request.walk().call()->only_looks();
  return is_look && does_anybody_run(mount, file.ino) &&
         fuse_lowlevel_notify_inval_inode(mount.session, node, -1, 0) == 0;
}

void tell_size(MountState& mount, Ino file) {
  const Result<Inode> saved = mount.share.inode(file);
  if (!saved) return;
  const auto open = mount.kernel_files.find(file);
  if (!open || !tell_of_growth(mount, *open, saved->size))
    tell_size_of_at_least(mount, file, saved->size);
}

void drop_old_pages(MountState& mount, KernelFile& open, Version content) {
  if (open.may_pages_lack(content) && mount.self_access.drop_pages(open.ino))
    open.note_pages_show(content);
}

Status take_stores(Request& request, Ino file) {
  Status taken;
  for (MountState* user : request.mount.all_users()) {
    if (taken) taken = user->page_keeper.write_back(file);
  }
  if (taken || taken.error().code == ESTALE) return taken;
  if (taken.error().code == EMFILE) return Error{ENFILE};
  // The daemon cannot reach its own mount, as when that has been moved. Few files are mapped.
  return maps_shared(request.thread, uint64_t(file)) ? Error{EIO} : Status();
}

Status judge_access(MountState& mount, const Inode& inode, int wanted) {
  if ((wanted & W_OK) && in_snapshot(inode.ino)) return Error{EROFS};
  return mount.share.user().may(wanted, inode) ? Status() : Error{EACCES};
}

Result<Inode> presume_access(Request& request, Ino ino, int wanted) {
  Result<Inode> inode = request.walk().presumed(ino);
  const bool is_read_only = (wanted & W_OK) && in_snapshot(ino);
  if (!inode || (!is_read_only && request.mount.share.user().may(wanted, *inode))) return inode;
  AHEAD_TRY(request.walk().settle());
  // The servers may have told of other groups meanwhile.
  if (!is_read_only && request.mount.share.user().may(wanted, *inode)) return inode;
  return Error{is_read_only ? EROFS : EACCES};
}

void add_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.getattr = serve<get_attributes>;
  operations.setattr = serve<set_attributes>;
  operations.access = serve<check_access>;
  operations.statfs = serve<report_space>;
}

}  // namespace ahead::client::mount
