# An outage costs time, and not the shell

## The problem

In a trial of a working day, a cut of 330 s killed four shells of five, with an editor's unsaved text. A restart of the daemon killed even an idle one. A notice was drawn over vim.

## The link

`patience` failed all of a link's work. It now spares the streams of living jobs. A fetch may serve the mount too, so it still fails, and the daemon asks again for the job.
Raising the default would have taken the mount's `EIO` away too, which is promised. A script that wants a limit gives `--patience`.

Reading for this found that a batch's life was twice the wait for the last verdict. After a night's cut, a kill could have taken sixteen hours. A wait now counts for at most four lives.

## The daemon

[`DaemonLine`](../src/run/supervisor/daemon_line.h) keeps unanswered batches, so the pipeline sees only a slow link. Four things tie a job to its daemon.

| Tie | Options | Chosen, and why |
|---|---|---|
| Its stream | Move it to the new session; or fence it and take a new one | The fence. It needs no change to the servers. Moving it would also keep the job's locks, but a volume refuses another session's numbers on purpose |
| The cache's index | The new daemon adopts the old memory; or each process maps the new | The second. On a shared host, root's daemon must not take memory from a user. The descriptors lie in sockets that all processes have, and are read with `MSG_PEEK`, so a checkpoint can follow hours later |
| What the cache held | Empty it; refresh open files; or compare the two indexes | Comparing. A killed daemon's successor starts from an older copy, and a read of an open file is no guess. The list of open files misses those of checkpoints, and emptying makes a clean restart cold |
| The mount's device | Show the new one; or go on showing the first | The first, or `du -x` and `rsync -x` would skip everything |

Holding `/dev/fuse` for the next daemon was not built. It would need every handle and lock restored, and calls on a dead mount are promised to fail.

**Our wrong guess** was that a dead mount's device number stays unused. After a second restart the daemon's read-only gate got it, and a write in the job gave `EROFS`. The supervisor now keeps the old mount's root open.

A stopped daemon leaves a bare folder, where a path through a link would find nothing. So it sets a flag in the index before it unmounts, and such a path waits.

Without a restart, this costs a process one load of a shared word for each look in the cache, and the supervisor a copy of each batch until its verdict. Neither was timed.

## The prompt

With the link cut, a background `cat` of a cached file froze the shell: none of six commands answered. We suspected held output, but it happened with `>/dev/null` too. bash reaps the child, and so comes to depend on its guess.
`ahead shell` now rolls such processes back, by the means that Ctrl-C uses, and has them ask the servers. `ahead run` still runs ahead up to its cap, since no prompt is at stake.

## Lost locks

A closed laptop outlasts `lock_lease`, so one background `flock` would still have ended the shell. It now [kills the holders](../src/run/supervisor/lost_locks.h), and takes a new stream as after a restart.
Giving them `EIO`, as the mount does, was not built: every call that changes something would need a test. A script under `ahead run` ends as before, since it may not look at a child's status.

## What remains

- A shell ends as a whole if the holder of a lost lock has unsaved changes, since those that took no checkpoint cannot be undone.
- A change that was sent before the silence was noticed, or a write to an open file, cannot be taken back. If its process then ends, its shell's prompt waits for the link.
- An upgrade that changes the layout of the index ends running jobs. Later versions with the same layout are let in, which no test can show yet.
- No simulator has a daemon that restarts. The recorder's trial `restarted` has, with the planted bug `saved-batch-sent-to-the-next-daemon`, which showed in 5 trials of 6.

## What a second reading found

- **A background process wrote under a lost lock.** `flock FILE ahead run` had ended and left it the descriptor. A new daemon looked for lost locks only in the supervisor and its ancestors.
  Looking at the job's processes too was not enough: under load it missed, in 45 runs of 60, a holder that forked its checkpoint and ended at about that time.
  So the daemon also tells a job while it counts on a lock of the mount's, and the job then ends with it.
- **`--patience` never ran out with a frozen daemon**, since only the daemon told of trouble. With that option, an unanswered `AskLink` now counts as trouble, and the greeting has the same limit.
- **The test of comparing the indexes passed without that step.** A descriptor that finds another version than it last read, or has met the file's end, guesses again. The test now reads through
  descriptors that last saw the older version, in a subfolder and over a slow link, and fails without the step.
- **A plain program that starts in a local folder writes beneath a stopped daemon's mount** (bare1), and its job ends with 0. Making it wait would also hold `sudo systemctl start`, and going by its arguments
  would hold `fusermount3 -uz`. Those are how the user of a login shell gets the daemon back. See below.
- The tests that now remove the socket or give `--patience` are as strict as before.
- Nothing came of five restarts each under 20 MiB writes and under changes to two volumes, with the same, an older and an emptied cache, or of losing a lock during forks and rollbacks.

## The bare folder

Closes bare1. A daemon that stops with jobs running now leaves its mount dead, as a killed one does. That holds no program up, and also covers one that was started earlier, which no wait could.
With no jobs it unmounts as before. So it does if a trial shows that the next daemon could not swap the mount, since a plain restart would then fail.

Not built: `chattr +i` on root's bare folder, which not every disk has, and which stops the swap and `rm -r`; and a read-only `tmpfs` beneath, which nobody would unmount.

**Our wrong guess** was that the trial does not touch the mount. Following the path's links does, so with the workers gone and `/dev/fuse` still open, the daemon hung. The session now ends first.

A job that had yet to rejoin, as a suspended one, was at first not counted. Each job now has a [note](../src/client/daemon/job_notes.h) in the client's folder. The failed trial stays listed.

**Tests.** `tests/system/restarts/test_daemon_restarts.py` and `test_outages_in_a_shell.py`. Five tests that ended a job by ending its daemon now also remove its socket, and two that ended it by `patience` give `--patience`.
