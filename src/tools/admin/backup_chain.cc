#include "tools/admin/backup_chain.h"

#include <filesystem>
#include <unordered_set>

#include "fs/content/walk.h"
#include "tools/transfer/progress.h"

namespace ahead::tools {
namespace {

const Error kInconsistent = {EIO, "the backup refers to something that it does not hold"};

}  // namespace

Result<BackupChain> BackupChain::open(const std::string& path) {
  BackupChain chain;
  Hash expected;
  for (std::string next = path;;) {
    auto file = BackupReader::open(next);
    if (!chain.files_.empty()) {
      const std::string needs = chain.files_.back().path() + " is incremental, and needs " + next;
      if (!file) return Error{file.error().code, needs + ": " + file.error().message};
      if (file->fingerprint() != expected)
        return Error{ESTALE, needs + ", which is damaged or has been replaced"};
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

Status BackupChain::skim(const Take& take) const {
  for (const BackupReader& file : files_)
    AHEAD_TRY(file.each_piece(take, BackupReader::Check::nothing));
  return {};
}

Status BackupChain::verify() {
  Progress progress;
  progress.begin("verifying", {});
  Status verified;
  for (const BackupReader& file : files_) {
    if (!verified) break;
    verified = file.each_piece([&](const BackupPiece& piece) -> Status {
      std::vector<Hash> hashes;
      for (const std::string_view chunk : piece.chunks) {
        chunks_.emplace(hashes.emplace_back(hash_chunk(chunk)), chunk);
        progress.advance({.bytes = chunk.size()});
      }
      return piece.hashes.empty() || piece.hashes == hashes ? Status() : kInconsistent;
    });
  }
  progress.end();
  AHEAD_TRY(verified);

  std::unordered_set<Ino> unlisted, listed;
  for (const BackupVolume& volume : volumes_) unlisted.insert(volume.root);
  AHEAD_TRY(newest().each_piece(
      [&](const BackupPiece& piece) -> Status {
        std::unordered_map<Ino, const Inode*> inodes;
        for (const Inode& inode : piece.inodes) inodes.emplace(inode.ino, &inode);
        for (const Names& page : piece.pages) {
          if (unlisted.erase(page.folder)) listed.insert(page.folder);
          if (!listed.contains(page.folder)) return kInconsistent;
          for (const Name& name : page.names) {
            const auto found = inodes.find(name.ino);
            if (found == inodes.end()) return kInconsistent;
            if (found->second->is_folder()) unlisted.insert(name.ino);
            if (found->second->is_file()) content_bytes_ += found->second->size;
            AHEAD_TRY(verify_content(*found->second));
            names_++;
          }
        }
        return {};
      },
      BackupReader::Check::nothing));
  return unlisted.empty() ? Status() : kInconsistent;
}

Status BackupChain::verify_content(const Inode& inode) const {
  if (inode.is_folder()) return {};
  TreeWalk walk(inode.content, inode.size);
  while (const auto node = walk.next()) {
    const auto found = chunks_.find(node->hash);
    if (found == chunks_.end()) return kInconsistent;
    if (node->height > 0) walk.enter(*node, found->second);
  }
  return {};
}

std::string_view BackupChain::chunk(const Hash& hash) const {
  return hash.empty() ? std::string_view() : chunks_.at(hash);
}

}  // namespace ahead::tools
