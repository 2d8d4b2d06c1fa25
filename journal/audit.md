# An independent audit

**The problem.** Each fault test sets up one situation that its author thought of. Nothing asked whether *all* that
racing clients saw fits one run in which each call waited. The checker was designed and first run from the promises and
the documents alone. The source was read afterwards, to plant bugs and to diagnose.

## Choosing a checker

Checking each file alone for linearizability is the usual way, and is not enough. A job's calls overlap in real time,
since each ends only when its held output leaves, so the program's own order must be added; and with that, "each file is
fine" no longer means that all are. Two clients that each write one file and look at the other's pass file by file.

A graph of dependencies, as in Elle, was considered and not built: overwrites and failed look-ups do not reveal the
order of versions, so it would miss some histories. Instead a search (Wing and Gong's) runs over a whole room. It stays
small because a room has at most 250 operations, a look that fits is taken at once, a value that somebody has yet to
read is not overwritten, and the final log prunes appends. It did give up on a few: see below.

Two checks needed a trick:

- **Leaks.** A value from a wrong guess was true a moment earlier, so finding it on a disk proves nothing. Instead each
  *execution* makes a token with the time in it. Only one execution is kept, so any other token is a leak. Every kept
  token was also found on the servers' disks, which shows that the search would find one.
- **Bystanders.** A gap in a process's timestamps would be noise on a loaded machine. But a resumed checkpoint is a
  clone, which has another pid in the text of `/proc`. (At first it was the CPU clock that showed it, until that was
  made to carry on.) Under `--chaos` bystanders notice this, and otherwise they must not.

## Planted bugs: the first try missed four of ten

| Missed | Why | What changed |
|---|---|---|
| A dependency through a local file | A read that is half a round trip stale overlaps the write that it missed, and is *legal*. Under `--chaos` the value is not even wrong | Cutting links was not enough. Now the reader makes the token and sends it along, so any rollback of one side alone shows |
| A deposed sequencer | It needs a batch with no write, made after the successor's writes, by a client that has not heard. Blocked programs make none | A slow reader that lives on its cache, and half the clients deaf during the fault. And ENOENT for a folder that exists now counts as a wrong answer, not as an error |
| A dependency through a pipe | The planted runtime crashed, which was reported, but as errors | The planted bug was made quiet |
| Output released early | Caught once; then the planted supervisor only hung | Planted again, for streams only |

## The wrong answer

It came in the fourth run with faults on three servers, once in 122 rooms, and then three times in 786 on separate
machines. A program read a log as `… 112 134`, which was saved as `… 112 037 134`. 134 was its sibling's append, and 037
another client's.

The first thought was that close-to-open allows this: the file as of `open`, and this client's writes. But `read` does
guess, so it should have failed. The file was hot, so `fstat` had asked the server and learned of version N, with 037.
The overlay, on a base from before 037, had predicted N for the sibling's append. The descriptor remembered "N needs no
guess", and the numbers matched.

Predicted versions are safe only because the server checks them, so one must never be compared with a version from the
cache. A descriptor now remembers which kind it has. The merging of equal guesses in a batch had the same flaw, and
would have swallowed the new guess. A test aimed at it failed 3 times of 3 before the fix. It needs no fault at all,
only two processes in one job and a busy file, and the tests and the simulator had passed.

## Twins

Rooms found one wrong answer in 700,000 operations, and all of it on the share. What a rollback must restore is mostly
elsewhere: signals, descriptors, sockets, the kernel's settings. The tests of those ran a fixed program under `--chaos`
and compared it with local disk. That is weak, since an execution that is undone does just what the next one will, so
most residue looks right.

So a twin's program seeds its dice from the clock after each guess. An undone execution then did something else, and
whatever it leaves is foreign. There is no model: the seeds that came out are played again on Linux. Each run draws only
a few kinds of errand, because one that waits ends the running ahead. The first run, of 20 seconds, failed 5 times in
21, on code that had passed an hour of rooms with no finding.

The other findings came within minutes of each new errand, three of them in changes less than an hour old. Lost signals
took three rounds of fixes, and our guess at the last cause, a race with saving them, was only part of it: the process's
first thread had ended, so its queue could not be read.

A planted bug showed a blind spot. Programs that start alike share one parked clone, and 385 twins had passed on that
change. But with the limits left out of "alike" they still passed: every family held a FIFO open, and a program that has
one shares no clone. A family now opens only the channels that it uses, and the bug is caught.

The planted acknowledgement before fsync stopped losing data, since the server now notices by its mark that saved
entries are missing, and refuses to start. The bug now skips the mark too.

## A lease and a deposed sequencer

The servers' simulator had been corrected not to count a ping to a deposed sequencer as a sign of life, and nobody else
had checked that. It is needed, since the successor cannot know of such a ping. Leases cut to three quarters fail 188
seeds of 400, and ignoring pings 257. But the judge let a silence run on across an election, where the documents promise
a fresh lease. A sequencer that inherits half a lease's silence failed 100 seeds; now that the judge starts afresh
too, 208.

## A search that does not give up

The search gave up on about one room in a thousand, always one in which a job had died: any first part of each of its
programs' work may have happened, at any time. That could fail CI. Allowing more states had already been tried. To
measure, we took 4,692 recorded rooms, and made harder ones of them by striking out one job's reports, or two jobs' and
stretching the others' as in an outage. The share of rooms that needed over 30,000 states:

| Search | As recorded | One job dead | Two, and an outage |
|---|--:|--:|--:|
| As it was | 0.3% | 9% | 18% |
| Asking each file's own search which steps may come next, and trying only one order of steps that commute | 0 | 1.7% | 4% |
| ... and narrowing each step's time by those that must precede and follow it | 0 | 0 | 1% |

With a million states it orders all 4,692 with one job dead, and all but 3 of 1,173 of the last kind. It is allowed four
million.

We thought that such savings could only raise false alarms. A test against trying every order showed otherwise at once:
a step whose time had been narrowed to nothing was never due, and "nothing is due" counted as finished. Since that was
mended the two have agreed on 100,000 small histories.

## A second reading

Somebody who had written neither the system nor the audit then read the audit, and listed the promises afresh.

- The planted acknowledgement before fsync is fair: skipping the mark too is what such a bug would do. But it is in the
  lone server's log, and nothing had shown that a *cluster's* missing fsync would be seen. So parcels were left
  unsynced, on separate machines. After a power cut they were all zeros, no sequencer came, and jobs hung.
- A lost offset was excused by any fault at all, even another client's. Now only the job's own client's and the servers'
  count.
- Four promises had no check that ran by itself: that inode numbers and times stay true, the 30 s outage, the 10 s round
  trip, and saving at SIGTERM. The first failed at once, on local disk.
- The vigil did not run on separate machines, twins had no faults, and no load had a database, a mapped file or a file
  of many blocks. Three of that day's bugs came of adding them, or of running longer.
- Moving a lab server's clock with the clients' shim was tried and dropped: the server never rejoined, probably since
  the kernel's clock, on which gRPC's waits end, had not moved. On separate machines the real clock jumps.

Two more planted bugs were missed at first. A sequencer that answers a fetch before its store has the entry is stale for
less than the verdict's journey, so the plant also slows the store by 50 ms; with the slow store alone, nothing is
found. And leaving a guarded semaphore writable was harmless, since the runtime then saw shared memory and waited. It
took three tries to notice that the fault was in the plant.

Shared mappings were best attacked by hand: 62 short programs, each one way to reach a page behind the runtime's back,
run on local disk and in a job. Ten differed, on code that twins and twelve real programs had just passed. Guarding
anonymous memory was withdrawn, partly for that.

## Two wrong answers on the plain mount

Both were the kernel's own answers, and both needed a coincidence that only a long run brings.

- A mount read 008 where the server had 007. A fenced holder's write had been refused, so the version had not changed,
  and the daemon told the kernel to keep its pages.
- In the hour, two renames of one file both succeeded. Our first two attempts to repeat that, 1,580 plain races, found
  nothing: the call must first be stale, so that the daemon confirms the source and then the target, a round trip apart.
  If both are then the same inode, the kernel says that there is nothing to do. Arranged so, it happened 39 times in 60.

## A stall that was the lab's

Run three at once on each pair of cores, CI's audit failed 9 times in 48: after a partition one etcd member never heard
from the others again. A fresh machine passed 42 runs. With more sockets on it, the lab's relay had 4,097 connections
waiting. It read all of `/proc/net/tcp` for each, to learn which server had dialled, and etcd gave up and dialled again
faster than that. Now one reading serves the whole queue, and the first machine passed 52 runs. With 30,000 more sockets
a single reading is too slow, and 11 of 12 still failed, until the relay [asked about one socket](chance-failures.md).

## Estates

Rooms last seconds and have small files, and no fault kills a twin. So borrowed mappings, large transfers and the
store's patches had never met a power cut with anybody checking the bytes. An estate is a twin that lives on the
cluster: its seeds go into a diary on the share before each chore, so even a job that dies says what it had begun.

No byte was ever wrong. What estates found was jobs that stopped, and we misread that twice:

- The first hang looked like slow SQLite. It was the one client with a 4 MiB cache, which had downloaded 13 GiB for one
  read. Only recording `ahead status` at a hang showed it.
- Other hangs really were slow: a process that shares a mapping waits a round trip for each of 1,280 writes. The program
  now shows signs of life. That made it easy to explain the rest away too. When two SQLite writers got "locking
  protocol" for minutes, we took it for starvation, asked for it to be documented, and made the load back off. It still
  failed, with the rival asleep. A process kept its hold on every index file that it had ever mapped, and once the
  server had collected one, each lock failed. Sixteen plain attempts had not repeated it, since it needs a second
  mapping and `orphan_grace`. The load was changed three times before the system was suspected again.

The lost update came from rooms, twice in an hour, and looked like a race in the mount's page cache. But in one room the
same process was stale again four seconds later, and in between had seen only what its siblings' locks had brought in.
So its mapping had been forgotten for good, by a checkpoint taken just before the `mmap`. A program aimed at that failed
5 times in 421, and 0 in 2,809 after the fix.

Going through the documents for promises without a check found two more bugs within minutes: "a sequencer resigns when
its store hangs" had never met a frozen file system, nor had a job's `fsync` of a local file met a power cut.

The first bug that we planted for estates swept the bases of patches. The server noticed by itself and stopped, which
proved nothing about the comparison of bytes, so a quiet one took its place.

## The three hangs

The last unbroken hour, on `657b7d5`, had three hangs, and kept nothing of them but their number. So we cannot say which
cause each had. What we could do is run that source again with the load of that day, and look at every job that fell silent
for 150 s: twice with `ahead status` and `ps`, and with `strace`. Each run was a lab of three servers and six clients, under
all faults.

| Source and load | Minutes | Jobs on large files | Faults | Hangs |
|---|--:|--:|--:|--:|
| `657b7d5`, with the load of `93693bd`; 4 and then 8 jobs at once | 20 and 30 | 1,088 | 2,184 | 9 |
| `7a3fd9a`, with its own load of three SQLite writers; 3 and then 8 at once | 25 and 30 | 991 | 2,444 | 0 |

| Hangs | What the job was doing | Cause |
|--:|---|---|
| 4 | Downloading: 1.4 to 4.5 GiB, each on a client with a 4 MiB cache | A read that was larger than the cache fetched for ever. Fixed in `9f0cd08` |
| 3 | SQLite on the plain mount or under `--wait`, whose daemon had been killed minutes before. Two were traced: every `fcntl` gave `ENOTCONN` | SQLite takes any failure to lock its index for "busy", and the load retried without end |
| 2 | Three SQLite writers in one job, all awake and backing off. One was traced: it opened a file by its inode number and slept, again and again | Very likely the lock that failed for an index which had been collected, fixed in `f29b90d`. We did not see the errno |

The second cause is new, and is no bug of the system: a descriptor of a FUSE mount whose daemon has died gives `ENOTCONN` for
good, and only the kernel can say otherwise. It vanished unnoticed when the load was made to give up after five tries, for
another reason, and such a job now fails at its daemon's death as any other does. It is worth knowing all the same, since a
user's program that retries on "database is locked" will spin in just that way: [docs/mount.md](../docs/use/mount.md) says so.

The audit now describes every job that hangs, not only those on large files, and tries each of its descriptors.

## False alarms

- The first client with its clock ahead never connected. That was libfaketime, which also shifts timers on the monotonic
  clock. The lab now has a shim of its own.
- Three *leaks* were `tee` writing its second file after a dead mount had refused the first, and two wrong *orders* were
  a failed `ls` reported as an empty listing. Each job's own error output shows it, at the moment when its daemon was
  killed. The load now stops at the first error. The judge was not changed.
- A twin differed in a link count, since `mv` between two of its folders was a rename on local disk and a copy from the
  share. It now moves within one.
- One run ended when a fault tried to copy a cache that the fault before had deleted.
- An estate's first "loss" was `copy_file_range` copying less than it was asked to, as it may.
- One hour ended in `ENOSPC`: a server that copies a store needs room for two, and its disk had 8 GB.
- The first run on separate machines was thrown away, after another test killed its servers and took their ports.
