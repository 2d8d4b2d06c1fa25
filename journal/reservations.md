# One table of reservations, and warnings as entries of it

## The table

The sequencer had six ways to say "this change must wait for somebody", and warnings were to be a seventh. Four of them park a batch in the
scheduler: recalled leases, holds, read locks and files being hashed. Those are now entries of `Reservations`, with one queue and one list of alarms. `try_batch` had
nine calls of `undo()`. It is now run, admit and commit on a `Trial`, whose destructor undoes. The hoped-for saving of 500 lines was wrong: the sequencer grew by 200,
since most of those files is about who holds what, and not about waiting.

| Left out | Why |
|---|---|
| Long writes and turns at file locks | Their waiters wait on the client. A batch that is parked here uses up its connection's room for messages, which a long write of the same client needs for its remaining parts |
| One length of grace after a failover | The longest is a lease's term, and a build's writes to its own new files wait only 350 ms. So inherited leases and read locks are each an entry that covers every fact, and holds are still waited out in front of the log, while the backlog is judged |
| One rule of fairness | A claim that lasted through a wait for a lease would stop other volumes' readers for that long |

**B13 and o10 stay open**; the table does not help them, and nothing was built. o10 and three cases of B13 come from what the sequencer does not know about past
reads. For the colleague who polls, the table could hold up the *reader* from a batch's second late try until its third. But then every batch of that job takes three round trips and the
poller stalls for one of each three, where today the job pays three round trips and one rollback, and then goes without dates for seconds.

## Warnings

[The design](../docs/internals/warnings.md) is in the documents. These were the choices on the servers' side.

| Question | Chosen | Instead of |
|---|---|---|
| How a mark stays behind the job's batches | It names the last batch, and counts once that has been judged or checked here. Otherwise the daemon repeats it with the verdict | A field of a batch, which goes to one volume only |
| Where a foretold folder comes from | The tentative run. A change that is restamped keeps the warning's time, unless that has become late too | A time in the future, which would have to lie beyond reads that have yet to come |
| Who compares it with the outcome | The sequencer, which has the row just after the commit | The job, whose cache may have a later version by then |
| A job that misses the deadline | It is passed over until its mark comes | Dropping its facts, which costs a busy machine a rollback for each hiccup |
| A writer with many changes | Half of its time at most, and a change that is spared counts as well | A plain token bucket, which would halve a `cp -r` for good while the jobs fail all the same |

**The simulator** passed its first 600 seeds, with 47,000 warnings. It catches both planted bugs of the job. It missed two real ones. It has no dated batches, and a rename that was
set aside had already counted as made for others' dates. And it has no frontend, which sent the end of a warning with unsigned inodes: the recorder's new trial
found a read of a replaced header that failed with `ESTALE` in its first 25 seconds. With `foretold-time-always-true` planted, that trial has 8 findings in 52 plays.

**Short builds.** An incremental build of 130 processes asked for warnings when it was half over. All of 12 such builds were rolled back, by 1 to 24 processes. With the last
run's facts inherited through the daemon, the first of 16 was and the others were not (4 cores of a busy machine).

Of 8,000 further seeds, one failed for a fault of the judge's: a client had hung up on a slow wire, in a run that was taken to have no faults. On the new table, 8,000 seeds each of
`simulate-servers`, `-volumes` and `-dates` passed, and 4,000 with leases.

## What the writer pays

`./dev bench warned-writer`, one run on a quiet machine of 32 cores. The writer is beside three servers, and the jobs are 60 ms away.

| Warned jobs | 0 | 1 | 16 | 128 |
|---|--:|--:|--:|--:|
| One `mkdir`, median of 12, ms | 4.0 | 65 | 67 | 70 |
| The slowest, ms | 4.8 | 68 | 69 | 87 |
| 300 in a row, s | 0.77 | 1.85 | 2.11 | 2.31 |

## The slowest of 100 incremental builds

`./dev bench contended-tail`, one run on 32 cores, in `ahead shell`. **It missed the bar of 1.5.** The host was short of processors: local builds took from 0.97 to 2.53 s, with a median of 1.32.

| | Seconds | Times the local median | Processes rolled back |
|---|--:|--:|--:|
| Median | 1.75 | 1.33 | 0 |
| Slowest | 3.71 | 2.82 | 423 |
| Slowest with no rollback | 3.07 | 2.33 | 0 |
| With the sequencer killed | 3.59 | 2.72 | 763 |

Fifteen builds beside the last were rolled back, among them all of the first six. After those the colleague had made all her files, and only replaced the header; the benchmark now removes
them before each build. One cause was the rule that a job whose own batch is set aside is not waited for. The colleague had read the objects, so the build's batches kept waiting
for a moment for her leases, and each wait let a change through. Now only a batch that waits for marks excuses its job. On 4 cores of a busy machine, five builds in a row had
5, 5, 6, 2 and 4 rollbacks before that, and 2, 0, 0, 0 and 0 after. The table is from before, and has not been measured again.

Another cost is known and was not worked on: after the failover, that build's processes waited 26 s in all for "the time of a file that others watch".

## A second reading

**A foretold time overtook input from outside.** An outsider wrote to a job's standard input, and then still saw the old folder. The job saw the foretold folder, and then
found no input. No order of those four steps explains that, and with 250 ms to the servers it happened over 25 times in seven changes. The rules covered the looks that can be repeated, and
leases, but not `poll` or `FIONREAD`. The job's own unconfirmed changes have the same problem and already wait there, so a foretold guess now counts as one of those.

**A job that was cut off from one group held up every change in another.** Its marks came at once, but named a batch that waited for the silent group. Only a missing mark
made a job overdue, so each change waited the full 350 ms until the daemon noticed the outage: three or four in a row. A job is now overdue until the batches ahead of its mark
have been judged too. For that the daemon remembers a warning beyond its end, and repeats the mark with the verdict.

The hostile tests passed as they were, and have four new cases for these messages, which found nothing. Nor did killing, stopping or pausing the daemon during a warning.
Two jobs that each change the folder which the other asks about did not hang, in one volume or two, with or without effects on local disk. But they gain nothing: in 12 s
each made 38 to 133 rounds with 7 to 20 rollbacks, against 62 to 76 with 5 to 8 before there were warnings (four pairs, one run each, on a busy machine).
