// Files on local disk. A process with an open guess does not change them: its writes, creations and
// removals are held in the journal, and only the job sees them until the supervisor carries them
// out.
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

// Sets `held`, and then `present` and `status`, if the name's creation or removal is held.
long find_held_name(Target& target);
// The error, if there is no folder for the target's last name to be in.
long require_local_folder(const Target& target);
bool is_in_removed_local_folder(const Target& target);
// Whether the target's last name is somewhere below that folder, or its own has just gone.
bool is_within_local(const Target& target, FileId folder);
// Brings a status up to date with held writes.
long add_held_writes(Target& target);
// After that, for a descriptor.
long steady_change_time(Descriptor& file, Target& target);
// As faccessat2 does, with a held mode.
long require_local(int rights, Target& target, int flags);
// These are held for a file that the job has just written, and otherwise give kUseMount.
long hold_attributes(Target& target, AttributeChange change);
long hold_rename(Target& from, Target& to, unsigned flags);
// A file whose creation was held was opened without a name, and /proc goes on calling it
// "FOLDER/#INODE (deleted)". This puts in the name that it has in that folder, if any.
long restore_name(int fd, Path& link_text);

// Waits for the held names in a folder, so that the kernel can list it.
long await_held_names(FileId folder);

// These three return a descriptor. `flags` are open's.
long open_local_file(Target& target, int flags);
long create_local_file(Target& target, int flags, mode_t mode);
long create_unnamed_local_file(Target& folder, int flags, mode_t mode);
long remove_local_file(Target& target);
// Any other change of names: it waits, and then the kernel makes it.
long change_local(std::span<Target* const> targets, const SyscallArgs& call, const char* reason);

long read_local(int fd, const Descriptor& file, std::span<char> bytes, uint64_t offset);
// At `offset`, or else where the descriptor is.
long write_local(int fd, Descriptor& file, std::span<const char> bytes,
                 std::optional<uint64_t> offset);
long resize_local(int fd, const Descriptor& file, uint64_t size);
long sync_local(int fd, const Descriptor& file);

}  // namespace ahead::run
