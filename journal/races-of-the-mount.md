# Races of the mount

The tests of the plain mount, shared hosts and the gateway seldom fail by chance, so waiting for failures finds little. We read all 800, and then ran them once each with two kinds of delay.

| Delay | Failures |
|---|---|
| The daemon serves each RELEASE 150 ms late, and one other request in twelve up to 60 ms late; both more seldom after the first few hundred | 3, from two bugs of the daemon |
| The test sleeps for 0.4 s after each of its first 29 steps | none; the one below had been replaced by then |

## In the daemon

The kernel does not wait for RELEASE, its news of a last close.

- **`flock -n` found a free lock taken.** After a close that may be the last, the servers hold colleagues back for half a second. A program on the same mount got only 2 ms, and now gets as long. The price is that a refusal there can take
  that long too, just after a holder's close that was not the last. Waiting for every earlier request would be exact, but needs the daemon's threads to read from the kernel one at a time. We did not try that.
- **On a shared host, `cp a b; ./b` could run from its user's own node.** Another user's look-up then made it "(deleted)", and others could write to it. The look-up of an `execve` now waits up to half a second for the release.

A thread that stalls for longer still meets both.

**Watchers fell silent during the search for other watches.** That reads every descriptor of the user's processes, on the thread that also tells watchers. Two tests heard nothing for 40 s while a third had some millions open.
The search now passes news on at each descriptor. A test with a slowed search failed before. A watch on `.`, which only the search finds, still starts late beside such a program, and the search takes a core meanwhile. That third test now runs as another user, with the same 467 children.

## In the tests

- **The lab returned before its daemon was ready.** Once a program got a write lease, and died by `SIGIO`. The daemon had not yet logged that it was mounted. So by reading, the program's create kept it from looking up its private folder, and so from opening the file first.
  The lab now waits for that line, as systemd waits for the notice that follows it.
- **Three tests called `sync`.** That waits for every mount of the machine, and so for any other test's cut link, and one of the three allowed 15 s. We found that by reading, and saw no failure.
- **The daemon that is killed while it drops pages.** The test slowed the link just after a colleague's write, and needed a read to wait. A pause of 0.1 to 3 s in between failed it four times of four, presumably since the bytes had come unasked. A cut link now holds the read.
- **A shared host's `$TMPDIR`.** A job had to send three changes over a link that brought no answers, and the daemon sends none once it has noticed that, after 2 s. A job that stalls for 4 s failed it. The daemon is now paused until the job has run.
- **`pwritev` beside `munmap`** had 45 s for 900 commits. They take 6 to 15 s, but up to 92 with an early, harsher form of the stalls. We moved the limit to one round, and put it back once the stalls had been mended.

## A lost store

[A suspicion](followers-zeros.md#a-second-reading) proved true on Linux 7.3, with no stalled processor. A colleague shortens a file. A `stat` takes the new size, and sleeps because a reader has the last page locked for a round trip. Meanwhile a program
lengthens the file by a write, and stores to a mapping of the new part. The `stat` wakes and drops that page, and `fsync` reports nothing. That happened in 2 tries of 2 over a link of 1 s.

The daemon now notes when it gives a smaller size than it has given before. If the file is open for reading and writing, the next write beyond that size [waits for the lookers](../src/client/fuse/pages/lookers.h), even while they sleep on a page. So does `fallocate`, with which we saw no loss.
The new test must aim at the window by the clock. It failed 3 times of 4 without the fix, and passes when it misses.
Our first version waited for a sleeper on any page. A second reading showed a write that was held up for 11 s by another, hung mount. It now gives up after about 0.2 s in which no page of this file is being read or written.

Neither `ftruncate` nor a write through the page cache, as before Linux 6.6, can wait so: the kernel holds pages up meanwhile. An `ftruncate` lost nothing in four tries, as it seems to sleep on that same page. A colleague who had lengthened the file cost nothing either.

## Second readings

| Change | What it assumes | Found |
|---|---|---|
| A gateway drops old pages | Only a READ fills the page cache | A write does too. After a colleague had put back the old bytes and time, a spliced read gave the gateway's own. Fixed |
| ... | The kernel takes each size and time that it is shown | If it ignores one, and the next change restores the earlier pair, old pages stay. By reading only |
| A former reader of a log is forgotten | Each read begins with a request | `sendfile` of a cached page does not, so such a reader has the old race of a few instructions. By reading only |
| A resize waits for lookers | A sleeping looker has finished | The lost store above |
| At most 192 page writes await a drop | The kernel's other 64 places wait for no drop | Nothing, by reading |
| Each user's look-ups have their own names | A file may have several entries | Nothing, by reading |
| [The rules of locks](../src/fs/lock_rules.h), written once | They are those of the three old tables | Two seeds of 1,500 random calls by two owners gave local disk's answers on the mount, in a job, with wrong guesses and in `$TMPDIR` |

Those random calls differ in one thing. From Linux 6.6, `F_OFD_GETLK` with `F_UNLCK` asks for the caller's own locks. A job gets `EINVAL`, as on older kernels, and the mount tells of another's lock instead.

## A second reading of these changes

It found each changed test as strict as before, and one fault: the wait for another mount's page, above.
Of the later search for watches it noted that telling news now counts as the search's cost, and so lengthens the rest before the next. On stalling programs the three tests of a watch on `.` or the root
heard nothing for 40 s in one run, and took 5 to 19 s in another. Without stalls they took 5 to 8 s, against 3 to 6 before.
Twenty seconds each of long writes, appends and `fallocate` after a colleague's `truncate`, beside `stat`, `msync` and faults, gave no deadlock. The slowest call took 0.36 s.
