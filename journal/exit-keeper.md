# Nobody sees a sender die before its changes have expired

Closes tdesc1, spool1 and tdesc3, which [dead-jobs](dead-jobs.md) and [write-spool](write-spool.md) had left.

## The problem

`ahead run` kept a file of the mount open, and the daemon answered its close once the job's batches had expired. So the daemon's death ended the wait (tdesc1), and gave the mount's
callers their errors at once (spool1). A stopped daemon never ended it (tdesc3). Reading showed two more holes. A supervisor that was killed first made the daemon forget the job, so nobody
waited. And a daemon that was stopped in good order failed its callers while their changes were on the way.

## The change

The file is now served by [a small process of its own](../src/client/fuse/program/exit_keeper.h), which reads the times of expiry from shared memory. `ahead run`, the supervisor **and the daemon** each hold it open.

The kernel sends FLUSH for each of a dying process's files before it releases any of them. So while a killed daemon waits for the keeper, its `/dev/fuse`, its jobs' sockets and the lock on its folder
stay open. No caller gets an error, no job hears of the death, and no new daemon starts. A killed supervisor's children stay zombies for as long, which covers the processes that outlive `ahead run`.

A process names its job by a `read` at a secret offset. The kernel passes the same `lock_owner` with that and with its FLUSH, so a child's close, or a search through `/proc`, does nothing.

## Options

| Option | Outcome |
|---|---|
| Tell the supervisor and the spool each deadline before sending | Not built. It is a message for each batch, and `SIGKILL` of `ahead run` still needs somebody to answer a close |
| A helper that holds a copy of `/dev/fuse` | Not built. It serves the mount alone, and the daemon is seen to be dead too early |
| The supervisor traces a thread of `ahead run`, and reaps it late | Not built. Yama and containers forbid that, and a batch system kills both |
| Make every write conditional on the file's version | Not built. A far writer would never win against a near one, and renames have no version |
| A keeper with a mount of its own | Chosen |

## What it costs

One process and one unattached mount for each daemon. A job makes six calls on it, where it made four on the share's mount. A daemon that is killed with changes on their way lingers for
their life, which is 2 s and four round trips as a rule. An idle one ends at once.

## What remains is I

If the keeper is killed in the same instant as the daemon, no process is left to hold anything, and the kernel fails the mount's calls at once. A request that an NFS client has sent can likewise be carried out after its caller was killed.
If the keeper is frozen too, as with the daemon's whole control group, jobs cannot end until it is thawed: FLUSH is the only wait in a dying process that an ordinary user can control, and no signal ends it.
If the keeper alone dies, the daemon stops with an error, so that its service manager starts both again.

An ordinary user's daemon mounts it through `fusermount3`, as it does the gate.

**Tests.** `tests/system/jobs/test_ended_jobs.py` and `test_mount_spool.py`. The three that were expected to fail passed unchanged. A job now [outlasts its daemon](outlasting-outages.md), so the test of tdesc1 kills both.

## A second reading

It accepted the proof for a keeper that is killed or frozen. But tdesc1 had a third part, which the last section closes: a background process that is killed alone leaves its supervisor alive, which reaps it at once
and sends its changes when the link is back. Reaping it late would not do, since its pipes close and its pidfd wakes all the same.

The tests of ended jobs, restarts, outages and the login shell also pass under an ordinary user's daemon, in a mount namespace with an open `/dev/fuse`. No keeper outlived its lab.

## Processes that outlive `ahead run`

Once the command has ended, each other process [holds the keeper's file](../src/run/supervisor/dying_processes.h) before it next adds to the journal, and so does its relay. At a death the keeper asks the supervisor.
The process stays until its changes are saved. If nothing is confirmed for 2 s and four round trips, the job is *fenced*: its batches expire and are not sent again, and the process goes. Once the verdicts have come,
the job goes back to its first open guesses, and the killed process dies there.

| Option | Outcome |
|---|---|
| After the command, leave every change to the mount | Not built. A build in a `tmux` that was left behind would lose all its speed |
| Any such death ends the job, as that of `ahead run` does | Not built. Ctrl-C in that `tmux` would end all its windows |
| The process stays until its changes are saved, however long | It could not be killed in an outage |
| The supervisor looks for the dead before it sends | Not exact. The daemon may keep a batch for hours |
| Fence at every death | A round trip for each, and a killed process would lose its last writes on a good link |
| Stay while there is progress, and else fence | Chosen |

- **An exit in good order had the same hole,** where it left no relay: after a write with no checkpoint, or with shared memory. It now waits, and can be killed meanwhile.
- **All processes go back, not only the killed one.** A `cp` that has ended on a guess has left its group, and would otherwise miss a signal to the group.
- **A rollback keeps the job's lock while it waits for deaths,** so the supervisor cannot ask what those had left unsaved. It fences, and lifts the fence before it sends again.
- **Our wrong guess** was that an expired verdict reaches the job. The daemon dropped it, since only an ending job could get one. Our first tests hid that: they cut the link before the script had opened its file.

A job that leaves nothing behind pays for one idle thread. A process that is left behind makes four calls on the keeper, and each of its checkpoints one.
While the command runs, `ahead run` still answers for all: an outsider who kills one process sees it go at once, as [the manual](../docs/use/jobs.md#interrupts) says.
The holds die with their keeper, so a job that rejoins a daemon is fenced first, and its processes take new holds as they run again. The job simulator has no keeper, and covers none of this.

### What a second reading of the holds found

A hold stretches a death from microseconds to a round trip or more, and other code took deaths to be brief. Each row has a test that failed before.

| Seen | Cause | Now |
|---|---|---|
| A process survived `SIGTERM`: 2 runs of 10 under `--chaos`, and none of 20 before the holds | A rollback met it as it was dying, found no signal pending, and resumed its checkpoint | A rollback reads the status of each process that it has waited for |
| A write landed after `kill -9`, on a good link, when the pid had gone | That pid was a relay, whose death was passed on only after its hold | The kill is passed on at once, and the relay stays for the last write |
| A script's group was killed in a cut, the script went, and its `cp` then overwrote a later save | The script had no changes of its own | A killed process also stays for those of its descendants |
| Killing a writer of 400 MB in a short outage ended its whole job, as it would all windows of a `tmux` | Its writes could not be undone | It stays until they are saved. Its memory is free by then |

A rollback used to let every dying process go, and so did a death with the job's lock. Now only those go that the rollback waits for, and the lock is taken over.
`tmux`, `setsid nohup`, `ulimit -n 40`, closing all descriptors and plain programs all worked in a job that was left behind.
