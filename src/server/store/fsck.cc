#include "server/store/fsck.h"

#include <dirent.h>

#include "base/log.h"
#include "fs/content/walk.h"
#include "fs/rules.h"
#include "server/store/lists.h"
#include "wire/protocol/xattrs.h"

namespace ahead::server {
namespace {

constexpr size_t kRowsAtOnce = 1000;
constexpr uint64_t kBytesAtOnce = 16 * kMiB;
constexpr size_t kMostRootedFolders = 1 << 20;

bool has_sound_lists(const InodeRow& row) {
  const AccessLists lists = lists_of(row);
  for (const ListKind kind : kListKinds) {
    if (!lists[kind].empty() && check_list_for(row.inode, kind, lists[kind]) != 0) return false;
  }
  InodeRow again{.inode = row.inode};
  give_lists(again, lists);
  return again.inode == row.inode && lists_of(again) == lists;
}

}  // namespace

bool Fsck::has_done_enough() const {
  return rows_read_ >= kRowsAtOnce || findings_.content_bytes > kBytesAtOnce;
}

Findings Fsck::next() {
  rows_read_ = 0;
  check_more_content();
  const std::string from = std::exchange(cursor_, {});
  state_.scan(prefix_of(table_), from, [&](std::string_view key, std::string_view value) {
    if (has_done_enough()) {
      cursor_ = key;
      return false;
    }
    rows_read_++;
    if (table_ == Table::names) {
      check_name(Ino{number_of(key)}, rest_of(key),
                 state_.parse<NameRow>(value).value_or(NameRow{}));
    } else if (const auto row = state_.parse<InodeRow>(value); row && table_ == Table::old_inodes) {
      if (snapshots_.show(key, row->since)) check_content(row->inode);
    } else if (row && slot_of(row->inode.ino) != SnapshotSlot::remains) {
      expect(row->inode.ino == Ino{number_of(key)}, row->inode.ino, "is under another's number");
      check_inode(*row);
    }
    return true;
  });
  const Table next_table = table_ == Table::inodes ? Table::old_inodes : Table::names;
  if (cursor_.empty() && std::exchange(table_, next_table) == Table::names) {
    done_ = true;
    expect(state_.get(inode_key(root_)).has_value(), root_, "is missing");
    if (unmatched_homes_ != 0) findings_.problems.push_back("names and links differ in number");
    check_usage();
  }
  return std::exchange(findings_, {});
}

void Fsck::check_inode(const InodeRow& row) {
  const Inode& inode = row.inode;
  if (row.is_ghost) return;
  expect(volume_of(inode.ino) == volume_of(root_), inode.ino, "belongs to another volume");
  findings_.inodes++;
  usage_.add(inode);
  check_xattrs(inode);
  expect(row.changed_after == 0 || state_.read(changed_inode_key(row.changed_after, inode.ino)),
         inode.ino, "has a change that an incremental backup would miss: make a full one");
  expect(has_sound_lists(row), inode.ino,
         "has access lists that are malformed, or differ from its mode");
  if (inode.is_symlink()) check_target(inode);
  if (inode.links == 0) {
    expect(state_.get(orphan_key(row.kept_since, inode.ino)).has_value(), inode.ino,
           "is removed, but would never be collected");
  } else if (inode.ino != root_) {
    check_homes(row);
  }
  if (inode.is_folder()) return check_folder(inode);
  check_content(inode);
}

void Fsck::check_content(const Inode& file) {
  if (file.is_folder()) return;
  file_ = file;
  content_.emplace(file.content, file.size);
  check_more_content();
}

void Fsck::check_usage() {
  const QuotaReport wrong = usage_.corrections();
  if (wrong.counts == 0) return;
  for (const Quota& missing : wrong.quotas) {
    const std::string whose =
        missing.id == QuotaId::volume ? "the volume" : concat("uid ", uint64_t(missing.id));
    findings_.problems.push_back(concat("the usage of ", whose, " is short by ", missing.bytes,
                                        " bytes and ", missing.files,
                                        " files: run `ahead quota recount`"));
  }
}

// The servers of 0.1 stored whatever a client sent here, and in a symlink.
void Fsck::check_xattrs(const Inode& inode) {
  const std::optional<XattrsRow> row = state_.get(xattrs_key(inode.ino));
  expect(inode.has_xattrs == row.has_value(), inode.ino,
         "is wrong about having extended attributes");
  expect(!row || (are_valid_xattrs(row->bytes) && (inode.is_file() || inode.is_folder())),
         inode.ino, "has extended attributes that a restore would leave out");
}

void Fsck::check_target(const Inode& symlink) {
  if (symlink.links == 0) return;  // removing it is the cure, and no backup holds it then
  const std::optional<std::string> target =
      symlink.content.empty() ? "" : state_.read(chunk_key(symlink.content));
  if (!target) return;  // check_more_content() says so
  // Chunks are stored without their trailing zeros.
  expect(!target->empty() && target->size() == symlink.size && target->find('\0') == target->npos,
         symlink.ino, "is a symlink whose target holds a NUL");
}

void Fsck::check_homes(const InodeRow& row) {
  const Inode& inode = row.inode;
  uint64_t names = 0;
  for (const Home& home : row.homes) names += home.names;
  unmatched_homes_ += names;
  if (!inode.is_folder()) {
    return expect(names == inode.links, inode.ino, "has the wrong number of links");
  }
  expect(names == 1 && row.lives_in(inode.parent), inode.ino, "has the wrong parent");
  expect(leads_to_root(inode.parent), inode.ino, "cannot be reached from the root");
}

bool Fsck::leads_to_root(Ino folder) {
  absl::flat_hash_set<Ino> passed;
  for (Ino at = folder; at != root_ && !rooted_.contains(at); rows_read_++) {
    const auto above = state_.get(inode_key(at));
    if (!above || above->inode.links == 0 || !passed.insert(at).second) return false;
    at = above->inode.parent;
  }
  if (rooted_.size() > kMostRootedFolders) rooted_.clear();
  rooted_.insert(passed.begin(), passed.end());
  return true;
}

void Fsck::check_folder(const Inode& folder) {
  uint64_t names = 0, folders = 0;
  state_.scan(name_key(folder.ino, ""), {}, [&](std::string_view, std::string_view value) {
    names++;
    const NameRow name = state_.parse<NameRow>(value).value_or(NameRow{});
    folders += name.type == DT_DIR && !is_snapshots_folder(name.ino);
    return true;
  });
  expect(names == folder.size, folder.ino, "holds the wrong number of names");
  expect(folder.links == 0 ? names == 0 : folder.links == 2 + folders, folder.ino,
         "has the wrong number of links");
}

void Fsck::check_more_content() {
  while (content_ && !has_done_enough()) {
    const auto node = content_->next();
    if (!node) return content_.reset();
    const auto bytes = state_.read(chunk_key(node->hash));
    if (!bytes || hash_chunk(*bytes) != node->hash) {
      content_.reset();
      return expect(false, file_.ino,
                    concat("has lost its content at byte ", node->offset,
                           table_ == Table::old_inodes ? " in a snapshot" : ""));
    }
    rows_read_++;
    findings_.content_bytes += bytes->size();
    if (node->height > 0) {
      content_->enter(*node, *bytes);
    } else {
      expect(node->offset + bytes->size() <= file_.size, file_.ino, "has content past its end");
    }
  }
}

void Fsck::check_name(Ino folder, std::string_view text, const NameRow& name) {
  expect(fs::check_name(text) == 0, folder, "holds a name that no folder may hold");
  const auto holder = state_.get(inode_key(folder));
  expect(holder && holder->inode.is_folder(), folder, "holds a name, but is no folder");
  if (holder && holder->is_ghost) return;
  if (is_volume_root(name.ino)) return expect(name.ino != root_, name.ino, "is inside itself");
  unmatched_homes_ -= !is_frozen(name.ino);  // a snapshot's root has no row of its own
  const auto row = state_.get(inode_key(name.ino));
  if (!row || row->inode.links == 0) return expect(false, name.ino, "has a name, but is gone");
  expect(IFTODT(row->inode.mode) == name.type, name.ino, "has a name of another type");
  expect(row->lives_in(folder), name.ino, "has a name that it does not know");
}

void Fsck::expect(bool holds, Ino ino, std::string_view otherwise) {
  if (!holds) findings_.problems.push_back(concat("inode ", uint64_t(ino), " ", otherwise));
}

}  // namespace ahead::server
