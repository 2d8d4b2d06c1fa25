#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

#include "fs/rules.h"
#include "fs/sealed_volume.h"
#include "fs/snapshot.h"
#include "fs/volume.h"

namespace ahead::inline fs {

int check_name(std::string_view name) {
  if (name.size() > kMaxName) return ENAMETOOLONG;
  if (name.empty() || name == "." || name == "..") return EINVAL;
  for (const char c : name) {
    if (c == '/' || c == '\0') return EINVAL;
  }
  return 0;
}

namespace {

using Role = Touch::Role;

// A name in a folder, and what it leads to now.
struct Place {
  Inode folder;
  Inode inode;

  bool taken() const { return inode.ino != Ino::none; }
};

class Planner {
 public:
  Planner(View& view, const Identity& user, const Mutation& mutation, Plan& plan)
      : view_(view), user_(user), mutation_(mutation), plan_(plan) {}

  int run() {
    switch (mutation_.verb) {
      case Verb::create:
        return create();
      case Verb::link:
        return link();
      case Verb::remove:
        return mutation_.has(Mutation::kOfVolume) ? change_name_of_volume() : remove();
      case Verb::rename:
        return mutation_.has(Mutation::kOfVolume) ? change_name_of_volume() : rename();
      default:
        return change_subject();
    }
  }

 private:
  Touch& touch(Ino ino, Role role) {
    for (int i = 0; i < plan_.touch_count; i++) {
      if (plan_.touches[i].ino == ino) return plan_.touches[i];
    }
    return plan_.touches[plan_.touch_count++] = {.ino = ino, .role = role};
  }

  int enter(Ino ino, Inode& folder) {
    if (const int error = view_.get(ino, Aspect::access, folder)) return error;
    if (!folder.is_folder()) return ENOTDIR;
    if (!user_.may(X_OK, folder)) return EACCES;
    return folder.links == 0 ? ENOENT : 0;
  }

  int look_at(Ino folder, std::string_view name, Place& place) {
    if (const int error = check_name(name)) return error;
    if (const int error = enter(folder, place.folder)) return error;
    Ino found{};
    if (const int error = view_.find(folder, name, found)) return error;
    if (!is_volume_root(found)) {
      return found == Ino::none ? 0 : view_.get(found, Aspect::access, place.inode);
    }
    // Its inode is another sequencer's, and no rule needs more of it than this.
    place.inode = {.ino = found, .mode = S_IFDIR};
    return 0;
  }

  int may_fill(const Place& place) const {
    if (place.taken()) return EEXIST;
    if (in_snapshot(place.folder.ino)) return EROFS;
    return user_.may(W_OK | X_OK, place.folder) && !is_sealed(place.folder) ? 0 : EACCES;
  }

  int may_vacate(const Place& place) const {
    if (!place.taken()) return ENOENT;
    if (in_snapshot(place.inode.ino)) return EROFS;
    if (!user_.may(W_OK | X_OK, place.folder)) return EACCES;
    if (is_volume_root(place.inode.ino)) return EBUSY;  // as for a mount point
    const bool sticky = place.folder.mode & S_ISVTX;
    return sticky && !user_.owns(place.folder) && !user_.owns(place.inode) ? EPERM : 0;
  }

  int may_destroy(Inode inode, bool as_folder) {
    if (inode.is_folder() != as_folder) return as_folder ? ENOTDIR : EISDIR;
    if (!as_folder) return 0;
    if (const int error = view_.get(inode.ino, Aspect::content, inode)) return error;
    return inode.size == 0 ? 0 : ENOTEMPTY;
  }

  // `change` is +1 for a name added and -1 for one taken away.
  void count_name(const Inode& folder, bool of_folder, int change) {
    Touch& counted = touch(folder.ino, Role::folder);
    counted.names += change;
    if (of_folder) counted.links += change;
  }

  void unlink(const Place& place) {
    count_name(place.folder, place.inode.is_folder(), -1);
    Touch& unlinked = touch(place.inode.ino, Role::named);
    unlinked.links = place.inode.is_folder() ? -2 : -1;
    unlinked.changes_access = true;
  }

