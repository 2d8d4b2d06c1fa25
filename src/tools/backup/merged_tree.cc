#include "tools/backup/merged_tree.h"

#include <deque>

namespace ahead::tools {
namespace {

constexpr size_t kPieceInodes = 1024;

void append(std::vector<Ino>& all, const std::vector<Ino>& more) {
  all.insert(all.end(), more.begin(), more.end());
}

}  // namespace

Result<MergedTree> MergedTree::read(std::span<const BackupReader> files,
                                    std::span<const BackupVolume> volumes) {
  MergedTree tree;
  for (const BackupVolume& volume : volumes) tree.roots_.push_back(volume.root);
  std::vector<Ino> incomplete = tree.roots_;
  for (size_t file = 0; !incomplete.empty(); file++) {
    if (file == files.size()) return kInconsistentBackup;
    const std::vector<Ino> wanted = std::exchange(incomplete, {});
    const auto take = [&](const BackupPiece& piece) {
      tree.add(piece, file, wanted);
      if (std::ranges::count(wanted, piece.begins_difference_of) > 0)
        incomplete.push_back(piece.begins_difference_of);
      return Status();
    };
    AHEAD_TRY(files[file].each_piece(take, BackupReader::Check::nothing));
  }
  return tree;
}

void MergedTree::add(const BackupPiece& piece, size_t file, std::span<const Ino> roots) {
  for (const Inode& inode : piece.inodes) {
    if (std::ranges::count(roots, root_of(volume_of(inode.ino))) > 0)
      nodes_.try_emplace(inode.ino, Node{inode, file});
  }
  const auto is_newest = [&](Ino ino) {
    const auto found = nodes_.find(ino);
    return found != nodes_.end() && found->second.file == file;
  };
  for (const Names& page : piece.pages) {
    if (is_newest(page.folder))
      std::ranges::copy(page.names, std::back_inserter(listings_[page.folder]));
  }
  for (const XattrsOf& of : piece.xattrs) {
    if (is_newest(of.ino)) xattrs_[of.ino] = of.bytes;
  }
  for (const ListsOf& of : piece.lists) {
    if (is_newest(of.ino)) lists_[of.ino] = of.lists;
  }
  if (file > 0) return;
  left_out_.counts_left_out |= piece.counts_left_out;
  append(left_out_.roots_with_snapshots, piece.roots_with_snapshots);
  append(left_out_.parents_of_volumes, piece.parents_of_volumes);
}

Status MergedTree::tell(Ino ino, BackupPiece& piece) const {
  const auto node = nodes_.find(ino);
  if (node == nodes_.end()) return kInconsistentBackup;
  piece.inodes.push_back(node->second.inode);
  if (const auto found = xattrs_.find(ino); found != xattrs_.end())
    piece.xattrs.push_back({ino, found->second});
  if (const auto found = lists_.find(ino); found != lists_.end())
    piece.lists.push_back({.ino = ino, .lists = found->second});
  return {};
}

Status MergedTree::each_piece_below(std::span<const Ino> roots, const Take& take) const {
  BackupPiece piece = left_out_;
  for (const Ino root : roots) AHEAD_TRY(tell(root, piece));
  size_t listed = 0;
  for (std::deque folders(roots.begin(), roots.end()); !folders.empty(); folders.pop_front()) {
    const Names page{.folder = folders.front(), .kind = Names::Kind::listing};
    const auto listing = listings_.find(page.folder);
    // A damaged chain could have a folder inside itself.
    if (listing == listings_.end() || ++listed > listings_.size()) return kInconsistentBackup;
    piece.pages.push_back(page);
    for (const Name& name : listing->second) {
      if (piece.inodes.size() >= kPieceInodes)
        AHEAD_TRY(take(std::exchange(piece, {.pages = {page}})));
      piece.pages.back().names.push_back(name);
      AHEAD_TRY(tell(name.ino, piece));
      if (piece.inodes.back().is_folder()) folders.push_back(name.ino);
    }
  }
  return take(piece);
}

}  // namespace ahead::tools
