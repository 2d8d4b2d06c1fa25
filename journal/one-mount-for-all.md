# A shared host keeps its one mount

Its nodes and pages for each user have since given way to [one inode for all](one-inode-for-all.md).

Closes host2. host1 and host5 stayed open, and their cures were [built later](what-one-inode-forces.md), which closed host5 as I.

**The problem.** Users of a shared host share the kernel's inodes. Whoever may search a folder can watch it (host1), whoever has a FIFO can open either end through `/proc/self/fd` (host2), and
the pages that we keep apart are not one memory (host5). The plan had two cures: a mount for each user, which would also have removed `user_nodes.cc` and `user_pages.cc`, and the kernel's own checks.

## A mount for each user

Linux picks a mount by the caller's namespace, never by its uid. `pam_namespace` reaches only what has been through PAM, and one path must also work for a farm's daemon that just changes its uid. For
that, the path has to be a symlink that leads each caller to their own mount. We tried two mounts and such a link:

- `pwd -P` and make's `$(CURDIR)` gave the user's own mount point. Dependency files, debug information and a job's submitted folder would all name a path that no colleague can use.
- After `cd` and a change of uid, as by `sudo -u`, `ls` gave `EACCES`: the process stands on the first user's mount. To serve it there as itself takes nodes and pages for each user again.

Mounts that are stacked on one point would show the right path, but `..` always leads to the topmost. We did not try that.

## The kernel's checks

We mounted a host with `default_permissions`, first with true attributes. Then GETATTR, except for `stat`, named its caller as the owner, with exactly the rights that the servers would give.

| | Without | True attributes | Made for the caller |
|---|---|---|---|
| A watch from inside a folder of mode 0711, and a FIFO's other end | allowed | refused | refused |
| A group that was joined since the login: reading | works | `EACCES` | works |
| ... by two such users at once, 2,000 opens each | 0 refused | all refused | 209 and 225 refused |
| ... `chgrp` to it | works | `EPERM` | `EPERM` |
| A user who is `nobody` on the share: a file in their own folder | works | `EACCES` | works |
| ... `chmod` of their own file | works | `EPERM` | `EPERM` |
| `test -r` by root, who is `nobody`, of a closed file | no | yes | yes |
| An owner opens a file of mode 0444 by its number to write, as jobs do | works | `EACCES` | `EACCES` |
| Round trips for `stat a/b/c/f`, with no work on deferring the GETATTRs | 1.0 | 5.3 | 5.1 |

The round trips could be won back, and the second column's `chmod` and reopening perhaps patched. The race cannot: the kernel keeps one set of attributes for an inode, and judges a call by whichever
reply came last, another user's or a `stat`'s. An access list that is made up for the caller, which we did not build, is skipped for an owner and for a mode without group bits, and does nothing for `chgrp`.
So the option trades a leak of names for breaking P89 and P91, and a mount for each user would not change that.

An earlier trial of it made 26,000 threads. The code shows how: the daemon's own open of a file then sends a GETATTR, whose handler opens the file again.

## What we did

**host2.** A FIFO's common node is now only for its owner and those who may both read and write it. Anybody else has their own, so the end that they can steal leads nowhere. The price is that a FIFO of mode 0622 or
0644 no longer joins two users, just as it does not across two machines. A mount for each user would have ended all such meetings. Whoever once had both rights keeps the node for as long as they hold it, as they could have
kept a descriptor open for both.

**host1.** Events go to the inode of the actor's folder, and the kernel has one entry for each name. So a user who may not list it could have another inode only if that entry changed hands at each turn, which breaks `getcwd`
there and unmounts what is below ([the first attempts](bugs/a-searchable-folder-can-be-watched.md)). It keeps its entry and its expected failure.

**host5 was first closed as what NFS does between clients.** Two users of a host are two clients, with their own connections and caches. On NFS a store reaches another client's mapping only after it has been written back and that client has
revalidated, and the same holds on one machine between two `nosharecache` mounts. One NFS mount does share pages between users, but that is the hole by which a user who has been shut out went on reading and forging them. Close-to-open
asks for no more than we give: a store shows after `msync`, `close`, an open or a lock.

A second reading rejected that. The argument was made for a mount for each user, which we did not build. What a shared host replaces is one NFS mount, where two users' mappings are one memory, as on a local disk,
and POSIX asks for that. Nor is it impossible: one node for both is exact, at the price of that hole. So host5 has its entry and its expected failure again. It accepted host2's fix.

**Tests.** `tests/system/shared_host/test_shared_host_kernel.py`: `test_a_fifo_that_is_open_to_a_user_at_one_end_...` and `test_a_store_shows_in_another_users_mapping_once_it_is_synced_...`.

## A third look

These were reasoned from the kernel's behaviour, and not built. Both bugs keep their marks.

- **host1: the kernel's checks, with attributes that `stat` never shows.** The race above has a cure, since a reply can be given to its caller and kept from the inode ([inode numbers](sparse-files.md#inode-numbers)). But the kernel refuses `fchown` to a group
  that was joined since the login before it sends anything, so P89 still breaks.
- **host1: a second node for the folder, only for a non-lister who would keep hold of it.** The name changes hands less often, but her own `getcwd` there then fails for good, and any user can unmount what is below.
- **host1: a BPF program on the `path_notify` hook** would be exact. It needs a security module that is switched on at boot, and runs for the whole machine.
- **host5** needs one inode for both users, since a futex is known by its inode and a store makes no request. `test_an_old_mapping_shows_nothing_of_a_file_that_its_owner_had_open_all_along` needs two, for the same
  mappings, made while both had every right, since the kernel cannot take a page from one user alone. No FUSE daemon can pass both. We keep the wall.
