// The FUSE operations, by family. Each is a function that takes a Request and returns a Status.
#pragma once

#include "client/fuse/kernel/nodes.h"
#include "client/fuse/state/lock_release.h"
#include "client/fuse/state/request.h"

namespace ahead::client::mount {

void add_name_operations(fuse_lowlevel_ops& operations);
void add_attribute_operations(fuse_lowlevel_ops& operations);
void add_open_operations(fuse_lowlevel_ops& operations);
void add_file_operations(fuse_lowlevel_ops& operations);
void add_hole_operations(fuse_lowlevel_ops& operations);
void add_folder_operations(fuse_lowlevel_ops& operations);
void add_lock_operations(fuse_lowlevel_ops& operations);
void add_xattr_operations(fuse_lowlevel_ops& operations);

// Answers an ioctl on a folder.
Status control_folder(Request& request, unsigned command, fuse_file_info* file, const void* bytes);

inline uint64_t handle_in(fuse_file_info* file) { return file ? file->fh : 0; }
uint64_t handle_in(const auto&) { return 0; }

fuse_ino_t first_node(fuse_ino_t node, const auto&...) { return node; }
fuse_ino_t first_node(const char*, fuse_ino_t folder, const auto&...) { return folder; }  // symlink

// Makes an operation fit for libfuse. Its Status is the answer, unless it has given another.
template <auto operation, Interruptible interruptible = Interruptible::yes, class... Arguments>
void serve(fuse_req_t raw, Arguments... arguments) {
  const Result<MountState*> user = user_of(raw, (handle_in(arguments) | ... | 0));
  if (!user) return void(fuse_reply_err(raw, user.error().code));
  Request request(raw, **user, interruptible);
  request.node = first_node(arguments...);
  const Status status = operation(request, arguments...);
  request.reply(fuse_reply_err, status ? 0 : status.error().code);
}

inline struct stat by_inode_status() {
  return to_stat({.ino = kByInodeIno, .mode = S_IFDIR | 0111, .links = 2}, 0);
}

// What stat shows, unsaved writes included.
Result<struct stat> status_of(Request& request, const Inode& inode);
// For a request of the daemon's own that must wait for nothing: see rough_attributes_on_host().
struct stat rough_status_of(Request& request, Inode inode);
// For a reply that no program sees. It may leave out an open file's growth, and widen its mode.
void withhold_growth(MountState& mount, fuse_ino_t number, struct stat& status);
// If a running program's file has changed, and the request only looks at it, has the kernel keep
// none of the reply's attributes, for which it would drop the program's pages. True if it has.
bool spare_running_program(Request& request, fuse_ino_t node);
// The kernel may keep neither the name nor the attributes.
Result<fuse_entry_param> entry_of(Request& request, fuse_ino_t folder, const char* name,
                                  const Inode& inode);

// The kernel works out an append's offset, and where sendfile and a mapping end, from the size that
// it last heard, and does not ask.
void tell_size(MountState& mount, Ino file);

// If the kernel's pages may lack a change up to that version. The caller must hold no folder's lock
// in the kernel, and must not be truncating the file.
void drop_old_pages(MountState& mount, KernelFile& open, Version content);

// Has the kernel send the stores to the file's mappings, if there can be any. The caller must not
// be truncating the file.
Status take_stores(Request& request, Ino file);

inline UntoldLosses& untold_losses(MountState& mount) { return *mount.common->untold_losses; }

// Returns the new inode.
Result<Inode> create_inode(Request& request, fuse_ino_t folder, const char* name, mode_t mode,
                           std::string_view target = {});
// That thread has opened the file, or writes to it. Needs the handle's mutex, unless it is new.
void note_writer(MountState& mount, Handle& handle, pid_t thread);
// Comes after the file's unsaved writes, and like them fails if its locks have been lost.
Status change_bytes(Request& request, Ino ino, std::vector<Mutation> mutations);
Mutation lock_request(fuse_ino_t node, uint64_t owner, const struct flock& range);
struct flock range_of(const HeldLock& lock);
// At each close. A lock of the open file ends with the last, for which nobody waits: see
// server/sequencer/lock_turns.h.
Status warn_of_last_close(Request& request, Handle& handle);
// As stat would show it.
Result<Inode> inode_to_show(Request& request, Ino ino, bool names_handle = false);
// As access(2) does.
Status judge_access(MountState& mount, const Inode& inode, int wanted);
// Fails with EACCES only once that is confirmed. Success may rest on an open guess.
Result<Inode> presume_access(Request& request, Ino ino, int wanted);

}  // namespace ahead::client::mount
