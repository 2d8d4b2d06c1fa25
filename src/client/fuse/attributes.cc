#include <algorithm>

#include "client/fuse/operations.h"
#include "client/fuse/shared_host.h"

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
  const auto open = mount.handles.open_inode(file);
  const uint64_t pending = mount.pending_sizes.least_of(file);
  for (int tries = 0; tries < kTries; tries++) {
    const Result<uint64_t> size = mount.self_access.look_up(file);
    const Result<Inode> saved = mount.share.inode(file);
    if (!saved || !size) return;
    if (*size < std::min(least, saved->size)) continue;
    if (open) open->size_floor.note_seen(std::min(*size, pending));
    return mount.handles.note_size_taken(file, *size);
  }
}

// Drops the pages and then tells the kernel, if the file has grown: see KernelSize. The
// caller must hold no folder's lock in the kernel, and must not be truncating the file.
bool tell_of_growth(MountState& mount, OpenInode& open, uint64_t size) {
  if (!open.kernel_size.is_growth(size)) return false;
  // This fails only once the mount has gone.
  std::ignore = mount.self_access.drop_pages(open.ino());
  const auto turn = open.kernel_size.turn_to_grow();
  open.followers.await(size, mount.session);
  open.kernel_size.allow(size);
  const uint64_t pending = mount.pending_sizes.least_of(open.ino());
  // Each write that ends meanwhile makes the kernel ignore the reply, so that must come quickly.
  for (int tries = 0; tries < kTries; tries++) {
    const Result<uint64_t> taken = mount.self_access.look_up(open.ino(), SelfAccess::kToGrow);
    if (!taken) break;
    if (*taken < std::min(size, open.kernel_size.allowed())) continue;
    mount.handles.note_size_taken(open.ino(), *taken);
    open.size_floor.note_seen(std::min(*taken, pending));
    open.kernel_size.note_known(size);
    break;
  }
  open.followers.note_padding(size);  // the kernel has zeroed any later bytes that a page had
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

// On a shared host, a descriptor that has been handed on leads to another user's node.
MountState& owner_of(Request& request, fuse_ino_t node) {
  const std::optional<uint32_t> user = node_at(node).user;
  return user && user != request.mount.number ? *request.mount.host->users().at(*user)
                                              : request.mount;
}

void reply_attributes(Request& request, fuse_ino_t node, const struct stat& status) {
  if (MountState& owner = owner_of(request, node); &owner != &request.mount) {
    if (const auto open = owner.handles.open_inode(ino_of(node)))
      open->size_floor.note_given(status.st_size);
  }
  request.reply(fuse_reply_attr, &status, 0.0);
}

Status get_attributes(Request& request, fuse_ino_t node, fuse_file_info* file) {
  // The sequencer may yet give an unsaved write a later time, so `stat` waits for it, as on NFS.
  // The kernel names a file when it asks only on behalf of a read or a seek.
  if (!request.is_self_access()) AHEAD_TRY(request.mount.share.await_earlier_writes(ino_of(node)));
  if (file &&
      request.mount.share.client().held_locks().has_lost_lock_on(ino_of(node), request.thread))
    return Error{EIO};
  if (!file && node != kByInodeNode) request.mount.handles.drain(ino_of(node));
  struct stat status = by_inode_status();
  if (node != kByInodeNode) {
    const Result<Inode> inode = inode_to_show(request, ino_of(node));
    AHEAD_TRY(inode);
    const auto open = inode->is_file() ? request.mount.handles.open_inode(inode->ino) : nullptr;
    if (open && !file && spare_running_program(request, node)) {
      status = to_stat(*inode, 0);
      fit_to_caller(request, status);
      return request.reply(fuse_reply_attr, &status, 0.0), Status();
    }
    if (open && file) open->followers.note_reader(request.thread);
    if (open && !request.is_self_access())
      drop_old_pages(request.mount, *open, inode->content_version);
    const uint64_t rises = open ? open->kernel_size.rises() : 0;
    AHEAD_TRY(assign(status, status_of(request, *inode)));
    const bool is_kept = file || fit_to_caller(request, status);
    if (open && !tell_of_growth(request.mount, *open, status.st_size) && is_kept)
      open->kernel_size.note_known(status.st_size, rises);
  }
  reply_attributes(request, node, status);
  return {};
}

// A descriptor that one user of a shared host has handed to another, as by `sudo cat <in`, is read
// and written as its opener. But fstat names only the node, to which nothing else leads the second.
// So the opener answers if the file is out of the caller's reach.
Status get_attributes_or_openers(Request& request, fuse_ino_t node, fuse_file_info* file) {
  Status own = get_attributes(request, node, file);
  if (own || own.error().code != ESTALE || !request.mount.host) return own;
  const std::optional<uint32_t> user = node_at(node).user;
  if (!user) return own;
  MountState& opener = *request.mount.host->users().at(*user);
  const auto open = opener.handles.open_inode(ino_of(node));
  if (&opener == &request.mount || !open || !opener.handles.has_node_open(node)) return own;
  open->drain();
  AHEAD_TRY(open->keep_fresh());
  const Result<Inode> saved = opener.share.inode(open->ino());
  AHEAD_TRY(saved);
  drop_old_pages(opener, *open, saved->content_version);
  const uint64_t rises = open->kernel_size.rises();
  const Result<Inode> shown = open->attributes();
  AHEAD_TRY(shown);
  opener.handles.note_size_given(open->ino(), shown->size);
  struct stat status = to_stat(*shown, 0);
  const bool is_kept = file || fit_to_caller(request, status);
  if (!tell_of_growth(opener, *open, shown->size) && is_kept)
    open->kernel_size.note_known(shown->size, rises);
  request.reply(fuse_reply_attr, &status, 0.0);
  return {};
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
  const auto turn =
      echoed ? echoed->kernel_size.try_turn_to_grow() : std::unique_lock<std::mutex>();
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
      request.mount.handles.drain(ino);
      AHEAD_TRY(share.change_access(change, [&] { return request.change({change}); }));
    }
  }
  const Result<Inode> inode = share.inode(ino);
  AHEAD_TRY(inode);
  auto status = status_of(request, *inode);
  AHEAD_TRY(status);
  withhold_growth(request.mount, node, *status);
  if (inode->is_file())
    owner_of(request, node).pending_sizes.note(request.thread, ino, status->st_size);
  const auto reply = [&] { reply_attributes(request, node, *status); };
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
  if ((wanted & W_OK) && in_snapshot(inode->ino)) return Error{EROFS};
  if (!request.mount.share.user().may(wanted, *inode)) return Error{EACCES};
  if (inode->is_folder() && wanted == X_OK) request.mount.echoes.note_entering(inode->ino);
  return {};
}

