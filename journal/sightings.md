# Seen once, or suspected

None of these has a test. The bugs that we can show are in [the known issues](../docs/use/known-issues.md), and the entries of [bugs/](bugs) name smaller remainders of each fix.

- When a job rejoins a new daemon, the search for its lost locks may miss a holder that forks and ends 32 times during it. That takes a background process that has locked an inherited file and sent nothing since. In ten tries such a holder was fenced each time.
- If a very large process that has outlived its `ahead run` is killed, and is rolled back or loses its daemon before its last writes are saved, its whole job may end. That is from reading the code. Two tries did not show it.
- An outsider's signal to a process group can miss a child that is being made at that instant by `vfork`, or by a program that has had threads, as it does anywhere under bash or Perl.
- A `chmod` of a restored folder, made before the restore has given a surviving volume below it its name back, holds in that volume only from then on. That is from reading the code.
- A client's daemon looks for inotify watches among all its user's open files, without a pause. With millions open that takes a core for long, and a new watch on `.` or on the mount's root can stay silent for thirty times as long.
- Once, a `splice` waited 15 s after a process that shared its file was killed in a long write.
- `simulate-job` runs out of time in its search for an order that explains seeds 42066302 and 460022203. The first run looks legal, but neither is proved so.
- Once in 566 comparisons under faults and `--chaos`, a job was granted a shared byte-range lock that local disk refused. The cause is not known.
- Once, at a load of 50, `test_a_read_of_a_file_whose_writes_have_been_made_while_its_new_name_is_held` had one process rolled back, with the right answer. It passed 252 further runs, and about 5,000 rounds with random pauses, some while its supervisor, daemon or server was stalled.
  Any other program that lists its directory through the mount gives just that symptom, in release 0.3.0 too: a copy is restamped after `cat` has seen its time. A walk of `/tmp` would do, but none is known to have run.
- Once, a process that had guessed right was rolled back while volumes moved and daemons were paused. It may be a further case of the needless rollbacks above.
- On the plain mount, a `stat` that has just found a file's size changed may stand still inside the kernel. Stores to a mapping of what is added meanwhile may then be lost, if the file was not yet open for reading and writing,
  or an `ftruncate` adds it while the `stat` waits for the last page, or a write does before Linux 6.6. That is suspected from reading the kernel. Fifteen tries with a starved `stat` lost nothing, but none is known to have met the window.
- Once, on Linux 6.1 under emulation, a job read an old byte through its mapping of a file in `$TMPDIR`, after an outsider had written there.
- Once, at a load of 300, a group that had been paused was not healthy again within 150 s.
- On a full disk, `rm` and `chmod` under a snapshot still take room. A stalled backup keeps dead content without limit, and a disk that another program has filled to the last byte stops a server from starting.
- Three `SIGTERM`s can take 3 s to end a job if its outage has only just begun.
- Once, at a load of about 200, a test found that a thread's `stat` behind a cut link had not relied on the stale value. It passed in 174 further runs.
- Once, at a load of about 170, a test's second server was gone before the first had rejoined with an empty disk. It logged no reason. Once a lab was found down just after its start.
- Once, two of 80 pasted lines went missing in `ahead shell`. It did not recur in over 600 further runs.
- SQLite on the plain mount can call a sound database malformed when it gets `EIO` after the loss of its lock.
- The check of histories twice hung in its trial of handed-over files, during upgrades on overloaded cores.
- On a shared host, some older kernels may drop a name that the servers refuse to somebody whom the kernel has let pass, such as root. Another user's `getcwd` there then fails for a moment, and what is mounted on it goes. That is from reading the kernel.
- If a job's supervisor is killed outright before it has heard that its lock was lost, its stores to a mapping may be saved on top of the next holder's. That is from reading the code.
- While a process that a rollback found stuck on a mount is still stuck, a signal to its old pid loses its sender, a second of the same number merges with it, and a real-time one waits for the mount.
  It loses that pid if it shares writable memory within the job, as does a process that a debugger has attached to. That is from reading the code.
- Two real-time signals may merge in a rollback, if a process's very first burst mixes signals for it with signals for its group. One of number 63 for the group may be lost in that rollback. That is from reading the code.
- Once, at a load of about 300, a new daemon had not mounted 40 s after it had cleared a dead mount.
- Without `CAP_SYS_RESOURCE`, a rollback of a process that has called `setgid` may undo an outsider's `prlimit`, and its zombie may show limits of zero. That is from reading the code.
- A job's epoll set drops a pipe that was opened through `/dev/stdout` when that descriptor is closed, though a duplicate of it is open.
- A job's `readlink` of `/proc/self/task/../fd/0` hangs.
- A true `EIO` for a job's change through the mount counts as doubt, and ends the job with a message about its daemon. That is from reading the code.
- `ahead run` stays stopped if its supervisor is killed outright while the command is stopped. That is from reading the code.
- On a shared host, a `chgrp` that changes nothing can be refused just after another client's, and so can a rename between two links of one file in a folder that may not be written.
- Once, on overloaded cores, an audit of two groups ended with servers that were not all back within 120 s.
- Once, at a load of 250 and with process ids nearly used up, a job's `fchmod` of an inherited file gave `ENOTCONN` after its daemon was killed and started again (`test_a_change_waits_while_there_is_no_daemon`). It passed in 143 further runs.
- Once in some 640 promotions, a standby's first server fell silent just after it was promoted: see [the standby](standby.md#seen-once).
- A group that is down costs a backup 2 s for each `--parallel` of its volumes.
- With `sweep_every = "1s"` and `awake_volumes = 4`, 26 new volumes were not all asleep at once within a minute, in two of three tries.
- Three times in 346 trials, within 3 s of its daemon's return, a bystander went back since its own file with extended attributes "was changed" by its own user. A `getxattr` that falls back on the mount may count as a colleague's read.
- Three times, just after a new daemon or sequencer, a bystander went back since "a file read after an effect on local disk was changed". That names no file, and [was not traced](audit-runs.md#the-checks-before-040).
- After a restart of the daemon, moving a job's watch on a directory 30 levels deep took 1.4 s over 60 ms, and had not ended after 130 s over 300 ms. Each level's search walks its whole path, which without leases would be some 450 round trips. That was not traced.
