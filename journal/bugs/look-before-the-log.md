# A job's look at the share was not ordered with the output before it

Bug: outputb4
Found by: a tester of the first fixes

**How it showed.** A job prints `ready` to its log and looks for a flag on the share. A colleague sets the flag and then reads
the log. In a run that waits one of them sees the other. Here both could miss, within one round trip.

**Cause.** [Changes waited for such output](flag-before-the-log.md), but guesses did not. The server confirmed the look, and only then was
the line written. The same held for `$TMPDIR`, for a socket, and for a look at local disk after standard output.

**Fix.** Output now counts as effects on local disk do: a guess or a look that follows it opens a check. That alone made `make >log` take
2.2 times as long, because a check holds later changes back, and each batch needed a new one. But in a build the later batches wait behind
a barrier for that output anyway. Their guesses then need nothing, and the supervisor repeats their looks before it sends them
(`order_batch_after_output()`). A kernel lease on the log would not do: it holds up neither `stat` nor an open descriptor, and pipes have none.

A check also no longer serves for an effect that its process hears of only afterwards.

**Cost.** A checkpoint for each turn from output to a look. A colleague's change to what was guessed can wait up to 0.35 s.
On a busy machine, at 60 ms, with eight slots and 1,046 short processes, `make` into a pipe took 9.2 and 10.0 s where it had taken 7.4 and 8.3 s (5 s on local
disk), with 2,400 forks for checkpoints in place of 1,500, and as many turns as before, about 85. `make -s` is unchanged, at 6 s and no turns.
Over a link slower than that 0.35 s, or in a virtual machine that relies on no holds, each turn from output to a look at the share takes a round trip.
That made the test of e18 overrun its limit. So a loop with one scratch file at a time now [leaves it unnamed](no-space-on-a-disk-with-room.md) for this reason too.

**Test.** `test_of_a_job_that_prints_and_looks_for_a_flag_...` and the test after it, in `tests/system/local_disk/test_outsiders_order.py`.
