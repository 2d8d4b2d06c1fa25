# The daemon guards `$TMPDIR`

Closes uclient2, wlate4 together with the new hand-over, and the parts of order8, k20 and chan1 that concerned `$TMPDIR`. files4's change time stays open: see the end.

## The problem

`$TMPDIR` was taken for private, but lay on local disk, where outsiders come unseen. That cost both ways.

- **It was not exact.** Looks through a new file's descriptor or a mapping, at the folder's own status, and at a FIFO there were not checked. A watcher heard of nameless files.
- **It was slow.** Since an outsider *might* come, every change to the share waited behind a barrier for the temporary files before it, and every look there was logged and repeated.

## What was built

The files lie in a hidden folder, and `$TMPDIR` leads there through a symbolic link into a small mount of the daemon's (`wire/local/temp_folder.h`).
The runtime goes to the hidden folder by itself. An outsider's `readlink` waits until the whole journal so far is made or undone. Then the hidden
folder is exchanged with the link, and is an ordinary local folder for good.

**Why that is exact.** Until the exchange no outsider has seen or changed anything there, so the order of the job's steps in the folder and
on the share can be told by nobody. At the exchange every step up to some position is real in both places, and every later one is treated as on any local disk.

**A dead supervisor** would break that, since the servers may have a batch whose temporary files were only in memory. So those changes are written to a redo log
before the batch is sent (`wire/local/redo_log.h`). The daemon asks the servers for the stream's last batch with `FenceStream`, which also makes the answer final, and
replays that far. A change that follows from output which was never shown is left out: no saved change can follow from it, or there would have been a barrier.

| Option | Outcome |
|---|---|
| The daemon serves every call on the folder, as a pass-through file system | Not built. An outsider's FIFO, lock, mapping and watch would be the mount's and the job's the disk's, so each would need an imitation. Every later outsider would depend on the daemon. It alone could show outsiders the change time that the job saw |
| A mount for each job, over the folder | Not built. A set-user-id helper at each start, and calls that are already inside the mount cannot be sent on |
| The link leads into the share's own mount | Not built. The way there asks the servers about the root, so an outage would stop outsiders of an idle job |
| No redo log, and barriers only before changes that destroy something | Not built. A killed job could leave a flag on the share without the file before it, and replacing an old object would still wait |
| The daemon goes by the verdicts that it has heard | Not built. It has heard none after its own death, so the servers must be asked anyway |
| A gate that is only a link, and opens once | Chosen |

## What it gained and cost

120 small compilations with `make -sBj8` across 60 ms, on four cores of a machine with a load near 100. Three runs each; the times are rough.

| | Before | After |
|---|---|---|
| Barriers | 23, 23, 27 | 0, 0, 0 |
| Processes rolled back | 9, 12, 66 | 0, 0, 0 |
| Seconds | 2.5 to 2.6 | 1.4 |
| With `ccache` and an empty cache: barriers; seconds | 86 to 97; 10.6 to 10.8 | 0 to 1; 6.6 to 7.1 |
| After the job has run a plain program: seconds | as above | 4.0 |

The last row is the price. The folder cannot be closed again, since an outsider may hold a descriptor, so one `sudo` or `gdb` in `ahead shell` slows that shell's later builds.
Each `stat` of a temporary file then waits, as elsewhere on local disk. Every plain program opens the folder, since FUSE would keep a set-user-id one out of a user's mount.

Fleeting files, which guessed that a temporary file would not outlast its batch, are gone.

## What went wrong on the way

- The first link was `/tmp/ahead-XXXXXX` itself. With `fs.protected_symlinks` not even root could have followed it, so it moved one folder down.
- An outsider's word to a FIFO was lost. The job's reader, waiting in `open`, had been given a real end, and closed it to call the kernel. The folder now opens after that close.
- The daemon looked for the folder in its own mount namespace, so a job with a private `/tmp` went unguarded, and 15,000 small files did not finish in 40 s. It now looks through the caller's root.
- Our first tests polled the share for the job's flag. That made the batch late, and it never passed while the verdict was cut off.
- We took wlate4 for a fault of `$TMPDIR`. With the folder open, 2 locks of 60 were still lost. None of 600 were once the supervisor made the whole hand-over too.
- The recorder's new trial, under faults, found an outsider told `ENOENT` while the daemon was down. The bare mount point now gives `ELOOP`.
- **The redo log could lose the only copy.** A late batch is sent again under a new id, with no rollback. Its new frame came after the frames of the batches behind it, and did not void them. So if it passed, they did not, and the job was
  killed, the replay removed a file from `$TMPDIR` whose copy on the share had never been made. A frame now voids whatever lies beyond its batch. 44 random kills had missed it. The test that kills moves at many moments met it once,
  and not again in 60 runs, so that this was its cause is inferred; a directed test loses the file without the fix.

## What is left

**The change time (files4).** A held change moves a file's change time when it is made, and no call can set it. The job goes on seeing the time that it was shown, and an outsider sees
the kernel's. Waiting at each `stat` is exact, and is what an opened folder does, but it is the 4.0 s above. The other cure is the pass-through file system.

**Ways past the gate.** Root can list the place, and `/proc/PID/cwd` leads there, as to all else of a process ([local2](what-a-running-process-shows.md)).

**The recorder's first trial was weak.** `temporary` did not catch a planted bug that opened the folder without waiting, in 69 trials. Its job printed after each step, so nothing overtook.
Holding one line back did not catch it either, in 25. [The trial `overtaken`](audit-runs.md#the-checks-before-030) does.

## What a second reading found

Each was shown on the real programs, but for the last.

| Fault | Cure |
|---|---|
| A disk with no room for the redo log ended a job whose own files fitted | The share's changes go back, and the job overtakes nothing from then on. Giving up the reserve for the log could have cost the held writes their room |
| A rename over a file waited for earlier output to a declared folder, so the log left it out, and a killed job had its flag without its result | Such a change is not overtaken |
| An ordinary user's `rm -rf` of the folder above failed, within the job or after a command that left a process behind. So did a walk with `O_NOFOLLOW` | Opening the place or the link opens the folder. So does the command's end, and `ahead run` waits up to 2 s for that. `mkdir -p` and `realpath` open neither |
| Neither `setfacl` nor a new `$TMPDIR` let another user in | Both open the folder |
| `systemd-tmpfiles` took the link of a job that was older than its limit, and the files vanished at the next plain program | The supervisor touches the link, the door and the log every ten minutes |
| A file that the log had left out as short-lived could be confirmed while its removal was undone. No test can hold the releaser in that window | The next batch waits for what was confirmed before a rollback |

36 kills at random moments of `mv` of 25 small trees lost nothing: of the supervisor, and kills and stops of the daemon, as root and as a user of a shared host, half of them under `--chaos`.

Two things worked before the gate and still do not, and are known issues. FUSE keeps root out of a user's mount, and an outsider that is not root cannot list the place.

## Two later tries, neither kept

**files4.** A `stat` of a temporary file with held changes was made to wait for them, and the bug's test passed. But stdio asks for the status of every file that it opens. A silent build of 138 commands with `-j4` across 60 ms took 4.7 and 5.9 s
for 2.0 and 2.2, on a busy machine, which is all that the guard gains. The bug is therefore no impossibility, and keeps its mark.

**gate1.** With the place made listable, the bug's test passed. But `find` from outside then went down the hidden path, past the gate, where files may lag behind the share. That trades an error for a wrong answer.
Only a mount over the place could stop such a walk and hold it, and that was not built.
