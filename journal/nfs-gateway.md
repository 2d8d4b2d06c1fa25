# NFS through a gateway

Some machines cannot run the client. They need NFS, with handles that outlast the daemon, each user's own rights, and locks that hold against our clients. We write no NFS server.

## Which server

From the sources of nfs-ganesha 4.3 and Linux 6.1.197, which are Debian 12's. Only the kernel's was built.

| | Ganesha, over a mount (`FSAL_VFS`) | The kernel's |
|---|---|---|
| Identity | It takes on the user only to make, write, rename and remove. It looks up, opens, reads and sets attributes as root, and judges modes itself | Every call is the user's, but for decoding a handle |
| So the gateway needs | `host add --root`: whoever takes it has the share, and neither closed folders nor `--users` hold | To act for its users, like any shared host |
| Locks | Both versions, as `F_OFD_SETLK` | NFS 4. FUSE refuses those of NFS 3 with `ENOLCK` |
| Caches to defeat | Its own, of attributes and listings | Delegations, and the page cache |
| Tests | On loopback, with libnfs | Only in a guest. Elsewhere `open_by_handle_at` and `setfsuid` stand in for it |

Identity decided it. A module of our own for Ganesha would have both that and NFS 3's locks, but Debian ships no headers to build one with.

## A mount of its own

The shared host's mount gives each user other node numbers, and those are NFS's handles. It also reads its caller's system call, keeps guesses for each thread, and serves an open file as its opener. The NFS 4 server opens a file once for
all its users. So [`gateway/`](../src/client/fuse/gateway/export.h) has its own operations, on the shared host's clients. They keep no unsaved writes and read no cached pages, so a crash has nothing to lose.

| What the kernel's server does | What would follow | What we do |
|---|---|---|
| Answers ACCESS without asking FUSE | An NFS client shows one user what another has cached | The kernel judges modes and lists too, with the gateway's groups |
| Decodes a handle as the user whom that thread served last | Good handles go stale at random | `FetchOutline`, which only a gateway's certificate may ask |
| Lists a folder's parent to find its name | The same below mode 0711 | It is shown one made-up name |
| Its client looks a name up once for all users | The second is refused below mode 0711 | A gateway's users count as holding every signed handle |
| Passes `ESTALE` on, which ends the file for all of a client's users | One user who is shut out breaks the others | `EACCES`, if the file exists |
| Makes a large NFS 4.2 copy in a thread of root's | `cp` got `EACCES`. This one we found by testing | 4.2 is not offered. Serving that thread as the file's opener would use another user's rights |
| Grants delegations | A colleague's change is never seen | `fs.leases-enable=0` |
| Vouches that nothing else changed a folder during a change | A colleague's new name stays hidden | The time after is given 1 ns early, if a colleague has been there |
| Hands locks back after a restart | Two holders in turn, and the first never knows | The grace period ends before any handle can be resolved |
| Keeps a vanished client's state for a day, unless it sees a conflict | Its locks stay | Such clients are expired each second |
| Its client sends `flock` as an `fcntl` lock | It would not keep out our clients' `flock` | A lock on a whole file takes both |
| Turns a dead mount's errors into `EIO` and `ESTALE` | A crash of the daemon fails programs | `ahead-gateway` keeps `/dev/fuse` open, and cuts the connections first |

`subtree_check` would decode a handle as its true user, with no change to the servers. But a file's handle then includes its folder, so it goes stale when a colleague moves the file.

## Checks

`./dev nfs` uses Linux 6.1's server and client with versions 3, 4.0 and 4.1. It runs under emulation, so no speed has been measured. The recorder's trial `gateway` held for 33 trials with 25 faults. With a planted bug,
look-ups and statuses taken from the cache unconfirmed, it had 8 findings in 24 trials.

## A second reading

**Old pages.** The NFS server reads by `splice`, which on newer kernels uses the page cache even for a file that is opened for direct reads. On 7.3 such a read missed a change that kept the size and time (P223), and
served the holder of a lost lock (P224). The GETATTR before each read now drops the pages in those two cases, and after a change of attributes. Dropping them every time would be simpler, but
that waits in the kernel for any READ in hand: see the first point below.

**Rights.** Only the certificate's `gateway` setting turns on `FetchOutline` and the holding of all handles, for that connection alone, and the servers bar other volumes as for any host. Closed folders hold. P89 speaks of
modes, and holds too. But the two walls that rest on names, of a 0711 folder and of a removed file, are as on NFS there, which the documents now say. Nothing in `gateway/` runs for an ordinary mount.
After a crash, 48 threads of three users made, moved, read and listed 600 files by handle, while a colleague kept moving their folders, with no error.

## Left open, by reading

- If the daemon ends just as it drops a file's pages behind an unanswered READ, that thread stays until `umount -f`.
- A client that asks the gateway for `..`, as Linux's does not, is given the old parent of a folder that a colleague has moved, until the new name is looked up.
- That look-up gives `ESTALE` if it meets another's `rename` between folders on the gateway. Linux's client then walks the path once more.
- Each part of a listing sorts the whole folder.
