# What a guess is, and how a batch passes

These choices were made on paper, before any code, and only the chosen side of each was built. Where the design says
otherwise, this says why.

## A guess is a value

| Option | For | Against |
|---|---|---|
| A key and the log position at which it was read, as in FoundationDB | Small; checked against a table of recent changes | Right only if the cache really is complete up to that position, so a lost hint becomes a wrong answer |
| The value itself: an inode number, or a version | The cache can be wrong in any way and only cost time | Names go on the wire; the server looks each one up |

We took the value. A full build makes 850,000 guesses, and sends 3.4 MB in all, its outputs included; a build with
nothing to do makes 171,000 and sends 0.42 MB.

An inode has three versions, so that a guess is as narrow as its answer: `access`, `content`, and all attributes.
Walking through a folder guesses only the next name, so a colleague's new file does not fail its neighbour's look-up.

## Versions are counters

A job must predict the version that its own writes lead to. A hash chain of mutations would do, at eight incompressible
bytes a guess. A count does too: anybody else's mutation makes the true count larger than the prediction, so the guess
fails, and a count is usually one byte.

**What we missed:** that holds only between a prediction and the server. A predicted 7 and a cached 7 may be different
contents. The runtime compared the two to skip a guess, and a reader was shown a log that never existed. The history
checker found it; see [rollback-bugs.md](rollback-bugs.md) and the audit.

## A batch passes whole or not at all

The design has the server apply a batch up to its first wrong guess. Then any effect may commit while a later guess of
the same process fails, so every guess after an effect needs a new checkpoint. `cp -r` of the workspace alternates the
two 60,000 times, at 0.1 to 1 ms a fork.

If a batch is atomic, one checkpoint covers all that a process does between two cuts, and equal guesses in a batch merge
even across mutations. That `cp -r` takes 3.3 s. Exactly-once needs one number for each stream. The price: what came
before the wrong guess in its batch, 20 ms of work, or up to 150 in a long build, is sent again and commits a round trip
later. Nothing more is rolled back for it.

## Each job is its own client

The design lets two jobs on one client inherit each other's dependencies. Giving each a private overlay and stream needs
no code at all: the other job is a colleague, whose saved writes can fail a guess like anyone's.

## Writes are not guesses

`open` guesses the right to write. If each `write` were a guess too, a simulator writing waveforms would fork at every
cut. So a write needs no checkpoint, and one that the server refuses all the same (a full disk) ends the job with a
message, before any later output is shown.

## Our own encoding

Protobuf is already here for etcd. Steps are sent as differences from the step before and decoded without allocation,
and the structs are shared with a runtime that has no libc; neither fits generated classes. The codec is under 200
lines, and is fuzzed.
