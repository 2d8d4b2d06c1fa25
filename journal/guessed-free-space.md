# Free space as a guess

**The problem.** `rm -r` and `find` call `fstatfs` only for the type of the file system. In a job that cost two round trips: one for its changes to be saved, and one to ask. A configure script does it for each probe.
[A cached figure](exempted-looks.md) had been a wrong answer, and the exact one changes with every colleague's write.

| Option | Outcome |
|---|---|
| Cache it for some seconds | Removed earlier: a program that wrote and asked again saw no room taken |
| Guess the exact figure | Not built. On a busy server it would never hold |
| **Round it down to seven significant bits, on the mount too, and guess that** | Chosen: `fs/free_space.h`. 30 probes took 0.34 and 0.57 s for 4.63 ([how it was measured](looks-without-waits.md)) |

The price is that `df` shows up to 1 part in 64 less than is free, and no change within such a step. The total stays exact.

**How it is checked.** It is a guess like any other, about the volume's root, so blame, contention, holds and other volumes' checks needed nothing new. The sequencer works out the figure from its disk and the usage rows.
A job sends a guess only once in a batch, and merges writes across it, so its place there says too little. It is therefore wrong if any mutation of its batch changes what any quota shows. For the same reason such a batch leaves out no temporary file.
A change of that kind counts as a change of the fact, for holds and for dates.
A sparse file's holes are counted only after all the steps, and we first missed that: a job that punched a hole was shown the old figure. Such a change now counts if the most that it could free or take would change the figure.

**The disk's own figure** has no date, since it moves by itself as the store compacts. We first read it afresh for each question. On a disk that eight builds shared, three of ten real flows then had one or two wrong guesses in a few seconds.
So a server now keeps the figure that it shows for a minute, unless it moves by a sixteenth. A run that waits is shown the same one. A quota's figure is always current.

**Which quota is shown** is now decided by the rounded figures. Otherwise the total could flip between two limits while neither rounded figure had moved.

**Where the guess comes from.** The daemon keeps the last figure of each volume in the memory that it shares with jobs. It has the root volume's afresh every 3 s while jobs run, and any other's from the last `statfs` that asked.
A wrong guess clears it, and the next call asks. So does every call while less than 1 GiB is free, where a job's own writes would keep crossing the steps.

A job's `statfs` now gives the flags of the mount that the file was reached through, from the table of mounts. It used to give those of the main one.
