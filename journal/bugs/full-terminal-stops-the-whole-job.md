# A removal that waited for a full terminal stopped the whole job

Bug: outputb2, outputb3

**How it showed.** One process printed more than its terminal could take, and then removed a file. Another set a flag on the
share, for which the terminal's reader was waiting. The flag never came. In a run that waits only the first process blocks.

**Cause.** This came with [the rule that nothing is destroyed before its copy is safe](destroying-before-the-copy-is-safe.md).
The removal had been journaled before the supervisor found the terminal full, and the journal is one queue.

**Fix.** The supervisor rolls such a change back, on the share or on local disk. Its process then finds the backlog, and waits
by itself.

**Still open (outputb3).** A change that took no checkpoint, as those in `$TMPDIR` do, cannot be rolled back, and still holds up
the queue until the reader takes the output. Nothing is lost. To close it, every compiler under a `make` on a terminal would
have to wait a round trip, or take a checkpoint, for each temporary file. We did not try that.

**Cost.** One rollback when it happens.

**Test.** `test_a_removal_that_waits_for_a_full_terminal_holds_up_no_other_process` in
`tests/system/test_originals_and_copies.py`. Its case for `$TMPDIR` is an expected failure.