Status report_space(Request& request, fuse_ino_t node) {
  if (MountState::is_exported) AHEAD_TRY(request.note_repeatable());
  const Result<Space> space = request.mount.share.space(ino_of(node));
  AHEAD_TRY(space);
  struct statvfs report = {.f_namemax = kMaxName};
  describe_space(*space, report);
  if (report.f_blocks > UINT32_MAX && request.is_from_32_bit_program()) fit_to_32_bits(report);
  request.reply(fuse_reply_statfs, &report);
  return {};
}

}  // namespace

// What is open was confirmed by its open, which is all that close-to-open consistency asks. A path
// to a file ends with a look-up, which has confirmed it; one to a folder need not, as with ".".
Result<Inode> inode_to_show(Request& request, Ino ino) {
  if (const auto open = request.mount.handles.open_inode(ino)) {
    const Result<Inode> inode = request.mount.share.inode(ino);
    AHEAD_TRY(inode);
    if (!inode->is_folder() || request.walk().on_descriptor()) {
      AHEAD_TRY(open->keep_fresh());
      return request.mount.share.inode(ino);
    }
  }
  return request.walk().confirmed(ino);
}

Result<struct stat> status_of(Request& request, const Inode& inode) {
  if (is_volume_root(inode.ino) && inode.is_folder()) {
    if (Inode known; !request.mount.share.cache().find_inode(inode.ino, known))
      return to_stat(inode, 0);  // see Walk::may_sketch
  }
  // The kernel cuts every user's mappings down to the size that it hears.
  if (inode.is_file()) AHEAD_TRY(catch_up_with_other_users(request.mount, inode.ino));
  const auto open = inode.is_file() ? request.mount.handles.open_inode(inode.ino) : nullptr;
  if (open) open->lookers.note(request.thread);
  // The cache never goes back, and may have gained this client's own writes since `inode`.
  const Result<Inode> shown = open ? open->attributes() : request.mount.share.inode(inode.ino);
  // It does forget what is out of reach, as when a folder above has been closed since `inode`.
  if (!shown && shown.error().code == ESTALE && !inode.is_file()) return to_stat(inode, 0);
  AHEAD_TRY(shown);
  if (open) open->lookers.note_size_given(shown->size);
  if (inode.is_file()) request.mount.handles.note_size_given(inode.ino, shown->size);
  request.mount.unlinks.await_counting(*shown, request.thread);
  return to_stat(*shown, 0);
}

