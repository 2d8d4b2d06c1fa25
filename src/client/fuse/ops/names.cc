#include <charconv>
#include <cstdio>

#include "client/fuse/ops/kernel_checks.h"
#include "client/fuse/ops/operations.h"
#include "client/fuse/state/other_users.h"
#include "client/fuse/state/shared_host.h"
#include "wire/local/watch_probe.h"
#include "wire/protocol/named_links.h"
#include "wire/protocol/refused_naming.h"

namespace ahead::client::mount {
namespace {

Result<Node> node_of(Request& request, fuse_ino_t folder, const char* name, const Inode& inode) {
  static std::atomic<uint64_t> stand_ins = 0;
  const bool moved = folder != kByInodeNode && !request.is_self_access() &&
                     request.mount.dentries.saw({ino_of(folder), name}, inode.ino);
  const auto stand_in = [&](Node node) {
    node.alias = 1 + stand_ins++ % kStandIns;
    return node;
  };
  if (!inode.is_folder()) {
    if (!request.is_self_access() && request.walk().met_source_again())
      return stand_in({inode.ino});
    return Node{inode.ino};
  }
  const Node node{inode.ino, alias_of(folder)};
  if (!request.is_self_access() && request.walk().met_last_victim()) {
    // The kernel drops the folder's own name for it.
    for (MountState* user : request.mount.all_users())
      user->dentries.refused({ino_of(folder), name});
    return stand_in(node);
  }
  if (node.alias || !moved) return node;
  const Result<bool> may_move = request.walk().may_move_folder();
  AHEAD_TRY(may_move);
  return *may_move ? node : stand_in(node);
}

Status reply_entry(Request& request, fuse_ino_t folder, const char* name,
                   const Result<Inode>& inode) {
  // The kernel drops a name that is refused to one user for all of them, and getcwd then fails in
  // that folder until it is looked up again.
  if ((!inode || inode->ino == Ino::none) && request.mount.host && !request.is_self_access()) {
    for (MountState* user : request.mount.all_users()) {
      if (user == &request.mount) continue;
      if (inode) {
        user->dentries.saw({ino_of(folder), name}, Ino::none);
      } else {
        user->dentries.refused({ino_of(folder), name});
      }
    }
  }
  AHEAD_TRY(inode);
  DentryTracker& dentries = request.mount.dentries;
  if (inode->ino == Ino::none) {
    dentries.saw({ino_of(folder), name}, Ino::none);
    return Error{ENOENT};
  }
  const auto entry = entry_of(request, folder, name, *inode);
  AHEAD_TRY(entry);
  const bool placed = inode->is_folder() && !alias_of(entry->ino);
  if (placed) dentries.told(inode->ino, {ino_of(folder), name});
  if (!request.reply(fuse_reply_entry, &*entry) && placed) dentries.forgot(inode->ino, 1);
  return {};
}

Status reply_found(Request& request, fuse_ino_t folder, const char* name,
                   const Result<Inode>& inode) {
  if (inode && inode->ino != Ino::none && !request.is_self_access()) {
    const std::optional<SystemCall>& call = request.walk().call();
    const Place place{ino_of(folder), name};
    if (call && call->watches && !request.walk().passes_through())
      AHEAD_TRY(request.mount.watchers.note_watch(*inode, place));
    const bool may_open = inode->is_file() && (!call || call->runs || call->opens_for);
    if (may_open && !request.mount.echoes.note_opening(inode->ino, place, request.thread) && call &&
        !request.walk().may_be_last())
      return request.walk().start_again();
  }
  return reply_entry(request, folder, name, inode);
}

// The servers would let this client have a colleague's removed file, since it was shown the file
// while it had a name. But that is meant for programs that have it open. Only a job knows what it
// has open, so while one runs, it may be any.
bool is_removed_and_closed(Request& request, const Inode& inode) {
  Share& share = request.mount.share;
  return inode.links == 0 && !request.mount.handles.open_inode(inode.ino) &&
         !(request.is_self_access() && request.mount.kernel_files.find(inode.ino)) &&
         (request.is_self_access() || (!share.user().owns(inode) && !share.client().has_jobs()));
}

// The size leaves out nothing that the kernel has heard of.
Status look_up_at_once(Request& request, std::string_view name) {
  MountState& mount = request.mount;
  const Ino ino{strtoull(&name[name.rfind('-') + 1], nullptr, 10)};
  const std::optional<Inode> inode = rough_attributes_on_host(mount, ino);
  if (!inode) return Error{ENOENT};
  fuse_entry_param entry{.ino = number_of({ino}), .attr = rough_status_of(request, *inode)};
  if (name.starts_with(SelfAccess::kToGrow)) {
    widen_mode(mount, entry.attr);
  } else {
    withhold_growth(mount, entry.ino, entry.attr);
  }
  request.reply(fuse_reply_entry, &entry);
  return {};
}

Status reply_mirror(Request& request, const Result<Inode>& inode) {
  MountState& mount = request.mount;
  AHEAD_TRY(inode);
  AHEAD_TRY(judge_access(mount, *inode, R_OK));
  AHEAD_TRY(mount.watchers.note_mirror(*inode, mount.local_uid));
  AHEAD_TRY(mount.host->revoked_users().admit_listener(request, inode->mode));
  const fuse_entry_param entry = mount.common->mirrors.entry_for(mount.parts, *inode);
  if (!request.reply(fuse_reply_entry, &entry)) mount.common->mirrors.forget(entry.ino, 1);
  return {};
}

Status look_up_by_number(Request& request, const char* name) {
  if (strcmp(name, kWasNamingRefused) == 0)
    return Error{std::exchange(request.walk().was_naming_refused, false) ? kNamingWasRefused
                                                                         : ENOENT};
  if (!request.mount.watchers.can_tell() && strcmp(name, kWatchProbe) == 0)
    return Error{EOPNOTSUPP};
  if (request.is_self_access() && std::string_view(name).starts_with(SelfAccess::kAtOnce))
    return look_up_at_once(request, name);
  const bool is_mirror = std::string_view(name).starts_with(kMirrorPrefix);
  if (const char* dash = strrchr(name, '-'); dash && (is_mirror || request.is_self_access()))
    name = dash + 1;
  uint64_t number = 0;
  if (*std::from_chars(name, name + strlen(name), number).ptr) return Error{ENOENT};
  // Others' look-ups in this folder can have to wait for this one.
  if (Inode cached; !request.mount.share.cache().find_inode(Ino{number}, cached) &&
                    request.mount.share.client().is_unknown(volume_of(Ino{number})))
    return Error{ESTALE};
  const Result<Inode> inode = request.is_self_access() ? request.mount.share.inode(Ino{number})
                                                       : request.walk().look_up(Ino{number});
  // One that is gone gives ESTALE, since the servers say the same of one that is out of reach.
  if (inode && is_removed_and_closed(request, *inode)) return Error{ENOENT};
  return is_mirror ? reply_mirror(request, inode) : reply_found(request, kByInodeNode, name, inode);
}

Status look_up(Request& request, fuse_ino_t folder, const char* name) {
  if (strlen(name) > kMaxName) return Error{ENAMETOOLONG};
  if (const auto echo = request.is_self_access()
                            ? request.mount.echoes.answer(request.thread, {ino_of(folder), name})
                            : std::nullopt) {
    if (echo->ino == 0) return Error{ENOENT};
    return request.reply(fuse_reply_entry, &*echo), Status();
  }
  if (folder == kByInodeNode) return look_up_by_number(request, name);
  if (folder == FUSE_ROOT_ID && (strcmp(name, kByInodeFolder) == 0 || name == private_folder())) {
    // The kernel keeps these names, so that the daemon's own calls need no lock on the root.
    const fuse_entry_param entry = {.ino = name == private_folder() ? kPrivateNode : kByInodeNode,
                                    .attr = by_inode_status(),
                                    .entry_timeout = INT32_MAX};
    request.reply(fuse_reply_entry, &entry);
    return {};
  }
  if (!request.is_self_access() && request.walk({ino_of(folder), name}).may_hold_move_lock(name))
    request.note_move_lock(ino_of(folder));
  return reply_found(request, folder, name,
                     request.is_self_access() ? request.mount.share.name(ino_of(folder), name)
                                              : request.walk().look_up(ino_of(folder), name));
}

void forget(fuse_req_t request, fuse_ino_t number, uint64_t times) {
  MountState& mount = *static_cast<MountState*>(fuse_req_userdata(request));
  if (Mirrors::is_mirror(number)) mount.common->mirrors.forget(number, times);
  if (SyncBarriers::is_barrier(number)) return fuse_reply_none(request);
  if (const Node node = node_at(number); node.alias == 0) {
    mount.kernel_files.forget(node.ino, times);
    for (MountState* user : mount.all_users()) user->dentries.forgot(node.ino, times);
  }
  fuse_reply_none(request);
}

// A symlink never changes, so its target needs no confirming.
Status read_link(Request& request, fuse_ino_t node) {
  const Result<Inode> link = request.mount.share.inode(ino_of(node));
  AHEAD_TRY(link);
  std::string target(link->size, '\0');
  AHEAD_TRY(request.mount.share.client().read(*link, 0, target));
  AHEAD_TRY(request.walk().settle());
  request.walk().follow(target);
  request.reply(fuse_reply_readlink, target.c_str());
  return {};
}

Status make_node(Request& request, fuse_ino_t folder, const char* name, mode_t mode, dev_t) {
  if (request.is_self_access()) {
    const fuse_entry_param echo = Echoes::phantom(S_ISDIR(mode));
    return request.reply(fuse_reply_entry, &echo), Status();
  }
  if (MountTraits::does_kernel_check && S_ISSOCK(mode))
    AHEAD_TRY(request.mount.host->revoked_users().admit_listener(request, mode));
  return reply_entry(request, folder, name, create_inode(request, folder, name, mode));
}

Status make_folder(Request& request, fuse_ino_t folder, const char* name, mode_t mode) {
  return make_node(request, folder, name, S_IFDIR | mode, 0);
}

Status make_symlink(Request& request, const char* target, fuse_ino_t folder, const char* name) {
  return reply_entry(request, folder, name,
                     create_inode(request, folder, name, S_IFLNK | 0777, target));
}

// An earlier loss stops only the writer, so that a log can still be rotated.
Status report_own_loss(Request& request, Ino ino) {
  MountState& mount = request.mount;
  Status saved = mount.handles.report_writers_loss(ino);
  if (!saved && mount.share.client().held_locks().is_open_in_family(request.thread, ino))
    return saved;
  return {};
}

// A new version is often given its name while it is still open. Whoever finds the name must find
// the bytes, and an old version must not give way to one whose writes are being lost.
Status save_before_naming(Request& request, Ino ino, bool replaces = false) {
  AHEAD_TRY(request.mount.share.await_earlier_writes(ino));
  if (const auto kernel = request.mount.kernel_files.find(ino); kernel && request.mount.host) {
    AHEAD_TRY(take_stores(request, ino));
    kernel->drain_all_but(request.mount.handles.open_inode(ino).get());
  }
  if (const auto open = request.mount.handles.open_inode(ino)) {
    const uint64_t losses = open->losses();
    AHEAD_TRY(take_stores(request, ino));
    open->drain();
    AHEAD_TRY(open->report_loss_since(losses, {}));
    AHEAD_TRY(report_own_loss(request, ino));
  }
  return untold_losses(request.mount).report(ino, replaces);
}

// During another thread's fsync or truncation, the kernel holds the file's lock and keeps its pages
// back. Before Linux 6.16 nothing waits for those, so we wait for the lock and then look again.
Status take_stores_below(Request& request, Ino file) {
  AHEAD_TRY(take_stores(request, file));
  // If the rename names that file, its own caller has the lock.
  if (request.mount.first.sync_barriers.does_kernel_await_pages() ||
      request.walk().has_reached(file))
    return {};
  // This fails only if the daemon cannot reach its own mount, which take_stores() judges.
  std::ignore = request.mount.self_access.ask_between_writes(file);
  return take_stores(request, file);
}

Status save_before_moving(Request& request, Ino folder, const char* name, bool replaces) {
  const CacheView cache = request.mount.share.cache();
  const std::optional<Ino> ino = cache.find_name(folder, name);
  if (Inode moved; ino && cache.find_inode(*ino, moved) && !moved.is_folder())
    return save_before_naming(request, *ino, replaces);
  // It is not known which files are in a folder. Another volume may be down.
  for (const Ino file : request.mount.share.client().earlier_writes().files()) {
    if (volume_of(file) == volume_of(folder))
      AHEAD_TRY(request.mount.share.await_earlier_writes(file));
  }
  for (const auto& open : request.mount.handles.open_inodes()) {
    if (volume_of(open->ino()) != volume_of(folder)) continue;
    if (request.mount.handles.may_have_stores(open->ino()) && (!ino || open->may_be_within(*ino)))
      AHEAD_TRY(take_stores_below(request, open->ino()));
    open->drain();
    Status saved = open->losses() == 0 ? Status() : report_own_loss(request, open->ino());
    if (saved) continue;
    const Result<Inode> moved = request.mount.share.name(folder, name);
    if (!moved || open->may_be_within(moved->ino)) return saved;
  }
  return ino ? untold_losses(request.mount)
                   .report_below(request.mount.share, *ino, !request.mount.host)
             : Status();
}

// In an outage the error may not be a loss, and a job must not hand it to its program.
Status note_if_refused(Request& request, Ino near, Status saved) {
  request.walk().was_naming_refused =
      !saved && saved.error().code == EIO && !request.mount.share.client().is_cut_off(near);
  return saved;
}

Status make_link(Request& request, fuse_ino_t node, fuse_ino_t folder, const char* name) {
  Share& share = request.mount.share;
  Ino file = ino_of(node);
  AHEAD_TRY(note_if_refused(request, file, save_before_naming(request, file)));
  const std::shared_ptr<KernelFile> open = request.mount.kernel_files.find(file);
  const Place source = request.walk().source_of(file);
  Mutation link{.verb = Verb::link, .ino = file, .folder = ino_of(folder), .name = name};
  if (!(open && open->awaits_name) &&
      share.client().version_of(volume_of(file)) >= kNamedLinksVersion) {
    link.flags = kOnlyIfNamed;
    // The kernel accepts another inode in the answer, but not another type.
    link.to_folder = source.folder, link.to_name = source.name;
  }
  AHEAD_TRY(request.change({link}));
  if (open) open->awaits_name = false;
  if (Inode now;
      link.to_folder != Ino::none &&
      share.cache().find_inode(share.cache().find_name(link.folder, name).value_or(file), now) &&
      now.is_file())
    file = now.ino;
  return reply_entry(request, folder, name, share.inode(file));
}

template <uint32_t flags>
Status remove_name(Request& request, fuse_ino_t folder, const char* name) {
  if (request.is_self_access()) return request.mount.echoes.admit(request.thread);
  request.unlinking = request.mount.common->unlinks.begin(request.mount.share, request.thread,
                                                          ino_of(folder), name);
  AHEAD_TRY(request.change(
      {{.verb = Verb::remove, .flags = flags, .folder = ino_of(folder), .name = name}}));
  if (flags & Mutation::kFolder) request.mount.dentries.removed({ino_of(folder), name});
  return {};
}

Status move_name(Request& request, fuse_ino_t folder, const char* name, fuse_ino_t to_folder,
                 const char* to_name, unsigned flags) {
  if (request.is_self_access()) return request.mount.echoes.admit(request.thread);
  if (flags & ~(RENAME_NOREPLACE | RENAME_EXCHANGE)) return Error{EINVAL};
  if (to_folder == FUSE_ROOT_ID && strcmp(to_name, kByInodeFolder) == 0) return Error{EPERM};
  if (folder != to_folder) request.note_move_lock(ino_of(folder));
  const bool replaces =
      request.mount.share.cache().find_name(ino_of(to_folder), to_name) != Ino::none;
  Status saved = save_before_moving(request, ino_of(folder), name, replaces);
  if (saved && (flags & RENAME_EXCHANGE))
    saved = save_before_moving(request, ino_of(to_folder), to_name, true);
  AHEAD_TRY(note_if_refused(request, ino_of(folder), saved));
  if (flags == 0)
    request.unlinking = request.mount.common->unlinks.begin(request.mount.share, request.thread,
                                                            ino_of(to_folder), to_name);
  AHEAD_TRY(request.change({{.verb = Verb::rename,
                             .flags = (flags & RENAME_NOREPLACE ? Mutation::kNoReplace : 0u) |
                                      (flags & RENAME_EXCHANGE ? Mutation::kExchange : 0u),
                             .folder = ino_of(folder),
                             .name = name,
                             .to_folder = ino_of(to_folder),
                             .to_name = to_name}}));
  const Place from{ino_of(folder), name}, to{ino_of(to_folder), to_name};
  if (const std::optional<Ino> moved = request.mount.share.cache().find_name(to.folder, to.name)) {
    if (const auto open = request.mount.handles.open_inode(*moved)) open->note_place(to);
  }
  if (alias_of(folder) || alias_of(to_folder)) {
    for (const Place& place : {from, to}) request.mount.dentries.saw(place, Ino::none);
  } else {
    request.mount.dentries.renamed(from, to, flags & RENAME_EXCHANGE);
  }
  return {};
}

// What is found in a snapshot's folder belongs to that snapshot, whatever the cache has of it.
Result<uint32_t> snapshot_id_for(Request& request, fuse_ino_t folder, const Inode& found) {
  if (!is_frozen(found.ino)) return 0u;
  if (const uint32_t id = snapshot_id_at(folder)) {
    if (snapshot_id_of(found) > id) return Error{ESTALE};
    return id;
  }
  if (request.is_self_access()) return snapshot_id_of(found);
  const Result<Inode> confirmed = request.walk().confirmed(found.ino, Aspect::access);
  AHEAD_TRY(confirmed);
  return snapshot_id_of(*confirmed);
}

}  // namespace

Result<fuse_entry_param> entry_of(Request& request, fuse_ino_t folder, const char* name,
                                  const Inode& inode) {
  auto status = status_of(request, inode);
  AHEAD_TRY(status);
  const Result<Node> node = node_of(request, folder, name, inode);
  AHEAD_TRY(node);
  const Result<uint32_t> snapshot_id = snapshot_id_for(request, folder, inode);
  AHEAD_TRY(snapshot_id);
  const fuse_ino_t number = number_of(*node, *snapshot_id);
  withhold_growth(request.mount, number, *status);
  if (!inode.is_folder() && !node->alias) request.mount.kernel_files.note_known(inode.ino);
  if (inode.is_file()) spare_running_program(request, number);
  return fuse_entry_param{.ino = number, .attr = *status};
}

Result<Inode> create_inode(Request& request, fuse_ino_t folder, const char* name, mode_t mode,
                           std::string_view target) {
  if (folder == kByInodeNode) return Error{EACCES};
  const Result<Ino> ino = request.mount.share.client().new_ino(ino_of(folder));
  AHEAD_TRY(ino);
  std::vector<Mutation> changes = {{.verb = Verb::create,
                                    .ino = *ino,
                                    .folder = ino_of(folder),
                                    .name = name,
                                    .mode = mode,
                                    .data = target}};
  changes.front() = under_umask(changes.front(), request.umask);
  // As after `newgrp`. On a workstation the daemon's own group stands for the credentials'.
  const Identity& user = request.mount.share.user();
  if (request.group != user.gid && (request.mount.host || request.group != ::getegid())) {
    const Result<Inode> parent = presume_access(request, ino_of(folder), X_OK);
    AHEAD_TRY(parent);
    if (user.in_group(request.group) && !(parent->mode & S_ISGID))
      changes.push_back(regrouping_of(changes.front(), *parent, request.group));
  }
  AHEAD_TRY(request.change(std::move(changes)));
  return request.mount.share.inode(*ino);
}

void add_name_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = serve<look_up>;
  operations.forget = forget;
  operations.readlink = serve<read_link>;
  operations.mknod = serve<make_node>;
  operations.mkdir = serve<make_folder>;
  operations.symlink = serve<make_symlink>;
  operations.link = serve<make_link>;
  operations.unlink = serve<remove_name<0>>;
  operations.rmdir = serve<remove_name<Mutation::kFolder>>;
  operations.rename = serve<move_name>;
}

}  // namespace ahead::client::mount
