#include "tools/transfer/copy_rights.h"

#include "tools/transfer/lists.h"

namespace ahead::tools {
namespace {

std::string list_in_force(const TreeEntry& entry) {
  return list_under(entry.inode.mode, entry.lists.access);
}

}  // namespace

bool CopyRights::loses_group(const TreeEntry& source) const {
  return !user_.is_root() && !user_.in_group(source.inode.gid);
}

// What the copy can have. Without its owner or group, a file must not keep the privilege of
// either, and the group that it gets instead must have no more rights than anybody had.
TreeEntry CopyRights::attainable(const TreeEntry& source, const TreeEntry& copy) const {
  TreeEntry attained = source;
  Inode& wanted = attained.inode;
  const bool loses_uid = !user_.is_root() && wanted.uid != copy.inode.uid;
  if (loses_uid) {
    wanted.uid = copy.inode.uid;
    wanted.mode &= ~S_ISUID;
  }
  if (loses_group(source)) {
    wanted.gid = user_.gid;
    wanted.mode = (wanted.mode & ~(S_ISGID | 0777U)) |
                  mode_of_list(for_another_group(list_under(wanted.mode, "")));
  }
  if (!source.lists.empty()) fit_lists(attained, copy, loses_group(source));
  // Its new owner has read the source as a member or a stranger, and must read the copy to check
  // it.
  if (loses_uid && source.inode.uid != user_.uid && (wanted.is_file() || wanted.is_folder())) {
    wanted.mode |= wanted.is_folder() ? S_IRUSR | S_IXUSR : S_IRUSR;
    if (!attained.lists.access.empty()) give_mode(attained.lists.access, wanted.mode);
  }
  return attained;
}

void CopyRights::fit_lists(TreeEntry& wanted, const TreeEntry& copy, bool has_another_group) const {
  const auto fits = [&](const std::string& list) {
    return list.size() <= kMaxListBytes && to_.keeps_lists(copy);
  };
  auto& [access, defaults] = wanted.lists;
  if (!access.empty()) {
    if (has_another_group) access = for_another_group(access);
    const bool is_kept = is_extended(access) && fits(access);
    if (is_extended(access) && !is_kept) wanted.left_out.emplace_back("access lists (ACLs)");
    wanted.inode.mode =
        (wanted.inode.mode & ~0777U) | (is_kept ? mode_of_list(access) : mode_in_place_of(access));
    if (!is_kept) access.clear();
  }
  if (defaults.empty()) return;
  if (has_another_group) defaults = for_another_group(defaults);
  if (fits(defaults)) return;
  // With no default list, the umask would decide who may read new files.
  wanted.left_out.emplace_back("default access lists (ACLs)");
  const uint32_t of_new_files = mode_in_place_of(defaults);
  defaults = list_under(of_new_files, "");
  if (fits(defaults)) return;
  defaults.clear();
  if (!(of_new_files & S_IRGRP)) wanted.inode.mode &= ~S_IRWXG;
  if (!(of_new_files & S_IROTH)) wanted.inode.mode &= ~S_IRWXO;
}

bool lets_more_people_in(const TreeEntry& copy, const TreeEntry& attained) {
  const Inode &has = copy.inode, &wanted = attained.inode;
  if (has.is_symlink() || is_unfinished(has)) return false;
  const bool adds_rights = wanted.mode & ~has.mode & (S_ISUID | S_ISGID) ||
                           may_grant_more(list_in_force(attained), list_in_force(copy)) ||
                           attained.lists.defaults != copy.lists.defaults;
  const bool ends_stickiness = has.mode & ~wanted.mode & S_ISVTX;
  return adds_rights || ends_stickiness || has.uid != wanted.uid || has.gid != wanted.gid;
}

// The modes of the files in a closed folder often let anybody read them. So a folder that was
// there before is made as closed as its source before any goes in, or else is not filled.
Status CopyRights::close_before_filling(const TreeEntry& source, TreeEntry& copy) {
  Inode& has = copy.inode;
  TreeEntry closed = attainable(source, copy);
  const Inode wanted = closed.inode;
  constexpr uint32_t kLooks = S_IROTH | S_IXOTH;
  // Mode 0705 shuts out a group, whose members count as others in a folder of another group.
  const uint32_t anybody = wanted.mode & wanted.mode >> 3 & kLooks;
  const bool has_its_group = has.gid == wanted.gid;
  const uint32_t allowed = has_its_group ? wanted.mode : anybody | anybody << 3;
  const bool is_strangers = has.uid != source.inode.uid && has.uid != user_.uid && has.uid != 0;
  const bool has_lists = !closed.lists.access.empty() || !copy.lists.access.empty();
  const std::string list = list_in_force(closed);
  const bool is_opened_by_list =
      has_lists &&
      may_grant_more(list_in_force(copy), has_its_group ? list : for_another_group(list));
  if (!(has.mode & ~allowed & (kLooks | kLooks << 3)) && !(is_strangers && anybody != kLooks) &&
      !is_opened_by_list)
    return {};
  if (!user_.owns(has) || (!overwrites_ && lets_more_people_in(copy, closed))) {
    return Error{EEXIST,
                 copy.path +
                     ": it exists and lets in people whom its source does not, so nothing was "
                     "put into it" +
                     (user_.owns(has) ? "; --overwrite would change its owner and mode" : "")};
  }
  // Nobody new gets in yet, not even as its owner: it may hold what its source has lost or closed.
  const std::string old = list_in_force(copy);
  const std::string common = granting_no_more(list, has_its_group ? old : for_another_group(old));
  if (!closed.lists.access.empty()) closed.lists.access = common;
  closed.inode = has;
  closed.inode.mode =
      (has.mode & ~(S_IRWXG | S_IRWXO)) | (mode_of_list(common) & (S_IRWXG | S_IRWXO));
  closed.inode.uid = has.uid == wanted.uid ? has.uid : user_.uid;
  closed.inode.gid = wanted.gid;
  const Status given = give_rights(copy, closed);
  return is_refusal_of_lists(given, copy, closed) ? close_before_filling(source, copy) : given;
}

// A list comes before the owner, since its maker might not own the file afterwards. Until the
// mode follows, it lets in neither the wrong group nor anybody to an unfinished file.
Status CopyRights::give_rights(TreeEntry& copy, const TreeEntry& wanted) {
  Inode& has = copy.inode;
  if (copy.lists.defaults != wanted.lists.defaults)
    AHEAD_TRY(to_.set_list(copy, ListKind::defaults, wanted.lists.defaults));
  if (copy.lists.access != wanted.lists.access) {
    const bool stays_closed = is_unfinished(has) || has.gid != wanted.inode.gid;
    const uint32_t rights = stays_closed ? has.mode & S_IRWXU : wanted.inode.mode & 0777;
    AHEAD_TRY(to_.set_list(copy, ListKind::access, list_under(rights, wanted.lists.access)));
    has.mode = (has.mode & ~0777U) | rights;
  }
  AHEAD_TRY(to_.set_attributes(copy, wanted.inode));
  has.mode = wanted.inode.mode, has.uid = wanted.inode.uid, has.gid = wanted.inode.gid;
  copy.lists = wanted.lists;
  if (!copy.lists.access.empty()) give_mode(copy.lists.access, has.mode);
  return {};
}

Status CopyRights::set_xattrs(TreeEntry& copy, const Xattrs& xattrs) {
  if (user_.is_root() || (copy.inode.mode & S_IWUSR)) return to_.set_xattrs(copy, xattrs);
  const TreeEntry before = copy;
  TreeEntry opened = copy;
  opened.inode.mode |= S_IWUSR;
  AHEAD_TRY(give_rights(copy, opened));
  Status set = to_.set_xattrs(copy, xattrs);
  if (!set) AHEAD_TRY(give_rights(copy, before));
  return set;
}

// The copy can then attain less than was thought.
bool CopyRights::is_refusal_of_lists(const Status& given, const TreeEntry& copy,
                                     const TreeEntry& wanted) {
  return !given && !wanted.lists.empty() && !to_.keeps_lists(copy);
}

}  // namespace ahead::tools
