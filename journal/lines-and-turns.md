# Lines beyond a terminal's room, and the gap between turns

**The problem.** Under `ahead run` at a terminal a full build took 4.1 times local disk. [The table](where-the-time-goes.md) shows why: processes waited 282 s for room in the terminal, and the build took 194 turns where 72 are needed.
A terminal is trusted with 16 KiB, and a turn's lines are 29 KB.

## Each change by itself

The full build on 32 quiet cores, one build each. Local disk took 3.8 to 4.2 s, and 4.6 beside the last row. The last row and the row of drafts are from a second such machine.

| | Seconds | Turns | Flight; gap, ms | In the gap: effects; preparing |
|---|---|---|---|---|
| Before | 17.0 | 194 | 73; 8 | 3.3; 2.5 |
| **A line beyond the room is a guess** | 9.84 | 79 | 86; 28 | 15; 6.3 |
| **... and no turn begins between a `vfork` and its `execve`** | 10.03, 9.84 | 81 | 84; 27 | 15; 7.4 |
| ... the next turn waits for all processes to catch up | 9.93 | 80 | 85; 27 | |
| ... or for four fifths of them, and not half | 9.99 | 82 | 85; 25 | |
| ... one turn waits at most | 9.54 | 80 | 81; 24 | |
| ... the servers have 4 of the cores to themselves | 9.60 | 81 | 82; 27 | 15; 6.2 |
| **The next batch is drafted beforehand, and sent before the last is freed** | 9.55 | 82 | 90; 16 | 13; 1.3 |
| While a colleague edits, with the first two | 14.1 | 140 | 75; 14 | 6.8; 2.8 |
| **... with the drafts, and no turn for the check behind a barrier** | 11.3 | 103 | 81; 17 | 9.6; 2.5 |

Sparing `vfork` gains nothing on 32 cores. It was written for 16 slots on 4 cores, where processes waited 2.0 s in a build for want of a checkpoint, and its gain there was not measured.

## Why they are exact

**A guessed line** is an outside effect like any other (`run/state/effects.h`). The supervisor tests that the terminal is not hung up and has no backlog, and otherwise the process goes back and makes the write itself.
A group of such writes is at most 16 KiB, so a hang-up loses no more than before. At most 1 MiB is held, since all of it is shown before Ctrl-C takes effect.

Other effects count as *undated*, so that each later look opens a check. A line counts only as *told*, as a sure one does: later looks are repeated once it has been shown, by a check or before a batch that is behind a barrier.
Neither rests on whether the line could fail. `simulate-job` now has a class of work in which the pipe often has no room, and checks of every run that no write, look-up or local look overtakes a line of its process or an ancestor.
It catches a build in which a guessed line is not *told*, and the test of a hung-up terminal fails if a terminal is trusted with 4 MiB again.

**A draft** is made from records that no longer change, and a rollback discards it. Looks are read in place: a block that holds an unconfirmed look is neither freed nor reused.
The next turn is sent once the attempt has made every effect, unless freeing the batch would show outsiders something more, such as a closed FIFO or output that is still unsaved on the share.

**With a colleague,** a compiler waits for the next turn at its first contested directory, and only then opens its temporary file. That takes a check that the line is in no backlog, and the object waited one more turn for the check.
But no batch is sent while a change in it follows from a backlog, so behind a barrier that check cannot fail once the object has been sent.

## Wrong guesses

- **That the servers' sharing cores with the compilers makes the flight long.** With cores of their own it is the same. It grows with the batch: 73 ms for 12 commands, 84 for 29 and 101 for about 50.
- **That temporary files are most of the gap.** With turns of full size on a busy machine they were 3 ms of about 70. Copying and repeating looks was 38, and putting the batch together 26.
- **That the gap's 11 ms would all come off the turn.** It fell from 114 ms to 107, and the flight grew. We do not know why.

## Gathering lines and checks

**The problem.** We timed each kind of effect in turns of 30 commands, on four cores with the compilers at the lowest priority. Repeating looks took about 3 ms, temporary files 0.7 and the checks themselves 0.1.
The lines took from 0.5 to 14 ms, since each waits twice for a thread to wake, just as 32 compilers start. Both large parts come of the journal's order, in which a line is followed by its own command's checks, and those by the next line.

**The change.** Each effect notes the last one in its causal past. The releaser then makes lines together, and checks together, as far as that allows (`output/effect_order.h`), and gives a terminal up to 16 KiB of lines in one write.
On those four cores a turn's effects took 4 to 20 ms before, typically 9, and 3 to 15 after, typically 5. Those were different runs on a busy machine.

| On 32 quiet cores, in turn | Seconds | Effects, ms | Flight, ms |
|---|---|---|---|
| In the journal's order | 8.09, 8.33 | 10.9, 11.0 | 79.5, 79.7 |
| Gathered | 8.04, 8.00 | 9.4, 9.1 | 78.3, 78.6 |

**That is under 2 ms of a turn, where we had hoped for 6,** and the clock hardly shows it. Both rows give a terminal several lines in one write where they are neighbours. We did not find out where the other 9 ms go on 32 cores.

**The simulator refuted the first version** within 700 seeds. A process that has printed a guessed line takes no new checkpoint to hear of an *older* check, since that one used to be over before the line was shown.
If the line overtakes the check and the check fails, the line must be taken back. So hearing of an effect now also counts as a cause of the effects that were made under the same checkpoint.

| Not built | Why not |
|---|---|
| Opening the terminal again with `O_NONBLOCK`, or interrupting the write | A line could be split, and an outsider's output come between |
| Spinning instead of sleeping for the hand-over | Both threads often share a core |
| Making temporary files after the batch is sent | After a crash a line would have been shown without the file that came before it |
| Several smaller turns on their way at once, each a third of the slots | A turn's cost is about 66 ms and 1.2 for each command, so this promised 78. But a compiler guesses for most of a turn, and its guesses would fall in the batches of the other groups. Its object would wait for the last of those |
| Handing the next batch to the daemon before the effects are made | It would hide the daemon's 5 to 10 ms, but needs a way to take a batch back from every layer down to the link |

## What stands in the way

A turn took about 107 ms before the effects were gathered and the servers were made quicker, and [takes 91 since](where-the-time-goes.md#after-the-stall-the-heaps-and-the-leases). The floor is 62. This list is from before.

- **The flight** is 22 to 30 ms over the round trip. The daemon decodes a batch of some thousands of guesses several times, and the servers check and log it. Nothing of that can overlap the turn before.
- **The effects** take 13 ms. Each line makes the supervisor forget what it knows of `/usr`, so it asks the kernel again for the next check, and each line passes through a thread of its own.
  Verifying all checks once, after a batch's last line, would be wrong as things are: a process that has printed a line takes no new checkpoint to hear of an earlier check.
- **Forks** are 18,000 where the shell has 10,000, since each check needs a checkpoint.
- **Over a link of more than 350 ms no hold lasts long enough,** and each check is asked again in a round trip of its own. At 800 ms, a build of 32 blocks took 31 turns and 333 rechecks, and 300 s. Treating such a link as one without holds should end that.
