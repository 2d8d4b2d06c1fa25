# The supervisor ran out of descriptors

Bug: f11, e18, r20
Found by: the review that listed the bugs

**How it showed.** Under a hard limit of 1,024, a job ended with 600 local files open (f11), with one locked temporary
file at a time over a slow link (e18), or with 1,200 real sockets in twelve processes (r20). So did one whose terminal
turned real before `unlockpt` (r20).

**Cause.** The supervisor keeps descriptors for eight purposes, and only sinks were counted. It kept both ends of a real
connection until they were closed.

**Fix.** All are counted in `SupervisorFiles`. What the kernel could do instead (deferred opens, terminals, FIFOs,
listeners, shared memory) may fill half of the limit, and sinks three quarters. Locks, handed-over files and real
connections wait for what is about to be closed. When descriptors are short, the supervisor closes its copy of an end
that every holder has fetched, once no checkpoint is older than that. A locked terminal is unlocked for the moment.

**Cost.** Under a low hard limit more calls wait. With about 900 local files locked at once under a limit of 1,024, a
further lock gives `ENOLCK`.

**Test.** `test_a_job_may_have_as_many_local_files_open_as_its_limit_allows`,
`test_locking_temporary_files_one_at_a_time_does_not_use_up_the_supervisors_descriptors`,
`test_the_limit_on_open_files_is_each_processs_own`, `test_a_terminal_that_is_still_locked_can_turn_real`,
`test_processes_together_may_keep_more_open_than_the_supervisor_can`.
