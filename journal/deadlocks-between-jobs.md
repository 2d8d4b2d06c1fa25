# Deadlocks of local locks between jobs

Ends a hang that showed once in 13 runs of `test_a_deadlock_over_several_local_files_is_reported[between two jobs]`, and closes k16 as a difference that Linux has too.

## The race

The kernel finds a deadlock only among processes that are blocked at the same time. A supervisor [blocked for 3 ms in every 23](bugs/deadlock-with-an-outsider.md), and we had supposed
that two would soon overlap. But both keep the same pace, so only jitter moves one against the other, and the wait has no bound. Each further job in the ring makes an overlap rarer.

Now a try that begins in the first 100 ms of a second, by the time of day, blocks until those have ended. Every waiter tries several times in that span, so at its end all are blocked.

| Seconds until `EDEADLK`, on a busy machine | Before | After |
|---|---|---|
| Two jobs, eight runs | 0.14 to 1.74 | 0.10 to 1.00 |
| Five jobs, two runs | 6.99, and none in 12 | 0.54 and 0.57 |

We did not see the two-job hang itself again: a busy machine has the jitter that a quiet one lacks. The ring of five shows the same cause, and is now a case of that test.

| Other options | Why not |
|---|---|
| A random pause | Two jobs would meet soon, but five hardly ever |
| The steady clock | Jobs in two time namespaces would never meet |
| Blocking for good, on another thread | It can take a lock that its process has stopped asking for |

**Cost.** While a process holds one `fcntl` lock on local disk and waits for an outsider's, the job's output can be 0.1 s late once a second.

## k16 is what Linux does too (K)

A cycle that leaves one job and comes back twice is not reported, since a supervisor blocks for one of its processes at a time.

- POSIX asks for `EDEADLK` only if the system detects the deadlock, and does not say which it must detect.
- Linux does not detect all. The BUGS section of fcntl(2) says that it gives false negatives, and that its search stops after ten steps.
- The outcome is the same in both: the processes wait, no lock has two holders, nothing is lost, and ending one lets the rest go on.

`test_a_deadlock_that_is_not_reported_lasts_until_one_of_its_processes_is_ended` shows that, for such a cycle and for a ring of fourteen processes with no job at all.

A second reading checked this proof. Linux would find this short cycle, so the likeness is in what is promised and in the outcome, and not in which cycles are missed.

That is no proof that it cannot be found, so it is a known bug again, and `test_so_is_one_that_leads_through_a_job_twice` has replaced that test. `/proc/locks` names those who block,
so a supervisor might learn there that an outsider leads back to it. That has not been tried.
