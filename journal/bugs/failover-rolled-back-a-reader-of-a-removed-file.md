# A failover rolled back a reader of a removed local file

Bug: o12
Found by: the review that listed the bugs

**How it showed.** Nothing had changed, on the share or on local disk, and yet one failover rolled the process back.

**Cause.** A new sequencer refuses the batch's date, so the job's looks at local disk are repeated. One at a file with no name, or at one
that had changed within the last 10 ms, cannot be repeated, and counted as changed.

**Fix.** Such a look waits until its process is committed, as it did already after a step with no date. Two cases are still logged as before, and can
be rolled back without need: a look at a *folder* that has just changed, since `/tmp` on a busy machine always has, and one whose own
path leads through the share. Those are [B13](a-late-batch-rolled-back-a-bystander.md). A removed folder waits like a removed file.

**Cost.** A round trip for each read of such a file that follows a guess.

**Test.** `test_a_failover_does_not_roll_back_a_reader_of_a_removed_local_file` in `tests/system/rollback/test_needless_rollbacks.py`.
The one after it is for a folder.
