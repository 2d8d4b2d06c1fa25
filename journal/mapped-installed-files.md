# Programs that map their libraries as shared

## The problem

The Cargo flow took 21 s in `ahead shell`, against 2.6 s on local disk, and `--explain` put 97 s of its processes' time down to "shared memory".
rustc maps each library that it reads as shared and read-only. A load from such a mapping is a look at local disk that makes no call, so it is logged at the end of
every call instead. The files for that stood in one table of 32 for the whole job, which was never emptied. The 33rd made its process wait after every guess, and a shell
that had once run rustc would have stayed that way all day.

## What we tried

Seconds that all processes together waited for shared memory, in single runs over 60 ms on a busy machine. The clock's times were too noisy to compare finely.

| | From an empty cache | After an edit |
|---|---|---|
| One table of 32 for the job | 97 | 11 |
| A list of 1,024 in each process, whose places are used again | 88 | 0 |
| ... and a check is opened after the call, where that needs no checkpoint | 245, and 97 more for turns | 0 |
| ... or instead such a process forks before a write, unless that costs more than a wait | **1.2** | **0** |

The last was chosen: 14 s and 8 s by the clock, for 21 and 11.

**The wrong guess.** With the larger list, the cold build still waited 1,159 times, nearly always after an `unlink`. We took that for a missing check, and opened one.
That made it twice as slow, since a check is a turn. The cause was elsewhere. A large threaded process writes without a checkpoint, such a write has no date, and so the
process waited at its `close`. Having waited, it had no checkpoint for its next write either. Its siblings inherited each undated write through the folder that they share.

## What is left

Only files under `/usr`, `/etc` and their like are logged, since a store through an outsider's mapping need not move a file's time, and elsewhere such stores are common.
A toolchain in a home folder, and Go's index in its cache, still wait. `F_SETLEASE` could show that a file has no writer, but an outsider's `open` can meet that lease, so it would let a guess out.
A digest of the content misses a store that is put back.
