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
