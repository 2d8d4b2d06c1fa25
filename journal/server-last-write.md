# A torn write, or a damaged one?

A single server's log knew that a record had been durable only from a later record. So damage to the very last write
looked like a crash in the middle of it, and a write that had been reported saved was cut off without a word.

Nothing inside one write can tell the two apart: a crash may leave any of its blocks in any state. The proof has to be
written after the fsync, and be durable before anybody is told. These were weighed; only the last was built.

| Way | Why not |
|---|---|
| A closing record after the fsync, not itself synced | A power cut loses it, and that is when the log is read. Damage to the last block takes both |
| Parity with each write | Mends a bit, but a lost block or a shortened file is still silent |
| Answer only after the next write | An idle server would have to invent one, which is the same cost |
| **A mark in a file of its own, synced before the answer** | One more synced write for each group |

The mark is two blocks that take turns, overwritten in place, so a crash tears only the one that nobody relies on yet.
It also catches a last file that is short or gone. Two things were easy to miss: replay must check the mark *before* it
cuts off the tail, or it destroys the evidence; and it must raise the mark, since a client that sends a replayed batch
again is told that it is saved.

The server refuses to start and does not mend, having no second copy. A cluster does not use this log.
