# What real programs found in rollback

The first `ahead run` built the workspace correctly and passed the acceptance checks. This is what was wrong with it all
the same, and how each fault was found. Three things did the finding: reading the code with the question "what does a
clone not inherit, and what does a rollback not restore?"; the scripts in `tests/system/workloads`, compared with local
disk under `--chaos`; and `tools/harness/stale.py`, which cuts a client's link, changes a header behind its back, and
waits until every process of the job is asleep. That last trick makes a wrong guess certain, and needs no timing.

## Found by running

| Symptom | Cause | Fix |
|---|---|---|
| A header replaced every 50 ms starved four compilations: 100 s and not done | A process went back to a checkpoint taken *inside* a call, after the call had checked that the fact was not hot. It guessed again, for ever | A call starts over after a rollback. Now 4 s over 100 ms |
| Two clients on one SQLite database in WAL mode kept 15 rows of 30 | The job's locks bypassed the mount, so nothing refreshed its shared mapping | Each lock does. That run keeps 30, but WAL across machines stayed unsafe until [exactness](exactness.md) |
| After `fg`, a job was at once "Stopped" again, in 7 of 60 runs under chaos | A stopped process that was rolled back stopped a second time, and the shell heard of that after its SIGCONT | The rollback asks the kernel whether it is stopped, and SIGCONT withdraws unreported stops |
| Ctrl-C was lost, in 3 of 300 runs | The signal had left the process's queue for one thread's when the rollback came | It is noted in the job's memory until it is taken |
| Ctrl-Z was lost, in 1 of 600 | Probably a rollback when only some threads had stopped | Any stopped thread counts. Then none of 600 failed, too few to be sure |
| Python hung writing to two terminals | Every pty master is the inode `/dev/ptmx`, so both had one outlet | Only pty slaves are held |
| `script` lost its last output | Its child's output was still held when it polled and found nothing | A poll waits for held output to streams that the job opened |
| `script` never ended | `signalfd` showed SIGCHLD as sent by `kill` | Its records are translated |
| Python made no progress at `--chaos 50` | A checkpoint serves for 2 s, and the process never survived that many batches | Each rollback cuts the service sixteenfold; each checkpoint passed restores it |
| A program with a 2 ms timer died of SIGALRM, or never got another | Pending signals were carried back to before the handler. And a timer that has just rung reads as stopped | A process's own signals are saved with the checkpoint, and not carried back |

Our first guess at the starvation was that each new header is a new inode, whose own facts never get hot. We fixed that
(a file behind a hot name is not guessed either) and the test still failed. Printing whether the failed fact was hot at
the time showed the real cause in one run.

Later we tried a dozen other ways for a colleague to keep changing things, and three more starved or crawled. A link
that keeps moving to a new folder (30 s for five reads) has new facts each time, so now a process that has gone back
three times asks for its next facts, whatever they are (5 s). Truncating a file whose mode keeps changing never got
through, and now trusts the right that `open` has just confirmed. Reading a log that a sibling and a colleague both keep
appending to starved, and reading it through the mount only made `cat` chase its end for ever; the reader now keeps the
content that the server last gave it. With the general rule in place we took the first fix out again: 40 compilations
against a replaced header went from 4.9 s and 9 rollbacks to 8.1 s and 58, so it is back.

## Found by reading

We fixed these before seeing them fail, so their tests guard the fix but do not prove the fault.

- A refused lock was remembered by inode, so on the way back an earlier `open(O_TRUNC)` of that file got `EAGAIN`.
- A checkpoint taken while a thread was ending lost the kernel's wake-up of whoever joined it.
- A caught signal was delivered again at the checkpoint, where its handler might not exist yet. It is now owed until it
  does.
- Ctrl-C, Ctrl-Z or `kill -9 0` could catch a thread holding the job's lock, and end or freeze the whole shell.
- Rolling back the leader of a session would have hung up its terminal. It waits instead.
- Small mapped files were anonymous copies, which `MADV_DONTNEED` turns to zeros.
- A program with over a thousand files open was handed the numbers that the runtime uses for the cache.
- `$TMPDIR` was removed under background processes.

## Needless waits

| Program | Wait | Change | Before and after, 10 ms link, `--chaos 20`, busy machine |
|---|---|---|---|
| ninja | `setpgid` in every child, with ninja blocked | Making a new group needs no wait: the checkpoint stays in the old one | 0.15 to 0.24 s of waits, none |
| node | `MADV_DONTFORK` made it unclonable | Ignored | 6.0 s, 1.6 s |
| cargo | One `fcntl` lock on local disk made it unclonable for life | Until it is released | 5.9 s, 1.6 s (the latter at 1 ms) |
| linkers | The same for one shared mapping | `/proc/self/maps` says whether it is still there | 0.2 s of waits, none |
| `sed -i`, `cp -p` | An access list, which the share refuses | Refused at once | one round trip each, none |

Still waiting then, at 60 ms ([exactness](exactness.md) and [borrowed-mappings](borrowed-mappings.md) mended all three):
SQLite in WAL mode and Java, whose shared mappings last, pay a round trip for each call on the share; node pays one for
each asynchronous operation, which ends in a write to an eventfd. Holding `chmod` and times on local disk was considered
and left: `cp` and `tar` create with `O_EXCL`, which waits anyway.

## Not bugs

- Two bystanders were rolled back in a test of bystanders. Bash's search of `$PATH` calls `stat(".")`, so they had seen
  the folder's time after the wrong process's file was made in it.
- Bash 5.2 spun after `kill %1` on a pipeline that had partly ended. It does that on local disk too.

## Counts

45 builds of a 6-core workspace with `make -j6` at `--chaos 20` went through 4,675 rollbacks of 8,693 processes, and
every output was identical to local disk's. The tests of this part also pass as a user other than root.

## Two races between processes of one job

**A pipe that turned real in the middle of a call** crashed its reader, because looking a descriptor up also noticed
that change, and some calls looked twice. We first gave those calls a second way to look, one by one, which left every
other call to chance. Now a look-up changes nothing, and a process notices real pipes only between calls. That also
showed that the second process to notice reset the flags that the first had set since.

**Two processes that created one local name at once could get two files.** One had no open guess and so asked the
kernel, while the other's creation was held. The audit saw it once in 200 twins, as an append that was missing. A test
that aims both at the same microsecond saw it about once in 3,000 tries. Making the kernel's change under the job's lock
would have let an `rm -r` in `/tmp` starve a build beside it, so the name is claimed under the lock and changed outside
it.
