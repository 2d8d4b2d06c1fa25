# Ctrl-C could not cancel a command for a group that was down

Bug: down7
Found by: a tester of the core

**How it showed.** Group 2 had been down for 5 s, and the client had logged that. In `ahead shell`, `cp tools/header copy` waited, and Ctrl-C gave no
prompt until the group was back. The copy was then made. With the copy in that group there was no prompt either. With all groups down, the prompt
comes back and nothing is made.

**Cause.** `Router::trouble` is empty while nothing waits for a later volume, so the job is not held back, although `down_alone` names
that volume. And `Pipeline::holds_back` goes only by the volume that a batch changes, and not by its guesses. Once the batch is with the daemon,
`may_cancel` is false.

**Fix.** A job holds batches back whenever any volume is known to be down, and not only while something waits for it. And the daemon gives a job its batches back,
as skipped, if the first needs such a volume and none can have been saved: each was never sent, or a sequencer has skipped it. They then wait
in the job, where Ctrl-C can cancel them.

**Cost.** If only a guess needs that volume, the prompt comes once the sequencer has given up on it, which takes 2 s. `JobHello` has an added field,
since a job of an earlier release ends at such a verdict.

**Test.** `test_control_c_cancels_a_command_that_began_when_its_group_was_known_to_be_down` in `tests/system/volumes/test_jobs_that_need_a_group_down.py`.

**Wrong guesses.** The job cannot tell by itself which guesses need that volume. The batch's own may have copies of the folders above it.
