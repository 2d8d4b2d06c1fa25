# One file layer

## The problem

The first version had two file systems. The share's overlay was keyed by inode and by (folder, name), and followed
`plan()`. Local disk had a second, keyed by absolute path, with no folders and five guards against races. So `mkdir` in
`$TMPDIR` waited a round trip, which was the largest wait left ([other-programs](other-programs.md)). An independent review
also reproduced wrong answers there: two jobs both removed one file, both missed each other's flag, and both held a `flock`
on a new file; a watcher heard `close_write` for a file that only a wrong guess had opened, and never for one that a right
guess had made; and through a bind mount a job missed its own writes.

## What we chose

Each local device counts as a volume, so a local file has an `Ino` and the share's overlay, `plan()` and `edit()` serve it
unchanged. `run/runtime/vfs/local.h` describes the result. These were the decisions.

**What a held creation is.** A purely virtual inode would be cheapest, but its number would change when it reached the
disk, and a working folder or a descriptor needs something real. A file stays an `O_TMPFILE`. A folder or link is made in a
staging folder and moved into place. Files outside `$TMPDIR` are staged too, because closing an `O_TMPFILE` is reported to
whoever watches the folder that it was made in. Renaming a staged file into place would have been simpler than linking it
and opening it again, but watchers would get `IN_MOVED_TO` for `IN_CREATE`. Folders do; a folder cannot be linked.

**Who opens a file for writing.** Closing a writable descriptor is visible, and a rollback closes it. Waiting at each such
`open` would cost `echo >> log` a round trip. Opening it again in each process when it first needs to would give parent and
child two descriptions, and `exec 9>lock; flock 9` would lose its lock. So the supervisor opens it, and a process that
needs the real description fetches that one.

**Which looks are checked.** A look that follows an unmade local effect, or a guessed lock, is repeated by the supervisor.
At first a look after a plain change to the share was not. A check holds back later changes to the share as
an effect does, so a build with `~/bin` in its `PATH` would pay a round trip for each step of its longest chain. For the
same reason a check is no reason for further checks, and installed software is exempt.

We measured it, by setting `antecedents.change` in `record_change()`. A warm `make -j16` of 200 sources at 60 ms went from
0.83 s (0.80 to 0.94) to 3.25 s (3.04 to 3.38), in three alternating runs on a busy machine. It was the same with or
without headers or a folder of the `PATH` added on local disk, so the build already made such looks there. Checkpoints
rose from 1,400 to 2,400, and the processes themselves waited, behind the bound on barriers. So we left it off.

That was a mistake. An independent audit showed that `mkdir share/lock` around a local counter lost an update every time.
A log of the repeated looks then showed that a build needs none of them: what is left of its looks at local disk, once
misses in the `PATH`, names directly in `/` (such as `/usr`, and `/selinux` for `mkdir` and `mv`) and the folders above the
mount and `$TMPDIR` are taken out, is nothing. So every change to the share now counts, except for those looks. Counting
only what can serve as a lock (`O_EXCL`, `mkdir`, links and renames) would have saved little, since `cp` and `tar` create
with `O_EXCL`, and builds run `mkdir` and `mv`. On a busy machine, at 60 ms unless it says otherwise:

| | Before | After |
|---|---|---|
| Warm `make -j16` of 100 sources, median of six | 1.06 s | 1.05 s |
| The same with `cc` in a local folder outside `/usr`, median of three | 1.08 s | 3.06 s |
| `cp -r` of 50 files from local disk | 0.15 s | 6.7 s |
| `cp -r` of 598 files from local disk, beside the servers | not measured | 4.9 s |
| 50 files by `tar -c` piped into `tar -x` | 0.15 s | 0.28 s |

The barrier cannot be left out: a check that fails after the next change has been committed has nothing to roll back to.
A server that could hold a batch prepared while the client repeats its looks would make a copy both exact and fast.

**Files that leave `$TMPDIR`.** A descriptor keeps the zone that it was opened in, and no process can reach another's
table. So a move or link across the border marks the file in `Exposures`. A move counts only for those who found the file
before it. Otherwise a compiler's next temporary file, which often gets the same inode number, would raise barriers too.

**Modification times outside.** The share restamps a change if somebody has read the old content since
([times](times.md)). On local disk we do not know who has read: access times are not kept exactly. Always taking the
kernel's time would make the job's own later objects older than their source, and waiting would cost each write a round
trip. Neither was built, and the gap is documented. An inotify watch for reads, from the call until the change is made,
could fail the guess instead. It would have to tell the job's own reads from others', and to cope with `tail -f`.

**Below a held folder.** The design counted that as private. It is not, once the `mkdir` has been made: two compilers that
both run `mkdir -p cache/a` go on to make names there, and a private change that fails has no checkpoint to go back to. So
only the job's own folders are private. They are a list of paths in the job's settings, to which a user's could be added.

**Keys.** Guesses, folder paths, patched code and directory offsets were all told apart by a 64-bit hash alone. Each now
compares its key. A guess is compared with the copy that is in the thread's buffer anyway, so that table did not grow. A
zygote keeps the kernel state that it stands for, about 1 KiB, and is matched by that.

## Numbers

Round trips for 20 repeats of an idiom, at 200 ms. Doing nothing between a read and a write takes 2.1.

| Idiom | Round trips |
|---|---|
| `mktemp -d`, `mkdir`, `cp`, `ls`, `mv`, `rm -r` in `$TMPDIR` | 2.9 |
| `mktemp`, `cp`, `cat`, `rm` in `/tmp` | 3.8 |
| `mkdir -p`, `cp`, `mv`, `touch` in a local cache | 3.6 |

## What we got wrong

- We deleted all five guards, since outside `$TMPDIR` a direct change is just another outsider's. Inside it, a call that
  has to wait can still race with a held one, which nothing could roll back. The simulator found that at its 1,983rd seed,
  and one guard came back (`NameChanger`). Its first form let `mkfifo` into a folder whose `rmdir` was held, once in 120 runs
  of four processes fighting over folders. The other guard that remains is `ChangeClock`.
- The same fight then failed 4 times in 400. A path from a removed working folder was remembered as lying outside, and the
  next new folder got that inode number, and with it the wrong zone. With that mended it passed 400 of 400.
- A check first counted as an effect, so a loop that polled for a file took a checkpoint for every batch.
- Checking a folder's times at each `stat` rolled `mkdir -p /tmp/x/y` back whenever anybody used `/tmp`. Now only a listing
  checks them.
- `link` failing with `ENOENT` looked like the runtime's fault. It was the mount, which turned its own request for a retry
  into "no such inode".
- A lock that a child took through an inherited descriptor outlived its last `close`, in the parent's checkpoint. That was
  so in the first version too.
