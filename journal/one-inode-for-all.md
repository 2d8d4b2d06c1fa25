# A shared host has one inode for each file

Closes host1, host5, known16 and cover3, and the untested mixing of a store with a write. It reverses [the earlier choice](what-one-inode-forces.md).

**The problem.** The kernel has one entry for a name, while we gave each user another inode for it and hid the modes from the kernel. That kept a shut-out user from
others' pages. It took three mechanisms (nodes for each user, copies of pages to merge stores, and a table of covered files), and still left five known issues, which each
fix had only moved. One memory for two users needs one inode, and a watch can be refused only by the kernel's own check. Both had been proved, and rejected
for the promises that they narrow. This time P89 to P91 were narrowed to Linux's own rules, and P92 was to stand.

## Options

| | Ends | Costs |
|---|---|---|
| A mount for each user | host1, known16, cover3 | PAM, and a starter for each farm daemon. host5 stays. Not built |
| One inode, and no checks by the kernel | host5, known16, cover3 | host1 stays, and FIFOs and sockets lose their only guard. Not built |
| One inode, `default_permissions` and `FUSE_POSIX_ACL` | all | The sections below |

## The kernel's checks

The kernel now sends a GETATTR before each check, and it looks just like `stat`'s. A first trial that confirmed each took 5.2 round trips for a path of four names. A second, which told them apart by the
call's number, took 1.0 for `open` and 2.1 for `stat`. What we kept asks the walk how far the call has got: a check is answered from the cache only if it will pass and a request is sure to follow.
A mistake towards "this is `stat`" costs a round trip, and one towards "this is a check" is a stale answer, so every doubt goes the first way.

Round trips at 100 ms without leases, as the mean of five calls, in one run on a loaded machine:

| | Before | Now |
|---|---|---|
| `stat a/b/c/f` | 1.1 | 1.1 |
| `open`, `access`, a listing, an absent name | 1.0 | 1.1 to 1.2 |
| `mkdir`, `rename`, `chmod`, `rmdir`, create, `unlink` | 1.1 to 1.2 | 1.1 to 1.3 |
| `stat .` | 1.0 | 2.1 |

Three things that we had not foreseen:

- **The kernel refuses by owners with no request,** for `chmod`, `link` and sticky folders. So the look-up of another user's file is confirmed at once in those calls.
- **`link` turns any error of its check into `EPERM`,** `ESTALE` too, and does not walk again. Four users who raced `ln` and `rm` met it in the first run. That check is now answered from the look-up.
- **The kernel ignores a reply if a write has ended meanwhile,** and then judges by the old mode. We reasoned this from the source and did not see it. The daemon looks a busy file up until the kernel shows the new mode.

## Rights that the kernel cannot know

A job reopens its own file of mode 0444 by number. The plan was that the daemon opens it and passes the descriptor, which needs a message, and a handle whose opener is not its user.
A second inode with an open mode would have split the pages again. We give such a file's one inode a mode that admits everybody, until the kernel forgets it, and keep `stat`'s true reply out of the inode.
Every use of a regular file reaches the daemon, which judges it as before. Only `statx` with `AT_STATX_DONT_SYNC` shows the wide mode.

We first took it that a user who is `nobody` on the share would lose only `chmod`. An existing test showed that they could not append to a file that they had just made. So while a host has such a user,
`nobody`'s files and folders are widened too, and the daemon itself refuses a watch on those folders.

## One inode, many caches

Each user still has a cache and a stream of writes. What describes the kernel's inode moved to `KernelFile`. A reply that no program sees takes the newest attributes in any user's cache, with no round trip.
One that a program sees first brings its own user's cache as far, so `read` and `fstat` still fail for a user who is shut out, and the history checker's model of walls is unchanged. A write waits for other users' unsaved writes to that file,
since two streams have no order.

The kernel writes a page back through whichever file mapped it last. With several users the daemon asks the servers who may still write, and saves it as that one. Trying each in turn was simpler, but a failed try marks that user's descriptors
as having lost data, and would save the stores of a holder who had lost a lock.

Once, on a workstation's mount, an uninspected writer got `ESTALE` beside two others that truncated the file. By the code, our first version found a file's `KernelFile` and its opener at different moments, and then
forgot a size that a racing write had given it. With that mended it did not recur in 48 runs. We did not reproduce it at will.

A replaced client's lost locks used to be told from new opens by their node. They are now told by which processes have opened the file since.

## Revocation

| | |
|---|---|
| Drop the pages | The other user's next fault brings them back for both |
| Give the name a new inode | Moves no mapping, and ends the other users' memory too |
| Kill all of the user's processes | More than is needed |
| Kill those that map the file | `mmap` sends no request, so a descriptor is as good |
| **Kill those that map it or can, if another user has it open** | Kept |

Killing alone is late, since the servers bar the user before a host hears of it. So a page is saved only after the servers have answered, since it left the kernel, for everybody who could store to it. Without that, Eve's store behind a cut link was saved in Alice's name, in both of two runs.
New bytes are given to the kernel only after the same question. A page that a revoked user may have stored to is dropped, with an error for the others, since nothing tells their stores apart. A descriptor that the search cannot find, as in a socket, keeps
those refusals up until it is closed. The command now [waits for the hosts](bugs/revoke-returned-before-a-shared-host-had-heard.md) too.

Our first version gave the next opener `EIO` for the revoked user's dropped stores, by two separate ways: the table of untold losses, and the kernel's own error on the inode. Our first test of new bytes passed with the guard taken out, since the host had heard by then. It now cuts the link.
