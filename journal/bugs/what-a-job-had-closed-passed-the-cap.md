# What a job had closed passed the cap

Bug: r12
Found by: the review that listed the bugs

**How it showed.** During a pause, a loop that made and dropped sockets or shared memory held 600 MB under `--max-undo
32MiB`.

**Cause.** A description lives until its closing is released, and only its small records were charged. `socket` did not
look at the cap for a socket of the kernel's.

**Fix.** The last close is charged for the description, its pipe and socket, and the whole length of its shared memory.
`socket` and `socketpair` wait at the cap.

**Cost.** The last unmapping of over 128 MiB of shared memory holds the job up for a round trip.

**Test.** `test_what_a_job_has_closed_during_a_pause_counts_towards_the_cap`.