  void move(const Place& from, const Place& to) {
    count_name(from.folder, from.inode.is_folder(), -1);
    count_name(to.folder, from.inode.is_folder(), +1);
    Touch& moved = touch(from.inode.ino, Role::named);
    if (from.inode.is_folder()) moved.parent = to.folder.ino;
  }

  void set_name(Ino ino) {
    plan_.sets_name = true;
    plan_.name_leads_to = ino;
  }

  int create() {
    uint32_t mode = mutation_.mode & (S_IFMT | 07777);
    const bool named = !mutation_.name.empty();
    if (!S_ISREG(mode) && !S_ISDIR(mode) && !S_ISLNK(mode) && !S_ISFIFO(mode) && !S_ISSOCK(mode)) {
      return EPERM;
    }
    if (mutation_.data.size() >= kMaxPath) return ENAMETOOLONG;
    if (S_ISLNK(mode) == mutation_.data.empty() || (!named && !S_ISREG(mode))) return EINVAL;
    // No program could read past a NUL, and the store would drop one at the end.
    for (const char c : mutation_.data) {
      if (c == '\0') return EINVAL;
    }
    Place place;
    if (const int error = named ? look_at(mutation_.folder, mutation_.name, place)
                                : enter(mutation_.folder, place.folder)) {
      return error;
    }
    if (const int error = may_fill(place)) return error;
    if (mutation_.ino == Ino::none || mutation_.ino == place.folder.ino) return EINVAL;

    if (volume_of(mutation_.ino) != volume_of(place.folder.ino)) return attach_volume(place);

    mode = mode_given_by(mutation_, place.folder) & (S_IFMT | 07777);
    const bool inherits = place.folder.mode & S_ISGID;
    const uint32_t gid = inherits ? place.folder.gid : user_.gid;
    if (!user_.is_root() && !user_.in_group(gid)) mode &= ~S_ISGID;
    if (inherits && S_ISDIR(mode)) mode |= S_ISGID;
    Touch& created = touch(mutation_.ino, Role::created);
    created.mode = mode;
    created.uid = user_.uid;
    created.gid = gid;
    if (inherits_lists(mutation_, place.folder))
      created.inherited = {.has_defaults = 1, .default_mode = place.folder.lists.default_mode};
    if (!named) return 0;
    created.links = S_ISDIR(mode) ? 2 : 1;
    if (S_ISDIR(mode)) created.parent = place.folder.ino;
    count_name(place.folder, S_ISDIR(mode), +1);
    set_name(mutation_.ino);
    return 0;
  }

  // Gives a name to the root of another volume, which has its inode already.
  int attach_volume(const Place& place) {
    if (!is_volume_root(mutation_.ino) || !S_ISDIR(mutation_.mode)) return EINVAL;
    count_name(place.folder, true, +1);
    set_name(mutation_.ino);
    return 0;
  }

  int change_name_of_volume() {
    Place from, to;
    if (const int error = look_at(mutation_.folder, mutation_.name, from)) return error;
    if (!from.taken() || !is_volume_root(from.inode.ino)) return ENOENT;
    count_name(from.folder, true, -1);
    set_name(Ino::none);
    if (mutation_.verb == Verb::remove) return 0;
    if (mutation_.to_folder != mutation_.folder) return EXDEV;
    if (const int error = look_at(mutation_.folder, mutation_.to_name, to)) return error;
    if (const int error = may_fill(to)) return error;
    count_name(to.folder, true, +1);
    plan_.sets_to_name = true;
    plan_.to_name_leads_to = from.inode.ino;
    return 0;
  }

  int link() {
    if (volume_of(mutation_.ino) != volume_of(mutation_.folder)) return EXDEV;
    Inode inode;
    Place place;
    if (const int error = view_.get(mutation_.ino, Aspect::access, inode)) return error;
    if (const int error = look_at(mutation_.folder, mutation_.name, place)) return error;
    if (const int error = may_fill(place)) return error;
    if (in_snapshot(inode.ino)) return EXDEV;
    // As with Linux's protected_hardlinks: a link must not give a way into a closed folder.
    if (inode.is_folder() || (!user_.owns(inode) && !user_.may(R_OK | W_OK, inode))) return EPERM;
    if (inode.links == 0 && inode.access_version > 0 && !user_.owns(inode)) return ENOENT;
    if (inode.links >= kMaxLinks) return EMLINK;
    count_name(place.folder, false, +1);
    Touch& linked = touch(inode.ino, Role::named);
    linked.links = 1;
    linked.changes_access = true;
    set_name(inode.ino);
    return 0;
  }

