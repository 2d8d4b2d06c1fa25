# The forks of a pipeline

**The problem.** `cat *.v | cksum` took two checkpoints for each 64 KiB, about 3,400 of a full build's 10,000 forks. `cat` needs one since `cksum` has seen its writes, and it is about to guess again.
`cksum` needed one since `cat` has relied on the room that its reads made, and it is about to hear of new guesses.

| Option | |
|---|---|
| Neither takes one | A slow reader that has not reached the wrong bytes goes back too. Promise 4 forbids that |
| A pipe that stretches | A writer would get past a write at which a run that waited is blocked |
| **The reader keeps its checkpoint** | Kept |

**Why that is exact.** The reader goes back only if it has read wrong bytes, and then the writer goes back in any case. From its old checkpoint the reader also takes back its earlier reads, and so sends the writer further back.
That undoes more of two processes which both depend on the guess. It must undo nothing else, so `Process::may_hear_from()` asks that:

- nobody but the writer has seen what the reader has done since its checkpoint, and all of that lies in the open batch;
- nobody but the reader has seen what the writer has done since the checkpoint that it had when it first saw the reader;
- the writer has not itself heard from anybody in this way since then. Otherwise each could take the other further back than was looked at;
- neither follows an unconfirmed outside effect. That may fail after the batch is saved, when nothing before it can be undone. So a build that prints under `ahead run` gains nothing;
- there has been no rollback since, and neither is getting past one.

The rule names no pipe: it holds for any two processes that hear only from each other. As ever, a third process that sees an old effect *after* a guess depends on that guess.

`writer_stamp_test.cc` runs 20,000 random histories of three processes through the real rules, fails each guess in turn, and checks who goes back. It fails without the second condition.
It passes without the third, so that one rests on the argument alone.

**The gain** is in counts only. A build of 16 blocks on a busy machine took 1,712 forks before and 1,448 after, though it happened to have twice the batches. The full build on 32 cores went from about 10,000 to 8,000.