void withhold_growth(MountState& mount, fuse_ino_t number, struct stat& status) {
  // A node that others use may have heard more than this user's, and would be cut short.
  const Node node = node_at(number);
  if (!S_ISREG(status.st_mode) || node.user != own_node(mount, node.ino).user) return;
  if (const auto open = mount.handles.open_inode(node.ino)) {
    status.st_size = static_cast<off_t>(open->kernel_size.limit(status.st_size));
    mount.handles.note_size_given(node.ino, status.st_size);
    // The kernel may not have that much yet. This has it ignore the attributes in the reply.
    if (open->kernel_size.is_growth(status.st_size))
      fuse_lowlevel_notify_inval_inode(mount.session, number, -1, 0);
  }
}

bool spare_running_program(Request& request, fuse_ino_t node) {
  MountState& mount = request.mount;
  const auto open = mount.handles.open_inode(ino_of(node));
  Inode file;
  if (!open || !mount.share.cache().find_inode(open->ino(), file) ||
      !open->may_pages_lack(file.content_version))
    return false;
  const bool is_look = request.is_self_access()
                           ? mount.echoes.is_playing(request.thread)
                           : request.walk().call() && request.walk().call()->only_looks();
  return is_look && mount.handles.is_running(file.ino) &&
         fuse_lowlevel_notify_inval_inode(mount.session, node, -1, 0) == 0;
}

void tell_size(MountState& mount, Ino file) {
  const Result<Inode> saved = mount.share.inode(file);
  if (!saved) return;
  const auto open = mount.handles.open_inode(file);
  if (!open || !tell_of_growth(mount, *open, saved->size))
    tell_size_of_at_least(mount, file, saved->size);
}

void drop_old_pages(MountState& mount, OpenInode& open, Version content) {
  if (open.may_pages_lack(content) && mount.self_access.drop_pages(open.ino()))
    open.note_pages_show(content);
}

Status take_stores(Request& request, Ino file) {
  const Status taken = request.mount.page_keeper.write_back(file);
  if (taken || taken.error().code == ESTALE) return taken;
  if (taken.error().code == EMFILE) return Error{ENFILE};
  // The daemon cannot reach its own mount, as when that has been moved. Few files are mapped.
  return maps_shared(request.thread, uint64_t(file)) ? Error{EIO} : Status();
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
  operations.getattr = serve<get_attributes_or_openers>;
  operations.setattr = serve<set_attributes>;
  operations.access = serve<check_access>;
  operations.statfs = serve<report_space>;
}

}  // namespace ahead::client::mount
