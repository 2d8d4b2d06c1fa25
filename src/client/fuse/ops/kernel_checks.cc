#include "client/fuse/ops/kernel_checks.h"

#include <algorithm>

#include "client/daemon/local_user.h"
#include "client/fuse/ops/operations.h"
#include "client/fuse/state/other_users.h"
#include "client/fuse/state/shared_host.h"

namespace ahead::client::mount {
namespace {

// The kernel then keeps nothing of the replies that are on their way for that inode.
void keep_from_inode(Request& request, fuse_ino_t node) {
  fuse_lowlevel_notify_inval_inode(request.mount.session, node, -1, 0);
}

// Root passes every check. The daemon's own calls are made for requests that hold the kernel's
// locks, or in an outage, so they wait for nothing.
Status answer_own_check(Request& request, fuse_ino_t node) {
  MountState& mount = request.mount;
  std::optional<Inode> inode = rough_attributes_on_host(mount, ino_of(node));
  if (!inode) AHEAD_TRY(assign(inode.emplace(), mount.share.inode(ino_of(node))));
  struct stat status = rough_status_of(request, *inode);
  withhold_growth(mount, node, status);
  request.reply(fuse_reply_attr, &status, 0.0);
  return {};
}

// Whether the kernel will let the caller on by that inode, to a request that confirms it.
bool is_sure_to_pass(Request& request, const Inode& cached, Walk::Stage stage) {
  const std::optional<Inode> newer = newer_on_host(request.mount, cached);
  if (newer && newer->access_version != cached.access_version) return false;
  const Identity& user = request.mount.share.user();
  if (stage == Walk::Stage::searching) return user.may(X_OK, cached);
  const SystemCall& call = *request.walk().call();
  if (call.opens_folder) return user.may(R_OK | X_OK, cached);
  const bool changes = !call.paths.empty() && call.paths[0].goal != Goal::none;
  if (!changes || request.walk().is_doomed()) return false;
  // The kernel also compares owners, as for a chmod of ".".
  if (call.paths[0].goal == Goal::set_attributes && user.uid != cached.uid) return false;
  return cached.is_folder() ? user.may(W_OK | X_OK, cached)
                            : cached.is_file() && user.may(R_OK | W_OK, cached);
}

Result<Inode> inode_to_judge_by(Request& request, const Inode& cached, Walk::Stage stage) {
  if (is_sure_to_pass(request, cached, stage)) return cached;
  Walk& walk = request.walk();
  // `link` gives EPERM for any error here. The look-up of another user's file has confirmed it.
  if (const auto& paths = walk.call()->paths;
      cached.is_file() && !paths.empty() && paths[0].goal == Goal::link_source)
    return cached;
  if (walk.is_doomed()) return walk.give_up_doomed();
  Result<Inode> confirmed = walk.confirmed(cached.ino, Aspect::access);
  // The kernel ignores this reply if another has come during the round trip, with the old mode.
  const SystemCall& call = *walk.call();
  if (confirmed && confirmed->access_version > cached.access_version && !walk.may_be_last() &&
      !call.paths.empty() && !call.on_descriptor)
    return walk.start_again();
  return confirmed;
}

// What the call does with its last name, if no request follows by which it could be refused.
int unasked_rights(const SystemCall& call, const Inode& inode) {
  return S_ISFIFO(inode.mode) && call.opens_for ? call.opens_for : call.tests_for;
}

bool may_kernel_refuse_reopening(Request& request, const Inode& file) {
  const SystemCall& call = *request.walk().call();
  const int rights = call.opens_for;
  const Identity& user = request.mount.share.user();
  if (!file.is_file() || rights == 0 ||
      call.paths[0].text.find(kByInodeFolder) == std::string::npos)
    return false;
  if (!user.may(rights, file)) return user.owns(file) && request.walk().came_by_number(file.ino);
  if (request.user == 0) return false;
  if (request.user == file.uid) return (file.mode >> 6 & rights) != mode_t(rights);
  if (!file.has_list() && (file.mode & file.mode >> 3 & rights) == mode_t(rights)) return false;
  const auto login = LocalUser::of_thread(request.user, request.group, request.thread).groups;
  const auto is_in_login = [&](gid_t group) { return std::ranges::count(login, group) > 0; };
  const auto is_on_share = [&](gid_t group) { return user.in_group(group); };
  return request.user != user.uid || !is_in_login(user.gid) ||
         !std::ranges::all_of(std::span(user.groups).first(user.group_count), is_in_login) ||
         !std::ranges::all_of(login, is_on_share);
}

// Each write that ends makes the kernel ignore the replies that are on their way, so a check of a
// busy file would go by the mode from before a chmod on another machine.
void tell_mode(MountState& mount, const Inode& file, mode_t mode, bool is_new) {
  constexpr int kTries = 100;
  const auto open = mount.kernel_files.find(file.ino);
  if (!is_new && (!open || !mount.kernel_files.has_writers(file.ino) ||
                  open->mode_told_at == file.access_version))
    return;
  for (int tries = 0; tries < kTries; tries++) {
    const Result<KernelInode> told = mount.self_access.inode_of(file.ino, SelfAccess::kAtOnce);
    if (!told) return;
    if (told->mode != mode) continue;
    if (open) open->mode_told_at = file.access_version;
    return;
  }
}

// The kernel lets anybody watch a widened folder, so whoever may be doing that must be able to list
// it.
Status guard_widened_folder(Request& request, Ino ino) {
  const std::optional<SystemCall>& call = request.walk().call();
  if (!request.mount.host->has_squashed_users() || (call && !call->watches)) return {};
  const Result<Inode> cached = request.mount.share.inode(ino);
  if (!cached || !cached->is_folder() || cached->uid != kNobody.uid) return {};
  const Result<Inode> folder = request.walk().confirmed(ino, Aspect::access);
  AHEAD_TRY(folder);
  return judge_access(request.mount, *folder, R_OK);
}

Status answer_check(Request& request, fuse_ino_t node, Walk::Stage stage) {
  MountState& mount = request.mount;
  Result<Inode> inode = mount.share.inode(ino_of(node));
  if (!inode && inode.error().code == ESTALE && stage == Walk::Stage::searching) {
    // The look-up that follows finds out whether the folder has been removed, moved or closed.
    const struct stat any_folder = by_inode_status();
    keep_from_inode(request, node);
    return request.reply(fuse_reply_attr, &any_folder, 0.0), Status();
  }
  AHEAD_TRY(inode);
  AHEAD_TRY(inode = inode_to_judge_by(request, *inode, stage));
  // The kernel lets root do anything, and goes by the groups of the caller's login.
  if (const int rights = unasked_rights(*request.walk().call(), *inode);
      rights != 0 && (stage == Walk::Stage::arrived || !inode->is_folder()))
    AHEAD_TRY(judge_access(mount, *inode, rights));
  const bool is_newly_wide =
      may_kernel_refuse_reopening(request, *inode) && mount.kernel_files.widen(inode->ino);
  if (inode->is_file()) {
    struct stat wanted = to_stat(*inode, 0);
    widen_mode(mount, wanted);
    tell_mode(mount, *inode, wanted.st_mode, is_newly_wide);
  }
  Result<struct stat> status = status_of(request, *inode);
  AHEAD_TRY(status);
  withhold_growth(mount, node, *status);
  if (inode->is_file()) spare_running_program(request, node);
  request.reply(fuse_reply_attr, &*status, 0.0);
  return {};
}

// A colleague has removed the source of a `link` since its look-up. For an error here the kernel
// would give EPERM, though the name may have a new file, which the servers judge and link.
bool answer_for_removed_source(Request& request, fuse_ino_t node) {
  const Walk& walk = request.walk();
  if (walk.source_of(ino_of(node)).folder == Ino::none ||
      walk.call()->paths[0].goal != Goal::link_source)
    return false;
  const struct stat as_found = to_stat(walk.last_file(), 0);
  keep_from_inode(request, node);
  return request.reply(fuse_reply_attr, &as_found, 0.0), true;
}

}  // namespace

Result<bool> answer_if_check(Request& request, fuse_ino_t node) {
  if (!MountTraits::does_kernel_check || node == kByInodeNode) return false;
  if (request.is_self_access()) {
    AHEAD_TRY(answer_own_check(request, node));
    return true;
  }
  const Walk::Stage stage = request.walk().stage_at(ino_of(node));
  const std::optional<SystemCall>& call = request.walk().call();
  if (stage != Walk::Stage::searching) AHEAD_TRY(guard_widened_folder(request, ino_of(node)));
  // Before an execve the kernel asks on any mount, and must be told of a program's new size.
  if (!call || (stage != Walk::Stage::searching && (call->shows_attributes || call->runs)))
    return false;
  const Status answered = answer_check(request, node, stage);
  if (!answered && answered.error().code == ESTALE && answer_for_removed_source(request, node))
    return true;
  AHEAD_TRY(answered);
  return true;
}

std::optional<Result<std::string>> access_list_if_check(Request& request, fuse_ino_t node) {
  MountState& mount = request.mount;
  if (!MountTraits::does_kernel_check) return std::nullopt;
  // The kernel keeps no refusal, and lets root pass after it.
  if (request.is_self_access()) return Error{EACCES};
  const Ino ino = ino_of(node);
  const bool is_widened = mount.kernel_files.is_widened(ino);
  const std::optional<SystemCall>& call = request.walk().call();
  const bool may_be_shown = !call || call->shows_xattrs;
  // The kernel keeps a list until its next look-up or GETATTR, and the root is never looked up.
  if (is_widened || (may_be_shown && node == FUSE_ROOT_ID)) keep_from_inode(request, node);
  if (may_be_shown) return std::nullopt;
  if (is_widened) return std::string();
  Result<Inode> inode = mount.share.inode(ino);
  if (const auto newer = inode ? newer_on_host(mount, *inode) : std::nullopt;
      newer && newer->access_version != inode->access_version)
    inode = mount.share.inode(ino, true);
  if (inode) return mount.share.client().access_list(*inode, ListKind::access);
  if (inode.error().code != ESTALE) return inode.error();
  keep_from_inode(request, node);  // and the request that follows fails
  return std::string();
}

bool widen_mode(MountState& mount, struct stat& status) {
  if (!MountTraits::does_kernel_check || !(S_ISREG(status.st_mode) || S_ISDIR(status.st_mode)))
    return false;
  if (!(status.st_uid == kNobody.uid && mount.host->has_squashed_users()) &&
      !mount.kernel_files.is_widened(Ino{status.st_ino}))
    return false;
  status.st_mode |= status.st_mode & 0111 ? 0777 : 0666;
  return true;
}

}  // namespace ahead::client::mount
