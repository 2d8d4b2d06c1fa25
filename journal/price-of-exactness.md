# What exactness at a job's edges has cost

**The question.** The file layer, the rule for the outside, times, mappings and access checks were all rewritten at once,
to remove wrong answers. Was the main job to be no slower than at 7a3fd9a? Not quite.

## The main job

The 60,000-file workspace over 60 ms, on 32 cores that ran nothing else, alternating with 7a3fd9a. Each figure is one
run's time over local disk's. The first series has two builds of each kind in a run, and the second one.

| | Cold | Warm | Incremental | No-op |
|---|---|---|---|---|
| 7a3fd9a | 1.27, 1.16, 1.20 | 1.17, 1.09, 1.17 | 1.17, 1.13, 1.07 | 1.30, 1.26, 1.29 |
| e0cfe4c, before looks at local disk were checked | 1.22, 1.20, 1.24 | 1.18, 1.19, 1.20 | 1.14, 1.14, 1.16 | 1.24, 1.29, 1.28 |
| 7a3fd9a | 1.31, 1.17, 1.24 | 1.13, 1.12, 1.14 | 1.18, 1.15, 1.10 | 1.21, 1.21, 1.33 |
| 0b43ad5, with that and the spool for temporary files | 1.36, 1.34, 1.35 | 1.17, 1.14, 1.26 | 1.19, 1.12, 1.06 | 1.18, 1.28, 1.27 |

An earlier series, on a host that was busy, gave 1.04, 1.51 and 1.24 for warm builds, against 1.18, 1.28 and 1.16.

So a warm build is 2 to 4% slower, and a cold one 2% in the first series and 9% in the second. The other two kinds are
unchanged. We have not profiled the difference, and have not timed the baseline, bba6160, again.

## Copying from local disk to the share

An independent audit lost an update with `mkdir share/lock; read v <local; ...; rmdir share/lock`: the local file was read
before the lock was real. Looks at local disk are now repeated once the change before them is confirmed, and later changes
wait for that. `cp -r` from local disk alternates the two for every file, so 50 files take 6.7 s over 60 ms where they took
0.15, and each takes 8 ms even beside the servers. A `make` whose compiler is outside `/usr` went from 1.08 s to 3.06 s.

| Option | Outcome |
|---|---|
| Leave such looks unchecked | Fast, and loses updates under the commonest locks of shell scripts. |
| Check only after creations that can serve as a lock | `cp` creates with `O_EXCL`, so it pays just the same. |
| Stop checking once a process has copied eight files | Written but not kept. 598 files took 0.12 s instead of 4.9. But it wins its speed by recognising a copy, and brings the wrong answer back for whatever that process does next. |
| **Check them all, and wait** | Chosen for now, since a wrong answer is worse than a slow one. |
| Commit in two phases: the sequencer holds a passed batch while the supervisor repeats all its looks | Not built. It looks exact at one round trip for each batch rather than two for each file, but others must wait for what the batch touches meanwhile. This is the next thing to try. |

[Backdating](backdating.md) has since removed this cost.
