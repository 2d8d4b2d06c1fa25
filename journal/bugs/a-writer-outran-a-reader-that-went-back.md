# A writer outran a reader that went back

Bug: procs1
Found by: a tester of processes

**How it showed.** `tar --remove-files -c src | tar -x -C dest`, just after a colleague had renamed `dest`, removed every source and
extracted none.

**Cause.** A write did not depend on the reads that had made its room. That was a choice: see [the earlier
bug](empty-and-full-leaked-a-wrong-guess.md), where we reasoned that no size of a pipe is promised. But a write that returns tells its
program that all but 64 KiB have been read.

**Fix.** `Pipe::observe_room()` observes the reads once a write goes beyond the room that its process knows of. `Pipe::write()` asserts
that, so no kind of channel can forget: pipes, FIFOs, socket pairs, TCP, eventfds, both sides of a terminal, and `POLLOUT` too. Room that
released reads have made is free, so make's job server never pays. A writer also observes a capacity that somebody has set with
`F_SETPIPE_SZ`.

**Cost.** While servers have to answer, writer and reader each take a checkpoint for each pipeful; the writer lets a busy reader empty the
pipe first. When no server has to, it waits for the confirmation, or each would keep the other speculative for ever. One run each at 60 ms,
on a busy machine: `tar -c | tar -x` of 30 MB went from 0.63 to 1.33 s and from 87 to 1,014 checkpoints, `cat | cat >file` of 50 MB from
0.48 to 1.37 s, `tar -c | gzip -1` of 80 MB from 4.39 to 4.48 s, and 1 GB through two pipes from 3.41 to 3.42 s.

**Tried and rejected.** On paper only. Counting unconfirmed reads as unread needs no checkpoint, but carries 64 KiB a round trip. Leaving
out a reader that depends only on this writer is wrong: it may go back further than the writer, and do otherwise the second time.

**Test.** `test_a_writer_goes_back_with_a_reader_that_emptied_its_pipe_on_a_wrong_guess`.