  int remove() {
    Place place;
    if (const int error = look_at(mutation_.folder, mutation_.name, place)) return error;
    if (const int error = may_vacate(place)) return error;
    if (const int error = may_destroy(place.inode, mutation_.has(Mutation::kFolder))) return error;
    unlink(place);
    set_name(Ino::none);
    return 0;
  }

  // Returns `refusal` if what is at `from` contains the folder of `to`.
  int refuse_if_above(const Place& from, const Place& to, int refusal) {
    if (!from.inode.is_folder() || from.folder.ino == to.folder.ino) return 0;
    Ino at = to.folder.ino;
    // A client's cache can be stale enough to hold a cycle.
    for (size_t depth = 0; !is_volume_root(at) && at != from.folder.ino; depth++) {
      if (at == from.inode.ino) return refusal;
      if (depth == kMaxPath) return ELOOP;
      plan_.ancestors++;
      if (const int error = view_.parent_of(at, at)) return error;
    }
    return 0;
  }

  // Moving a folder elsewhere rewrites its "..".
  int may_move(const Place& from, const Place& to) const {
    if (const int error = may_vacate(from)) return error;
    const bool reparents = from.inode.is_folder() && from.folder.ino != to.folder.ino;
    return reparents && !user_.may(W_OK, from.inode) ? EACCES : 0;
  }

  int rename() {
    const bool exchange = mutation_.has(Mutation::kExchange);
    if (exchange && mutation_.has(Mutation::kNoReplace)) return EINVAL;
    if (volume_of(mutation_.folder) != volume_of(mutation_.to_folder)) return EXDEV;
    Place from, to;
    if (const int error = look_at(mutation_.folder, mutation_.name, from)) return error;
    if (const int error = look_at(mutation_.to_folder, mutation_.to_name, to)) return error;
    if (!from.taken() || (exchange && !to.taken())) return ENOENT;
    if (to.taken() && mutation_.has(Mutation::kNoReplace)) return EEXIST;
    if (const int error = refuse_if_above(from, to, EINVAL)) return error;
    if (const int error = refuse_if_above(to, from, exchange ? EINVAL : ENOTEMPTY)) return error;
    if (from.inode.ino == to.inode.ino) return 0;
    if (const int error = may_move(from, to)) return error;

    if (exchange) {
      if (const int error = may_move(to, from)) return error;
      move(to, from);
    } else if (to.taken()) {
      if (const int error = may_vacate(to)) return error;
      if (const int error = may_destroy(to.inode, from.inode.is_folder())) return error;
      unlink(to);
    } else if (const int error = may_fill(to)) {
      return error;
    }
    move(from, to);
    set_name(exchange ? to.inode.ino : Ino::none);
    plan_.sets_to_name = true;
    plan_.to_name_leads_to = from.inode.ino;
    return 0;
  }

  // As in NFS, an owner may always write: the file may have been opened before a chmod.
  bool may_write(const Inode& inode) const {
    return !in_snapshot(inode.ino) && (user_.owns(inode) || user_.may(W_OK, inode));
  }

  static uint32_t privilege_bits(const Inode& inode) {
    if (inode.is_folder()) return 0;
    return inode.mode & (inode.mode & S_IXGRP ? S_ISUID | S_ISGID : S_ISUID);
  }

  int change_bytes(const Inode& inode, Touch& subject) const {
    if (!inode.is_file()) return inode.is_folder() ? EISDIR : EINVAL;
    if (!may_write(inode)) return EACCES;
    const uint64_t start = mutation_.is_append() ? inode.size : mutation_.offset;
    if (start > kMaxFileSize || mutation_.length > kMaxFileSize) return EFBIG;
    if (start + mutation_.data.size() > kMaxFileSize) return EFBIG;
    if (!user_.is_root()) subject.mode = privilege_bits(inode);
    subject.changes_access = subject.mode != 0;
    return 0;
  }

