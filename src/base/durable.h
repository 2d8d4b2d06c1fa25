// Changes to local files that survive a power loss once they return.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace ahead::inline base {

// Makes a file's bytes, or a folder's names, durable.
Status sync_path(const std::string& path);

// With any missing parents. Closed to other users.
Status make_folder(const std::string& path);

// A crash leaves the old bytes or the new, and perhaps a stray "`path`.new".
Status replace_file(const std::string& path, std::string_view bytes);

// After a failed fsync a file reads well from memory, and no later fsync writes those pages. This
// writes its first `most_bytes` over themselves, and syncs them. It needs no room, and leaves out
// the zeros that end a preallocated file.
Status write_again(const std::string& path, uint64_t most_bytes = UINT64_MAX);

// Makes a private folder, which `fill` is given under another name. It appears at `path` only once
// it is complete, so a command that was interrupted can simply be run again. Fails with EEXIST if
// anything but an empty folder is there.
Status make_whole_folder(const std::string& path,
                         const std::function<Status(const std::string&)>& fill);

Status rename_path(const std::string& from, const std::string& to);

// Succeeds if there is nothing to remove. A crash may leave part of a tree.
Status remove_tree(const std::string& path);

Result<std::vector<std::string>> list_folder(const std::string& path);

// What tells a file or folder from any copy of it.
struct FileBirth {
  uint64_t inode = 0;
  int64_t time = 0;  // in nanoseconds; 0 if its file system does not say
};
Result<FileBirth> file_birth(const std::string& path);

}  // namespace ahead::inline base
