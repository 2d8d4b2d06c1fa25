# Ctrl-C could not cancel a command for a group that was down

Bug: down7 (open)
Found by: a tester of the core

**How it showed.** Group 2 had been down for 5 s, and the client had logged that. In `ahead shell`, `cp tools/header copy` waited, and Ctrl-C gave no
prompt until the group was back. The copy was then made. With the copy in that group there was no prompt either. With all groups down, the prompt
comes back and nothing is made.

**Cause.** By reading: `Router::trouble` is empty while nothing waits for a later volume, so the job is not held back, although `down_alone` names
that volume. And `Pipeline::holds_back` goes only by the volume that a batch changes, and not by its guesses. Once the batch is with the daemon,
`may_cancel` is false.

**Fix.** None yet. Hold batches back whenever `down_alone` is not empty, also for a guess about such a volume that is not about a folder above the
home. Or let the job withdraw a batch that the daemon has never sent, or that has been answered as skipped.

**Test.** `test_control_c_cancels_a_command_that_began_when_its_group_was_known_to_be_down` in `tests/system/test_jobs_that_need_a_group_down.py`.

**Wrong guesses.** None.
