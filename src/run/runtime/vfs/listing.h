#pragma once

#include "run/runtime/vfs/facts.h"
#include "wire/local/listing_order.h"

namespace ahead::run {

// Names are listed in the order of a hash, which serves as the offset. So an offset stays good
// while names come and go, and needs no state behind it. A reader
// must allow for a few names that have the same.
struct FolderEntry {
  uint64_t cookie;
  const ListedName* listed;
};

// The folder's names, "." and ".." among them, valid until the next call. Unless `afresh`, they may
// be those that the last call gave.
long list_folder(Ino folder, bool afresh, std::span<const FolderEntry>& entries);

// The same for a local folder of the job's own, whose held names the kernel would leave out.
long list_local_folder(int fd, bool afresh, std::span<const FolderEntry>& entries);

// Fills a buffer for getdents64 with the entries after `offset`, and moves that on.
long copy_entries(std::span<const FolderEntry> entries, std::span<char> buffer, uint64_t& offset);

// Appends the absolute path of a folder, or of a mount's root, found by reading the folders above
// it.
long append_path_of(SharedFile file, Path& path);
// For append_path_of(): the folder has this name, or may get it, in a parent that cannot be listed.
void note_unlisted_name(Ino folder, std::string_view name);

}  // namespace ahead::run
