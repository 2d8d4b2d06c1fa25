# A build whose headers keep changing

**The problem.** While a colleague added a header four times a second and replaced the commonest once a second, a build took 12 times local disk's time.
`--explain` showed two causes. A fact that had failed twice was asked of the server at every use, for up to 32 s. And `cc1` asks for the status of each include folder,
so each new file failed every compile of the last round trip, and with them the `make` that had reaped one.

All runs below are single ones **on a busy machine**: `make -s -j4` of 12 blocks (839 processes) on four cores, over 60 ms. The undisturbed build varied from 3.5 to 6.2 s,
so the choice rests on the counts. There is no comparison on a quiet machine.

| Design | Rollbacks | Processes rolled back | Their waits | Seconds; undisturbed | The writer's turn, with 250 ms of sleep |
|---|---|---|---|---|---|
| Ask after two failures | 18 | 425 | 12.8 s | 8.4; 4.3 | 329 ms |
| Go on guessing from pushed values | 16, 21 | 487, 485 | none | 5.4; 3.5 and 6.5; 4.3 | 336, 338 ms |
| With warnings and foretold times | 4, 4 | 137, 157 | 0.7, 0.6 s | 6.2; 4.9 and 5.9 | 418, 421 ms |
| With the last three changes below | 1, 1 | 4, 12 | 0.6 s | 5.8 and 5.6; 6.2 | 416, 397 ms |

The two designs are combined: guessing is what is left when a warning is late or spared. A fact is asked for only after three failures with no pass between them.
Two would not do, since one save is two changes to its folder.

- **A writer that was set aside made the job late.** Its trial run had already noted the rename for backdating. The job's batches were then sent again behind the mark, and failed.
  Changes are now noted at their commit.
- **A pause ends with a new batch**, since a name's new value would make one late whose date is from before the change.
- **A job asks before it has failed**, once it has started 64 processes. It always asks for all its hot facts: each of twelve folders changes once in 3 s, so asking after a failure is too late.

These three were not measured apart.

| Other contention | Rollbacks; processes | Waits |
|---|---|---|
| The commonest header is appended to twice a second | 1; 14 | 1.6 s |
| Only new headers | 1; 21 | none |
| New files at the top of the workspace | 2; 11 | none |
| A new header in one folder every 20 ms | 8; 68 | **11.8 s**: the writer is spared, so the folder is asked for again. The build took 12.2 s |

**Exactness.** A foretold guess counts as made at the warning's end. Its batch needs no new date, since a date is only a lower bound, but its looks must be repeated.
With a rule taken out, `SIMULATE=warnings simulate-job 1 200` fails 23 seeds (holding the batch back), 28 (undoing what did not come true) and 2 (repeating looks).
That nothing after it is read under a lease is only argued. As for a late batch, a process whose look at local disk has changed is rolled back even if it used no foretold time.
The job then pauses instead of using such times, for 10 s.

**Not built:** noticing a doomed guess when the push comes. After a failure, batches are 20 ms apart, so the verdict comes at most that much later.

## The end of a growing log (files6)

Each `read` and `fstat` of such a file asked the server, and the log grew meanwhile. Now a descriptor that has asked goes by the client's cache for a second and two round trips, much as one on the mount does.
A lock, a read at the end or an unsaved write ends that.

That cured only small logs. A large file's pushes come without bytes, so each read still took a round trip. Keeping the pinned version through `fstat` failed too, probably since Python maps
memory for each large read. So the daemon leaves out pushes of a large file for as long after a job has asked about it. They are only hints.

A second reading checked that a lock by any process of the job, a read at the end and a sibling's write each end the use of the cache. It made one change: a read that moves on to a file's successor now raises
the version that the cache must have, so that the next read cannot go back. A push that is left out costs the next job one wrong guess at most.
Repeating the test at a load of 150 to 300 found two things. A process that asks for every fact, after several rollbacks, did not go by the cache, and now does. And the `stat("/")` that the test made between its reads took 100 to 300 ms,
probably in reading a table of mounts that other labs kept changing. It now makes another call, and counts only the tries in which it has slept. The plain mount missed the end of a *large* growing log in the one run that we made.
In 26 further runs it needed more than eight reads in two, and in none of 26 before [growth waited for readers](followers-zeros.md), which is too few to tell them apart. We take the cause to be the same, pushes without bytes.
Leaving those out for the mount too would delay what every `tail -f` shows, and was not tried. It is listed as pages3.

A second reading accepted the test of a growing log (files6), which now counts only the tries in which the reader waited: all four cases in a job fail with the programs from before.
