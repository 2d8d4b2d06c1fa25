#include "tools/backup/backup_chain.h"

#include <filesystem>
#include <unordered_set>

#include "base/units.h"
#include "fs/content/walk.h"
#include "tools/backup/backup_shelf.h"
#include "tools/transfer/progress.h"

namespace ahead::tools {
namespace {

// What a folder's inode says that it holds, less what its pages have shown so far.
struct Outstanding {
  int64_t names = 0, subfolders = 0;
  int64_t most_volumes = 0;
  bool has_snapshots = false;

  bool is_explained(bool counts_left_out, bool is_root) const {
    if (!counts_left_out) return names == subfolders || (is_root && names == subfolders + 1);
    return names == subfolders + has_snapshots && subfolders <= most_volumes;
  }
};

}  // namespace

Result<BackupChain> BackupChain::open(const std::string& path) {
  BackupChain chain;
  Hash expected;
  for (std::string next = path;;) {
    auto file = chain.files_.empty() ? BackupReader::open(next) : find_on_shelf(next, expected);
    if (!file && !chain.files_.empty()) {
      return Error{file.error().code, chain.files_.back().path() + " is incremental, and needs " +
                                          next + ": " + file.error().message};
    }
    AHEAD_TRY(file);
    const auto head = file->first_piece();
    AHEAD_TRY(head);
    if (chain.files_.empty()) chain.volumes_ = head->volumes;
    if (chain.volumes_.empty()) chain.volumes_.emplace_back();
    chain.files_.push_back(std::move(*file));
    if (head->base.empty()) return chain;
    expected = head->base;
    std::error_code ignored;
    next = (std::filesystem::weakly_canonical(next, ignored).parent_path() / head->base_path)
               .lexically_normal();
  }
}

Status BackupChain::read_tree(const Take& take) const {
  if (!merged_) {
    bool has_difference = false;
    const auto look = [&](const BackupPiece& piece) {
      has_difference |= piece.begins_difference_of != Ino::none;
      return Status();
    };
    if (files_.size() > 1) AHEAD_TRY(newest().each_piece(look, BackupReader::Check::nothing));
    auto tree = has_difference ? std::make_unique<MergedTree>() : nullptr;
    if (tree) AHEAD_TRY(assign(*tree, MergedTree::read(files_, volumes_)));
    merged_ = std::move(tree);
  }
  return *merged_ ? (*merged_)->each_piece(take)
                  : newest().each_piece(take, BackupReader::Check::nothing);
}

Status BackupChain::read_volume(VolumeId volume, const Take& take) const {
  if (merged_ && *merged_) return (*merged_)->each_piece_below(std::array{root_of(volume)}, take);
  const auto places = trees_.find(volume);
  if (places == trees_.end()) return kInconsistentBackup;
  for (const size_t place : places->second) {
    const auto piece = newest().piece_at(place);
    AHEAD_TRY(piece);
    AHEAD_TRY(take(*piece));
  }
  return {};
}

Status BackupChain::skim(const Take& take) const {
  for (const BackupReader& file : files_)
    AHEAD_TRY(file.each_piece(take, BackupReader::Check::nothing));
  return {};
}

Status BackupChain::verify(BackupReader::Check check) {
  AHEAD_TRY(index_chunks(check));
  AHEAD_TRY(verify_tree());
  fingerprint_ = newest().fingerprint();
  return merged_ && *merged_ ? Status() : assign(trees_, newest().find_trees());
}

Status BackupChain::index_chunks(BackupReader::Check check) {
  Progress progress;
  progress.begin("verifying", {});
  const auto take = [&](const BackupPiece& piece) -> Status {
    const bool is_believed =
        check == BackupReader::Check::nothing && piece.hashes.size() == piece.chunks.size();
    std::vector<Hash> hashes;
    for (const std::string_view chunk : piece.chunks) {
      hashes.push_back(is_believed ? piece.hashes[hashes.size()] : hash_chunk(chunk));
      chunks_.emplace(hashes.back(), chunk);
      progress.advance({.bytes = chunk.size()});
    }
    return piece.hashes.empty() || piece.hashes == hashes ? Status() : kInconsistentBackup;
  };
  Status verified;
  for (const BackupReader& file : files_) {
    if (verified) verified = file.each_piece(take, check);
  }
  progress.end();
  return verified;
}

Status BackupChain::verify_tree() {
  std::unordered_map<Ino, Outstanding> folders;
  std::unordered_set<Ino> unlisted, listed;
  for (const BackupVolume& volume : volumes_) unlisted.insert(volume.root);
  bool counts_left_out = false;
  AHEAD_TRY(read_tree([&](const BackupPiece& piece) -> Status {
    counts_left_out |= piece.counts_left_out;
    std::unordered_map<Ino, const Inode*> inodes;
    for (const Inode& inode : piece.inodes) {
      inodes.emplace(inode.ino, &inode);
      if (inode.is_folder())
        folders.try_emplace(inode.ino, Outstanding{int64_t(inode.size), int64_t(inode.links) - 2});
    }
    for (const Names& page : piece.pages) {
      if (unlisted.erase(page.folder)) listed.insert(page.folder);
      if (!listed.contains(page.folder) || !folders.contains(page.folder))
        return kInconsistentBackup;
      Outstanding& rest = folders.at(page.folder);
      for (const Name& name : page.names) {
        const auto found = inodes.find(name.ino);
        if (found == inodes.end()) return kInconsistentBackup;
        if (found->second->is_folder()) unlisted.insert(name.ino), rest.subfolders--;
        if (found->second->is_file()) content_bytes_ += found->second->size;
        AHEAD_TRY(verify_content(*found->second));
        rest.names--;
        names_++;
      }
    }
    for (const Ino root : piece.roots_with_snapshots) folders[root].has_snapshots = true;
    for (const Ino parent : piece.parents_of_volumes) folders[parent].most_volumes++;
    return {};
  }));
  short_listings_ = std::ranges::count_if(listed, [&](Ino folder) {
    return !folders.at(folder).is_explained(counts_left_out, is_volume_root(folder));
  });
  return unlisted.empty() ? Status() : kInconsistentBackup;
}

Status BackupChain::check_listings() const {
  if (short_listings_ == 0) return {};
  return Error{EIO, "the backup lacks names of " + format_count(short_listings_, "folder") +
                        ", which the server that it was read from did not list in full"};
}

Status BackupChain::verify_content(const Inode& inode) const {
  if (inode.is_folder()) return {};
  TreeWalk walk(inode.content, inode.size);
  while (const auto node = walk.next()) {
    const auto found = chunks_.find(node->hash);
    if (found == chunks_.end()) return kInconsistentBackup;
    if (node->height > 0) walk.enter(*node, found->second);
  }
  return {};
}

std::string_view BackupChain::chunk(const Hash& hash) const {
  return hash.empty() ? std::string_view() : chunks_.at(hash);
}

}  // namespace ahead::tools
