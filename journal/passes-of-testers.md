# Passes of testers, and what the fixes cost

Release 0.3.0 passed its 4,132 tests while 246 bugs reproduced. Each of those now has a test, and each that is fixed has a file in [bugs](bugs). This entry keeps count of what
new testers, all of them models, have found since.

## The passes

| Part | Commit | Lost data | Security | Wrong answers | Crashes, hangs and others | Came from the fixes |
|---|---|---|---|---|---|---|
| Full, slow and failing disks; the storm and the cap; a record | 00b2a39c | 1 | | 1 | 9 | |
| The gateway and the mount on Linux 6.1 | 00b2a39c | 2 | | 2 | 4 | |
| The packages, `ahead setup` and the units | 00b2a39c | | 3 | 2 | 5 | |
| The fixes of pipes, mappings and killed processes | 1a9c9f80 | 1 | | | 3 | 4 |
| The fixes of the mount and shared hosts | 60445fdc | 2 | | 6 | 1 | 5 |
| The fixes of the servers and the tools | 60445fdc | | | | 2 | 2 |
| The fixes of output, signals and times | 83594aa0 | | | 7 | 1 | 4 |
| A record, on the fixed code | 83594aa0 | 1 | | | 2 | 3 |
| Failover, moves and locks; a record | c05344ed | | | 2 | 3 | 2 |
| Databases and mappings | c05344ed | 6 | | 1 | 3 | 6 |
| Upgrades from 0.3.0 and 0.2.0 | c05344ed | | 1 | 2 | 2 | 4 |
| The fixes of locks, watchers and outages of one group | bfa7763d | 1 | | 3 | 1 | 5 |
| The fixes of busy files, mappings, processes and stops | bfa7763d to 65a6b42d | | | 3 | 5 | 7 |
| Several groups, one of them down; old and empty disks; a record | f3797b30 | 1 | | 3 | 7 | 2 |
| Shared hosts and rights; terminals and signals | f3797b30 | | 4 | 4 | 2 | |
| Backup, restore, import and export, interrupted | f3797b30 | 4 | 4 | 2 | 4 | 1 |
| The fixes of the loader, inherited files, groups and keys | deb3428a | | | 5 | 2 | 4 |
| The fixes of folders' locks, mappings and shared hosts | deb3428a | 1 | | 4 | 2 | 7 |
| The fixes of the tools and the sequencer; a record | deb3428a | | 1 | | 5 | 3 |
| The core; records | 89dceacf | | | 3 | | 1 |
| An engineer's day, with restarts and stops | 89dceacf | 1 | | 3 | | |
| Upgrades, backups, import and export | 89dceacf | 1 | 1 | 1 | | |
| The fixes of stops, foundings, restarts and copies | 6c9e16e5 to ac25bfa3 | | | 1 | 5 | 4 |
| The fixes of restores and inherited files | b5b70641 | | | 3 | 1 | 1 |
| Records, on the last code | 1f8f9fdf | | | | 1 | |

The tester of upgrades also met [a bug of the check itself](bugs/a-check-removed-the-machines-etc.md).

Of the first 18 finds that came from the fixes, seven came from one removal, that of leased mappings. We had taken "let the kernel do it" for exact. But the kernel's mapping belongs to a mount,
which dies with its daemon, and a job is promised to outlast that.

## The records

