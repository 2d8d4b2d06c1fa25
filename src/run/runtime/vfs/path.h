// Finds what a path names. In the share the runtime walks it, name by name. On local disk the
// kernel does, once we know that no link on the way leads into the share, to a part of /proc that
// is ours, or through a folder that the overlay holds.
#pragma once

#include "run/runtime/vfs/facts.h"
#include "run/runtime/vfs/mounts.h"

namespace ahead::run {

struct Target {
  Target() {}  // leaves the buffers untouched

  bool is_folder() const { return in_share ? inode.is_folder() : S_ISDIR(status.st_mode); }
  bool has_plain_name() const { return !name.empty() && name != "." && name != ".."; }
  // For a call on `base` and `path`: links have been followed as far as they should be.
  int at_flags() const { return kernel_follows ? 0 : AT_SYMLINK_NOFOLLOW; }
  // Sets `base` and `path` so that they reach a file of the share through the plain mount.
  void use_mount();
  // Makes `path` do without `base`, for a call that takes no folder. Its path can still have led to
  // one: tar sets attributes on /proc/self/fd/FOLDER/NAME.
  long drop_base();
  // Before the kernel is asked about a local file.
  void start_looking();

  bool notes_folder_names = false;  // asked of the walk: see note_folder_name()
  bool needs_only_status = false;   // likewise: see pipe_placeholders.h
  bool in_share = false;
  bool present = false;
  bool ends_in_slash = false;
  bool is_unlisted = false;  // its folder of the share may not be read
  std::string_view name;     // the last; empty if it was not reached by one

  // In the share. The inode has been read, but nothing about it has been guessed.
  Ino folder{};
  Inode inode;
  ShareMount::Id mount{};

  // On local disk.
  int base = AT_FDCWD;
  const char* path = nullptr;
  struct stat status;
  std::string_view given;  // the path from `base` as the job would spell it
  OwnedFd anchor{-1};  // a held folder, through which `path` leads where the kernel knows no way
  Zone zone = Zone::kernel;         // of the folder that holds its name
  bool held = false;                // its last name comes from the overlay, not the kernel
  bool has_predicted_time = false;  // of a held change, which the kernel stamps when it is made
  bool has_held_changes = false;    // `status` has been brought up to date with some
  // From before the kernel was asked. See ChangeClock, Sinks and LocalDisk.
  uint64_t asked_at = 0, streams_dropped = 0, folders_changed = 0;
  uint32_t found_at = 0;   // likewise: see Exposures
  uint32_t redatings = 0;  // likewise: see Looks
  // Likewise, what was unconfirmed in the process's past: anything, and each kind that has no date.
  bool followed_any = false, followed_undated = false, followed_output = false;
  Position logged_at = 0;       // the anchor of a look at its content, if that has been logged
  bool kernel_follows = false;  // it is in /proc, whose links are not text
  int fd = -1;                  // it is this descriptor of ours
  int inherited_fd = -1;        // or this one of the kernel's, and in the share
  // Its inode, if the path has led to one of the job's pipes. `anchor` may be its real end.
  ino_t pipe_behind_placeholder = 0;

  // A link in /proc whose text only the runtime knows.
  enum class OwnLink : uint8_t {
    none,
    cwd,
    executable,
    anothers_file,   // `linked`, or else what the kernel says
    inherited_file,  // `linked`: see inherited_names.h
    descriptor,
    self
  } own_link{};

  SharedFile linked;  // also if such a link has been followed
  ProcName proc;

  Path buffers[2];
  Path original;  // see steady_text()
};

// Of a link at the end of a path. `no` still follows one that a slash comes after.
// `to_create` stops at a name that a slash comes after in a link, as open() does.
enum class Follow : uint8_t { no, yes, to_create };
inline Follow follow_unless(bool not_wanted) { return not_wanted ? Follow::no : Follow::yes; }

// 0 even if the last name is absent. With AT_EMPTY_PATH in `at_flags`, an empty path means `base`.
long resolve(int base, const char* path, Follow follow, Target& target, int at_flags = 0);
// For calls that change a name. They take no notice of a link there, even if a slash follows, and
// the folder that holds the name must exist.
long resolve_name(int base, const char* path, Target& target);
// As resolve(), but -ENOENT if it is absent, and with AT_SYMLINK_NOFOLLOW in `at_flags`.
long find(int base, const char* path, int at_flags, Target& target);
long find_descriptor(int fd, Target& target);
inline bool awaits_name(const Target& target) {
  return descriptor(target.fd).awaits_name || descriptor(target.inherited_fd).awaits_name;
}

// -EACCES unless the user has these rights to a file of the share.
long require(int rights, Target& target);

void set_path_by_inode(Path& path, Ino ino);
void set_path_by_descriptor(Path& path, int fd);

// Takes the first name off a path; empty at its end.
std::string_view next_name(std::string_view& path);
void drop_last_name(Path& path);
// Empty unless it is one that any folder of the share could hold.
std::string_view plain_last_name(std::string_view path);

}  // namespace ahead::run
