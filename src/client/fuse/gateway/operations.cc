// The FUSE operations of a gateway's mount. Those that keep nothing for a thread or an open file
// are the ordinary mount's.
#include "client/fuse/ops/operations.h"

#include <fcntl.h>

#include "client/fuse/gateway/export.h"
#include "wire/protocol/named_links.h"

namespace ahead::client::mount {
namespace {

const fuse_lowlevel_ops& ordinary() {
  static const fuse_lowlevel_ops operations = [] {
    fuse_lowlevel_ops all{};
    add_name_operations(all);
    add_attribute_operations(all);
    add_folder_operations(all);
    add_xattr_operations(all);
    return all;
  }();
  return operations;
}

// As the servers have it now.
//
// ESTALE makes an NFS client give the file up for all its users, so one who is merely shut out
// gets EACCES. It also makes the client look the name up again, and so find the file by which a
// colleague has replaced a removed one.
Result<Inode> current(Request& request, fuse_ino_t node) {
  ExportState& state = ExportState::of(request);
  Result<Inode> inode = request.walk().confirmed(Ino{node});
  const bool is_out_of_reach = !inode && inode.error().code == ESTALE;
  if (is_out_of_reach) inode = state.share.client().outline(Ino{node});
  AHEAD_TRY(inode);
  AHEAD_TRY(state.nodes.check_generation(*inode));
  if (inode->links == 0 && !state.files.is_open(inode->ino)) return Error{ESTALE};
  return is_out_of_reach ? Error{EACCES} : inode;
}

Status check_locks_are_held(Request& request, const Inode& file) {
  Share& share = request.mount.share;
  if (ExportState::of(request).files.is_fenced(share, file.ino)) return Error{EIO};
  const auto locks = ExportState::of(request).files.locks_of(share, file.ino);
  if (!locks) return {};
  StepWriter steps;
  steps.add(guess_about(file, Aspect::access));
  const Result<Verdict> verdict = share.submit(std::move(steps), locks->guards()).get();
  return verdict && (passed(*verdict) || first_error(*verdict) == 0) ? Status() : Error{EIO};
}

// The NFS server checks its caller's rights before each read, and so comes here first.
Status get_attributes(Request& request, fuse_ino_t node) {
  const Result<Inode> inode = current(request, node);
  AHEAD_TRY(inode);
  ExportState& state = ExportState::of(request);
  const struct stat status = state.nodes.status_for(*inode, request.thread);
  if (state.nodes.has_pages(inode->ino) && !check_locks_are_held(request, *inode))
    state.nodes.doubt_pages(inode->ino);
  state.nodes.drop_doubted_pages(
      inode->ino, [&] { fuse_lowlevel_notify_inval_inode(state.session, node, 0, 0); });
  request.reply(fuse_reply_attr, &status, 0.0);
  return {};
}

Status reply_entry(Request& request, const Result<Inode>& inode) {
  AHEAD_TRY(inode);
  if (inode->ino == Ino::none) return Error{ENOENT};
  const fuse_entry_param entry = ExportState::of(request).nodes.entry_for(*inode);
  request.reply(fuse_reply_entry, &entry);
  return {};
}

// On which an NFS client sends its request again, or the kernel begins a local call again.
Error try_again(const Request& request) {
  return {is_nfs_thread(request.thread) ? EAGAIN : ESTALE};
}

// If a rename's two names lead to one file, the kernel reports success and asks nothing. That is
// wrong if a colleague has just made the same move. After an error about a name that it had cached,
// the kernel asks once more at once.
Result<Inode> look_up_unless_just_moved(Request& request, const Place& place) {
  LastLookUps& look_ups = ExportState::of(request).look_ups;
  const LastLookUps::LookUp last = look_ups.take(request.thread);
  if (last.was_refused && last.place == place) return try_again(request);
  Result<Inode> found = request.walk().look_up(place.folder, place.name);
  if (!found || found->ino == Ino::none) return found;
  bool has_moved = false;
  if (found->ino == last.found.ino && place != last.place) {
    const Result<Inode> still = request.mount.share.fresh_name(last.place.folder, last.place.name);
    has_moved = !still || still->ino != found->ino;
  }
  look_ups.keep(request.thread, {place, *found, has_moved});
  return has_moved ? try_again(request) : found;
}

Status look_up(Request& request, fuse_ino_t folder, const char* name) {
  if (strlen(name) > kMaxName) return Error{ENAMETOOLONG};
  // Our own clients would never see a file that was given this name.
  if (folder == FUSE_ROOT_ID && strcmp(name, kByInodeFolder) == 0) return Error{EPERM};
  return reply_entry(request, look_up_unless_just_moved(request, {Ino{folder}, name}));
}

Status make(Request& request, fuse_ino_t folder, const char* name, mode_t mode,
            std::string_view target = {}) {
  const Result<Inode> made = create_inode(request, folder, name, mode, target);
  ExportState::of(request).nodes.note_change(Ino{folder}, request.thread, bool(made));
  // A colleague has made it since the kernel looked. That is no error for an open without O_EXCL,
  // of which we are not told. The NFS client tries again after EAGAIN, and then meets the file.
  if (!made && made.error().code == EEXIST && S_ISREG(mode)) return Error{EAGAIN};
  return reply_entry(request, made);
}

Status make_node(Request& request, fuse_ino_t folder, const char* name, mode_t mode, dev_t) {
  return make(request, folder, name, mode);
}

Status make_folder(Request& request, fuse_ino_t folder, const char* name, mode_t mode) {
  return make(request, folder, name, S_IFDIR | mode);
}

Status make_symlink(Request& request, const char* target, fuse_ino_t folder, const char* name) {
  return make(request, folder, name, S_IFLNK | 0777, target);
}

// The kernel marks as dead the folder that it last found under a name that it removes or replaces.
Status change_names(Request& request, const Mutation& change) {
  const LastLookUps::LookUp last = ExportState::of(request).look_ups.take(request.thread);
  request.walk().recall(last.place, last.found);
  Status made = request.change({change});
  for (const Ino folder : std::set{change.folder, change.to_folder}) {
    if (folder != Ino::none)
      ExportState::of(request).nodes.note_change(folder, request.thread, bool(made));
  }
  if (!made && made.error().code == ESTALE && last.found.is_folder()) {
    const Result<Inode> now = request.mount.share.fresh_name(last.place.folder, last.place.name);
    if (now && now->ino != last.found.ino) return try_again(request);
  }
  return made;
}

Status make_link(Request& request, fuse_ino_t node, fuse_ino_t folder, const char* name) {
  const bool can_ask =
      request.mount.share.client().version_of(volume_of(Ino{node})) >= kNamedLinksVersion;
  AHEAD_TRY(change_names(request, {.verb = Verb::link,
                                   .flags = can_ask ? kOnlyIfNamed : 0u,
                                   .ino = Ino{node},
                                   .folder = Ino{folder},
                                   .name = name}));
  return reply_entry(request, request.mount.share.inode(Ino{node}));
}

template <uint32_t flags>
Status remove_name(Request& request, fuse_ino_t folder, const char* name) {
  return change_names(request,
                      {.verb = Verb::remove, .flags = flags, .folder = Ino{folder}, .name = name});
}

Status move_name(Request& request, fuse_ino_t folder, const char* name, fuse_ino_t to_folder,
                 const char* to_name, unsigned flags) {
  if (flags != 0) return Error{EINVAL};  // NFS has none
  if (folder != to_folder) request.note_move_lock(Ino{folder});
  return change_names(request, {.verb = Verb::rename,
                                .folder = Ino{folder},
                                .name = name,
                                .to_folder = Ino{to_folder},
                                .to_name = to_name});
}

// NFS does not say whose lock a write relies on, so all of its user's on that file guard it.
//
// Nor do we hear of an open if the NFS server has the file open already. So whoever writes to a
// removed file may have only just opened it, and mean its successor: see open_file().
Status save(Request& request, Mutation change) {
  Share& share = request.mount.share;
  if (Inode file; share.cache().find_inode(change.ino, file) && file.links == 0)
    return Error{ESTALE};
  const auto locks = ExportState::of(request).files.locks_of(share, change.ino);
  if (ExportState::of(request).is_stopping) return Error{EIO};  // and has let go of the locks
  if (ExportState::of(request).files.is_fenced(share, change.ino)) return Error{EIO};
  change.time = share.client().now();
  StepWriter steps;
  steps.add(change);
  AHEAD_TRY(request.await_servers(change.ino));
  const Result<Verdict> verdict = request.deliver(change.ino, [&](const Expires& expires) {
    return share.submit(steps, locks ? locks->guards() : Guards{}, expires).get();
  });
  if (!verdict) return Error{EIO};
  if (passed(*verdict)) return {};
  if (first_error(*verdict) == ESTALE) AHEAD_TRY(current(request, fuse_ino_t(change.ino)));
  return Error{first_error(*verdict)};
}

// As on any NFS server, an owner may truncate a read-only file, which they may have open.
Status resize(Request& request, fuse_ino_t node, off_t size) {
  AHEAD_TRY(save(request, {.verb = Verb::resize, .ino = Ino{node}, .offset = uint64_t(size)}));
  return get_attributes(request, node);
}

// The NFS server's writes come a page at a time if they pass by the page cache. So they go through
// it where nothing can be read back.
Status open_file(Request& request, fuse_ino_t node, fuse_file_info* file) {
  const Result<Inode> inode = current(request, node);
  AHEAD_TRY(inode);
  // An NFS 4.1 client opens a cached name by its handle, and looks it up again only after ESTALE.
  if (inode->links == 0 && (file->flags & O_ACCMODE) != O_RDONLY) return Error{ESTALE};
  file->direct_io = (file->flags & O_ACCMODE) != O_WRONLY;
  OpenFiles& files = ExportState::of(request).files;
  files.open(request.mount.share, Ino{node});
  if (!request.reply(fuse_reply_open, file)) files.close(Ino{node});
  return {};
}

Status read_bytes(Request& request, fuse_ino_t node, size_t size, off_t offset,
                  fuse_file_info* through) {
  // A read that passes by the page cache names its caller's locks.
  if (through->lock_owner == 0) ExportState::of(request).nodes.note_pages(Ino{node});
  Client& client = request.mount.share.client();
  const Identity& user = client.user();
  const auto buffer = std::make_unique_for_overwrite<char[]>(size);
  for (std::optional<Inode> successor;;) {
    const Result<Inode> file = successor ? *successor : current(request, node);
    AHEAD_TRY(file);
    if (!user.owns(*file) && !user.may(R_OK, *file) && !user.may(X_OK, *file)) return Error{EACCES};
    const Result<size_t> length = client.read(*file, offset, {buffer.get(), size});
    if (!length && length.error().code == ESTALE) {
      successor = client.successor_of(*file, offset);
      continue;
    }
    AHEAD_TRY(length);
    AHEAD_TRY(check_locks_are_held(request, *file));
    request.reply(fuse_reply_buf, buffer.get(), *length);
    return {};
  }
}

Status write_bytes(Request& request, fuse_ino_t node, const char* bytes, size_t size, off_t offset,
                   fuse_file_info* through) {
  if (through->lock_owner == 0) ExportState::of(request).nodes.note_pages(Ino{node});
  AHEAD_TRY(save(
      request,
      {.verb = Verb::write, .ino = Ino{node}, .offset = uint64_t(offset), .data = {bytes, size}}));
  request.reply(fuse_reply_write, size);
  return {};
}

Status take_lock(Request& request, fuse_ino_t, Mutation lock) {
  AHEAD_TRY(request.set_interruptible(Interruptible::no));
  return ExportState::of(request).files.lock(&request.mount.share, request.thread, lock);
}

// In anybody's name: the NFS server also does this for a client that has gone.
void unlock(fuse_req_t request, const Mutation& lock) {
  const Status done =
      ExportState::of(request).files.lock(nullptr, fuse_req_ctx(request)->pid, lock);
  fuse_reply_err(request, done ? 0 : done.error().code);
}

Status test_lock(Request& request, fuse_ino_t node, fuse_file_info* file, struct flock* range) {
  const auto held = ExportState::of(request).files.test_lock(
      request.mount.share, lock_request(node, file->lock_owner, *range));
  AHEAD_TRY(held);
  const struct flock answer = range_of(held->value_or(HeldLock{.type = F_UNLCK}));
  request.reply(fuse_reply_lock, &answer);
  return {};
}

// The NFS server opens a folder anew for each part of a listing, so a place is a name's hash.
Status open_folder(Request& request, fuse_ino_t node, fuse_file_info* file) {
  AHEAD_TRY(presume_access(request, Ino{node}, R_OK));
  const auto handle = request.mount.handles.open(Ino{node}, node, O_RDONLY);
  handle->cookie_seed = 0;
  file->fh = static_cast<uint64_t>(handle->id);
  if (!request.reply(fuse_reply_open, file)) request.mount.handles.close(handle->id);
  return {};
}

template <auto operation, class... Arguments>
Status repeatable(Request& request, Arguments... arguments) {
  AHEAD_TRY(request.note_repeatable());
  return operation(request, arguments...);
}

template <auto operation, class... Arguments>
void serve_repeatable(fuse_req_t raw, Arguments... arguments) {
  serve<repeatable<operation, Arguments...>>(raw, arguments...);
}

// Those that HandleDecoder may answer instead.
void add_decoded_operations(fuse_lowlevel_ops& all) {
  all.lookup = [](fuse_req_t raw, fuse_ino_t folder, const char* name) {
    if (!ExportState::of(raw).decoder.look_up(raw, Ino{folder}, name))
      serve_repeatable<look_up>(raw, folder, name);
  };
  all.getattr = [](fuse_req_t raw, fuse_ino_t node, fuse_file_info*) {
    if (!ExportState::of(raw).decoder.get_attributes(raw, Ino{node}))
      serve_repeatable<get_attributes>(raw, node);
  };
  all.getxattr = [](fuse_req_t raw, fuse_ino_t node, const char* name, size_t room) {
    if (!ExportState::of(raw).decoder.get_xattr(raw)) ordinary().getxattr(raw, node, name, room);
  };
  all.opendir = [](fuse_req_t raw, fuse_ino_t node, fuse_file_info* file) {
    if (!ExportState::of(raw).decoder.open_folder(raw, file)) serve<open_folder>(raw, node, file);
  };
  all.readdir = [](fuse_req_t raw, fuse_ino_t node, size_t size, off_t at, fuse_file_info* file) {
    if (!ExportState::of(raw).decoder.read_folder(raw, at, *file))
      ordinary().readdir(raw, node, size, at, file);
  };
  all.releasedir = [](fuse_req_t raw, fuse_ino_t node, fuse_file_info* file) {
    file->fh == 0 ? void(fuse_reply_err(raw, 0)) : ordinary().releasedir(raw, node, file);
  };
}

void add_open_file_operations(fuse_lowlevel_ops& all) {
  all.open = serve_repeatable<open_file>;
  all.read = serve_repeatable<read_bytes>;
  all.write = serve_repeatable<write_bytes>;
  all.getlk = serve<test_lock>;
  all.setlk = [](fuse_req_t raw, fuse_ino_t node, fuse_file_info* file, struct flock* range, int) {
    const Mutation lock = lock_request(node, file->lock_owner, *range);
    lock.mode == F_UNLCK ? unlock(raw, lock) : serve<take_lock>(raw, node, lock);
  };
  all.flush = [](fuse_req_t raw, fuse_ino_t node, fuse_file_info* file) {
    unlock(raw, lock_request(node, file->lock_owner, {.l_type = F_UNLCK}));
  };
  all.release = [](fuse_req_t raw, fuse_ino_t node, fuse_file_info*) {
    ExportState::of(raw).files.close(Ino{node});
    fuse_reply_err(raw, 0);
  };
}

}  // namespace

fuse_lowlevel_ops export_operations() {
  fuse_lowlevel_ops all{};
  add_xattr_operations(all);
  add_decoded_operations(all);
  add_open_file_operations(all);
  all.forget = [](fuse_req_t raw, fuse_ino_t node, uint64_t look_ups) {
    ExportState::of(raw).nodes.forget(Ino{node}, look_ups);
    ordinary().forget(raw, node, look_ups);
  };
  all.setattr = [](fuse_req_t raw, fuse_ino_t node, struct stat* wanted, int which,
                   fuse_file_info*) {
    ExportedNodes& nodes = ExportState::of(raw).nodes;
    if (which & FUSE_SET_ATTR_SIZE) {
      serve_repeatable<resize>(raw, node, wanted->st_size);
    } else {
      ordinary().setattr(raw, node, wanted, which, nullptr);
    }
    nodes.doubt_pages(Ino{node});  // the answer may have had the time of a colleague's write
  };
  all.readlink = ordinary().readlink;
  all.statfs = ordinary().statfs;
  all.mknod = serve<make_node>;
  all.mkdir = serve<make_folder>;
  all.symlink = serve<make_symlink>;
  all.link = serve<make_link>;
  all.unlink = serve<remove_name<0>>;
  all.rmdir = serve<remove_name<Mutation::kFolder>>;
  all.rename = serve<move_name>;
  return all;
}

}  // namespace ahead::client::mount
