# A job's watch was lost while it was being made again

Bug: watch4. **Fixed.**

**How it showed.** After two stops of its daemon in a second, a job's watcher got `IN_IGNORED` and heard no more. Another watcher hung after a restart, with no event at all.

**Causes.** The supervisor moved the watches to the new mount in one try, from a list of processes that it had taken beforehand.

| Fault | Result |
|---|---|
| It took any failure to find a directory for its absence, also when the daemon had ended again or an outage had outlasted `patience` | `IN_IGNORED` |
| It held only the first and the latest dead mount, and Linux ends the watches of a mount that nobody holds | The same, from the third restart on |
| A rollback gives a process another real pid. If that came while earlier processes' directories were being searched for, its watches were never moved | Silence for good |

We found the third by reading, in search of the hang of [seed 1502](../audit-runs.md#the-checks-with-sleeping-volumes). It fits that record, which cannot prove it.

**Fix.** A watch ends only if no call failed for an outage and the daemon still answers afterwards. Otherwise it stays, and the supervisor tries again at each housekeeping and holds its mount meanwhile.
Checkpoints' clones are visited too, since they share the descriptor, and the list is taken again until it has nobody new. One volume's outage no longer keeps another's watches from moving.

The new test also showed a delay of 10 s, once in 20 runs. The supervisor waits that long for the job's own calls on watches, and one that was rolled back while it walked its path stayed counted. Only the kernel's part counts now.

**Tests.** The three `test_a_jobs_watch*_outlast*_made_again`.

The recorder's watcher ignored `IN_Q_OVERFLOW`, and so reported names that it had been told to look for. It now lists its folder once after each. An overflow is a finding unless the watcher is in a job
whose daemon was restarted at least as often, and `IN_IGNORED` always is.

The mended trial then found that a job's `inotify_add_watch` gave `ECONNABORTED` if the daemon was killed during it (seed 1506, with only the daemon's faults). That call had been left out of
[the rule for a dead mount](../never-guess-a-dead-mount.md#the-rule), and now follows it. Its test is `test_a_job_that_is_adding_a_watch_outlasts_its_daemon`.
With that fix, the same three minutes held: 20 trials, 184 faults and 13 overflows.

Counting only the kernel's part had moved the wait for the supervisor behind `wait_until_committed()`, where a thread keeps its process's lock. So one thread's call on a watch stopped all the others, for as long as an outage.
If another thread was in a counted call, it and the supervisor waited for each other for 10 s at each restart. Three threads that added and removed watches through 22 restarts hung in 7 runs of 8.
The wait comes first again, and a move that begins later starts the call over. Its test is `test_a_thread_that_waits_for_its_watches_to_be_made_again_stops_no_other`.
