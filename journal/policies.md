# The price of each policy

**The problem.** Thirteen choices of when to close a batch and when to take a checkpoint had been added one at a time, each for a
gain on that day's code. Nobody knew which still paid. They are now in `src/run/policy`, each with a switch.

**The measurement.** `./dev bench policies --size 50 --runs 5`, on 32 cores that ran nothing else, over 60 ms, before read leases
landed. Each figure is the time added by turning one policy off: the median of five runs in random order, against ten with all on.
Switches that can only remove work came out at up to +5.6%, so **anything within about 5% is noise**, and the bar of 2% could not
be resolved.

| Added time, % | Full build, 2.67 s | Incremental, 0.95 s | Serial script, 2.66 s | A process of 100 MB, 0.85 s |
|---|---|---|---|---|
| `large-gap` | 1.9 | | | **382** |
| `made-by-parent` | | | **11.4** | |
| `only-child` | 5.9 | | -3.1 | |
| `stride` | 1.9 | | 5.1 | |
| `hang-back` | 2.9 | | | |
| `while-idle` | 2.1 | | 1.9 | |
| `huge-pages` | 1.6 | | | |
| `keep-place` | | 1.6 | | |
| `zygotes` | 1.4 | | -1.2 | |
| `before-growing` | 0.9 | -2.1 | | |
| `spare-spawns` | -1.9 | | -0.6 | |
| `linger` | | | | -1.7 |
| `large-output` | -3.7 | 0.9 | | |

`large-output` closed a batch when a process that had written half a megabyte exited. It was made for the end of this very build
and shows no gain there, so "policy: do not close a batch at a large writer's exit" removed it. The other small ones stay until
a finer measurement: `keep-place` and `huge-pages` had larger gains on the whole workspace ([token-race](token-race.md),
[build-speed](build-speed.md)), `linger` saves bytes rather than time, and no work here maps the large files that
`before-growing` is for.

**What could be gained at most.** With unsafe switches that were not kept, a full build took 8% less time if checkpoints did not
fork, and no less without relays or without the log of looks.

**The main job**, in three alternating runs of the acceptance check with two builds of each kind:

| Times local | Cold | Warm | Incremental | No-op |
|---|---|---|---|---|
| 7a3fd9a | 1.18, 1.19, 1.13 | 1.14, 1.12, 1.17 | 1.06, 1.13, 1.06 | 1.29, 1.28, 1.31 |
| With [backdating](backdating.md), before read leases | 1.22, 1.21, 1.20 | 1.20, 1.21, 1.13 | 1.14, 1.17, 1.17 | 1.22, 1.24, 1.21 |

So it was still about 4% slower, and we have not found why. It makes as many forks, 2% more page faults and a fifth more system
calls. On a busy machine it waited two to three times as long for the job's lock, which is where we would look next.
