// The users of a shared host have one inode in the kernel, but each has a cache and unsaved writes
// of their own. So what one user's request gives the kernel must not be older than what another's
// has given it: the kernel would cut everybody's mappings down to an old size, fill their pages
// with old bytes, and judge their calls by an old mode.
//
// On any other mount there is one user, and these find nobody else.
#pragma once

#include "client/fuse/state/request.h"

namespace ahead::client::mount {

// The latest that any user's cache has, if that is later than `own`. It waits for nothing.
std::optional<Inode> newer_on_host(MountState& mount, const Inode& own);

// Before a program of this user's is given the file's bytes or attributes. Waits for the other
// users' unsaved writes, and brings this user's cache as far as theirs. ESTALE if the file is out
// of this user's reach by then.
Status catch_up_with_other_users(MountState& mount, Ino ino);

// With every user's unsaved writes, but without waiting. Nothing if no cache has the inode.
std::optional<Inode> rough_attributes_on_host(MountState& mount, Ino ino);

// Of any user: see the same names in Handles.
bool may_anybody_have_stores(MountState& mount, Ino file);
bool does_anybody_run(MountState& mount, Ino file);

// The kernel writes a page back through whichever open file mapped the inode last, whoever has
// stored to it. This gives the handle to use instead, if that one's user may no longer write.
uint64_t handle_to_save_pages(MountState& mount, uint64_t chosen_by_kernel);
// Pages could not be saved through a handle of this user's, and any other's stores may be in them.
// The kernel keeps such pages, and the others' next `read` must not be given them.
void tell_others_of_lost_pages(MountState& mount, Ino file, int error);

}  // namespace ahead::client::mount
