// What /proc calls a file of the share that is open, mapped or running.
//
// Opening a file must stay cheap, so it leaves only a hash of the name, which picks one from its
// folder's listing. The job keeps the text of a program's name, and of one that no listing would
// show. All of that only says which names to try: a look-up confirms the answer.
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

SharedFile note_opened(const Target& file);
SharedFile note_created(const Target& place, Ino made);
SharedFile note_started(const Target& program);
// Before a rename, which may fail.
void note_renaming(const Target& file, const Target& to);

// If the name that it was opened by cannot be found, it gives the path by its inode.
long path_of(const SharedFile& file, Path& path);

}  // namespace ahead::run
