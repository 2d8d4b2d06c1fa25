# What the kernel's inodes force on a shared host

The promises were later narrowed, and [both cures were built](one-inode-for-all.md).

Closes host5 as I. host1 [stays open](#a-second-reading). Each cure that [the last look](one-mount-for-all.md) had only reasoned about was built, committed and taken out again. Neither was timed.

## host1: watching a folder of mode 0711 from inside

**What we built.** The plan was `default_permissions`, with attributes for each caller that never stay in the inode. That cannot work, since the kernel judges by the inode and not by the reply. But it sends a GETATTR before each check, and that request's *error* is the call's.
So the inode kept mode 0777, `stat` alone was shown the truth, and the GETATTR failed if the registers showed `inotify_add_watch` or `fanotify_mark` and the caller may not read. That has no race between users' modes.
The kernel allows a `chown` to the group that the inode shows already, so the daemon showed it the wanted one first.

| | Result |
|---|---|
| A watch on `.` in a folder of mode 0711 | refused |
| `chown` of a file or a folder, by name, to a group that the login lacks | works: the look-up carries the group |
| `fchown` of a file | works: the kernel first asks for `security.capability`, and the daemon then looks the file up itself |
| `fchown` of a folder | **`EPERM`** |

The GETATTR also does not say whether the folder is being watched or only passed, so a lawful watch below such a folder would be refused too. Two other tests of watches failed, and we did not trace them.

**The proof.**

1. Eve and Alice can stand in one inode. A mount's root has only one. Any other name has one entry, and a look-up can be sent elsewhere only by unhashing that, which fails the other's `getcwd` and unmounts what is below.
   Nor would it do to part just those who may not list: both can enter at mode 0755, before a `chmod`, and nothing moves a running process.
2. The kernel tells that inode's watchers of Alice's names, with no part for the daemon.
3. So Eve's watch must be refused. Its only check, security modules apart, is `fuse_permission` for reading. Without `default_permissions` that allows it and sends nothing. The option is the whole connection's.
4. With the option, `fchown` is judged by `chgrp_ok` in `fs/attr.c`: the group must be the inode's or one of the process's own. For a folder no request comes first. An inode shows one group, so an owner who has joined two since her login is refused at least one. That breaks P89 and P91.

So no FUSE daemon keeps both. `test_a_user_of_a_shared_host_can_give_her_files_and_folders_to_groups_that_her_login_lacks` pins the side that we keep.

**What the proof leaves.** A security module can refuse the watch: SELinux's `watch` permission, or a BPF program on `path_notify`. A host's daemon is root, and could load the second where the kernel was booted with it. But it would run for the whole machine, and
cannot ask the daemon, so every user's groups and every folder's list would have to be copied into its maps. We have not built it. A mount for each user, in a namespace for each login, also closes the hole: that is a workstation's client for each.

## host5: two users' mappings are not one memory

**What we built.** One node for all users of a file. A `chmod` on the host dropped its pages and retired it, so that later look-ups gave each user her own. A store then showed in the other's mapping at once.
But after Alice had closed the folder, Eve's old mapping read Alice's next store, `secret`. Retiring moves no mapping, and Alice's own fault brought the page back for both. (The trial was crude, and broke seven other cases, which we did not trace.)

**The proof.**

1. Alice and Eve map a file while both may write it. A store and a load make no request. So for the one to show in the other at once, both must map one page, and so one inode's cache. FUSE's passthrough gives the same, with the backing file's cache.
2. Alice closes the folder and stores again. By P90, Eve must not see that.
3. A mapping keeps its inode for life. The daemon can drop a page only for all who map it, and a fault on a page that is cached makes no request. So whenever Alice has the page, Eve can have it. To refuse it to both would kill Alice's program, against P89.

Nothing at step 1 tells whether step 2 will come. So either P90 goes, as it does on NFS and on a local disk, or the common memory. What is left is to kill Eve's process, or to rewrite its memory by `ptrace`, before any `chmod` anywhere returns.
We keep P90, whose test is `test_an_old_mapping_shows_nothing_of_a_file_that_its_owner_had_open_all_along`.

## A second reading

**host1 is not I.** The four steps hold, but prove only that one FUSE connection for all users cannot be exact. I excuses what needs a privilege that we lack, and a shared host's daemon is root. Two cures within its reach are named above, and
neither was tried. The second needs no special kernel. That they are costly is no proof, and the hole is itself against P89. So the entry and its expected failure are back.

**host5 is I, with one step added.** Step 1 overlooks that the daemon could give a page to one user at a time, so that the other's next load does make a request. But a shared futex is known by its inode, so whoever waited
for a mutex in such a page would never be woken. One memory thus needs one inode, and steps 2 and 3 follow. Root has no more hold on a mapping, but for `ptrace`, which fails for a process that has a tracer already.