  int set_attributes(const Inode& inode, Touch& subject) const {
    const bool sets_uid = mutation_.has(Mutation::kSetUid);
    const bool sets_gid = mutation_.has(Mutation::kSetGid);
    const bool sets_mode = mutation_.has(Mutation::kSetMode);
    const uint32_t gid = sets_gid ? mutation_.gid : inode.gid;
    subject.changes_access = sets_uid || sets_gid || sets_mode;
    if (!subject.changes_access && mutation_.has(Mutation::kTimesAreNow)) {
      return may_write(inode) ? 0 : EACCES;
    }
    if (!user_.owns(inode)) return EPERM;
    if ((sets_uid || sets_gid) && !sets_mode) subject.mode = privilege_bits(inode);
    if (user_.is_root()) return 0;
    if (sets_uid && mutation_.uid != inode.uid) return EPERM;
    if (gid != inode.gid && !user_.in_group(gid)) return EPERM;
    if (sets_mode && !user_.in_group(gid)) subject.mode = S_ISGID;
    return 0;
  }

  int set_list(const Inode& inode, ListKind kind, Touch& subject) const {
    if (const int error = check_list_for(inode, kind, mutation_.data)) return error;
    if (!user_.owns(inode)) return EPERM;
    subject.changes_access = true;
    const bool sets_mode = kind == ListKind::access && count_entries(mutation_.data) > 0;
    if (sets_mode && !user_.is_root() && !user_.in_group(inode.gid)) subject.mode = S_ISGID;
    return 0;
  }

  // A lock needs what opening the file for it would need. As on a local disk, flock works on any
  // descriptor: `flock DIR make` takes an exclusive lock on what cannot be opened for writing.
  int may_lock(const Inode& inode) const {
    if (mutation_.mode == F_UNLCK) return 0;
    if (mutation_.mode != F_RDLCK && mutation_.mode != F_WRLCK) return EINVAL;
    const bool reads = user_.owns(inode) || user_.may(R_OK, inode), writes = may_write(inode);
    // Even a shared lock with this flag keeps out the mappings of every other machine.
    if (mutation_.has(Mutation::kMapped)) return writes ? 0 : EACCES;
    if (mutation_.has(Mutation::kFlock) || mutation_.has(Mutation::kOnlyTests)) {
      return reads || writes ? 0 : EACCES;
    }
    return (mutation_.mode == F_WRLCK ? writes : reads) ? 0 : EACCES;
  }

  int change_subject() {
    Inode inode;
    if (const int error = view_.get(mutation_.ino, Aspect::access, inode)) return error;
    if (mutation_.verb == Verb::lock) return may_lock(inode);
    if (in_snapshot(inode.ino)) return EROFS;
    if (would_break_seal(inode, mutation_)) return EPERM;
    Touch& subject = touch(inode.ino, Role::subject);
    if (mutation_.changes_bytes()) return change_bytes(inode, subject);
    if (mutation_.verb == Verb::set_attributes) return set_attributes(inode, subject);
    if (mutation_.verb != Verb::set_xattrs) return EINVAL;
    if (const auto kind = mutation_.list_kind()) return set_list(inode, *kind, subject);
    if (mutation_.data.size() > kMaxXattrBytes) return ENOSPC;
    // Linux's rules for the "user." namespace, so that what is stored can be exported too.
    if (!inode.is_file() && !inode.is_folder()) return EPERM;
    if (inode.is_folder() && (inode.mode & S_ISVTX) && !user_.owns(inode)) return EPERM;
    subject.changes_access = true;
    return user_.may(W_OK, inode) ? 0 : EACCES;
  }

  View& view_;
  const Identity& user_;
  const Mutation& mutation_;
  Plan& plan_;
};

}  // namespace

int plan(View& view, const Identity& user, const Mutation& mutation, Plan& plan) {
  plan = {};
  return Planner(view, user, mutation, plan).run();
}

}  // namespace ahead::inline fs
