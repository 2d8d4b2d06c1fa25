# A removal that waited for a full terminal stopped the whole job

Bug: outputb2, outputb3
Found by: a tester of the first fixes

**How it showed.** One process printed more than its terminal could take, and then removed a file. Another set a flag on the
share, for which the terminal's reader was waiting. The flag never came. In a run that waits only the first process blocks.

**Cause.** This came with [the rule that nothing is destroyed before its copy is safe](destroying-before-the-copy-is-safe.md).
The removal had been journaled before the supervisor found the terminal full, and the journal is one queue.

**Fix.** The supervisor rolls such a change back, on the share or on local disk. Its process then finds the backlog, and waits
by itself.

A change in `$TMPDIR` took no checkpoint, and so still held up the queue (outputb3), as did a write that had joined an earlier group. Such a
change now has a check before it if it follows held output, and that check fails instead. The supervisor never waits for a reader any more. Only
changes that nobody looks for go without, if they destroy nothing that is older than the output: a compiler's, and those in a declared folder.

**Cost.** One rollback when it happens, and a checkpoint for each turn from output to `$TMPDIR`.

**Test.** `test_a_removal_that_waits_for_a_full_terminal_holds_up_no_other_process` in `tests/system/rollback/test_originals_and_copies.py`.
