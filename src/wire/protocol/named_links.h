// How a link keeps from bringing back a file that a colleague has just removed.
//
// A link names its source by inode, and the servers cannot tell a removed file from one that
// O_TMPFILE has made. To refuse it is not enough: a name onto which a colleague keeps renaming new
// files always exists, but the file that was found there a round trip ago has always gone.
#pragma once

#include <unistd.h>

#include <cerrno>

#include "fs/rules.h"
#include "fs/volume.h"
#include "wire/protocol/version.h"

namespace ahead::inline wire {

inline constexpr FormatVersion kNamedLinksVersion = 13;
// A link's flag. If `ino` has lost its last name, the regular file that is now `to_name` in
// `to_folder` is linked instead. Without one, or without those two, the link gets ENOENT.
inline constexpr auto kOnlyIfNamed = static_cast<Mutation::Flag>(1 << 19);

// Makes such a link an ordinary one, or returns an errno.
inline int resolve_link(View& view, const Identity& user, Mutation& link) {
  link.flags &= ~kOnlyIfNamed;
  if (volume_of(link.ino) != volume_of(link.folder)) return 0;  // plan() refuses it with EXDEV
  Inode file, folder;
  const int lack = view.get(link.ino, Aspect::access, file);
  if (!lack && file.links > 0) return 0;
  if (link.to_folder == Ino::none) return lack ?: ENOENT;
  if (const int error = view.get(link.to_folder, Aspect::access, folder)) return error;
  if (!folder.is_folder()) return ENOTDIR;
  if (!user.may(X_OK, folder)) return EACCES;
  if (const int error = view.find(link.to_folder, link.to_name, link.ino)) return error;
  if (link.ino == Ino::none || is_volume_root(link.ino)) return ENOENT;
  if (const int error = view.get(link.ino, Aspect::access, file)) return error;
  return file.is_file() ? 0 : ENOENT;
}

}  // namespace ahead::inline wire