| Commit | Run | Seed | Operations | Faults | Violations |
|---|---|---|---|---|---|
| 00b2a39c | The recorder | 91001 | 14,156 | 116 | None |
| | The recorder | 91003 | 9,507 | 123 | 2 of vfs11 |
| | `./dev history`, on overloaded cores | 91002 | 7,498 | 85 | 2 hangs, not traced |
| | The same, alone | 91002 | 20,656 | 139 | None |
| | The recorder, with faults of disks | 91004 | 11,775 | 175 | 10 of disk9, 6 probably of B6, and a late `ENOSPC` |
| | The same, on one server | 91005 | 21,098 | 200 | 1 of disk9 |
| 83594aa0 | The recorder, ten minutes | 90901 | 52,772 | 455 | 3 of record1, 2 of rerec3, 1 of rerec2, and a job that failed at its start, not reproduced |
| | `./dev history` | 90902 | 35,549 | 228 | None |
| | The recorder, mappings | 90903 | 25,910 | 191 | 2 of rerec3, 1 of rerec2, and 1 of either rerec3 or record1 |
| | The recorder, two groups | 90904 | 36,126 | 227 | 9, which its tester put down to a writer killed in a long write, and to kills for a lost lock |
| c05344ed | The recorder, nine runs | 91001 to 91010 | 73,304 | 1,416 | 1 of fence3, 1 of fence4, 7 like map1, rerec2 or record1, and 4 that its tester took for false alarms |
| | `./dev history`, on overloaded cores | 91012 | 6,205 | 74 | 6, of which 4 hangs, not traced |
| | `./dev history` | 91013 | 9,878 | 72 | None |
| | The same, upgrading from 0.2.0 | 7712 | 11,317 | | 5 of known limits, and a hang |
| | The same, from 0.3.0, on overloaded cores | | 2,955 | | 9, of which 8 hangs, not traced |
| | That seed alone | | 15,625 | | A bystander, perhaps of known22 |
| | `./dev history`, with kills and stops of daemons that no longer excuse jobs | 2201 | 57,475 | 194 | 8 bystanders, 2 like rerun5, and an `EACCES` in `$TMPDIR` |
| ec6f3d84 | The recorder, ten minutes | 92001 | 96,695 | 483 | 15 of one version with two times, and 2 of one unreported change of a time. The first is carry1, and the second was made by a process that had outlived its command |
| f3797b30 | The recorder, with groups down and old disks, four runs | 91401 to 91403, 91406 | 96,062 | 825 | 1 of carry1, down11, and a fault of its harness |
| | `./dev history --harsh` | 91404 | 27,540 | 171 | 2 bystanders: down10, and one not traced |
| deb3428a | The recorder, ten minutes | 771903 | 38,646 | 426 | 2 of a write that was saved after its `ahead shell` had ended, probably by a process that outlived the command, and a job that failed as its daemon was killed. The first is wall7, and the second probably remap1 |
| 43d23202 | The recorder | 91701 | 29,748 | 115 | None |
| | The same, with groups down | 91702 | 27,921 | 130 | 2, which its tester put down to kills for a lost lock |
| | The same, upgrading from 0.3.0 | 91703 | 33,662 | 123 | 2 like record1, on the client that was not upgraded |
| | The same, from f3797b30 | 91704 | 32,695 | 113 | None |
| | `./dev history --harsh` | 91705 | 48,078 | 200 | audit6, and 2 bystanders, not traced |
| | The same, with full disks and moves | 91706 | 42,583 | 88 | audit6 |
| 89dceacf | The recorder, at loads of 90 to 410 | 93102 | 19,348 | 135 | None |
| | The same | 93103 | 22,586 | 393 | 2 of ledger1 |
| | The same | 93106 | 13,295 | 154 | None |
| | The same | 93111 | 4,724 | 466 | 1,520, void: its own faults had left folders shut |
| | The same | 93112 | 12,354 | 174 | 4 of its harness, a refused write, and one probably of B6 |
| | `./dev history --harsh` | 93110 | 16,478 | 119 | audit6 twice, and 2 bystanders: rejoin1, and down10 or B13 |
| | `./dev history`, upgrading from f3797b30 | 7101 | 23,845 | 194 | None |
| | The same, harsh, from 0.3.0 | 7102 | 22,907 | 186 | A bystander, perhaps of known22 |
| | The same, from 0.2.0 | 7103 | 23,963 | 187 | 8 jobs that ended at their daemon's restart while the servers were of 0.2.0, 3 access lists that 0.2.0 refused, and a bystander |
| 1f8f9fdf | The recorder, eight minutes | 94101 | 54,640 | 371 | 3, which its tester put down to kills for a lost lock |
| | The same | 94102 | 57,891 | 365 | 1 of that kind |
| | `./dev history` | 94103 | 60,703 | 321 | A bystander, whose guess the fault `old_cache` had made wrong |
| | The same, harsh | 94104 | 55,117 | 281 | A bystander, like final1 |
| | The same, with full disks and moves | 91705 | 52,743 | 136 | None |

Violations were traced by their symptoms. Of the acceptance check's seven promises, six held on 83594aa0. Its storm failed in two runs of four, and in three of four on 00b2a39c, by late bystanders at
loads of 110 to 370. On 7a3c3b1a and a quiet machine, all seven held in one run. On 89dceacf, at loads of 90 to 410, six held and the storm failed twice, by late bystanders. Three storms of 3,300 processes on 00b2a39c each rolled back exactly the 301 that they should.

A rolling upgrade from 00b2a39c held under `./dev history`, with seed 9141, 38,304 operations and 264 faults. Three clusters that it had left opened whole, and 15 restores of its backups matched.

Only 81 of the mount's and the jobs' tests ran on Linux 6.1. Five were skipped, and two timed out under emulation and passed in quieter guests.

On 43d23202, 43 tests through NFS passed on that kernel, and 7 failed as expected. Of 108 newer tests of jobs and mounts, 100 passed there and 5 were skipped. One needs Linux 6.9, one ran out of patience, and one got `SIGBUS`.

