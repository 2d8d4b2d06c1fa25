#include "tools/transfer/fetched_tree.h"

#include <dirent.h>

#include <ranges>

#include "base/log.h"

namespace ahead::tools {

void FetchedTree::take(Reply reply) {
  for (Names& page : reply.facts.names) {
    if (page.folder == top_ && page.first_page) names_.clear(), inodes_.clear(), lists_.clear();
    std::ranges::move(page.names, std::back_inserter(names_[page.folder]));
  }
  for (const Inode& inode : reply.facts.inodes) {
    inodes_.insert_or_assign(inode.ino, inode);
    lists_.erase(inode.ino);
  }
  for (ListsOf& of : reply.facts.lists) lists_.insert_or_assign(of.ino, std::move(of.lists));
  for (Chunk& chunk : reply.facts.chunks) {
    const Hash hash = hash_chunk(chunk.bytes);
    targets_.emplace(hash, std::move(chunk.bytes));
  }
}

const Inode* FetchedTree::inode(Ino ino) const {
  const auto found = inodes_.find(ino);
  return found == inodes_.end() ? nullptr : &found->second;
}

const std::vector<Name>* FetchedTree::names_in(Ino folder) const {
  const auto found = names_.find(folder);
  return found == names_.end() ? nullptr : &found->second;
}

std::string_view FetchedTree::list_of(const Inode& file, ListKind kind) const {
  const auto found = lists_.find(file.ino);
  return found == lists_.end() ? std::string_view() : found->second[kind];
}

std::string_view FetchedTree::target_of(const Inode& symlink) const {
  const auto found = targets_.find(symlink.content);
  return found == targets_.end() ? std::string_view() : found->second;
}

Status FetchedTree::remove_all(const Make& make) const {
  std::vector<Ino> folders = {top_};
  for (size_t index = 0; index < folders.size(); index++) {
    if (!names_in(folders[index])) return Error{EACCES, "it holds a folder that cannot be listed"};
    for (const Name& name : *names_in(folders[index])) {
      if (name.type == DT_DIR) folders.push_back(name.ino);
    }
  }
  for (const Ino folder : folders | std::views::reverse) {
    if (const Inode* const found = inode(folder); found && (found->mode & S_IRWXU) != S_IRWXU) {
      AHEAD_TRY(make({.verb = Verb::set_attributes,
                      .flags = Mutation::kSetMode,
                      .ino = folder,
                      .mode = S_IRWXU},
                     *found));
    }
    for (const Name& name : *names_in(folder)) {
      const Inode* const file = inode(name.ino);
      AHEAD_TRY(make({.verb = Verb::remove,
                      .flags = name.type == DT_DIR ? Mutation::kFolder : 0u,
                      .folder = folder,
                      .name = name.name},
                     file ? *file : Inode{}));
    }
  }
  return {};
}

std::string unfinished_name(const std::string& name, std::string_view suffix) {
  return concat(".", name.substr(0, kMaxName - suffix.size() - 2), ".", suffix);
}

}  // namespace ahead::tools
