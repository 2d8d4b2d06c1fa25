# Signals reached the command never, or twice

Bug: user8, user12, term11
Found by: testers of all-day use, and of a job's input and output

**How it showed.** Closing the terminal of `ssh -t host ahead run ...` left the command running. `SIGXCPU` killed the job before its handler
could save. A signal to the process group came twice.

**Cause.** `ahead run` took seven signals, and judged by `SI_KERNEL` whether the group had had one. But the kernel sends a hang-up to a
session's leader alone, and `killpg` looks just like `kill`.

**Fix.** It takes every signal that would end it. An idle process in its group tells which were for the whole group. The supervisor could
not serve: it leaves the group, and `pkill ahead` would reach it but not the command, whose signal would be lost. So the witness has another
name. A nested `ahead run --explain` has none, and still passes on a second copy.

**Cost.** Two forks and one idle process for each job.

**Test.** `test_closing_the_terminal_ends_the_command`, `test_a_schedulers_warning_reaches_the_handler_that_saves_the_work`,
`test_a_signal_to_the_process_group_arrives_once`.
