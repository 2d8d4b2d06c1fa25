# Terminals that a job had closed used up the machine's

Bug: e12
Found by: the review that listed the bugs

**How it showed.** A program with one pseudo-terminal at a time got `ENOSPC` from `openpty`. In a pause a job held
1,870.

**Cause.** The supervisor keeps each master until its closing is released, and nothing bounded their number.

**Fix.** `openpty` waits while 32 are closed and unreleased. If the kernel has none left, the call is made again once
checkpoints and the supervisor have let go.

**Cost.** A job goes through 32 terminals a round trip.

**Test.** `test_terminals_that_a_job_has_closed_do_not_use_up_the_machines`,
`test_a_job_keeps_few_closed_terminals_during_a_pause`.
