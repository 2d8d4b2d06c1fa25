# A revoked user went on hearing others through a watch or a FIFO

Bug: revoke2
Found by: a reading of P92 beside the one inode of a shared host

**How it showed.** After `ahead user revoke`, the user's old inotify watch still gave the names that others used on that host, and their open FIFO still gave what others wrote. So did a Unix socket with a name on the share.

**Cause.** The kernel delivers all three by itself. It asks the daemon only as the watch is added or the name is opened, and has no message by which a FUSE daemon could close one.

| Option | Why not |
|---|---|
| Give the directory or FIFO a new inode | Fails everybody's `getcwd`, ends the others' watches, and leaves a FIFO's two present ends joined |
| Copy the descriptor with `pidfd_getfd`, and remove its watches | Needs Linux 5.6, which RHEL 8 lacks. Nothing of the kind exists for a FIFO |
| Kill all of the user's processes | Ends a simulation on local disk that has nothing to do with the share |
| **Kill those that hold one** | Kept. The daemon does the same for mappings |

**Fix.** `ListenerSearch` goes through the user's descriptors in `/proc`: `fdinfo` names a watch's device, and `sock_diag` a socket's. That leaves two gaps, which the daemon closes by noting each check that the kernel makes for a watch, a FIFO or a socket.

- A thread may have passed its check and have no descriptor yet. `cat fifo` waits so for as long as there is no writer. It is killed if it is still in the call that was noted. Later checks give `EIO`.
- A descriptor can hide in a socket's queue or an `io_uring`. If the user has ever passed such a check, their processes with either are killed too.

Root's processes are spared, since root can see all that happens on the host anyway. A descriptor that was handed to another uid before the revocation is that uid's.

**Test.** `test_a_revoked_users_processes_that_could_hear_others_through_the_kernel_are_killed`, `test_a_revoked_user_who_is_waiting_to_open_a_fifo_is_killed`.
