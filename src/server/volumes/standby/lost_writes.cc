#include "server/volumes/standby/lost_writes.h"

#include <fcntl.h>

#include <climits>

#include "base/durable.h"
#include "base/fd.h"
#include "base/printable.h"
#include "fs/content/walk.h"
#include "server/cluster/checksum.h"
#include "server/sequencer/change.h"
#include "wire/protocol/by_inode.h"

namespace ahead::server::volumes::standby {
namespace {

constexpr size_t kMostKeys = 8'000'000;  // they wait in memory

Status note_entry(std::string_view encoded, LostEntries& lost) {
  const auto entry = Entry::parse(encoded);
  AHEAD_TRY(entry);
  for (const Row& row : entry->rows) {
    const Table table = table_of(row.key);
    if (!holds_content(table) && table != Table::sharing) lost.keys.emplace(row.key);
    lost.has_deleted_snapshot |= table == Table::snapshots && !row.value;
  }
  // Rows also change for reasons that no user would call a change, such as another job's read.
  for (const std::string_view bytes : entry->changes) {
    const auto change = decode<Change>(bytes);
    if (!change) return Error{EIO, "an entry of the log is malformed"};
    for (const Names& names : change->names) {
      for (const Name& one : names.names) lost.names.emplace(names.folder, one.name);
    }
    for (const Change::Touched& one : change->inodes) {
      if (one.ino != one.folder) lost.inodes.insert(one.ino);
    }
  }
  return lost.keys.size() > kMostKeys ? Error{EFBIG, "too much has changed"} : Status();
}

std::string path_by_inode(Ino ino) { return concat("/", kByInodeFolder, "/", uint64_t(ino)); }

Status write_file(const State& state, const Inode& inode, const std::string& path) {
  const std::string folder = path.substr(0, path.rfind('/'));
  AHEAD_TRY(make_folder(folder));
  const auto file = open_file(path, O_WRONLY | O_CREAT | O_TRUNC);
  AHEAD_TRY(file);
  TreeWalk walk(inode.content, inode.size);
  for (size_t unchecked = kMiB; const auto node = walk.next();) {
    const auto bytes = state.chunk(node->hash);
    AHEAD_TRY(bytes);
    if (node->height > 0) {
      walk.enter(*node, *bytes);
      continue;
    }
    if ((unchecked += bytes->size()) >= kMiB && is_nearly_full(folder, std::exchange(unchecked, 0)))
      return Error{ENOSPC, "the disk has too little room for " + path};
    if (::lseek(file->get(), static_cast<off_t>(node->offset), SEEK_SET) < 0)
      return system_error(path);
    AHEAD_TRY(write_all(file->get(), *bytes));
  }
  const timespec time{inode.mtime / kSecond, std::max<Time>(inode.mtime % kSecond, 0)};
  const timespec times[] = {time, time};
  if (::ftruncate(file->get(), static_cast<off_t>(inode.size)) != 0 ||
      ::futimens(file->get(), times) != 0)
    return system_error(path);
  return {};
}

}  // namespace

Result<LostEntries> LostEntries::read(const cluster::ReadOldLog& log, Position cut, Position last) {
  LostEntries lost;
  for (Position at = cut; at < last;) {
    const auto entries = log(at);
    AHEAD_TRY(entries);
    if (entries->empty()) return Error{ESTALE, "its log ends before its store"};
    for (const std::string& entry : *entries) {
      if (at++ < last) AHEAD_TRY(note_entry(entry, lost));
    }
  }
  return lost;
}

std::string LostWrites::folder_of(const std::string& data, SiteNumber site) {
  return concat(data, "/lost-in-promotion-", site);
}

Result<Losses> LostWrites::load(const std::string& data, SiteNumber site) {
  const std::string path = folder_of(data, site) + "/.paths";
  const auto bytes = read_file(path);
  AHEAD_TRY(bytes);
  return cluster::decode_checksummed<Losses>(*bytes, path);
}

Status LostWrites::add(const State& state, const std::string& top, const LostEntries& entries) {
  Paths paths(state, top);
  // What has been removed has no path, but neither has what lies too deep.
  for (const Paths::Place& place : entries.names) {
    if (in_snapshot(place.first)) continue;
    const auto name = state.get(name_key(place.first, place.second));
    const Ino ino = name ? name->ino : Ino::none;
    if (const auto path = paths.of(place); path || name)
      AHEAD_TRY(add_path(state, path.value_or(path_by_inode(ino)), ino));
  }
  for (const Ino ino : entries.inodes) {
    const auto row = in_snapshot(ino) ? std::nullopt : state.get(inode_key(ino));
    if (!row || row->is_ghost || row->inode.links == 0) continue;
    const std::string path = paths.of(ino).value_or(path_by_inode(ino));
    if (!lines_.contains(path)) AHEAD_TRY(add_path(state, path, ino));
  }
  return state.sound() ? Status() : Error{EIO, "its store is damaged"};
}

// A symlink is only listed, so nothing here, and no command of root's later, can be led elsewhere.
Status LostWrites::add_path(const State& state, const std::string& path, Ino ino) {
  const auto row = ino == Ino::none ? std::nullopt : state.get(inode_key(ino));
  std::string& line = lines_[path] = ino == Ino::none ? "removed" : "volume or snapshot";
  if (!row) return {};
  const Inode& inode = row->inode;
  line = concat(inode.is_file()      ? "file"
                : inode.is_folder()  ? "directory"
                : inode.is_symlink() ? "symlink"
                                     : "special",
                "\t", inode.uid, ":", inode.gid, "\t", std::oct, inode.mode_without_list() & 07777);
  if (inode.is_symlink()) {
    const auto target = state.chunk(inode.content);
    AHEAD_TRY(target);
    line += "\t" + printable(*target);
  }
  if (!inode.is_file()) return {};
  std::string file = concat(folder_, "/files", path);
  if (file.size() >= PATH_MAX) {
    file = concat(folder_, "/files", path_by_inode(ino));
    line += "\t" + path_by_inode(ino);
  }
  Status written = write_file(state, inode, file);
  // A part of it must not be taken for the whole.
  if (!written) ::unlink(file.c_str()), line = "unknown\t" + printable(written.error().message);
  return written;
}

void LostWrites::add_snapshot(const std::string& top, const std::string& name) {
  lines_[concat(top.empty() ? "" : "/", top, "/", kSnapshotsFolder, "/", name)] = "snapshot";
}

void LostWrites::add_unknown(const std::string& top, const std::string& why) {
  lines_["/" + top] = "unknown\t" + printable(why);
}

Status LostWrites::finish() {
  if (lines_.empty()) return {};
  AHEAD_TRY(make_folder(folder_));
  const auto folder = open_file(folder_, O_RDONLY | O_DIRECTORY);
  AHEAD_TRY(folder);
  if (::syncfs(folder->get()) != 0) return system_error(folder_);
  std::string list;
  Losses losses;
  for (const auto& [path, line] : lines_) {
    list += concat(printable(path), "\t", line, "\n");
    losses.paths.push_back(path);
  }
  tidy(losses);
  AHEAD_TRY(replace_file(folder_ + "/list", list));
  log_warning("the promoted site lacks changes to ", lines_.size(), " paths: see ", folder_);
  return replace_file(folder_ + "/.paths", cluster::encode_checksummed(losses));
}

}  // namespace ahead::server::volumes::standby
