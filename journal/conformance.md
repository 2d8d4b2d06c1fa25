# How close it is to a local disk

The standard test suites, as run for releases 0.1 and 0.2. [The differences](../docs/use/differences.md) are those that they and we found.

## What was run

| Test | On the mount | Under `ahead run` |
|---|---|---|
| Random calls against ext4, 1,000 to 1,500 for each seed | 18 seeds, all the same | 1,400 seeds, half of them with forced rollbacks: 1,399 the same (one after a last fix); in 1, a local folder's time lagged a held name, which has since been mended ([the journal](exactness.md) has what differed before) |
| pjdfstest, 5,640 checks | 5,548 pass | 5,548 pass |
| fsx | 120,000 operations, no error | 80,000 operations, no error: all with mapped writes, half with mapped reads too, half with forced rollbacks |

The random calls are `tests/system/programs/random_calls.py`: descriptors, `dup`, `fork`, `*at` calls, mappings, xattrs,
and symlinks that lead into and out of the share. CI runs three seeds in each of three ways;
`AHEAD_SEEDS=100 ./dev test tests/system/files/test_posix.py` runs more.

pjdfstest changes user as it goes, and a client is one user. So each of its calls went to a client with that user's
certificate (and, in the last column, was a job of its own), and block and character devices were taken out of its loops
over file types, leaving 5,640 of 8,827 checks. Unchanged and on one client, 4,713 of the 8,827 pass. Of the failures
here, 68 are devices (1), 15 are FIFOs (2), and 9 are checks that pjdfstest marks as known to fail on Linux. The last
column was run after writable mappings began to run ahead; the mount's is older.

### The Linux Test Project, and CPython's tests

868 of the project's system call tests were chosen: all that cannot change the machine. Each ran on local disk, and then
as a job in a folder of the share, 2 ms from its server. `--chaos 20` forces rollbacks.

| Tests that pass | On local disk | In a job | With `--chaos 20` | In a job of version 0.1 |
|---|---|---|---|---|
| As root | 790 | 634 | 633 | 602 |
| As an ordinary user | 642 | 580 | 579 | not run |

Of root's 156 failures, 78 change their user, which a job refuses with a message. Most others need a call that is
[refused](../docs/internals/system-calls.md): `ptrace`, namespaces, pidfds, `openat2`, AIO, `userfaultfd`, `clone` with shared descriptors,
`SIGSYS`, and watches or leases on the share.

Some gave wrong answers when these counts were taken, which have since been mended and have tests of their own: the pid
and the order of `F_GETLK`'s conflicts, the group of a file that is made after `setegid` or `setfsuid`, and the error of
`timerfd_gettime` on a file of the share.

A few calls are refused on purpose although they could be written. A program that finds no `openat2` falls back to calls
that run ahead, where the new one would have to wait.

Of 40 modules of CPython 3.11's tests of files, processes and signals, 39 pass in a job. The other asks for `F_NOTIFY`.
