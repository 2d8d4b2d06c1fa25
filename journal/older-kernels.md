# Older kernels

Everything was developed on a kernel far newer than any that our users have. `tests/on-kernel` boots one of Debian's under QEMU, with this machine's files.

## The mount gave stale pages before Linux 5.16

The daemon makes the kernel drop a file's pages by opening the file itself. Before 5.16 (FUSE 7.35, `FOPEN_NOFLUSH`) the close that follows takes the
kernel's lock on the file, which the caller being served may hold, as `lseek` does during a GETATTR. So on such kernels four of the drops were simply
left out: an open file missed a colleague's change that kept its size and time, followers of a log could read zeros, and users of a shared host missed each other's stores.
RHEL 8 and 9.0 have such kernels.

Only the open does the dropping, and nobody needs to wait for the close. It is now left to another thread, and the four exceptions are gone.

| Who closes | Verdict |
|---|---|
| A new thread each time | Built first. When threads run out, calls share one spare thread, and a close that waited there would hold up the request that it waits for. |
| One thread for all of a user's closes | Chosen. It costs an idle thread. While one close waits, later ones keep their descriptors. |
| That thread on every kernel | Not built. For a moment the daemon would still have the file open, so `F_SETLEASE` could fail on kernels where it now works. |

`test_older_fuse.py` repeats ten tests with a shim that makes the kernel's offer that of 4.18. The daemon then asks for no `FOPEN_NOFLUSH`, so its closes really take the lock.
The two cases of the missed change failed before. The zeros did not show in one run before the change, so for those the tests show only that nothing deadlocks.
With that shim and the seccomp filter for 4.18, 78 further tests of the mount and of shared hosts passed once.

## Runs on real kernels

QEMU emulated the processor, on four cores of a busy machine, so a test took 10 to 100 s where it takes one or two. The runs give no timings, and cover about 3% of the system tests.
The tests were picked at random, a few from each file, leaving out those with several servers and the longest. Each was given 100 s, and the code changed between runs.

| Kernel | What ran | Result |
|---|---|---|
| Debian 12's 6.1.0-61 | The main job with two models, one server and 60 ms: waiting, running ahead, and with a colleague's edit | Right output and files in both of two runs; 6 processes were rolled back in each. The whole demo was stopped after 500 s |
| | 109 system tests, from over 70 files | 95 passed |
| Debian 11's 5.10.0-32 | `ahead doctor` and a job | Both name `epoll_pwait2` and `MADV_POPULATE_WRITE`, and the job waits |
| | 25 tests of the mount | 21 passed, among them the missed change of the last section |

The failures:

| Kernel | Tests | Cause |
|---|---|---|
| Both | Two cases of `test_a_follower_reads_no_zeros_while_another_program_looks_at_the_log`, run apart on 6.1 | A bug: see below, and [its causes](followers-zeros.md) |
| 6.1 | `mapping in $TMPDIR` of `test_order_of_uncommon_local_reads.py`, which read an old byte, and one of `test_guarded_tmpdir.py`, whose outsider was never seen waiting | Not known. Each failed once, and passed once on newer code |
| 6.1 | The large folder of `test_mount.py`, and the racing clients of `test_mount_sharing.py` | Probably time: the run was stopped before it printed why, and run by themselves they passed in 148 and 167 s |
| 6.1 | Five tests | They reached the 100 s |
| 6.1 | Two tests | Probably the slowness: a directory of users timed out, and `--explain` left out its advice |
| 6.1 | Two tests | The copy of the tree lacked a source file that they read. One was run again, and passed |
| 6.1 | `test_protected_names.py` | Failed on every kernel: its filter refused the new probe for `openat2` |
| 5.10 | `O_TMPFILE` | FUSE has it from 6.1 on |
| 5.10 | A file larger than the cache | It reached the lab's 240 s |

**The zeros.** One program appends 1,500 lines, a second on the same mount follows them, and a third keeps calling `stat` or `open`. The follower read 36 and 54 NULs on 6.1, and 72 and 90 on 5.10,
where release 0.2.0 gave 432 and 702. With the writer on another client it read none, on 5.10. The guess is that the kernel, on a reply that shows growth, zeroes the rest of the last page
after an append has filled it. Whether the kernel's version or the emulator's timing brings that out is not known, and no fix has been tried. To see it:

    CORES=2 tests/on-kernel /usr/bin/python3 -m pytest -n 2 tests/system/mount/test_mount_reading.py -k 'no_zeros_while and far and not lseek'

**The old byte in `$TMPDIR`.** Sixteen further runs of that case on 6.1, at a load of 200, did not show it: 15 passed, and in one a client took over 40 s to start. By reading, a process with such a mapping waits
to be committed after every call, signal and fault once the folder is open (`settle_shared_memory`), and we found no way round that. The cause is still not known.

Read only: before 5.8 `statx` does not say that a folder is the root of a mount. The mount may then guess a wrong parent for `..` in a bind mount of the share that lies inside the share.

Programs that are linked with RHEL's glibc were also run inside jobs, on the usual kernel: 41 tests of processes and rollbacks passed with 2.34, and 40 with 2.28, where one needs `gettid` to compile.