The pass on 43d23202 found 6 bugs in the core, of which 5 came from the fixes, 4 with real tools, and 7 in recovery. Four lose data, two are of security, five give wrong answers, and six crash or hang.
A tester of the fixes that followed found one more, last1, which came from them.

Fixes for parts of keep4 and cover3 were written, but came too late for a tester and the whole suite, and were left out.

## What the servers pay

`./dev bench firm` ran three times on 12ccd180, in turn with 00b2a39c, on 32 idle cores. [Scale](../docs/scale.md#the-load) has the new figures. 00b2a39c confirmed 199,000 to 200,000 a second.
Its 99% took 164, 164 and 170 ms, and 184 ms in each run beside a long write. So the fixes cost nothing that we could tell from noise.

## What the main job pays

The acceptance check's builds, as multiples of local disk's time, on 32 idle cores. Each commit ran three times, in turn with 00b2a39c, and every build gave the same files and output as local disk.

| | Commit | From an empty cache | Full | Incremental | No-op | While a colleague edits |
|---|---|---|---|---|---|---|
| `ahead shell` | 00b2a39c | 1.30, 1.33, 1.40 | 1.24, 1.28, 1.26 | 1.20, 1.22, 1.21 | 1.11, 1.12, 1.14 | 1.31, 1.30, 1.28 |
| | b0d827d4 | 1.39, 1.40, 1.37 | 1.29, 1.32, 1.31 | 1.22, 1.21, 1.17 | 1.18, 1.07, 1.16 | 1.55, 1.33, 1.36 |
| | 00b2a39c | 1.31, 1.30, 1.34 | 1.22, 1.27, 1.21 | 1.17, 1.12, 1.21 | 1.17, 1.18, 1.15 | 1.27, 1.37, 1.34 |
| | 83594aa0 | 1.40, 1.35, 1.37 | 1.44, 1.35, 1.36 | 1.23, 1.26, 1.16 | 1.22, 1.03, 1.06 | 1.35, 1.39, 1.49 |
| | 00b2a39c | 1.31, 1.32, 1.31 | 1.25, 1.24, 1.22 | 1.20, 1.19, 1.15 | 1.04, 1.12, 1.14 | 1.32, 1.34, 1.28 |
| | ec6f3d84 | 1.38, 1.40, 1.36 | 1.36, 1.29, 1.37 | 1.20, 1.26, 1.16 | 1.11, 1.08, 1.32 | 1.41, 1.35, 1.39 |
| | 00b2a39c | 1.31, 1.32, 1.27 | 1.28, 1.31, 1.25 | 1.21, 1.21, 1.20 | 1.03, 1.20, 1.06 | 1.35, 1.37, 1.28 |
| | 2dccfb7c | 1.43, 1.38, 1.40 | 1.37, 1.36, 1.36 | 1.17, 1.24, 1.17 | 1.11, 1.20, 1.19 | 1.40, 1.43, 1.42 |
| | 00b2a39c | 1.33, 1.29, 1.37 | 1.33, 1.27, 1.32 | 1.18, 1.24, 1.23 | 1.07, 1.10, 1.09 | 1.31, 1.31, 1.36 |
| | 69d5f2c3 | 1.36, 1.37, 1.40 | 1.39, 1.38, 1.41 | 1.22, 1.18, 1.24 | 1.08, 1.11, 1.21 | 1.39, 1.40, 1.40 |
| `ahead run`, at a terminal | 00b2a39c | 2.43, 2.42, 2.45 | 2.41, 2.45, 2.52 | 1.71, 1.87, 1.83 | 1.15, 1.25, 1.19 | 4.15, 3.49, 3.75 |
| | b0d827d4 | 2.48, 2.49, 2.72 | 2.49, 2.47, 2.47 | 2.00, 1.92, 1.90 | 1.13, 1.13, 1.23 | 3.57, 3.55, 3.53 |
| | 00b2a39c | 2.52, 2.44, 2.52 | 2.50, 2.12, 2.44 | 1.77, 1.74, 1.96 | 1.26, 1.26, 1.13 | 3.62, 3.52, 3.54 |
| | 83594aa0 | 3.75, 4.25, 3.87 | 4.18, 4.25, 4.10 | 2.06, 2.01, 1.72 | 1.19, 1.08, 1.05 | 4.54, 4.78, 4.08 |

b0d827d4 has the fixes of pipes, mappings and times. Those of output came between it and 83594aa0, and a full build under `ahead run` at a terminal went from 2.5 to 4.2. The likely cause is that
a terminal's held output is now 16 KiB, and not 4 MiB. `--explain` agrees: in a smaller build, most of the waiting was for room in the output.
