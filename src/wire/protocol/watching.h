// The folders that a session comes to watch by being told about them. Both sides work them out, so
// that a client can take its change stream to another server.
#pragma once

#include "wire/protocol/messages.h"

namespace ahead::inline wire {

inline std::vector<Ino> folders_told(const Facts& facts) {
  std::vector<Ino> folders;
  for (const Names& names : facts.names) folders.push_back(names.folder);
  return folders;
}

inline std::vector<Ino> folders_told(const Reply& reply) {
  std::vector<Ino> folders = folders_told(reply.facts);
  for (const Digest& digest : reply.digests) folders.push_back(digest.folder);
  return folders;
}

inline std::vector<Ino> folders_told(const Judgement& judgement) {
  std::vector<Ino> folders = folders_told(judgement.facts);
  for (const Inode& inode : judgement.verdict.inodes) {
    if (inode.is_folder()) folders.push_back(inode.ino);
  }
  return folders;
}

}  // namespace ahead::inline wire
