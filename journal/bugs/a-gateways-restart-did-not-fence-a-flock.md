# After a gateway's restart, the holder of a lost flock overwrote a colleague

Bug: gateway1
Found by: a tester of the NFS gateway

**How it showed.** A script held `flock` on a counter over NFS 4 while the gateway was restarted. A colleague took the lock and counted on,
and the script's `dd` saved its old count over that, with no error.

**Cause.** The gateway's fence was only in the daemon's memory. The NFS client fails just the open file on which the lock was taken, and
`dd` opens the file again.

**Fix.** Each user's locks on a file have a synced note on the gateway's disk. The next daemon refuses that user's reads, writes and locks
of the file until the NFS server closes it. A machine reopens its files only once it notices the restart, so a close counts only when all
the machines that the note names are back, or after two minutes.

**Other ways.** A fence for a fixed time lets a slow script through, and keeps out a program that has closed the file and starts again.
Lifting it at the first close would let the same user's `cat` on another machine end it. Letting locks be reclaimed needs the servers to
know that nobody had them meanwhile.
At first a note named every machine that the NFS server knew. One that had just unmounted never came back, and so kept the fence up for the two
minutes. It now names those that have the file open, for which the daemon reads the server's lists of open files.

**Cost.** A synced file on local disk for each first lock. NFS does not say whose open it is, so another user who keeps the file open
prolongs the fence.

**Elsewhere.** The gateway, like the mount, took an owner for a holder until it unlocked the whole file. It now keeps the ranges.

**What remains.** When the NFS server ends the locks of a machine that has vanished, the daemon sees an ordinary unlock. If that machine
returns, only its locked descriptor fails, as on any NFS.

**Test.** `test_the_holder_of_a_flock_that_a_restart_has_ended_overwrites_nobody` with real NFS, and
`test_a_user_whose_lock_ended_with_the_daemon_is_fenced_until_the_file_is_closed`.
