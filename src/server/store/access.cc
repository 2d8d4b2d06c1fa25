#include "server/store/access.h"

#include <absl/container/inlined_vector.h>
#include <unistd.h>

#include <ranges>

namespace ahead::server {
namespace {

// A typical batch touches about this many folders, counting those above them.
constexpr size_t kUsualFolders = 28;

// See WallChange.
Passage widest_passage(const Identity& user, const InodeRow& folder) {
  const Passage present = passage_through(user, folder);
  if (!folder.loosened) return present;
  return std::max(present, passage_through(user, row_of(*folder.loosened)));
}

bool may_read_judged(const Identity& user, const Inode& inode) {
  return inode.is_symlink() || user.owns(inode) || user.may(R_OK, inode) || user.may(X_OK, inode);
}

}  // namespace

Passage passage_through(const Identity& user, const InodeRow& folder) {
  if (user.owns(folder.inode)) return Passage::listable;
  if (!may(user, X_OK, folder)) return Passage::closed;
  return may(user, R_OK, folder) ? Passage::listable : Passage::search_only;
}

bool Reach::reaches(const InodeRow& row) {
  if (slot_of(row.inode.ino) == SnapshotSlot::remains) return false;
  if (is_walled_off(row)) return false;
  if (row.is_ghost) return false;
  return user_.is_root() || row.inode.ino == Ino::root || way_to(row) != Ino::none;
}

bool Reach::searches(const InodeRow& folder) {
  return folder.inode.is_folder() && may(user_, X_OK, folder) && reaches(folder);
}

Ino Reach::way_to(const InodeRow& row) {
  // Reading other rows may end the life of this one.
  const Ino ino = row.inode.ino;
  const size_t homes = row.homes.size();
  const bool owns = user_.owns(row.inode);
  const std::vector<FormerName> former_names = row.former_names();
  const auto is_way = [&](Ino folder, Version named_at) {
    const Passage passage = passage_to_children_of(folder);
    return passage == Passage::listable ||
           (passage == Passage::search_only && knows_name(ino, named_at));
  };
  if (row.inode.links == 0 && !owns && !knows_name(ino, 0)) return Ino::none;
  for (size_t index = 0; index < homes; index++) {
    // Asking again is cheaper than copying a list of 65,000 hard links, and counts as work done.
    const InodeRow* const again = index == 0 ? &row : rows_(ino);
    if (!again || index >= again->homes.size()) break;
    const Ino folder = again->homes[index].folder;
    if (is_way(folder, again->named_at_in(again->homes[index]))) return folder;
  }
  for (const FormerName& name : former_names) {
    if (name.is_in_grace && (owns || knows_name(ino, 0)) && is_way(name.folder, name.named_at))
      return name.folder;
  }
  return Ino::none;
}

void Reach::note_named(Ino ino) {
  if (named_.insert(ino).second) closed_.clear();
}

bool Reach::knows_name(Ino ino, Version named_at) const {
  return knows_all_names_ || named_.contains(ino) || handles_.holds(ino, named_at);
}

// Climbs until it meets the root or a folder that it knows, and then works its way back down.
Passage Reach::passage_to_children_of(Ino folder) {
  struct Level {
    Ino folder{};
    Version named_at = 0;
    Passage passage{};
  };
  absl::InlinedVector<Level, 16> levels;
  Passage above = Passage::listable;
  for (Ino at = folder;;) {
    if (const auto known = open_.find(at); known != open_.end()) {
      above = known->second;
      break;
    }
    const InodeRow* const row = closed_.contains(at) ? nullptr : rows_(at);
    if (!row) {
      above = Passage::closed;
      break;
    }
    levels.push_back({at, row->named_at, widest_passage(user_, *row)});
    const Ino parent = row->inode.parent;
    if (is_walled_off(*row)) levels.back().passage = Passage::closed;
    if (at == Ino::root || levels.back().passage == Passage::closed) break;
    at = parent;
  }

  if (open_.empty()) open_.reserve(kUsualFolders);
  for (const Level& level : levels | std::views::reverse) {
    const bool reached = above == Passage::listable || (above == Passage::search_only &&
                                                        knows_name(level.folder, level.named_at));
    above = reached ? level.passage : Passage::closed;
    if (above == Passage::closed) {
      closed_.insert(level.folder);
    } else {
      open_.emplace(level.folder, above);
    }
  }
  return above;
}

const InodeRow* Reach::latest_row(Ino live) {
  const InodeRow* const row = rows_(live);
  return row ? row : rows_(in_slot(SnapshotSlot::remains, live));
}

// A row that is missing counts as a wall, since the sequencer withholds rows beyond its budget.
bool Reach::fails_today(Inode then) {
  if (user_.is_root()) return false;
  const Ino live = live_of(then.ino);
  const InodeRow* row = latest_row(live);
  if (!row) return true;
  const Inode now = judged_for(user_, *row);
  const auto has_lost = [&](int rights) {
    const auto has = [&](const Inode& inode) {
      return user_.owns(inode) || user_.may(rights, inode);
    };
    return has(then) && !has(now);
  };
  if (has_lost(R_OK) || (then.is_folder() && has_lost(X_OK))) return true;
  if (may_read_judged(user_, then) && !may_read_judged(user_, now)) return true;
  if (is_volume_root(live)) return false;  // what lies above it is above `.snapshot` too
  const std::vector<FormerName> former_names = row->former_names();
  for (size_t index = 0; row && index < row->homes.size(); index++, row = latest_row(live)) {
    const Home& home = row->homes[index];
    if (is_open_today(slot_of(then.ino), home.folder, live, row->named_at_in(home))) return false;
  }
  return std::ranges::none_of(former_names, [&](const FormerName& name) {
    return is_open_today(slot_of(then.ino), name.folder, live, name.named_at);
  });
}

// Whether the user can get to `folder` now, and through it to `child`. If it cannot be listed, the
// child's name is a secret. The user must have given it, or the snapshot must show it unchanged.
bool Reach::is_open_today(SnapshotSlot slot, Ino folder, Ino child, Version named_at) {
  absl::InlinedVector<Ino, 16> climbed;
  bool is_open = false;
  while (const InodeRow* const row = latest_row(folder)) {
    const Passage passage = passage_through(user_, *row);
    const Ino parent = row->inode.parent;
    const Version child_named_at = std::exchange(named_at, row->named_at);
    if (passage == Passage::closed) break;
    if (passage == Passage::search_only && !knows_name(child, child_named_at)) {
      const InodeRow* const then = rows_(in_slot(slot, child));
      if (!then || then->named_at_in(in_slot(slot, folder)) != child_named_at) break;
    }
    const auto known = placed_openly_.find(in_slot(slot, folder));
    if (is_volume_root(folder) || known != placed_openly_.end()) {
      is_open = is_volume_root(folder) || known->second;
      break;
    }
    climbed.push_back(folder);
    child = std::exchange(folder, parent);
  }
  for (const Ino passed : climbed) placed_openly_[in_slot(slot, passed)] = is_open;
  return is_open;
}

bool may_read_content(const Identity& user, const InodeRow& row) {
  return row.lists ? may_read_judged(user, judged_for(user, row))
                   : may_read_judged(user, row.inode);
}

Inode shown_to(const Identity& user, const InodeRow& row) {
  Inode inode = judged_for(user, row);
  if (inode.is_file() && !may_read_judged(user, inode)) inode.content = kHiddenContent;
  return inode;
}

}  // namespace ahead::server
