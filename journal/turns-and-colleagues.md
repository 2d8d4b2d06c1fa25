# A printing build, while a colleague edits

**The problem.** Under `ahead run` the main job took 10.5 times local disk's time while a colleague edited, and 2.6 when nobody did. In `ahead shell` the colleague cost almost nothing.

## The trace

`ahead run --trace` of `make -j16` in 24 blocks over 80 ms, with a compiler that reads its headers, sleeps and writes. These are single runs **on a busy machine**, so go by the counts.

| | Seconds | Turns | Warnings | Rollbacks; processes | Rechecks | Waits for "a file that keeps changing" |
|---|---|---|---|---|---|---|
| Undisturbed | 7.4 | 56 | | | | |
| With the colleague, before | 27.7 | 163 | 6 | 67; 1,801 | 49 | 66 s |
| After, with commands also waiting for their turn as they start ([turns](turns.md)) | 7.6 | 64 | 17 | 2; 67 | 0 | none |

The colleague made about a hundred changes in the slow run, and the job was warned of six. Its trace has gaps of 350 ms in which nothing is on its way. We read three causes from that, each feeding the next:

1. **The mark was behind every waiting turn.** With two or three of them, it took most of the 350 ms, or missed them.
2. **The writer then waited for the job's own hold.** A compiler's first guesses follow a line that has not been shown, so their batch asks for a hold of 350 ms, on all its guesses. Meanwhile the job's next batch,
   which had used the foretold time, waited for the writer.
3. **One such wait ended the warnings.** A spared change was charged the writer's last wait. At 600 ms each and four a second, the debt was never paid, and no new wait was ever measured.
   Then every change failed a batch, and the folders were asked of the server at each use.

## The change

For 10 s after a warning or a wrong guess the job [gives way](../docs/internals/warnings.md#a-job-that-takes-turns), which answers the first two. A spared change is charged 100 ms at most. They were not measured apart.

| Other option | Why not |
|---|---|
| Let the writer wait longer | It is promised 350 ms |
| Release the hold by a message | Not built. By our sums the writer waits another round trip and a half, and the job loses most of one, at each change |
| No holds at all while colleagues edit | `make` looks at the next target after each line, so one `make` would start one command a turn. That took 145 turns for 83 ([turns](turns.md)) |
| A list of the held steps in the batch | It needs a new field. A second small batch is what a recheck sends already, and so needs no new argument either |

**Exactness.** A contested guess takes a barrier, which is the stronger order. The narrow hold checks the same guesses as a recheck would, after their batch, and if it fails or holds nothing, the recheck follows as before.
The job simulator now grants holds: 2,500 seeds pass, and 600 of them ask for about 800 narrow ones.

## More runs

The main job on 32 quiet cores, with three servers and `-j32` over 60 ms, three runs. The 10.5 was measured earlier, and not again beside these.

| | Seconds | Times local | Turns | Warnings | Rollbacks; processes |
|---|---|---|---|---|---|
| Undisturbed | 10.4 to 10.6 | 2.6 to 2.8 | 85 | | |
| With the colleague | 14.8 to 15.3 | **3.8** to 3.9 | 151 to 154 | 40 or 41 | 1; 127 to 259 |

The bar is 2.0. What the colleague still costs is the price of giving way: a compiler that waits for a turn before it reads its headers takes nearly two turns, and not one. The same wait with no colleague took 14.1 s.
We have not found out why. Perhaps 32 compilers that start together do not finish within one turn. Releasing the hold by a message would avoid that wait, so it is the next thing to try.

On the busy machine, with several labs on four cores.

| | Before: warnings; rollbacks; processes | After |
|---|---|---|
| The build above, three runs: 15.1, 11.5 and 9.8 s, and 10.9 s undisturbed | | 23 to 36; 4, 0 and 0; 88, 0 and 0 |
| With `gcc`, `-j8` in 14 blocks over 60 ms | 8; 56; 741 | 53; 5; 68 |
| Ten incremental builds in `ahead shell`, straight after that | none; 4 to 6; 30 to 62 | 3 to 7; 0 or 1; 0 to 18 |
| With `gcc` over 300 ms: **63 s**, and 17 s undisturbed | | 71; 39; 1,580 |

So a writer that had been spared for good cost the shell its warnings too. Those ten builds' times did not improve: 1.3 to 2.2 s, against 1.4 to 1.8 before.
Over 300 ms a mark that waits for a turn mostly misses the 350 ms, and the build is still slow. By our sums that begins at a round trip of about 150 ms.

## After a failover

The 26 s of waits for "the time of a file that others watch" are a sum over 32 processes. From reading the code: three restamped batches in a row make a job wait for its own files' times for one second. That was not changed.
