# Looks that were exempted for speed

Bugs: order10, files3 (`fstatfs`), checker2.

## The problem

Every look at local disk or the share must keep its order with the job's changes. Three had been let off, because nearly every program makes them:

| Look | Who makes it | What went wrong |
|---|---|---|
| A load from glibc's mapped `gconv-modules.cache` | Every program with a locale | It could be from before the job's earlier change became real |
| `fstatfs` of a folder, up to 5 s old in a job and 10 s on the mount | `find`, `rm -r`, `grep -r` | A program that wrote 1 MiB and asked again saw no room taken |
| `sysinfo` | gcc, as it starts | As the first |

## libc's cache

| Option | 30 turns of `echo` and `sed`, over 60 ms | |
|---|---|---|
| Exempt the mapping | 0.14 to 0.26 s | Not exact |
| Treat it as any installed file's mapping | 3.0 to 3.8 s for 2.2 s, in [an earlier trial](bugs/load-from-before-a-change.md) | Each call of the program is then a look, so it waits after any output |
| Refuse the mapping with `ENODEV` | 0.22 to 0.31 s | Chosen. glibc then reads the 27 KB, which is one logged look |

The figures are ten runs each, in two alternating sets, on a machine with a load of 65. The refusal still knows one file by its name. But it now decides only
speed, where the exemption decided an answer. `ENODEV` is what Linux gives on a file system that cannot map.

## `fstatfs`

The cached figures rested on a wrong guess of ours: that `find` asks for every folder. It asks once for each device. So both caches are gone, the job's and the mount's,
and the call always asks the servers, once the job's changes are saved.

| `find` of 55 folders over 60 ms, with leases | Before | After |
|---|---|---|
| In a job, once the leases are held | 0.04 s | 0.09 to 0.11 s |
| In a job, before that | 0.16 to 0.18 s | 0.16 to 0.30 s |
| On the mount | 0.02 to 0.06 s | 0.09 to 0.11 s |

That is one round trip. To win it back, the free space would have to become a fact that can be guessed, and it changes with every colleague's write. [It since has.](guessed-free-space.md)
`test_fstatfs_describes_the_mount` no longer asserts that the call does not wait.

## `sysinfo` cannot be exact

It tells the machine's load and free memory. Checkpoints and guessing processes are themselves part of both, and nothing unprivileged can take them out of the kernel's
figures. So no wait would give the answer of a run in which each call waited, short of not running ahead at all. It is listed among the differences, and a test
asserts that the call runs ahead.

## checker2: a job and an outsider once missed each other

[It was seen once](bugs/job-and-outsider-miss-each-other-once.md), with read leases, with a date by another group's clock, and with the groups parted. `simulate-dates` had
none of the three. It now runs on three volumes with faults between their sequencers, and its actors may look under a real `LeaseHolder`'s lease, reporting their true last use.

3,000 seeds made 448,199 trials, with 159,548 looks under a lease and 347,549 dates by another volume's clock. Some one order explained every trial. To show that it could
have found such a bug, we planted six; these many of 100 seeds failed:

| Rule that is broken | dates | dates are early | repeats | holds | checks | leased reads are reported |
|---|---|---|---|---|---|---|
| Seeds | 38 | 6 | 49 | 6 | 38 | 3 |

So the sequencers' side is sound as far as this can tell, which leaves [order9](bugs/a-slow-look-came-before-the-change.md), a fixed bug of the runtime with this very outcome, as the
likely cause. That is an inference, and no proof. The entry is closed, and its test stays, without the mark.

**A surprise.** With several leased folders, a seed no longer gave the same run in a set of three at once as alone. Abseil orders a hash table by its address, and the
simulators' parent kept its table of running seeds on the heap that each seed inherits. That table now has an arena of its own.
