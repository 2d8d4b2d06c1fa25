# Two things that the mount guessed at

## A dead mount that cannot be swapped (m25)

A user with no user namespace, or no right to the folder above the mount point, has only `fusermount3`. That wants the folder bare, searchable and writable. So for some
milliseconds of each restart programs found none of their files, and what they wrote was hidden by the new mount ([the first fix](bugs/a-restarting-daemon-showed-an-empty-folder.md)).

A bare folder of mode 0200 would give errors in place of wrong answers, but `fusermount3` changes into it. Moving stray files to the share afterwards would not take back the `ENOENT`s.
Neither was built.

The daemon now leaves the dead mount, which fails every call, and ends with a message that says what to run. Only the user knows that nothing is about to use the folder. The service
starts again every 5 s, so `fusermount3 -uz` is the only step. A mount point that is named by a symlink, or with a slash at its end, used to take the bare way too, and is now swapped.

**Cost.** A manual step after a crash, on such machines only.

## A 32-bit call

`/proc/PID/syscall` gives a number, and not which table it is from. i386's `readlink` is 85, which on x86-64 is `creat`. So a cached "absent" was given unconfirmed, to be checked with
a creation that never came. We reproduced it with the link cut: `readlink` missed a colleague's saved symlink, from a 32-bit program and from `int $0x80` in a 64-bit one.

Such a caller now counts as one that cannot be seen. It is known by a stack pointer and a program counter that both fit 32 bits, or, if a path's address does, by the instruction that it
has just run. Reading that instruction for every request would be simpler, but its page may have to come from this very mount. A worker of io_uring, which shows the registers of another call, is
unseen too.

**Cost.** A 32-bit program pays a round trip for each name that is not under a lease. A second table would cure that, and can be added if such tools matter.

**Tests.** The last three in `tests/system/mount/test_mount_unseen_callers.py`.
