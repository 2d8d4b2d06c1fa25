# A line of a tool's log cost its next command a turn

**The problem.** Snakemake took 3.2 times local disk in `ahead shell`, with some 25 turns and 11 rollbacks for "`/tmp` was changed". [We had blamed](what-still-waits.md) its cache on local disk, and the outsiders who change `/tmp`.
**Both guesses were wrong.** It touches its cache only as it starts and ends.

A log of every call that gave a process a step with no date showed the cause. Snakemake has threads and over 32 MiB, so it took no checkpoint for a line of its log on the share. Such a write has no date.
The next command inherited that, so its first look at local disk opened a check, and its first change to the share took a turn behind that check.
A checked look is always repeated, so bash's `stat` of `/tmp`, on the way to its working folder, failed whenever anybody had used `/tmp` meanwhile.

The rule is meant for a simulator that writes a long trace and does nothing else. But a tool that runs commands forks for each of them anyway, and that checkpoint only came a few calls too late.

| Who forks for a write, besides small processes | Outcome |
|---|---|
| Any process that has taken another checkpoint since its last write | Not built. A simulator that opens a file now and then would fork twice as often |
| Any process that has a child | Not built. A simulator may pipe its trace to one `gzip` for hours |
| One whose start or reaping of a child is still unconfirmed | Chosen. It needs no new state. A process of gigabytes still forks only if that beats a round trip |

Snakemake over 60 ms, on four cores of a machine with a load of 40 to 55. Each pair is one run from an empty cache, and one after an edit.

| | Turns | Rollbacks | Processes started, again too | Checkpoints | Seconds; on local disk |
|---|---|---|---|---|---|
| Before | 16, 27 | 11, 11 | 244, 248 | 670, 739 | 3.05, 3.54; 1.31, 1.15 |
| After | 0, 0 | 0, 0 | 142, 142 | 331, 326 | 3.36, 2.76; 1.87, 1.65 |

Three round trips are left for its cache: the `mkdir` of a scratch folder there, a read of the copy that it has just put in it, and the `rmdir`.
