# A user's redo log had the daemon write files that were closed to her

Bug: guards5, guards6
Found by: a tester of bad input and excess

**How it showed.** A user of a shared host named a folder of her own as a job's `$TMPDIR`, with a redo log that she had written. The daemon appended
to a file of a group that she was not in, elsewhere on the disk. A sparse log of 64 MiB took 0.8 GiB of its memory. By the code, the same log could
write below `/proc/sys`, which is root on the host; nobody tried that.

**Cause.** A thread of root's daemon changed only its file-system uid, and so kept uid 0 and most capabilities. It took the group of the folder.
Replay took names with slashes, and adopted whatever a `create` found in its way. The whole log was decoded at once.

**Fix.** A child process that has become the user for good does all at such a folder, the gate's looks and knocks too (`client/daemon/temp_errand.h`).
Its groups are those that the kernel gives for the job's socket or for the waiting visitor, or the account's when root visits. Names, types and owners
are checked. The log is read a frame at a time. The gate looks a link up without touching a file, and has one thread that waits for nobody, so a user
who stops her child, or names a mount that hangs, holds up only herself.

**Cost.** On a shared host, up to two more processes for each active user, which stay for five seconds. A job's start waits for one of them to start
if none is there. A user's own daemon starts none.

**Test.** `test_redo_logs_of_a_hostile_user.py`, and the first two of `test_odd_jobs_on_a_shared_host.py`.

**Elsewhere.** Two more ways in were found by reading. The gate of root's own daemon, which is no shared host, is open to all users, and it replayed
their logs as root. And root's visit to a link that named `/tmp` itself, which is root's, replayed as root whatever anybody had laid out there. Both
are refused. Nothing else in the daemon changes its ids. A user without an account was given the groups of a pid that could by then be another's;
those come from the socket now.

**What did not work.** Changing every id of just a thread was ruled out: the user could then signal it, and so the whole daemon. So was asking the
child during a look-up, since the kernel may hold the folder's lock against every other user meanwhile.
