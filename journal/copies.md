# Never losing both copies

**The problem.** `ahead run tar --remove-files -cf - dir > backup` sent the removals with the batch whose verdict would
let the archive out. If the disk was then full, or the pipe's reader had gone, both copies were lost. We had known, and
left it, because every `rm` of a build follows a line of its log. Output waits for what came before it to be saved, so
each pair of a line and a removal would be one round trip, in a chain.

| Option | Outcome |
|---|---|
| Every removal waits for all output before it | Not built: the chain |
| Keep a spool of held output, for the user to recover | Not built: it puts guesses on disk, and leaves the mending to the user |
| Only if the job read the file before that output; the batch waits, not the process | Chosen |

A build seldom reads what it removes, and where it does (a compiler's list of headers, which ninja reads and removes) it
prints nothing in between. So a Bloom filter notes each file that is opened for reading, and a small table when that
first happened. After eight waiting batches the processes wait too, or Ctrl-C would take a minute to be confirmed.

**What it costs.** One case cannot be told from a copy: `make` reads `x.d`, prints a command, and the compiler truncates
`x.d`. Seconds for 400 small compiles at 60 ms with `-j8 > log`, against local disk; medians of three on a busy machine:

| | Before | After |
|---|---|---|
| `make -s`, all again after a header changed | 2.26 / 2.03 | 2.22 / 1.85 |
| `make`, from nothing | 2.48 / 2.05 | 2.57 / 2.28 |
| `make`, all again after a header changed | 2.76 / 2.88 | 3.96 / 2.03 |

But such a file nearly always gets the same bytes again. So the supervisor now compares a small file that a batch
empties and refills with what the cache has, and does not wait if they are equal. On a quieter machine the last row was
then 1.87 / 1.57 before any of this, 4.41 / 1.54 with the waits, and 2.04 / 1.69 with the comparison. What is left is a
cut before each truncation, which adds a sixth to the checkpoints. A build that replaces such files by `rename`, as
automake's do, still pays a round trip for each turn of its compilers, unless they take longer than that.

The seven tests that make the copy fail (`tests/system/test_copies.py`) all lost data before. Two of them we had not
expected: overwriting in place, and a removal by a process that learned from a file on the share that the copy was made.

**The job's `$TMPDIR`.** `sort f > $t; mv $t f` on a full disk was the same loss. But every compiler writes there, and
the assembler then removes an object file that, in a shell's second build, the linker has read. So a temporary file
counts as a copy only of what was read by a program that then wrote to one, or to a pipe. The main build takes as many
checkpoints as before.

**What an independent audit found.** A removal waited for a sibling's output that it had never heard of, whose reader
was waiting for the removal. We had let everybody know of all confirmed output, because the overlay forgets who made a
confirmed change. Now only what the makers of changes knew becomes common knowledge.

**Scripts.** We had measured only builds. The serial script, which prints a small file and then replaces it, went from
5.2 s to 33: a round trip for each step. A small file whose creation is still unconfirmed now waits for no stream, nor
for `$TMPDIR` (which had taken a configure script from 1.2 to 1.8 times local), unless another file has been destroyed
since it was made, as in `gzip f; cat f.gz; rm f.gz`. That alone cannot spare the script, since each of its files does
derive from one that is gone. So up to 4 KiB that a `rename` replaces also waits for no pipe or socket, in whose buffer
it could be lost in a waiting run too. At first that was so even if the reader had already gone, which no waiting run
explains. Each held write now asks whether the pipe has a reader and room. With its output in a file, such a script
still pays the round trips.
